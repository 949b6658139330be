"""Offline pooling: the cluster's reduce in one process."""

import dataclasses
import itertools
import warnings
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Protocol, TypeAlias, TypeVar, Unpack

import msgspec

from forkline.gates.refusals import check_metric
from forkline.importers import FileSet
from forkline.importers.model.import_options import ArrowTable, ImportOptions, select_method_fields
from forkline.pooling.answers.run_index import RecordOrder, RunIndex, RunSnapshot
from forkline.pooling.index.kernel_threads import KERNEL_THREADS
from forkline.pooling.index.kinds import build_fixed_mask
from forkline.pooling.index.record_chunk import join_buffers
from forkline.pooling.methods import compute_explanation, compute_result
from forkline.pooling.queries.evidence_queries import (
    Query,
    RecordColumns,
    Rounds,
    SideQuery,
    merge_answers,
)
from forkline.pooling.surveys.roster_status import RosterStatus, RosterTracker
from forkline.pooling.surveys.shared_evidence import find_shared_evidence, merge_shared_evidence
from forkline.records import ingest
from forkline.records.encoding import Buffer
from forkline.records.formats.roster_format import RosterWorkers
from forkline.records.ingest import RecordLike
from forkline.records.placeholders import ValidRoster
from forkline.records.roster_entries import RosterLike
from forkline.records.score_policy import ScorePolicy
from forkline.request_validation import build_pooling_options
from forkline.results import Explanation, Result
from forkline.schema import DEFAULT_CONFIDENCE, OptionArguments, PoolingOptions

T = TypeVar("T")
RunRecords: TypeAlias = Iterable[RecordLike] | ArrowTable
DEFAULT_OPTIONS = PoolingOptions()


class ScoreArguments(OptionArguments, total=False):
    """The keyword arguments of `pool`, `explain` and `compare`. None selects the default."""

    where: Mapping[str, str] | None


class QuerySource(Protocol):
    """One partition of a record set, or of the record sets of a comparison."""

    def answer_query(self, query: Query) -> Any: ...


def pool(
    records: RunRecords,
    confidence: float = DEFAULT_CONFIDENCE,
    fixed_kinds: Iterable[str] = (),
    *,
    roster: RosterLike | None = None,
    **arguments: Unpack[ScoreArguments],
) -> Result:
    """Pool `records` into one estimate, with the same bits as a cluster would return.

    If every record has scores, each distinct test counts once. Otherwise the records' means are
    pooled.

    Args:
        records: Records or their JSON form, in any order. Copies count once. Or a score table of
            pandas, Polars, DuckDB or another Arrow library, which is read as its file would be.
        confidence: The coverage of the interval, between 0 and 1.
        fixed_kinds: Kinds of evidence that the estimate is conditional on, such as `base_model`.
        roster: What the run should report, as for `create_run`: worker IDs, or mappings with
            `worker_id` or `trial`, `tests`, and optionally `repeats`, `lineage` and `tags`.
        score_range: The lowest and highest possible score, or a mapping of those by metric.
        cluster_by: The tag whose tests are correlated, such as `repo`.
        branch_depth: The lineage depth whose subtrees are replicates; by default the first fork.
        metric: The metric of the estimate; by default `score`, or else the first by name
            of those that most tests have.
        missing_score: What a null score means: "unknown" (the default), "random" or a number; or a
            mapping of those by metric.
        max_missing_share: The largest share of nulls that a gate accepts as random; by default 0.1.
        repeats: "planned" if unequal numbers of repeats were decided in advance, so that all count.
        stratify_by: The tag whose values are fixed strata, such as `domain`.
        stratum_weights: The weight of each value of `stratify_by`; by default they are equal.
        weight_by: The tag that holds each test's positive weight.
        precisions: "independent" if the variance of a worker's mean is unrelated to its expected
            score. The interval then need not cover the mean that is weighted by sample count.
        where: The tag values of the tests to pool, such as `{"language": "go"}`.

    Raises:
        InvalidRecordError: A record is invalid, or a score is outside `score_range`.
        InvalidRequestError: An argument is invalid, or `metric` and `where` select no test.
    """
    options = build_pooling_options(confidence=confidence, fixed_kinds=fixed_kinds, **arguments)
    return pool_stored(encode_records(records, options), options, validate_roster(roster))


def explain(
    records: RunRecords,
    confidence: float = DEFAULT_CONFIDENCE,
    fixed_kinds: Iterable[str] = (),
    *,
    roster: RosterLike | None = None,
    **arguments: Unpack[ScoreArguments],
) -> Explanation:
    """Pool `records` as `pool` does, and say why the interval has its width."""
    options = build_pooling_options(confidence=confidence, fixed_kinds=fixed_kinds, **arguments)
    return explain_stored(encode_records(records, options), options, validate_roster(roster))


def validate_roster(roster: RosterLike | None) -> ValidRoster | None:
    """Return the argument `roster`, validated. Raises `InvalidRequestError`."""
    return None if roster is None else ValidRoster(roster)


def pool_stored(
    buffers: Iterable[Buffer],
    options: PoolingOptions = DEFAULT_OPTIONS,
    roster: ValidRoster | None = None,
) -> Result:
    """Pool stored records or record buffers that Forkline has already validated."""
    return LocalReduction(buffers, options, roster=roster).compute_result(options)


def explain_stored(
    buffers: Iterable[Buffer],
    options: PoolingOptions = DEFAULT_OPTIONS,
    roster: ValidRoster | None = None,
) -> Explanation:
    """Explain stored records or record buffers that Forkline has already validated."""
    buffers = list(buffers)
    reduction = LocalReduction(buffers, options, roster=roster)
    explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))
    check_metric(explanation.result)
    candidates = [item for part in reduction.partitions for item in find_shared_evidence(*part)]
    most_shared = merge_shared_evidence(candidates, buffers)
    result = reduction.add_roster_fields(explanation.result)
    return msgspec.structs.replace(explanation, result=result, most_shared_evidence=most_shared)


class LocalReduction:
    """Indexes record buffers and answers the method's queries, all in the calling thread."""

    def __init__(
        self,
        buffers: Iterable[Buffer],
        options: PoolingOptions = DEFAULT_OPTIONS,
        partition_count: int = 1,
        roster: ValidRoster | None = None,
    ) -> None:
        fixed_mask = build_fixed_mask(options.fixed_kinds)
        has_placeholders = bool(roster and roster.cell_count)
        indexes = [
            RunIndex(fixed_mask, part, partition_count, has_placeholders)
            for part in range(partition_count)
        ]
        policy, record_count = ScorePolicy(options.score_range, metric=options.metric), 0
        for buffer in join_buffers(buffers):
            policy.check_records([buffer], record_count)
            rows = [index.add_records(buffer) for index in indexes]
            record_count += len(rows[0])
        for buffer in join_buffers(roster.iterate_placeholders() if roster else ()):
            for index in indexes:
                index.add_records(buffer)
        self.partitions: Sequence[tuple[RunIndex, RecordOrder]] = [
            (index, index.sort_records()) for index in indexes
        ]
        self.columns: RecordColumns = indexes[0].build_columns(self.partitions[0][1])
        self.snapshots: Sequence[RunSnapshot] = [
            index.take_snapshot(order) for index, order in self.partitions
        ]
        self.roster_status: RosterStatus | None = None
        if roster:
            workers = RosterWorkers(roster.worker_ids, roster.planned_worker_ids)
            assert indexes[0].table
            work = RosterTracker(workers).match_rows(indexes[0].table, self.partitions[0][1].rows)
            self.roster_status = work.compute_status()
            needs_layout = bool(roster.worker_ids)
            self.columns = dataclasses.replace(self.columns, needs_worker_layout=needs_layout)

    def compute_result(self, options: PoolingOptions) -> Result:
        """Pool the records."""
        result = self.run_rounds(compute_result(self.columns, options))
        check_metric(result)
        return self.add_roster_fields(result)

    def add_roster_fields(self, result: Result) -> Result:
        """Return `result` with what the records lack of the roster, if there is one."""
        return self.roster_status.update_result(result) if self.roster_status else result

    def run_rounds(self, rounds: Rounds[T]) -> T:
        """Answer the queries of `rounds` until it returns."""
        return run_rounds(rounds, self.snapshots)


def run_rounds(rounds: Rounds[T], snapshots: Sequence[QuerySource]) -> T:
    """Answer the queries of `rounds` from `snapshots`, one for each partition, until it returns."""
    try:
        queries = next(rounds)
        while True:
            parts = [answer_queries(snapshot, queries) for snapshot in snapshots]
            queries = rounds.send(
                [merge_answers(query, items) for query, *items in zip(queries, *parts, strict=True)]
            )
    except StopIteration as stop:
        value: T = stop.value
        return value


def answer_queries(snapshot: QuerySource, queries: Sequence[Query]) -> list[Any]:
    """Return one partition's answers to a round. The sides of a comparison get a thread each."""
    sides = [query.side if isinstance(query, SideQuery) else 0 for query in queries]
    if len(set(sides)) <= 1:
        return list(map(snapshot.answer_query, queries))

    def answer_side(side: int) -> deque[Any]:
        selected = itertools.compress(queries, map(side.__eq__, sides))
        return deque(map(snapshot.answer_query, selected))

    answers = KERNEL_THREADS.map_items(answer_side, set(sides))
    return [answers[side].popleft() for side in sides]


def encode_records(
    records: RunRecords, options: PoolingOptions = DEFAULT_OPTIONS
) -> Iterable[bytes]:
    """Return the stored form of each record. An error names the index of the record."""
    if not isinstance(records, ArrowTable):
        return ingest.iterate_encoded_records(records)
    arguments = select_method_fields(msgspec.structs.asdict(options))
    # A result counts the missing scores, which are all that the notices of a table are about.
    with FileSet([records], ImportOptions(**arguments), lambda _: None) as files:
        for gap in files.gaps:
            warnings.warn(gap, stacklevel=3)
        return files.iterate_records()
