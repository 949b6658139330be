"""Indexes that exceed the memory budget move to disk, and are verified when they return."""

import asyncio
import os
from pathlib import Path

import numpy as np
import pytest

from forkline.errors import CorruptDataError
from forkline.pooling.numerics.arrays import GrowingArray
from forkline.reduce import dispatch
from forkline.reduce.memory import index_cache, spill_file, stream_index
from forkline.reduce.memory.spill_file import BLOCK_BYTES, SpillFile
from forkline.replication.replica_messages import OpenStream
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    create_scratch_space,
    generate_records,
    wait_until,
)


def test_later_state_writes_only_its_changed_blocks_and_reuses_their_space(tmp_path, monkeypatch):
    offsets, write = [], os.pwrite
    monkeypatch.setattr(os, "pwrite", lambda *items: offsets.append(items[2]) or write(*items))
    array, file = GrowingArray(np.int64, 2), SpillFile(create_scratch_space(tmp_path))
    array.extend(np.arange(10 * BLOCK_BYTES // 8).reshape(-1, 2))
    file.store_state({"array": array, "empty": GrowingArray(np.uint8, 3)})
    assert len(offsets) == 11  # one block is the pickle
    for value in range(1, 20):
        state = file.load_state()
        assert np.array_equal(state["array"].values, array.values)
        assert state["empty"].values.shape == (0, 3)
        state["array"].values[value * 1000] = array.values[value * 1000] = -value
        offsets.clear()
        file.store_state(state)
        assert len(offsets) == 2
        assert max(offsets) < 11 * BLOCK_BYTES
    assert not list(tmp_path.iterdir())


def flip_first_bit(file: SpillFile) -> None:
    os.pwrite(file._descriptor, bytes([os.pread(file._descriptor, 1, 0)[0] ^ 1]), 0)


@pytest.mark.parametrize("damage", [flip_first_bit, lambda file: os.ftruncate(file._descriptor, 9)])
def test_damaged_block_is_refused(tmp_path, damage):
    array, file = GrowingArray(np.uint8), SpillFile(create_scratch_space(tmp_path))
    array.extend(np.random.default_rng(0).integers(0, 256, 1000))
    file.store_state(array)
    damage(file)
    with pytest.raises(CorruptDataError, match="fails its checksum"):
        file.load_state()


@pytest.mark.parametrize("score_type", ["none", "pass-fail"])
@pytest.mark.parametrize("fault", [None, "bit flip", "write error"])
def test_spilled_index_needs_only_the_new_batches(tmp_path, monkeypatch, score_type, fault):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 30)  # a hedge would read again
    monkeypatch.setattr(index_cache, "MIN_SPILLED_BYTES", 0)
    monkeypatch.setattr(index_cache, "MAX_SPILLED_BUDGET_FRACTION", 2**30)
    monkeypatch.chdir(tmp_path)
    spill_log = Path(tmp_path, "spills")
    spill_log.touch()

    class ObservedFile(spill_file.SpillFile):
        def store_state(self, *arguments):
            with spill_log.open("a") as log:
                log.write(".")
            if fault == "write error":
                raise OSError("no space left")
            super().store_state(*arguments)
            if fault == "bit flip":
                flip_first_bit(self)

    monkeypatch.setattr(stream_index, "SpillFile", ObservedFile)
    records = generate_records(score_type=score_type)
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=2, reserved_disk_bytes=0)
    replica = cluster.replicas[ROOT_NODE]

    async def run():
        async with cluster.start() as client:
            replica.open_streams = [OpenStream(STREAM, cluster.select().config, {}, 0, version=1)]
            for count, end in enumerate((10, 20, 30), 1):
                selection = cluster.select({ORIGINS[0]: [0, end]})
                result = await client.compute_result(selection, "provisional")
                assert result == cluster.pool_offline(selection)
                await wait_until(lambda count=count: len(spill_log.read_text()) >= count)

    asyncio.run(run())
    assert replica.located_batch_count == (60 if fault else 30)
