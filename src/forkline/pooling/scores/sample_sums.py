"""Asks for the sums of one sample: two or three rounds, and two more for weights."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import combinations
from typing import Any

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.design.factors import Factor
from forkline.pooling.design.score_scale import ScoreScale, compute_unit
from forkline.pooling.design.strata import Strata, weigh_strata
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries.evidence_queries import KeyedSums, Query, Rounds, T
from forkline.pooling.queries.moment_queries import Centering, GroupMoments, TagValues, Totals
from forkline.pooling.queries.score_queries import Grouping, Sample, get_fixed_point_scale

_MIN_UNIT_SHARE = 2.0**-200  # of a declared range, whose square in that unit must be finite
_MAX_IGNORED_NESTING = 1 / 16  # the share of a term that another one may contain, and still add

# A factor of records as (side, index in `FittedRun.factors`), or a tag's name.
FactorKey = tuple[int, int] | str


@dataclass(frozen=True)
class FittedRun:
    """A run, or one side of a comparison. `factors[0]` are the branches."""

    factors: Sequence[Factor]
    scale: ScoreScale
    max_copy_counts: Array | None = None  # of each branch


class SampleSums(Struct, frozen=True):
    """The answers for one sample. The lists have an element for each run of a comparison."""

    sample: Sample
    runs: Sequence[FittedRun]
    totals: list[Totals]
    centerings: list[Centering]
    strata: Strata | None
    tests: queries.TestMoments
    tags: dict[str, Integers]  # the cluster tags that divide the tests
    groups: dict[tuple[int, int], GroupMoments]  # of the factors that have a term
    # Of a factor's groups and a tag's values. None if they cross.
    joint_weights: dict[tuple[FactorKey, str], KeyedSums | None]
    parts: dict[int, Integers] = {}  # of one run: by the index of each factor but the branches
    branch_effects: list[Any] = []  # the cache of `estimate_branch_effects`


def sum_record_shares(sample: Sample, branches: Factor) -> Rounds[Integers]:
    """Return the answer to `RecordSharesQuery` for the records of `branches`."""
    [shares] = yield [queries.RecordSharesQuery(sample.regroup(branches.grouping))]
    return np.asarray(shares[branches.records.positions])


def compute_sample_mean(sample: Sample) -> Rounds[float]:
    """Return the mean of the tests of `sample`, with equal weights if one lacks a valid weight."""
    totals: Totals
    [totals] = yield [queries.TotalsQuery(sample)]
    mean, unit = totals.compute_mean(), compute_unit(totals.lowest, totals.highest)
    centering = Centering(mean, mean, unit, get_fixed_point_scale(totals.test_count))
    strata = (yield from weigh_strata(sample, centering)) if sample.weights else None
    return min(max(strata.centering.mean, totals.lowest), totals.highest) if strata else mean


def sum_sample(
    sample: Sample, run: FittedRun, describes_branches: bool
) -> Rounds[SampleSums | None]:
    """Return the sums of `sample`, or None if it has no test or one without a valid weight.

    Unless `describes_branches`, it omits the sums of factors that cannot change the interval.
    """
    sample = sample.regroup(run.factors[0].grouping)
    sample = structs.replace(sample, branches=sample.grouping) if sample.sharing else sample
    totals: Totals
    [totals] = yield [queries.TotalsQuery(sample)]
    if not totals.test_count:
        return None
    mean, scale = totals.compute_mean(), get_fixed_point_scale(2 * totals.worker_test_count)
    centering, strata = Centering(mean, mean, compute_run_unit(run, totals), scale), None
    if sample.weights:
        if not (strata := (yield from weigh_strata(sample, centering))):
            return None
        centering = strata.centering
    requests = RoundRequests()
    _add_factor_queries(requests, sample, run, totals, centering, describes_branches)
    bounds = None if sample.weights else run.scale.bounds
    tags = add_test_queries(requests, sample, totals, centering, strata, bounds)
    answers = yield from requests.send_queries()
    for key, moments in answers["groups"].items():
        rows = run.factors[key[1]].grouping if key[1] else None
        for tag in tags if key[1] or has_branch_term(totals) else ():
            if strata or not are_crossed(moments, answers["tags"][tag.name], centering.scale):
                query = queries.JointWeightsQuery(sample, centering, rows, tag)
                requests.add_query("joint", (key, tag.name), query)
    yield from requests.send_queries()
    parts = {
        index: item[0]
        for indexes, answer in answers["parts"].items()
        for index, item in zip(indexes, answer, strict=True)
    }
    fields = answers["tests"][None], answers["tags"], answers["groups"], answers["joint"]
    return SampleSums(sample, [run], [totals], [centering], strata, *fields, parts)


def add_test_queries(
    requests: "RoundRequests",
    sample: Sample,
    totals: Totals,
    centering: Centering,
    strata: Strata | None,
    histogram_range: Sequence[float] | None = None,
) -> list[TagValues]:
    """Add the queries that read no cell. Return the tags of the clusters and the strata."""
    cluster_tags = [
        TagValues(name, sizes.keys)
        for name, sizes in zip(sample.cluster_tags, totals.cluster_sizes, strict=True)
        # What every test has in common is part of the estimand.
        if 1 < sizes.sums.max(initial=0) < totals.test_count
    ]
    tags = [*cluster_tags, *([strata.tag] if strata and strata.tag else [])]
    score_range = list(histogram_range) if histogram_range else None
    requests.add_query("tests", None, queries.TestMomentsQuery(sample, centering, score_range))
    for tag in cluster_tags:
        requests.add_query("tags", tag.name, queries.TagSumsQuery(sample, centering, tag))
    for rows, columns in combinations(tags, 2):
        query = queries.JointWeightsQuery(sample, centering, rows, columns)
        requests.add_query("joint", (rows.name, columns.name), query)
    return tags


def has_branch_term(totals: Totals) -> bool:
    """The effect of a branch with one test is part of that test's noise, so it adds no term."""
    return bool(np.count_nonzero(totals.cell_counts) > 1 and totals.cell_counts.max() > 1)


def has_equal_siblings(sample: Sample, totals: Totals, lineages: Grouping) -> bool:
    """Siblings that are the branches of `sample` and have one test each are equal already."""
    if sample.weights or lineages.digest != sample.grouping.digest or has_branch_term(totals):
        return False
    return int(np.count_nonzero(totals.cell_counts)) == totals.test_count


def are_crossed(groups: GroupMoments, clusters: Integers, scale: float) -> bool:
    """Return whether a factor and the clusters of equally weighted tests are far from nested.

    By the Cauchy-Schwarz inequality, the squared joint weights sum to at most `cell_squares` times
    the largest cluster. Factors without joint weights count as crossed, which can only widen.
    """
    sizes, weights = clusters[queries.WEIGHT, :-1] / scale, np.atleast_2d(groups.sums)[0] / scale
    test_count = sum_ordered(sizes)
    fine, coarse = sorted(sum_ordered(np.square(row / test_count)) for row in (sizes, weights))
    max_joint_squares = sizes.max() * groups.cell_squares / scale / test_count / test_count
    return bool(max_joint_squares <= fine * (coarse + _MAX_IGNORED_NESTING * (1 - coarse)))


class RoundRequests:
    """Queries and their answers, each under a name and a key."""

    def __init__(self, convert: Callable[[Query, int], Query] = lambda query, _: query) -> None:
        self._convert, self._queries = convert, dict[tuple[str, Any], Query]()
        self._answers: dict[str, dict[Any, Any]] = defaultdict(dict)

    def add_query(self, name: str, key: object, query: Query, side: int = 0) -> None:
        """Add what `convert` returns for `query` and `side`."""
        self._queries[name, key] = self._convert(query, side)

    def send_queries(self) -> Rounds[dict[str, dict[Any, Any]]]:
        """Send the added queries, if any, in one round. Return all answers so far."""
        pending, self._queries = self._queries, {}
        answers = (yield list(pending.values())) if pending else []
        for (name, key), answer in zip(pending, answers, strict=True):
            self._answers[name][key] = answer
        return self._answers


def compute_run_unit(run: FittedRun, totals: Totals) -> float:
    """Return a power of two above every residual of `run`."""
    lowest, highest = run.scale.bounds or (0.0, 0.0)
    return max(
        compute_unit(totals.lowest, totals.highest),
        compute_unit(totals.lowest_cell, totals.highest_cell),
        compute_unit(totals.lowest_entry, totals.highest_entry) * (len(run.factors) > 1),
        compute_unit(0.0, _MIN_UNIT_SHARE * (highest - lowest)),
    )


def _add_factor_queries(
    requests: RoundRequests,
    sample: Sample,
    run: FittedRun,
    totals: Totals,
    centering: Centering,
    describes_branches: bool,
) -> None:
    branches, branch_count = run.factors[0], np.count_nonzero(totals.cell_counts)
    has_branches = has_branch_term(totals)
    if has_branches or describes_branches:
        # A score that most of the groups have moves all of them alike, so it shows no effect.
        limit, counts = min(2**7 - 1, (int(branch_count) + 1) // 2), run.max_copy_counts
        counts = None if counts is None else np.minimum(counts, limit)
        requests.add_query("groups", (0, 0), queries.BranchMomentsQuery(sample, centering, counts))
    parts = {}
    for index, factor in enumerate(run.factors):
        has_term = factor.kind != "lineages" if index else has_branches
        if index and not factor.is_even_on(sample):
            grouping = branches.split_groups(factor).grouping
            if has_term or not has_equal_siblings(sample, totals, grouping):
                parts[index] = grouping
        if index and has_term:
            noise = queries.FactorNoiseQuery(sample, centering, factor.grouping)
            requests.add_query("groups", (0, index), noise)
    if parts:
        query = queries.PartSumsQuery([sample], [centering], [*parts.values()])
        requests.add_query("parts", tuple(parts), query)


def batch_part_queries(rounds: Rounds[T]) -> Rounds[T]:
    """Run `rounds` with one `PartSumsQuery` for all of a round's that have the same parts."""
    answers: Any = None
    while True:
        try:
            pending = rounds.send(answers)
        except StopIteration as stop:
            value: T = stop.value
            return value
        sent, batches, sources = list[Query](), dict[Any, tuple[int, Any]](), list[Any]()
        for query in pending:
            if not isinstance(query, queries.PartSumsQuery):
                sources.append((len(sent), None))
                sent.append(query)
                continue
            key = query.samples[0].grouping.cache_key, *(item.digest for item in query.parts)
            if key not in batches:
                batches[key] = len(sent), (batch := queries.PartSumsQuery([], [], query.parts))
                sent.append(batch)
            index, batch = batches[key]
            sources.append((index, len(batch.samples)))
            batch.samples.extend(query.samples)
            batch.centerings.extend(query.centerings)
        merged = yield sent
        answers = [
            merged[index] if row is None else [sums[row : row + 1] for sums in merged[index]]
            for index, row in sources
        ]
