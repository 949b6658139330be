"""Builds the `Explanation` of a run whose records all have scores."""

import math
from itertools import chain

import msgspec
import numpy as np
from msgspec.structs import replace

from forkline.pooling.design.score_scale import compute_unit
from forkline.pooling.design.tag_clusters import ClusterTags
from forkline.pooling.numerics.arithmetic import compute_chi_squared_ratio
from forkline.pooling.numerics.margins import TermKind
from forkline.pooling.queries.evidence_queries import DistinctQuery, RecordColumns, Rounds
from forkline.pooling.queries.moment_queries import InfluenceQuery
from forkline.pooling.queries.score_queries import MAX_SLICES_PER_TAG, Sample, SliceSumsQuery
from forkline.pooling.scores.branch_effects import describe_branches
from forkline.pooling.scores.covered_fits import cover_samples, split_samples
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.scored_run import PooledRun
from forkline.results import (
    NO_CLUSTERS,
    Action,
    Branch,
    Explanation,
    InfluentialRecord,
    Recommendation,
    ScoreSpread,
    Slice,
)

_MAX_SLICE_COUNT, _MAX_RECORD_COUNT = 32, 10
_MIN_VARIANCE_SHARE = 0.05
_CLUSTER_EFFECT_LEVEL = 0.2
_MIN_REMAINING_WEIGHT = 1e-9  # any less is a rounding error


def explain_scores(pooled: PooledRun) -> Rounds[Explanation]:
    """Explain `pooled`. The caller fills in `most_shared_evidence`."""
    columns, design, fit = pooled.run.columns, pooled.headline.design, pooled.covered.fit
    sample, tags = design.sample, ClusterTags(pooled.tags.drawn)
    [sums] = yield [SliceSumsQuery(sample)]
    slice_count, slice_samples = select_slices(sample, sums)
    parts = [replace(sample, sharing="shared"), replace(sample, sharing="private")]
    samples, all_summaries = parts + (yield from design.limit_repeats(slice_samples)), []
    for batch in split_samples(design, samples, tags, int(fit.totals.cell_counts.sum())):
        all_summaries += [
            item.fit.build_summary() if item else None
            for item in (yield from cover_samples(design, batch, tags))
        ]
    shared, private, *summaries = all_summaries
    zeros = np.zeros(len(columns.estimates), np.int64)
    [(shared_evidence_count, _)] = yield [DistinctQuery(zeros, min_holder_count=2)]
    records, branches = (
        (yield from _list_influential_records(design, fit, columns)),
        describe_branches(fit),
    )
    return Explanation(
        result=pooled.result,
        variance_shares=pooled.statistics.variance_shares,
        most_shared_evidence=[],
        branch_count=branches.branch_count,
        branches=list(map(_trim_path, branches.heaviest)),
        influential_records=records,
        recommendations=_list_recommendations(pooled, branches.branch_count),
        shared_evidence_count=int(shared_evidence_count),
        deviating_branches=list(map(_trim_path, branches.deviating)),
        max_branch_stddev=branches.max_stddev,
        score_spread=_describe_spread(pooled.covered.widest_fit),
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
        # Such a tag only names the tests, and its slices would widen the simultaneous intervals.
        if len(row) <= _MAX_SLICE_COUNT // 2 or any(count > 1 for count, _ in row.values())
        for value, (count, total) in row.items()
    )
    largest, others = rows[: _MAX_SLICE_COUNT // 2], rows[_MAX_SLICE_COUNT // 2 :]
    lowest, highest = (sorted(others, key=lambda row: sign * row[3]) for sign in (1, -1))
    ranked = dict.fromkeys(row[1:3] for row in chain(largest, *zip(lowest, highest, strict=True)))
    names = sorted([*ranked][:_MAX_SLICE_COUNT])
    return len(rows), [replace(sample, slice_tags={tag: value}) for tag, value in names]


def _describe_spread(fit: ScoreFit) -> ScoreSpread:
    tests, terms = fit.details.tests, fit.details.weightings[0].terms
    clusters = [term for term in terms if term.kind == TermKind.clusters]
    skewness, cluster_effect = 0.0, 1.0
    if variance := tests.variance:
        skewness = tests.third_moment / variance * math.sqrt(tests.effective_count / variance)
        for term in clusters:
            ratio = compute_chi_squared_ratio(_CLUSTER_EFFECT_LEVEL, term.degrees_of_freedom)
            excess = max(0.0, term.variance / ratio - term.noise_variance)
            cluster_effect += term.relevance * term.relevance * excess / variance
    return ScoreSpread(
        weight_effect=max(1.0, fit.test_count / tests.effective_count),
        skewness=skewness,
        cluster_count=min((1 / term.square_sum for term in clusters), default=None),
        cluster_effect=cluster_effect,
        has_fixed_weights=bool(fit.sample.weights and not fit.sample.weights.weight_by),
    )


def _trim_path(branch: Branch) -> Branch:
    """The fitted tree has one unnamed leaf for all workers of a lineage that declare a trial."""
    return replace(branch, path=list(filter(None, branch.path)))


def _list_influential_records(
    design: MetricDesign, fit: ScoreFit, columns: RecordColumns
) -> Rounds[list[InfluentialRecord]]:
    """Delete each record from an estimate in which all slots of a test count equally."""
    columns, centering = columns.with_placeholders or columns, fit.details.sums.centerings[0]
    unit = max(centering.unit, compute_unit(fit.totals.lowest_entry, fit.totals.highest_entry))
    query = InfluenceQuery(fit.sample, replace(centering, unit=unit))
    convert_sums = fit.details.terms.convert_sums
    shifts, private_weights = convert_sums(*(yield [query]))
    influences = shifts * unit / np.maximum(1 - private_weights, _MIN_REMAINING_WEIGHT)
    # One further record is a candidate, because one that has all the weight has no influence.
    sizes, weights = np.abs(influences), np.zeros(len(influences))
    rows = np.flatnonzero(sizes >= np.sort(sizes)[-_MAX_RECORD_COUNT - 1 :][0])
    weights[rows] = convert_sums(*(yield [replace(query, positions=rows)]))
    influences *= weights < 1 - _MIN_REMAINING_WEIGHT
    column = yield from design.scores.load_column()
    estimates = np.zeros(len(columns.estimates))
    estimates[column.positions] = column.compute_estimates()
    ranks = rows[np.lexsort((-weights[rows], -np.abs(influences[rows])))[:_MAX_RECORD_COUNT]]
    return [
        InfluentialRecord(
            record_id=columns.record_ids[position].tobytes().hex(),
            worker_id=columns.node_names[columns.node_indexes[position]],
            estimate=float(estimates[position]),
            weight=float(weights[position]),
            influence=float(influences[position]),
        )
        for position in ranks
        if weights[position] > 0
    ]


def _list_recommendations(pooled: PooledRun, branch_count: int) -> list[Recommendation]:
    """Return a change for each cause of at least 5% of the squared width, largest first."""
    statistics, covered = pooled.statistics, pooled.covered
    shares, totals = statistics.variance_shares, covered.fit.totals
    floor_share = shares.sampling * totals.worker_test_count / totals.test_count
    other_share = max(0.0, 1 - floor_share - shares.fork_effects)
    context_share = other_share * statistics.context_share
    cluster_advice = f"Add tests with new values of the tag {pooled.run.options.cluster_by}."
    if tags := pooled.tags.drawn:
        context_share = min(context_share, max(0.0, other_share - covered.cluster_share))
        cluster_advice = (
            f"Add tests with new values of the tag {covered.cluster_tag or tags[0]}, which may mark"
            f" clusters. If the run measures these values and no others, declare"
            f" cluster_by={NO_CLUSTERS}."
        )
    is_flat = statistics.fork_cause == "worker_disagreement"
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
            shares.fork_effects - covered.retry_share,
            "Run more workers, to average and measure their disagreement. If they are shards of one"
            " evaluation, with no effects of their own, declare branch_depth=0."
            if is_flat
            else f"Fork more top-level branches of similar size: there are {branch_count}. If the"
            " replicates are at another depth of the lineage, declare branch_depth.",
        ),
        (
            "declare_evidence",
            covered.retry_share,
            "Some records may be retries of others. Give each record the trial that it belongs to,"
            " and each further execution a higher retry.",
        ),
    ]
    return [
        Recommendation(action=action, variance_share=share, message=message)
        for action, share, message in sorted(candidates, key=lambda item: -item[1])
        if share >= _MIN_VARIANCE_SHARE
    ]
