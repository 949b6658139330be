"""Finds the workers of a record table in a roster, without decoding their IDs."""

from collections.abc import Collection
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.key_table import TextTable, intern_text
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.records.record_layout import KEY_SIZE


class RosterTable:
    """Numbers the roster's distinct `worker_ids` from 0, and any other worker ID after them."""

    def __init__(self, worker_ids: list[str]) -> None:
        self.worker_count = len(worker_ids)
        self.worker_ids = TextTable()
        self._numbers = GrowingArray(np.int32)  # by index in the table of `map_workers`
        self.intern_ids(worker_ids)

    @property
    def size_bytes(self) -> int:
        return self.worker_ids.size_bytes + self._numbers.size_bytes

    def intern_ids(self, worker_ids: Collection[str]) -> Array:
        """Return the number of each of `worker_ids`."""
        encoded_ids = list(map(str.encode, worker_ids))
        bounds = np.cumsum([0, *map(len, encoded_ids)], dtype=np.int64)
        return self._intern_texts(np.frombuffer(b"".join(encoded_ids), np.uint8), bounds)

    def map_workers(self, workers: TextTable) -> Array:
        """Return the number of each of `workers`. Every call must pass the same, growing table."""
        new_bounds = workers.bounds.values[self._numbers.length :]
        self._numbers.extend(self._intern_texts(workers.data.values, new_bounds))
        return self._numbers.values

    def _intern_texts(self, data: Array, bounds: Array) -> Array:
        numbers = np.empty(len(bounds) - 1, np.int32)
        table = self.worker_ids.reserve(len(numbers), int(bounds[-1] - bounds[0]))
        # The kernel reads whole words, also past the end of the last text.
        padded = np.concatenate([data[bounds[0] : bounds[-1]], np.zeros(KEY_SIZE, np.uint8)])
        _intern_spans(padded, bounds - bounds[0], table, numbers)
        self.worker_ids.commit()
        return numbers


@compile_kernel
def _intern_spans(data: Any, bounds: Any, table: Any, numbers: Any) -> None:
    for i in range(len(numbers)):
        numbers[i] = intern_text(table, 0, data, bounds[i], bounds[i + 1])
