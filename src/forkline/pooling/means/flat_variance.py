"""Step 3: bound the variance of flat lists whose other IDs dilute their shared tests.

A flat list does not tell a test from an observation, nor how often each test was repeated. Its
tests may therefore be just its most shared IDs.
"""

import itertools

import numpy as np

from forkline.pooling.means.covariance import View
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT, MIN_TEST_FRACTION
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import UNSPECIFIED_KIND_MASK


def find_diluted_lists(columns: RecordColumns, rows: Integers) -> Array:
    """Return which `rows` are flat lists with more than a few IDs beyond equally repeated tests."""
    id_counts = columns.view_sizes[UNSPECIFIED_KIND_MASK][rows]
    sample_counts = columns.sample_counts[rows]
    other_counts = id_counts - sample_counts / np.ceil(sample_counts / np.maximum(1, id_counts))
    is_diluted: Array = other_counts >= _compute_min_test_counts(id_counts, sample_counts)
    return is_diluted & (sample_counts >= MIN_SAMPLE_ID_COUNT)  # Fewer are episodes over all IDs.


def _compute_min_test_counts(id_counts: Array, sample_counts: Integers) -> Floats:
    counts = MIN_TEST_FRACTION * np.minimum(id_counts, sample_counts)
    return np.maximum(MIN_SAMPLE_ID_COUNT, counts)


def bound_flat_variance(
    columns: RecordColumns, view: View, variances: Floats, weights: Floats
) -> Rounds[float]:
    """Return the largest variance of the mean if the tests are the IDs with some number of holders.

    That number halves from all rows of `view` to 2. Returns 0 if no flat list is diluted.
    """
    row_count = len(view.rows)
    if row_count < 2 or not (is_diluted := find_diluted_lists(columns, view.rows)).any():
        return 0.0
    sample_counts, errors = columns.sample_counts[view.rows], weights * np.sqrt(variances)
    min_counts = _compute_min_test_counts(view.sizes, sample_counts)
    limits = sorted({max(2, row_count >> shift) for shift in range(row_count.bit_length())})

    def count_shared_ids(index: int) -> Rounds[Floats]:
        return (yield from view.sum_holder_range(limits[index], row_count)).id_counts

    def compute_variance(index: int, shared_counts: Floats) -> Rounds[float]:
        test_counts = np.maximum(shared_counts, np.minimum(view.sizes, sample_counts))
        test_counts = np.where(shared_counts >= min_counts, shared_counts, test_counts)
        has_tests = is_diluted & (shared_counts >= MIN_SAMPLE_ID_COUNT)
        test_counts = np.where(has_tests, test_counts, view.sizes)
        loadings = errors / np.sqrt(test_counts)
        sums = yield from view.sum_holder_range(limits[index], row_count, loadings)
        return sum_ordered(loadings * (sums.overlaps + loadings * (test_counts - shared_counts)))

    # The IDs of one limit contain those of the next, so equal counts at two limits are equal IDs.
    counts: dict[int, Floats] = {}
    indexes = sorted({0, len(limits) - 1})
    while indexes:
        counts.update(
            zip(indexes, (yield from gather_rounds(map(count_shared_ids, indexes))), strict=True)
        )
        known = sorted(counts)
        steps = [x for x in itertools.pairwise(known) if (counts[x[0]] != counts[x[1]]).any()]
        indexes = [(low + high) // 2 for low, high in steps if high - low > 1]
    indexes = [0, *(high for _, high in steps)]
    tasks = (compute_variance(index, counts[index]) for index in indexes if counts[index].any())
    return max((yield from gather_rounds(tasks)), default=0.0)
