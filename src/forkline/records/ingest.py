"""Conversion of untrusted input to stored records: request bodies, Partials and mappings.

The kernels load on first use. Without Numba, everything but JSON bodies works in pure Python.
"""

import functools
import importlib.util
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import Any, TypeAlias

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import record_limits
from forkline.records.canonical import encode_fields
from forkline.records.encoding import Buffer
from forkline.records.formats.partial_format import PARTIAL_MAGIC, split_partial
from forkline.records.record import Record
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.slow_calls import SlowCall, make_call
from forkline.records.validation import check_limit, prefix_error
from forkline.records.verification import verify_record

RecordLike: TypeAlias = Record | Mapping[str, Any] | bytes

# `iterate_body` ends a slice at either limit, which is well under 1 ms for SHA-256 IDs.
_SLICE_RECORD_COUNT = 32
_SLICE_SIZE = 128 * 2**10
_GROUP_LENGTH = 16  # records whose IDs one call hashes in vector lanes


_HAS_NUMBA = importlib.util.find_spec("numba") is not None


@functools.cache
def _load_shortcuts() -> Any:
    return importlib.import_module("forkline.records.shortcuts")


def parse_body(body: bytes) -> list[bytes]:
    """Return the stored records, in order, of a JSON record, an array, NDJSON or a Partial.

    The format is recognized from `body`, not from the Content-Type header: curl and urllib label
    any body as a form by default.

    Raises:
        InvalidRecordError: A record is invalid. The details name its `index` and `field`.
        LimitExceededError: The body or a record is past a limit.
    """
    # Most requests hold one valid record, and need no parser state.
    if len(body) <= _SLICE_SIZE and body[:1] == b"{":
        parsed: tuple[list[bytes], int] = _load_shortcuts().parse_ordinary_records(
            body, 0, is_in_array=False
        )
        records, end = parsed
        if records and not body[end:].strip(b" \t\r\n"):
            return records
    return [stored for step in iterate_body(body) if isinstance(step, list) for stored in step]


def iterate_body(body: bytes) -> Iterator[list[bytes] | SlowCall]:
    """Yield the records of `parse_body` in slices, between which an event loop can run.

    A step that would block the loop for long is yielded first, as a `SlowCall`.
    """
    check_limit("body", len(body), record_limits.MAX_BODY_SIZE, "bytes")
    records: list[bytes] = []
    record_count = stored_size = slice_start = 0
    parser = _load_shortcuts().RecordParser([body])
    for stored in (
        _verify_partial(body) if body.startswith(PARTIAL_MAGIC) else parser.iterate_steps()
    ):
        if isinstance(stored, SlowCall):
            yield stored
            continue
        if record_count == record_limits.MAX_RECORDS_PER_BODY:
            raise LimitExceededError(f"body has more than {record_count} records", field="body")
        record_count += 1
        records.append(stored)
        # A short ID grows when it is stored, because it also gets a 32-byte key.
        stored_size += len(stored)
        check_limit("body", stored_size, record_limits.MAX_BODY_SIZE, "bytes of stored records")
        position = max(parser.offset, stored_size)
        if len(records) == _SLICE_RECORD_COUNT or position - slice_start >= _SLICE_SIZE:
            yield records
            records, slice_start = [], position
    if records:
        yield records
    elif not body or body.isspace():
        raise InvalidRecordError("the body is empty; expected a record, an array or NDJSON")


def _count_ordinary(records: list[bytes]) -> int:
    return int(_load_shortcuts().count_ordinary_records(records)) if _HAS_NUMBA else 0


def _classify_records(records: Iterable[bytes]) -> Iterator[tuple[bytes, bool]]:
    """Yield each record, and whether the kernels verified it. They hash several at a time."""
    iterator = iter(records)
    while group := list(islice(iterator, _GROUP_LENGTH)):
        count = _count_ordinary(group) if sum(map(len, group)) <= 2 * _SLICE_SIZE else 0
        for index, stored in enumerate(group):
            yield stored, index < count or _count_ordinary([stored]) == 1


def iterate_partial(data: Buffer) -> Iterator[bytes]:
    """Yield the stored records of an untrusted Partial, each validated and hashed again.

    Raises:
        InvalidRecordError: `data` is not exactly what `encode_partial` returns for valid records.
    """
    return (step for step in _verify_partial(data) if isinstance(step, bytes))


def _verify_partial(data: Buffer) -> Iterator[bytes | SlowCall]:
    previous_id = b""
    for index, (stored, is_verified) in enumerate(_classify_records(split_partial(data))):
        try:
            if not is_verified:
                yield from make_call(verify_record, stored)
            if stored[:RECORD_ID_SIZE] <= previous_id:
                raise InvalidRecordError("a Partial's records must be in ascending record ID order")
        except InvalidRecordError as error:
            raise prefix_error(error, f"record index {index}", index=index) from None
        previous_id = stored[:RECORD_ID_SIZE]
        yield stored


def decode_partial(data: Buffer) -> list[bytes]:
    """Return the records of `iterate_partial`."""
    return list(iterate_partial(data))


def encode_mapping(fields: Mapping[str, Any]) -> bytes:
    """Return `canonical.encode_fields(fields)`, faster once the kernels are loaded."""
    stored = _load_shortcuts().encode_ordinary_fields(fields) if _HAS_NUMBA else None
    return stored or encode_fields(fields)


class ValidRecords(Iterator[bytes]):
    """Stored records that this process has encoded or verified, and need not verify again."""

    def __init__(self, records: Iterator[bytes], *, is_finite: bool = False) -> None:
        self._records = records
        self.is_finite = is_finite  # `submit_many` then groups all by worker before it sends any

    def __next__(self) -> bytes:
        return next(self._records)


def iterate_encoded_records(records: Iterable[RecordLike]) -> Iterator[bytes]:
    """Yield the stored form of each record. A record given as stored bytes is verified.

    Raises:
        InvalidRecordError: A record is invalid. The details name its `index` and `field`.
    """
    if isinstance(records, Record | Mapping | str | bytes) or not isinstance(records, Iterable):
        raise InvalidRecordError(
            f"records must be an iterable of records, got {type(records).__name__}"
        )
    if isinstance(records, ValidRecords):
        yield from records
    for index, record in enumerate(records):
        try:
            if isinstance(record, Record):
                stored = record.to_stored()
            elif isinstance(record, bytes):
                if not _count_ordinary([record]):
                    verify_record(record)
                stored = record
            else:
                stored = encode_mapping(record)
        except InvalidRecordError as error:
            raise prefix_error(error, f"record index {index}", index=index) from None
        yield stored


def encode_records(records: Iterable[RecordLike]) -> list[bytes]:
    """Return the records of `iterate_encoded_records`."""
    return list(iterate_encoded_records(records))
