"""Holds encoded records in a temporary file, and returns them grouped by worker."""

import contextlib
import tempfile
from array import array
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from forkline.errors import ForklineError

MAX_MEMORY_BYTES = 2**28  # of one spool; a larger one moves to the disk


class EncodedRecord(NamedTuple):
    input_index: int
    worker_id: str
    content: bytes
    is_json: bool  # False: `content` is a stored record


def build_spool_error(error: OSError) -> ForklineError:
    """Return the error for a temporary file that cannot be created, written or read."""
    return ForklineError(f"cannot keep records in a temporary file: {error}; check TMPDIR")


class ByteSpool:
    """A list of byte strings that can exceed the memory. Close it after use."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115
        self._offsets = array("q", [0])

    def append(self, content: bytes) -> None:
        """Add an item. No append may follow a `read`."""
        try:
            self._offsets.append(self._offsets[-1] + self._file.write(content))
        except OSError as error:
            raise build_spool_error(error) from error

    def read(self, index: int) -> bytes:
        try:
            self._file.seek(self._offsets[index])
            return self._file.read(self._offsets[index + 1] - self._offsets[index])
        except OSError as error:
            raise build_spool_error(error) from error

    @property
    def size(self) -> int:
        return self._offsets[-1]

    def close(self) -> None:
        with contextlib.suppress(OSError):  # It flushes bytes that nothing will read.
            self._file.close()


class RecordSpool:
    """The records of one call. Close it after use."""

    def __init__(self) -> None:
        self.rows_by_worker: dict[str, list[int]] = {}  # in the order of their first records
        self._contents = ByteSpool()
        self._input_indexes = array("q")
        self._json_flags = bytearray()
        self.close = self._contents.close

    def __len__(self) -> int:
        return len(self._input_indexes)

    def add_record(self, record: EncodedRecord) -> None:
        self.rows_by_worker.setdefault(record.worker_id, []).append(len(self))
        self._contents.append(record.content)
        self._input_indexes.append(record.input_index)
        self._json_flags.append(record.is_json)

    def has_json_records(self) -> bool:
        return any(self._json_flags)

    def iterate_records(self, worker_ids: Iterable[str]) -> Iterator[EncodedRecord]:
        """Yield the records of one worker after another, each in the order of their addition."""
        for worker_id in worker_ids:
            for row in self.rows_by_worker[worker_id]:
                content, is_json = self._contents.read(row), bool(self._json_flags[row])
                yield EncodedRecord(self._input_indexes[row], worker_id, content, is_json)
