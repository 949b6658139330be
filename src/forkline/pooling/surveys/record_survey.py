"""What a gate must know of a run's records, and no result holds. It comes from their index."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from forkline.errors import ConflictError, InvalidRecordError
from forkline.gates.bounds import get_metric
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.gates.size_distribution import MIN_WHOLE_SHARE
from forkline.importers.checks.definition_checks import (
    check_compared_scores,
    check_pooled_scores,
)
from forkline.importers.checks.score_definition import ImportSummary
from forkline.importers.model.import_options import ImportOptions
from forkline.pooling.index import copy_table
from forkline.pooling.index.copy_table import FIELDS, METADATA_SIZE, NOTE, TEST_COUNT, CopySet
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.holder_queries import NewTestsQuery
from forkline.pooling.structure.declared_trials import (
    find_first_executions,
    find_reruns,
    may_lack_lower_retries,
)
from forkline.pooling.surveys.arrival_order import add_arrival_order
from forkline.pooling.surveys.import_survey import summarize_imports
from forkline.pooling.surveys.numbered_names import (
    count_absent_numbers,
    count_repeat_names,
    find_first_number,
    list_own_trial_names,
    parse_numbers,
)
from forkline.records.export_ids import ExportCounter, format_export_id
from forkline.records.export_mark import ID_EXPORT_FIELD, list_marked_gaps, select_export_marks
from forkline.records.record_limits import (
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
)
from forkline.records.set_digest import hash_sorted_ids
from forkline.results import Result, SurveySummary


class RecordSurvey(msgspec.Struct, frozen=True):
    """Of the copies of a record, it describes the one that a run exports."""

    summary: SurveySummary = SurveySummary()
    option_marks: list[str] = []  # the distinct values of OPTIONS_EXPORT_FIELD
    imports: ImportSummary | None = None
    import_error: str | None = None  # why a record's description is invalid

    def get_imports(self) -> ImportSummary:
        """Return `imports`, which may be empty, or raise `InvalidRecordError`."""
        if self.import_error:
            raise InvalidRecordError(self.import_error)
        return self.imports or ImportSummary()


def compute_survey(
    columns: RecordColumns, *, is_stored_run: bool = False, has_order: bool = True
) -> Rounds[RecordSurvey]:
    """Return the survey of `columns`. It takes at most two rounds."""
    if not len(columns.record_ids):
        return RecordSurvey()
    positions, copies = columns.copies.list_copies()
    kept = copies.take(_find_kept_copies(columns.copies, positions, copies), axis=0)
    is_first = yield from find_first_executions(columns, kept[:, TEST_COUNT])
    summary = yield from _count_tests(columns, kept.T.astype(np.int64), is_first)
    if has_order:
        summary = add_arrival_order(summary, columns)
    if copies[:, NOTE].max() < 0:
        return RecordSurvey(summary)
    groups = list(_group_by_marks(columns.copies, np.arange(len(kept)), kept))
    exports = ExportCounter()
    # An archive has only the kept copies, and archiving must not change a gate's decision.
    for marks, keys in (
        groups if is_stored_run else _group_by_marks(columns.copies, positions, copies)
    ):
        exports.add_items(marks.get(ID_EXPORT_FIELD, ""), keys)
    exports.accept_export(format_export_id(len(kept), hash_sorted_ids(columns.record_ids.data)))
    gaps = exports.describe_partial_exports()
    gaps += list_marked_gaps(marks for marks, keys in groups if marks for _ in keys)
    if sum(len(keys) for marks, keys in groups if LATE_EXPORT_FIELD in marks) == len(kept):
        gaps.append("all records are from a --late export, whose run's main export is absent")
    imports = import_error = None
    try:
        imports = summarize_imports(columns, kept[:, NOTE])
    except InvalidRecordError as error:
        import_error = str(error)
    has_imports = bool(imports or import_error)
    options = {marks[OPTIONS_EXPORT_FIELD] for marks, _ in groups if OPTIONS_EXPORT_FIELD in marks}
    workers = {marks[WORKERS_EXPORT_FIELD] for marks, _ in groups if WORKERS_EXPORT_FIELD in marks}
    summary = msgspec.structs.replace(
        summary, marked_gaps=gaps, worker_marks=sorted(workers), has_imports=has_imports
    )
    return RecordSurvey(summary, sorted(options), imports, import_error)


def count_retry_workers(columns: RecordColumns) -> Rounds[int]:
    """Return only the `retry_worker_count` of the survey."""
    if columns.trial_indexes.max(initial=-1) < 0:
        return 0
    (positions, copies), test_counts = columns.copies.list_copies(), np.empty_like(columns.retries)
    test_counts[positions] = copies[:, TEST_COUNT]
    return _count_other_workers(columns, (yield from find_first_executions(columns, test_counts)))


def add_sample_ratio(result: Result, columns: RecordColumns) -> Result:
    """Return the `result` of `columns` with its `max_sample_ratio`."""
    if not len(counts := columns.sample_counts):
        return result
    ratio = int(counts.max()) * len(counts) / sum(counts.tolist())
    return msgspec.structs.replace(result, max_sample_ratio=ratio)


def _count_other_workers(columns: RecordColumns, is_first: Array) -> int:
    return int(np.sum(np.bincount(columns.worker_indexes, is_first) == 0))


def _find_kept_copies(copy_set: CopySet, positions: Array, copies: Array) -> Array:
    """Return each record's copy with the shortest metadata, and then the lowest fields."""
    ranks, is_noted = copies[:, METADATA_SIZE].astype(np.int64) << 32, copies[:, NOTE] >= 0
    texts, indexes = np.unique(copy_set.notes[copies[is_noted, NOTE], FIELDS], return_inverse=True)
    order = sorted(range(len(texts)), key=lambda index: copy_set.get_text(texts[index]))
    ranks[is_noted] += 1 + np.argsort(order)[indexes]
    lowest, kept = np.full((2, positions.max() + 1), ranks.max())
    np.minimum.at(lowest, positions, ranks)
    candidates = np.flatnonzero(ranks == lowest[positions])
    kept[positions[candidates]] = candidates
    return np.asarray(kept)


def _group_by_marks(
    copy_set: CopySet, positions: Array, copies: Array
) -> Iterator[tuple[dict[str, str], list[int]]]:
    """Yield export marks, and the record positions of those `copies` that have them."""
    is_noted = copies[:, NOTE] >= 0
    texts = copy_set.notes[copies[is_noted, NOTE], FIELDS]
    distinct, counts = np.unique(texts, return_counts=True)
    groups = np.split(positions[is_noted][np.argsort(texts)], np.cumsum(counts))
    for text, group in zip(distinct, groups, strict=False):
        yield select_export_marks(copy_set.get_text(text)), group.tolist()


def _reduce_groups(function: Any, groups: Array, values: Array) -> Array:
    """Return the sum or the maximum of each group's positive `values`, without empty groups."""
    results = np.zeros(groups.max() + 1, np.int64)
    function.at(results, groups, values)
    return results[results > 0]


def _find_repeated_sets(
    columns: RecordColumns, rows: Array, jobs: Array, sizes: Array
) -> Rounds[Array]:
    """Return which sets of tests add none to the larger sets of their job, as streamed ones do.

    The arrays have a record, the job and the size of each set. The size is 0 if the set has IDs
    without a score, because another record may score those.
    """
    is_repeated = np.zeros(len(rows), np.bool_)
    max_sizes = np.zeros(jobs.max() + 1, np.int64)
    np.maximum.at(max_sizes, jobs, sizes)
    is_smaller = (sizes > 0) & (sizes < max_sizes[jobs])
    if is_smaller.any():
        sets = np.flatnonzero((sizes > 0) & np.isin(jobs, jobs[is_smaller]))
        sets = sets[np.lexsort((columns.test_set_hashes[rows[sets]], -sizes[sets], jobs[sets]))]
        [counts] = yield [NewTestsQuery(rows[sets], jobs[sets])]
        is_repeated[sets] = counts == 0
    return is_repeated


def _count_tests(columns: RecordColumns, kept: Array, is_first: Array) -> Rounds[SurveySummary]:
    tests, samples, paths = kept[TEST_COUNT], kept[copy_table.SAMPLE_COUNT], columns.node_indexes
    sizes, totals = _reduce_groups(np.maximum, paths, tests), _reduce_groups(np.add, paths, tests)
    scored_tests = np.minimum(tests, samples)
    sample_count = int(_reduce_groups(np.maximum, paths, scored_tests).sum())
    # If every record is one sample, a sample is an episode that covers all of its tests.
    has_episodes = samples.max() == 1
    jobs = np.unique(paths << 32 | columns.trial_indexes + 1, return_inverse=True)[1]
    test_sets, indexes = np.unique(jobs << 32 | columns.test_set_indexes, return_inverse=True)
    set_sizes = _reduce_groups(np.maximum, indexes, tests if has_episodes else scored_tests)
    if len(test_sets) > jobs.max() + 1:
        rows = np.empty_like(test_sets)
        rows[indexes] = np.arange(len(indexes))
        is_scored = (set_sizes == tests[rows]) & (kept[copy_table.IS_FLAT, rows] == 0)
        is_repeated = yield from _find_repeated_sets(
            columns, rows, test_sets >> 32, set_sizes * is_scored
        )
        set_sizes = set_sizes * ~is_repeated
    job_sizes = _reduce_groups(np.add, test_sets >> 32, set_sizes)[np.bincount(jobs, is_first) > 0]
    size_counts = np.column_stack(np.unique(job_sizes, return_counts=True))
    trial_numbers = parse_numbers(list_own_trial_names(columns))
    return SurveySummary(
        min_worker_test_count=int(sizes.min()),
        total_test_count=int(totals.sum()),
        total_sample_count=sample_count,
        largest_sample_total=int(_reduce_groups(np.maximum, paths, columns.sample_counts).sum()),
        unscored_id_count=int(sizes.sum()) - sample_count,
        has_unscored_ids=not has_episodes and bool(kept[copy_table.IS_FLAT, samples < tests].any()),
        has_equal_tests=not np.ptp(columns.test_set_indexes),
        has_equal_worker_totals=not np.ptp(totals),
        has_trials=bool(columns.trial_indexes.min() >= 0),
        worker_counts_by_size=dict(size_counts.tolist()),
        first_trial_number=find_first_number(trial_numbers),
        repeat_name_count=count_repeat_names(columns) if len(size_counts) > 1 else 0,
        absent_trial_count=count_absent_numbers(trial_numbers),
        has_distinct_tests=len(sizes) * MIN_WHOLE_SHARE <= int(columns.test_set_indexes.max()) + 1,
        has_reruns=bool(find_reruns(columns).any()),
        may_lack_lower_retries=may_lack_lower_retries(columns),
        retry_worker_count=_count_other_workers(columns, is_first),
    )


def add_import_checks(
    evidence: GateEvidence, surveys: Sequence[RecordSurvey], gate: GateOptions, is_run_metric: bool
) -> GateEvidence:
    """Return `evidence` with what the definitions in its imported records lack or contradict."""
    options = ImportOptions(
        metric=evidence.options.metric,
        is_run_metric=is_run_metric,
        cluster_by=evidence.options.cluster_by,
        stratify_by=evidence.options.stratify_by,
        weight_by=evidence.options.weight_by,
        where=evidence.options.where,
        allow_mixed_models=gate.allow_mixed_models,
        allow_mixed_scoring=gate.allow_mixed_scoring,
        test_id=gate.test_id,
    )
    inputs, all_scores = [], []
    try:
        sides = zip(evidence.inputs, evidence.results, surveys, strict=True)
        for side, (run, result, survey) in enumerate(sides):
            name = f"run {run.name!r}" if run.name == result.run_id else run.name
            imports = survey.get_imports()
            completeness = run.completeness.add_partial_inputs(imports.list_gaps(name, result))
            inputs.append(replace(run, completeness=completeness))
            scores = imports.list_scores(name, get_metric(evidence))
            is_planned = evidence.options.select_side(side).repeats == "planned"
            check_pooled_scores(scores, replace(options, has_planned_repeats=is_planned))
            all_scores += scores
        check_compared_scores(all_scores, options)
        check_imported_options(evidence, surveys)
    except (ConflictError, InvalidRecordError) as error:
        return replace(evidence, conflict=str(error))
    return replace(evidence, inputs=inputs)


def check_imported_options(evidence: GateEvidence, surveys: Sequence[RecordSurvey]) -> None:
    """Raise `ConflictError` if the options of a gate contradict how its records were imported."""
    metric, sides = get_metric(evidence), map(evidence.options.select_side, range(len(surveys)))
    declared = (side.missing_score for side in sides)
    scores = {x.get(metric) if isinstance(x, dict) else x for x in declared} - {None, 0}
    for side, (run, survey) in enumerate(zip(evidence.inputs, surveys, strict=True)):
        imports = survey.imports or ImportSummary()
        if problem := imports.describe_lost_tags(evidence.options.cluster_by):
            raise ConflictError(f"{run.name}: {problem}, or pass --cluster-by none")
        missing_score = evidence.options.select_side(side).missing_score
        if isinstance(missing_score, dict):
            missing_score = missing_score.get(metric)
        if imports.retried_worker_id and missing_score != "random":
            raise ConflictError(
                f"{run.name}: worker {imports.retried_worker_id!r} has errors that the log of a "
                "retry replaces, and a run counts the first; gate the logs, submit them to a new "
                "run, or pass --missing-score random if the errors say nothing of the model"
            )
        for part in imports.list_scores(run.name, metric):
            # A run that a harness reports to may have been created without the harness's clusters.
            if (tag := part.definition.cluster_by) and evidence.options.cluster_by is None:
                raise ConflictError(
                    f"{part.name} is from a log that declares cluster_by={tag!r}; pass "
                    f"--cluster-by {tag}, or --cluster-by none"
                )
            # If only one side of a comparison omitted its errors, the difference would be biased.
            names = part.definition.zeroed_metrics
            if scores and names and part.source_metric in (None, *names):
                raise ConflictError(
                    f"{part.name} has its errors stored as 0, as its harness counts them, so "
                    f"missing_score={min(scores, key=str)!r} cannot apply to them; pass "
                    "--missing-score 0, or submit the files to a new run with --missing-score"
                )
