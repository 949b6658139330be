"""A run's roster, the worker IDs that it expects, as stored records.

Each record carries a slice of the sorted IDs as its lineage. A roster is therefore an ordinary
stream: it is replicated, repaired, archived and deleted by the code that does so for any other.
"""

import hashlib
import heapq
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.records import canonical
from forkline.records.encoding import Buffer, iterate_record_views
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.validation import validate_names

# Both are part of the stored format, because the digest depends on them.
_IDS_PER_RECORD = 256
_FIXED_FIELDS = {
    "worker_id": "roster",
    "estimate": 0.0,
    "precision": 1.0,
    "sample_count": 1,
    "evidence": ["roster"],
}
# One sort holds the GIL until it ends, so a thread sorts this many IDs at a time.
_SORTED_SLICE_LENGTH = 4096


class EncodedRoster(NamedTuple):
    records: list[bytes]
    worker_count: int
    digest: str  # the same for every order and repetition of the IDs


def encode_roster(worker_ids: Sequence[object]) -> EncodedRoster:
    """Return the stored form of the distinct `worker_ids`, normalized as in a record.

    Raises:
        InvalidRequestError: An element is not a valid worker ID.
    """
    try:
        names = validate_names("roster", worker_ids)
    except InvalidRecordError as error:
        raise InvalidRequestError(str(error), **error.details) from None
    merged = heapq.merge(*map(sorted, _split_list(names, _SORTED_SLICE_LENGTH)))
    distinct = [name for name, _ in itertools.groupby(merged)]
    records = [
        canonical.encode_fields(_FIXED_FIELDS | {"lineage": names})
        for names in _split_list(distinct, _IDS_PER_RECORD)
    ]
    digest = hashlib.sha256(b"".join(stored[:RECORD_ID_SIZE] for stored in records))
    return EncodedRoster(records, len(distinct), digest.hexdigest())


def count_roster_records(worker_count: int) -> int:
    """Return how many records `encode_roster` makes of `worker_count` distinct IDs."""
    return len(range(0, worker_count, _IDS_PER_RECORD))


def decode_roster(buffers: Iterable[Buffer]) -> list[str]:
    """Return the sorted worker IDs of a roster's records, which may come in any order or twice."""
    slices = {path[0]: path[:-1] for _, path in iterate_paths(buffers)}
    return [name for first_name in sorted(slices) for name in slices[first_name]]


def iterate_paths(buffers: Iterable[Buffer]) -> Iterator[tuple[bytes, list[str]]]:
    """Yield the ID of each stored record, and its lineage followed by its worker ID."""
    for buffer in buffers:
        for stored in iterate_record_views(buffer):
            yield bytes(stored[:RECORD_ID_SIZE]), canonical.read_path(stored)


def _split_list(names: list[str], length: int) -> Iterator[list[str]]:
    return (names[start : start + length] for start in range(0, len(names), length))
