"""Damage that a scrub does not report."""

from contextlib import closing

from forkline.errors import CorruptDataError
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a scrub does not compare the free list with the pages that are in use")
def test_scrub_finds_a_used_page_in_the_free_list(tmp_path, has_trigger):
    with closing(SqliteTable(path := tmp_path / "table")) as table:
        table.write({"runs/a": b"sealed"})
        content = bytearray(path.read_bytes())
        page_size, trunk_number = int.from_bytes(content[16:18]), int.from_bytes(content[32:36])
        offset = (trunk_number - 1) * page_size + 8  # of the first leaf's number
        content[offset : offset + 4] = (2 if has_trigger else 2**30).to_bytes(4)
        path.write_bytes(content)
        try:
            table.drop_caches()
            is_reported = not table.scan("", "z", 10)
        except CorruptDataError:
            is_reported = True
    assert_correct(is_reported, "the scrub passed")
