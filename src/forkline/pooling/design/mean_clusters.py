"""Measures the clusters and the test weights of the scored records in a run of means.

The method for means reads no tags, and weighs attempts. Without these measures, one record with
only a mean, or a baseline of means, would let a gate take the tests of a repository for independent
and decide on the shared tests alone.
"""

import math
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from forkline.pooling.design.executions import resolve_declarations
from forkline.pooling.design.tag_clusters import TaggedTests, find_cluster_tags
from forkline.pooling.index.score_index import MEAN_SUM
from forkline.pooling.numerics.arithmetic import compute_critical_value
from forkline.pooling.numerics.arrays import Array, hash_array
from forkline.pooling.numerics.key_groups import find_first_rows
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.moment_queries import TotalsQuery
from forkline.pooling.queries.score_queries import Executions, Grouping, Sample, ScoreSelection
from forkline.pooling.structure.declared_trials import number_trials
from forkline.results import ClusterMargins, Result
from forkline.schema import PoolingOptions

# Records with only a mean may have other values of a tag. If they have many times the tests of the
# scored records, any tag could then have enough, so they count for at most this share of those.
_MAX_UNTAGGED_RATIO = 0.5
_ITERATION_COUNT = 16  # of a fixed point that rises monotonically


def add_cluster_margins(
    result: Result, columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[Result]:
    """Return the `result` of `columns` with `design.cluster_margins` and `fixed_tag_sizes`."""
    column = columns.metrics.by_name.get(metric)
    if not (column and result.design and result.distinct_evidence):
        return result
    scored = TaggedTests(_select_scored_records(columns, metric, options.cluster_by))
    planned = TaggedTests(scored.sample.reselect(imputed_score=0.0))
    tags = yield from find_cluster_tags(scored, planned, column.traits)
    if not tags.variances:
        return result
    test_count = yield from scored.count_tests()
    mean_count = float(columns.sample_counts[columns.metrics.test_counts == 0].sum(dtype=float))
    untagged_ratio = mean_count / column.traits.scored_test_count
    # The interval of means already has the variance of independent tests.
    error = result.distinct_evidence.standard_error
    sampling_variance = error * error * (1 + untagged_ratio)

    def compute_margins(names: list[str]) -> tuple[float, float]:
        variance = math.fsum(max(0.0, tags.variances[x] - sampling_variance) for x in names)
        return _skew_margin(
            compute_critical_value(options.confidence) * math.sqrt(variance), result
        )

    margins = ClusterMargins(
        drawn=compute_margins(tags.drawn), with_fixed=compute_margins(tags.drawn + tags.fixed)
    )
    if sizes := tags.fixed_sizes:
        untagged_count = test_count * min(untagged_ratio, _MAX_UNTAGGED_RATIO)
        sizes = replace(sizes, min_further_test_count=sizes.min_further_test_count - untagged_count)
    design = replace(result.design, cluster_margins=margins)
    return replace(result, design=design, fixed_tag_sizes=sizes)


def add_per_test_shift(
    result: Result, columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[Result]:
    """Return the `result` of `columns` with `design.per_test_shift`. It omits later retries."""
    column = columns.metrics.by_name.get(metric)
    if not (
        column
        and result.design
        and (is_first := _find_first_records(columns))[column.positions].any()
    ):
        return result
    is_counted = is_first[column.positions]
    total = math.fsum(column.get_field(MEAN_SUM)[is_counted].tolist())
    count = int(column.test_counts[is_counted].sum())
    null_count = int(columns.metrics.test_counts[is_first].sum()) - count
    sample = _select_scored_records(columns, metric, None, omits_retries=True)
    score = options.get_missing_score(metric)

    def measure_shifts(planned: Sample | None) -> Rounds[list[float]]:
        scores: list[float | None] = [None] * 3
        if (null_count or planned) and not isinstance(score, str):
            scores = [score] * 3
        elif (null_count or planned) and score == "unknown" and result.score_range:
            scores = [None, *result.score_range]
        shifts = dict[float | None, float]()
        for value in dict.fromkeys(scores):
            selected = planned if planned and value is not None else sample
            [totals] = yield [TotalsQuery(selected.reselect(imputed_score=value))]
            missing_count: float = null_count
            if selected is planned:
                [scored] = yield [TotalsQuery(selected)]
                # The workers of one trial count once here, so this is a lower bound.
                missing_count = max(null_count, totals.worker_test_count - scored.worker_test_count)
            mean = total / count
            if value is not None:
                mean = (total + value * missing_count) / (count + missing_count)
            shifts[value] = totals.compute_mean() - mean
        return [shifts[value] for value in scores]

    first, *others = _list_planned_samples(sample, columns, options)
    shift, low, high = yield from measure_shifts(first)
    for planned in others:
        _, other_low, other_high = yield from measure_shifts(planned)
        low, high = min(low, other_low), max(high, other_high)
    return replace(result, design=replace(result.design, per_test_shift=(shift, low, high)))


def _list_planned_samples(
    sample: Sample, columns: RecordColumns, options: PoolingOptions
) -> list[Sample | None]:
    """Return `sample` with each set of scores that the roster may lack, or None for an empty set.

    A record with only a mean fills no slot, so it may have reported the tests of any entry of its
    trial. The first set omits all those, and the second only those with its worker or its tests.
    """
    planned = columns.with_placeholders
    if not (planned and planned.count_missing_cells):
        return [None]
    workers, trials = planned.worker_indexes, planned.trial_indexes
    is_mean = (planned.metrics.test_counts == 0) & ~planned.is_placeholder

    def mark_means(keys: Array) -> Array:
        return np.isin(keys, keys[is_mean])

    is_unmet = planned.count_missing_cells()[0] > 0
    may_have_mean = np.where(trials >= 0, mark_means(trials), mark_means(workers))
    row_sets = [np.flatnonzero(is_unmet & ~may_have_mean)]
    if (is_uncertain := is_unmet & may_have_mean & (trials >= 0)).any():
        for keys in workers, planned.test_set_indexes:
            is_uncertain &= ~mark_means(find_first_rows(trials + 1, keys))
        if is_uncertain.any():
            row_sets.append(np.union1d(row_sets[0], np.flatnonzero(is_uncertain)))

    def add_placeholders(rows: Array) -> Sample:
        positions = np.union1d(sample.grouping.positions, rows)
        selection = ScoreSelection(resolve_declarations(planned, options.branch_depth).executions)
        grouping = Grouping.from_groups(positions, np.zeros_like(positions), selection)
        return replace(sample, grouping=grouping)

    return [add_placeholders(rows) if len(rows) else None for rows in row_sets]


def _find_first_records(columns: RecordColumns) -> Array:
    """Return whether each record has the lowest `retry` of its trial."""
    trials = number_trials(columns)
    lowest_retries = np.full(trials.max() + 1, columns.retries.max())
    np.minimum.at(
        lowest_retries, trials, np.where(columns.is_placeholder, lowest_retries[0], columns.retries)
    )
    is_first: Array = columns.retries == lowest_retries[trials]
    return is_first


def _select_scored_records(
    columns: RecordColumns, metric: str, cluster_by: str | None, omits_retries: bool = False
) -> Sample:
    """Each record is its own trial, because a record with only a mean has no slots to share."""
    columns = columns.with_placeholders or columns
    trials = np.arange(len(columns.estimates), dtype=np.int32)
    zeros, flags = np.zeros_like(trials), np.zeros(len(trials), np.bool_)
    digest = b"means" + hash_array(columns.record_ids)
    executions = Executions(trials, zeros, zeros - 1, flags, flags, flags, digest)
    is_selected = (columns.metrics.test_counts > 0) & ~columns.is_placeholder
    positions = np.flatnonzero(
        is_selected & (_find_first_records(columns) if omits_retries else True)
    )
    grouping = Grouping.from_groups(positions, zeros[positions], ScoreSelection(executions))
    return Sample(metric, grouping, {}, cluster_by)


def _skew_margin(margin: float, result: Result) -> tuple[float, float]:
    """Return the margins below and above, each with the variance that its bound would have.

    Effects are normal on the probit scale, so clusters vary most in the middle of a range.
    """
    assert result.estimate is not None
    lowest, highest = result.score_range or (0.0, 0.0)
    if not lowest < result.estimate < highest:
        return margin, margin
    width, normal = highest - lowest, NormalDist()
    is_high = result.estimate - lowest > highest - result.estimate
    rate = max(1e-9, min(result.estimate - lowest, highest - result.estimate) / width)
    density, inward = normal.pdf(normal.inv_cdf(rate)), margin
    for _ in range(_ITERATION_COUNT):
        inward = margin * normal.pdf(normal.inv_cdf(min(0.5, rate + inward / width))) / density
    return (inward, margin) if is_high else (margin, inward)
