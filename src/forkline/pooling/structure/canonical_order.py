"""Orders the vertices of a graph by its structure, and not by their numbers.

This is individualization and refinement (McKay, "Practical graph isomorphism", 1981), without
backtracking. An ordered partition of the vertices into cells is split until no edge distinguishes
two vertices of a cell. One vertex then gets a cell of its own, and the splitting continues.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, mix_word
from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.arithmetic import hash_integers
from forkline.pooling.numerics.arrays import Array, Integers

# Rows of a partition. A cell is a range of indexes in _VERTICES, and is named by its start.
# _INDEXES and _CELLS have an element for each vertex, and _ENDS has one at the start of each cell.
_VERTICES, _INDEXES, _CELLS, _ENDS = range(4)
# Rows of the scratch array. _IS_PENDING and _SUMS are zero between refinements.
_PENDING, _IS_PENDING, _SUMS, _NEIGHBORS = range(4)
_VERTEX_MASK, _SUM_LIMIT = 2**32 - 1, 2**30
# The trial refinements of one graph, times its vertices and edges.
_MAX_TRIAL_COST = 2**22


def rank_vertices(colors: Array, edges: Integers) -> Integers:
    """Rank the vertices from 0 to `len(colors) - 1`, first by `colors`.

    `edges` has rows of a source, a target and a label. Further vertices have any negative numbers,
    which do not affect the ranks.
    """
    count, is_further = len(colors), edges[:, :2] < 0
    further, numbers = np.unique(edges[:, :2][is_further], return_inverse=True)
    ends = edges[:, :2].astype(np.int32)
    ends[is_further] = count + numbers
    vertex_count = count + len(further)
    # The two halves of a label's hash are its weights in the two directions.
    weights, order = hash_integers(edges[:, 2]).view(np.uint32), np.argsort(ends.ravel())
    starts = np.r_[0, np.cumsum(np.bincount(ends.ravel(), minlength=vertex_count))]
    graph = starts, ends.ravel()[order ^ 1], weights[order]

    sizes = np.r_[np.unique(colors, return_counts=True)[1], len(further)]
    partition = np.empty((_ENDS + 1, vertex_count), np.int32)
    partition[_VERTICES] = vertices = np.r_[np.argsort(colors, kind="stable"), count:vertex_count]
    partition[_INDEXES, vertices] = np.arange(vertex_count)
    partition[_CELLS, vertices] = np.repeat(np.cumsum(sizes) - sizes, sizes)
    partition[_ENDS] = np.repeat(np.cumsum(sizes), sizes)
    scratch = np.zeros((_NEIGHBORS + 1, vertex_count), np.int64)
    _split_all_cells(graph, count, partition, np.empty_like(partition), scratch)
    return partition[_INDEXES, :count].astype(np.int64)


@compile_kernel
def _split_all_cells(graph: Any, count: int, partition: Any, trial: Any, scratch: Any) -> None:
    """Give each of the first `count` vertices a cell of its own."""
    vertex_count, pending_count = partition.shape[1], 0
    for vertex in partition[_VERTICES]:
        pending_count = _push_cell(scratch, pending_count, partition[_CELLS, vertex])
    _refine_cells(graph, partition, scratch, pending_count)
    trial_count = _MAX_TRIAL_COST // (vertex_count + len(graph[1]))
    for cell in range(count):
        while partition[_ENDS, cell] > cell + 1:
            end = partition[_ENDS, cell]
            chosen, max_trace = partition[_VERTICES, end - 1], np.uint64(0)
            # Vertices of one cell need not be symmetric, as in two cycles of unequal lengths.
            if end - cell <= trial_count:
                trial_count -= end - cell
                for vertex in partition[_VERTICES, cell:end]:
                    for row in range(len(partition)):
                        for index in range(vertex_count):
                            trial[row, index] = partition[row, index]
                    trace = _isolate_vertex(graph, trial, scratch, vertex)
                    if trace >= max_trace:
                        chosen, max_trace = vertex, trace
            _isolate_vertex(graph, partition, scratch, chosen)


@compile_helper
def _isolate_vertex(graph: Any, partition: Any, scratch: Any, vertex: int) -> Any:
    """Move `vertex` to a new cell, and return the trace of the refinement that follows."""
    cell = partition[_CELLS, vertex]
    last = partition[_ENDS, cell] - 1
    _move_vertex(partition, vertex, last)
    partition[_CELLS, vertex], partition[_ENDS, cell], partition[_ENDS, last] = last, last, last + 1
    return _refine_cells(graph, partition, scratch, _push_cell(scratch, 0, last))


@compile_helper
def _refine_cells(graph: Any, partition: Any, scratch: Any, pending_count: int) -> Any:
    """Split all cells by their edges to each pending cell. Return a hash of the steps, a trace."""
    starts, targets, weights = graph
    sums, neighbors, trace = scratch[_SUMS], scratch[_NEIGHBORS], np.uint64(0)
    while pending_count:
        pending_count -= 1
        source_cell, count = scratch[_PENDING, pending_count], 0
        scratch[_IS_PENDING, source_cell] = 0
        for source in partition[_VERTICES, source_cell : partition[_ENDS, source_cell]]:
            for edge in range(starts[source], starts[source + 1]):
                target = targets[edge]
                if not sums[target]:
                    neighbors[count] = np.int64(partition[_CELLS, target]) << 32 | target
                    count += 1
                sums[target] = (sums[target] + weights[edge]) % _SUM_LIMIT + _SUM_LIMIT
        _sort_values(neighbors[:count])
        end = 0
        while end < count:
            start, cell = end, neighbors[end] >> 32
            while end < count and neighbors[end] >> 32 == cell:
                vertex = neighbors[end] & _VERTEX_MASK
                neighbors[end], sums[vertex] = sums[vertex] << 32 | vertex, 0
                end += 1
            _sort_values(neighbors[start:end])
            for key in neighbors[start:end]:
                trace = mix_word(trace, np.uint64(cell << 32 | key >> 32))
            pending_count = _split_cell(
                partition, scratch, pending_count, cell, neighbors[start:end]
            )
    return trace


@compile_helper
def _split_cell(partition: Any, scratch: Any, pending_count: int, cell: int, keys: Any) -> int:
    """Split `cell` by the sorted `keys` of some vertices, each a sum times 2**32 plus a vertex."""
    end, part = partition[_ENDS, cell], cell
    for offset in range(len(keys)):
        index, vertex = end - len(keys) + offset, keys[offset] & _VERTEX_MASK
        if offset == 0 or keys[offset] >> 32 != keys[offset - 1] >> 32:
            partition[_ENDS, part], part = index, index
        _move_vertex(partition, vertex, index)
        partition[_CELLS, vertex] = part
    partition[_ENDS, part] = end
    # The sums over the largest part follow from those over the others (Hopcroft).
    largest = part = cell
    while part < end and not scratch[_IS_PENDING, cell]:
        if partition[_ENDS, part] - part > partition[_ENDS, largest] - largest:
            largest = part
        part = partition[_ENDS, part]
    while cell < end:
        if cell != largest:
            pending_count = _push_cell(scratch, pending_count, cell)
        cell = partition[_ENDS, cell]
    return pending_count


@compile_helper
def _push_cell(scratch: Any, pending_count: int, cell: int) -> int:
    if scratch[_IS_PENDING, cell]:
        return pending_count
    scratch[_PENDING, pending_count], scratch[_IS_PENDING, cell] = cell, 1
    return pending_count + 1


@compile_helper
def _move_vertex(partition: Any, vertex: int, index: int) -> None:
    other, old_index = partition[_VERTICES, index], partition[_INDEXES, vertex]
    partition[_VERTICES, old_index], partition[_INDEXES, other] = other, old_index
    partition[_VERTICES, index], partition[_INDEXES, vertex] = vertex, index


@compile_helper
def _sort_values(values: Any) -> None:
    """Heapsort, because Numba's sort allocates."""
    start, end = len(values) // 2, len(values)
    while end > 1:
        if start:
            start -= 1
        else:
            end -= 1
            values[0], values[end] = values[end], values[0]
        root = start
        while 2 * root + 1 < end:
            child = 2 * root + 1
            child += child + 1 < end and values[child] < values[child + 1]
            if values[root] >= values[child]:
                break
            values[root], values[child] = values[child], values[root]
            root = child
