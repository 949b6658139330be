"""Derives the fork tree that a roster and declared trials imply."""

from dataclasses import replace

import numpy as np

from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.numerics.key_groups import number_labels
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.structure.branches import find_branch_nodes


def place_placeholders(columns: RecordColumns) -> tuple[RecordColumns, Array]:
    """Give each placeholder the path of its worker's record, or else the records' common lineage.

    A placeholder with a lineage keeps it while its worker has not reported. Also returns the
    placeholders whose fork stays unknown, because the records have several lineages.
    """
    if not columns.is_placeholder.any():
        return columns, columns.is_placeholder
    nodes, parents, workers = columns.node_indexes, columns.node_parents, columns.worker_indexes
    is_reported = ~columns.is_placeholder
    # A worker ID that several forks use does not identify one of them.
    first_nodes, last_nodes = np.full(len(nodes), len(parents)), np.zeros_like(nodes)
    np.minimum.at(first_nodes, workers[is_reported], nodes[is_reported])
    np.maximum.at(last_nodes, workers[is_reported], nodes[is_reported])
    has_record = (first_nodes == last_nodes)[workers]
    columns = replace(columns, node_indexes=np.where(has_record, first_nodes[workers], nodes))
    lacks_lineage = ~is_reported & ~has_record & (parents[nodes] == 0)
    ancestors = number_labels(parents[nodes[is_reported]])[0]
    is_unplaced = lacks_lineage & (len(ancestors) > 1)
    while len(ancestors) > 1:  # A parent precedes its children, so only the first can be common.
        ancestors = number_labels(np.append(ancestors[0], parents[ancestors[1:]]))[0]
    leaves, leaf_indexes = number_labels(nodes[lacks_lineage])
    leaf_parents = np.full_like(leaves, ancestors[0])
    return _move_records(columns, lacks_lineage, leaf_indexes, leaf_parents, leaves), is_unplaced


def merge_declared_workers(columns: RecordColumns, branch_depth: int | None) -> RecordColumns:
    """Move the declared replicates of each lineage to one unnamed leaf, so that none is a branch.

    A worker stays a node if others fork from it, or if `branch_depth` declares it a branch.
    """
    nodes, parents = columns.node_indexes, columns.node_parents
    is_placeholder, has_trial = columns.is_placeholder, columns.trial_indexes >= 0
    is_replicate = has_trial | (is_placeholder & has_trial[~is_placeholder].all())
    is_moved = is_replicate & (np.bincount(parents[1:], minlength=len(parents))[nodes] == 0)
    if branch_depth:
        is_moved &= find_branch_nodes(nodes, parents, branch_depth) != nodes
    lineages, leaf_indexes = number_labels(parents[nodes[is_moved]])
    return _move_records(columns, is_moved, leaf_indexes, lineages, np.zeros_like(lineages))


def _move_records(
    columns: RecordColumns, is_moved: Array, leaves: Integers, parents: Integers, names: Integers
) -> RecordColumns:
    """Move records to the new `leaves`. Leaf i has `parents[i]` and the name of `names[i]`."""
    nodes, texts = columns.node_indexes.copy(), columns.node_names.texts
    nodes[is_moved] = len(columns.node_parents) + leaves
    return replace(
        columns,
        node_indexes=nodes,
        node_parents=np.r_[columns.node_parents, parents],
        node_names=replace(columns.node_names, texts=np.r_[texts, texts[names]]),
    )
