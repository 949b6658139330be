"""The sums over the cells of a `Sample` from which its interval is computed.

`answers/moment_answers.py` answers these queries. Every sum across tests is an integer.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import field, structs

from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import KeyedSums, MergedQuery, QueryPart
from forkline.pooling.queries.score_queries import Grouping, Sample

TEST_SHARE_SCALE = 2**40
MAX_STRATUM_COUNT = 1024
MIN_TEST_WEIGHT, MAX_TEST_WEIGHT = 1e-30, 1e30
_MIN_JOINT_WEIGHT_COUNT = 1024
# The exponent of the least significant bit of a float64 whose exponent field is 0.
_EXPONENT_BIAS = 1075
MANTISSA_SPLIT_BITS = 26

# Below, w is a test's weight, r its residual and s the share of one of its cells.
# Indexes of `TestMoments.sums`.
TEST_SUM_COUNT = 9
(
    TEST_WEIGHT,  # w
    WEIGHT_SQUARES,  # w**2
    WEIGHT_FOURTH_POWERS,  # w**4
    SQUARES,  # (w r)**2
    CUBES,  # (w r)**3
    FOURTH_POWERS,  # (w r)**4
    WORKER_WEIGHTED_SUM,  # w r times the test's workers
    SHARED_SUM,  # w r, over the tests of several workers
    SHARED_SQUARES,  # (w r)**2, over the same
) = range(TEST_SUM_COUNT)
# Rows of `GroupMoments.sums`. The answer to `TagSumsQuery` has the first three. A shift is what a
# cell contributes to the change of the mean if its group is deleted.
TAG_SUM_COUNT, GROUP_SUM_COUNT = 3, 6
(
    WEIGHT,  # w s
    RESIDUAL_SUM,  # w s times the cell's residual
    OWN_RESIDUAL_SUM,  # the same of this run's scores, if the values are differences
    SHIFT_SUM,
    SHIFT_SQUARES,
    PRIVATE_WEIGHT,  # of the tests that no other group holds
) = range(GROUP_SUM_COUNT)
# The histogram of the tests' means has this many points in each halving of the distance to the
# nearer end of the range, and this many halvings.
HISTOGRAM_MANTISSA_BITS, HISTOGRAM_OCTAVE_COUNT = 7, 16
HISTOGRAM_MIDDLE = HISTOGRAM_OCTAVE_COUNT << HISTOGRAM_MANTISSA_BITS
HISTOGRAM_OFFSET = 0.5 ** (HISTOGRAM_OCTAVE_COUNT + 1)


class SampleQuery(MergedQuery, frozen=True):
    """A query that `answer_sample_query` answers from the cells of `sample`."""

    sample: Sample


def _merge_field(name: str, values: Sequence[Any]) -> Any:
    """Extremes merge as their `name` says, and all other values add."""
    if isinstance(values[0], list):
        return [_merge_field(name, items) for items in zip(*values, strict=True)]
    if isinstance(values[0], KeyedSums):
        return KeyedSums.merge(values)
    if name.startswith(("lowest", "highest", "max_")):
        return min(values) if name.startswith("lowest") else max(values)
    return sum(values[1:], values[0])


class FieldsQuery(SampleQuery, frozen=True):
    """A query whose answers merge field by field."""

    def merge_answers(self, answers: Sequence[Any]) -> Any:
        if len(answers) == 1:
            return answers[0]
        columns = zip(*map(structs.astuple, answers), strict=True)
        return type(answers[0])(*map(_merge_field, answers[0].__struct_fields__, columns))


class Totals(QueryPart, frozen=True):
    """The answer to `TotalsQuery`. A cell is the mean score of one group on one test."""

    test_count: int
    shared_count: int  # tests that several workers hold
    worker_test_count: int  # (worker, test) pairs
    max_worker_count: int
    # The exact sum of the values: the two halves of their signed mantissas, by exponent field.
    mantissa_sums: KeyedSums
    lowest: float  # of the values
    highest: float
    lowest_cell: float
    highest_cell: float
    unanimous_count: int  # shared tests on which all entries are equal
    lowest_entry: float  # An entry is the mean score of one record on one test.
    highest_entry: float
    cell_counts: Integers  # of each group
    # For each of `Sample.cluster_tags`: the number of tests by the hash of their value.
    cluster_sizes: list[KeyedSums]

    def compute_mean(self) -> float:
        return compute_exact_mean(self.mantissa_sums, self.test_count)


def compute_exact_mean(mantissa_sums: KeyedSums, count: int) -> float:
    """Return the correctly rounded mean of `count` values; see `Totals.mantissa_sums`."""
    rows = zip(mantissa_sums.keys.tolist(), mantissa_sums.sums.tolist(), strict=True)
    total = sum(((high << MANTISSA_SPLIT_BITS) + low) << shift for shift, (high, low) in rows)
    return float(total / (count << _EXPONENT_BIAS))


class TotalsQuery(FieldsQuery, frozen=True):
    """The first round of a fit."""


class WeightSurvey(QueryPart, frozen=True):
    """The answer to `WeightSurveyQuery`."""

    # The hash of each value of `stratify_by`. Beyond MAX_STRATUM_COUNT, only one more is listed.
    strata: dict[str, int]
    untagged_counts: list[int]  # the tests without `stratify_by`, and without `weight_by`
    invalid_weights: list[str]  # the first value of `weight_by` that is no valid weight, if any
    min_weight: float
    max_weight: float


class WeightSurveyQuery(SampleQuery, frozen=True):
    """What the tests have of the tags that `Sample.weights` names."""

    def merge_answers(self, answers: Sequence[WeightSurvey]) -> WeightSurvey:
        strata = {value: key for answer in answers for value, key in answer.strata.items()}
        return WeightSurvey(
            dict(sorted(strata.items())[: MAX_STRATUM_COUNT + 1]),
            np.sum([answer.untagged_counts for answer in answers], axis=0).tolist(),
            sorted(value for answer in answers for value in answer.invalid_weights)[:1],
            min(answer.min_weight for answer in answers),
            max(answer.max_weight for answer in answers),
        )


class Centering(QueryPart, frozen=True):
    """Defines each test's weight w, which is at most 1, and its residual r, from -1 to 1."""

    mean: float
    own_mean: float  # of this run's scores, if the values are differences
    unit: float  # a power of two; r is the value less `mean`, over this
    scale: float  # of the fixed point
    # With `Sample.weights`, by the sorted hashes of the strata: w over the value of `weight_by`,
    # and the mean that replaces `mean`. A sample without `stratify_by` has one stratum.
    stratum_hashes: Integers = np.empty(0, np.int64)
    stratum_factors: Floats = np.empty(0)
    stratum_means: Floats = np.empty(0)


class TestMoments(QueryPart, frozen=True):
    """The answer to `TestMomentsQuery`."""

    __test__ = False  # not a class of pytest

    sums: Integers
    max_weight: float
    # By point of `list_histogram_points`. A test is split between the two points around its mean.
    histogram: KeyedSums


class TestMomentsQuery(FieldsQuery, frozen=True):
    """Sums over all tests. The histogram is empty without `score_range`."""

    __test__ = False

    centering: Centering
    score_range: list[float] | None


def list_histogram_points(indexes: Integers) -> Floats:
    """Return the position of each of a histogram's `indexes` in the range, from 0 to 1."""
    octaves, steps = np.divmod(
        HISTOGRAM_MIDDLE - np.abs(indexes - HISTOGRAM_MIDDLE), 1 << HISTOGRAM_MANTISSA_BITS
    )
    distances = np.ldexp(1 + np.ldexp(steps, -HISTOGRAM_MANTISSA_BITS), octaves) - 1
    distances *= HISTOGRAM_OFFSET / (1 - 2 * HISTOGRAM_OFFSET)
    points: Floats = np.where(indexes > HISTOGRAM_MIDDLE, 1 - distances, distances)
    return points


class TagValues(QueryPart, frozen=True):
    """A tag, and the sorted hashes of the values that the tests of a sample have."""

    name: str
    hashes: Integers


class TagSumsQuery(SampleQuery, frozen=True):
    """Sums with a column for each value of `tag`.

    Two more columns are for the tests without it: their sums, and the sums of their squares.
    """

    centering: Centering
    tag: TagValues

    def bound_answer_bytes(self) -> int:
        return 8 * TAG_SUM_COUNT * len(self.tag.hashes)


class GroupMoments(QueryPart, frozen=True):
    """The answer to `BranchMomentsQuery` or `FactorNoiseQuery`."""

    sums: Integers
    # Over the pairs of a test and a group: (w s)**2, and that times the sum of the squares of r and
    # of the cell's distance from the test's mean.
    cell_squares: int
    noise_squares: int
    max_cell_weight: float  # of w s


class BranchMomentsQuery(FieldsQuery, frozen=True):
    """Sums with a column for each group of `sample.grouping`, whose cells have equal shares.

    A score that at most `max_copy_counts` groups have alike is private to each, because any of them
    may be its origin.
    """

    centering: Centering
    max_copy_counts: Array | None  # int8

    def bound_answer_bytes(self) -> int:
        return 8 * GROUP_SUM_COUNT * self.sample.grouping.group_count


class FactorNoiseQuery(FieldsQuery, frozen=True):
    """The weight of each group of `groups`, and the other fields of `GroupMoments`.

    A test's weight is divided among the groups by their slots. That is the division of the estimate
    unless the test's branches have unequal numbers of slots, and it needs no cells by branch.
    """

    centering: Centering
    groups: Grouping

    def bound_answer_bytes(self) -> int:
        return 8 * self.groups.group_count


class PartSumsQuery(MergedQuery, frozen=True):
    """For each grouping in `parts`: an array by sample, row of `GroupMoments.sums` and part.

    It has the first two rows, with the weights of the estimate. All `samples` have the same
    metric and branches. Disjoint ones, such as the slices of a tag, take one pass together.
    """

    samples: list[Sample]
    centerings: list[Centering]
    parts: list[Grouping]

    def merge_answers(self, answers: Sequence[list[Integers]]) -> Any:
        return _merge_field("sums", answers)

    def bound_answer_bytes(self) -> int:
        return 16 * len(self.samples) * sum(x.group_count for x in self.parts)


class InfluenceQuery(SampleQuery, frozen=True):
    """Each record's shift and weight of private tests, or the weights of those at `positions`.

    They are those of `GroupMoments.sums` if all slots of a test count equally.
    """

    centering: Centering
    positions: Integers | None = None


class JointWeightsQuery(SampleQuery, frozen=True):
    """The weight of each row * len(columns.hashes) + column that has a test.

    The rows are the values of a tag, the groups of `FactorNoiseQuery` with its weights, or else the
    branches. The answer is None if it exceeds `max_count`, which shows that neither factor is
    nested in the other.
    """

    centering: Centering
    rows: TagValues | Grouping | None
    columns: TagValues

    @property
    def row_count(self) -> int:
        rows = self.rows or self.sample.grouping
        return len(rows.hashes) if isinstance(rows, TagValues) else rows.group_count

    @property
    def max_count(self) -> int:
        return 2 * (self.row_count + len(self.columns.hashes)) + _MIN_JOINT_WEIGHT_COUNT

    def bound_answer_bytes(self) -> int:
        return 16 * self.max_count

    def merge_answers(self, answers: Sequence[KeyedSums | None]) -> KeyedSums | None:
        if len(parts := [answer for answer in answers if answer]) < len(answers):
            return None
        merged = KeyedSums.merge(parts)
        return merged if len(merged.keys) <= self.max_count else None


class PassRatesQuery(SampleQuery, frozen=True):
    """For each of `tags` and `groupings`: an array by value or group, row and rate.

    Each k has pass@k, and then pass^k. The last value stands for the tests that have none. With a
    test's rate x, the rows are the sums of 1, w, w**2 and w x over the tests with k attempts. The
    first tag adds w**2 x, and the second to fourth power of w x.
    """

    centering: Centering
    attempt_counts: list[int]
    tags: list[TagValues]
    groupings: list[Grouping] = field(default_factory=list)  # each test lies in one group

    def merge_answers(self, answers: Sequence[list[Integers]]) -> Any:
        return _merge_field("sums", answers)


class RecordSharesQuery(SampleQuery, frozen=True):
    """For each record, the sum of TEST_SHARE_SCALE // workers over its tests in `sample`."""
