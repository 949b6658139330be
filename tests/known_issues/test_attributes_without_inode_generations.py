"""Current files do not count as a copy."""

import pytest

from forkline.storage.disk import LocalDisk
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.replication.disks.test_restore_markers import is_current_after


@pytest.mark.usefixtures("require_inode_generations")
@xfail_with_trigger("a restored marker can get the same inode number, so the ctimes decide")
@pytest.mark.parametrize(
    "command",
    ["chmod -R g+r .", 'chown -R "$(id -u)" .', "cp -al . ../links"],
    ids=["chmod", "chown", "hard_link"],
)
def test_attribute_change_after_a_power_loss_damages_no_disk(
    tmp_path, monkeypatch, command, has_trigger
):
    def omit_generation(disk, path):
        return identify_inode(disk, path)._replace(generation=b"")

    identify_inode = LocalDisk.identify_inode
    if has_trigger:
        monkeypatch.setattr(LocalDisk, "identify_inode", omit_generation)
    assert_correct(is_current_after(command, tmp_path), "the disk counts as damaged")
