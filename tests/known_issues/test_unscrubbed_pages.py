"""Damage that a scrub does not report."""

from contextlib import closing

from forkline.errors import CorruptDataError
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a scrub reads the entries, and no free page")
def test_scrub_finds_a_damaged_free_list(tmp_path, has_trigger):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"runs/a": b"sealed"})
    content = bytearray(path.read_bytes())
    page_size, trunk_number = int.from_bytes(content[16:18]), int.from_bytes(content[32:36])
    assert trunk_number
    with closing(SqliteTable(path)) as table:
        table.scan("", "z", 10)
        offset = (trunk_number - 1) * page_size + 4 if has_trigger else content.index(b"sealed")
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(b"\x01")
        try:
            table.drop_caches()
            is_reported = not table.scan("", "z", 10)
        except CorruptDataError:
            is_reported = True
    assert_correct(is_reported, "the scrub passed")
