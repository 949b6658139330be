"""A node needs only its data directory, repairs what it can rebuild, and outlives an OS error."""

import asyncio
import errno
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

from forkline.records.encoding import encode_record
from forkline.records.formats import archive
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_batch
from forkline.reduce.archive_builder import ArchiveBuilder
from forkline.reduce.reducer_messages import VerifyArchive
from forkline.server.request_documents import DocumentDecoder
from forkline.storage.disk import LocalDisk
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.node.test_kernel_cache import create_package
from tests.server.harness import make_record
from tests.simulator.unchecked_steps import get_outcome


@xfail_with_trigger("SQLite spills the journal of a large statement to the temporary directory")
def test_witness_table_creates_no_file_in_the_temporary_directory(tmp_path, has_trigger):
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
    command = [sys.executable, "-c", program, tmp_path / "table", "100" if has_trigger else "1"]
    subprocess.run(command, env=os.environ | {"SQLITE_TMPDIR": str(directory)}, check=True)
    assert_correct(directory.stat().st_mtime == 0, f"a file was created in {directory}")


@xfail_with_trigger("the subprocess that parses a large document needs temporary files")
def test_large_roster_is_parsed_without_a_temporary_directory(tmp_path, monkeypatch, has_trigger):
    body = json.dumps({"roster": [f"worker-{index}" for index in range(2000)]}).encode()
    with monkeypatch.context() as patch, expect_no_error(FileNotFoundError):
        patch.setattr(tempfile, "tempdir", str(tmp_path / "absent" if has_trigger else tmp_path))
        config, _ = asyncio.run(DocumentDecoder().decode_run_request(body))
    assert config.expected_workers == 2000


@xfail_with_trigger("every OSError in the check of an archive counts as corruption")
def test_lack_of_file_descriptors_is_no_corruption(tmp_path, monkeypatch, has_trigger):
    path = str(tmp_path / "archive")
    write_archive(path, [pack_batch([encode_record(make_record())])], b"")
    if has_trigger:
        error = OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        monkeypatch.setattr(archive, "verify_checksums", mock.Mock(side_effect=error))
    verification = ArchiveBuilder(None, None).verify_archive(VerifyArchive(path))
    outcome = asyncio.run(get_outcome(verification))
    assert_correct(outcome.startswith("unavailable" if has_trigger else "ok"), outcome)


@xfail_with_trigger("an unreadable file of the kernel cache is not treated as a cache miss")
def test_kernel_with_an_empty_cache_file_is_compiled_again(tmp_path, has_trigger):
    package = create_package(tmp_path)
    (package / "constants.py").write_text("VALUE = 1")
    command = [sys.executable, "-B", "-c", "import forkline.kernel"]
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run(command, env=environment, check=True)
    [path] = tmp_path.rglob("*.nbc")
    if has_trigger:  # Numba does not fsync the file, so a power loss can leave it empty
        path.write_bytes(b"")
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert_correct(process.stdout.startswith("1 "), process.stderr[-100:])


@xfail_with_trigger("every listing opens the parent directory to fsync it")
def test_data_directory_is_listed_although_its_parent_is_unreadable(
    tmp_path, monkeypatch, has_trigger
):
    def open_unless_parent(path, *arguments, **options):  # a mode would not restrict root
        if has_trigger and Path(path).resolve() == tmp_path.resolve():
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        return open_file(path, *arguments, **options)

    (directory := tmp_path / "data").mkdir()
    (directory / "file").touch()
    open_file = os.open
    with monkeypatch.context() as patch, expect_no_error(PermissionError):
        patch.setattr(os, "open", open_unless_parent)
        assert LocalDisk(str(directory)).list_names(".") == ["file"]
