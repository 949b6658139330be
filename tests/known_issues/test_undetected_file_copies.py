"""A majority of nodes on old copies of their files seals no run without its last records."""

import shutil
import subprocess

import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.replication.disks.test_restore_markers import is_current_after


@pytest.mark.usefixtures("require_inode_generations")
@xfail_with_trigger("a hard link keeps a marker's inode and generation")
def test_restore_with_hard_linked_markers_is_detected(tmp_path, monkeypatch, has_trigger):
    option = "-al" if has_trigger else "-a"

    def copy_directory(source, target):
        subprocess.run(["cp", "-a", source, target], check=True)
        shutil.rmtree(target / "markers")
        subprocess.run(["cp", option, source / "markers", target], check=True)

    monkeypatch.setattr(shutil, "copytree", copy_directory)
    command = f"rm -r markers && cp {option} ../old/markers . && "
    command += "cp -a ../old/log ../old/checkpoint.* ../old/identity.json ."
    assert_correct(not is_current_after(command, tmp_path), "the disk counts as current")
