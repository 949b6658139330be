"""Verification of installed archives. The simulator covers building, copying and moving them."""

import asyncio
from types import SimpleNamespace

from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.errors import CorruptDataError
from forkline.metadata.model import Stream
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.disk import LocalDisk

STREAM = Stream(stream_id="run#0", replicas=("a",), epochs={}, opened_at=0, state="archived")


async def fail_verification(path):
    await asyncio.sleep(0)
    raise CorruptDataError(f"{path} fails its checksum")


def test_installed_archive_is_read_from_the_device(tmp_path):
    class CachingDisk(LocalDisk):
        def evict(self, path):
            cached_paths.discard(self.get_absolute_path(path))

    async def verify_file(path):
        return STREAM.record_set_digest if path in cached_paths else await fail_verification(path)

    archives = ArchiveStore(CachingDisk(str(tmp_path)))
    archives.sizes[path := archives.get_path(STREAM.stream_id)] = 1
    cached_paths = {archives.disk.get_absolute_path(path)}
    verifier = ArchiveVerifier(archives, SimpleNamespace(verify_archive=verify_file))
    asyncio.run(verifier.verify_archive(STREAM))
    assert not archives.has_intact_archive(STREAM.stream_id)


def test_scrub_and_concurrent_report_count_one_damaged_archive_once(tmp_path):
    archives = ArchiveStore(LocalDisk(str(tmp_path)))
    asyncio.run(archives.load())
    archives.sizes[archives.get_path(STREAM.stream_id)] = 1
    verifier = ArchiveVerifier(archives, SimpleNamespace(verify_archive=fail_verification))

    async def verify_twice():
        await asyncio.gather(verifier.verify_archive(STREAM), verifier.verify_archive(STREAM))

    asyncio.run(verify_twice())
    assert verifier.corruption_count == 1
    assert not archives.has_intact_archive(STREAM.stream_id)
