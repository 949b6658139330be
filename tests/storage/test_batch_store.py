import asyncio
import contextlib
import errno
import random
import shutil
from pathlib import Path

import pytest

from forkline.errors import CorruptDataError
from forkline.storage import batch_store
from forkline.storage.batch_store import BatchStore
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IdentityError, claim_directory
from forkline.storage.log import Log
from forkline.storage.segment import Batch, compute_checksum

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / "version_1"


def build_batch(stream_id, sequence, size=3000):
    data = random.Random(f"{stream_id}{sequence}").randbytes(size)
    return Batch(stream_id, b"origin", sequence, 1, compute_checksum(data), data)


@contextlib.asynccontextmanager
async def open_store(directory):
    store = BatchStore(Log(LocalDisk(str(directory)), random.Random(), segment_bytes=20_000))
    await store.load()
    writer = asyncio.create_task(store.log.run_writer())
    try:
        yield store, writer
    finally:
        writer.cancel()


async def write_batches(directory, batches):
    async with open_store(directory) as (store, _):
        for batch in batches:
            store.add(batch)
        await store.log.flush()


async def read_all(store, stream_id):
    groups = store.read_batches(stream_id, store.list_batches(stream_id))
    return sorted([batch async for group in groups for batch in group], key=lambda b: b.sequence)


async def reopen_and_read(directory, stream_id):
    async with open_store(directory) as (store, _):
        return await read_all(store, stream_id)


def test_batches_survive_a_restart_in_any_order_and_with_copies(tmp_path):
    batches = [build_batch("a#0", sequence) for sequence in range(30)]
    asyncio.run(write_batches(tmp_path, random.Random(0).sample(batches * 2, 60)))
    assert asyncio.run(reopen_and_read(tmp_path, "a#0")) == batches


def test_compaction_copies_an_open_stream_forward_and_frees_the_rest(tmp_path, monkeypatch):
    monkeypatch.setattr(batch_store, "COMPACTION_DELAY_SECONDS", 0)
    kept = [build_batch("open#0", sequence, 100) for sequence in range(40)]

    async def compact_log():
        async with open_store(tmp_path) as (store, _):
            for batch in kept:
                store.add(batch)
                store.add(build_batch("sealed#0", batch.sequence))
            store.log.rotate_segment()
            await store.log.flush()
            mixed_paths = set(tmp_path.glob("log/*"))
            store.drop_stream("sealed#0")
            await store.compact(max_copy_bytes=2**20)
            assert all(path.exists() for path in mixed_paths)
            await store.log.recycle_segments(store.log.released_segments.copy())
            await store.log.remove_recycled_files(is_urgent=True)
            assert await read_all(store, "open#0") == kept
            assert mixed_paths
            assert not any(path.exists() for path in mixed_paths)

    asyncio.run(compact_log())
    assert asyncio.run(reopen_and_read(tmp_path, "open#0")) == kept
    assert asyncio.run(reopen_and_read(tmp_path, "sealed#0")) == []


def test_a_damaged_batch_stops_the_writer_and_is_unlisted_after_the_restart(tmp_path):
    batches = [build_batch("a#0", sequence) for sequence in range(20)]
    asyncio.run(write_batches(tmp_path, batches))
    with min(tmp_path.glob("log/*.segment")).open("r+b") as file:
        file.write(b"damage")

    async def verify_stream():
        async with open_store(tmp_path) as (store, writer):
            await store.verify_stream("a#0")
            await writer

    with pytest.raises(CorruptDataError, match="checksum failure"):
        asyncio.run(verify_stream())
    assert asyncio.run(reopen_and_read(tmp_path, "a#0")) == batches[1:]


def test_fingerprint_distinguishes_an_old_copy_of_the_log(tmp_path):
    async def append_and_close(directory, batches):
        async with open_store(directory) as (store, _):
            for batch in batches:
                store.add(batch)
            await store.log.close()
            return store.log.compute_fingerprint()

    current, old = tmp_path / "current", tmp_path / "old"
    asyncio.run(append_and_close(current, [build_batch("a#0", 0)]))
    shutil.copytree(current, old)
    fingerprint = asyncio.run(append_and_close(current, [build_batch("a#0", 1)]))

    assert asyncio.run(append_and_close(current, [])) == fingerprint
    assert asyncio.run(append_and_close(old, [])) != fingerprint


def test_version_1_directory_opens(tmp_path):
    shutil.copytree(FIXTURE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    claim_directory(LocalDisk(str(tmp_path)), b"cluster", "node-0", random.Random(0))
    expected = [build_batch("a#0", sequence, 50) for sequence in range(3)]
    assert asyncio.run(reopen_and_read(tmp_path, "a#0")) == expected


@pytest.mark.parametrize(("cluster_id", "name"), [(b"other", "node-0"), (b"cluster", "node-1")])
def test_directory_of_another_node_or_cluster_is_refused(tmp_path, cluster_id, name):
    disk = LocalDisk(str(tmp_path))
    claim_directory(disk, b"cluster", "node-0", random.Random(0))
    with pytest.raises(IdentityError, match="node-0"):
        claim_directory(disk, cluster_id, name, random.Random(0))


def test_listing_omits_a_file_that_is_renamed_meanwhile(tmp_path, monkeypatch):
    (tmp_path / "identity.json").write_bytes(b"{}")
    monkeypatch.setattr(LocalDisk, "list_names", lambda *_: ["processes.json.tmp", "identity.json"])
    assert LocalDisk(str(tmp_path)).list_files(".") == {"identity.json": 2}


def test_urgent_compaction_copies_only_what_fits_and_then_ends(tmp_path):
    async def compact_log():
        async with open_store(tmp_path) as (store, _):
            for batch in [*kept, build_batch("deleted#0", 0)]:
                store.add(batch)
            store.log.rotate_segment()
            store.drop_stream("deleted#0")
            await store.compact(max_copy_bytes=11_999, is_urgent=True)
            assert list(store.log.segments) == [1]
            for _ in range(2):
                await store.compact(max_copy_bytes=12_000, is_urgent=True)
                assert list(store.log.segments) == [2]
                store.log.rotate_segment()
                await store.log.recycle_segments(store.log.released_segments.copy())

    kept = [build_batch("open#0", sequence) for sequence in range(4)]
    asyncio.run(compact_log())
    assert asyncio.run(reopen_and_read(tmp_path, "open#0")) == kept


def test_segment_is_rotated_without_space_for_its_index(tmp_path, monkeypatch):
    def write_unless_index(disk, path, offset, buffers):
        if path.endswith(".index"):
            raise OSError(errno.ENOSPC, "no space")
        write(disk, path, offset, buffers)

    write, batches = LocalDisk.write, [build_batch("a#0", sequence) for sequence in range(20)]
    monkeypatch.setattr(LocalDisk, "write", write_unless_index)
    asyncio.run(asyncio.wait_for(write_batches(tmp_path, batches), 30))
    assert asyncio.run(reopen_and_read(tmp_path, "a#0")) == batches


@pytest.mark.parametrize("target", ["none", "active_table", "full_table", "index", "both"])
def test_scrub_replaces_a_segment_whose_table_or_index_is_damaged(tmp_path, target):
    def flip_table(path, segment):
        content = bytearray(path.read_bytes())
        content[content.index(segment.salt) + 30] ^= 1
        path.write_bytes(content)

    async def damage_and_scrub():
        async with open_store(tmp_path) as (store, _):
            for batch in batches:
                store.add(batch)
            await store.log.flush()
            segment = store.log.active_segment if "active" in target else store.log.segments[1]
            if "table" in target or target == "both":
                flip_table(tmp_path / segment.get_path(), segment)
            if target in ("index", "both"):
                flip_table(tmp_path / segment.get_path("index"), segment)
            await store.scrub_segments()
            assert store.has_damaged_segments() == (target != "none")
            await store.compact(max_copy_bytes=10**6)
            await store.log.recycle_segments(list(store.log.released_segments))
            assert not (tmp_path / segment.get_path("spare")).exists(), "the file will be reused"
            await store.scrub_segments()
            assert not store.has_damaged_segments()
            return store.log.damaged_batch_count

    batches = [build_batch("a#0", sequence) for sequence in range(10)]
    assert asyncio.run(damage_and_scrub()) == (target != "none")
    for path in tmp_path.glob("log/*.index"):
        path.unlink()
    assert asyncio.run(reopen_and_read(tmp_path, "a#0")) == batches


def test_restored_stream_has_the_dropped_batches_that_a_replay_would_find(tmp_path, monkeypatch):
    monkeypatch.setattr(batch_store, "COMPACTION_DELAY_SECONDS", 0)
    batches = [build_batch("sealed#0", sequence) for sequence in range(3)]

    async def drop_and_restore():
        async with open_store(tmp_path) as (store, _):
            for batch in batches:
                store.add(batch)
                if batch.sequence:  # only the first segment has no live batch after the drop
                    store.add(build_batch("open#0", batch.sequence, 9000))
                store.log.rotate_segment()
            await store.log.flush()
            store.drop_stream("sealed#0")
            assert store.list_dropped_batches("sealed#0") == {b"origin": [0, 3]}
            await store.compact(max_copy_bytes=2**20)
            await store.log.recycle_segments(store.log.released_segments.copy())
            assert store.list_batches("sealed#0") == {}
            for _ in range(2):
                assert store.list_dropped_batches("sealed#0") == {b"origin": [1, 3]}
                store.restore_stream("sealed#0")
                assert store.get_min_copy_bytes(0) == 0, "a segment counts as sparse"
                assert await read_all(store, "sealed#0") == batches[1:]
                assert await reopen_and_read(tmp_path, "sealed#0") == batches[1:]
                store.drop_stream("sealed#0")
            store.drop_stream("open#0")
            await store.compact(max_copy_bytes=2**20)
            assert store.list_dropped_batches("sealed#0") == {}

    asyncio.run(drop_and_restore())
