"""The records of one call as request bodies of bounded size, which keep each worker together."""

import itertools
import re
import struct
import sys
import unicodedata
from collections import UserList, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set, ValuesView
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from typing import Annotated, Any, TypeAlias, TypeVar

import msgspec

from forkline.client.record_spool import EncodedRecord, RecordSpool
from forkline.errors import InvalidRecordError
from forkline.records import Record
from forkline.records.canonical import read_path
from forkline.records.encoding import deduplicate_records
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.validation import prefix_error
from forkline.records.verification import verify_record
from forkline.schema import NDJSON_TYPE

T = TypeVar("T")
RecordLike: TypeAlias = Record | Mapping[str, Any] | bytes  # the bytes of a stored record

MAX_BATCH_BYTES = 10**6  # below 1 MiB, which is the default body limit of nginx
# These can be iterated twice. Other collections, such as a progress bar, may wrap an iterator.
_CONTAINER_TYPES = (list, tuple, Set, deque, UserList, ValuesView)

_Finite = Annotated[float, msgspec.Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
_Score: TypeAlias = bool | int | _Finite
_Repeats: TypeAlias = _Score | list[_Score]


class _PlainRecord(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """The records that JSON represents exactly. The node validates their values.

    msgspec would silently encode NaN as null and bytes as base64, so anything else goes through
    `Record`, which converts it or names the field and value.
    """

    worker_id: str
    estimate: _Finite
    precision: _Finite
    sample_count: int
    evidence: list[str] | dict[str, list[str]]
    lineage: list[str] = []
    trial: str | None = None
    retry: int = 0
    metadata: dict[str, str | _Score | None] | None = None


class _PlainScoredRecord(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    worker_id: str
    scores: dict[str, _Repeats | dict[str, _Repeats]]
    tags: dict[str, dict[str, str]] | None = None
    estimate: _Finite | None = None
    precision: _Finite | None = None
    sample_count: int | None = None
    evidence: list[str] | dict[str, list[str]] | None = None
    lineage: list[str] = []
    trial: str | None = None
    retry: int = 0
    metadata: dict[str, str | _Score | None] | None = None


@dataclass(frozen=True)
class RequestBatch:
    """The body of one submission, and the number of records in it."""

    body: bytes
    record_count: int | None  # None: the body has not been parsed
    content_type: str = NDJSON_TYPE
    # For each of the caller's records, its index in `body`. None: `body` is in the caller's order.
    body_indexes: list[int] | None = None
    # The index of each of those records in the call. None: they follow those of earlier batches.
    input_indexes: list[int] | None = None
    # Set if one worker's records span several batches, which are then the parts of a transaction.
    split_worker_id: str | None = None
    is_last_part: bool = False
    is_barrier: bool = False  # It is sent only once all earlier requests have succeeded.

    def restore_order(self, items: list[T]) -> list[T]:
        """Return an item for each of the caller's records, given one for each of the body's."""
        indexes = self.body_indexes
        return items if indexes is None else [items[index] for index in indexes]


# Stands for a batch's worth of records that were read and not sent. Its consumer can do other work.
EMPTY_BATCH = RequestBatch(b"", 0)


class _WorkerFields(msgspec.Struct, gc=False):
    worker_id: str


_BODY_LOCATION_PATTERN = re.compile(r"^record index \d+ \((worker_id .*?)\)(?=: )")
_ENCODER = msgspec.json.Encoder()
_WORKER_DECODER = msgspec.json.Decoder(_WorkerFields)


def encode_json(record: RecordLike) -> bytes:
    """Return `record` as one line of JSON, without the newline."""
    if isinstance(record, bytes):
        verify_record(record)
        record = Record.from_stored(record)
    if not isinstance(record, Record):
        try:
            if _has_ordered_lineage(record):
                plain_type = _PlainScoredRecord if "scores" in record else _PlainRecord
                return _ENCODER.encode(msgspec.convert(record, plain_type))
        except (ValueError, TypeError, OverflowError):
            pass
        record = Record.from_dict(record)
    return _ENCODER.encode(record.to_dict())


def _has_ordered_lineage(record: object) -> bool:
    # msgspec.convert would turn a set into a list of arbitrary order.
    return isinstance(record, dict) and isinstance(record.get("lineage", ()), list | tuple)


def encode_batches(records: Iterable[RecordLike]) -> Iterator[RequestBatch]:
    """Encode each record as soon as `records` yields it, so the caller may reuse the object."""
    if isinstance(records, Record | Mapping | str | bytes):
        raise InvalidRecordError(
            f"records must be an iterable of records, got one {type(records).__name__}"
        )
    if not _is_iterable(records):
        raise InvalidRecordError(f"records must be an iterable of records, got {records!r:.100}")
    # A `Partial`, a file or an array waits for no worker, so it is grouped, in a single iteration.
    is_finite = getattr(records, "is_finite", False) is True or hasattr(records, "__array__")
    is_container = isinstance(records, _CONTAINER_TYPES)
    is_interleaved = is_finite or (is_container and _has_interleaved_workers(records))
    return _pack_call(_encode_records(records), is_interleaved)


def _is_iterable(value: object) -> bool:
    """Unlike `iter`, this runs no code of the caller."""
    is_scalar_array = getattr(value, "shape", None) == ()
    return (isinstance(value, Iterable) or hasattr(value, "__getitem__")) and not is_scalar_array


def join_lines(lines: Iterable[bytes]) -> Iterator[RequestBatch]:
    """Like `encode_batches`, for records that are lines of JSON."""
    return _pack_call(itertools.starmap(_describe_line, enumerate(lines)), is_interleaved=False)


def join_spooled_records(spool: RecordSpool) -> Iterator[RequestBatch]:
    """Return the batches of all records of `spool`."""
    return _BatchPacker(is_reordered=True).pack_all(spool.iterate_records(spool.rows_by_worker))


def describe_stored_record(input_index: int, stored: bytes) -> EncodedRecord:
    return EncodedRecord(input_index, read_path(stored)[-1], stored, False)


def _describe_line(input_index: int, line: bytes) -> EncodedRecord:
    worker_id = unicodedata.normalize("NFC", _WORKER_DECODER.decode(line).worker_id)
    return EncodedRecord(input_index, worker_id, line, True)


def _encode_records(records: Iterable[RecordLike]) -> Iterator[EncodedRecord]:
    """Keep `Record` objects in the encoding that they hold, until the first mapping appears."""
    is_json = False
    for index, record in enumerate(records):
        if isinstance(record, Record) and not is_json:
            yield describe_stored_record(index, record.to_stored())
            continue
        is_json = True
        try:
            line = encode_json(record)
        except InvalidRecordError as error:
            raise _add_index(error, index) from None
        yield _describe_line(index, line)


def _has_interleaved_workers(records: Iterable[RecordLike]) -> bool:
    """Return whether another worker's record lies between two records of a worker."""
    worker_ids = [key for key, _ in itertools.groupby(filter(None, map(_find_worker_id, records)))]
    return len(set(worker_ids)) < len(worker_ids)


def _find_worker_id(record: object) -> str | None:
    """Return None for an invalid record, which its encoding reports."""
    if isinstance(record, Mapping):
        worker_id = record.get("worker_id")
        return unicodedata.normalize("NFC", worker_id) if isinstance(worker_id, str) else None
    if isinstance(record, Record | bytes):
        with suppress(ValueError, struct.error):
            return read_path(record.to_stored() if isinstance(record, Record) else record)[-1]
    return None


def build_partial_batch(stored_records: list[bytes]) -> RequestBatch:
    """Return an encoded Partial, which is half the size of JSON, and is sorted and distinct."""
    distinct = deduplicate_records(stored_records)
    indexes_by_id = {stored[:RECORD_ID_SIZE]: index for index, stored in enumerate(distinct)}
    indexes = [indexes_by_id[stored[:RECORD_ID_SIZE]] for stored in stored_records]
    return RequestBatch(encode_partial(distinct), len(distinct), PARTIAL_MEDIA_TYPE, indexes)


def _pack_call(records: Iterator[EncodedRecord], is_interleaved: bool) -> Iterator[RequestBatch]:
    """Yield batches that give each worker one request or one transaction.

    Unless `is_interleaved`, a worker is taken to end where the next begins, so that batches leave
    before `records` ends. Once a worker recurs, all remaining records are grouped first.
    """
    packer, previous_id, seen_ids = _BatchPacker(is_interleaved), None, set[str]()
    for record in () if is_interleaved else records:
        if record.worker_id != previous_id:
            if record.worker_id in seen_ids:
                unsent = packer.withdraw_records()
                seen_ids -= {item.worker_id for item in unsent}
                records = itertools.chain(unsent, [record], records)
                break
            seen_ids.add(previous_id := record.worker_id)
        yield from packer.add_record(record)
    if packer.is_reordered:
        yield from _pack_grouped(records, packer, seen_ids)
    else:
        yield from packer.pack_all(())


def _pack_grouped(
    records: Iterable[EncodedRecord], packer: "_BatchPacker", sent_ids: set[str]
) -> Iterator[RequestBatch]:
    """Consume `records`, then yield their batches. Earlier batches have the workers `sent_ids`."""
    with closing(RecordSpool()) as spool:
        size = 0
        for record in records:
            spool.add_record(record)
            if (size := size + len(record.content)) > MAX_BATCH_BYTES:
                size = 0
                yield EMPTY_BATCH
        # At least one worker has not reported. While it is withheld, `auto_seal` cannot take the
        # first records of the other workers without their remaining ones.
        reported_ids = [worker_id for worker_id in spool.rows_by_worker if worker_id in sent_ids]
        other_ids = [worker_id for worker_id in spool.rows_by_worker if worker_id not in sent_ids]
        yield from _BatchPacker(is_reordered=True).pack_all(_read_workers(spool, reported_ids))
        batches = packer.pack_all(_read_workers(spool, other_ids))
        if first_batch := next(batches, None):
            yield replace(first_batch, is_barrier=bool(reported_ids))
        yield from batches


def _read_workers(spool: RecordSpool, worker_ids: list[str]) -> Iterator[EncodedRecord]:
    """Yield their records in one encoding. A worker with both would need a transaction."""
    has_json = spool.has_json_records()
    for record in spool.iterate_records(worker_ids):
        if has_json and not record.is_json:
            yield record._replace(content=encode_json(record.content), is_json=True)
        else:
            yield record


class _BatchPacker:
    """Packs records that arrive grouped by worker. A batch has whole workers, or a part of one."""

    def __init__(self, is_reordered: bool) -> None:
        self.is_reordered = is_reordered  # The records do not arrive in the caller's order.
        self._records: list[EncodedRecord] = []  # of the next batch
        self._size = 0
        self._worker_start = 0  # the index in `_records` at which the last worker starts
        self._is_worker_split = False  # `_records` continue the worker of the previous batch

    def add_record(self, record: EncodedRecord) -> Sequence[RequestBatch]:
        """Return the batches that end before `record`."""
        batches = []
        if self._records and record.worker_id != self._records[-1].worker_id:
            if self._is_worker_split:
                batches.append(self._take_batch(len(self._records), has_next_part=False))
            self._worker_start = len(self._records)
        while self._records and (
            self._size + len(record.content) > MAX_BATCH_BYTES
            or record.is_json != self._records[0].is_json
        ):
            count = self._worker_start or len(self._records)
            batches.append(self._take_batch(count, has_next_part=not self._worker_start))
        self._records.append(record)
        self._size += len(record.content)
        return batches

    def pack_all(self, records: Iterable[EncodedRecord]) -> Iterator[RequestBatch]:
        """Add the last `records`, and yield all remaining batches."""
        for record in records:
            yield from self.add_record(record)
        if self._records:
            yield self._take_batch(len(self._records), has_next_part=False)

    def withdraw_records(self) -> list[EncodedRecord]:
        """Remove the records of the next batch, so that the caller can add them in a new order."""
        records, self._records, self._size, self._worker_start = self._records, [], 0, 0
        self.is_reordered = True
        return records

    def _take_batch(self, count: int, *, has_next_part: bool) -> RequestBatch:
        records, self._records = self._records[:count], self._records[count:]
        contents = [record.content for record in records]
        is_part = self._is_worker_split or has_next_part
        self._size -= sum(map(len, contents))
        self._worker_start, self._is_worker_split = 0, has_next_part
        if records[0].is_json:
            batch = RequestBatch(b"\n".join(contents), count)
        else:
            batch = build_partial_batch(contents)
        return replace(
            batch,
            input_indexes=[item.input_index for item in records] if self.is_reordered else None,
            split_worker_id=records[0].worker_id if is_part else None,
            is_last_part=is_part and not has_next_part,
        )


def group_by_size(items: Iterable[bytes], max_size: int) -> Iterator[list[bytes]]:
    """Yield consecutive groups of at most `max_size` bytes, or of one larger item."""
    group: list[bytes] = []
    size = 0
    for item in items:
        if group and size + len(item) > max_size:
            yield group
            group, size = [], 0
        group.append(item)
        size += len(item)
    if group:
        yield group


def locate_invalid_record(
    error: InvalidRecordError, batch: RequestBatch, input_indexes: Sequence[int]
) -> InvalidRecordError:
    """Restate a node's rejection of `batch` with the record's index in the caller's sequence."""
    lines = batch.body.splitlines() if batch.content_type == NDJSON_TYPE else []
    for offset, line in enumerate(lines):
        try:
            Record.from_dict(msgspec.json.decode(line))
        except InvalidRecordError as local_error:
            return _add_index(local_error, input_indexes[offset])
        except msgspec.DecodeError:
            break
    offset = error.details.get("index", 0)
    index = input_indexes[batch.body_indexes.index(offset) if batch.body_indexes else offset]
    cause = _BODY_LOCATION_PATTERN.sub(r"\1", str(error))
    return _add_index(type(error)(cause, **error.details), index)


def _add_index(error: InvalidRecordError, index: int) -> InvalidRecordError:
    return prefix_error(error, f"record {index}", index=index)
