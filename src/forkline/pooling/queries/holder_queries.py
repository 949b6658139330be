"""Queries about the holder sets of a view: the sets of records that hold some evidence ID."""

from collections.abc import Sequence

import numpy as np

from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.queries.evidence_queries import KeyedSums, MergedQuery
from forkline.records.record_layout import KIND_MASKS

# The key of a set is its size, followed by this many bits of the sum of its records' hashes.
SET_HASH_BITS = 40
MAX_SET_COUNT = 2**14
SETTING_KINDS = KIND_MASKS["prompt"] | KIND_MASKS["base_model"]
MAX_EDGE_COUNT = 2**16  # of the graph that orders tied records
ID_SHARE_SCALE = 2**32


class LargestSetsQuery(MergedQuery, frozen=True):
    """The number of IDs of each of the MAX_SET_COUNT largest holder sets, by key.

    With `sample`, it has all sets with `min_holder_count` holders in the sample, however many.
    Their keys remain those of the whole sets, and `SetMembersQuery` lists only sampled members.
    """

    view: int
    hashes: Integers  # (record_count,); a record with 0 is left out
    min_holder_count: int
    sample: Integers | None = None  # (record_count,); 1 for a sampled record, and otherwise 0

    def merge_answers(self, answers: Sequence[KeyedSums]) -> KeyedSums:
        merged = KeyedSums.merge(answers)
        if self.sample is not None:
            return merged
        return KeyedSums(merged.keys[-MAX_SET_COUNT:], merged.sums[-MAX_SET_COUNT:])


class SetMembersQuery(MergedQuery, frozen=True):
    """The sorted values i * record_count + j, for each record j of the set with `keys[i]`."""

    sets: LargestSetsQuery
    keys: Integers  # sorted

    def merge_answers(self, answers: Sequence[Integers]) -> Integers:
        pairs = np.sort(np.concatenate(answers))
        return pairs[np.diff(pairs, prepend=-1) > 0]


class HolderRangeQuery(MergedQuery, frozen=True):
    """Three sums for each record, over its IDs that have a holder count within the given range.

    answer[0] counts those IDs, answer[1] adds ID_SHARE_SCALE // their holder counts, and answer[2]
    adds the `weights` of their holders. The caller scales `weights` as for an `OverlapQuery`.
    """

    view: int
    weights: Integers  # (record_count,); a record with -1 is left out
    min_holder_count: int
    max_holder_count: int


class NewTestsQuery(MergedQuery, frozen=True):
    """answer[i] > 0 if record `rows[i]` has a test that no earlier one of `groups[i]` has."""

    rows: Integers
    groups: Integers  # sorted, and not negative
