"""A scan of the metadata store returns every entry of its range, or reports damage."""

from contextlib import closing, suppress

from forkline.errors import CorruptDataError
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.storage.test_sorted_table import verify_entries

INDEX_CELL_COUNT_OFFSET = 2 * 4096 + 4  # its low byte, in the root page of the index


@xfail_with_trigger("scans are unchecked until the verification after a start reaches their keys")
def test_damaged_index_shortens_no_scan_after_a_start(tmp_path, has_trigger):
    path, entries = tmp_path / "table", {f"i/sealed/{index}": b"" for index in range(3)}
    with closing(SqliteTable(path)) as table:
        verify_entries(table)  # as a node's first start does; it determines the digest
        table.write(entries)
    content = bytearray(path.read_bytes())
    content[INDEX_CELL_COUNT_OFFSET] ^= 1
    path.write_bytes(content)
    with closing(SqliteTable(path)) as table, suppress(CorruptDataError):
        if not has_trigger:
            verify_entries(table)
        scanned = table.scan("i/", "j", 1000)
        assert_correct(scanned == entries, scanned)
