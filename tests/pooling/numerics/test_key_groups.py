"""The linear-time grouping functions agree with NumPy's sorts."""

import numpy as np
import pytest

from forkline.pooling.numerics import key_groups


@pytest.mark.parametrize("row_count", [0, 1, 2, 64, 3000])
def test_groups_equal_those_of_numpy(row_count):
    labels, keys = np.random.default_rng(row_count).integers(0, 40, (2, row_count))
    keys = (keys - 20) << 57
    _, firsts, groups = np.unique(keys + labels, return_index=True, return_inverse=True)
    assert np.array_equal(key_groups.find_first_rows(keys, labels), firsts[groups])
    assert np.array_equal(key_groups.list_distinct_rows(keys, labels), np.sort(firsts))
    np.testing.assert_equal(key_groups.number_keys(keys), np.unique(keys, return_inverse=True))
    order = key_groups.sort_rows(np.arange(row_count), labels)
    assert np.array_equal(order, np.argsort(labels, kind="stable"))


def test_rows_that_differ_only_in_a_small_first_column_do_not_share_a_hash():
    """A row is compared with all rows in its run of used slots, so a long run is quadratic."""
    table = np.array(np.divmod(np.arange(2000), 2), np.uint64)
    slots = np.zeros((2, 4096), np.int32)
    key_groups._find_first_rows(table, slots, np.empty(2000, np.int64))
    assert np.diff(np.flatnonzero(np.r_[0, slots[1], 0] == 0)).max() < 100
