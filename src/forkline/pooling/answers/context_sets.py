"""Finds the sets of scored records that share an ID, in one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, multiply_fold, prefetch
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.score_index import (
    CONTEXT,
    KEY_COUNT,
    TOTAL_COUNT,
    get_key,
    prefetch_segments,
)
from forkline.pooling.numerics.arrays import Array, allocate_zeros, hash_array
from forkline.pooling.queries import score_queries as queries
from forkline.pooling.queries.evidence_queries import KeyedSums
from forkline.pooling.queries.holder_queries import SETTING_KINDS
from forkline.pooling.queries.score_queries import ContextQuery, HolderSetsQuery
from forkline.records.record_layout import TEST_CASE_MASK

# A record with this many IDs of a kind, and one for every other test, lists them by test.
_MIN_PER_TEST_ID_COUNT = 4


def count_holder_sets(scores: SelectedScores, query: HolderSetsQuery) -> KeyedSums:
    """Return this partition's answer to `query`."""
    labels = _get_labels(scores, query)
    return query.merge_answers([KeyedSums.count_keys(labels[labels > 0])])


def rank_context(scores: SelectedScores, query: ContextQuery) -> Array:
    """Return this partition's answer to `query`."""
    log, labels = scores.log, _get_labels(scores, query.sets).copy()
    segments, positions, _ = _select_segments(scores, query.sets)
    keys = np.flatnonzero(labels > 0)
    labels[keys] *= np.isin(labels[keys], query.labels)
    answer = np.zeros((scores.record_count, 2 * query.set_count), np.int64)
    test_counts = np.array(query.test_counts, np.int64)
    arrays = log.segments, log.keys, log.subjects
    _rank_labels(arrays, segments, positions, labels, test_counts, answer)
    return answer


def _select_segments(scores: SelectedScores, query: HolderSetsQuery) -> tuple[Array, Array, Array]:
    """Return the segments of the kind of `query`, and the position and branch of their records."""
    log = scores.log
    if query.kind == TEST_CASE_MASK:
        segments = scores.test_segments[scores.rows]
    else:
        masks = scores.cache.get_or_build(
            "kinds", lambda: (CONTEXT - log.subjects).clip(0).astype(np.uint8)
        )
        segments = np.flatnonzero(masks & np.uint8(query.kind) > 0)
    rows = log.rows.take(segments)
    groups = scores.get_row_groups(query.branches).groups.take(rows)
    if groups.min(initial=0) < 0:
        segments, rows, groups = (x.compress(groups >= 0) for x in (segments, rows, groups))
    return segments, scores.row_positions.take(rows), groups


def _get_labels(scores: SelectedScores, query: HolderSetsQuery) -> Array:
    """Return the label of each key, up to the last one that has any."""
    log, branches = scores.log, query.branches
    limits = len(branches.positions), query.min_holder_count, branches.group_count == 1

    def label_holders() -> Array:
        segments, positions, groups = _select_segments(scores, query)
        keys = np.flatnonzero(log.is_shared.copy())  # which an addition could change meanwhile
        if query.kind == TEST_CASE_MASK or (branches.group_count == query.min_holder_count == 1):
            keys = np.arange(len(log.is_shared))
        indexes = np.zeros(len(log.is_shared), np.uint32)
        indexes[keys] = np.arange(1, len(keys) + 1)
        states = allocate_zeros((len(keys) + 1, 4), np.int64)
        order = segments, groups, query.ranks.take(positions)
        _write_labels((log.segments, log.keys), order, limits, indexes, states)
        labels = np.zeros(keys.max(initial=-1) + 1, np.int64)
        labels[keys] = states[1:, 3]
        return labels

    key = "labels", query.kind, limits, branches.digest, hash_array(query.ranks)
    return scores.cache.get_or_build(key, label_holders)


@compile_kernel
def _write_labels(log: Any, order: Any, limits: Any, indexes: Any, states: Any) -> None:
    """Write each ID's label, as `HolderSetsQuery` defines it, or 0.

    The row of `states` at an ID's index has its only group or -1, holder count, hash and label.
    """
    segments, groups, positions = order
    record_count, min_holder_count, has_one_branch = limits
    hash_bits = queries.LABEL_HASH_BITS
    for index in range(len(segments)):
        record, group = positions[index] + 1, groups[index] + 1
        record_hash = multiply_fold(np.uint64(record) ^ SHARED_SEED[0], SHARED_SEED[1])
        record_hash = multiply_fold(record_hash, SHARED_SEED[2])
        segment = log[0][segments[index]]
        prefetch_segments(log[0], log[1], segments, index)
        for i in range(segment[KEY_COUNT]):
            state_index = indexes[get_key(log[1], segment, i)]
            if state_index:
                state = states[state_index]
                state[0] = group if state[0] in (0, group) else -1
                state[1] += 1
                state[2] += np.int64(record_hash)
    for state in states:
        minority_count = min(state[1], record_count - state[1])
        if (has_one_branch or state[0] < 0) and state[1] >= min_holder_count and minority_count:
            state[3] = minority_count << hash_bits | state[2] & ((1 << hash_bits) - 1)


@compile_kernel
def _rank_labels(
    log: Any, segments: Any, positions: Any, labels: Any, test_counts: Any, answer: Any
) -> None:
    """Write the answer to `ContextQuery`."""
    width = answer.shape[1] // 2
    for index in range(len(segments)):
        segment, row = log[0][segments[index]], answer[positions[index]]
        prefetch_segments(log[0], log[1], segments, index)
        prefetch(answer, positions[min(index + 8, len(positions) - 1)] * answer.shape[1])
        prefetch(answer, positions[min(index + 8, len(positions) - 1)] * answer.shape[1] + width)
        id_count, share = segment[TOTAL_COUNT], queries.FULL_CONTEXT_SHARE
        is_by_test = id_count >= max(_MIN_PER_TEST_ID_COUNT, test_counts[positions[index]] // 2)
        if is_by_test and not (CONTEXT - log[2][segments[index]]) & SETTING_KINDS:
            share = -(-share * _MIN_PER_TEST_ID_COUNT // id_count)
        for key_index in range(segment[KEY_COUNT]):
            key = get_key(log[1], segment, key_index)
            label = labels[key] if key < len(labels) else 0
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
