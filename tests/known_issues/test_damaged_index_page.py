"""Only a pass over the whole table detects damage to the header of one of SQLite's index pages."""

from contextlib import closing, suppress

from forkline.errors import CorruptDataError
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

CELL_COUNT_OFFSET = 2 * 4096 + 4  # its low byte, in the index's root page


@xfail_with_trigger("a lower cell count hides an index page's last keys until the next pass")
def test_stored_key_is_not_reported_as_absent(tmp_path, has_trigger):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.verify_next_entries()
        table.write(dict.fromkeys("abc", b"deleted"))
    content = bytearray(path.read_bytes())
    assert content[CELL_COUNT_OFFSET] == 3
    content[CELL_COUNT_OFFSET] ^= has_trigger
    path.write_bytes(content)
    with closing(SqliteTable(path)) as table, suppress(CorruptDataError):
        assert_correct(table.scan("c", "d", 1), "the key is absent")
