"""Finds forks that hold so many clones of each other's records that no worker's fork is known."""

import numpy as np

from forkline.pooling.numerics.arithmetic import select_one_row
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.structure.branches import find_branch_nodes

# Of the clones that would put every record in every fork.
_MIN_CLONE_SHARE = 0.55


def find_cloned_forks(columns: RecordColumns, outcomes: Floats) -> Integers:
    """Return the nodes of the branches if they are forks that mostly hold clones, and else none.

    `outcomes` has an element for each record, which is equal for clones. If any records on the same
    tests differ, the ties of the others may be chance.
    """
    sets, parents = columns.test_set_indexes, columns.node_parents
    forks, branches = np.unique(
        find_branch_nodes(columns.node_indexes, parents), return_inverse=True
    )
    originals = select_one_row(sets, np.arange(len(sets)))[sets]
    if (outcomes != outcomes[originals]).any() or not np.isin(forks, parents).all():
        return forks[:0]
    set_count = len(np.unique(sets))
    clone_count = len(np.unique(sets * len(forks) + branches)) - set_count
    return forks if clone_count > _MIN_CLONE_SHARE * set_count * (len(forks) - 1) else forks[:0]


def assign_ranges(means: Floats, range_count: int) -> Integers:
    """Return the index of each of `means`, which must differ, among equally long ranges."""
    offsets = (means - means.min()) / np.ptp(means) * range_count
    indexes: Integers = np.minimum(range_count - 1, offsets).astype(np.int64)
    return indexes
