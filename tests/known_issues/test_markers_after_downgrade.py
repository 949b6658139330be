"""A second upgrade takes the current files of 0.3.0 for current."""

import asyncio
import shutil

from msgspec.structs import replace

from forkline.node.linux_host import LinuxHost
from forkline.replication.recovery.disk_history import Checkpoint
from forkline.replication.recovery.local_checkpoint import SLOT_PATHS, LocalCheckpoint
from forkline.storage.disk import LocalDisk
from forkline.storage.name_marker import MARKER_DIRECTORY, NameMarker
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.replication.test_restore_markers import is_disk_current, run_epoch


@xfail_with_trigger("markers that are ahead of the checkpoint count as proof of a restore")
def test_second_upgrade_after_a_power_loss_damages_no_disk(tmp_path, monkeypatch, has_trigger):
    asyncio.run(run_epoch(directory := tmp_path / "node", 20, 0, has_later_vote=True))
    if not has_trigger:
        shutil.rmtree(directory / MARKER_DIRECTORY)
    process = LinuxHost(str(directory)).identify_process()
    process = replace(process, boot_id="earlier", memory_name="", log_inode="", restored_at_ns=0)
    monkeypatch.setattr(NameMarker, "write", lambda *_: None)  # as in 0.3.0
    local = LocalCheckpoint(LocalDisk(str(directory)))
    for _ in SLOT_PATHS:
        asyncio.run(local.write(Checkpoint(epoch=2, directory_id="d", process=process)))
    assert_correct(asyncio.run(is_disk_current(directory)), "the disk counts as damaged")
