"""Decides which records and repeats of one metric count, from the declarations and the IDs."""

from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.metric_scores import MetricScores, build_sums_query, describe_scores
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.queries import score_queries as queries
from forkline.pooling.queries.evidence_queries import KeyedSums, RecordColumns, Rounds, RoundsCache
from forkline.pooling.queries.score_queries import Sample, ScoreSelection
from forkline.records.record_limits import MAX_REPEATS
from forkline.schema import PoolingOptions

# In a smaller slice, all tests can omit equally many repeats by chance.
_MIN_EVEN_SLICE_TEST_COUNT = 20
_COUNTS_WEIGHT = 32  # in a `RoundsCache`


class SelectedRun(Struct, frozen=True):
    """The records and the scores that count in one metric."""

    records: RecordSet
    scores: MetricScores
    # `records` and the placeholders that they do not replace, with every repeat that a run would
    # have if no score were missing.
    planned_records: RecordSet
    planned_selection: ScoreSelection
    is_planned: bool  # the roster lists all slots
    is_declared: bool  # that, or every record has a trial
    may_lack_scores: bool
    has_ties: bool  # several records may count in one slot
    has_differing_ties: bool
    repeat_limit: int = MAX_REPEATS  # of the tests that match `where`; `scores` has that of all

    def has_unreported_tests(self) -> bool:
        """Return whether a record that counts has scores only in other metrics.

        A trial may report its metrics in separate records, so that is no null in an open run.
        """
        columns, metric = self.planned_records.columns, self.scores.metric
        metrics = columns.metrics
        real_count = metrics.test_counts[~columns.is_placeholder].sum()
        if metrics.attempted_test_counts.get(metric, 0) >= real_count:
            return False
        if (has_score := columns.cache.get("has score")) is None:
            has_score = np.zeros(len(columns.estimates), np.bool_)
            for column in metrics.by_name.values():
                has_score[column.positions] = True
            columns.cache.put("has score", has_score)
        if metrics.attempted_test_counts.get(metric, 0) >= metrics.test_counts[has_score].sum():
            return False
        if own := metrics.by_name.get(metric):
            if (own.attempted_test_counts < metrics.test_counts[own.positions]).any():
                return True
            has_score = has_score.copy()
            has_score[own.positions] = False
        return bool(has_score[self.planned_records.positions].any())


def select_records(
    run: RecordSet, metric: str, missing_score: str | float, cache: RoundsCache
) -> Rounds[list[SelectedRun]]:
    """Apply `missing_score` to all records `run`. Return nothing if no score of `metric` counts.

    If a retry may replace a null, a second element keeps the nulls. A replaced null is still
    missing, because otherwise retries could hide any share of errors.
    """
    columns, executions = run.columns, run.executions
    null_score = None if isinstance(missing_score, str) else float(missing_score)
    selection = ScoreSelection(executions, null_score, replaces_nulls=missing_score == "random")
    needs_sums = null_score is not None or run.has_declared_ties
    sums, counts = None, [1, run.has_shared_trials, run.has_shared_trials]
    if needs_sums:
        [counts] = yield [queries.SlotCountsQuery(metric, selection)]
        sums = yield from _count_tests(columns, metric, selection, cache)
    if not (scores := describe_scores(columns, metric, selection, sums)):
        return []
    selected = _select_counted(run, scores, None if sums is None else sums[0], counts, cache)
    if not (selection.replaces_nulls and run.has_shared_trials):
        return [selected]
    scores, test_counts = replace(scores, selection=ScoreSelection(executions)), None
    if needs_sums:
        test_counts = (yield from _count_tests(columns, metric, scores.selection, cache))[0]
    return [selected, _select_counted(run, scores, test_counts, counts, cache)]


def select_repeats(variants: list[SelectedRun], options: PoolingOptions) -> Rounds[SelectedRun]:
    """Apply `repeats` and `where` to the value of `select_records`."""
    limited = []
    for selected in variants:
        if selected.records.columns.metrics.has_repeats and not (
            selected.is_planned or options.repeats == "planned"
        ):
            selected = yield from _limit_repeats(selected, options.where)
        limited.append(selected)
    return replace(
        limited[0],
        planned_records=limited[-1].planned_records,
        planned_selection=limited[-1].planned_selection,
    )


def choose_repeats(sample: Sample) -> Rounds[tuple[int, int]]:
    """Return the `repeat_limit` and the `max_attempt_count` of a `ScoreSelection` for `sample`.

    If all tests have equally many slots, no score has determined a test's number, so all count and
    none is missing. Otherwise only the first repeats are unbiased under every rule for retries.
    """
    histogram: KeyedSums
    [histogram] = yield [queries.RepeatsQuery(sample)]
    (slot_counts, lengths), test_counts = divmod(histogram.keys, MAX_REPEATS + 1), histogram.sums
    repeat_limit, max_count = int(lengths.min(initial=MAX_REPEATS)), int(slot_counts.max(initial=0))
    test_count, full_count = test_counts.sum(), test_counts[slot_counts == max_count].sum()
    is_small_slice = (sample.where or sample.slice_tags) and test_count < _MIN_EVEN_SLICE_TEST_COUNT
    # Unless most tests have the largest number of slots, even those may omit repeats.
    if is_small_slice or 2 * full_count <= test_count:
        return repeat_limit, queries.NO_ATTEMPT_LIMIT
    return (MAX_REPEATS, 0) if full_count == test_count else (repeat_limit, max_count)


def _count_tests(
    columns: RecordColumns, metric: str, selection: ScoreSelection, cache: RoundsCache
) -> Rounds[Integers]:
    """Return each record's tests that count, and those with a score."""
    key = "test counts", columns.metrics.identify_attempts(metric), selection
    if not (answers := cache.get(key)):
        answers = cache.put(
            key, (yield [build_sums_query(columns, metric, selection)]), _COUNTS_WEIGHT
        )
    return np.asarray(answers[0])


def _select_counted(
    run: RecordSet,
    scores: MetricScores,
    test_counts: Integers | None,
    slot_counts: Any,
    cache: RoundsCache,
) -> SelectedRun:
    """Metrics with equal `test_counts` share their record sets, and so their factors."""
    records = planned = run
    if test_counts is not None:
        key = "records", run.executions, test_counts.astype(np.int32).tobytes()
        planned, records = cache.get(key) or cache.put(key, run.select_counted(test_counts))
    has_reruns = bool(run.executions.is_rerun[planned.positions].any())
    metrics = run.columns.metrics
    has_nulls = scores.traits.scored_test_count < int(planned.test_counts.sum())
    if not has_nulls and (scores.needs_sums or metrics.has_repeats):
        has_nulls = metrics.count_missing_scores(scores.metric) > 0
    has_short_lists = scores.traits.min_repeat_count < scores.traits.max_repeat_count
    has_trial = (run.columns.trial_indexes >= 0) | run.columns.is_placeholder
    unplanned_count, tie_count, differing_count = map(int, slot_counts)
    return SelectedRun(
        records if scores.selection.null_score is None else planned,
        scores,
        planned,
        replace(scores.selection, omits_reruns=has_reruns),
        is_planned=unplanned_count <= 0,
        is_declared=unplanned_count <= 0 or bool(has_trial.all()),
        may_lack_scores=has_reruns or has_nulls or has_short_lists,
        has_ties=tie_count > 0,
        has_differing_ties=differing_count > 0,
    )


def _limit_repeats(selected: SelectedRun, where: dict[str, str]) -> Rounds[SelectedRun]:
    scores, sample = selected.scores, selected.scores.build_sample(selected.planned_records)
    repeat_limit, max_attempt_count = yield from choose_repeats(replace(sample, where=where))
    run_limit = (yield from choose_repeats(sample))[0] if where else repeat_limit
    selection, planned = (
        replace(item, max_attempt_count=max_attempt_count, repeat_limit=limit)
        for item, limit in (
            (scores.selection, run_limit),
            (selected.planned_selection, MAX_REPEATS),
        )
    )
    scores = replace(scores, selection=selection)
    return replace(selected, scores=scores, planned_selection=planned, repeat_limit=repeat_limit)
