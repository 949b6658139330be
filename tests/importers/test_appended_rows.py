"""Rows that were appended again are no further attempts, even without an attempt column."""

import numpy as np
import pandas as pd
import pytest

from forkline import InvalidRecordError, pool
from forkline.importers import read_records


def draw_table(test_count, attempt_count, seed=0):
    test_ids = [f"{index}-case" for index in range(test_count)] * attempt_count
    scores = np.random.default_rng(seed).integers(0, 2, len(test_ids))
    return pd.DataFrame({"test_id": test_ids, "score": scores})


def pool_tables(directory, *tables):
    pd.concat(tables).to_csv(directory / "a.csv", index=False)
    return pool(read_records(directory / "a.csv"))


@pytest.mark.parametrize("copy_count", [2, 3])
def test_appended_copies_of_varying_attempts_are_refused(tmp_path, copy_count):
    with pytest.raises(InvalidRecordError, match=f"occur {copy_count} times"):
        pool_tables(tmp_path, *[draw_table(100, 2)] * copy_count)


def test_numbered_attempts_may_repeat_their_scores(tmp_path):
    tables = [draw_table(100, 2).assign(trial=np.arange(200) // 100 + first) for first in (0, 2)]
    assert pool_tables(tmp_path, *tables).repeated_pass_rates[-1].k == 4


@pytest.mark.parametrize(
    ("test_count", "attempt_count", "seed"), [(100, 1, 0), (5, 2, 0), (100, 2, 1)]
)
def test_attempts_that_are_deterministic_few_or_new_count(
    tmp_path, test_count, attempt_count, seed
):
    tables = (draw_table(test_count, attempt_count, item) for item in (0, seed))
    assert pool_tables(tmp_path, *tables).repeated_pass_rates[-1].k == 2 * attempt_count


def test_appended_copies_of_small_workers_are_refused(tmp_path):
    table = draw_table(100, 2).assign(worker_id=[f"w{index % 10}" for index in range(200)])
    with pytest.raises(InvalidRecordError, match="occur 2 times"):
        pool_tables(tmp_path, table, table)


@pytest.mark.parametrize("row_count", [199, 160])
def test_partly_appended_copy_is_refused(tmp_path, row_count):
    table = draw_table(100, 2)
    with pytest.raises(InvalidRecordError, match="occur 2 times"):
        pool_tables(tmp_path, table, table[:row_count])


def test_rows_that_are_doubled_in_place_are_refused(tmp_path):
    table = draw_table(100, 2)
    with pytest.raises(InvalidRecordError, match="occur 2 times in a row"):
        pool_tables(tmp_path, table.loc[table.index.repeat(2)])


@pytest.mark.parametrize("copy_count", [2, 3])
def test_appended_copies_of_unequally_many_attempts_are_refused(tmp_path, copy_count):
    table = draw_table(100, 3)
    earlier_pass_counts = table.groupby("test_id").score.cumsum() - table.score
    retries = table[earlier_pass_counts == 0]
    assert pool_tables(tmp_path, retries).estimate == pytest.approx(table.score[:100].mean())
    with pytest.raises(InvalidRecordError, match=f"occur {copy_count} times"):
        pool_tables(tmp_path, *[retries] * copy_count)
