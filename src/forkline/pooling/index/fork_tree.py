"""The fork tree and the worker IDs of a growing record set."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.errors import CorruptDataError
from forkline.pooling.index.key_table import TextTable, intern_text, intern_text_inline
from forkline.pooling.index.record_chunk import PATH_DEPTH, PATH_END, PATH_OFFSET, RecordChunk
from forkline.pooling.numerics.arrays import Array, allocate_zeros
from forkline.records.kernels.message_pack import read_string

_PREFETCH_DISTANCE = 16


@dataclass(frozen=True)
class NodeNames:
    """The last path component of each node. A run has many, and a reduce decodes few or none."""

    data: Array
    bounds: Array
    texts: Array  # the index in `bounds` of each node

    def __getitem__(self, nodes: Array | int) -> Any:
        """Return the name of a node, or an array with the name of each of `nodes`."""
        texts, data = np.atleast_1d(self.texts[nodes]), self.data.data
        spans = zip(self.bounds[texts].tolist(), self.bounds[texts + 1].tolist(), strict=True)
        names = [str(data[start:end], "utf-8") for start, end in spans]
        return np.array(names, np.object_) if np.ndim(nodes) else names[0]


def list_texts(table: TextTable, indexes: Array) -> list[str]:
    """Return the decoded texts of `table` at `indexes`."""
    return list(NodeNames(table.data.values, table.bounds.values, indexes)[np.arange(len(indexes))])


class ForkTree:
    """Interns each prefix of a path as a node: the pair of its parent and its last component.

    Node 0 is the empty path, once there is a record.
    """

    def __init__(self) -> None:
        self._nodes = TextTable()
        self.workers = TextTable()

    @property
    def size_bytes(self) -> int:
        return self._nodes.size_bytes + self.workers.size_bytes

    def add_paths(self, chunk: RecordChunk) -> Array:
        """Return two rows: the node of each record's path, and the index of its worker ID."""
        records = chunk.records
        size = int((records[:, PATH_END] - records[:, PATH_OFFSET]).sum())
        nodes = self._nodes.reserve(int(records[:, PATH_DEPTH].sum()) + 1, size)
        workers = self.workers.reserve(len(records), size)
        indexes = np.empty((2, len(records)), np.int32)
        if not _intern_paths(chunk.data, records, nodes, workers, indexes):
            raise CorruptDataError("a stored record's path is not a MessagePack array of strings")
        self._nodes.commit()
        self.workers.commit()
        return indexes

    def list_worker_ids(self, worker_indexes: Array) -> list[str]:
        """Return the worker ID of each of the indexes from `add_paths`."""
        return list_texts(self.workers, worker_indexes)

    def extract_subtree(self, node_indexes: Array) -> tuple[Array, NodeNames]:
        """Renumber `node_indexes` in place, and their ancestors, by first appearance.

        Returns the parent and the name of each new node. Parents come first.
        """
        table = self._nodes
        numbers = allocate_zeros((len(table) or 1,), np.int32)
        originals, parents = np.empty(len(numbers), np.int32), np.empty(len(numbers), np.int64)
        count = _number_nodes(table.prefixes.values, node_indexes, numbers, originals, parents)
        return parents[:count], NodeNames(table.data.values, table.bounds.values, originals[:count])


@compile_kernel
def _intern_paths(data: Any, records: Any, nodes: Any, workers: Any, indexes: Any) -> bool:
    root = intern_text(nodes, -1, data, 0, 0)
    for row in range(len(records)):
        node, path_end = root, records[row, PATH_END]
        start = end = records[row, PATH_OFFSET]
        for _ in range(records[row, PATH_DEPTH]):
            start, end = read_string(data, end, path_end)
            if end > path_end:
                return False
            node = intern_text_inline(nodes, node, data, start, end)
        indexes[0, row], indexes[1, row] = node, intern_text(workers, 0, data, start, end)
    return True


@compile_kernel
def _number_nodes(
    old_parents: Any, node_indexes: Any, numbers: Any, originals: Any, parents: Any
) -> int:
    node_count, originals[0], parents[0] = 1, 0, -1
    for i in range(len(node_indexes)):
        ahead = node_indexes[min(i + _PREFETCH_DISTANCE, len(node_indexes) - 1)]
        prefetch(old_parents, ahead)
        prefetch(numbers, ahead)
        node, first_number = np.uint32(node_indexes[i]), node_count
        while node != 0 and numbers[node] == 0:
            node, node_count = np.uint32(old_parents[node]), node_count + 1
        ancestor, node = numbers[node], np.uint32(node_indexes[i])
        for number in range(node_count - 1, first_number - 1, -1):
            numbers[node], originals[number] = number, node
            parents[number] = number - 1 if number > first_number else ancestor
            node = np.uint32(old_parents[node])
        node_indexes[i] = numbers[node_indexes[i]]
    return node_count
