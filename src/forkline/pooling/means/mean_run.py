"""Chooses the record sets that are fitted: the counted records, and those with imputed scores."""

from dataclasses import dataclass, replace
from typing import TypeVar

import msgspec
import numpy as np

from forkline.pooling.means.counted_records import omit_declared_copies, select_first_executions
from forkline.pooling.means.declarations import assign_cells
from forkline.pooling.means.fit import Fit, fit_records
from forkline.pooling.means.imputation import IncompleteRun, ReportedMeans, find_missing_scores
from forkline.pooling.means.interval import MeanEstimate, compute_estimate
from forkline.pooling.means.record_subsets import RecordSubset
from forkline.pooling.means.score_model import select_score_model
from forkline.pooling.means.statistics import (
    build_result,
    describe_workers,
    has_informative_sizes,
)
from forkline.pooling.queries.evidence_queries import (
    PlannedEvidenceQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
    map_queries,
)
from forkline.pooling.structure.declared_trials import find_reruns
from forkline.results import MissingScores, Result
from forkline.schema import MethodOptions

T = TypeVar("T")


@dataclass(frozen=True)
class FittedRecords:
    """A fit whose rows are those of `subset`."""

    subset: RecordSubset
    cells: RecordColumns  # `subset.columns` after `assign_cells`
    fit: Fit


@dataclass(frozen=True)
class MeanRun:
    """A run that is pooled as means."""

    present: FittedRecords  # the reported records that count
    headline: FittedRecords  # the same, unless `missing_score` is a number
    result: Result
    imputed_estimates: tuple[MeanEstimate, ...] = ()  # as `Result.filled_estimates`
    has_known_weights: bool = True  # as in `IncompleteRun`


def route_run_queries(subset: RecordSubset, rounds: Rounds[T]) -> Rounds[T]:
    """Answer `rounds` about a subset of a run's records, or of its records and placeholders."""
    rounds = subset.route_queries(rounds)
    if subset.source.is_placeholder.any():
        return map_queries(PlannedEvidenceQuery, rounds)
    return rounds


def pool_means(reported: ReportedMeans, options: MethodOptions, metric: str) -> Rounds[MeanRun]:
    """Pool at least one record with a score into a provisional result without a run ID.

    If a missing score has no known weight, the result has `missing_scores` without a share,
    whatever `missing_score` is.
    """
    columns, missing_score = reported.columns, options.get_missing_score(metric)
    has_score = columns.sample_counts > 0
    rows = yield from select_first_executions(columns, np.arange(len(has_score)))
    present_rows = rows[has_score[rows]]
    # Retries also replace the nulls if every first attempt is null.
    if not len(present_rows) or (missing_score == "random" and not has_score.all()):
        present_rows = yield from select_first_executions(columns, np.flatnonzero(has_score))
    headline = present = yield from _fit_subset(RecordSubset(columns, present_rows), options)
    null_score = None if isinstance(missing_score, str) else missing_score
    if null_score is not None:
        incomplete = find_missing_scores(reported, rows, imputes_reruns=False)
        if incomplete and incomplete.has_known_weights:
            headline = yield from _fit_imputed(incomplete, null_score, 0, present.fit, options)
    run = yield from _build_run(columns, present, headline, options)
    rerun_count = int((find_reruns(columns) * columns.sample_counts)[rows].sum())
    if headline is not present and not rerun_count:
        return run
    if not (incomplete := find_missing_scores(reported, rows, imputes_reruns=True)):
        return run
    missing = MissingScores(
        count=rerun_count + incomplete.missing_score_count * (headline is present)
    )
    if not (incomplete.has_known_weights and headline.fit.scale.bounds):
        result = msgspec.structs.replace(run.result, missing_scores=missing)
        return replace(run, result=result, has_known_weights=incomplete.has_known_weights)
    imputed = yield from gather_rounds(
        _fit_imputed(
            incomplete, end if null_score is None else null_score, end, present.fit, options
        )
        for end in headline.fit.scale.bounds
    )
    share, rerun_share = incomplete.compute_missing_shares(imputed[0].fit, imputed[0].subset)
    missing = msgspec.structs.replace(missing, share=share if null_score is None else rerun_share)
    return _add_imputed_fits(run, missing, [item.fit for item in imputed], options.confidence)


def _fit_subset(subset: RecordSubset, options: MethodOptions) -> Rounds[FittedRecords]:
    subset = omit_declared_copies(subset, options.branch_depth)
    cells = assign_cells(subset.columns, options.branch_depth)
    fit = yield from route_run_queries(subset, fit_records(cells, options))
    return FittedRecords(subset, cells, fit)


def _fit_imputed(
    run: IncompleteRun, score: float, rerun_score: float, present: Fit, options: MethodOptions
) -> Rounds[FittedRecords]:
    subset = run.impute_scores(score, rerun_score, present.scale)
    is_in_range = present.scale.model == "pass_fail" and 0 <= score <= 1
    if is_in_range and not select_score_model(subset.columns, None).bounds:
        options = msgspec.structs.replace(options, score_range=(0.0, 1.0), missing_score=None)
    fitted = yield from _fit_subset(subset, options)
    present_part = present, 1 - run.compute_missing_shares(fitted.fit, fitted.subset)[0]
    return replace(fitted, fit=replace(fitted.fit, present_part=present_part))


def _build_run(
    columns: RecordColumns, present: FittedRecords, headline: FittedRecords, options: MethodOptions
) -> Rounds[MeanRun]:
    subset, fit = headline.subset, headline.fit
    result = yield from route_run_queries(subset, build_result(columns, subset, fit, options))
    if columns.needs_worker_layout:
        layout = describe_workers(columns, subset.columns, fit, options)
        result = msgspec.structs.replace(result, worker_layout=layout)
    return MeanRun(present, headline, result)


def _add_imputed_fits(
    run: MeanRun, missing: MissingScores, fits: list[Fit], confidence: float
) -> MeanRun:
    """Return `run` with the `fits` of its missing scores at the lowest and the highest score."""
    scale, low, present_mean = run.headline.fit.scale, fits[0].moments.mean, run.result.estimate
    assert scale.bounds
    share = missing.share
    assert share is not None
    estimates = tuple(compute_estimate(fit, confidence) for fit in fits)
    if share < 1:
        present_mean = sorted([*scale.bounds, (low - share * scale.bounds[0]) / (1 - share)])[1]
    warnings = run.result.warnings
    if not any(map(has_informative_sizes, fits)):  # Missing workers shrink the forks that fail.
        warnings = tuple(name for name in warnings if name != "informative_branch_size")
    result = msgspec.structs.replace(
        run.result,
        warnings=warnings,
        missing_scores=msgspec.structs.replace(missing, present_mean=present_mean),
        filled_estimates=tuple(item.build_filled_estimate() for item in estimates),
    )
    return replace(run, result=result, imputed_estimates=estimates)
