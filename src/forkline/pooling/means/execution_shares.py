"""Step 4: divide the weight of a shard among the units that executed it."""

import math

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.units import Units
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import select_one_row
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import TEST_CASE_MASK, UNSPECIFIED_KIND_MASK


def find_shards(view: View, test_sets: Integers) -> Rounds[Array]:
    """Return which rows of `view` have a shard as their test set, and share it with other rows.

    A shard is one of several test sets that each have a test that no other set has. The rows of
    any other set may be separate workers without private tests, such as those of a whole suite.
    """
    _, sets, counts = np.unique(test_sets, return_inverse=True, return_counts=True)
    if counts.max() == 1 or len(counts) == 1:
        return np.zeros(len(sets), np.bool_)
    firsts = select_one_row(sets, indexes := np.arange(len(sets)))
    (own_counts, _), (private_counts, _) = yield from gather_rounds(
        view.count_owned_ids(order, True) for order in (firsts, indexes)
    )
    # The private IDs of several flat lists with one test set are observations.
    is_shard = own_counts[firsts] > private_counts[firsts] * (counts > 1)
    is_repeated: Array = is_shard & (counts > 1) & (np.count_nonzero(is_shard) > 1)
    return is_repeated[sets]


def compute_set_shares(columns: RecordColumns, units: Units) -> Rounds[Floats]:
    """Return the inverse of the number of units on each unit's shard, or 1 if it has no shard."""
    sets = units.test_sets[units.rows]
    is_shard = yield from find_shards(build_view(columns, TEST_CASE_MASK, units.rows), sets)
    return 1 / np.where(is_shard, np.bincount(sets)[sets], 1)


def estimate_overlap_shares(
    columns: RecordColumns, units: Units, holder_counts: Floats
) -> Rounds[Floats | None]:
    """Return each unit's mean share of its rare tests, or None if no units share such a test.

    Executions of one shard need not have equal test sets: one may be interrupted, and a flat list
    has other IDs too. They share tests that few units hold, compared with the mean `holder_counts`.
    """
    max_holder_count = math.isqrt(round(float(np.median(holder_counts))))
    if max_holder_count < 2:
        return None
    view = build_view(columns, TEST_CASE_MASK, units.rows)
    rare, private = yield from gather_rounds(
        view.sum_holder_range(*limits) for limits in ((2, max_holder_count), (1, 1))
    )
    if not rare.id_counts.any():
        return None
    # The private IDs of a flat list with more IDs than samples may all be observations.
    excess_counts = (columns.view_sizes[UNSPECIFIED_KIND_MASK] - columns.sample_counts)[units.rows]
    private_counts = private.id_counts * (excess_counts < MIN_SAMPLE_ID_COUNT)
    counts = rare.id_counts + private_counts
    return np.where(counts > 0, (rare.shares + private_counts) / np.maximum(counts, 1), 1.0)
