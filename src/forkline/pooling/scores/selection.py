"""Decides which records and repeats of one metric count, from the declarations and the IDs."""

from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.index import score_index
from forkline.pooling.queries import Integers, KeyedSums, RecordColumns, Rounds
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.sample_sums import compute_unit
from forkline.pooling.scores.score_queries import Executions, Sample, ScoreSelection
from forkline.records.record_limits import MAX_REPEATS
from forkline.schema import PoolingOptions

# In a smaller slice, all tests can omit equally many repeats by chance.
_MIN_EVEN_SLICE_TEST_COUNT = 20


@dataclass(frozen=True)
class SelectedRun:
    """The records that count in one metric. Their columns describe only the scores that count."""

    records: RecordSet
    # `records` and the placeholders that they do not replace, with every repeat that a run would
    # have if no score were missing.
    planned_records: RecordSet
    repeat_limit: int  # of the tests that match `where`; `records` has that of all tests
    is_declared: bool  # every record has a trial, or the roster lists all of its slots
    has_ties: bool  # several records may count in one slot
    has_differing_ties: bool


def select_records(
    columns: RecordColumns,
    executions: Executions,
    options: PoolingOptions,
    metric: str,
    default_column: MetricColumn | None = None,
) -> Rounds[SelectedRun | None]:
    """Apply the declarations of `options` to `metric`.

    If no score counts, `default_column` describes the scores; without one, return None.
    """
    missing_score, is_placeholder = options.get_missing_score(metric), columns.is_placeholder
    null_score = None if isinstance(missing_score, str) else float(missing_score)
    selection = ScoreSelection(executions, null_score, replaces_nulls=missing_score == "random")
    has_trial, is_planned = columns.trial_indexes[~is_placeholder] >= 0, False
    tie_count = differing_count = int(np.bincount(executions.trials).max()) - 1  # an upper bound
    if null_score is not None or executions.ranks.any() or (tie_count and has_trial.any()):
        lowest, highest = _find_range(columns.metrics.by_name.get(metric), null_score)
        query = queries.RecordSumsQuery(metric, selection, lowest, compute_unit(lowest, highest))
        sums, counts = yield [query, queries.SlotCountsQuery(metric, selection)]
        unplanned_count, tie_count, differing_count = counts.tolist()
        columns, is_planned = _describe_counted_scores(columns, query, sums), unplanned_count <= 0
    if not (column := columns.metrics.by_name.get(metric, default_column)):
        return None
    if column is default_column:  # Any other stays evictable: a run keeps all of its designs.
        columns = replace(columns, metrics=replace(columns.metrics, by_name={metric: column}))
    is_counted = columns.metrics.test_counts > 0
    planned = RecordSet(columns, np.flatnonzero(is_counted), options.branch_depth, selection)
    repeat_limit = MAX_REPEATS
    if columns.metrics.has_repeats and not (is_planned or options.repeats == "planned"):
        sample = Sample(metric, planned.tree_factors[0].grouping, options.where, None)
        repeat_limit, max_attempt_count = yield from choose_repeats(sample)
        selection = replace(selection, max_attempt_count=max_attempt_count)
        if max_attempt_count:  # With its omitted repeats, a list is the longest of its record.
            selection = replace(selection, repeat_limit=column.count_common_repeats())
        planned = replace(planned, selection=selection)
        run_limit = repeat_limit
        if options.where:
            run_limit, _ = yield from choose_repeats(replace(sample, where={}))
        selection = replace(selection, repeat_limit=run_limit)
    positions = np.flatnonzero(is_counted & ~(is_placeholder & (null_score is None)))
    has_reruns = bool((executions.is_rerun & is_counted).any())
    return SelectedRun(
        records=RecordSet(columns, positions, options.branch_depth, selection),
        planned_records=replace(
            planned, selection=replace(planned.selection, omits_reruns=has_reruns)
        ),
        repeat_limit=repeat_limit,
        is_declared=is_planned or bool(has_trial.all()),
        has_ties=tie_count > 0,
        has_differing_ties=differing_count > 0,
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


def _find_range(column: MetricColumn | None, null_score: float | None) -> tuple[float, float]:
    limits = [*column.observed_range] if column else []
    limits += [] if null_score is None else [null_score]
    return min(limits, default=0.0), max(limits, default=0.0)


def _describe_counted_scores(
    columns: RecordColumns, query: queries.RecordSumsQuery, sums: Integers
) -> RecordColumns:
    """Return `columns` with only the metric of `query`, summarized from its answer `sums`."""
    original, null_score = columns.metrics.by_name.get(query.metric), query.selection.null_score
    summaries = np.zeros((len(columns.estimates), score_index.SCORED_TEST_COUNT + 1))
    summaries[:, [score_index.LOWEST, score_index.HIGHEST]] = np.inf, -np.inf
    summaries[:, [score_index.IS_PASS_FAIL, score_index.MIN_REPEAT_COUNT]] = 1, MAX_REPEATS
    if original:
        summaries[original.positions] = original.summaries
    positions = np.flatnonzero(sums[1])
    fields, test_counts = summaries[positions].T, sums[1, positions]
    totals, squares = sums[2:, positions] / queries.RECORD_SUM_SCALE
    fields[score_index.MEAN_SUM] = query.lowest * test_counts + query.unit * totals
    squares = np.maximum(0, squares - totals * totals / test_counts)
    fields[score_index.SQUARED_DEVIATIONS] = query.unit * query.unit * squares
    null_count = columns.metrics.count_missing_scores(query.metric)
    null_count -= (columns.metrics.test_counts - sums[0])[columns.is_placeholder].sum()
    if null_score is not None and null_count:
        fields[score_index.LOWEST] = np.minimum(fields[score_index.LOWEST], null_score)
        fields[score_index.HIGHEST] = np.maximum(fields[score_index.HIGHEST], null_score)
        fields[score_index.IS_PASS_FAIL] *= null_score in (0, 1)
    column = MetricColumn(positions, test_counts, fields.T)
    by_name = {query.metric: column} if len(positions) else {}
    return replace(columns, metrics=replace(columns.metrics, by_name=by_name, test_counts=sums[0]))
