"""What the bounds for undeclared retries and copies ask of the partitions."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import MergedQuery, QueryPart
from forkline.pooling.queries.moment_queries import Centering
from forkline.pooling.queries.score_queries import Grouping, KeyedSumsQuery, Sample

NO_HOLDER_COUNT = 2**31 - 1
# The bits of the answer to `RecordPairsQuery`.
HAS_WORSE_SCORE, HAS_BEST_SCORE, CHANGES_BEST_SCORE = 1, 2, 4
# The columns of the answer to `RetrySumsQuery`. Each of the last three is followed by its
# counterpart for the upper bound.
TEST_COUNT, WEIGHT_SUM, VALUE_SUM, VALUE_SQUARES, ATTEMPT_MEAN_SUM = range(5)
GOOD_COUNT, EXTREME_SUM, CARRIED_SUM = range(5, 11, 2)


class MinHoldersQuery(MergedQuery, frozen=True):
    """For each record, the fewest workers that hold a test of one kind, or NO_HOLDER_COUNT.

    In row 0 the record has the test's mean, and in row 1 it differs. Row 0 is 1 if the record has
    a private test, and row 1 is then undefined. Otherwise row 0 is exact if it is below row 1.
    """

    sample: Sample

    def merge_answers(self, answers: Sequence[Array]) -> Any:
        return np.minimum.reduce(answers)


class NewScoresQuery(MergedQuery, frozen=True):
    """For each record, the number of its scores that no record of an earlier group has."""

    metric: str
    order: Grouping  # sorted by group


class RecordPairsQuery(MergedQuery, frozen=True):
    """Compares records on the same tests with the lowest and the highest of them.

    The answer is indexed by side, row of `records` and reference. On side 0 the references are the
    first `reference_count` records of a group, and higher scores are better. On side 1 they are the
    last ones, from the end, and lower scores are better. HAS_BEST_SCORE says that the reference has
    its `best_scores` on some test, and CHANGES_BEST_SCORE that the record differs on such a test.
    """

    metric: str
    records: Grouping  # sorted by group and mean
    best_scores: Array  # by side and record position
    reference_count: int

    def merge_answers(self, answers: Sequence[Array]) -> Any:
        return np.bitwise_or.reduce(answers)


class CarriedRecords(QueryPart, frozen=True):
    """Groups of records on the same tests, some of which may continue others."""

    records: Grouping
    weights: Array  # by side and row of `records`: those that give the lowest and the highest mean


class RetrySumsQuery(KeyedSumsQuery, frozen=True):
    """Sums over the tests of `sample`, by their slots times 2**32 plus their attempts.

    The columns count the tests, and sum their values, those squared, and the plain means of their
    attempts, all less `lowest`. For the lower bound, they count the tests without a score below
    `threshold`, and sum the distances to the lowest scores and to the means of the kept records.
    Scores are divided by `unit`. Each sum has the tests' weights, times `centering.scale`.
    """

    sample: Sample
    carried: CarriedRecords | None
    threshold: float
    lowest: float
    unit: float
    centering: Centering


class OwnTestsQuery(MergedQuery, frozen=True):
    """For each record, the number of its tests that no record of another group has."""

    metric: str
    records: Grouping
