"""Describes which records of a partition hold which IDs with which scores, without their names."""

from collections.abc import Iterator

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_table import SelectedScores
from forkline.pooling.index.score_kernels import add_edge_hashes
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.scores.score_queries import NeighborHashesQuery, ScoreEdgesQuery

_TAG_LABEL = -1  # no score or kind has it
_SIGN_BIT = -(2**63)


def hash_neighbors(
    scores: SelectedScores, query: NeighborHashesQuery, other_hashes: Array
) -> Array:
    """Return this partition's answer to `query`. `other_hashes` are `hash_ids` of `query.other`."""
    key_hashes = hash_ids(scores, query, [])[0] + other_hashes
    sums = np.zeros(len(query.colors), np.uint64)
    for positions, keys, labels in scores.iterate_entries(query):
        add_edge_hashes(keys, positions, labels, key_hashes, sums)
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
    for positions, keys, labels in scores.iterate_entries(query.records):
        yield positions, vertices[keys], labels


def hash_ids(
    scores: SelectedScores, query: NeighborHashesQuery, tag_names: list[str]
) -> tuple[Array, list[tuple[Array, Array]]]:
    """Return a hash of each key's holders, scores and tags, and each tag's keys and vertices."""
    hashes, colors = np.zeros(scores.key_count, np.uint64), query.colors.astype(np.uint64)
    for entries in scores.iterate_entries(query):
        add_edge_hashes(*entries, colors, hashes)
    held_keys, tags = np.flatnonzero(hashes), list[tuple[Array, Array]]()
    for name in tag_names:
        column = scores.tags.get_column(name)
        keys = held_keys[column.codes[held_keys] < len(column.hashes)]
        values = hash_keys(column.hashes[column.codes[keys]], np.array(len(tags)))
        hashes[keys] += values
        tags.append((keys, values.view(np.int64) | _SIGN_BIT))
    return hashes, tags
