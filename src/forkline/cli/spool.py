"""Holds validated records in a temporary file until they are sent."""

import contextlib
import tempfile
from collections.abc import Iterable, Iterator

from forkline.client.batches import RequestBatch, read_worker_id
from forkline.client.worker_spool import WorkerSpool
from forkline.errors import InvalidRecordError

MAX_MEMORY_BYTES = 2**29


@contextlib.contextmanager
def spool_records(
    stored_records: Iterable[bytes], may_count_workers: bool = True
) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides. With
    `may_count_workers`, a worker's records follow its first one, so that they can share a request.
    """
    with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as file:
        spool = WorkerSpool(file)
        for stored in stored_records:
            worker_id = read_worker_id(stored, is_json=False) if may_count_workers else ""
            spool.add_record(stored, worker_id, is_json=False)
        try:
            yield len(spool), spool.build_batches()
        except InvalidRecordError as error:
            raise spool.restore_index(error) from None
