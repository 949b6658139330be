"""Products with the covariance matrix that the declared evidence implies.

In a view, rows i and j with k_i and k_j IDs, of which they share m, have the covariance
m * sqrt(variance_i * variance_j / (k_i * k_j)).
"""

from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from forkline.pooling.numerics.arithmetic import (
    compute_fixed_point_scale,
    hash_integers,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import (
    OverlapQuery,
    OwnerQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
)
from forkline.pooling.queries.holder_queries import ID_SHARE_SCALE, HolderRangeQuery
from forkline.records.record_layout import ALL_KINDS_MASK


class HolderRangeSums(NamedTuple):
    """Sums over some IDs of each row."""

    id_counts: Floats
    shares: Floats  # of the inverse of each ID's holder count
    overlaps: Floats  # of a vector over each ID's holders


@dataclass(frozen=True)
class View:
    """Some kinds of evidence, as held by the records `rows`. Vectors have an element per row."""

    mask: int
    rows: Integers
    sizes: Floats  # IDs of each row in this view
    record_count: int
    max_size: int  # bounds the IDs of a row, in all views
    is_disjoint: bool = False  # no two rows share an ID, so products need no query
    omitted_counts: Floats | float = 0.0  # private IDs of each row that `sizes` leaves out

    def omit_private_ids(self, counts: Integers) -> "View":
        """Return the view without `counts` of each row's private IDs."""
        return replace(self, sizes=self.sizes - counts, omitted_counts=counts.astype(np.float64))

    def multiply_overlaps(
        self, vector: Floats, factors: Floats | float = 1.0, groups: Integers | None = None
    ) -> Rounds[Floats]:
        """Return factors[i] * sum over j of (IDs that i and j share) * factors[j] * vector[j].

        With `groups`, j ranges over the group of i. A non-negative `vector` is rounded up.
        """
        if self.is_disjoint:
            return np.square(factors) * self.sizes * vector
        values = vector * factors
        totals: Floats | float = sum_ordered(np.abs(values)) or 1.0
        record_groups = None
        if groups is not None:
            # Each group is scaled separately, so a light group keeps its significant bits.
            group_totals = sum_by_group(groups, np.abs(values))
            totals = np.where(group_totals > 0, group_totals, 1.0)[groups]
            record_groups = np.zeros(self.record_count, dtype=np.int64)
            record_groups[self.rows] = groups
        # A row shares at most all of its IDs with every row, and the magnitudes sum to `scale`.
        scale = compute_fixed_point_scale(self.max_size)
        weights = np.zeros((1, self.record_count), dtype=np.int64)
        weights[0, self.rows] = np.ceil(values / totals * scale)
        [answer] = yield [OverlapQuery(self.mask, weights, record_groups)]
        omitted = weights[0, self.rows] * np.asarray(self.omitted_counts, np.int64)
        image: Floats = (answer[0][self.rows] - omitted) * (factors * (totals / scale))
        return image

    def multiply_covariances(
        self, variances: Floats, vector: Floats, groups: Integers | None = None
    ) -> Rounds[Floats]:
        """Multiply `vector` by the covariance matrix of rows with `variances`."""
        return self.multiply_overlaps(vector, np.sqrt(variances / self.sizes), groups)

    def multiply_correlations(
        self, vector: Floats, groups: Integers | None = None
    ) -> Rounds[Floats]:
        """Multiply `vector` by the correlation matrix of the rows."""
        return self.multiply_overlaps(vector, 1 / np.sqrt(self.sizes), groups)

    def count_owned_ids(self, order: Integers, is_exclusive: bool) -> Rounds[tuple[Integers, int]]:
        """Give each ID to its last holder in `order`. Also return the number of distinct IDs."""
        ranks = np.full(self.record_count, -1)
        ranks[self.rows[order]] = np.arange(len(order))
        [answer] = yield [OwnerQuery(ranks, is_exclusive, self.mask)]
        counts = np.zeros(len(self.rows), np.int64)
        omitted = (counts + np.asarray(self.omitted_counts, np.int64))[order]
        counts[order] = answer[: len(order)] - omitted
        return counts, int(answer[-1] - omitted.sum())

    def sum_holder_range(
        self, min_holder_count: int, max_holder_count: int, vector: Floats | None = None
    ) -> Rounds[HolderRangeSums]:
        """Sum over the IDs that so many rows hold, omitted ones included. `vector` is positive."""
        weights, scale = np.full(self.record_count, -1), 1.0
        weights[self.rows] = 0
        if vector is not None:
            scale = compute_fixed_point_scale(self.max_size) / sum_ordered(vector)
            weights[self.rows] = np.ceil(vector * scale)
        [answer] = yield [HolderRangeQuery(self.mask, weights, min_holder_count, max_holder_count)]
        counts, shares, overlaps = answer[:, self.rows]
        return HolderRangeSums(counts.astype(np.float64), shares / ID_SHARE_SCALE, overlaps / scale)

    def hash_shared_ids(self) -> Rounds[Integers]:
        """Return equal keys for rows that differ only in IDs that no other row holds."""

        def sum_weights() -> Rounds[Integers]:
            [answer] = yield [OverlapQuery(self.mask, weights)]
            sums: Integers = answer[0, self.rows]
            return sums

        limit = int(compute_fixed_point_scale(len(self.rows) * self.max_size))
        weights = np.zeros((1, self.record_count), np.int64)
        weights[0, self.rows] = hash_integers(self.rows) % np.uint64(limit)
        tasks: list[Rounds[Any]] = [
            sum_weights(),
            self.count_owned_ids(np.arange(len(self.rows)), True),
        ]
        sums, (private_counts, _) = yield from gather_rounds(tasks)
        keys: Integers = sums - private_counts * weights[0, self.rows]
        return keys


def build_view(columns: RecordColumns, mask: int, rows: Integers) -> View:
    """Return the view `mask`. A row without an ID of that kind holds all of its IDs."""
    all_sizes = columns.view_sizes[ALL_KINDS_MASK][rows]
    if mask in columns.view_sizes:
        sizes = columns.view_sizes[mask][rows]
    else:
        # An ID of several kinds makes this a lower bound, which can only raise a variance.
        kinds = {kind: sizes[rows] for kind, sizes in columns.view_sizes.items()}
        del kinds[ALL_KINDS_MASK]
        sizes = all_sizes - sum(sizes for kind, sizes in kinds.items() if not kind & mask)
        sizes = np.maximum.reduce([sizes, *(sizes for kind, sizes in kinds.items() if kind & mask)])
    sizes = np.where(sizes > 0, sizes, all_sizes)
    return View(mask, rows, sizes.astype(np.float64), len(columns.estimates), int(all_sizes.max()))
