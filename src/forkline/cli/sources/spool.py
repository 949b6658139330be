"""Holds validated records in a temporary file until they are sent."""

import contextlib
from collections.abc import Iterable, Iterator

from forkline.client.batches import RequestBatch, describe_stored_record, join_spooled_records
from forkline.client.record_spool import RecordSpool

_CHECKED_BATCH_BYTES = 2**20


def check_run_constraints(
    stored_records: Iterable[bytes], score_range: object, require_scores: bool, metric: str | None
) -> Iterator[bytes]:
    """Yield `stored_records`, and raise the error that a run with these options gives for one."""
    if not (score_range or require_scores):
        yield from stored_records
        return
    from forkline.records.score_policy import ScorePolicy  # loads Numba

    policy, batch, size = ScorePolicy(score_range, require_scores, metric), [], 0
    first_index = 0
    for stored in stored_records:
        batch.append(stored)
        if (size := size + len(stored)) >= _CHECKED_BATCH_BYTES:
            policy.check_records(batch, first_index)
            first_index, batch, size = first_index + len(batch), [], 0
        yield stored
    policy.check_records(batch, first_index)


@contextlib.contextmanager
def spool_records(stored_records: Iterable[bytes]) -> Iterator[tuple[int, Iterator[RequestBatch]]]:
    """Consume `stored_records`, then yield their count and an iterator of batches.

    The batches are encoded Partials: half the size of JSON, and cheaper on both sides.
    """
    with contextlib.closing(RecordSpool()) as spool:
        for index, stored in enumerate(stored_records):
            spool.add_record(describe_stored_record(index, stored))
        yield len(spool), join_spooled_records(spool)
