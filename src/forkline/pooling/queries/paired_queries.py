"""What a comparison asks of the score matrices in each partition. `matrix_pair.py` answers."""

import os
from collections.abc import Sequence
from typing import Any

from msgspec import field

from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.bound_queries import CarriedRecords
from forkline.pooling.queries.evidence_queries import (
    KeyedSums,
    MergedQuery,
    Query,
    QueryPart,
    merge_answers,
)
from forkline.pooling.queries.moment_queries import (
    TAG_SUM_COUNT,
    Centering,
    FieldsQuery,
    GroupMoments,
    JointWeightsQuery,
    PassRatesQuery,
    SampleQuery,
)
from forkline.pooling.queries.score_queries import Grouping, KeyedSumsQuery, Sample

CELL_COUNT = TAG_SUM_COUNT  # the last row of the answer to `CellSumsQuery`


class FactorSource(QueryPart, frozen=True):
    """Merges the groups of `grouping` into the columns of one factor."""

    grouping: Grouping
    columns: Integers  # of each group
    # Of each group. A test's cells have shares in proportion to their slots times these. Without
    # them, the groups are the branches, and have equal shares.
    slot_weights: Floats | None = None
    # The sorted branch of each column, if a test's cells share the weight of their branch's cell.
    branches: Array | None = None


class Multipliers(QueryPart, frozen=True):
    """The multipliers of the records' weights that make siblings equal, on each slice of `tag`."""

    record_rows: Integers  # in `table`, of each record of the branches
    table: Floats  # has a column for each of `values`, and a last one for all other tests
    tag: str = ""
    values: list[str] = field(default_factory=list)


class MatrixSource(QueryPart, frozen=True):
    """Defines a `ScoreMatrix` in terms of an index."""

    sample: Sample
    unit: float  # at least the distance of any two scores
    factors: list[FactorSource]  # the branches are first
    max_copy_counts: Array | None = None  # see `BranchMomentsQuery`
    # For `ScoreMatrix.sibling_shares`. None stands for multipliers of 1.
    multipliers: list[Multipliers | None] = field(default_factory=list)
    has_retry_bounds: bool = False
    carried: CarriedRecords | None = None
    attempt_counts: list[int] = field(default_factory=list)  # for `ScoreMatrix.rates`

    def name_matrix(self) -> "MatrixName":
        """Return a new name for the matrix of this source."""
        return MatrixName(os.urandom(16), self)


class MatrixName(QueryPart, frozen=True):
    """Identifies a `ScoreMatrix`. A summary that holds its matrices has no `source`."""

    token: bytes
    source: MatrixSource | None = None


class PairedQuery(MergedQuery, frozen=True):
    """`query` about the first of `matrices` minus the second, on the tests that both have.

    The metric and the grouping of its sample are unused. A query about one run's scores is about
    those of `side`. With one matrix, the values are its scores.
    """

    matrices: list[MatrixName]
    side: int
    query: Query

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        return merge_answers(self.query, answers)

    def bound_answer_bytes(self) -> int:
        return self.query.bound_answer_bytes() if isinstance(self.query, MergedQuery) else 0


class MatricesQuery(MergedQuery, frozen=True):
    """The `RunMatrices` of a run that has one partition, or None if they exceed `max_bytes`."""

    matrices: list[MatrixName]
    max_bytes: int

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        [answer] = answers
        return answer


class PairedTotals(QueryPart, frozen=True):
    """The fields of `Totals`. The first three lists have an element for each run."""

    worker_test_counts: list[int]
    lowest_cells: list[float]
    highest_cells: list[float]
    cluster_sizes: list[KeyedSums]
    test_count: int
    mantissa_sums: KeyedSums
    own_mantissa_sums: KeyedSums  # of the first run's scores
    lowest: float
    highest: float
    max_distance: float  # of any factor's cell from the mean of its test


class PairedTotalsQuery(FieldsQuery, frozen=True):
    """The first round of a paired fit."""


class CellSumsQuery(FieldsQuery, frozen=True):
    """The `GroupMoments` of one factor: the first three rows, and the number of cells."""

    centering: Centering
    factor_index: int
    group_count: int
    sibling_index: int | None = None  # of the `sibling_shares` that replace the branches' shares

    def bound_answer_bytes(self) -> int:
        return 8 * (CELL_COUNT + 1) * self.group_count


class PairedMoments(GroupMoments, frozen=True):
    """The answer to `PairedCellsQuery`; see `sum_paired_cells`."""

    common_weight: int
    union_weight: int


class PairedCellsQuery(FieldsQuery, frozen=True):
    """The first three rows of `GroupMoments` for the differences of two factors' groups."""

    centering: Centering
    factor_indexes: list[int]  # in each run
    columns: Integers  # the first run's group for each of the second run's

    def bound_answer_bytes(self) -> int:
        return 8 * TAG_SUM_COUNT * len(self.columns)


class CellJointWeightsQuery(JointWeightsQuery, frozen=True):
    """The rows are the groups of one factor."""

    factor_index: int
    group_count: int

    @property
    def row_count(self) -> int:
        return self.group_count


class PairedRatesQuery(PassRatesQuery, frozen=True):
    """The values are the differences of the rates. `factors` replace `groupings`."""

    factors: list[list[int]] = field(default_factory=list)  # side, factor index and group count


class CostPowersQuery(SampleQuery, frozen=True):
    """The sums of `sum_cost_powers` for the distances of one run's scores from `origin`."""

    centering: Centering
    origin: float
    mean: float
    highest: float


class BranchPairsQuery(KeyedSumsQuery, SampleQuery, frozen=True):
    """The tests that only the branches g and h of the two runs hold, by g * 2**32 + h."""

    max_count: int  # of such pairs


class SliceAgreementQuery(SampleQuery, frozen=True):
    """Counts the tests of `sample` by each run's own value of `tag`.

    The counts are of tests that have `value` in exactly one run, any value in the first run, and
    any value in the second.
    """

    tag: str
    value: str


class TagAgreementQuery(SampleQuery, frozen=True):
    """Counts the (test, tag) pairs of `sample` that have different values in the runs.

    The answer has one element. The values of `weight_tag` are compared as numbers.
    """

    tags: list[str]
    weight_tag: str | None


class ChangedTests(QueryPart, frozen=True):
    """The tests that score higher in one run than in the other."""

    count: int
    # Rows of (the negated distance, key, ID, score in A, score in B), sorted.
    largest: list[Any]


class ChangedTestsQuery(SampleQuery, frozen=True):
    """Answered by `ChangedTests`, with at most `limit` rows."""

    limit: int

    def merge_answers(self, answers: Sequence[ChangedTests]) -> ChangedTests:
        rows = sorted(tuple(row) for answer in answers for row in answer.largest)
        return ChangedTests(sum(answer.count for answer in answers), rows[: self.limit])


class HoldersQuery(SampleQuery, frozen=True):
    """For each record, the number of its tests in `sample`. Only an index can answer it."""
