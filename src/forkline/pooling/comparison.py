"""Offline comparisons and gates: those of the cluster in one process."""

from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import chain
from typing import Unpack

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates import decision
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.export_options import apply_side_marks, omit_defaults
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
    run_rounds,
    validate_roster,
)
from forkline.pooling.surveys.gate_evidence import build_evidence
from forkline.pooling.surveys.record_survey import (
    RecordSurvey,
    add_import_checks,
    check_imported_options,
    compute_survey,
)
from forkline.records.encoding import Buffer
from forkline.records.placeholders import ValidRoster
from forkline.records.roster_entries import RosterLike
from forkline.request_validation import build_pooling_options
from forkline.results import Comparison, Result, SurveySummary
from forkline.schema import DEFAULT_CONFIDENCE, PoolingOptions


class IndexedRecords(list[bytes]):
    """Stored records that keep their index, and its cached sums, from one gate to the next."""

    def __init__(self, records: Iterable[bytes], is_compared: bool = False) -> None:
        """`is_compared` says that a gate on these records alone is part of an analysis of many."""
        super().__init__(records)
        self.reductions: dict[Hashable, LocalReduction] = {}
        self.is_compared = is_compared


@dataclass(frozen=True)
class LocalRun:
    """One input of a gate in this process: records in memory, files, or a downloaded run."""

    description: GateInput  # without what its records show
    records: IndexedRecords
    roster: ValidRoster | None = None
    late_records: Sequence[bytes] = ()
    # Returns its result with the fields that only its source knows, such as the expected workers.
    complete_result: Callable[[Result, SurveySummary], Result] = lambda result, _: result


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
    gate, chosen_names = GateOptions(), omit_defaults(options).keys()
    evidence = _collect_evidence([records_a, records_b], options, chosen_names, gate, roster)
    return decide_verdicts(evidence, gate)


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
    options = build_pooling_options(**method_arguments)
    chosen_names = [name for name, value in method_arguments.items() if value is not None]
    evidence = _collect_evidence(runs, options, chosen_names, gate, roster)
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
    roster = list(roster) if isinstance(roster, Iterator) else roster
    return evaluate_checks(policy, lambda x: evaluate_gate(*runs, roster=roster, **x.arguments))


def _collect_evidence(
    runs: Sequence[RunRecords],
    options: PoolingOptions,
    chosen_names: Collection[str],
    gate: GateOptions,
    roster: RosterLike | None,
) -> GateEvidence:
    valid_roster = validate_roster(roster)
    local_runs = [
        LocalRun(GateInput(name), _store_records(records, options), valid_roster)
        for name, records in zip("AB" if runs[1:] else ["the run"], runs, strict=True)
    ]
    return collect_local_evidence(local_runs, options, chosen_names, gate)


def collect_local_evidence(
    runs: Sequence[LocalRun],
    options: PoolingOptions,
    chosen_names: Collection[str],
    gate: GateOptions,
    has_checked_definitions: bool = False,
) -> GateEvidence:
    """Pool one run or compare two, and then again with their late records.

    Args:
        chosen_names: The `options` that the caller has passed.
        has_checked_definitions: Whether the caller checks the definitions of the imported scores
            itself, as it can with the names of their files. That excludes the late records.
    """
    is_run_metric = "metric" not in chosen_names
    evidence, surveys = _pool_runs(runs, options, chosen_names, gate)
    if runs[1:] or runs[0].records.is_compared:
        # A stored run is pooled with the options that it declares, here as in its cluster.
        marks = [() if run.completeness.run_id else run.option_marks for run in evidence.inputs]
        if (marked_options := apply_side_marks(options, marks, chosen_names)) is not options:
            evidence, surveys = _pool_runs(runs, marked_options, chosen_names, gate)
    if has_checked_definitions:
        check_imported_options(evidence, surveys)
    else:
        evidence = add_import_checks(evidence, surveys, gate, is_run_metric)
    if not any(run.late_records for run in runs):
        return evidence
    runs = [replace(x, records=IndexedRecords(chain(x.records, x.late_records))) for x in runs]
    try:
        amended, surveys = _pool_runs(runs, evidence.options, chosen_names, gate)
    except (InvalidRecordError, InvalidRequestError):
        return evidence.add_amended(None)
    return evidence.add_amended(add_import_checks(amended, surveys, gate, is_run_metric))


def _pool_runs(
    runs: Sequence[LocalRun],
    options: PoolingOptions,
    chosen_names: Collection[str],
    gate: GateOptions,
) -> tuple[GateEvidence, list[RecordSurvey]]:
    document: Result | Comparison
    if len(runs) == 1:
        reduction = _get_reduction(runs[0].records, options, 1, runs[0].roster)
        result, surveys = reduction.compute_result(options), [survey_reduction(reduction)]
        document = runs[0].complete_result(result, surveys[0].summary)
    else:
        needs_layout = any(run.description.completeness.expected_workers for run in runs)
        item, sides = _compare_runs(
            [run.records for run in runs], options, 1, needs_layout, [run.roster for run in runs]
        )
        surveys = list(map(survey_reduction, sides))
        result_a, result_b = (
            run.complete_result(result, survey.summary)
            for run, result, survey in zip(runs, (item.a, item.b), surveys, strict=True)
        )
        document = msgspec.structs.replace(item, a=result_a, b=result_b)
    inputs = [
        replace(run.description, chosen_names={*run.description.chosen_names, *chosen_names})
        for run in runs
    ]
    return build_evidence(document, options, inputs, surveys, gate), surveys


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
    runs: Sequence[Sequence[Buffer]],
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
