"""A scrub of the checkpoint's two slots."""

import asyncio

import pytest

from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.local_checkpoint import SLOT_PATHS, LocalCheckpoint, decode_slot
from forkline.storage.disk import LocalDisk


@pytest.mark.parametrize("path", SLOT_PATHS)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_scrub_writes_a_damaged_slot_again(tmp_path, path, is_deleted):
    async def damage_and_scrub():
        local = LocalCheckpoint(LocalDisk(str(tmp_path)))
        for _ in SLOT_PATHS:
            await local.write(checkpoint)
        if is_deleted:
            (tmp_path / path).unlink()
        else:
            (tmp_path / path).write_bytes(b"?" + (tmp_path / path).read_bytes()[1:])
        assert await local.scrub_files()

    checkpoint = Checkpoint(epoch=1, directory_id="d", last_segment_number=0)
    asyncio.run(damage_and_scrub())
    slots = [decode_slot((tmp_path / name).read_bytes()) for name in SLOT_PATHS]
    assert [slot and slot.checkpoint for slot in slots] == [checkpoint] * 2
