import asyncio
import errno
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from forkline.records.formats.archive import read_archive_info
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.disk import LocalDisk

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "records" / "fixtures"


@pytest.mark.parametrize("version", [1, 2, 3])
def test_only_an_archive_with_the_expected_digest_stays_unmarked(version, tmp_path):
    fixture = FIXTURE_DIRECTORY / f"archive-v{version}.bin"
    digest = read_archive_info(fixture).record_set_digest
    digests = {"same": digest, "other": "0" * 64, "open": None, "empty": digest, "eio": digest}
    (tmp_path / "archives").mkdir()
    for stream_id in digests:
        shutil.copy(fixture, tmp_path / ArchiveStore.get_path(stream_id))
    (tmp_path / ArchiveStore.get_path("empty")).write_bytes(b"")
    disk = LocalDisk(str(tmp_path))
    read_ranges = disk.read_ranges

    def read_or_fail(path, ranges):
        if path == ArchiveStore.get_path("eio"):
            raise OSError(errno.EIO, "injected")
        return read_ranges(path, ranges)

    async def list_intact_after_restart():
        archives, restarted = ArchiveStore(disk), ArchiveStore(disk)
        await archives.load()
        await archives.mark_other_archives(digests | {"absent": digest})
        await restarted.load()
        return list(filter(restarted.has_intact_archive, digests))

    with mock.patch.object(disk, "read_ranges", read_or_fail):
        assert asyncio.run(list_intact_after_restart()) == ["same"]


def test_archive_that_is_deleted_during_its_installation_is_marked_as_damaged(tmp_path):
    (tmp_path / "archives").mkdir()
    stream_ids, disk = ["deleted", "intact"], LocalDisk(str(tmp_path))
    deleted_path, rename = ArchiveStore.get_path("deleted"), os.rename
    for stream_id in stream_ids:
        (tmp_path / stream_id).write_text(stream_id)

    def rename_and_delete(source, target):
        rename(source, target)
        (tmp_path / deleted_path).unlink(missing_ok=True)

    async def install_archives():
        archives = ArchiveStore(disk)
        await asyncio.gather(*(archives.install(key, key) for key in stream_ids))
        assert await archives.check_all_files() == [deleted_path]
        assert list(filter(archives.has_intact_archive, stream_ids)) == ["intact"]

    with mock.patch.object(os, "rename", rename_and_delete):
        asyncio.run(install_archives())
