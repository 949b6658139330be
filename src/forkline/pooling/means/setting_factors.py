"""Step 8: find the factors of settings, the divisions of the units by IDs that are no samples.

A system prompt shifts all scores of its holders, however many other IDs they list. Its holders
are therefore a cluster, whatever fraction of their IDs they share.
"""

import math

import numpy as np

from forkline.pooling.means.sampled_sets import MAX_MEMBER_COUNT, SampledSets, sample_sets
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import has_ties, hash_keys, round_levels
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import (
    KeyedSums,
    RecordColumns,
    Rounds,
    gather_rounds,
)
from forkline.pooling.queries.holder_queries import (
    MAX_SET_COUNT,
    SET_HASH_BITS,
    SETTING_KINDS,
    LargestSetsQuery,
    SetMembersQuery,
)
from forkline.pooling.structure.disjoint_sets import MAX_SEED_COUNT, arrange_factors
from forkline.pooling.structure.input_sets import (
    classify_holder_sets,
    find_shard_sets,
    has_heterogeneous_sets,
)
from forkline.pooling.structure.tie_breaks import TieBreaker
from forkline.records.record_layout import KIND_MASKS, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

# These bound the search, for each kind: the factors, and the memberships that it reads for each
# unit if they exceed MAX_MEMBER_COUNT.
_MAX_FACTOR_COUNT = 16
_MAX_SETS_PER_UNIT = 8
# Among IDs that may be samples, the sets of a setting cover this fraction, and none does so alone.
_MIN_DIVIDED_FRACTION = 0.9


def find_setting_factors(
    columns: RecordColumns, rows: Integers, kind: int, sample_mask: int, residuals: Floats
) -> Rounds[tuple[list[Integers], SampledSets | None]]:
    """Return the cluster of each of `rows` in each factor of `kind`, numbered without gaps.

    If some sets of holders are in no factor, also return a sample of all sets.
    """
    id_counts, sample_counts = columns.view_sizes[kind][rows], columns.sample_counts[rows]
    holder_count, test_counts = np.count_nonzero(id_counts), columns.view_sizes[TEST_CASE_MASK]
    has_tests = kind != UNSPECIFIED_KIND_MASK and test_counts[rows].any()
    has_samples = bool(kind & sample_mask) and not has_tests
    if holder_count < 2 or (has_samples and (id_counts == sample_counts)[id_counts > 0].all()):
        return [], None
    is_listed_by_test = has_tests and 2 * id_counts.sum() > test_counts[rows].sum()
    hashes = np.zeros(len(columns.estimates), np.int64)
    hashes[rows] = (columns.record_ids[rows].view("<i8")[:, 0] | 1) * (id_counts > 0)
    is_setting_kind = kind & SETTING_KINDS and not has_samples
    query = LargestSetsQuery(kind, hashes, 1 if is_setting_kind and not is_listed_by_test else 2)
    [id_sets] = yield [query]
    keys, ambiguous_keys = id_sets.keys, id_sets.keys[:0]
    if is_listed_by_test and len(keys):
        [test_sets] = yield [LargestSetsQuery(TEST_CASE_MASK, hashes, 2)]
        keys, ambiguous_keys = classify_holder_sets(id_sets, test_sets)
    if holder_count == np.count_nonzero(~columns.is_placeholder[rows]) < len(rows):
        # A placeholder has no settings, so an ID of all reported records is common to the run.
        keys, ambiguous_keys = (
            x[x >> SET_HASH_BITS < holder_count] for x in (keys, ambiguous_keys)
        )
    has_test_outputs = bool(is_listed_by_test) and kind == KIND_MASKS["observation"]
    common_count = id_sets.sums[id_sets.keys >> SET_HASH_BITS == len(rows), 0].sum()
    sample_id_counts = sample_counts if has_samples else test_counts[rows] * is_listed_by_test
    ties = TieBreaker(columns)

    def arrange_sets(keys: Integers, are_shards: bool | None = None) -> Rounds[list[Integers]]:
        """`are_shards` selects those ambiguous `keys` that are shards, or the others."""
        keys, set_id_counts = _select_sets(id_sets, keys, len(rows))
        if not len(keys):
            return []
        [pairs] = yield [SetMembersQuery(query, keys)]
        if are_shards is not None:
            sets, records = np.divmod(pairs, len(hashes))
            is_shard = np.isin(keys, find_shard_sets(records, keys[sets], test_sets))
            if not (is_kept := (is_shard & bool(is_setting_kind)) == are_shards).any():
                return []
            pairs = ((np.cumsum(is_kept) - 1)[sets] * len(hashes) + records)[is_kept[sets]]
            set_id_counts = set_id_counts[is_kept]
        units = np.zeros(len(hashes), np.int64)
        units[rows] = np.arange(len(rows))
        sets, members = pairs // len(hashes), units[pairs % len(hashes)]
        sizes = np.bincount(sets)
        # Ties go by the estimates, because a key depends on the workers' names.
        ranks = np.unique(round_levels(np.abs(residuals)), return_inverse=True)[1]
        order = np.lexsort(set_keys := [np.bincount(sets, np.square(ranks)[members]), -sizes])
        # The order of disjoint sets has no effect.
        if has_ties(*set_keys) and np.bincount(members).max() > 1:
            member_hashes = hash_keys((yield from ties.rank_records())[rows]) >> np.uint64(36)
            order = np.lexsort([np.bincount(sets, member_hashes[members]), *set_keys])
        members = members[np.argsort(np.argsort(order)[sets], kind="stable")]

        # An ID that only a few units lack is common to the run, unless those share another.
        min_covered, max_size, max_lone_size = 0, len(rows), len(rows) - math.isqrt(len(rows) // 2)
        is_lone = sizes > max_lone_size
        held_counts = np.bincount(pairs % len(hashes), (set_id_counts * ~is_lone)[sets])
        if has_test_outputs or (has_samples and held_counts.max() >= MIN_SAMPLE_ID_COUNT):
            min_covered = math.ceil(_MIN_DIVIDED_FRACTION * holder_count)
            max_size = min_covered - 1
        factors = np.empty((_MAX_FACTOR_COUNT, len(rows)), np.int64)
        starts, limits = np.r_[0, np.cumsum(sizes[order])], (min_covered, max_size, max_lone_size)
        flags = np.zeros((2, len(sizes)), np.bool_)
        count = arrange_factors(members, starts, limits, flags, factors)
        # Nor is it common if one of those has a setting of its own instead.
        held_counts = np.bincount(pairs % len(hashes), set_id_counts[sets], len(hashes))[rows]
        private_counts = id_counts - common_count - held_counts
        lone_sets = np.flatnonzero(is_lone[order] & ~flags[0] & (are_shards is None))
        for index in lone_sets[:MAX_SEED_COUNT]:
            holders = members[starts[index] : starts[index + 1]]
            if is_setting_kind:
                is_replaced = len(holders) < int(holder_count)
            else:
                is_replaced = _has_private_setting(holders, private_counts, sample_id_counts)
            if kind == UNSPECIFIED_KIND_MASK and set_id_counts[order[index]] < MIN_SAMPLE_ID_COUNT:
                is_replaced |= _may_hide_private_setting(
                    holders, private_counts, id_counts, sample_counts
                )
            if is_replaced and count < _MAX_FACTOR_COUNT:
                factors[count] = np.arange(len(rows))
                factors[count, holders] = holders[0]
                count += 1
        return [np.unique(labels, return_inverse=True)[1] for labels in factors[:count]]

    factors, shards, others = yield from gather_rounds(
        [arrange_sets(keys), *(arrange_sets(ambiguous_keys, each) for each in (True, False))]
    )
    variances = 1 / columns.precisions[rows]
    sizes, sampled = keys >> SET_HASH_BITS, None
    used_count = sum(np.count_nonzero(np.bincount(clusters) > 1) for clusters in factors)
    is_truncated = len(id_sets.keys) == MAX_SET_COUNT
    if is_truncated or np.count_nonzero((sizes > 1) & (sizes < len(rows))) > used_count:
        ranks = (yield from ties.rank_records())[rows]
        sampled = yield from sample_sets(query, rows, ranks, np.setdiff1d(id_sets.keys, keys))
    others = [x for x in others if has_heterogeneous_sets(x, residuals, variances)]
    return factors + shards + others, sampled


def _has_private_setting(
    holders: Integers, private_counts: Floats, sample_counts: Integers
) -> bool:
    """Return whether a unit has more private IDs beyond its samples than any of `holders`."""
    excess_counts = private_counts - sample_counts
    # A unit that only lacks a shared sample has neither a positive excess nor more private IDs.
    return bool(
        excess_counts[holders].max() < excess_counts.max()
        and (excess_counts.max() > 0 or private_counts[holders].max() < private_counts.max())
    )


def _may_hide_private_setting(
    holders: Integers, private_counts: Floats, id_counts: Integers, sample_counts: Integers
) -> bool:
    """Return whether the private IDs of flat lists vary too much in number to show a setting."""
    excess_counts = private_counts - sample_counts
    # A unit that has shared samples, and fewer samples than usual, may only lack one of them.
    is_partial = id_counts - private_counts >= MIN_SAMPLE_ID_COUNT
    is_partial &= sample_counts < np.median(sample_counts[holders])
    may_have_setting = np.delete((excess_counts > 0) & ~is_partial, holders)
    return bool(np.ptp(excess_counts[holders]) > 0 and may_have_setting.any())


def _select_sets(sets: KeyedSums, keys: Integers, unit_count: int) -> tuple[Integers, Integers]:
    """Return those `keys` whose sets divide the units most evenly, and their ID counts."""
    # Each limit omits all sets of one size, so that their hashes do not matter.
    min_size = sets.keys[0] >> SET_HASH_BITS if len(sets.keys) == MAX_SET_COUNT else 0
    sizes = keys >> SET_HASH_BITS
    balances = np.minimum(sizes, unit_count - sizes)
    member_counts = np.cumsum(np.bincount(balances, sizes)[::-1])[::-1][balances]
    is_affordable = member_counts <= max(MAX_MEMBER_COUNT, _MAX_SETS_PER_UNIT * unit_count)
    keys = keys[is_affordable & (balances > 0) & (sizes > min_size)]
    return keys, sets.sums[np.searchsorted(sets.keys, keys), 0]
