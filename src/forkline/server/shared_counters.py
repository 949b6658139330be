"""Counters in memory that all ingress processes of a node share.

Each process writes only its own row, so an increment needs no lock, and whichever process
answers a scrape sums the rows. A restarted process continues its row, so sums never decrease.
"""

import mmap
import os

from forkline.utils.memory_files import create_memory_file

_COUNTER_SIZE = 8


def create_counter_file() -> int:
    """Return the descriptor of an empty in-memory file, to be inherited by each ingress."""
    return create_memory_file("forkline-counters")


class SharedCounters:
    """A matrix of 64-bit integers with one row per process. `row` is this process's."""

    def __init__(self, descriptor: int, row_count: int, column_count: int, row_index: int) -> None:
        size = row_count * column_count * _COUNTER_SIZE
        os.ftruncate(descriptor, size)
        matrix = memoryview(mmap.mmap(descriptor, size)).cast("q")
        self._rows = [
            matrix[index * column_count : (index + 1) * column_count] for index in range(row_count)
        ]
        self.row = self._rows[row_index]

    def compute_totals(self) -> list[int]:
        """Return the sum of each column over all processes."""
        return [sum(column) for column in zip(*self._rows, strict=True)]
