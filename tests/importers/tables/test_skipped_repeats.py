"""Which numbers of a table's repeat column become nulls."""

import pytest

from tests.importers.table_files import change_directory, list_records, write_table

__all__ = ["change_directory"]


def read_lists(numbers_by_shard, layout="one file"):
    """Return the distinct lists of scores of 20 tests for each element of each shard."""
    rows_by_file = {}
    for shard, patterns in enumerate(numbers_by_shard):
        for index, numbers in enumerate(patterns * 20):
            test_id = f"s{shard}t{index}"
            name = {"files": f"s{shard}", "file per test": test_id}.get(layout, "all")
            worker = [f"w{shard}"] * (layout == "workers")
            rows_by_file.setdefault(name, []).extend((test_id, x, 1, *worker) for x in numbers)
    header = "test_id trial score" + " worker" * (layout == "workers")
    paths = [write_table(f"{name}.csv", header, rows) for name, rows in rows_by_file.items()]
    lists = (x for record in list_records(*paths) for x in record.scores.values())
    return {tuple(x) if isinstance(x, list) else (x,) for x in lists}


@pytest.mark.parametrize("layout", ["one file", "files", "workers", "file per test"])
@pytest.mark.parametrize(
    ("first", "second"),
    [(range(4), range(4, 8)), ([0, 1, 2], [1, 2, 3]), ([0, 2, 4], [1, 3, 5])],
)
def test_complete_shards_with_other_numbers_have_no_nulls(first, second, layout):
    assert read_lists([[first], [second]], layout) == {(1,) * len(first)}


@pytest.mark.parametrize(
    ("offset", "layout"), [(3, "one file"), (3, "file per test"), (1, "files"), (1, "workers")]
)
def test_each_shard_counts_from_its_own_first_number(offset, layout):
    def read_shards(*patterns):
        return read_lists([patterns, [[offset + x for x in item] for item in patterns]], layout)

    assert read_shards([0], [0, 1], [0, 1, 2]) == {(1,), (1, 1), (1, 1, 1)}
    assert read_shards([0, 1, 2], [1, 2], [0, 2]) == {(1, 1, 1), (None, 1, 1), (1, None, 1)}


def test_replaced_trials_are_nulls_although_all_tests_have_equally_many_rows():
    expected = {(1, 1), (None, 1, 1), (1, None, 1)}
    assert read_lists([[[0, 1], [1, 2], [0, 2]]]) == expected
