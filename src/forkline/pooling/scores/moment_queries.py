"""The sums over the cells of a `Sample` from which its interval is computed.

`index/moment_answers.py` answers these queries. Every sum across tests is an integer.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, fields
from fractions import Fraction
from typing import Any

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.queries import Integers, MergedQuery, register_query_type
from forkline.pooling.scores.score_queries import KeyedSums, KeyedSumsQuery, Sample

TEST_SHARE_SCALE = 2**40
# The exponent of the least significant bit of a float64 whose exponent field is 0.
_EXPONENT_BIAS = 1075
MANTISSA_SPLIT_BITS = 26

# Indexes of `ScoreMoments.test_sums`: sums of powers of the tests' scaled residuals.
(
    SQUARES,
    CUBES,
    WORKER_WEIGHTED_SUM,
    SHARED_SUM,
    SHARED_SQUARES,
    UNCLUSTERED_SUM,
    UNCLUSTERED_SQUARES,
) = range(7)
TEST_SUM_POWERS = (2, 3, 1, 1, 2, 1, 2)
# Rows of `ScoreMoments.group_sums`.
SHIFT_SUM, SHIFT_SQUARES, SHARED_WEIGHT, PRIVATE_COUNT = range(4)


@dataclass(frozen=True)
class SampleQuery(MergedQuery):
    """A query that `answer_sample_query` answers from the cells of `sample`."""

    sample: Sample


def _merge_fields(answers: Sequence[Any]) -> Any:
    """Merge dataclasses field by field: by the function in its metadata, or else by addition."""
    values = {}
    for item in fields(answers[0]):
        parts = [getattr(answer, item.name) for answer in answers]
        merge = item.metadata.get("merge")
        values[item.name] = merge(parts) if merge else sum(parts[1:], parts[0])
    return type(answers[0])(**values)


@register_query_type
@dataclass(frozen=True)
class Totals:
    """The answer to `TotalsQuery`. A cell is the mean score of one group on one test."""

    test_count: int
    shared_count: int  # tests that several workers hold
    worker_test_count: int  # (worker, test) pairs
    max_worker_count: int = field(metadata={"merge": max})
    # The exact sum of the values: the two halves of their signed mantissas, by exponent field.
    mantissa_sums: KeyedSums = field(metadata={"merge": KeyedSums.merge})
    # The same of this run's scores, if the values are differences.
    own_mantissa_sums: KeyedSums = field(metadata={"merge": KeyedSums.merge})
    lowest: float = field(metadata={"merge": min})  # of the values
    highest: float = field(metadata={"merge": max})
    lowest_cell: float = field(metadata={"merge": min})
    highest_cell: float = field(metadata={"merge": max})
    cell_counts: Integers  # of each group
    cluster_sizes: KeyedSums = field(metadata={"merge": KeyedSums.merge})  # by hash of the tag

    def compute_mean(self, is_own: bool = False) -> float:
        """Return the correctly rounded mean of the values, or of `own_mantissa_sums`."""
        sums = self.own_mantissa_sums if is_own else self.mantissa_sums
        rows = zip(sums.keys.tolist(), sums.sums.tolist(), strict=True)
        total = sum(((high << MANTISSA_SPLIT_BITS) + low) << shift for shift, (high, low) in rows)
        return float(Fraction(total, self.test_count << _EXPONENT_BIAS))


@register_query_type
@dataclass(frozen=True)
class TotalsQuery(SampleQuery):
    """The first round of a fit."""

    def merge_answers(self, answers: Sequence[Totals]) -> Any:
        return _merge_fields(answers)


@register_query_type
@dataclass(frozen=True)
class ScoreMoments:
    """The answer to `MomentsQuery`, in fixed point.

    A shift is what one test contributes to the change of the mean if a group is deleted.
    """

    test_sums: Integers
    group_sums: Integers
    cluster_sums: Integers  # of the residuals
    # The shifts and the private tests of each group * cluster count + cluster.
    block_sums: KeyedSums = field(metadata={"merge": KeyedSums.merge})


@register_query_type
@dataclass(frozen=True)
class MomentsQuery(SampleQuery):
    """The second round of a fit. The fields after `sample` come from the first."""

    mean: float
    unit: float  # a power of two; residuals are divided by it
    test_count: int
    worker_test_count: int
    cell_counts: Integers
    max_copy_counts: Array  # int8; see `sum_shifts`
    cluster_hashes: Integers
    # The groups of `cell_counts` start at this one. Only an answer from 0 on has sums over tests.
    first_group: int = 0

    def bound_group_bytes(self) -> Integers:
        """Return the most that each group adds to the merged answer."""
        block_counts: Integers = np.minimum(self.cell_counts, len(self.cluster_hashes))
        return 8 * (PRIVATE_COUNT + 1 + 3 * block_counts)

    def bound_answer_bytes(self) -> int:
        return int(self.bound_group_bytes().sum())

    def merge_answers(self, answers: Sequence[ScoreMoments]) -> Any:
        return _merge_fields(answers)


@register_query_type
@dataclass(frozen=True)
class RecordSharesQuery(SampleQuery):
    """For each record, the sum of TEST_SHARE_SCALE // workers over its tests in `sample`."""

    def merge_answers(self, answers: Sequence[Integers]) -> Any:
        return np.sum(answers, axis=0)


@register_query_type
@dataclass(frozen=True)
class BranchPairsQuery(KeyedSumsQuery, SampleQuery):
    """The tests that only branches g and h of two runs hold, by g * other group count + h."""
