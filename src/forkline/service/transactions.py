"""Transactions that span several requests: staged parts, and the commit that copies them.

A part is stored on a majority like any submission, but no read selects it. Its ID says where it is,
so neither a node nor the metadata store keeps any state for a transaction. The commit reads the
parts back, and submits their records as one submission. Fences, moves, quotas and late records
therefore treat it as they treat a single request.
"""

import asyncio
import re
import struct
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

from forkline.errors import (
    InvalidRequestError,
    LimitExceededError,
    PartsMissingError,
    UnavailableError,
)
from forkline.metadata.model import Run, Stream
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.record_limits import MAX_TRANSACTION_RECORDS, MAX_TRANSACTION_SIZE
from forkline.replication.appender import StagedRange
from forkline.replication.quorum import MAX_SILENCE_SECONDS
from forkline.replication.replica_messages import FetchBatches
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint
from forkline.service.run_shares import RunShares
from forkline.service.submissions import Submissions, compute_pending_budget
from forkline.storage.batch_sets import STAGING_PREFIX, BatchSet, add_batch
from forkline.storage.segment import Batch, compute_checksum
from forkline.utils.concurrency import retry_while_unavailable

MAX_STAGED_BATCHES = 2**16  # of one commit
READ_AHEAD_BATCHES = 32  # of one request; each is a read. A reply ends after about a MiB.
# Of one run in one process. The size of a reply is unknown before it arrives.
MAX_RUN_FETCHES = 2
# Of all commits in one process.
MAX_CONCURRENT_COMMITS = 32
MAX_REFERENCE_COUNT = 2 * MAX_TRANSACTION_RECORDS

# The stream ID after its run ID, the origin after its prefix, the first sequence number, the count.
_PART_ID_PATTERN = re.compile(r"([0-9._]{1,30})-([0-9a-f]{16})-([0-9]{1,10})-([0-9]{1,4})")
_REFERENCE = struct.Struct(f"<{RECORD_ID_SIZE}sIII")  # record ID, batch index, record index, size


class _StagedBatch(NamedTuple):
    stream_id: str
    origin: bytes
    sequence: int


def format_part_id(staged: StagedRange | None) -> str:
    """Return the ID of a part. That of a part without staged records is empty."""
    if staged is None:
        return ""
    stream_id, origin, sequences = staged
    origin_text = origin.removeprefix(STAGING_PREFIX).hex()
    return f"{stream_id.partition('#')[2]}-{origin_text}-{sequences.start}-{len(sequences)}"


def _parse_part_ids(run_id: str, part_ids: Sequence[str]) -> list[_StagedBatch]:
    """Return the distinct batches of the parts. An ID can name only staged batches of `run_id`."""
    batches: list[_StagedBatch] = []
    for part_id in filter(None, part_ids):
        if not (match := _PART_ID_PATTERN.fullmatch(part_id)):
            raise InvalidRequestError(
                f"part_ids must come from the replies to parts, got {part_id[:100]!r}",
                field="part_ids",
            )
        stream_id, origin = f"{run_id}#{match[1]}", STAGING_PREFIX + bytes.fromhex(match[2])
        sequences = range(int(match[3]), int(match[3]) + int(match[4]))
        batches += [_StagedBatch(stream_id, origin, sequence) for sequence in sequences]
        if len(batches) > MAX_STAGED_BATCHES:
            raise LimitExceededError(
                f"part_ids name more than the limit of {MAX_STAGED_BATCHES} batches",
                field="part_ids",
            )
    return sorted(set(batches))  # in the order in which a replica reads them


class Transactions:
    """Stages and commits parts. Every request can go to any node, and can be repeated."""

    def __init__(
        self,
        context: NodeContext,
        submissions: Submissions,
        unpack_records: Callable[[bytes], list[bytes]],
    ) -> None:
        self._context = context
        self._submissions = submissions
        self._unpack_records = unpack_records
        self._commit_shares = RunShares(MAX_CONCURRENT_COMMITS, "commits")
        self._record_shares = RunShares(MAX_REFERENCE_COUNT, "records of commits")
        self._byte_shares = RunShares(compute_pending_budget(context.settings), "bytes of commits")
        self._fetch_slots = WeakValueDictionary[str, asyncio.Semaphore]()  # by run ID

    async def stage_part(self, run_id: str, records: list[bytes]) -> str:
        """Store `records` invisibly, and return the ID by which a commit names them."""
        return format_part_id(await self._submissions.stage_records(run_id, records))

    async def commit_parts(self, run_id: str, part_ids: Sequence[str]) -> int:
        """Add all records of the parts to the run, or none. Return their number.

        Raises:
            PartsMissingError: The log no longer has a part.
            RunSealedError: The records that missed the seal are stored as late records.
        """
        batches = _parse_part_ids(run_id, part_ids)
        find_run = partial(self._submissions.find_run, run_id)
        fetch_slots = self._fetch_slots.setdefault(run_id, asyncio.Semaphore(MAX_RUN_FETCHES))
        reader = _PartReader(self._context, batches, find_run, self._unpack_records, fetch_slots)
        with (
            self._commit_shares.open_share(run_id) as reserve_commits,
            self._record_shares.open_share(run_id) as reserve_records,
            self._byte_shares.open_share(run_id) as reserve_bytes,
        ):
            reserve_commits(1)
            # Every part is read before the first append. An interrupted transaction splits a range
            # of the batch set that a seal stores in etcd, so no part ID may be able to cause one.
            references, size = list[bytes](), 0
            for batch_index in range(len(batches)):
                records = await reader.read_records(batch_index)
                references += [
                    _REFERENCE.pack(record[:RECORD_ID_SIZE], batch_index, index, len(record))
                    for index, record in enumerate(records)
                ]
                _check_transaction_size(len(references), size := size + sum(map(len, records)))
                reserve_records(len(references))
                reserve_bytes(reader.cached_bytes)
            await self._submissions.submit_references(run_id, references, reader)
            return len(references)


def _check_transaction_size(record_count: int, size: int) -> None:
    if record_count > MAX_TRANSACTION_RECORDS or size > MAX_TRANSACTION_SIZE:
        raise LimitExceededError(
            f"the parts exceed the limit of {MAX_TRANSACTION_RECORDS} records or "
            f"{MAX_TRANSACTION_SIZE} stored bytes in one transaction",
            field="part_ids",
        )


class _PartReader:
    """The `RecordLoader` of one commit."""

    def __init__(
        self,
        context: NodeContext,
        batches: list[_StagedBatch],
        find_run: Callable[..., Awaitable[Run]],
        unpack_records: Callable[[bytes], list[bytes]],
        fetch_slots: asyncio.Semaphore,
    ) -> None:
        self.cached_bytes = 0
        self._fetch_slots = fetch_slots
        self._context = context
        self._batches = batches
        self._find_run = find_run
        self._unpack_records = unpack_records
        self._streams: dict[str, Stream] = {}  # of the run, by stream ID
        self._cached_records: dict[int, list[bytes]] = {}  # by batch index

    def get_size(self, reference: bytes) -> int:
        size: int = _REFERENCE.unpack(reference)[-1]
        return size

    async def load_records(
        self, references: list[bytes], on_progress: Callable[[], None]
    ) -> list[bytes]:
        records = []
        for _, batch_index, index, _ in map(_REFERENCE.unpack, references):
            if batch_index not in self._cached_records:
                await self.read_records(batch_index)
                on_progress()
            records.append(self._cached_records[batch_index][index])
        return records

    async def read_records(self, batch_index: int) -> list[bytes]:
        """Return the stored records of one staged batch. The next small ones are read with it."""
        if batch_index not in self._cached_records:
            stream_id = self._batches[batch_index].stream_id
            for needs_current in False, True:
                if stream_id not in self._streams:
                    await self._read_streams(needs_current)
            indexes = {
                batch: index
                for index, batch in enumerate(
                    self._batches[batch_index : batch_index + READ_AHEAD_BATCHES], batch_index
                )
                if batch.stream_id == stream_id
            }
            self._cached_records = {}
            async with self._fetch_slots:
                contents = await self._fetch_batches(list(indexes))
            self._cached_records = {
                indexes[batch]: self._unpack_records(data) for batch, data in contents.items()
            }
            self.cached_bytes = sum(sum(map(len, x)) for x in self._cached_records.values())
        return self._cached_records[batch_index]

    async def _read_streams(self, needs_current: bool) -> None:
        seconds = self._context.settings.request_timeout_seconds
        attempt = partial(self._find_run, needs_current=needs_current)
        run = await retry_while_unavailable(attempt, seconds, timeout_seconds=seconds)
        self._streams = {stream.stream_id: stream for stream in run.streams}

    async def _fetch_batches(self, batches: list[_StagedBatch]) -> dict[_StagedBatch, bytes]:
        """Return the content of the first of `batches`, which are of one stream, and of others."""
        batch, batch_set = batches[0], BatchSet()
        if (stream := self._streams.get(batch.stream_id)) is None:
            raise _build_missing_error(batch)
        for _, origin, sequence in batches:
            add_batch(batch_set, origin, sequence)
        request, absent_count = FetchBatches(batch.stream_id, batch_set), 0
        timeout_seconds = self._context.settings.request_timeout_seconds / len(stream.replicas)
        for endpoint in sorted(map(Endpoint, stream.replicas), key=self._rank_source):
            with suppress(UnavailableError):
                call = self._context.transport.call(endpoint, request, list[Batch], timeout_seconds)
                self._context.liveness.probe_endpoint(endpoint)  # ranks it for later batches
                contents = {
                    _StagedBatch(item.stream_id, item.origin, item.sequence): item.data
                    for item in await call
                    if compute_checksum(item.data) == item.checksum
                }
                if batch in contents:
                    return contents
                absent_count += 1
            if absent_count == stream.majority:
                break
        await self._read_streams(needs_current=True)  # It raises if the run was deleted.
        # Sending the part again helps only if a majority lacks it, or the run has left them.
        is_absent, stream = absent_count == stream.majority, self._streams.get(batch.stream_id)
        if not is_absent and stream and stream.state == "open" and stream.is_routed:
            raise UnavailableError(f"no majority of the replicas of {batch.stream_id!r} replied")
        raise _build_missing_error(batch)

    def _rank_source(self, endpoint: Endpoint) -> tuple[bool, bool]:
        is_silent = self._context.liveness.get_silence_seconds(endpoint) > MAX_SILENCE_SECONDS
        return is_silent, endpoint.node != self._context.settings.name


def _build_missing_error(batch: _StagedBatch) -> PartsMissingError:
    return PartsMissingError(
        f"the log of {batch.stream_id!r} lacks a part, as it does after the run was sealed or "
        "moved; send all parts again, and commit their new IDs"
    )
