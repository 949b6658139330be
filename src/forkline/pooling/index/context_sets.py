"""Finds the sets of scored records that share an ID, in one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.index.arrays import Array, allocate_zeros
from forkline.pooling.index.score_index import CONTEXT, KEY_COUNT, SUBJECT, TOTAL_COUNT, get_key
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.queries import KeyedSums
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.score_queries import ContextQuery, HolderSetsQuery
from forkline.pooling.structure.holder_queries import SETTING_KINDS
from forkline.records.record_layout import TEST_CASE_MASK

# A record with this many IDs of a kind, and one for every other test, lists them by test.
_MIN_PER_TEST_ID_COUNT = 4


def count_holder_sets(scores: SelectedScores, query: HolderSetsQuery) -> KeyedSums:
    """Return this partition's answer to `query`."""
    _, labels = _label_holders(scores, query)
    labels, counts = np.unique(labels[labels > 0], return_counts=True)
    return query.merge_answers([KeyedSums(labels, counts[:, None])])


def rank_context(scores: SelectedScores, query: ContextQuery) -> Array:
    """Return this partition's answer to `query`."""
    segments, labels = _label_holders(scores, query.sets)
    keys = np.flatnonzero(labels)
    labels[keys] *= np.isin(labels[keys], query.labels)
    answer = np.zeros((scores.record_count, 2 * query.set_count), np.int64)
    positions, test_counts = scores.positions[segments], np.array(query.test_counts, np.int64)
    _rank_labels(scores.log.arrays, segments, positions, labels, test_counts, answer)
    return answer


def _label_holders(scores: SelectedScores, query: HolderSetsQuery) -> tuple[Array, Array]:
    """Return the segments of the kind of `query`, and the label of each key."""
    is_kind = np.maximum(0, CONTEXT - scores.log.segments[:, SUBJECT]) & query.kind > 0
    if query.kind == TEST_CASE_MASK:
        is_kind = np.bincount(scores.test_segments, minlength=len(is_kind)) > 0
    branches = query.branches
    record_groups = np.full(scores.record_count + 1, -1, np.int32)  # the last is for position -1
    record_groups[branches.positions] = branches.groups
    segments = np.flatnonzero(is_kind & (record_groups[scores.positions] >= 0))
    segments = segments[np.argsort(record_groups[scores.positions[segments]], kind="stable")]
    groups = record_groups[scores.positions[segments]]
    states = allocate_zeros((scores.key_count, 3), np.int64)
    labels = allocate_zeros((scores.key_count,), np.int64)
    order = segments, groups, query.ranks[scores.positions[segments]]
    limits = len(branches.positions), query.min_holder_count, branches.group_count == 1
    _write_labels(scores.log.arrays, order, limits, states, labels)
    return segments, labels


@compile_kernel
def _write_labels(log: Any, order: Any, limits: Any, states: Any, labels: Any) -> None:
    """Write each ID's label, as `HolderSetsQuery` defines it, or 0."""
    segments, groups, positions = order
    record_count, min_holder_count, has_one_branch = limits
    hash_bits = queries.LABEL_HASH_BITS
    for index in range(len(segments)):
        record, group = positions[index] + 1, groups[index] + 1
        record_hash = multiply_fold(np.uint64(record) ^ SHARED_SEED[0], SHARED_SEED[1])
        record_hash = multiply_fold(record_hash, SHARED_SEED[2])
        segment = log[0][segments[index]]
        for i in range(segment[KEY_COUNT]):
            key = get_key(log[1], segment, i)
            state = states[key]  # first group, holder count, hash
            state[0] = state[0] or group
            state[1] += 1
            state[2] += np.int64(record_hash)
            minority_count = min(state[1], record_count - state[1])
            is_shared = (has_one_branch or state[0] != group) and state[1] >= min_holder_count
            label = minority_count << hash_bits | state[2] & ((1 << hash_bits) - 1)
            labels[key] = label if is_shared and minority_count else 0


@compile_kernel
def _rank_labels(
    log: Any, segments: Any, positions: Any, labels: Any, test_counts: Any, answer: Any
) -> None:
    """Write the answer to `ContextQuery`."""
    width = answer.shape[1] // 2
    for index in range(len(segments)):
        segment, row = log[0][segments[index]], answer[positions[index]]
        id_count, share = segment[TOTAL_COUNT], queries.FULL_CONTEXT_SHARE
        is_by_test = id_count >= max(_MIN_PER_TEST_ID_COUNT, test_counts[positions[index]] // 2)
        if is_by_test and not (CONTEXT - segment[SUBJECT]) & SETTING_KINDS:
            share = -(-share * _MIN_PER_TEST_ID_COUNT // id_count)
        for key_index in range(segment[KEY_COUNT]):
            label = labels[get_key(log[1], segment, key_index)]
            if label == 0 or label < row[width - 1]:
                continue
            column = 0
            while row[column] > label:
                column += 1
            if row[column] != label:
                for i in range(width - 1, column, -1):
                    row[i], row[width + i] = row[i - 1], row[width + i - 1]
                row[column], row[width + column] = label, 0
            row[width + column] += share
