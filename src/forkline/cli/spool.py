"""Holds validated records in a temporary file until they are sent."""

import contextlib
import tempfile
from collections.abc import Iterable, Iterator

from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, group_by_size
from forkline.records.encoding import deduplicate_records
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial

MAX_MEMORY_BYTES = 2**29


@contextlib.contextmanager
def spool_records(stored_records: Iterable[bytes]) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides.
    """
    with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as file:
        sizes_and_counts = []
        for group in group_by_size(stored_records, MAX_BATCH_BYTES):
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
