"""Holds encoded records in a temporary file, and returns those of each worker together."""

import itertools
from array import array
from collections.abc import Iterator
from typing import IO

from forkline.client import batches
from forkline.client.batches import RequestBatch
from forkline.errors import InvalidRecordError


class WorkerSpool:
    """A worker's records follow its first one. An *index* is a position in the caller's order."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._offsets = array("q", [0])
        self._json_flags = bytearray()
        self._worker_numbers = array("q")
        self._numbers_by_worker: dict[str, int] = {}
        self._order: list[int] = []
        self._min_indexes = array("q", [0])  # of each suffix of `_order`, the shortest first

    def __len__(self) -> int:
        return len(self._json_flags)

    def add_record(self, encoded: bytes, worker_id: str, *, is_json: bool) -> None:
        numbers = self._numbers_by_worker
        self._worker_numbers.append(numbers.setdefault(worker_id, len(numbers)))
        self._offsets.append(self._offsets[-1] + self._file.write(encoded))
        self._json_flags.append(is_json)

    def build_batches(self) -> Iterator[RequestBatch]:
        """Return all records in batches. No record can be added afterwards."""
        self._numbers_by_worker.clear()
        self._order = order = sorted(range(len(self)), key=self._worker_numbers.__getitem__)
        min_indexes = itertools.accumulate(reversed(order), min, initial=len(self))
        self._min_indexes = array("q", min_indexes)
        if any(self._json_flags):
            return batches.join_lines(map(self._read_line, order))
        return batches.join_stored_records(map(self._read_record, order), batches.MAX_BATCH_BYTES)

    def count_leading_records(self, sent_count: int) -> int:
        """Return the lowest index that is not among the first `sent_count` records sent."""
        return self._min_indexes[-1 - sent_count]

    def restore_order(self, record_ids: list[str]) -> list[str]:
        """Return `record_ids`, which are those of all batches, in the caller's order."""
        return [record_id for _, record_id in sorted(zip(self._order, record_ids, strict=True))]

    def restore_index(self, error: InvalidRecordError) -> InvalidRecordError:
        """Restate an error about a record of the batches with that record's index."""
        if "index" not in error.details:
            return error
        index, cause = self._order[error.details["index"]], str(error).partition(": ")[2]
        return type(error)(f"record {index}: {cause}", **error.details | {"index": index})

    def _read_record(self, index: int) -> bytes:
        self._file.seek(self._offsets[index])
        return self._file.read(self._offsets[index + 1] - self._offsets[index])

    def _read_line(self, index: int) -> bytes:
        encoded = self._read_record(index)
        return encoded if self._json_flags[index] else batches.convert_to_json(encoded)
