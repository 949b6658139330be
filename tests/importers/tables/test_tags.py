"""Which columns of a table become tags."""

from tests.importers.table_files import change_directory, list_records, pool_files, write_table

__all__ = ["change_directory"]


def test_named_tag_column_keeps_the_automatic_tags_and_their_clusters():
    rows = [
        (f"t{index}", f"r{index // 8}", f"owner{index}", int(index // 8 % 5 > 0))
        for index in range(200)
    ]
    write_table("a.csv", "test_id repo owner score", rows)
    (record,) = list_records("a.csv", tag_columns=["owner"])
    assert record.tags["t0"] == {"owner": "owner0", "repo": "r0"}
    expected = pool_files("a.csv").interval
    assert pool_files("a.csv", tag_columns=["owner"]).interval == expected
