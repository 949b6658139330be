"""Builds the `Explanation` of a run whose records all have scores."""

import math
from dataclasses import replace
from itertools import chain

import msgspec
import numpy as np

from forkline.pooling.means.explanation import get_path
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    sum_ordered,
)
from forkline.pooling.queries import DistinctQuery, Floats, Integers, Rounds
from forkline.pooling.scores.sample_fit import GroupEffects, estimate_effects, sum_sample
from forkline.pooling.scores.score_queries import MAX_SLICES_PER_TAG, Sample, SliceSumsQuery
from forkline.pooling.scores.scored_run import PooledRun, name_fork_cause
from forkline.results import (
    NO_CLUSTERS,
    Action,
    Branch,
    Explanation,
    InfluentialRecord,
    Interval,
    Recommendation,
    Slice,
)

_MAX_BRANCH_COUNT = 100
_MAX_OUTLIER_COUNT = 10
_MAX_SLICE_COUNT = 32
_MIN_VARIANCE_SHARE = 0.05
_BRANCH_BOUND_CONFIDENCE = 0.8


def explain_scores(pooled: PooledRun) -> Rounds[Explanation]:
    """Explain `pooled`. The caller fills in `most_shared_evidence`."""
    run, sample = pooled.run, pooled.fit.sums.query.sample
    scale = run.get_scale(run.metric)
    [sums] = yield [SliceSumsQuery(sample)]
    slice_count, slice_samples = select_slices(sample, sums)
    parts = [replace(sample, sharing="shared"), replace(sample, sharing="private")]
    all_summaries = []
    for batch in run.split_samples(parts + (yield from run.limit_repeats(slice_samples))):
        all_summaries += [
            scale.summarize_fit(fit) if fit else None for fit in (yield from run.fit_samples(batch))
        ]
    shared, private, *summaries = all_summaries
    zeros = np.zeros(len(run.columns.estimates), np.int64)
    [(shared_evidence_count, _)] = yield [DistinctQuery(zeros, min_holder_count=2)]
    influential_records = yield from _list_influential_records(pooled)
    branch_count, heaviest, deviating = _list_branches(pooled)
    return Explanation(
        result=pooled.result,
        variance_shares=pooled.shares,
        most_shared_evidence=[],
        branch_count=branch_count,
        branches=heaviest,
        influential_records=influential_records,
        recommendations=_list_recommendations(pooled, branch_count),
        shared_evidence_count=int(shared_evidence_count),
        deviating_branches=deviating,
        max_branch_stddev=_bound_branch_stddev(pooled.fit.branches),
        shared_tests=shared,
        private_tests=private,
        slice_count=slice_count,
        slices=[
            Slice(**msgspec.structs.asdict(summary), tag=tag, value=value)
            for item, summary in zip(slice_samples, summaries, strict=True)
            for tag, value in item.slice_tags.items()
            if summary
        ],
    )


def select_slices(
    sample: Sample, sums: dict[str, dict[str, list[int]]]
) -> tuple[int, list[Sample]]:
    """Return the number of slices, and those to report in the order of their names.

    They are the largest, and those whose `sums` are furthest below and above 0 in standard errors.
    """
    rows = sorted(
        (-count, tag, value, total / math.sqrt(count))
        for tag, row in sums.items()
        if len(row) <= MAX_SLICES_PER_TAG
        for value, (count, total) in row.items()
    )
    largest, others = rows[: _MAX_SLICE_COUNT // 2], rows[_MAX_SLICE_COUNT // 2 :]
    lowest, highest = (sorted(others, key=lambda row: sign * row[3]) for sign in (1, -1))
    ranked = dict.fromkeys(row[1:3] for row in chain(largest, *zip(lowest, highest, strict=True)))
    names = sorted([*ranked][:_MAX_SLICE_COUNT])
    return len(rows), [replace(sample, slice_tags={tag: value}) for tag, value in names]


def _bound_branch_stddev(branches: GroupEffects) -> float | None:
    if not branches.degrees_of_freedom:
        return None
    ratio = compute_chi_squared_ratio(1 - _BRANCH_BOUND_CONFIDENCE, branches.degrees_of_freedom)
    variance = max(0.0, branches.variance / ratio - branches.noise_variance)
    return math.sqrt(variance) * branches.sums.query.unit


def _find_largest(values: Floats, count: int) -> Integers:
    """Return the indexes of at most `count` positive `values`, the largest first."""
    indexes = np.argsort(-values, kind="stable")[:count]
    return indexes[values[indexes] > 0]


def _list_branches(pooled: PooledRun) -> tuple[int, list[Branch], list[Branch]]:
    """Return the number of branches, the heaviest, and those that deviate most."""
    run, fit, effects = pooled.run, pooled.fit, pooled.fit.branches
    factor, scale = effects.factor, run.get_scale(run.metric)
    # A branch with a few equal scores measures no noise, so the variance of the tests is added.
    cell_counts, unit = np.maximum(1, effects.sums.totals.cell_counts), effects.sums.query.unit
    test_errors = np.sqrt(fit.test_variance * fit.sums.test_count / cell_counts) * fit.unit
    errors = np.maximum(np.sqrt(effects.noise_variances) * unit, test_errors)
    average_noise = sum_ordered(effects.weights * effects.noise_variances * cell_counts)
    noises = np.maximum(effects.noise_variances, average_noise / cell_counts)
    distances = np.abs(effects.deviations) / np.sqrt(np.where(noises > 0, noises, math.inf))
    record_counts, weights = np.bincount(factor.record_groups), effects.weights
    margins = compute_critical_value(fit.confidence) * errors

    def describe_branch(group: int) -> Branch:
        estimate = scale.clip(fit.mean + float(effects.deviations[group]) * unit)
        lower, upper = (scale.clip(estimate + sign * float(margins[group])) for sign in (-1, 1))
        return Branch(
            path=get_path(run.columns, int(factor.labels[group])),
            record_count=int(record_counts[group]),
            estimate=estimate,
            interval=Interval(lower=lower, upper=upper, confidence=fit.confidence),
            weight=float(weights[group]),
        )

    return (
        int(np.count_nonzero(effects.sums.totals.cell_counts)),
        list(map(describe_branch, _find_largest(effects.weights, _MAX_BRANCH_COUNT))),
        list(map(describe_branch, _find_largest(distances, _MAX_OUTLIER_COUNT))),
    )


def _list_influential_records(pooled: PooledRun) -> Rounds[list[InfluentialRecord]]:
    """Delete each record from an estimate in which every record is a branch."""
    columns, sample = pooled.run.columns, pooled.fit.sums.query.sample
    records = pooled.run.factors[sample.metric][0][0].records
    factor = replace(records, max_copy_counts=None).build_factor("branches", records.positions)
    sums = yield from sum_sample(replace(sample, cluster_by=None), factor)
    assert sums
    effects, column = estimate_effects(sums, factor), columns.metrics.by_name[sample.metric]
    complements = np.maximum(1 - effects.weights, np.finfo(np.float64).eps)
    influences = effects.weights * effects.deviations / complements * sums.query.unit
    estimates = np.zeros(len(influences))
    estimates[column.positions] = column.compute_estimates()
    ranks = np.lexsort((-effects.weights, -np.abs(influences)))[:_MAX_OUTLIER_COUNT]
    return [
        InfluentialRecord(
            record_id=columns.record_ids[row].tobytes().hex(),
            worker_id=columns.node_names[columns.node_indexes[row]],
            estimate=float(estimates[row]),
            weight=float(effects.weights[row]),
            influence=float(influences[row]),
        )
        for row in ranks[effects.weights[ranks] > 0]
    ]


def _list_recommendations(pooled: PooledRun, branch_count: int) -> list[Recommendation]:
    """Return a change for each cause of at least 5% of the squared width, largest first."""
    fit, shares = pooled.fit, pooled.shares
    floor_share = shares.sampling * fit.sums.totals.worker_test_count / fit.sums.test_count
    other_share = max(0.0, 1 - floor_share - shares.fork_effects)
    context_square = fit.evidence_square - fit.cluster_square
    context_share = 0.0 if pooled.result.cluster_count or fit.mean_cluster_size > 1 else other_share
    cluster_advice = f"Add tests with new values of the tag {pooled.run.options.cluster_by}."
    if tags := pooled.run.cluster_tags[pooled.run.metric].names:
        cluster_advice = (
            f"Add tests with new values of the tag {tags[0]}, which may mark clusters. If the run"
            f" measures these values and no others, declare cluster_by={NO_CLUSTERS}."
        )
    if context_square > 0:
        context_share = other_share * context_square / (fit.evidence_square - fit.floor_square)
    is_flat = name_fork_cause(fit) == "worker_disagreement"
    candidates: list[tuple[Action, float, str]] = [
        ("add_test_cases", floor_share, "Score more distinct tests. Each counts only once."),
        ("add_test_cases", other_share - context_share, cluster_advice),
        (
            "fix_kinds",
            context_share,
            "Some workers share a prompt, an observation or a base model. If the run measures these"
            " and no others, add their kind to fixed_kinds. Otherwise use more of them.",
        ),
        (
            "add_workers" if is_flat else "add_branches",
            shares.fork_effects,
            "Run more workers, to average and measure their disagreement. If they are shards of one"
            " evaluation, with no effects of their own, declare branch_depth=0."
            if is_flat
            else f"Fork more top-level branches of similar size: there are {branch_count}. If the"
            " replicates are at another depth of the lineage, declare branch_depth.",
        ),
    ]
    return [
        Recommendation(action=action, variance_share=share, message=message)
        for action, share, message in sorted(candidates, key=lambda item: -item[1])
        if share >= _MIN_VARIANCE_SHARE
    ]
