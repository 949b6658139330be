"""Describes which records of a partition hold which IDs with which scores, without their names."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index.cell_access import VALUE, WEIGHT, load_scores
from forkline.pooling.index.key_table import find_keys
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.score_index import CONTEXT, KEY_COUNT, get_key
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.score_queries import NeighborHashesQuery, ScoreEdgesQuery

_CHUNK_ENTRY_COUNT = 2**15  # bounds the memory of temporary arrays
_TAG_LABEL = -1  # no score or kind has it
_SIGN_BIT = -(2**63)


def hash_neighbors(scores: SelectedScores, query: NeighborHashesQuery) -> Array:
    """Return this partition's answer to `query`."""
    key_hashes = _hash_ids(scores, query, [])[0]
    sums = np.zeros(len(query.colors), np.uint64)
    for positions, keys, labels in _iterate_entries(scores, query):
        _add_edge_hashes(keys, positions, labels, key_hashes, sums)
    return sums.view(np.int64)


def list_edges(scores: SelectedScores, query: ScoreEdgesQuery) -> Array | None:
    """Return this partition's answer to `query`."""
    edges = np.empty((0, 4), np.int64)
    for sources, targets, labels in _iterate_edges(scores, query):
        rows = np.column_stack([sources, targets, labels, np.ones_like(labels)])
        if (merged := query.merge_answers([edges, rows])) is None:
            return None
        edges = merged
    return edges


def _iterate_edges(
    scores: SelectedScores, query: ScoreEdgesQuery
) -> Iterator[tuple[Array, Array, Array]]:
    hashes, tags = _hash_ids(scores, query.records, query.tag_names)
    vertices = hashes.view(np.int64) | _SIGN_BIT
    for keys, values in tags:
        yield vertices[keys], values, np.full_like(keys, _TAG_LABEL)
    for positions, keys, labels in _iterate_entries(scores, query.records):
        yield positions, vertices[keys], labels


def _hash_ids(
    scores: SelectedScores, query: NeighborHashesQuery, tag_names: list[str]
) -> tuple[Array, list[tuple[Array, Array]]]:
    """Return a hash of each ID's holders, scores and tags, and each tag's IDs and vertices."""
    hashes, colors = np.zeros(len(scores.log.id_words), np.uint64), query.colors.astype(np.uint64)
    for positions, keys, labels in _iterate_entries(scores, query):
        _add_edge_hashes(positions, keys, labels, colors, hashes)
    held_keys, tags = np.flatnonzero(hashes[scores.log.test_ids]), list[tuple[Array, Array]]()
    for name in tag_names:
        column = scores.tags.get_column(name)
        keys = held_keys[column.codes[held_keys] < len(column.hashes)]
        values = hash_keys(column.hashes[column.codes[keys]], np.array(len(tags)))
        hashes[ids := scores.log.test_ids[keys].astype(np.int64)] += values
        tags.append((ids, values.view(np.int64) | _SIGN_BIT))
    if query.other and (other := scores.other):
        indexes = find_keys(other.log.id_slots, other.log.id_words, scores.log.id_words)
        hashes += np.append(_hash_ids(other, query.other, tag_names)[0], np.uint64(0))[indexes]
    return hashes, tags


def _iterate_entries(scores: SelectedScores, query: NeighborHashesQuery) -> Iterator[list[Array]]:
    """Yield the record position, key and label of each score and other ID, in chunks."""
    entries, log = scores.get_entries(query.metric, query.selection), scores.log
    segments = np.r_[
        scores.test_segments[scores.row_positions >= 0], np.flatnonzero(log.subjects < CONTEXT)
    ]
    positions = scores.row_positions[log.rows[segments]]
    segments = segments[(positions >= 0) & (query.colors[positions] != 0)]
    chunk_indexes = np.cumsum(log.segments[segments, KEY_COUNT]) // _CHUNK_ENTRY_COUNT
    scale = float(query.lowest), float(query.unit)
    columns = log.rows, log.subjects, log.test_ids, scores.row_positions
    for chunk in np.split(segments, np.flatnonzero(np.diff(chunk_indexes)) + 1):
        output = np.empty((3, log.segments[chunk, KEY_COUNT].sum()), np.int64)
        count = _label_entries(entries.get_reader(), chunk, columns, scale, output)
        yield [row[:count] for row in output]


@compile_kernel
def _label_entries(reader: Any, segments: Any, columns: Any, scale: Any, output: Any) -> int:
    """List each ID of `segments` with its rounded score, or else the subject of its segment."""
    (lowest, unit), (rows, subjects, test_ids, row_positions), count = scale, columns, 0
    for index in segments:
        segment, start = reader.log.segments[index], count
        if subjects[index] >= 0:
            for i in range(load_scores(reader, rows[index], 0)):
                if reader.columns[WEIGHT, i]:
                    output[1, count] = test_ids[reader.keys[i]]
                    output[2, count] = int((reader.columns[VALUE, i] - lowest) / unit + 0.5)
                    count += 1
        else:
            for i in range(segment[KEY_COUNT]):
                output[1, count] = get_key(reader.log.keys, segment, i)
                output[2, count], count = subjects[index], count + 1
        for i in range(start, count):
            output[0, i] = row_positions[rows[index]]
    return count


@compile_kernel
def _add_edge_hashes(sources: Any, targets: Any, labels: Any, colors: Any, sums: Any) -> None:
    """Add a hash of each edge's label and of its source's color to the sum of its target."""
    for i in range(len(labels)):
        state = multiply_fold(np.uint64(colors[sources[i]]) ^ SHARED_SEED[0], SHARED_SEED[1])
        sums[targets[i]] += multiply_fold(state ^ np.uint64(labels[i]), SHARED_SEED[2] ^ state)
