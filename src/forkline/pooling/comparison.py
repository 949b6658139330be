"""Offline comparisons and gates: those of the cluster in one process."""

from collections.abc import Hashable, Iterable, Sequence
from dataclasses import replace
from itertools import chain
from typing import Unpack

import msgspec

from forkline.gates import decision
from forkline.gates.completeness import Completeness
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.exports import list_omitted_options
from forkline.gates.gate_schema import GateArguments, GateOptions, GateReport, split_gate_arguments
from forkline.gates.policy import PolicyLike, PolicyReport, evaluate_checks
from forkline.gates.verdicts import decide_verdicts
from forkline.importers.model.import_options import ArrowTable
from forkline.pooling.answers.pair_snapshot import PairSnapshot
from forkline.pooling.methods import compute_comparison, needs_union
from forkline.pooling.pool import (
    LocalReduction,
    RunRecords,
    ScoreArguments,
    encode_records,
    pool_stored,
    run_rounds,
    validate_roster,
)
from forkline.pooling.surveys.record_survey import RecordSurvey, add_import_checks, compute_survey
from forkline.records.encoding import Buffer
from forkline.records.placeholders import ValidRoster
from forkline.records.roster_entries import RosterLike
from forkline.request_validation import build_pooling_options
from forkline.results import Comparison, Result
from forkline.schema import DEFAULT_CONFIDENCE, PoolingOptions


class IndexedRecords(list[bytes]):
    """Stored records that keep their index, and its cached sums, from one gate to the next."""

    def __init__(self, records: Iterable[bytes]) -> None:
        super().__init__(records)
        self.reductions: dict[Hashable, LocalReduction] = {}


def _get_reduction(
    records: Iterable[Buffer],
    options: PoolingOptions,
    partition_count: int,
    roster: ValidRoster | None,
) -> LocalReduction:
    kept = records.reductions if isinstance(records, IndexedRecords) else {}
    key = options.fixed_kinds, repr(options.score_range), options.metric, partition_count, roster
    if key not in kept:
        kept.clear()  # An index is larger than its records.
        kept[key] = LocalReduction(records, options, partition_count, roster)
    return kept[key]


def _store_records(records: RunRecords, options: PoolingOptions) -> IndexedRecords:
    if isinstance(records, IndexedRecords):
        return records
    return IndexedRecords(encode_records(records, options))


def compare(
    records_a: RunRecords,
    records_b: RunRecords,
    confidence: float = DEFAULT_CONFIDENCE,
    fixed_kinds: Iterable[str] = (),
    *,
    roster: RosterLike | None = None,
    **arguments: Unpack[ScoreArguments],
) -> Comparison:
    """Return the score of `records_a` minus that of `records_b`, with an interval.

    If every record has scores, the runs are paired on the tests that both hold. Otherwise shared
    test cases narrow the interval only as far as the records' means show a correlation.
    The verdict is inconclusive for the export of an incomplete run, or without that run's options,
    and for imported scores of mixed models or definitions.

    Args:
        records_a: The records of the first run, as for `pool`.
        records_b: The records of the second run.
        confidence: The coverage of the interval, between 0 and 1.
        fixed_kinds: Kinds of evidence that both estimates are conditional on.
        roster: What each of the two runs should report, as for `pool`.
        arguments: `score_range`, `cluster_by`, `branch_depth`, `metric` and `where`, as for `pool`.

    Raises:
        InvalidRecordError: A record is invalid, or a run has no records.
        InvalidRequestError: An argument is invalid, or selects no test of a run.
    """
    options = build_pooling_options(confidence=confidence, fixed_kinds=fixed_kinds, **arguments)
    return decide_verdicts(
        _collect_evidence([records_a, records_b], options, GateOptions(), roster), GateOptions()
    )


class RecordGateArguments(GateArguments, ScoreArguments, total=False):
    """The keyword arguments of `evaluate_gate`."""

    confidence: float | None
    fixed_kinds: Sequence[str] | None


def evaluate_gate(
    records: RunRecords,
    baseline_records: RunRecords | None = None,
    *,
    roster: RosterLike | None = None,
    **arguments: Unpack[RecordGateArguments],
) -> GateReport:
    """Gate on the score of `records`, or on that score minus the one of `baseline_records`.

    Args:
        records: As for `pool`.
        baseline_records: The records of the run to compare with.
        roster: What each run should report, as for `pool`.
        arguments: `at_least`, `at_most` and the other options of `forkline check`, and those of
            `pool`.

    Raises:
        ConflictError: The records support no decision. The message names the option that would.
        InvalidRecordError, InvalidRequestError: As for `compare`, or the metric is ambiguous.
    """
    gate, method_arguments = split_gate_arguments(arguments)
    runs = [records] if baseline_records is None else [records, baseline_records]
    evidence = _collect_evidence(runs, build_pooling_options(**method_arguments), gate, roster)
    return decision.evaluate_gate(evidence, gate)


def evaluate_policy(
    policy: PolicyLike,
    records: RunRecords,
    baseline_records: RunRecords | None = None,
    *,
    roster: RosterLike | None = None,
) -> PolicyReport:
    """Call `evaluate_gate` for each check of `policy`, which is TOML text or a mapping.

    Raises:
        ForklineError: The policy is invalid, or as for `evaluate_gate`. It names the check.
    """
    # Each check imports a table with its own options.
    runs = [
        item if isinstance(item, ArrowTable) else _store_records(item, PoolingOptions())
        for item in (records, baseline_records)
        if item is not None
    ]
    return evaluate_checks(policy, lambda x: evaluate_gate(*runs, roster=roster, **x.arguments))


def _collect_evidence(
    runs: Sequence[RunRecords],
    options: PoolingOptions,
    gate: GateOptions,
    roster: RosterLike | None,
) -> GateEvidence:
    stored = [_store_records(records, options) for records in runs]
    document, surveys = pool_and_survey(stored, options, [validate_roster(roster)] * len(runs))
    evidence = GateEvidence(document, options, ())
    inputs = []
    for side, (result, survey) in enumerate(zip(evidence.results, surveys, strict=True)):
        omitted = tuple(list_omitted_options(survey.option_marks, options, result.metric))
        name = "AB"[side] if runs[1:] else "the run"
        inputs.append(GateInput(name, Completeness(partial_inputs=omitted), survey.summary))
    evidence = add_per_test_estimates(replace(evidence, inputs=inputs), stored)
    return add_import_checks(evidence, surveys, gate, is_run_metric=options.metric is None)


def add_per_test_estimates(evidence: GateEvidence, runs: Sequence[Sequence[bytes]]) -> GateEvidence:
    """Return `evidence` with the `per_test_estimate` of each of its `runs` that needs one."""
    inputs = list(evidence.inputs)
    for side in filter(evidence.needs_per_test_estimate, range(len(runs))):
        estimate = pool_stored(runs[side], evidence.options.select_side(side)).estimate
        inputs[side] = replace(inputs[side], per_test_estimate=estimate)
    return replace(evidence, inputs=inputs)


def pool_and_survey(
    runs: Sequence[Iterable[Buffer]],
    options: PoolingOptions,
    rosters: Sequence[ValidRoster | None],
    needs_worker_layout: bool = False,
) -> tuple[Result | Comparison, list[RecordSurvey]]:
    """Return `pool_stored` of one run or `compare_stored` of two, and the survey of each."""
    if len(runs) == 1:
        side = _get_reduction(runs[0], options, 1, rosters[0])
        return side.compute_result(options), [survey_reduction(side)]
    comparison, sides = _compare_runs(
        [run if isinstance(run, list) else list(run) for run in runs],
        options,
        1,
        needs_worker_layout,
        rosters,
    )
    return comparison, list(map(survey_reduction, sides))


def survey_reduction(reduction: LocalReduction) -> RecordSurvey:
    """Return the survey of the records of `reduction`."""
    return reduction.run_rounds(compute_survey(reduction.columns))


def compare_stored(
    buffers_a: Iterable[Buffer],
    buffers_b: Iterable[Buffer],
    options: PoolingOptions,
    partition_count: int = 1,
    needs_worker_layout: bool = False,
    rosters: Sequence[ValidRoster | None] = (None, None),
) -> Comparison:
    """Compare stored records or record buffers that are valid, without the rule of gates."""
    runs = [list(buffers_a), list(buffers_b)]
    return _compare_runs(runs, options, partition_count, needs_worker_layout, rosters)[0]


def _compare_runs(
    runs: list[list[Buffer]],
    options: PoolingOptions,
    partition_count: int,
    needs_worker_layout: bool,
    rosters: Sequence[ValidRoster | None],
) -> tuple[Comparison, list[LocalReduction]]:
    sides = [
        _get_reduction(buffers, options.select_side(side), partition_count, rosters[side])
        for side, buffers in enumerate(runs)
    ]
    if (roster := rosters[1]) and roster.cell_count and not (rosters[0] and rosters[0].cell_count):
        borrowing = LocalReduction(runs[0], options.select_side(0), partition_count, roster)
        status, summary = borrowing.roster_status, survey_reduction(borrowing).summary
        if status and status.describes_run(roster.cell_count, summary.total_test_count):
            sides[0] = borrowing
    needs_worker_layout |= any(side.columns.needs_worker_layout for side in sides)
    a, b = (replace(side.columns, needs_worker_layout=needs_worker_layout) for side in sides)
    union = None
    if needs_union(a, b):
        sides.append(LocalReduction(chain(*runs), options, partition_count))
        union = sides[2].columns
    partitions = zip(*(side.snapshots for side in sides), strict=True)
    snapshots = [PairSnapshot(*partition) for partition in partitions]
    item = run_rounds(compute_comparison(a, b, union, options), snapshots)
    result_a, result_b = sides[0].add_roster_fields(item.a), sides[1].add_roster_fields(item.b)
    return msgspec.structs.replace(item, a=result_a, b=result_b), sides[:2]
