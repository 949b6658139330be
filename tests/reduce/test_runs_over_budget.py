"""A run that exceeds a node's memory or disk still has counts, and takes nothing from others."""

import asyncio
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from forkline.errors import LimitExceededError, StorageFullError
from forkline.pooling.index.record_chunk import iterate_chunks
from forkline.reduce import index_cache
from forkline.reduce.copy_files import CopyFiles
from forkline.reduce.stream_index import StreamIndex
from forkline.replication.reducers import RecordCounts
from forkline.settings import NodeSettings
from tests.reduce.harness import STREAM, ReduceCluster, generate_records


def test_stream_that_fits_no_index_can_be_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 100)
    records = generate_records(60)
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=1)
    selection = cluster.select(stream=replace(STREAM, state="fenced"))
    expected = msgspec.json.decode(cluster.pool_offline(selection), type=RecordCounts)

    async def count_records():
        async with cluster.start() as client:
            assert await client.count_records(selection) == expected
            record_ids = [records[0][:32], bytes(32)]
            assert await client.find_missing(selection, record_ids) == [bytes(32)]

    asyncio.run(count_records())


def test_index_that_has_overflowed_stays_empty():
    """The parts of a spread run add their chunks independently."""
    records = generate_records(100, ids_per_record=200, pattern="distinct")
    entry = StreamIndex((), 0, 1, 500_000)
    for part in records, records[:1]:
        chunk = next(iterate_chunks(b"".join(part), has_batches=False))
        with pytest.raises(LimitExceededError):
            entry._add_chunk(len(part), chunk)
    assert entry.index.row_count == 0


def test_copy_leaves_the_disk_before_it_reaches_the_reserve(tmp_path, monkeypatch):
    def measure_disk(_):
        is_on_disk = Path(copy.get_path()).resolve().is_relative_to(tmp_path)
        return SimpleNamespace(free=2500 - is_on_disk * copy.file.tell())

    monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    settings = NodeSettings(
        name="a",
        data_directory=str(tmp_path),
        metadata_urls=(),
        reserved_disk_bytes=1000,
        memory_budget_bytes=24_000,
    )
    files, parts = CopyFiles(settings), [bytes([index]) * 100 for index in range(30)]
    for _ in range(2):  # the first copy returns its memory
        with files.create_file() as copy:
            for part in parts:
                files.append_data(copy, part)
                assert measure_disk(tmp_path).free >= 2000
            assert Path(copy.get_path()).read_bytes() == b"".join(parts)
            with pytest.raises(StorageFullError, match="3000 bytes"):
                files.append_data(copy, b"x")
