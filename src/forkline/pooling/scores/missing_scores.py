"""Measures the attempts that have no score, by pooling the run again with them filled in."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from forkline.importers.slice_repeats import MIN_EVEN_SLICE_TEST_COUNT
from forkline.pooling.index import score_index
from forkline.pooling.queries import Rounds, SideQuery, gather_rounds
from forkline.pooling.scores.fill_queries import (
    MOMENT_SCALE,
    Fill,
    FilledQuery,
    MissingCountsQuery,
    RecordMomentsQuery,
    apply_fills,
)
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.moment_queries import TotalsQuery
from forkline.pooling.scores.sample_fit import compute_unit
from forkline.pooling.scores.score_comparison import compare_scores
from forkline.pooling.scores.scored_run import PooledRun, ScoredRun, pool_scores
from forkline.pooling.worker_layout import describe_scored_workers
from forkline.records.record_limits import MAX_REPEATS
from forkline.results import (
    Comparison,
    FilledEstimate,
    MissingScores,
    OmittedTests,
    RepeatedPassRate,
    ScoreSummary,
)


@dataclass(frozen=True)
class BoundedRun(PooledRun):
    """`filled_runs` have the missing scores at each end of the range, if there are both."""

    filled_runs: tuple[PooledRun, ...] = ()
    max_repeat_count: int = MAX_REPEATS  # of their fills


def add_missing_scores(
    pooled: PooledRun, max_repeat_count: int = MAX_REPEATS
) -> Rounds[BoundedRun]:
    """Return `pooled` with `missing_scores` and `filled_estimates` in its result.

    A test should have the most attempts of any in its record, up to `max_repeat_count`.
    """
    run, result = pooled.run, pooled.result
    bounded = BoundedRun(**vars(pooled), max_repeat_count=max_repeat_count)
    if not run.columns.metrics.count_missing_scores(run.metric):
        return bounded
    assert result.estimate is not None
    sample = run.build_sample(run.metric).limit_repeats(MAX_REPEATS)
    digest = sample.grouping.digest + b"all attempts"
    totals = TotalsQuery(sample.regroup(replace(sample.grouping, attempt_rule=None, digest=digest)))
    mean_fill = Fill(run.metric, result.estimate, max_repeat_count=max_repeat_count)
    indicator = replace(mean_fill, value=1.0, is_indicator=True)
    [counts, indicators, scores] = yield [
        FilledQuery(MissingCountsQuery(sample.where), indicator),
        FilledQuery(totals, indicator),
        FilledQuery(totals, mean_fill),
    ]
    count, test_count, scored_count, attempt_count, attempt_squares = counts.tolist()
    if not count:
        return bounded
    # If all tests of a slice have one number of attempts, no score has determined that number.
    has_equal_attempts = scored_count * attempt_squares == attempt_count * attempt_count
    is_even = has_equal_attempts and scored_count >= MIN_EVEN_SLICE_TEST_COUNT
    if sample.where and is_even and max_repeat_count == MAX_REPEATS:
        summaries = run.columns.metrics.by_name[run.metric].summaries
        if attempt_count < scored_count * summaries[:, score_index.MAX_REPEAT_COUNT].max():
            return (yield from add_missing_scores(pooled, attempt_count // scored_count))
    estimates, filled_runs = [], []
    for value in result.score_range or ():
        fill, needs_pass_rates = replace(mean_fill, value=value), bool(result.repeated_pass_rates)
        filled_runs.append((yield from _pool_filled_run(run, fill, needs_pass_rates)))
        filled = filled_runs[-1].result
        assert filled.estimate is not None
        assert filled.interval
        estimates.append(FilledEstimate(estimate=filled.estimate, interval=filled.interval))
    share = indicators.compute_mean()
    present_mean = result.estimate + (scores.compute_mean() - result.estimate) / (1 - share)
    lowest, highest = run.columns.metrics.by_name[run.metric].observed_range
    missing = MissingScores(
        count=count,
        test_count=test_count,
        share=share,
        present_mean=min(max(present_mean, lowest), highest),
    )
    result = msgspec.structs.replace(
        result,
        missing_scores=missing,
        filled_estimates=tuple(estimates),
        repeated_pass_rates=_cover_pass_rates([pooled, *filled_runs]),
    )
    return replace(bounded, result=result, filled_runs=tuple(filled_runs))


def _cover_pass_rates(runs: Sequence[PooledRun]) -> tuple[RepeatedPassRate, ...]:
    """Return the pass rates that all `runs` have: the first one's, widened to cover all."""

    def cover_summaries(items: Sequence[ScoreSummary]) -> ScoreSummary:
        lower = min(item.interval.lower for item in items)
        upper = max(item.interval.upper for item in items)
        interval = msgspec.structs.replace(items[0].interval, lower=lower, upper=upper)
        return msgspec.structs.replace(items[0], interval=interval)

    return tuple(
        RepeatedPassRate(
            k=rates[0].k,
            pass_at_k=cover_summaries([rate.pass_at_k for rate in rates]),
            pass_hat_k=cover_summaries([rate.pass_hat_k for rate in rates]),
        )
        for rates in zip(*(run.result.repeated_pass_rates for run in runs), strict=False)
    )


def add_missing_differences(
    comparison: Comparison, a: BoundedRun, b: BoundedRun
) -> Rounds[Comparison]:
    """Return the `comparison` of `a` and `b` with the fields that describe what they lack."""
    runs, metric = (a, b), a.run.metric
    differences = []
    ranges = [pooled.result.score_range or () for pooled in runs]
    if all(ranges) and any(pooled.result.missing_scores for pooled in runs):
        for ends in (0, 1), (1, 0):
            fills = [
                Fill(metric, bounds[end], max_repeat_count=pooled.max_repeat_count)
                if pooled.filled_runs
                else None
                for pooled, bounds, end in zip(runs, ranges, ends, strict=True)
            ]
            sides = [
                pooled.filled_runs[end] if pooled.filled_runs else pooled
                for pooled, end in zip(runs, ends, strict=True)
            ]
            item = yield from apply_fills(fills, compare_scores(*sides, needs_slices=False))
            differences.append(FilledEstimate(estimate=item.difference, interval=item.interval))
    omitted_by_a, omitted_by_b = yield from gather_rounds(
        _find_omitted_tests(comparison, side, runs[side], runs[1 - side]) for side in (0, 1)
    )
    incomplete_metrics = [
        name
        for name, item in comparison.metrics.items()
        if name != metric
        and any(
            pooled.run.columns.metrics.count_missing_scores(name)
            or pooled.result.metrics[name].test_count > item.test_count
            for pooled in runs
        )
    ]
    return msgspec.structs.replace(
        comparison,
        filled_estimates=differences,
        omitted_by_a=omitted_by_a,
        omitted_by_b=omitted_by_b,
        incomplete_metrics=incomplete_metrics,
    )


def _find_omitted_tests(
    comparison: Comparison, side: int, own: PooledRun, other: PooledRun
) -> Rounds[OmittedTests | None]:
    assert comparison.test_counts
    metric, named_count = own.run.metric, comparison.test_counts.common
    if own.result.missing_scores:
        other_grouping = other.run.build_sample(metric).grouping
        sample = replace(own.run.build_sample(metric), other_grouping=other_grouping)
        [totals] = yield [SideQuery(side, FilledQuery(TotalsQuery(sample), Fill(metric, 0.0)))]
        named_count = totals.test_count
    test_count = other.fit.sums.test_count
    if not (count := test_count - named_count):
        return None
    layout = describe_scored_workers(own, is_closed=True)
    return OmittedTests(count=count, share=count / test_count, worker_layout=layout)


def _pool_filled_run(run: ScoredRun, fill: Fill, needs_pass_rates: bool) -> Rounds[PooledRun]:
    metrics = run.columns.metrics
    column, test_counts = metrics.by_name[fill.metric], metrics.test_counts
    limits = *column.observed_range, fill.value
    lowest, highest = min(limits), max(limits)
    unit = compute_unit(lowest, highest)
    [moments] = yield [FilledQuery(RecordMomentsQuery(lowest, unit), fill)]
    (sums, squares), score_counts = moments[:2] / MOMENT_SCALE, moments[2]
    # The per-test method reads no other summary.
    values = {
        score_index.MIN_REPEAT_COUNT: score_counts / test_counts,
        score_index.MAX_REPEAT_COUNT: score_counts / test_counts,
        score_index.IS_PASS_FAIL: column.is_pass_fail and fill.value in (0, 1),
        score_index.SCORE_COUNT: score_counts,
        score_index.LOWEST: lowest,
        score_index.HIGHEST: highest,
        score_index.MEAN_SUM: lowest * test_counts + unit * sums,
        score_index.SQUARED_DEVIATIONS: (
            unit * unit * np.maximum(0, squares - sums * sums / test_counts)
        ),
    }
    summaries = np.zeros((len(test_counts), column.summaries.shape[1]))
    for index, value in values.items():
        summaries[:, index] = value
    filled = MetricColumn(np.arange(len(test_counts)), test_counts, summaries)
    columns = replace(run.columns, metrics=replace(metrics, by_name={fill.metric: filled}))
    # A filled score need not match its test's outcome tag, so only the present scores decide.
    outcome_tags = run.cluster_tags[fill.metric].outcome_tags
    rounds = pool_scores(columns, run.options, fill.metric, needs_pass_rates, outcome_tags)
    return (yield from apply_fills([fill], rounds))
