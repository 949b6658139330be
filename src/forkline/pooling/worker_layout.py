"""Describes a run's workers, so that a gate can weigh the workers and tests that the run lacks."""

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace

from forkline.pooling.means.fit import Fit
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.queries import Floats, Integers, RecordColumns
from forkline.pooling.scores import moment_queries
from forkline.records.record_layout import KIND_MASKS
from forkline.results import WorkerLayout
from forkline.schema import MethodOptions

if TYPE_CHECKING:
    from forkline.pooling.scores.scored_run import PooledRun

_MAX_LISTED_FORK_COUNT = 32
# Among fewer workers, one worker's shift adds to their spread linearly, as that of a fork does.
_MIN_INDEPENDENT_WORKER_COUNT = 10


def describe_scored_workers(pooled: "PooledRun", is_closed: bool = False) -> WorkerLayout:
    """Return the layout of a run that is pooled by test. With `is_closed`, no worker is added."""
    run, result = pooled.run, pooled.result
    branches, *others = pooled.headline.design.hypotheses[0].factors
    positions, columns = branches.records.positions, branches.records.columns
    workers = columns.worker_indexes[positions]
    # A worker's records on the same tests count once.
    pairs = workers * len(columns.estimates) + columns.test_set_indexes[positions]
    _, indexes, counts = np.unique(pairs, return_inverse=True, return_counts=True)
    sizes = (branches.records.test_counts / counts[indexes]).astype(np.float64)
    worker_sizes = sum_by_group(workers, sizes)
    unscored_count = (result.missing_scores and result.missing_scores.test_count) or 0
    totals, largest_size = (
        pooled.headline.covered.fit.details.sums.totals,
        float(worker_sizes.max()),
    )
    test_count, pair_count = totals.test_count + unscored_count, sum_ordered(worker_sizes)
    # With the same overlap, the largest worker holds as many shared tests as the average one.
    worker_count = int(np.count_nonzero(worker_sizes))
    shared_size = (pair_count - test_count + totals.shared_count) / worker_count
    overlapping_size = largest_size - shared_size + totals.shared_count / worker_count
    degrees_of_freedom = [
        _count_effective_groups(
            sum_by_group(item.record_groups, item.records.test_counts.astype(float))
        )
        - 1
        for item in others
    ]
    layout = _build_layout(
        columns,
        run.options,
        (largest_size / test_count, overlapping_size / test_count),
        worker_sizes,
        sum_by_group(branches.record_groups, sizes),
        degrees_of_freedom + ([result.cluster_count - 1] if result.cluster_count else []),
        is_closed,
    )
    if not is_closed:
        may_lack_groups = layout.may_lack_groups or result.cluster_count == 1
        return _add_private_tests(replace(layout, may_lack_groups=may_lack_groups), pooled)
    top_forks = [
        term.effects
        for term in pooled.headline.covered.fit.details.terms
        if term.factor.kind == "fork"
    ]
    if not (top_forks or layout.smallest_fork_sizes):
        return layout
    # An omitted test may be private, and then outweighs each test that its fork shares.
    levels = [
        item.exposures[item.exposures > 0]
        for item in top_forks or [pooled.headline.covered.fit.details.branches]
    ]
    if not (levels := [item for item in levels if len(item) > 1]):  # a slice within one fork
        return layout
    weights = np.sort(min(levels, key=np.min))
    return replace(
        layout,
        branch_count=len(weights),
        effective_branch_count=_count_effective_groups(weights),
        smallest_fork_sizes=(weights[:_MAX_LISTED_FORK_COUNT] / layout.largest_weight).tolist(),
    )


def _add_private_tests(layout: WorkerLayout, pooled: "PooledRun") -> WorkerLayout:
    sums = pooled.headline.covered.fit.details.sums
    if not 0 < (count := sums.test_count - sums.totals.shared_count) < sums.test_count:
        return layout
    shift = -sums.get_test_sum(moment_queries.SHARED_SUM) / count
    all_squares = sums.get_test_sum(moment_queries.SQUARES)
    squares = all_squares - sums.get_test_sum(moment_queries.SHARED_SQUARES)
    variance = max(squares / count - shift * shift, all_squares / sums.test_count)
    return replace(
        layout,
        private_share=count / sums.test_count,
        private_shift=shift * sums.unit,
        private_error=math.sqrt(variance / count) * sums.unit,
    )


def describe_forks(pooled: "PooledRun") -> WorkerLayout | None:
    """Return the layout by which a gate weighs omitted tests, or None if the run has no forks."""
    branches, *others = pooled.headline.design.hypotheses[0].factors
    has_forks = 1 < len(branches.labels) < pooled.result.worker_count
    has_forks |= any(factor.kind == "fork" for factor in others)
    return describe_scored_workers(pooled, is_closed=True) if has_forks else None


def describe_mean_workers(
    columns: RecordColumns, options: MethodOptions, fit: Fit, is_closed: bool = False
) -> WorkerLayout:
    """Return the layout of a run of means. A worker on evidence of its own has no discount."""
    sizes, discounts = fit.units.sample_counts, fit.design.discounts
    # Further workers can change weights by precision into weights by count.
    weights = np.maximum(fit.moments.weights, normalize_weights(discounts * sizes))
    effects = [each for kind in fit.kind_effects.values() for each in (kind.overlap, *kind.factors)]
    effects.append(fit.sample_effect)
    return _build_layout(
        columns,
        options,
        (float((weights / discounts).max()), float(weights.max())),
        sizes,
        sum_by_group(fit.design.branches, sizes),
        [effect.degrees_of_freedom for effect in effects if effect],
        is_closed,
    )


def _count_effective_groups(sizes: Floats) -> float:
    return sum_ordered(sizes) ** 2 / sum_ordered(np.square(sizes))


def _count_common_lineage_entries(columns: RecordColumns) -> int:
    """Return the length of the longest prefix that all lineages have."""
    parents: Integers = columns.node_parents
    node = length = 0
    while len(children := np.flatnonzero(parents == node)) == 1:
        if (node := children[0]) in columns.node_indexes:
            break
        length += 1
    return length


def _build_layout(
    columns: RecordColumns,
    options: MethodOptions,
    largest_weights: tuple[float, float],
    worker_sizes: Floats,
    branch_sizes: Floats,
    degrees_of_freedom: Sequence[float],
    is_closed: bool,
) -> WorkerLayout:
    """`largest_weights` are without and with overlap. `degrees_of_freedom` omit the branches."""

    def compute_largest_critical_value(counts: Sequence[float]) -> float:
        return compute_critical_value(options.confidence, max(1.0, min(counts))) if counts else 0.0

    largest_size, branch_count = float(worker_sizes.max()), len(branch_sizes)
    effective_count = _count_effective_groups(branch_sizes)
    has_effects = branch_count > 1 or not (is_closed or options.branch_depth == 0)
    has_forks = has_effects and branch_count < np.count_nonzero(worker_sizes)
    has_few = branch_count < _MIN_INDEPENDENT_WORKER_COUNT
    branch_freedom = [effective_count - 1] if has_effects else []
    if options.branch_depth is None:
        # One common entry before lineages that differ names the snapshot. Any other may be a fork.
        do_lineages_differ = bool(np.ptp(columns.node_parents[columns.node_indexes]))
        may_be_one_fork = _count_common_lineage_entries(columns) > do_lineages_differ
    else:
        may_be_one_fork = has_effects and branch_count == 1
    fork_sizes = np.sort(branch_sizes)[: _MAX_LISTED_FORK_COUNT * has_forks] / largest_size
    return WorkerLayout(
        largest_weight=largest_weights[0],
        largest_share=largest_weights[1],
        worker_critical_value=compute_largest_critical_value([] if has_forks else branch_freedom),
        group_critical_value=compute_largest_critical_value(
            [*degrees_of_freedom, *(branch_freedom if has_forks or has_few else [])]
        ),
        branch_count=branch_count,
        effective_branch_count=effective_count,
        smallest_fork_sizes=fork_sizes.tolist(),
        may_be_one_fork=may_be_one_fork,
        may_lack_groups=any(
            columns.view_sizes[mask].any()
            for kind, mask in KIND_MASKS.items()
            if kind not in ("test_case", *options.fixed_kinds)
        ),
    )
