"""Each strategy of grouping and sorting agrees with plain Python."""

import math

import numpy as np
import pytest

from forkline.importers.tables.cells import normalize_cell
from forkline.importers.tables.coded_columns import (
    Column,
    NumberValues,
    concatenate_columns,
    count_keys,
    group_rows,
    sort_rows,
)


@pytest.mark.parametrize("run_length", [1, 9])
@pytest.mark.parametrize("highest", [0, 3, 255, 2**18, 2**31])
@pytest.mark.parametrize("row_count", [0, 1, 300])
def test_groups_and_order_equal_those_of_tuples(row_count, highest, run_length):
    rng, dtype = np.random.default_rng(0), np.min_scalar_type(highest)
    choices = rng.integers(0, highest, 4, dtype, endpoint=True)
    arrays = [rng.choice(choices, row_count).repeat(run_length) for _ in range(3)]
    keys = list(zip(*(array.tolist() for array in arrays), strict=True))
    distinct = list(dict.fromkeys(keys))
    groups, first_rows = group_rows(*arrays)
    assert groups.tolist() == list(map(distinct.index, keys))
    assert first_rows.tolist() == list(map(keys.index, distinct))
    assert count_keys(*arrays) == len(distinct)
    assert sort_rows(*arrays).tolist() == sorted(range(len(keys)), key=keys.__getitem__)


def test_equal_cells_of_other_types_stay_distinct():
    cells = [1, True, 1.0, "1", [1], None, 0.0, -0.0, 1]
    column = concatenate_columns([Column.from_cells(cells[:1]), Column.from_cells(cells[1:])])
    assert repr(column.list_cells(slice(None))) == repr(cells)
    assert column.count_keys() == len(cells) - 1


def test_numbers_with_one_text_share_a_code():
    column = Column(np.arange(6), NumberValues(np.array([0, -0.0, math.nan, 7.0, 0.0, 0.5])))
    texts = column.format_values(normalize_cell)
    assert texts.list_cells(slice(None)) == [None, "0", None, "7", "0", "0.5"]
    assert texts.count_keys() == 4
