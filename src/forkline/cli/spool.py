"""Holds validated records in a temporary file until they are sent."""

import contextlib
import tempfile
from array import array
from collections.abc import Iterable, Iterator

from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, join_stored_records
from forkline.errors import InvalidRecordError
from forkline.records import Record

MAX_MEMORY_BYTES = 2**29


@contextlib.contextmanager
def spool_records(
    stored_records: Iterable[bytes], may_auto_seal: bool = True
) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides. With
    `may_auto_seal`, a worker's records follow its first one, so that they can share a request.
    """
    with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as file:
        offsets, worker_indexes = array("q", [0]), array("q")
        indexes_by_worker: dict[str, int] = {}
        for stored in stored_records:
            worker_id = Record.from_stored(stored).worker_id if may_auto_seal else ""
            worker_indexes.append(indexes_by_worker.setdefault(worker_id, len(indexes_by_worker)))
            offsets.append(offsets[-1] + file.write(stored))
        indexes_by_worker.clear()
        order = sorted(range(len(worker_indexes)), key=worker_indexes.__getitem__)

        def read_record(index: int) -> bytes:
            file.seek(offsets[index])
            return file.read(offsets[index + 1] - offsets[index])

        try:
            yield len(order), join_stored_records(map(read_record, order), MAX_BATCH_BYTES)
        except InvalidRecordError as error:
            if "index" not in error.details:
                raise
            index, cause = order[error.details["index"]], str(error).partition(": ")[2]
            raise type(error)(
                f"record {index}: {cause}", **error.details | {"index": index}
            ) from None
