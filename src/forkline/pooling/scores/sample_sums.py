"""Asks the partitions for the sums of one sample: two rounds, or four if the tests have weights."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import combinations
from typing import Any, TypeVar

import numpy as np

from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.queries import (
    Integers,
    KeyedSums,
    Query,
    Rounds,
    gather_rounds,
    route_queries,
)
from forkline.pooling.scores import moment_queries as queries
from forkline.pooling.scores.factors import Factor
from forkline.pooling.scores.moment_queries import Centering, GroupMoments, TagValues, Totals
from forkline.pooling.scores.score_queries import Sample, get_fixed_point_scale
from forkline.pooling.scores.score_scale import ScoreScale
from forkline.pooling.scores.strata import Strata, weigh_strata

_MIN_UNIT = 2.0**-1000  # its inverse must be finite
_MIN_UNIT_SHARE = 2.0**-200  # of a declared range, whose square in that unit must be finite
# More groups than this that have one score on a test have reproduced it, and not copied it.
_MAX_COPY_COUNT = 3

T = TypeVar("T")
# A factor of records as (side, index in `FittedRun.factors`), or a tag's name.
FactorKey = tuple[int, int] | str


@dataclass(frozen=True)
class FittedRun:
    """A run, or one side of a comparison. `factors[0]` are the branches."""

    factors: Sequence[Factor]
    scale: ScoreScale


@dataclass(frozen=True)
class SampleSums:
    """The answers for one sample. The lists have an element for each run.

    The sums of the second run of a comparison are those of B minus A.
    """

    sample: Sample
    runs: Sequence[FittedRun]
    totals: list[Totals]
    centerings: list[Centering]
    strata: Strata | None
    tests: queries.TestMoments
    tags: dict[str, Integers]  # the cluster tags that divide the tests
    groups: dict[tuple[int, int], GroupMoments]
    # Of a factor's groups or parts and a tag's values. None if they cross.
    joint_weights: dict[tuple[FactorKey, str], KeyedSums | None]
    branch_pairs: KeyedSums | None


def compute_unit(lowest: float, highest: float) -> float:
    """Return a power of two above the distance of any two means of values in a range."""
    spread = highest - lowest + EQUALITY_TOLERANCE * max(-lowest, highest)
    return math.ldexp(1.0, math.frexp(max(_MIN_UNIT, spread))[1])


def swap_runs(sample: Sample) -> Sample:
    """Return the sample of run B minus run A."""
    assert sample.other_grouping
    return replace(sample, grouping=sample.other_grouping, other_grouping=sample.grouping)


def sum_record_shares(sample: Sample, branches: Factor) -> Rounds[Integers]:
    """Return the answer to `RecordSharesQuery` for the records of `branches`."""
    [shares] = yield [queries.RecordSharesQuery(sample.regroup(branches.grouping))]
    return np.asarray(shares[branches.records.positions])


def compute_sample_mean(sample: Sample) -> Rounds[float]:
    """Return the mean of the tests of `sample`, with equal weights if one lacks a valid weight."""
    totals: Totals
    [totals] = yield [queries.TotalsQuery(sample)]
    mean, unit = totals.compute_mean(), compute_unit(totals.lowest, totals.highest)
    centering = Centering(mean, mean, unit, float(get_fixed_point_scale(totals.test_count)))
    strata = (yield from weigh_strata(sample, centering)) if sample.weights else None
    return min(max(strata.centering.mean, totals.lowest), totals.highest) if strata else mean


def sum_sample(sample: Sample, runs: Sequence[FittedRun]) -> Rounds[SampleSums | None]:
    """Return the sums of `sample`, or None if it has no test or one without a valid weight."""
    sample = sample.regroup(runs[0].factors[0].grouping)
    samples = [replace(sample, branches=sample.grouping) if sample.sharing else sample]
    if len(runs) > 1:
        mirrored = swap_runs(sample).regroup(runs[1].factors[0].grouping)
        samples = [swap_runs(mirrored), mirrored]

    def route_to_side(side: int, rounds: Rounds[T]) -> Rounds[T]:
        return route_queries(side, rounds) if len(runs) > 1 else rounds

    sides, sample = range(len(runs)), samples[0]
    firsts = yield from gather_rounds(map(route_to_side, sides, map(_sum_totals, samples, runs)))
    totals = [item for item, _ in firsts]
    if not totals[0].test_count:
        return None
    mean = totals[0].compute_mean()
    centering = Centering(
        mean=mean,
        own_mean=totals[0].compute_mean(is_own=True) if len(runs) > 1 else mean,
        unit=max(unit for _, unit in firsts),
        scale=float(get_fixed_point_scale(2 * max(item.worker_test_count for item in totals))),
    )
    strata = None
    if sample.weights:
        if not (strata := (yield from route_to_side(0, weigh_strata(sample, centering)))):
            return None
        centering = strata.centering
    centerings = [centering, _mirror_centering(centering)][: len(runs)]
    cluster_tags = [
        TagValues(name, sizes.keys)
        for name, sizes in zip(sample.cluster_tags, totals[0].cluster_sizes, strict=True)
        # What every test has in common is part of the estimand.
        if 1 < sizes.sums.max(initial=0) < totals[0].test_count
    ]
    tags = [*cluster_tags, *([strata.tag] if strata and strata.tag else [])]
    requests = [
        _list_factor_queries(side, samples[side], runs[side], totals[side], centerings[side], tags)
        for side in sides
    ]
    bounds = runs[0].scale.bounds
    has_histogram = len(runs) == 1 and not (sample.weights or sample.attempt_count)
    score_range = list(bounds) if bounds and has_histogram else None
    requests[0]["tests", None] = queries.TestMomentsQuery(sample, centering, score_range)
    for tag in cluster_tags:
        requests[0]["tags", tag.name] = queries.TagSumsQuery(sample, centering, tag)
    for rows, columns in combinations(tags, 2):
        query = queries.JointWeightsQuery(sample, centering, rows, columns)
        requests[0]["joint", (rows.name, columns.name)] = query
    if len(runs) > 1 and all(map(has_branch_term, totals)):
        requests[0]["pairs", None] = queries.BranchPairsQuery(sample)
    rounds = (route_to_side(side, _ask_queries(requests[side])) for side in sides)
    answers: dict[str, Any] = {name: {} for name in ("tests", "tags", "groups", "joint", "pairs")}
    for side_answers in (yield from gather_rounds(rounds)):
        for (name, key), answer in side_answers.items():
            answers[name][key] = answer
    return SampleSums(
        sample,
        runs,
        totals,
        centerings,
        strata,
        tests=answers["tests"][None],
        tags=answers["tags"],
        groups=answers["groups"],
        joint_weights=answers["joint"],
        branch_pairs=answers["pairs"].get(None),
    )


def has_branch_term(totals: Totals) -> bool:
    """The effect of a branch with one test is part of that test's noise, so it adds no term."""
    return bool(np.count_nonzero(totals.cell_counts) > 1 and totals.cell_counts.max() > 1)


def _ask_queries(requests: dict[T, Query]) -> Rounds[dict[T, Any]]:
    return dict(zip(requests, (yield list(requests.values())), strict=True))


def _sum_totals(sample: Sample, run: FittedRun) -> Rounds[tuple[Totals, float]]:
    """Return the totals, and a unit for the residuals of all factors."""
    parts = (run.factors[0].split_groups(factor).grouping for factor in run.factors[1:])
    totals, *cell_ranges = yield [
        queries.TotalsQuery(sample),
        *(queries.CellRangeQuery(sample.regroup(grouping)) for grouping in parts),
    ]
    if not totals.test_count:
        return totals, 1.0
    ranges = [(totals.lowest, totals.highest), (totals.lowest_cell, totals.highest_cell)]
    ranges += [(float(lowest), -float(negated)) for lowest, negated in cell_ranges]
    if bounds := run.scale.bounds:
        ranges.append((0.0, _MIN_UNIT_SHARE * (bounds[1] - bounds[0])))
    return totals, max(compute_unit(*limits) for limits in ranges)


def _mirror_centering(centering: Centering) -> Centering:
    means = centering.stratum_means
    return replace(
        centering,
        mean=-centering.mean,
        own_mean=centering.own_mean - centering.mean,
        stratum_means=None if means is None else -means,
    )


def _list_factor_queries(
    side: int,
    sample: Sample,
    run: FittedRun,
    totals: Totals,
    centering: Centering,
    tags: list[TagValues],
) -> dict[tuple[str, Any], Query]:
    branches, requests = run.factors[0], dict[tuple[str, Any], Query]()
    if sample.attempt_count:  # Such a rate has no cells; see `fit_pass_rates`.
        return requests
    for index, factor in enumerate(run.factors):
        grouped, has_term = sample, has_branch_term(totals)
        query: Query
        if index:
            parts, has_term = branches.split_groups(factor), factor.kind != "lineages"
            grouped, groups = sample.regroup(parts.grouping), parts.groups if has_term else None
            query = queries.FactorMomentsQuery(
                sample, centering, parts.grouping, parts.branches, groups
            )
        else:
            query = queries.BranchMomentsQuery(sample, centering, _limit_copies(branches, totals))
        requests["groups", (side, index)] = query
        for tag in tags if has_term else ():
            query = queries.JointWeightsQuery(grouped, centering, None, tag)
            requests["joint", ((side, index), tag.name)] = query
    return requests


def _limit_copies(branches: Factor, totals: Totals) -> Any:
    """Return `BranchMomentsQuery.max_copy_counts`."""
    records = branches.records
    if records.max_copy_counts is None:
        return None
    # A score that most of the groups have moves all of them alike, so it shows no effect.
    limit = min(_MAX_COPY_COUNT, (int(np.count_nonzero(totals.cell_counts)) + 1) // 2)
    counts = np.minimum(records.max_copy_counts[records.positions], limit).astype(np.int8)
    max_counts = np.ones(len(branches.labels), np.int8)
    np.maximum.at(max_counts, branches.record_groups, counts)
    return max_counts
