"""Records as request bodies of bounded size, and the window of those in flight to one run."""

import asyncio
import itertools
import re
import sys
import time
import unicodedata
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Annotated, Any, NamedTuple, TypeAlias, TypeVar

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError, RunSealedError
from forkline.records import Record
from forkline.records.canonical import read_path
from forkline.records.encoding import deduplicate_records
from forkline.records.formats.partial_format import (
    PARTIAL_MEDIA_TYPE,
    encode_partial,
    split_partial,
)
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.record_limits import MAX_BODY_SIZE, MAX_RECORDS_PER_BODY
from forkline.records.validation import prefix_error
from forkline.records.verification import verify_record
from forkline.schema import NDJSON_TYPE

T = TypeVar("T")
RecordLike: TypeAlias = Record | Mapping[str, Any] | bytes  # the bytes of a stored record

MAX_BATCH_BYTES = 10**6  # below 1 MiB, which is the default body limit of nginx
# Of the request that has all records of one worker. Stored records can be several times their JSON,
# so more JSON than this is converted to a Partial, whose size is known.
MAX_JOINED_PARTIAL_BYTES = MAX_BODY_SIZE // 2
MAX_JOINED_JSON_BYTES = MAX_BODY_SIZE // 8
DEFAULT_CONCURRENCY = 12
# A batch that takes longer halves the window, so a slow uplink or a busy cluster does not push
# batches past their deadline.
TARGET_LATENCY_SECONDS = 1.0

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
    # It has a worker of an earlier batch, or the next batch may start with one that is not new.
    is_continued: bool = False
    newest_worker_id: str | None = None  # the last new worker in this batch or an earlier one

    def restore_order(self, items: list[T]) -> list[T]:
        """Return an item for each of the caller's records, given one for each of the body's."""
        indexes = self.body_indexes
        return items if indexes is None else [items[index] for index in indexes]


class _EncodedRecord(NamedTuple):
    input_index: int
    content: bytes
    is_json: bool  # False: `content` is a stored record


class _SeenWorkers:
    """The workers in the batches of one call so far."""

    def __init__(self) -> None:
        self._worker_ids: dict[str, None] = {}  # in the order of their first records

    def annotate_batch(
        self, batch: RequestBatch, worker_ids: Sequence[str], next_worker_id: str | None
    ) -> RequestBatch:
        """Add the `worker_ids` of `batch`. Return it with `is_continued` and `newest_worker_id`."""
        has_earlier_worker = not self._worker_ids.keys().isdisjoint(worker_ids)
        self._worker_ids.update(dict.fromkeys(worker_ids))
        return replace(
            batch,
            is_continued=has_earlier_worker or next_worker_id in self._worker_ids,
            newest_worker_id=next(reversed(self._worker_ids)),
        )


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
    return _encode_groups(records)


def _encode_groups(records: Iterable[RecordLike]) -> Iterator[RequestBatch]:
    """Send `Record` objects in the encoding that they hold, until the first mapping appears."""
    items = enumerate(records)
    first_mapping: list[tuple[int, RecordLike]] = []

    def iterate_stored() -> Iterator[bytes]:
        for index, record in items:
            if not isinstance(record, Record):
                first_mapping.append((index, record))
                return
            yield record.to_stored()

    workers = _SeenWorkers()
    for batch in _group_workers(iterate_stored(), MAX_BATCH_BYTES, workers, is_json=False):
        yield replace(batch, is_continued=True) if first_mapping else batch
    lines = _encode_lines(itertools.chain(first_mapping, items))
    yield from _group_workers(lines, MAX_BATCH_BYTES, workers, is_json=True)


def join_stored_records(stored_records: Iterable[bytes], max_size: int) -> Iterator[RequestBatch]:
    """Group stored records into batches of about `max_size` bytes."""
    return _group_workers(stored_records, max_size, _SeenWorkers(), is_json=False)


def build_partial_batch(stored_records: list[bytes]) -> RequestBatch:
    """Return an encoded Partial, which is half the size of JSON, and is sorted and distinct."""
    distinct = deduplicate_records(stored_records)
    indexes_by_id = {stored[:RECORD_ID_SIZE]: index for index, stored in enumerate(distinct)}
    indexes = [indexes_by_id[stored[:RECORD_ID_SIZE]] for stored in stored_records]
    return RequestBatch(encode_partial(distinct), len(distinct), PARTIAL_MEDIA_TYPE, indexes)


def _encode_lines(items: Iterable[tuple[int, RecordLike]]) -> Iterator[bytes]:
    for index, record in items:
        try:
            yield encode_json(record)
        except InvalidRecordError as error:
            raise _add_index(error, index) from None


def join_lines(lines: Iterable[bytes]) -> Iterator[RequestBatch]:
    """Group JSON records into batches of about `MAX_BATCH_BYTES`."""
    return _group_workers(lines, MAX_BATCH_BYTES, _SeenWorkers(), is_json=True)


def _read_worker_id(record: bytes, is_json: bool) -> str:
    if is_json:
        return unicodedata.normalize("NFC", _WORKER_DECODER.decode(record).worker_id)
    return read_path(record)[-1]


def _build_batch(records: list[bytes], is_json: bool) -> RequestBatch:
    if is_json:
        return RequestBatch(b"\n".join(records), len(records))
    return build_partial_batch(records)


def _group_workers(
    records: Iterable[bytes], max_size: int, workers: _SeenWorkers, *, is_json: bool
) -> Iterator[RequestBatch]:
    """Yield batches of `records`. If possible, consecutive records of a worker share one."""
    group: list[bytes] = []
    worker_ids: list[str] = []
    size = 0
    for record in records:
        worker_id = _read_worker_id(record, is_json)
        while group and size + len(record) > max_size:
            end = len(group)
            while end and worker_ids[end - 1] == worker_id:
                end -= 1
            end = end or len(group)
            batch = _build_batch(group[:end], is_json)
            yield workers.annotate_batch(batch, worker_ids[:end], worker_id)
            group, worker_ids = group[end:], worker_ids[end:]
            size = sum(map(len, group))
        group.append(record)
        worker_ids.append(worker_id)
        size += len(record)
    if group:
        yield workers.annotate_batch(_build_batch(group, is_json), worker_ids, None)


def _split_batch(batch: RequestBatch, first_index: int) -> list[_EncodedRecord]:
    """Return the records of a batch from `_group_workers`, in the caller's order."""
    is_json = batch.content_type == NDJSON_TYPE
    contents = filter(None, batch.body.split(b"\n")) if is_json else split_partial(batch.body)
    items = enumerate(batch.restore_order(list(contents)), first_index)
    return [_EncodedRecord(index, content, is_json) for index, content in items]


async def _convert_to_stored(record: _EncodedRecord) -> _EncodedRecord:
    if not record.is_json:
        return record
    await asyncio.sleep(0)  # Other requests share the event loop.
    try:
        stored = Record.from_dict(msgspec.json.decode(record.content)).to_stored()
    except InvalidRecordError as error:
        raise _add_index(error, record.input_index) from None
    return _EncodedRecord(record.input_index, stored, is_json=False)


def _sum_sizes(records: list[_EncodedRecord]) -> int:
    return sum(len(record.content) for record in records)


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


def _locate_invalid_record(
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


class BatchWindow:
    """Sends up to `concurrency` batches at once and collects their replies in order.

    `auto_seal` seals at the first request of the last expected worker. For such a run, from the
    first continued batch on, the newest worker's records are withheld until a newer worker appears
    or the call finishes. They then share one request.
    """

    def __init__(
        self,
        run_id: str,
        send: Callable[[RequestBatch, int], Awaitable[list[str]]],
        read_auto_seal: Callable[[], Awaitable[bool]],
        concurrency: int,
    ) -> None:
        """`send` receives a batch and the index of its first record."""
        if concurrency < 1:
            raise InvalidRequestError(f"concurrency must be at least 1, got {concurrency!r}")
        self._run_id = run_id
        self._send = send
        self._read_auto_seal = read_auto_seal
        self._has_auto_seal: bool | None = None  # until a batch is continued
        self._newest_worker_id: str | None = None
        self._withheld_records: list[_EncodedRecord] = []  # of that worker, in one encoding
        self._is_withholding = False  # False once that worker exceeds one request
        self._concurrency = concurrency
        self._window_limit = 1
        self._window: deque[tuple[RequestBatch, asyncio.Task[list[str]]]] = deque()
        self._added_count = 0
        self._sent_count = 0
        self._record_ids: list[str] = []  # in the order of sending
        self._input_indexes: list[int] = []  # of the sent records, if `_has_auto_seal`
        self._late_record_ids: list[str] = []

    async def add(self, batch: RequestBatch) -> int:
        """Start sending `batch` once the window has room. Return the acknowledged prefix length."""
        if batch.is_continued and self._has_auto_seal is None:
            self._has_auto_seal = await self._read_auto_seal()
            self._input_indexes = list(range(self._added_count)) if self._has_auto_seal else []
        if self._has_auto_seal:
            await self._route_records(batch)
        else:
            await self._start_request(batch)
        self._added_count += len(batch.body_indexes or ()) or batch.record_count or 0
        await asyncio.sleep(0)
        return self._count_acknowledged_prefix()

    def _count_acknowledged_prefix(self) -> int:
        """Return how many records precede the first unacknowledged one in the caller's order."""
        if not self._has_auto_seal:
            return len(self._record_ids)
        indexes = self._input_indexes[len(self._record_ids) :]
        indexes += [record.input_index for record in self._withheld_records[:1]]
        return min(indexes, default=self._added_count)

    async def finish(self) -> int:
        """Like `drain`, and then send the withheld records, whose request may seal the run."""
        await self.drain()
        await self._send_withheld_records()
        return await self.drain()

    async def _route_records(self, batch: RequestBatch) -> None:
        """Withhold the newest worker's records of `batch`, and send the others."""
        previous: list[_EncodedRecord] = []
        newest: list[_EncodedRecord] = []
        others: list[_EncodedRecord] = []
        groups = {batch.newest_worker_id: newest, self._newest_worker_id: previous}
        for record in _split_batch(batch, self._added_count):
            groups.get(_read_worker_id(record.content, record.is_json), others).append(record)
        await self._withhold_records(previous)
        if batch.newest_worker_id != self._newest_worker_id:
            await self._send_withheld_records()
            self._newest_worker_id, self._is_withholding = batch.newest_worker_id, True
        await self._send_records(others)
        await self._withhold_records(newest)

    async def _withhold_records(self, records: list[_EncodedRecord]) -> None:
        if records and self._is_withholding:
            joined = self._withheld_records + records
            is_mixed = joined[0].is_json != joined[-1].is_json
            if is_mixed or (joined[0].is_json and _sum_sizes(joined) > MAX_JOINED_JSON_BYTES):
                joined = [await _convert_to_stored(record) for record in joined]
            if (
                _sum_sizes(joined) <= MAX_JOINED_PARTIAL_BYTES
                and len(joined) <= MAX_RECORDS_PER_BODY
            ):
                self._withheld_records = joined
                return
            self._is_withholding = False
            await self._send_withheld_records()
        await self._send_records(records)

    async def _send_withheld_records(self) -> None:
        records, self._withheld_records = self._withheld_records, []
        await self._send_records(records)

    async def _send_records(self, records: list[_EncodedRecord]) -> None:
        if records:
            self._input_indexes += [record.input_index for record in records]
            contents = [record.content for record in records]
            await self._start_request(_build_batch(contents, records[0].is_json))

    async def _start_request(self, batch: RequestBatch) -> None:
        while self._window and (
            len(self._window) >= self._window_limit or self._window[0][1].done()
        ):
            await self._collect_oldest()
        self._window.append((batch, asyncio.create_task(self._send_timed(batch, self._sent_count))))
        self._sent_count += batch.record_count or 0

    async def drain(self) -> int:
        """Wait for every batch in flight. Return the acknowledged prefix length."""
        while self._window:
            await self._collect_oldest()
        return self._count_acknowledged_prefix()

    async def cancel(self) -> None:
        """Abandon the batches in flight."""
        replies = self.list_tasks()
        self._window.clear()
        for reply in replies:
            reply.cancel()
        await asyncio.gather(*replies, return_exceptions=True)

    def list_tasks(self) -> list[asyncio.Task[list[str]]]:
        """Return the task of each batch in flight."""
        return [task for _, task in self._window]

    def get_record_ids(self) -> list[str]:
        """Return all record IDs in order, or raise `RunSealedError` with all the late ones."""
        record_ids = self._record_ids
        if self._has_auto_seal:
            pairs = sorted(zip(self._input_indexes, record_ids, strict=True))
            record_ids = [record_id for _, record_id in pairs]
        if late_record_ids := list(dict.fromkeys(self._late_record_ids)):
            raise RunSealedError(
                f"run {self._run_id!r} is sealed: {len(late_record_ids)} of "
                f"{len(self._record_ids)} records are stored as late records, outside its result",
                record_ids=record_ids,
                late_record_ids=late_record_ids,
            )
        return record_ids

    async def _send_timed(self, batch: RequestBatch, first_index: int) -> list[str]:
        started_at = time.monotonic()
        try:
            return await self._send(batch, first_index)
        finally:
            is_within_target = time.monotonic() - started_at < TARGET_LATENCY_SECONDS
            limit = self._window_limit + 1 if is_within_target else self._window_limit // 2
            self._window_limit = min(max(1, limit), self._concurrency)

    async def _collect_oldest(self) -> None:
        batch, reply = self._window.popleft()
        try:
            self._record_ids += batch.restore_order(await reply)
        except RunSealedError as error:
            # The remaining records are still sent, so that every late record is stored.
            self._record_ids += batch.restore_order(error.details["record_ids"])
            self._late_record_ids += error.late_record_ids
        except Exception as error:
            await self.cancel()  # A later `drain` must not replace this error by a later batch's.
            if isinstance(error, InvalidRecordError):
                indexes = self._input_indexes or range(sys.maxsize)
                unacknowledged = indexes[len(self._record_ids) :]
                raise _locate_invalid_record(error, batch, unacknowledged) from None
            raise
