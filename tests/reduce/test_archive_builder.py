"""Archives, exports and lookups in a sealed set."""

import asyncio
import json
import random
import signal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forkline.errors import CorruptDataError, StorageFullError, UnavailableError
from forkline.records.encoding import decode_record, deduplicate_records, encode_record
from forkline.records.formats import archive_writer
from forkline.records.formats.batch import pack_batch
from forkline.records.ingest import parse_body
from forkline.reduce.archive_builder import ArchiveBuilder, iterate_pages
from forkline.reduce.reducer_messages import BuildArchive
from forkline.settings import MIB
from forkline.storage.disk import LocalDisk
from tests.reduce.harness import ROOT_NODE, STREAM, ReduceCluster, generate_records
from tests.server.harness import make_record


@pytest.fixture(scope="module")
def records():
    """Several export pages of records, some with copies that differ in metadata."""
    records = generate_records(400, ids_per_record=200, pattern="distinct")
    fields = [decode_record(stored).to_dict() for stored in records[:20]]
    copies = [item | {"metadata": {"attempt": n}} for n in (10, 2, 3) for item in fields]
    return [*map(encode_record, copies[:30]), *records[10:], *map(encode_record, copies[30:])]


def test_archive_replaces_the_log(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records)
    closed = cluster.select(stream=replace(STREAM, state="closed"), partition_count=2)
    expected_result, path = cluster.pool_offline(closed), tmp_path / "archive"
    absent_ids = [bytes(32), records[0][:31] + b"\0", b"\xff" * 32]

    async def run():
        async with cluster.start() as client:
            with pytest.raises(UnavailableError, match="abandoned"):
                await client.build_archive(closed, str(path), b"")
            assert not path.exists()
            path.touch()
            digest = await client.build_archive(closed, str(path), b"")
            assert digest == json.loads(expected_result)["record_set_digest"]
            assert await client.verify_archive(str(path)) == digest
            for replica in cluster.replicas.values():
                replica.archive_path = str(path)
                replica.path.unlink()
            stream = replace(STREAM, state="archived", record_set_digest=digest)
            other_seal = replace(closed, stream=replace(stream, record_set_digest="0" * 64))
            with pytest.raises(UnavailableError, match=f"{digest}, expected 0000"):
                await anext(client.export_records(other_seal))
            still_closed = replace(closed, stream=replace(stream, state="closed"))
            for selection in replace(closed, stream=stream, batches={}), still_closed:
                assert await client.compute_result(selection, "provisional") == expected_result
                queried_ids = [*absent_ids, records[0][:32], records[-1][:32]]
                assert await client.find_missing(selection, queried_ids) == absent_ids
                pages = [page async for page in client.export_records(selection)]
                assert sorted(parse_body(b"".join(pages))) == deduplicate_records(records)
            path.write_bytes(path.read_bytes()[:-1])
            for damaged_path in path, tmp_path / "missing":
                with pytest.raises(CorruptDataError):
                    await client.verify_archive(str(damaged_path))

    asyncio.run(run())


@pytest.mark.parametrize("fault", ["kill", "pause", "truncate"])
def test_export_resumes_on_another_replica_without_gaps_or_copies(tmp_path, records, fault):
    cluster = ReduceCluster(tmp_path, records)

    async def run():
        async with cluster.start() as client:
            export = client.export_records(cluster.select())
            pages = [await anext(export)]
            if fault == "truncate":
                cluster.replicas[ROOT_NODE].path.write_bytes(b"")
            else:
                signal_number = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
                cluster.send_signal(ROOT_NODE, "archiver", signal_number)
            pages += [page async for page in export]
            assert len(pages) > 2
            assert sorted(parse_body(b"".join(pages))) == deduplicate_records(records)

    asyncio.run(run())


def generate_wide_records(record_count, test_count):
    """Return records that render to 6.5 kB a test, from a few stored bytes."""
    metrics = {str(index).ljust(400, "m"): 1 for index in range(16)}
    scores = {f"test-{index}": metrics for index in range(test_count)}
    return [encode_record({"worker_id": str(i), "scores": scores}) for i in range(record_count)]


@pytest.mark.parametrize(("record_count", "test_count"), [(40, 100), (2, 2000)])
def test_export_page_has_a_bounded_rendered_size(record_count, test_count):
    buffer = memoryview(b"".join(generate_wide_records(record_count, test_count)))
    files = SimpleNamespace(archive_path=None, iterate_buffers=lambda: [buffer])
    assert max(len(page.ndjson) for page in iterate_pages([files], b"")) <= 8 * MIB


def test_export_resumes_after_a_failure_within_a_record(tmp_path, monkeypatch):
    records, read_export = generate_wide_records(3, 400), ArchiveBuilder.read_export

    async def fail_in_second_record(archiver, request):
        if request.page_index == 3:
            raise UnavailableError("the export has expired")
        return await read_export(archiver, request)

    monkeypatch.setattr(ArchiveBuilder, "read_export", fail_in_second_record)
    cluster = ReduceCluster(tmp_path, records)

    async def export_records():
        async with cluster.start() as client:
            return [page async for page in client.export_records(cluster.select())]

    assert sorted(parse_body(b"".join(asyncio.run(export_records())))) == sorted(records)


def test_export_fails_if_every_copy_is_corrupt(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records)
    for replica in cluster.replicas.values():
        replica.flip_bit(0.5)

    async def run():
        async with cluster.start() as client:
            with pytest.raises(UnavailableError, match="fails its checksum"):
                await anext(client.export_records(cluster.select()))

    asyncio.run(run())


CAPACITY_BYTES = 1_500_000
MIN_FREE_BYTES = 500_000


def test_archive_that_does_not_fit_leaves_the_min_free_bytes(tmp_path, monkeypatch):
    def iterate_batch_buffers():
        rng = random.Random(0)
        for _ in range(30):
            fields = ({"metadata": {"text": rng.randbytes(1000).hex()}} for _ in range(100))
            yield pack_batch([encode_record(make_record() | item) for item in fields])

    async def read_stream(selection, batches, consume):
        return consume(SimpleNamespace(iterate_batch_buffers=iterate_batch_buffers))

    (path := tmp_path / "archive").touch()
    monkeypatch.setattr(archive_writer, "CHUNK_SIZE", 1)
    monkeypatch.setattr(LocalDisk, "get_free_bytes", lambda _: CAPACITY_BYTES - path.stat().st_size)
    builder = ArchiveBuilder(SimpleNamespace(read_stream=read_stream), None, MIN_FREE_BYTES)
    with pytest.raises(StorageFullError):
        asyncio.run(builder.build_archive(BuildArchive(SimpleNamespace(batches={}), str(path))))
    assert 100_000 < path.stat().st_size <= CAPACITY_BYTES - MIN_FREE_BYTES
