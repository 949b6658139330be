"""Damage to the WAL that an earlier release has left does not roll its table back."""

from contextlib import suppress

from forkline.errors import CorruptDataError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.storage.test_sqlite_wal import build_files, scan_files


@xfail_with_trigger("a damaged last transaction has the same bytes as one that a crash has torn")
def test_damaged_last_transaction_is_detected(tmp_path, has_trigger):
    database, wal, used_bytes = build_files(tmp_path, is_reused=True)
    content = bytearray(wal)
    content[used_bytes - 1] ^= has_trigger
    with suppress(CorruptDataError):
        rows = scan_files(tmp_path, database, content)
        assert_correct(rows == {"run": b"sealed"}, rows)
