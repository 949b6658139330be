"""Orders records and forks that tie in their statistics, independently of their names.

Record IDs and all indexes depend on worker IDs and lineages. The hashes here depend only on what
the records report, and on which of them share a worker or a fork (color refinement).
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.means.arithmetic import hash_integers
from forkline.pooling.queries import Integers, RecordColumns

_REFINEMENT_COUNT = 3


@dataclass
class TieBreaker:
    """Hashes `columns` on first use. A shift or a change of unit leaves the hashes as they are."""

    columns: RecordColumns

    def get_record_hashes(self, rows: Integers) -> Array:
        return self._hashes[0][rows]

    def rank_nodes(self, nodes: Integers) -> Integers:
        """Rank tree `nodes`. Interchangeable ones follow their parents, and then their workers."""
        nodes, indexes = np.unique(nodes, return_inverse=True)
        hashes = self._hashes[1][nodes]
        order = np.argsort(hashes)
        if not np.diff(hashes[order]).all():
            parents = self.columns.node_parents
            workers = np.zeros_like(parents)
            workers[self.columns.node_indexes] = self.columns.worker_indexes
            parent_ranks = self.rank_nodes(np.maximum(0, parents[nodes]))
            order = np.lexsort((workers[nodes], parent_ranks, hashes))
        return np.argsort(order)[indexes]

    @cached_property
    def _hashes(self) -> tuple[Array, Array]:
        """The hash of each record, and that of each tree node."""
        columns = self.columns
        nodes, workers, parents = columns.node_indexes, columns.worker_indexes, columns.node_parents
        levels, is_in_level = [], parents < 0
        while (is_in_level := is_in_level[parents] & (parents >= 0)).any():
            levels.append(np.flatnonzero(is_in_level))
        ranks = [
            np.unique(x, return_inverse=True)[1] for x in (columns.estimates, columns.precisions)
        ]
        hashes = _hash_keys(
            columns.evidence_set_hashes, columns.test_set_hashes, columns.sample_counts, *ranks
        )
        for _ in range(_REFINEMENT_COUNT):
            node_hashes, worker_hashes = np.zeros((2, max(len(parents), len(nodes))), np.uint64)
            np.add.at(node_hashes, nodes, hashes)
            np.add.at(worker_hashes, workers, hashes)
            for level in levels[::-1]:
                np.add.at(node_hashes, parents[level], hash_integers(node_hashes[level]))
            for level in levels:
                node_hashes[level] = _hash_keys(node_hashes[parents[level]], node_hashes[level])
            hashes = _hash_keys(hashes, node_hashes[nodes], worker_hashes[workers])
        return hashes, node_hashes


def _hash_keys(first_key: Array, *keys: Array) -> Array:
    hashes = hash_integers(first_key)
    for key in keys:
        hashes = hash_integers(hashes ^ key.astype(np.uint64))
    return hashes
