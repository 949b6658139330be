"""Holds validated records in a temporary file until they are sent."""

import contextlib
import tempfile
from collections.abc import Iterable, Iterator
from itertools import groupby

from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, group_by_size
from forkline.records import Record, record_limits
from forkline.records.encoding import deduplicate_records
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial

MAX_MEMORY_BYTES = 2**29


def _group_records(stored_records: Iterable[bytes]) -> Iterator[list[bytes]]:
    """Yield the records of each request.

    A worker's large records may be the parts of one table. They share a request, because
    `auto_seal` takes the first record of a worker for all of them.
    """

    def get_large_record_worker(stored: bytes) -> str | None:
        return Record.from_stored(stored).worker_id if len(stored) > MAX_BATCH_BYTES // 4 else None

    for worker_id, records in groupby(stored_records, get_large_record_worker):
        max_size = record_limits.MAX_BODY_SIZE // 2 if worker_id else MAX_BATCH_BYTES
        yield from group_by_size(records, max_size)


@contextlib.contextmanager
def spool_records(stored_records: Iterable[bytes]) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides.
    """
    with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as file:
        sizes_and_counts = []
        for group in _group_records(stored_records):
            distinct = deduplicate_records(group)
            sizes_and_counts.append((file.write(encode_partial(distinct)), len(distinct)))
        file.seek(0)
        yield (
            sum(count for _, count in sizes_and_counts),
            (
                RequestBatch(file.read(size), count, PARTIAL_MEDIA_TYPE)
                for size, count in sizes_and_counts
            ),
        )
