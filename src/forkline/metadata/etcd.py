"""`KeyValueStore` over etcd's v3 JSON gateway, which the SQLite server also implements."""

import functools
import logging
import math
import time
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager

import msgspec
from msgspec.structs import replace

from forkline.call_batching import CallBatcher
from forkline.concurrency import retry_while_unavailable
from forkline.metadata import etcd_messages
from forkline.metadata.endpoints import (
    EndpointError,
    Endpoints,
    MetadataAccessError,
    MetadataQuotaError,
    MetadataRequestError,
)
from forkline.metadata.etcd_messages import (
    Alarm,
    EtcdResponse,
    KeyValue,
    Operation,
    RangeRequest,
    RevisionComparison,
    TxnRequest,
)
from forkline.metadata.store import Entry, KeyValueStore, Snapshot
from forkline.settings import MetadataLogin, TlsSettings

DEFAULT_TIMEOUT_SECONDS = 5.0
MAINTENANCE_TIMEOUT_SECONDS = 60.0
QUOTA_COMPACTION_SECONDS = 30.0  # least time between compactions that refused writes trigger
MIN_FREE_QUOTA_BYTES = 2**19  # with less after a defragmentation, etcd still counts as full
KEY_PAGE_SIZE = 5000
KEY_NUMBER_BYTES = 256  # more than any key has
SCAN_RETRY_SECONDS = 10.0  # an election must not end a scan that takes minutes
MAX_BATCH_COMMITS = etcd_messages.MAX_TXN_OPERATIONS // 2  # leaves as many to each nested txn
MAX_BATCH_BYTES = 2**19  # etcd's default limit is 1.5 MiB
# No UTF-8 sequence contains this byte, so `prefix + it` sorts after every key with `prefix`.
PREFIX_END = b"\xff"
# Never written, and within the prefix to which an etcd role may confine the nodes.
REVISION_PROBE_KEY = b"forkline/"
# etcd orders a txn in its Raft log if either branch has a write. A deletion needs no quota.
UNREACHABLE_WRITES = [Operation(request_delete_range=KeyValue(REVISION_PROBE_KEY))]

logger = logging.getLogger(__name__)


def open_store(
    urls: Sequence[str],
    tls: TlsSettings | None = None,
    secret: str | None = None,
    *,
    login: MetadataLogin | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> KeyValueStore:
    """Return a client of the store at `urls`. It connects on first use."""
    return EtcdStore(Endpoints(urls, tls, secret, timeout_seconds, login))


class EtcdStore:
    """Implements `KeyValueStore`. Reads are linearizable because they pass through the Raft log.

    etcd's own linearizable read can be stale after a member's pause (etcd-io/etcd#20418).
    """

    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._next_quota_compaction_time = 0.0
        self._reads = CallBatcher(self._read_ranges, _split_ranges)
        self._commits = CallBatcher(self._send_txns, _split_txns)

    async def get(self, key: str) -> Entry | None:
        entries, _ = await self._reads.call(RangeRequest(_encode_key(key)))
        return entries[0] if entries else None

    async def list_prefix(self, prefix: str, *, after: str = "", limit: int = 0) -> Snapshot:
        start = max(prefix.encode(), _encode_key(after) + b"\0")
        request = RangeRequest(start, prefix.encode() + PREFIX_END, limit)
        if limit:
            return await self._reads.call(request)
        response = await self._read_large_range(request)
        return Snapshot(_list_entries(response), response.header.revision)

    async def iterate_keys(self, prefix: str) -> AsyncIterator[list[str]]:
        """etcd visits every key of a range, so each range is about twice as wide as the last page.

        Only the first, and one that reaches a dense group of keys after a gap, can hold many more.
        """
        start, prefix_end = prefix.encode(), prefix.encode() + PREFIX_END
        end, width = prefix_end, 0
        while True:
            request = RangeRequest(start, end, KEY_PAGE_SIZE, keys_only=True)
            keys = await retry_while_unavailable(
                functools.partial(self._read_key_page, request),
                SCAN_RETRY_SECONDS,
                timeout_seconds=math.inf,
            )
            if keys:
                yield list(map(_decode_key, keys))
            if len(keys) == KEY_PAGE_SIZE:
                start = keys[-1] + b"\0"
                width = 2 * max(_convert_to_number(keys[-1]) - _convert_to_number(keys[0]), 1)
            elif end == prefix_end:
                return
            else:
                start, width = end, width * (2 if keys else 16)
            number = min(_convert_to_number(start) + width, _convert_to_number(prefix_end))
            end = number.to_bytes(KEY_NUMBER_BYTES).rstrip(b"\0")

    async def count_prefix(self, prefix: str) -> int:
        request = RangeRequest(prefix.encode(), prefix.encode() + PREFIX_END, count_only=True)
        return (await self._read_large_range(request)).count

    async def commit(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        request = TxnRequest(
            [
                RevisionComparison(_encode_key(key), revision)
                for key, revision in expected_revisions.items()
            ],
            [_build_operation(key, value) for key, value in writes.items()],
        )
        async with self._compact_on_quota_error():
            if _invalidates_own_comparison(expected_revisions, writes):
                return await self._commits.call(request)
            # A second attempt could overwrite a later write. The read selects a live member.
            await self._read_revision()
            url = self._endpoints.preferred_url
            response = await self._endpoints.send_once(url, etcd_messages.TXN_PATH, request)
        return response.header.revision if response.succeeded else None

    async def require_writable(self) -> None:
        await self._probe_quota(0)

    async def compact(self) -> None:
        try:
            await self._compact_and_clear_alarms()
        except MetadataAccessError as error:
            logger.warning("cannot compact etcd, which needs its auto-compaction then: %s", error)

    async def _compact_and_clear_alarms(self) -> None:
        # Past its quota, etcd 3.4.16 refuses every txn. An outdated revision only compacts less.
        probe = RangeRequest(REVISION_PROBE_KEY)
        response = await self._endpoints.send_hedged(etcd_messages.RANGE_PATH, probe)
        revision = response.header.revision
        response = await self._endpoints.send_hedged(etcd_messages.ALARM_PATH, Alarm())
        alarms = [alarm for alarm in response.alarms if alarm.alarm == "NOSPACE"]
        if alarms:
            await self._clear_quota_alarms(alarms, revision)
        else:
            await self._compact_history(self._endpoints.preferred_url, revision)

    async def close(self) -> None:
        await self._reads.close()
        await self._commits.close()
        await self._endpoints.close()

    @asynccontextmanager
    async def _compact_on_quota_error(self) -> AsyncIterator[None]:
        try:
            yield
        except MetadataQuotaError:
            # A node cannot start without a write, so periodic compaction alone may never come.
            if time.monotonic() >= self._next_quota_compaction_time:
                self._next_quota_compaction_time = time.monotonic() + QUOTA_COMPACTION_SECONDS
                await self.compact()
            raise

    async def _read_key_page(self, request: RangeRequest) -> list[bytes]:
        """Hedging a range of millions of keys would overload every member."""
        await self._read_revision()  # selects a live member, and excludes a stale reply
        url = self._endpoints.preferred_url
        response = await self._endpoints.send_once(
            url, etcd_messages.RANGE_PATH, request, MAINTENANCE_TIMEOUT_SECONDS
        )
        return [pair.key for pair in response.kvs]

    async def _read_ranges(self, requests: Sequence[RangeRequest]) -> list[Snapshot]:
        distinct = dict.fromkeys(requests)
        reads = [Operation(request_range=request) for request in distinct]
        txn = TxnRequest([], reads, UNREACHABLE_WRITES)
        async with self._compact_on_quota_error():
            response = await self._endpoints.send_hedged(etcd_messages.TXN_PATH, txn)
        snapshots = {
            request: Snapshot(
                _list_entries(item.response_range or EtcdResponse()), response.header.revision
            )
            for request, item in zip(distinct, response.responses, strict=True)
        }
        return [snapshots[request] for request in requests]

    async def _send_txns(self, requests: Sequence[TxnRequest]) -> list[int | None]:
        """Each of `requests` succeeds or fails by itself, and is safe to repeat."""
        if len(requests) == 1:
            response = await self._endpoints.send_hedged(etcd_messages.TXN_PATH, requests[0])
            return [response.header.revision if response.succeeded else None]
        # The gateway's JSON decoder is a fifth of etcd's CPU time, so guards are sent only once.
        shared = [c for c in requests[0].compare if all(c in item.compare for item in requests)]
        nested = [
            Operation(
                request_txn=replace(item, compare=[c for c in item.compare if c not in shared])
            )
            for item in requests
        ]
        response = await self._endpoints.send_hedged(
            etcd_messages.TXN_PATH, TxnRequest(shared, nested)
        )
        if not response.succeeded:
            return [None] * len(requests)
        outcomes = [item.response_txn for item in response.responses]
        return [response.header.revision if item and item.succeeded else None for item in outcomes]

    async def _clear_quota_alarms(self, alarms: list[Alarm], revision: int) -> None:
        """Shrink each member's file, whose size the quota limits, then allow writes again."""
        logger.warning("etcd exceeded its quota; defragmenting its members")
        for url in self._endpoints.urls:  # one at a time: a member blocks while it defragments
            try:
                await self._compact_history(url, revision)
                await self._send_maintenance(url, etcd_messages.DEFRAGMENT_PATH, msgspec.Struct())
            except EndpointError as error:
                logger.warning("cannot defragment an etcd member: %s", error)
        for alarm in alarms:
            request = replace(alarm, action="DEACTIVATE")
            await self._endpoints.send_hedged(etcd_messages.ALARM_PATH, request)
        await self._probe_quota(MIN_FREE_QUOTA_BYTES)

    async def _probe_quota(self, size: int) -> None:
        """Have etcd raise its alarm unless `size` bytes fit. It checks that before it compares."""
        comparison = RevisionComparison(REVISION_PROBE_KEY, 1)
        put = Operation(request_put=KeyValue(REVISION_PROBE_KEY, bytes(size)))
        await self._endpoints.send_hedged(etcd_messages.TXN_PATH, TxnRequest([comparison], [put]))

    async def _compact_history(self, url: str, revision: int) -> None:
        """Compact up to `revision`, and wait until the member at `url` has freed the pages."""
        request = etcd_messages.CompactionRequest(revision - 1, physical=True)
        try:
            await self._send_maintenance(url, etcd_messages.COMPACTION_PATH, request)
        except MetadataRequestError as error:
            if "has been compacted" not in str(error):
                raise

    async def _send_maintenance(self, url: str, path: str, request: msgspec.Struct) -> None:
        await self._endpoints.send_once(url, path, request, MAINTENANCE_TIMEOUT_SECONDS)

    async def _read_revision(self) -> int:
        return (await self._reads.call(RangeRequest(REVISION_PROBE_KEY))).revision

    async def _read_large_range(self, request: RangeRequest) -> EtcdResponse:
        """Read outside the Raft log, whose later entries would wait for the range."""
        await self._read_revision()  # `Endpoints` rejects a reply with a lower revision
        return await self._endpoints.send_hedged(etcd_messages.RANGE_PATH, request)


def _decode_key(key: bytes) -> str:
    """A damaged key need not be UTF-8, and a recovery must still be able to delete it."""
    return key.decode(errors="surrogateescape")


def _encode_key(key: str) -> bytes:
    return key.encode(errors="surrogateescape")


def _convert_to_number(key: bytes) -> int:
    """Numbers sort like their keys."""
    return int.from_bytes(key[:KEY_NUMBER_BYTES].ljust(KEY_NUMBER_BYTES, b"\0"))


def _list_entries(response: EtcdResponse) -> list[Entry]:
    return [Entry(_decode_key(pair.key), pair.value, pair.mod_revision) for pair in response.kvs]


def _split_ranges(requests: Sequence[RangeRequest]) -> Iterator[range]:
    for start in range(0, len(requests), etcd_messages.MAX_TXN_OPERATIONS):
        yield range(start, min(start + etcd_messages.MAX_TXN_OPERATIONS, len(requests)))


def _split_txns(requests: Sequence[TxnRequest]) -> Iterator[list[int]]:
    """etcd makes all comparisons of a txn first, so no member may write a key that another uses."""
    indexes: list[int] = []
    used_keys: set[bytes] = set()
    written_keys: set[bytes] = set()
    batch_bytes = 0
    for index, request in enumerate(requests):
        pairs = [p for op in request.success if (p := op.request_put or op.request_delete_range)]
        writes = {pair.key for pair in pairs}
        keys = writes.union(comparison.key for comparison in request.compare)
        size = sum(len(pair.value) for pair in pairs) + 2 * sum(map(len, keys))
        has_conflict = not (writes.isdisjoint(used_keys) and keys.isdisjoint(written_keys))
        if has_conflict or len(keys) > MAX_BATCH_COMMITS or size > MAX_BATCH_BYTES:
            yield [index]
            continue
        if len(indexes) == MAX_BATCH_COMMITS or batch_bytes + size > MAX_BATCH_BYTES:
            yield indexes
            indexes, used_keys, written_keys, batch_bytes = [], set(), set(), 0
        indexes.append(index)
        used_keys |= keys
        written_keys |= writes
        batch_bytes += size
    if indexes:
        yield indexes


def _build_operation(key: str, value: bytes | None) -> Operation:
    if value is None:
        return Operation(request_delete_range=KeyValue(_encode_key(key)))
    return Operation(request_put=KeyValue(_encode_key(key), value))


def _invalidates_own_comparison(
    expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
) -> bool:
    """Return whether applying `writes` changes the revision of a compared key."""
    return any(
        key in writes and (revision != 0 or writes[key] is not None)
        for key, revision in expected_revisions.items()
    )
