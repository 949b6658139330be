"""Step 1: find the flat lists that may repeat other records' tests beside IDs of their own.

A flat list does not tell a test from an observation, but it holds at most `sample_count` tests.
If its shared IDs are that many, all of its private IDs may be observations.
"""

import numpy as np

from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import select_one_row
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.records.record_layout import ALL_KINDS_MASK, UNSPECIFIED_KIND_MASK

# A few IDs are a setting, not a shard, if more evidence sets than this hold them, or most do.
_MAX_ATTEMPT_COUNT = 32


def group_flat_lists(columns: RecordColumns) -> Rounds[tuple[Integers, Integers] | None]:
    """Return each record's set of possible tests, and its number of other, private IDs.

    Returns None if every flat list with a private ID has a private test.
    """
    excess_counts = columns.view_sizes[UNSPECIFIED_KIND_MASK] - columns.sample_counts
    if excess_counts.max() <= 0:
        return None
    sets = columns.evidence_set_indexes
    view = build_view(columns, ALL_KINDS_MASK, select_one_row(sets, np.arange(len(sets))))
    private_counts, _ = yield from view.count_owned_ids(np.arange(len(view.rows)), True)
    may_be_copy = private_counts <= np.maximum(0, excess_counts[view.rows])
    if not private_counts[may_be_copy].any():
        return None
    keys = yield from view.hash_shared_ids()
    _, groups, sizes = np.unique(keys, return_inverse=True, return_counts=True)
    is_setting = sizes[groups] > min(_MAX_ATTEMPT_COUNT, len(groups) // 2)
    may_be_copy &= ~is_setting | (view.sizes - private_counts >= MIN_SAMPLE_ID_COUNT)
    if not private_counts[may_be_copy].any():
        return None
    groups = np.unique(np.where(may_be_copy, groups, -1 - view.rows), return_inverse=True)[1]
    return groups[sets], (private_counts * may_be_copy)[sets]
