"""What the per-test method asks of the partitions, and how their answers merge.

A test lies in one partition, which visits its scores in an order that the root chooses. Every sum
across tests is an integer. No answer has a test ID.
"""

import math
from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
from msgspec import field
from msgspec.structs import replace

from forkline.pooling.numerics.arrays import Array, Integers, hash_array
from forkline.pooling.queries.evidence_queries import KeyedSums, MergedQuery, QueryPart
from forkline.pooling.queries.holder_queries import MAX_EDGE_COUNT
from forkline.records.record_limits import MAX_REPEATS

MAX_SLICED_TAG_COUNT = 64  # the first by name
MAX_SLICES_PER_TAG = 256  # a tag with more values names tests and does not slice them
CONTEXT_GROUPS_PER_RECORD = 8  # of each kind

LABEL_HASH_BITS = 36
MAX_HOLDER_SET_COUNT = 2**16

FULL_CONTEXT_SHARE = 2**20
PLACEHOLDER_RANK = 2**31 - 1
NO_ATTEMPT_LIMIT = 2**53
RECORD_SUM_SCALE = 2**40  # a record has fewer than 2**23 tests, so its sums fit in int64
MISSING_COUNT_SCALE = 2**20
# The key of a test has its number of trials in the first run, above that in a second one.
TRIAL_COUNT_BITS = 32


def get_fixed_point_scale(term_count: int) -> float:
    """Return a power of two by which `term_count` values of up to 2 still add in int64."""
    return math.ldexp(1.0, 61 - math.frexp(term_count)[1])


class Executions(QueryPart, frozen=True):
    """What the declarations say about each record. Equal digests imply equal arrays."""

    trials: Array  # int32; a record without `trial` has that of its worker
    # int32: twice the rank of `retry`, plus 1 for an exact copy; or PLACEHOLDER_RANK.
    ranks: Array
    # int32: the worker ID if it has a placeholder without a trial, and otherwise -1.
    planned_workers: Array
    is_unplaced: Array  # a placeholder whose fork is unknown
    is_settled: Array  # a placeholder and its records have the same slots
    is_rerun: Array  # its `retry` proves that an earlier execution started
    digest: bytes

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Executions) and self.digest == other.digest

    def __hash__(self) -> int:
        return hash(self.digest)


class ScoreSelection(QueryPart, frozen=True):
    """Which attempts count, and what an attempt without a score is worth.

    A *slot* is a test, a trial and an index in the list of repeats. In each slot, the attempts of
    the lowest rank share a weight of 1. A repeat is *omitted* if its list is shorter than the
    longest of the run.
    """

    executions: Executions
    null_score: float | None = None  # the declared score of a null
    replaces_nulls: bool = False  # a score of any rank precedes a null
    repeat_limit: int = MAX_REPEATS  # only so many repeats of each list count
    max_attempt_count: int = 0  # a test's omitted repeats are missing up to this many slots
    other: "ScoreSelection | None" = (
        None  # of the compared run, whose omitted repeats are not missing
    )
    omits_reruns: bool = False  # a slot that only a rerun reports is missing
    imputed_score: float | None = None  # of every missing score; None leaves them out
    is_indicator: bool = False  # every score that is not imputed is 0


class Grouping(QueryPart, frozen=True):
    """Disjoint groups of records."""

    positions: Array  # int32: of the records, in record ID order; any other record is left out
    groups: Array  # int32, from 0 to group_count - 1
    group_count: int
    selection: ScoreSelection
    digest: bytes  # of the arrays
    repeat_limit: int = 0  # if positive, it overrides that of `selection`

    @classmethod
    def from_groups(cls, positions: Array, groups: Array, selection: ScoreSelection) -> "Grouping":
        """Put the records at `positions` in `groups`, which are numbered without gaps."""
        arrays = np.array([positions, groups], np.int32)
        digest = hash_array(arrays)
        return cls(arrays[0], arrays[1], int(groups.max()) + 1, selection, digest)

    @property
    def limited_selection(self) -> ScoreSelection:
        """`selection` with the repeat limit that applies."""
        limit = self.repeat_limit
        return replace(self.selection, repeat_limit=limit) if limit else self.selection

    @property
    def cache_key(self) -> tuple[bytes, ScoreSelection]:
        return self.digest, self.limited_selection


class WeightOptions(QueryPart, frozen=True):
    """The method options that give tests unequal weights."""

    stratify_by: str | None
    stratum_weights: dict[str, float] | None
    weight_by: str | None


class Sample(QueryPart, frozen=True):
    """A set of tests with one value each: by default every test's mean over its groups."""

    metric: str
    grouping: Grouping
    where: dict[str, str]
    cluster_by: str | None
    slice_tags: dict[str, str] = field(default_factory=dict)  # one, in either run of a comparison
    sharing: Literal["shared", "private"] | None = None  # among the workers of `branches`
    branches: Grouping | None = None
    other_cluster_tags: list[str] = field(default_factory=list)  # may mark clusters too
    weights: WeightOptions | None = None

    @property
    def cluster_tags(self) -> list[str]:
        return [*filter(None, [self.cluster_by]), *self.other_cluster_tags]

    @property
    def declared_tags(self) -> list[str]:
        """The tags that `cluster_by` and `weights` name."""
        names = (self.weights.stratify_by, self.weights.weight_by) if self.weights else ()
        return [*filter(None, (self.cluster_by, *names))]

    def regroup(self, grouping: Grouping) -> "Sample":
        """Return the same tests and scores, in the groups of `grouping`."""
        if grouping.digest == (own := self.grouping).digest:
            return self
        grouping = replace(grouping, selection=own.selection, repeat_limit=own.repeat_limit)
        return replace(self, grouping=grouping)

    def reselect(self, **changes: Any) -> "Sample":
        """Return this sample with `changes` to the fields of its selection."""
        selection = replace(self.grouping.selection, **changes)
        return replace(self, grouping=replace(self.grouping, selection=selection))

    def limit_repeats(self, repeat_limit: int) -> "Sample":
        """Return this sample over each test's first `repeat_limit` repeats."""
        return replace(self, grouping=replace(self.grouping, repeat_limit=repeat_limit))


class NeighborHashesQuery(MergedQuery, frozen=True):
    """For each record, a sum of hashes over its IDs, modulo 2**64. No name enters them.

    Each covers the record's score on the ID, and the `colors` and scores of all of its holders.
    """

    metric: str
    selection: ScoreSelection
    colors: Integers  # of each record; one with 0 is left out
    lowest: float
    unit: float  # scores are rounded to multiples of it, above `lowest`
    other: "NeighborHashesQuery | None" = None  # the holders in the other run of a comparison


class ScoreEdgesQuery(MergedQuery, frozen=True):
    """The edges from records to their IDs and from tests to their tags' values, in sorted rows.

    A row has a source, a target, a label and a number of IDs. A record is its position, and any
    other vertex a negative hash. IDs with equal holders, scores and tags are one vertex, so the
    colors of `records` must be distinct. The answer is None if it exceeds MAX_EDGE_COUNT.
    """

    records: NeighborHashesQuery
    tag_names: list[str]

    def merge_answers(self, answers: Sequence[Integers | None]) -> Integers | None:
        if len(parts := [item for item in answers if item is not None]) < len(answers):
            return None
        rows = np.concatenate(parts)
        rows = rows[np.lexsort(rows.T[2::-1])]
        starts = np.flatnonzero(np.diff(rows[:, :3], axis=0, prepend=~rows[:1, :3]).any(axis=1))
        if len(starts) > MAX_EDGE_COUNT:
            return None
        return np.column_stack([rows[starts, :3], np.add.reduceat(rows[:, 3], starts)])


class KeyedSumsQuery(MergedQuery, frozen=True):
    """A query whose answer is `KeyedSums`."""

    def merge_answers(self, answers: Sequence[KeyedSums]) -> KeyedSums:
        return KeyedSums.merge(answers)


class SlotCountsQuery(MergedQuery, frozen=True):
    """The numbers of reported slots that no placeholder plans, that tie, and whose ties differ."""

    metric: str
    selection: ScoreSelection


class RecordSumsQuery(MergedQuery, frozen=True):
    """For each record: its tests that count, those with a score, and their sums of x and x**2.

    x is (the record's score on a test - `lowest`) / `unit`. The sums are times RECORD_SUM_SCALE.
    """

    metric: str
    selection: ScoreSelection
    lowest: float
    unit: float
    has_sums: bool = False  # otherwise the answer has only the two counts


class RepeatsQuery(KeyedSumsQuery, frozen=True):
    """Counts the reported tests with the tags of `sample`, including those without a score.

    The key is a test's number of slots times (MAX_REPEATS + 1), plus the length of its shortest
    list that starts with a score.
    """

    sample: Sample


class MissingCountsQuery(MergedQuery, frozen=True):
    """The missing scores of an imputed `sample` times MISSING_COUNT_SCALE; its unscored tests."""

    sample: Sample


class TagSizesQuery(KeyedSumsQuery, frozen=True):
    """The number of tests of `sample` by the hash of their value of `tag`."""

    sample: Sample
    tag: str


class AttemptsQuery(KeyedSumsQuery, frozen=True):
    """The number of tests of `sample` by their number of slots with a score."""

    sample: Sample


class TrialCountsQuery(KeyedSumsQuery, frozen=True):
    """The number of tests of `sample` by their number of trials; see `TRIAL_COUNT_BITS`."""

    sample: Sample


class TagConflictsQuery(MergedQuery, frozen=True):
    """The number of (test, tag) pairs that have several values, among the tags with `names`."""

    names: list[str]

    def merge_answers(self, answers: Sequence[int]) -> int:
        return sum(answers)


class SliceSumsQuery(MergedQuery, frozen=True):
    """For each value of each tag, the test count and the sum of the values times `scale`.

    Of a tag with more than `max_value_count` values, only some are listed, but more than that.
    """

    sample: Sample
    scale: float = 0.0
    max_value_count: int = MAX_SLICES_PER_TAG
    omits_declared_tags: bool = False  # they then have no values

    def merge_answers(self, answers: Sequence[dict[str, dict[str, list[int]]]]) -> Any:
        sums: dict[str, dict[str, list[int]]] = {}
        for answer in answers:
            for tag, row in answer.items():
                sums.setdefault(tag, {})
                for value, (count, total) in row.items():
                    merged = sums[tag].setdefault(value, [0, 0])
                    merged[:] = merged[0] + count, merged[1] + total
        rows = sorted(sums.items())[:MAX_SLICED_TAG_COUNT]
        return {tag: dict(sorted(row.items())[: self.max_value_count + 1]) for tag, row in rows}


class HolderSetsQuery(MergedQuery, frozen=True):
    """The number of IDs of one kind by the label of their holders, for the largest labels.

    A label is the number of holders or of other records, whichever is less, followed by a hash of
    the holders. IDs of all records have none, nor have those within one of several branches.
    """

    metric: str
    branches: Grouping
    ranks: Array  # int32: of each record in the run, from which the hash is computed
    kind: int  # a kind mask; TEST_CASE_MASK selects the tests, with a score or not
    min_holder_count: int

    def merge_answers(self, answers: Sequence[KeyedSums]) -> KeyedSums:
        merged = KeyedSums.merge(answers)
        return KeyedSums(merged.keys[-MAX_HOLDER_SET_COUNT:], merged.sums[-MAX_HOLDER_SET_COUNT:])


class ContextQuery(MergedQuery, frozen=True):
    """The largest of `labels` that each record's IDs have in `sets`.

    A row of the answer has `set_count` labels in descending order, or zeros, and then their shares.
    """

    sets: HolderSetsQuery
    labels: Integers
    test_counts: Integers  # of each record
    set_count: int

    def merge_answers(self, answers: Sequence[Integers]) -> Integers:
        merged = answers[0]
        for answer in answers[1:]:
            labels, shares = map(
                np.hstack, zip(*(np.hsplit(item, 2) for item in (merged, answer)), strict=True)
            )
            order = np.argsort(-labels, axis=1, kind="stable")
            labels, shares = (np.take_along_axis(item, order, axis=1) for item in (labels, shares))
            ranks = np.cumsum(np.diff(labels, prepend=-1) != 0, axis=1) - 1
            cells = np.nonzero((ranks < self.set_count) & (labels > 0))
            merged = np.zeros_like(answer)
            merged[cells[0], ranks[cells]] = labels[cells]
            np.add.at(merged, (cells[0], self.set_count + ranks[cells]), shares[cells])
        return merged
