"""The index of one partition of one stream, and which batches its records came from."""

import asyncio
import functools
import time

import numpy as np

from forkline.batch_sets import BatchSet, iterate_ranges, subtract_batches, unite_batches
from forkline.errors import CorruptDataError
from forkline.pooling.arrays import Array, GrowingArray
from forkline.pooling.kinds import build_fixed_mask
from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.reduce.local_storage import StreamFiles
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Selection
from forkline.schema import RunConfig
from forkline.storage.extents import EXTENT

_SEQUENCE_BITS = 40  # a batch number is the index of its origin, followed by its sequence number
_RECORD_COUNT_FIELD = 3  # among the 32-bit fields of an extent


class StreamIndex:
    """Hold `lock` across `add_missing_batches` and any use of `index`."""

    def __init__(self, config: RunConfig, partition: int, partition_count: int) -> None:
        self.index = RunIndex(build_fixed_mask(config.fixed_kinds), partition, partition_count)
        self.lock = asyncio.Lock()
        self.created_at = self.used_at = time.monotonic()
        self.is_stream_open = True
        self.size_bytes = 0
        self._batches: BatchSet = {}
        self._archive_rows: Array | None = None
        self._origin_indexes: dict[bytes, int] = {}
        # One entry for each stored copy of a record.
        self._copy_batch_numbers = GrowingArray(np.int64)
        self._copy_rows = GrowingArray(np.uint32)

    async def add_missing_batches(self, reader: StreamReader, selection: Selection) -> None:
        """Index those batches of `selection` that the index lacks."""
        stream = selection.stream
        if stream.is_final and self._archive_rows is not None:
            return
        missing = subtract_batches(selection.batches, self._batches)
        if missing or stream.state == "archived":
            await reader.read_stream(selection, missing, functools.partial(self._add, missing))

    def sort_records(self, selection: Selection) -> RecordOrder:
        """Return exactly the records of `selection`. Blocks."""
        if selection.stream.is_final and self._archive_rows is not None:
            rows = self._archive_rows
        else:
            bounds = np.sort(self._number_ranges(selection.batches), axis=None)
            is_selected = np.searchsorted(bounds, self._copy_batch_numbers.values, "right") % 2 == 1
            rows = self._copy_rows.values[is_selected]
        order = self.index.sort_records(rows)
        expected_digest = selection.stream.record_set_digest
        if selection.stream.is_final and expected_digest not in (None, order.digest):
            raise CorruptDataError(
                f"{selection.stream.stream_id!r} has digest {order.digest}, not {expected_digest}"
            )
        return order

    def _add(self, batches: BatchSet, files: StreamFiles) -> None:
        rows = np.concatenate(
            [np.empty(0, np.uint32), *map(self._add_buffer, files.iterate_buffers())]
        )
        if files.archive_path is not None:
            self._archive_rows = rows
            return
        record_counts = np.frombuffer(files.extent_table, "<u4")[
            _RECORD_COUNT_FIELD :: EXTENT.size // 4
        ]
        if record_counts.sum() != len(rows):
            raise CorruptDataError(f"expected {record_counts.sum()} records, read {len(rows)}")
        batch_numbers = np.concatenate([np.arange(*pair) for pair in self._number_ranges(batches)])
        self._copy_batch_numbers.extend(np.repeat(batch_numbers, record_counts))
        self._copy_rows.extend(rows)
        self._batches = unite_batches([self._batches, batches])

    def _add_buffer(self, buffer: memoryview) -> Array:
        rows = self.index.add_records(buffer)
        copies_bytes = self._copy_batch_numbers.size_bytes + self._copy_rows.size_bytes
        self.size_bytes = self.index.size_bytes + copies_bytes
        return rows

    def _number_ranges(self, batches: BatchSet) -> list[tuple[int, int]]:
        ranges = []
        for origin, start, end in iterate_ranges(batches):
            origin_index = self._origin_indexes.setdefault(origin, len(self._origin_indexes))
            first_number = origin_index << _SEQUENCE_BITS
            ranges.append((first_number + start, first_number + end))
        return ranges
