"""Holds validated records in a temporary file until they are sent."""

import contextlib
from collections.abc import Iterable, Iterator

from forkline.client.batches import RequestBatch, describe_stored_record, join_spooled_records
from forkline.client.record_spool import RecordSpool


@contextlib.contextmanager
def spool_records(stored_records: Iterable[bytes]) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides.
    """
    with contextlib.closing(RecordSpool()) as spool:
        for index, stored in enumerate(stored_records):
            spool.add_record(describe_stored_record(index, stored))
        yield len(spool), join_spooled_records(spool)
