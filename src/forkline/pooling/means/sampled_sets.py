"""Step 8: find the settings that other shared IDs hide from `setting_factors.py`.

That search is limited in its number of holder sets, and tests or examples can use them up. This
one reads every set, among as many units as its limit allows.
"""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import structs

from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.holder_queries import (
    SET_HASH_BITS,
    HolderRangeQuery,
    LargestSetsQuery,
    SetMembersQuery,
)
from forkline.pooling.structure.disjoint_sets import extend_partition

MAX_MEMBER_COUNT = 2**20  # memberships of units in sets that one search reads
# A setting divides nearly all units, so one of the sets of these first few units is its own.
_PIVOT_COUNT = 3
_MAX_PARTITION_COUNT, _MAX_STEPS_PER_MEMBER = 16, 128
_MAX_UNCOVERED_FRACTION = 0.1
MIN_LARGE_FRACTION = 0.1  # of the units, in a set that starts a factor with any coverage
_MIN_ODDS = 20  # against a partition that sets of these sizes form by chance


@dataclass(frozen=True)
class SampledSets:
    """The holder sets with several members in a sample of the units, the largest first."""

    query: LargestSetsQuery  # of the whole run
    units: Integers  # the sample, in a pseudo-random order that no name changes
    common_count: int  # of the IDs that all units hold
    keys: Integers
    id_counts: Integers
    sets: Integers  # ascending; this and `members` have an element for each membership
    members: Integers  # indexes into `units`

    def find_nested_sets(self, clusters: Integers) -> Array:
        """Return which sets lie within one of the `clusters` of all units."""
        labels = clusters[self.units][self.members]
        firsts = np.searchsorted(self.sets, np.arange(len(self.keys)))
        is_nested: Array = np.bincount(self.sets, labels != labels[firsts][self.sets]) == 0
        return is_nested


def sample_sets(
    query: LargestSetsQuery, rows: Integers, ranks: Integers, omitted_keys: Integers
) -> Rounds[SampledSets | None]:
    """Return the sets of `query` other than `omitted_keys`, among the `rows` of lowest `ranks`."""
    record_count = len(query.hashes)
    is_holder = query.hashes != 0
    [sums] = yield [HolderRangeQuery(query.view, is_holder - 1, 2, len(rows) - 1)]
    units = np.argsort(ranks)
    units = units[np.cumsum(sums[0, rows[units]]) <= MAX_MEMBER_COUNT]
    indexes = np.full(record_count, -1)
    indexes[rows[units]] = np.arange(len(units))
    sampled_query = structs.replace(
        query, min_holder_count=2, sample=(indexes >= 0).astype(np.int64)
    )
    [id_sets] = yield [sampled_query]
    is_common = id_sets.keys >> SET_HASH_BITS == len(rows)
    is_kept = ~is_common & ~np.isin(id_sets.keys, omitted_keys)
    if not is_kept.any():
        return None
    keys, id_counts = id_sets.keys[is_kept], id_sets.sums[is_kept, 0]
    [pairs] = yield [SetMembersQuery(sampled_query, keys)]
    sets, members = pairs // record_count, indexes[pairs % record_count]
    # A key depends on the workers' names, so the members order the sets of one size.
    member_hashes = hash_keys(members) >> np.uint64(36)
    order = np.lexsort([np.bincount(sets, member_hashes), -np.bincount(sets)])
    sets, members = np.divmod(np.sort(np.argsort(order)[sets] * len(units) + members), len(units))
    common_count = int(id_sets.sums[is_common].sum())
    return SampledSets(query, units, common_count, keys[order], id_counts[order], sets, members)


def find_outlying_sets(sampled: SampledSets, has_spare_id: Array) -> Array:
    """Return the sets of a few IDs with far more holders than any other, as no sampled test has."""
    sizes, totals = np.bincount(sampled.sets), np.cumsum(sampled.id_counts)
    is_outlying: Array = sizes > 2 * sizes[totals >= MIN_SAMPLE_ID_COUNT].max(initial=0)
    # An ID that only a few units lack is common to the run, unless one of them may have another
    # setting instead. Beside common tests, it may also be one of those.
    is_spare = has_spare_id[sampled.units]
    may_be_replaced = np.bincount(sampled.sets, is_spare[sampled.members]) < is_spare.sum()
    may_be_replaced &= sampled.common_count < MIN_SAMPLE_ID_COUNT
    is_outlying &= may_be_replaced | (sizes < (1 - _MAX_UNCOVERED_FRACTION) * len(is_spare))
    return is_outlying & bool(totals[-1] >= MIN_SAMPLE_ID_COUNT)


def list_clusters(
    sampled: SampledSets, rows: Integers, partitions: list[Integers]
) -> Rounds[list[Integers]]:
    """Return the cluster of each of `rows`, for the sets of each of `partitions`."""
    if not partitions:
        return []
    answers = yield [SetMembersQuery(sampled.query, np.sort(sampled.keys[x])) for x in partitions]
    record_count, factors = len(sampled.query.hashes), []
    for chosen, pairs in zip(partitions, answers, strict=True):
        # Outside the sample, sets may overlap. A unit is then in the largest one.
        sets = chosen[np.argsort(sampled.keys[chosen])][pairs // record_count]
        labels = len(sampled.keys) + np.arange(record_count)
        np.minimum.at(labels, pairs % record_count, sets)
        factors.append(np.unique(labels[rows], return_inverse=True)[1])
    return factors


def find_partitions(sampled: SampledSets, is_seed: Array) -> tuple[list[Integers], bool]:
    """Return lists of disjoint sets that cover nearly all units, and whether one may be missing.

    Each list has a set for which `is_seed`.
    """
    members, unit_count, sizes = sampled.members, len(sampled.units), np.bincount(sampled.sets)
    starts, is_used = np.r_[0, np.cumsum(sizes)], np.zeros(len(sizes), np.bool_)
    seeds = np.concatenate([sampled.sets[members == pivot] for pivot in range(_PIVOT_COUNT)])
    partitions: list[Integers] = []
    remaining_steps, is_incomplete = _MAX_STEPS_PER_MEMBER * len(members), False

    def extend_seed(seed: int, is_by_size: bool, uncovered_count: float) -> tuple[bool, Integers]:
        nonlocal remaining_steps
        limits = int(uncovered_count), remaining_steps
        flags, scratch = np.array([~is_used, is_used & False]), np.zeros((2, unit_count), np.int64)
        is_found, steps = extend_partition(
            members, starts, seed, is_by_size, limits, flags, scratch
        )
        remaining_steps -= steps
        chosen = np.flatnonzero(flags[1])
        return is_found and _is_unlikely_by_chance(sizes, chosen, unit_count), chosen

    for seed in dict.fromkeys(seeds[is_seed[seeds]].tolist()):
        if is_used[seed]:
            continue
        # A set of nearly all units is a test that a few lack, unless most of those have other sets.
        uncovered_count = _MAX_UNCOVERED_FRACTION * min(unit_count, 2 * (unit_count - sizes[seed]))
        is_found, chosen = extend_seed(seed, True, uncovered_count)
        has_alternatives = len(chosen) > 1
        if has_alternatives and not is_found:
            is_found, chosen = extend_seed(seed, False, uncovered_count)
        if not is_found and MIN_LARGE_FRACTION <= sizes[seed] / unit_count <= 1 / 2:
            # Large sets are seldom disjoint by chance, so many units may have none of them.
            is_found, chosen = extend_seed(seed, True, unit_count - 1.5 * sizes[seed])
        if is_found:
            partitions.append(chosen)
            is_used[chosen] = True
        if remaining_steps < 0 or len(partitions) == _MAX_PARTITION_COUNT:
            return partitions, True
        is_incomplete |= has_alternatives and not is_found
    return partitions, is_incomplete


def _is_unlikely_by_chance(sizes: Integers, chosen: Integers, unit_count: int) -> bool:
    """Return whether random sets with the descending `sizes` seldom have such disjoint ones."""
    # Each chosen set could have been any that has at most twice its size.
    rival_counts = len(sizes) - np.searchsorted(-sizes, -2 * sizes[chosen])
    numerator, denominator, free_count = _MIN_ODDS, 1, unit_count
    for index, (size, count) in enumerate(
        zip(sizes[chosen].tolist(), rival_counts.tolist(), strict=True)
    ):
        numerator *= math.comb(free_count, size) * (count - min(count - 1, len(chosen) - 1 - index))
        denominator *= math.comb(unit_count, size)
        free_count -= size
    return len(chosen) > 1 and numerator < denominator
