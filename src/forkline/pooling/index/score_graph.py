"""Describes which records of a partition hold which IDs with which scores, without their names."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_access import load_scores
from forkline.pooling.index.score_index import CONTEXT, KEY_COUNT, SUBJECT, get_key
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.scores.score_queries import NeighborHashesQuery, ScoreEdgesQuery

_CHUNK_ENTRY_COUNT = 2**15  # bounds the memory of temporary arrays
_TAG_LABEL = -1  # no score or kind has it
_SIGN_BIT = -(2**63)


def hash_neighbors(
    scores: SelectedScores, query: NeighborHashesQuery, other_hashes: Array
) -> Array:
    """Return this partition's answer to `query`. `other_hashes` are `hash_ids` of `query.other`."""
    key_hashes = hash_ids(scores, query, [])[0] + other_hashes
    sums = np.zeros(len(query.colors), np.uint64)
    for positions, keys, labels in _iterate_entries(scores, query):
        _add_edge_hashes(keys, positions, labels, key_hashes, sums)
    return sums.view(np.int64)


def list_edges(scores: SelectedScores, query: ScoreEdgesQuery, other_hashes: Array) -> Array | None:
    """Return this partition's answer to `query`."""
    edges = np.empty((0, 4), np.int64)
    for sources, targets, labels in _iterate_edges(scores, query, other_hashes):
        rows = np.column_stack([sources, targets, labels, np.ones_like(labels)])
        if (merged := query.merge_answers([edges, rows])) is None:
            return None
        edges = merged
    return edges


def _iterate_edges(
    scores: SelectedScores, query: ScoreEdgesQuery, other_hashes: Array
) -> Iterator[tuple[Array, Array, Array]]:
    hashes, tags = hash_ids(scores, query.records, query.tag_names)
    vertices = (hashes + other_hashes).view(np.int64) | _SIGN_BIT
    for keys, values in tags:
        yield vertices[keys], values, np.full_like(keys, _TAG_LABEL)
    for positions, keys, labels in _iterate_entries(scores, query.records):
        yield positions, vertices[keys], labels


def hash_ids(
    scores: SelectedScores, query: NeighborHashesQuery, tag_names: list[str]
) -> tuple[Array, list[tuple[Array, Array]]]:
    """Return a hash of each key's holders, scores and tags, and each tag's keys and vertices."""
    hashes, colors = np.zeros(scores.key_count, np.uint64), query.colors.astype(np.uint64)
    for positions, keys, labels in _iterate_entries(scores, query):
        _add_edge_hashes(positions, keys, labels, colors, hashes)
    held_keys, tags = np.flatnonzero(hashes), list[tuple[Array, Array]]()
    for name in tag_names:
        column = scores.tags.get_column(name)
        keys = held_keys[column.codes[held_keys] < len(column.hashes)]
        values = hash_keys(column.hashes[column.codes[keys]], np.array(len(tags)))
        hashes[keys] += values
        tags.append((keys, values.view(np.int64) | _SIGN_BIT))
    return hashes, tags


def _iterate_entries(scores: SelectedScores, query: NeighborHashesQuery) -> Iterator[list[Array]]:
    """Yield the record position, key and label of each score and other ID, in chunks."""
    entries, rows = scores.get_entries(query.metric, query.selection), scores.log.segments
    is_context = (rows[:, SUBJECT] < CONTEXT) & (scores.positions >= 0)
    segments = np.r_[scores.test_segments, np.flatnonzero(is_context)]
    segments = segments[query.colors[scores.positions[segments]] != 0]
    chunk_indexes = np.cumsum(rows[segments, KEY_COUNT]) // _CHUNK_ENTRY_COUNT
    scale = float(query.lowest), float(query.unit)
    for chunk in np.split(segments, np.flatnonzero(np.diff(chunk_indexes)) + 1):
        output = np.empty((3, rows[chunk, KEY_COUNT].sum()), np.int64)
        count = _label_entries(entries.get_arguments(), chunk, scores.positions, scale, output)
        yield [row[:count] for row in output]


@compile_kernel
def _label_entries(entries: Any, segments: Any, positions: Any, scale: Any, output: Any) -> int:
    """List each key of `segments` with its rounded score, or else the subject of its segment."""
    (lowest, unit), log, count = scale, entries[0], 0
    for segment in segments:
        row, start = log[0][segment], count
        if row[SUBJECT] >= 0:
            keys, means = load_scores(entries, positions[segment])
            for i in range(len(keys)):
                output[1, count], output[2, count] = keys[i], int((means[i] - lowest) / unit + 0.5)
                count += 1
        else:
            for i in range(row[KEY_COUNT]):
                output[1, count], output[2, count] = get_key(log[1], row, i), row[SUBJECT]
                count += 1
        for i in range(start, count):
            output[0, i] = positions[segment]
    return count


@compile_kernel
def _add_edge_hashes(sources: Any, targets: Any, labels: Any, colors: Any, sums: Any) -> None:
    """Add a hash of each edge's label and of its source's color to the sum of its target."""
    for i in range(len(labels)):
        state = multiply_fold(np.uint64(colors[sources[i]]) ^ SHARED_SEED[0], SHARED_SEED[1])
        sums[targets[i]] += multiply_fold(state ^ np.uint64(labels[i]), SHARED_SEED[2] ^ state)
