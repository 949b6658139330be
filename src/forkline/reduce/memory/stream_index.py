"""The index of one partition of a stream, and which batches its records came from."""

import asyncio
import dataclasses
import functools
import logging
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from typing import NamedTuple, NoReturn

import numpy as np
from msgspec.structs import replace

from forkline.errors import CorruptDataError, LimitExceededError, StorageFullError
from forkline.pooling.answers.run_index import RecordOrder, RunIndex, RunSnapshot
from forkline.pooling.index.kernel_threads import KERNEL_THREADS
from forkline.pooling.index.kinds import build_fixed_mask
from forkline.pooling.index.record_chunk import (
    RETRY,
    RecordChunk,
    iterate_chunks,
    iterate_large_chunks,
)
from forkline.pooling.numerics.arrays import EXPECTED_GROWTH_FACTOR, Array, GrowingArray
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.surveys.roster_status import RosterTracker
from forkline.records.encoding import Buffer
from forkline.records.formats.archive import iterate_archive_batches, read_archive_info
from forkline.records.record_layout import PLACEHOLDER_RETRY, RECORD_ID_SIZE
from forkline.reduce.memory.array_files import (
    FILE_GROWTH_FACTOR,
    ArrayFile,
    ScratchSpace,
    find_append_only_arrays,
    verify_files,
)
from forkline.reduce.memory.memory_admission import AdmissionRequiredError
from forkline.reduce.memory.spill_file import SpillFile
from forkline.reduce.scheduling import pause_for_urgent_work
from forkline.reduce.streams.local_storage import StreamFiles
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Selection
from forkline.schema import MAX_PARTITION_COUNT
from forkline.storage.batch_sets import (
    RESTORED_SUFFIX,
    BatchSet,
    add_batch,
    iterate_ranges,
    subtract_batches,
    unite_batches,
)
from forkline.storage.positions import EXTENT

_SEQUENCE_BITS = 40  # a batch number is the index of its origin, followed by its sequence number
_ORDER_BYTES = 40  # for each record: its ID and its row
_RECORD_COUNT_FIELD = 3  # among the 32-bit fields of an extent
_MIN_READ_AHEAD_RECORD_COUNT = 4096  # more than a tailer adds that keeps up
# Every partition repeats the rows of the records, so an index above its limit gets more partitions
# only if its `divisible_bytes` exceed these fractions of the limit and of its whole size.
_MIN_DIVISIBLE_LIMIT_FRACTION, _MIN_DIVISIBLE_SIZE_FRACTION = 1 / 2, 1 / 8
# Smaller arrays stay in memory. An index has about 50, so they take under half of its limit.
_MIN_MAPPED_LIMIT_FRACTION = 1 / 128

logger = logging.getLogger(__name__)


class IndexedSet(NamedTuple):
    """The input of the method. The columns and the snapshot cache what reduces derive from them."""

    rows: Array
    columns: RecordColumns
    snapshot: RunSnapshot


class StreamIndex:
    """Holds the streams of one run, or of both runs of a comparison that needs their union.

    An index that exceeds `max_size_bytes` overflows if more partitions would shrink it. Otherwise
    its large append-only arrays move to mapped files, which `size_bytes` does not count.

    Hold `lock` across all methods and any use of `index`.
    """

    def __init__(
        self,
        fixed_kinds: Iterable[str],
        partition: int,
        partition_count: int,
        max_size_bytes: int,
        space: ScratchSpace,
        has_placeholders: bool = False,
    ) -> None:
        fixed_mask = build_fixed_mask(fixed_kinds)
        self._create_index = functools.partial(
            RunIndex, fixed_mask, partition, partition_count, has_placeholders
        )
        self._max_size_bytes = max_size_bytes
        self._space = space
        self._partition_count = partition_count
        self._last_order: tuple[object, RecordOrder] | None = None
        self.index = self._create_index()
        self.record_set: IndexedSet | None = None  # the last one; any thread may reset it
        self.reduced_copy_count = 0  # the `copy_count` at the last reduce with the run's options
        self.roster: RosterTracker | None = None  # after `load_roster`
        self.copy_count = 0  # of the records that were added, as a replica counts them
        self._overflow_copy_count = 0  # if positive, this many filled the index, which is now empty
        # Positive if the disk lacked this much space for the index's files. It is then empty.
        self.required_disk_bytes = 0
        self._disk_error = ""
        # Replaced and never mutated, so that a reader of an earlier snapshot can verify its files.
        self.array_files: dict[GrowingArray, ArrayFile] = {}
        self.is_spilled = False  # then the index is empty until `add_missing_batches`
        self.spill_file: SpillFile | None = None
        self.spilled_bytes = 0  # the `size_bytes` of the index in `spill_file`
        self.is_spill_current = False  # `spill_file` has every addition
        # Called in a thread after each chunk, with the projected `size_bytes`. It may raise.
        self.check_growth: Callable[[float], None] | None = None
        self.lock = asyncio.Lock()
        self._thread_lock = threading.Lock()  # among the parts of one addition
        self.created_at = self.used_at = time.monotonic()
        self.is_stream_open = True
        self.is_archived = False
        self.sealed_at = -math.inf
        self.is_standby = False  # only another reducer has needed the run
        self.is_baseline = False  # the second run of a comparison
        self.size_bytes = 0
        self._streams: defaultdict[str, _StreamCopies] = defaultdict(_StreamCopies)

    @property
    def has_overflowed(self) -> bool:
        return self._overflow_copy_count > 0

    @property
    def has_trials(self) -> bool:
        return self.index.table is not None and self.index.table.has_trials

    @property
    def memory_bytes(self) -> int:
        """`size_bytes`, and the sums that reduces have kept."""
        return self.size_bytes + self.index.kept_tables.size_bytes

    @property
    def mapped_bytes(self) -> int:
        return sum(array.size_bytes for array in self.array_files)

    async def add_missing_batches(self, reader: StreamReader, selection: Selection) -> None:
        """Index those batches of `selection` that the index lacks, and its placeholders.

        Raises:
            LimitExceededError: The index has overflowed, now or earlier.
            StorageFullError: The disk has lacked the space for its files, now or earlier.
        """
        self._require_capacity()
        if self.is_spilled:
            await asyncio.to_thread(self._load_spilled_index)
        if selection.has_placeholders:
            await self._add_part(reader, selection.select_roster())
        if not selection.others:
            await self._add_part(reader, selection)
            return
        # One part is indexed while others are copied. No thread may outlive the caller's lock.
        additions = (self._add_part(reader, part) for part in selection.parts)
        for error in filter(None, await asyncio.gather(*additions, return_exceptions=True)):
            raise error

    async def load_roster(self, reader: StreamReader, selection: Selection) -> None:
        """Set `roster`, after `add_missing_batches` of a selection that has one."""
        if self.roster is None:
            workers = await reader.read_roster_workers(selection)
            self.roster = await asyncio.to_thread(RosterTracker, workers)
            self.size_bytes = self._measure_size()

    def discard_sums(self) -> None:
        """Free what reduces have derived from the index. Needs no lock."""
        self.index.kept_tables.clear()
        self.record_set, self.reduced_copy_count = None, 0

    def spill_index(self) -> None:
        """Move the index to its spill file. If that fails, it is lost. Blocks."""
        try:
            if self.index.is_consistent:
                self._write_spill_file()
                self.spilled_bytes, self.is_spilled = self.size_bytes, True
                self._clear_index()
                return
        except OSError as error:
            logger.warning("cannot spill an index to %s: %s", self._space.directory, error)
        self._discard_index()

    def reserve_spill_file(self) -> None:
        """Write the spill file ahead of an eviction, or raise `StorageFullError`. Blocks."""
        try:
            self._write_spill_file()
        except OSError as error:
            self._fail_on_disk_error(error, self.size_bytes + self.mapped_bytes)

    def discard_if_damaged(self) -> None:
        """Have `add_missing_batches` rebuild the index if a mapped file is damaged. Blocks."""
        try:
            verify_files(self.array_files.values())
        except CorruptDataError as error:
            logger.warning("rebuilding an index: %s", error)
            self._discard_index()

    def _write_spill_file(self) -> None:
        if not self.is_spill_current:
            self.spill_file = self.spill_file or SpillFile(self._space)
            self.spill_file.store_state((self.index, self._streams), list(self.array_files))
            self.is_spill_current = True

    def _load_spilled_index(self) -> None:
        assert self.spill_file
        try:
            self.index, self._streams = self.spill_file.load_state()
        except (CorruptDataError, OSError) as error:
            logger.warning("rebuilding an index whose spill file is unreadable: %s", error)
            self._discard_index()
        self.is_spilled, self.size_bytes = False, self._measure_size()

    def _clear_index(self) -> None:
        self.index, self._last_order, self.size_bytes = self._create_index(), None, 0
        self.discard_sums()
        self.roster = None
        self._streams.clear()

    def _discard_index(self) -> None:
        self._clear_index()
        self.spill_file, self.array_files, self.copy_count = None, {}, 0
        self.is_spilled = self.is_spill_current = False

    def _measure_size(self) -> int:
        copies_bytes = sum(copies.size_bytes for copies in self._streams.values())
        order_bytes = self.index.row_count * _ORDER_BYTES
        roster_bytes = self.roster.size_bytes if self.roster else 0
        return self.index.size_bytes + copies_bytes + order_bytes + roster_bytes - self.mapped_bytes

    async def _add_part(self, reader: StreamReader, selection: Selection) -> None:
        stream = selection.stream
        copies = self._streams[stream.stream_id]
        if stream.state == "archived" and copies.batches and copies.final_numbers is None:
            await asyncio.to_thread(self._adopt_logged_copies, copies, stream.record_set_digest)
        if stream.is_final and copies.final_numbers is not None:
            return
        missing = subtract_batches(selection.batches, copies.batches)

        def add_files(files: StreamFiles) -> None:
            path = files.archive_path
            buffers = iterate_archive_batches(path) if path else files.iterate_batch_buffers()
            count = (
                read_archive_info(path).record_count if path else _get_record_counts(files).sum()
            )
            chunks: Generator[RecordChunk, None, None] = (
                chunk for buffer in buffers for chunk in iterate_chunks(buffer, has_batches=True)
            )
            if count >= _MIN_READ_AHEAD_RECORD_COUNT:
                chunks = _iterate_ahead(buffers)
            with self._thread_lock, closing(chunks):
                initial_count, self.is_spill_current = self.copy_count, False
                selected = _select_placeholders(chunks) if stream.kind == "roster" else chunks
                first_number = self.index.copy_rows.length
                try:
                    for chunk in selected:
                        self._add_chunk(initial_count + int(count), chunk)
                except AdmissionRequiredError:
                    self.copy_count = initial_count  # the next attempt adds all of them again
                    raise
                numbers = np.arange(first_number, self.index.copy_rows.length, dtype=np.uint32)
                if path or stream.kind == "roster":
                    copies.final_numbers = numbers
                else:
                    copies.add_copies(missing, files, numbers)

        if missing or stream.state == "archived":
            await reader.read_stream(selection, missing, add_files)

    def _adopt_logged_copies(self, copies: "_StreamCopies", digest: str | None) -> None:
        """Spare a stream that was indexed from the log a read of its archive."""
        with self._thread_lock:
            order = self.index.sort_records(self.index.copy_rows.values[copies.numbers.values])
        if order.digest == digest:
            copies.final_numbers = copies.numbers.values

    def get_record_set(self, order: RecordOrder) -> IndexedSet:
        """Return the previous call's value if that has the same records. Blocks."""
        item = self.record_set
        if item is None or not np.array_equal(item.rows, order.rows):
            item = self.record_set = None  # frees its memory first
            columns, snapshot = self.index.build_columns(order), self.take_snapshot(order)
            item = self.record_set = IndexedSet(order.rows, columns, snapshot)
            return item
        copies = self.index.select_copies(order)
        return item._replace(columns=dataclasses.replace(item.columns, copies=copies))

    def take_snapshot(self, order: RecordOrder) -> RunSnapshot:
        """The work in progress has as much of the budget as the indexes. Blocks."""
        return self.index.take_snapshot(order, self._max_size_bytes)

    def narrow_selection(self, selection: Selection, record_ids: set[bytes]) -> Selection:
        """Return `selection` with only the batches that hold `record_ids`, if known. Blocks."""
        order, id_type = self._get_order(selection), f"S{RECORD_ID_SIZE}"
        queried_ids = np.frombuffer(b"".join(record_ids), id_type)
        rows = order.rows[order.record_ids.view(id_type).ravel().searchsorted(queried_ids)]
        mask = np.isin(self.index.copy_rows.values, rows)
        first, *others = (
            replace(part, batches=self._streams[part.stream.stream_id].find_batches(part, mask))
            for part in selection.parts
        )
        return replace(first, others=tuple(others))

    def sort_records(self, selections: Sequence[Selection]) -> list[RecordOrder]:
        """Return exactly the records of each selection, and of several also their union. Blocks."""
        orders = list(map(self._get_order, selections))
        if len(orders) > 1:
            orders.append(self.index.sort_records(np.concatenate([item.rows for item in orders])))
        return orders

    def _get_order(self, selection: Selection) -> RecordOrder:
        """Return the selection's rows in record ID order. The last order is cached."""
        key = selection.compute_key(), [part.stream.record_set_digest for part in selection.parts]
        if self._last_order is None or self._last_order[0] != key:
            self._last_order = key, self._sort_selection(selection)
        return self._last_order[1]

    def _sort_selection(self, selection: Selection) -> RecordOrder:
        part_rows, sorters, order, copy_rows = [], [], None, self.index.copy_rows.values
        if selection.has_placeholders:
            roster = selection.select_roster()
            numbers, _ = self._streams[roster.stream.stream_id].select_copies(roster)
            part_rows.append(copy_rows.take(numbers))
            # An accepted loss of disks can leave a roster short, which would hide missing scores.
            count = np.count_nonzero(np.bincount(part_rows[0]))
            if count != selection.config.planned_entry_count:
                raise CorruptDataError(
                    f"the roster {roster.stream.stream_id!r} has {count} entries with tests, "
                    f"expected {selection.config.planned_entry_count}"
                )
        for part in selection.parts:
            stream, copies = part.stream, self._streams[part.stream.stream_id]
            numbers, sort_numbers = copies.select_copies(part)
            part_rows.append(copy_rows.take(numbers))
            sorters.append(sort_numbers)
            if stream.is_final and stream.record_set_digest is not None:
                order = self.index.sort_records(part_rows[-1])
                if order.digest != stream.record_set_digest:
                    raise CorruptDataError(
                        f"{stream.stream_id!r} has digest {order.digest}, not "
                        f"{stream.record_set_digest}"
                    )
                copies.final_numbers = numbers  # The log can also hold unacknowledged copies.
        if order is None or len(part_rows) > 1:
            order = self.index.sort_records(np.concatenate(part_rows))
        order.list_copies = lambda: np.hstack([sort(part) for part, sort in enumerate(sorters)])
        return order

    def _add_chunk(self, final_copy_count: int, chunk: RecordChunk) -> None:
        self._require_capacity()  # another part of the addition may have filled the index
        pause_for_urgent_work()
        factor = final_copy_count / max(1, self.copy_count)
        max_factor = self._max_size_bytes / max(1, self.size_bytes)
        EXPECTED_GROWTH_FACTOR.set(max(1, min(factor, max_factor)))  # in this job's context only
        try:
            rows = self.index.add_chunks([chunk])
            self.copy_count += len(rows)
            self.size_bytes = self._measure_size()
            self.enforce_size_limit([self])
            if self.check_growth:
                self.check_growth(self.size_bytes * max(1, final_copy_count / self.copy_count))
        except OSError as error:
            factor = FILE_GROWTH_FACTOR * max(1, final_copy_count / max(1, self.copy_count))
            self._fail_on_disk_error(error, factor * (self.size_bytes + self.mapped_bytes))

    def enforce_size_limit(self, entries: Sequence["StreamIndex"]) -> None:
        """If `entries`, which include this one, exceed the limit together, overflow or map arrays.

        Call it only from the thread that adds a chunk.
        """
        limit_bytes = self._max_size_bytes
        total_bytes = sum(entry.size_bytes + entry.mapped_bytes for entry in entries)
        if total_bytes > limit_bytes:
            divisible_bytes = sum(entry.index.divisible_bytes for entry in entries)
            if (
                self._partition_count < MAX_PARTITION_COUNT
                and divisible_bytes > _MIN_DIVISIBLE_LIMIT_FRACTION * limit_bytes
                and divisible_bytes > _MIN_DIVISIBLE_SIZE_FRACTION * total_bytes
            ):
                error = self._build_overflow_error(self.copy_count)
                if len(entries) == 1:  # an index of a comparison still serves its own run
                    self._overflow_copy_count = self.copy_count
                    self._discard_index()
                raise error
            self._map_large_arrays()
        for array, file in self.array_files.items():
            file.extend_checksum(array.values)

    def _map_large_arrays(self) -> None:
        min_bytes = _MIN_MAPPED_LIMIT_FRACTION * self._max_size_bytes
        for array in find_append_only_arrays(self.index):
            if array not in self.array_files and array.values.nbytes > min_bytes:
                array.move_to_file(file := ArrayFile(self._space))
                self.array_files = self.array_files | {array: file}
        self.size_bytes = self._measure_size()

    def _fail_on_disk_error(self, error: OSError, required_bytes: float) -> NoReturn:
        self._disk_error, self.required_disk_bytes = str(error), max(1, int(required_bytes))
        self._discard_index()
        raise self._build_disk_error() from None

    def _require_capacity(self) -> None:
        if self.has_overflowed:
            raise self._build_overflow_error(self._overflow_copy_count)
        if self.required_disk_bytes:
            raise self._build_disk_error()

    def _build_overflow_error(self, copy_count: int) -> LimitExceededError:
        """Return the error on which the root repeats the reduce with more partitions."""
        return LimitExceededError(
            f"{copy_count} records fill the {self._max_size_bytes} bytes that a partition may take",
            indexed_record_count=copy_count,
        )

    def _build_disk_error(self) -> StorageFullError:
        return StorageFullError(
            f"the run's index exceeds the memory budget of node {self._space.node_name!r}, which "
            f"cannot write about {self.required_disk_bytes} bytes of it to its data directory "
            f"({self._disk_error}); free or add disk space, or restart the node with a higher "
            "--memory-budget-gib"
        )


class _StreamCopies:
    """The number in the index of each stored copy of a stream's records."""

    def __init__(self) -> None:
        self.batches: BatchSet = {}
        self.final_numbers: Array | None = None  # of exactly the copies of a final stream
        self._origin_indexes: dict[bytes, int] = {}
        self._batch_numbers = GrowingArray(np.int64)
        self.numbers = GrowingArray(np.uint32)

    @property
    def size_bytes(self) -> int:
        return self._batch_numbers.size_bytes + self.numbers.size_bytes

    def add_copies(self, batches: BatchSet, files: StreamFiles, numbers: Array) -> None:
        """Note that `files`, which hold `batches`, were indexed as `numbers`."""
        record_counts = _get_record_counts(files)
        if record_counts.sum() != len(numbers):
            raise CorruptDataError(f"expected {record_counts.sum()} records, read {len(numbers)}")
        batch_numbers = np.concatenate([np.arange(*pair) for pair in self._number_ranges(batches)])
        self._batch_numbers.extend(np.repeat(batch_numbers, record_counts))
        self.numbers.extend(numbers)
        self.batches = unite_batches([self.batches, batches])

    def select_copies(self, selection: Selection) -> tuple[Array, Callable[[int], Array]]:
        """Return the selected numbers, and a function for `CopySet.list_numbers`.

        That function takes the index of this stream in its run.
        """
        logged_numbers, batch_numbers = self.numbers.values, self._batch_numbers.values
        if (numbers := self.final_numbers) is None or not selection.stream.is_final:
            bounds = np.sort(self._number_ranges(selection.batches), axis=None)
            is_selected = np.searchsorted(bounds, batch_numbers, "right") % 2 == 1
            numbers = np.compress(is_selected, logged_numbers)
        origins = list(self._origin_indexes)

        def sort_copies(stream_index: int) -> Array:
            rows = np.searchsorted(logged_numbers, numbers)
            if rows.max(initial=0) >= len(logged_numbers):  # An archive does not store origins.
                return np.array([numbers, np.full(len(numbers), -1)])
            indexes, sequence_numbers = np.divmod(batch_numbers[rows], 2**_SEQUENCE_BITS)
            ranks = np.argsort(sorted(range(len(origins)), key=origins.__getitem__))[indexes]
            is_restored = np.array([x.endswith(RESTORED_SUFFIX) for x in origins])[indexes]
            sources = np.where(is_restored, -1, ranks + (stream_index << 32))
            return np.array([numbers, sources])[:, np.lexsort((sequence_numbers, ranks))]

        return numbers, sort_copies

    def find_batches(self, selection: Selection, is_queried: Array) -> BatchSet:
        """Return the batches of `selection`, without the indexed ones that have no queried copy."""
        holding: BatchSet = {}
        origins = list(self._origin_indexes)
        numbers = self._batch_numbers.values[is_queried[self.numbers.values]]
        for number in np.unique(numbers).tolist():
            add_batch(holding, origins[number >> _SEQUENCE_BITS], number % 2**_SEQUENCE_BITS)
        return subtract_batches(selection.batches, subtract_batches(self.batches, holding))

    def _number_ranges(self, batches: BatchSet) -> list[tuple[int, int]]:
        ranges = []
        for origin, start, end in iterate_ranges(batches):
            origin_index = self._origin_indexes.setdefault(origin, len(self._origin_indexes))
            first_number = origin_index << _SEQUENCE_BITS
            ranges.append((first_number + start, first_number + end))
        return ranges


def _select_placeholders(chunks: Iterable[RecordChunk]) -> Iterator[RecordChunk]:
    """Omit the records of a roster that carry its worker IDs."""
    for chunk in chunks:
        if (is_placeholder := chunk.records[:, RETRY] == PLACEHOLDER_RETRY).any():
            records, record_ids = chunk.records[is_placeholder], chunk.record_ids[is_placeholder]
            yield dataclasses.replace(chunk, records=records, record_ids=record_ids)


def _iterate_ahead(buffers: Iterator[Buffer]) -> Generator[RecordChunk, None, None]:
    yield from KERNEL_THREADS.iterate_ahead(iterate_large_chunks(buffers))


def _get_record_counts(files: StreamFiles) -> Array:
    """Return the number of records in each extent."""
    return np.frombuffer(files.extent_table, "<u4")[_RECORD_COUNT_FIELD :: EXTENT.size // 4]
