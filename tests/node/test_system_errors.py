"""A node needs only its data directory, repairs what it can rebuild, and outlives an OS error."""

import asyncio
import configparser
import errno
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

import pytest

from forkline.records.encoding import encode_record
from forkline.records.formats import archive
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_batch
from forkline.reduce.archive_builder import ArchiveBuilder
from forkline.reduce.reducer_messages import VerifyArchive
from forkline.server.request_documents import DocumentDecoder
from forkline.storage.disk import LocalDisk
from tests.node.test_kernel_cache import create_package
from tests.server.harness import make_record
from tests.simulator.unchecked_steps import get_outcome


def test_witness_table_creates_no_file_in_the_temporary_directory(tmp_path):
    program = """
import pathlib, sys
from forkline.storage.sorted_table import SqliteTable

table = SqliteTable(pathlib.Path(sys.argv[1]))
keys = [f"{index:05}" for index in range(int(sys.argv[2]))]
for key in keys:
    table.write({key: b"a" * 2000})
table.write(dict.fromkeys(keys[::2] + keys[1::2], b"b" * 1900))
"""
    (directory := tmp_path / "temporary").mkdir()
    os.utime(directory, (0, 0))  # SQLite unlinks its file at once, which leaves only this trace
    command = [sys.executable, "-c", program, tmp_path / "table", "100"]
    subprocess.run(command, env=os.environ | {"SQLITE_TMPDIR": str(directory)}, check=True)
    assert directory.stat().st_mtime == 0


def test_large_roster_is_parsed_without_a_temporary_directory(tmp_path, monkeypatch):
    body = json.dumps({"roster": [f"worker-{index}" for index in range(2000)]}).encode()
    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
        config, _ = asyncio.run(DocumentDecoder().decode_run_request(body))
    assert config.expected_workers == 2000


@pytest.mark.parametrize(
    ("error_number", "expected_code"),
    [(errno.EMFILE, "unavailable"), (errno.ENOMEM, "unavailable"), (errno.EIO, "corrupt_data")],
)
def test_transient_error_is_no_corruption(tmp_path, monkeypatch, error_number, expected_code):
    path = str(tmp_path / "archive")
    write_archive(path, [pack_batch([encode_record(make_record())])], b"")
    error = OSError(error_number, os.strerror(error_number))
    monkeypatch.setattr(archive, "verify_checksums", mock.Mock(side_effect=error))
    verification = ArchiveBuilder(None, None).verify_archive(VerifyArchive(path))
    outcome = asyncio.run(get_outcome(verification))
    assert outcome.startswith(expected_code)


@pytest.mark.parametrize(("pattern", "size"), [("*.nbc", 0), ("*.nbc", 500), ("*.nbi", 0)])
def test_kernel_with_a_truncated_cache_file_is_cached_again(tmp_path, pattern, size):
    package = create_package(tmp_path)
    (package / "constants.py").write_text("VALUE = 1")
    command = [sys.executable, "-B", "-c", "import forkline.kernel"]
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run(command, env=environment, check=True)
    [path] = tmp_path.rglob(pattern)
    os.truncate(path, size)
    outputs = [subprocess.check_output(command, env=environment, text=True) for _ in range(2)]
    assert outputs == ["1 0\n", "1 1\n"]  # the result, and the number of cache hits


def test_data_directory_is_listed_although_its_parent_is_unreadable(tmp_path, monkeypatch):
    def open_unless_parent(path, *arguments, **options):  # a mode would not restrict root
        if Path(path).resolve() == tmp_path.resolve():
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        return open_file(path, *arguments, **options)

    (directory := tmp_path / "data").mkdir()
    (directory / "file").touch()
    open_file = os.open
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", open_unless_parent)
        assert LocalDisk(str(directory)).list_names(".") == ["file"]


def test_short_write_continues_or_raises_its_errno(tmp_path, monkeypatch):
    disk = LocalDisk(str(tmp_path))
    monkeypatch.setattr(os, "pwritev", lambda fd, data, offset: os.pwrite(fd, data[0], offset))
    disk.write("file", 1, [b"ab", b"cd", b"e"])
    assert (tmp_path / "file").read_bytes() == b"\0abcde"

    monkeypatch.setattr(os, "pwrite", mock.Mock(side_effect=[2, OSError(errno.ENOSPC, "full")]))
    with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
        disk.write("file", 0, [b"ab", b"cd"])


@pytest.mark.parametrize(
    ("inode_count", "free_inode_count", "expected_bytes"),
    [(1000, 900, 2**30), (1000, 3, 0), (0, 0, 2**30), (1000, -1, 2**30)],
)
def test_free_inodes_limit_the_free_bytes(
    tmp_path, monkeypatch, inode_count, free_inode_count, expected_bytes
):
    status = mock.Mock(
        f_bavail=2**18, f_frsize=2**12, f_files=inode_count, f_favail=free_inode_count
    )
    monkeypatch.setattr(os, "statvfs", lambda _: status)
    assert LocalDisk(str(tmp_path)).get_free_bytes() == expected_bytes


def test_memory_file_is_created_by_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    body = json.dumps({"roster": [f"worker-{index}" for index in range(2000)]}).encode()
    config, _ = asyncio.run(DocumentDecoder().decode_run_request(body))
    assert config.expected_workers == 2000


@pytest.mark.parametrize("name", ["forkline.service", "forkline-etcd.service"])
def test_systemd_restarts_a_unit_without_a_limit(name):
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read_string((Path(__file__).parents[2] / "deploy" / name).read_text())
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
