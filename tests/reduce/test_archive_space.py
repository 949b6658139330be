"""An archive's build stops before it uses the space that the disk must keep."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from forkline.errors import StorageFullError
from forkline.records.encoding import encode_record
from forkline.records.formats import archive_writer
from forkline.records.formats.batch import pack_batch
from forkline.reduce.archive_builder import ArchiveBuilder
from forkline.reduce.reducer_messages import BuildArchive
from forkline.storage.disk import LocalDisk
from tests.server.harness import make_record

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
