"""What the root needs of one run to compare it with any other, and how it is derived."""

import math
from collections.abc import Sequence
from itertools import zip_longest

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.design.factors import Factor, FactorKind
from forkline.pooling.design.score_scale import ScoreScale, compute_unit
from forkline.pooling.index.metric_columns import ScoreTraits
from forkline.pooling.numerics.arithmetic import normalize_weights, sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers, hash_array
from forkline.pooling.numerics.key_groups import number_labels
from forkline.pooling.paired.sibling_summary import SiblingSummary, summarize_siblings
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds
from forkline.pooling.queries.moment_queries import Totals, TotalsQuery
from forkline.pooling.queries.paired_queries import FactorSource, MatrixName, MatrixSource
from forkline.pooling.scores.branch_effects import has_informative_branch_size
from forkline.pooling.scores.fitting import Detail, fit_samples
from forkline.pooling.scores.metric_design import Hypothesis, MetricDesign
from forkline.pooling.scores.pass_rates import may_have_copied_attempts
from forkline.pooling.scores.sample_sums import FittedRun, has_branch_term
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.scored_run import PooledMetric, PooledRun, map_metrics
from forkline.pooling.structure.shared_settings import hash_group_settings
from forkline.results import Result

# In a run with more scores, a factor's groups are merged into this many, so that a
# matrix is much smaller than the index. Merged groups are independent too.
MAX_UNMERGED_SCORE_COUNT, _MERGED_GROUP_COUNT = 2**20, 1024
_MAX_MERGED_SHARE = 4 / _MERGED_GROUP_COUNT  # A heavier group would vary more than merged ones.


class IndexRequiredError(Exception):
    """A comparison needs more of a run than its summary. It is then repeated on the indexes."""


class FactorSummary(Struct, frozen=True):
    """The fields of a `Factor` that its term needs."""

    kind: FactorKind
    relevance: float
    labels: Array  # 0 for the group of the records in no fork or set, and else 1
    nested_shares: list[float]  # in each factor of the run: 1 if nested, and 0 if they cross
    setting_keys: Array  # those of `hash_group_settings`, if the groups can be paired


class HypothesisSummary(Struct, frozen=True):
    """One `Hypothesis` of a metric, with or without imputed scores."""

    matrix: MatrixName
    factors: list[FactorSummary]
    has_branch_term: bool
    has_several_records: Array  # by branch
    siblings: SiblingSummary | None
    has_planned_slots: bool | None  # of its `RetryBounds`, if it has any
    has_known_copies: bool
    omits_retries: bool
    has_informative_branch_size: bool
    attempt_counts: list[int]  # the k for which the matrix has pass@k and pass^k


class ComparedMetric(Struct, frozen=True):
    """The summary of one metric."""

    scale: ScoreScale
    traits: ScoreTraits
    # The hypotheses of the reported scores, and those of `PooledMetric.impute_range_ends`.
    variants: list[list[HypothesisSummary]]


class RunSummary(Struct, frozen=True):
    """A pooled run. The last four fields describe its headline metric."""

    result: Result
    attempted_test_counts: dict[str, int]  # by metric
    metrics: dict[str, ComparedMetric]
    named_tests: MatrixName  # has a value for each test that a record or the roster names
    test_mean: float  # with equal weights
    test_stddev: float
    floor_ratio: float  # the width of the floor interval, over that of the interval

    def list_matrices(self) -> list[MatrixName]:
        variants = [item for metric in self.metrics.values() for item in metric.variants]
        return [*(item.matrix for hypotheses in variants for item in hypotheses), self.named_tests]

    def omit_sources(self) -> "RunSummary":
        """Return this summary without its arrays by record, once its matrices are built."""

        def omit_source(item: HypothesisSummary) -> HypothesisSummary:
            siblings = item.siblings and structs.replace(item.siblings, exact=None)
            return structs.replace(item, matrix=MatrixName(item.matrix.token), siblings=siblings)

        metrics = {
            name: structs.replace(item, variants=[[*map(omit_source, x)] for x in item.variants])
            for name, item in self.metrics.items()
        }
        return structs.replace(
            self, metrics=metrics, named_tests=MatrixName(self.named_tests.token)
        )


def summarize_run(pooled: PooledRun) -> Rounds[RunSummary]:
    """Return the summary of `pooled`. Its matrices have a `source`."""

    def summarize_metric(name: str) -> Rounds[ComparedMetric]:
        metric, variants = pooled.metrics[name], []
        for design, fit in zip_longest(list_designs(metric), metric.fits):
            is_headline = name == pooled.run.metric
            rounds = summarize_design(design, fit, counts * is_headline, has_slices=is_headline)
            variants.append((yield from rounds))
        return ComparedMetric(metric.design.scale, metric.design.scores.traits, variants)

    columns, fit = pooled.run.columns, pooled.covered.fit
    counts = [
        rate.k
        for rate in pooled.result.repeated_pass_rates
        if not may_have_copied_attempts(pooled.headline.design, pooled.covered, rate.k)
    ] * (not pooled.covered.depends_on_retries)
    metrics = yield from map_metrics(summarize_metric, pooled.metrics, columns)
    variants = metrics[pooled.run.metric].variants
    named_tests = variants[-1][0].matrix
    if pooled.result.missing_scores and len(variants) == 1:
        sample = pooled.headline.design.impute_scores(0.0).sample
        named_tests = MatrixSource(sample, 1.0, []).name_matrix()
    return RunSummary(
        pooled.result,
        dict(columns.metrics.attempted_test_counts),
        metrics,
        named_tests,
        fit.totals.compute_mean(),
        compute_test_stddev(fit),
        (fit.floor_interval.upper - fit.floor_interval.lower) / fit.width,
    )


def depends_on_other_run(design: MetricDesign) -> bool:
    """Return whether a comparison may change the hypotheses of `design`, or its repeats."""
    selections = design.scores.selection, design.selected.planned_selection
    return design.hypotheses[0].is_ranked_by_names or any(x.max_attempt_count for x in selections)


def compute_test_stddev(fit: ScoreFit) -> float:
    """Return the standard deviation of the values of the tests."""
    return math.sqrt(fit.details.tests.variance * fit.test_count) * fit.details.unit


def list_designs(metric: PooledMetric) -> list[MetricDesign]:
    """Return the design of each of `ComparedMetric.variants`."""
    return [metric.design, *metric.impute_range_ends()]


def summarize_design(
    design: MetricDesign,
    fit: ScoreFit | None = None,
    attempt_counts: Sequence[int] = (),
    *,
    has_slices: bool = False,
) -> Rounds[list[HypothesisSummary]]:
    """Return the summary of each hypothesis of `design`. `fit` is that of the first, if known."""
    pairs = zip_longest(design.hypotheses, [fit])
    return gather_rounds(
        summarize_hypothesis(design, *pair, attempt_counts, has_slices=has_slices) for pair in pairs
    )


def summarize_hypothesis(
    design: MetricDesign,
    hypothesis: Hypothesis,
    fit: ScoreFit | None = None,
    attempt_counts: Sequence[int] = (),
    *,
    has_slices: bool = False,
    is_large: bool = False,
) -> Rounds[HypothesisSummary]:
    """Describe the factors of `hypothesis`. A partition builds the matrix when a query needs it.

    With `is_large`, the run is summarized as if it exceeded `MAX_UNMERGED_SCORE_COUNT`.
    """
    records, branches, bounds = hypothesis.records, hypothesis.factors[0], hypothesis.retry_bounds
    sample = design.sample.regroup(branches.grouping)
    run = FittedRun(hypothesis.factors, design.scale, hypothesis.branch_copy_counts)
    if not fit:
        [fit] = yield from fit_samples([sample], run, design.options.confidence, Detail.INTERVAL)
    unsliced: Totals
    [unsliced] = yield [TotalsQuery(structs.replace(sample, where={}, cluster_by=None))]
    totals = fit.totals if fit else unsliced
    # A branch's cells have equal shares, however many of its records hold a test.
    slot_weights, weights = (
        (counts.clip(min=1e-9) / records.branch_sizes.clip(min=1))[branches.record_groups]
        for counts in (unsliced.cell_counts, totals.cell_counts)
    )
    weights = normalize_weights(weights * records.test_counts.clip(min=1))
    factors = [factor for factor in hypothesis.factors if factor.kind != "lineages"]
    is_large |= design.scores.traits.scored_test_count > MAX_UNMERGED_SCORE_COUNT
    all_columns = [_merge_groups(factor, weights, is_large) for factor in factors]
    is_merged = all_columns[0].max() < len(branches.labels) - 1
    sources = [
        _locate_cells(branches, factor, columns, slot_weights, is_merged)
        for factor, columns in zip(factors, all_columns, strict=True)
    ]
    max_copy_counts, branch_count = run.max_copy_counts, int(np.count_nonzero(totals.cell_counts))
    if max_copy_counts is not None:  # as in `sum_sample`
        max_copy_counts = np.minimum(max_copy_counts, min(2**7 - 1, (branch_count + 1) // 2))
    ends = *design.scores.traits.observed_range, *(design.scale.bounds or ())
    source = MatrixSource(
        sample,
        compute_unit(min(ends), max(ends)),
        sources,
        max_copy_counts,
        has_retry_bounds=bool(bounds) and design.imputed_score is None,
        carried=bounds.carried if bounds and design.imputed_score is None else None,
        attempt_counts=list(attempt_counts),
    )
    matrix, siblings = source.name_matrix(), None
    if fit and len(factors) < len(hypothesis.factors):
        matrix, siblings = yield from summarize_siblings(
            fit, source, is_large=is_large, has_slices=has_slices
        )
    return HypothesisSummary(
        matrix,
        [
            FactorSummary(
                factor.kind,
                float(factor.relevance),
                (np.bincount(columns, factor.labels) > 0).astype(np.int8),
                [_compute_nested_share(factor, other, weights) for other in factors],
                _list_setting_keys(factor, columns),
            )
            for factor, columns in zip(factors, all_columns, strict=True)
        ],
        has_branch_term(unsliced),
        np.bincount(all_columns[0][branches.record_groups]) > 1,
        siblings,
        bounds.has_planned_slots if bounds else None,
        bool(hypothesis.has_known_copies),
        hypothesis.omits_retries,
        bool(fit and has_informative_branch_size(fit)),
        source.attempt_counts,
    )


def _list_setting_keys(factor: Factor, columns: Integers) -> Array:
    """Only a factor whose groups all count in full can be paired."""
    is_whole = factor.kind != "fork" and (factor.kind != "context" or factor.labels.all())
    if factor.relevance < 1 or not is_whole:
        return np.empty(0, np.int64)
    records, key = factor.records, ("settings", factor.grouping.digest, hash_array(columns))
    if key not in records.derived:
        hashes = records.columns.setting_hashes[records.positions]
        records.derived[key] = hash_group_settings(columns[factor.record_groups], hashes)
    return np.asarray(records.derived[key])


def _merge_groups(factor: Factor, record_weights: Floats, is_large: bool) -> Integers:
    """Return the column of each group.

    It follows from the group's tests, so that groups which two runs have alike are nested in a
    comparison. Otherwise the terms of both runs would count their effects.
    """
    groups, records = np.arange(len(factor.labels)), factor.records
    if not (is_large and len(groups) > _MERGED_GROUP_COUNT):
        return groups
    if sum_by_group(factor.record_groups, record_weights).max() > _MAX_MERGED_SHARE:
        return groups
    hashes = np.full(len(groups), 2**32)
    np.minimum.at(hashes, factor.record_groups, records.columns.test_set_hashes[records.positions])
    order = np.argsort(hashes, kind="stable")
    hashes[order] += groups - hashes[order].searchsorted(hashes[order])  # separates equal hashes
    return number_labels(hashes % _MERGED_GROUP_COUNT)[1]


def _locate_cells(
    branches: Factor, factor: Factor, columns: Integers, slot_weights: Floats, is_merged: bool
) -> FactorSource:
    """A factor whose groups are unions of branches has the exact shares of their cells.

    Branches that are merged have too many cells for a further pass.
    """
    if factor is branches:
        return FactorSource(branches.grouping, columns)
    groups = branches.split_groups(factor).groups
    if len(groups) == len(branches.labels) and not is_merged:
        return FactorSource(branches.grouping, columns[groups])
    sizes, groups = factor.records.test_counts.clip(min=1).astype(float), factor.record_groups
    means = sum_by_group(groups, sizes * slot_weights) / sum_by_group(groups, sizes)
    return FactorSource(factor.grouping, columns, means)


def _compute_nested_share(factor: Factor, other: Factor, record_weights: Floats) -> float:
    if factor is other:
        return 1.0
    first, second = sorted((factor, other), key=lambda item: len(item.labels))
    joint, own, coarse = (
        sum_ordered(np.square(sum_by_group(groups, record_weights)))
        for groups in (
            first.split_groups(second).record_parts,
            factor.record_groups,
            other.record_groups,
        )
    )
    return (min(1.0, joint / own) - coarse) / max(1e-12, 1 - coarse)
