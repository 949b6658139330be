"""`KeyValueStore` over etcd's v3 JSON gateway, which the SQLite server also implements."""

import functools
import math
import sys
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages
from forkline.metadata.endpoints import (
    Endpoints,
    MessageTooLargeError,
    MetadataQuotaError,
    MetadataRequestError,
)
from forkline.metadata.etcd_messages import (
    PROBE_DELETION,
    PROBE_KEY,
    SCRATCH_PUT,
    EtcdResponse,
    KeyValue,
    Operation,
    RangeRequest,
    RevisionComparison,
    TxnRequest,
)
from forkline.metadata.etcd_space import MAINTENANCE_TIMEOUT_SECONDS, EtcdSpace
from forkline.metadata.quota import StoreUsage
from forkline.metadata.store import Entry, KeyValueStore, Snapshot
from forkline.settings import MetadataLogin, TlsSettings
from forkline.utils.call_batching import CallBatcher
from forkline.utils.concurrency import retry_while_unavailable

DEFAULT_TIMEOUT_SECONDS = 5.0
KEY_PAGE_SIZE = 5000
KEY_NUMBER_BYTES = 256  # more than any key has
SCAN_RETRY_SECONDS = 10.0  # an election must not end a scan that takes minutes
MAX_BATCH_COMMITS = etcd_messages.MAX_TXN_OPERATIONS // 2  # leaves as many to each nested txn
MAX_BATCH_BYTES = 2**19  # etcd's default limit is 1.5 MiB
# No UTF-8 sequence contains this byte, so `prefix + it` sorts after every key with `prefix`.
PREFIX_END = b"\xff"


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
        self._space = EtcdSpace(endpoints)
        self._reads = CallBatcher(self._read_ranges, _split_ranges)
        self._commits = CallBatcher(self._send_txns, _split_txns)

    async def get(self, key: str) -> Entry | None:
        entries, _ = await self._reads.call(RangeRequest(_encode_key(key)))
        return entries[0] if entries else None

    async def list_prefix(
        self, prefix: str, *, after: str = "", limit: int = 0, min_revision: int = 0
    ) -> Snapshot:
        start = max(prefix.encode(), _encode_key(after) + b"\0")
        request = RangeRequest(
            start, prefix.encode() + PREFIX_END, limit, min_mod_revision=min_revision
        )
        if limit:
            return await self._reads.call(request)
        try:
            response = await self._read_large_range(request)
        except MessageTooLargeError:
            return await self._read_in_pages(request)
        return Snapshot(_list_entries(response), response.header.revision)

    async def list_range(self, first_key: str, last_key: str, limit: int) -> list[Entry]:
        request = RangeRequest(_encode_key(first_key), _encode_key(last_key) + b"\0", limit)
        return (await self._reads.call(request)).entries

    async def iterate_keys(self, prefix: str) -> AsyncIterator[list[str]]:
        """Yield the keys with `prefix`, in pages.

        etcd visits every key of a requested range, even beyond the limit. So each range is only
        about twice as wide as the last page. Only the first, and one that reaches a dense group of
        keys after a gap, can hold many more.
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
        try:
            await self._space.require_writable()
        except MetadataQuotaError:
            self._space.start_reclamation()  # an unready node may get no request that would
            raise

    async def require_headroom(self) -> None:
        await self._space.require_headroom()

    async def read_usage(self) -> StoreUsage | None:
        return await self._space.read_usage()

    def get_refusal(self) -> str | None:
        return self._endpoints.health.refusal

    async def list_failing_urls(self) -> list[str]:
        endpoints = self._endpoints
        return await endpoints.health.list_failing_urls() if len(endpoints.urls) > 1 else []

    async def compact(self) -> None:
        await self._space.compact()

    async def close(self) -> None:
        await self._reads.close()
        await self._commits.close()
        await self._space.close()
        await self._endpoints.close()

    @asynccontextmanager
    async def _compact_on_quota_error(self) -> AsyncIterator[None]:
        try:
            yield
        except MetadataQuotaError:
            await self._space.reclaim_space()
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
        distinct = list(dict.fromkeys(requests))
        snapshots = dict(zip(distinct, await self._read_distinct_ranges(distinct), strict=True))
        return [snapshots[request] for request in requests]

    async def _read_distinct_ranges(self, requests: list[RangeRequest]) -> list[Snapshot]:
        """Read the ranges in one txn, or in two halves if the reply is too large.

        etcd has no option that limits the bytes of a reply.
        """
        reads = [Operation(request_range=request) for request in requests]
        try:
            async with self._compact_on_quota_error():
                response = await self._endpoints.send_hedged(
                    etcd_messages.TXN_PATH, TxnRequest([], reads, [PROBE_DELETION])
                )
        except MessageTooLargeError:
            if not (middle := len(requests) // 2):
                return [await self._read_in_pages(requests[0])]
            first_half = await self._read_distinct_ranges(requests[:middle])
            return first_half + await self._read_distinct_ranges(requests[middle:])
        return [
            Snapshot(_list_entries(item.response_range or EtcdResponse()), response.header.revision)
            for item in response.responses
        ]

    async def _read_in_pages(self, request: RangeRequest) -> Snapshot:
        """Read a range that does not fit in one reply. All pages are of the same revision."""
        request = replace(request, revision=await self._read_revision())
        entries: list[Entry] = []
        total_limit = request.limit or sys.maxsize
        page_limit = math.ceil(min(total_limit, KEY_PAGE_SIZE) / 2)
        while limit := min(page_limit, total_limit - len(entries)):
            try:
                response = await self._endpoints.send_hedged(
                    etcd_messages.RANGE_PATH, replace(request, limit=limit)
                )
            except MetadataRequestError as error:
                if etcd_messages.COMPACTED_ERROR_TEXT in str(error):
                    raise UnavailableError(f"etcd was compacted during a read: {error}") from error
                if limit == 1 or not isinstance(error, MessageTooLargeError):
                    raise
                page_limit = limit // 2
                continue
            entries += _list_entries(response)
            if len(response.kvs) < limit:
                break
            request = replace(request, key=response.kvs[-1].key + b"\0")
        return Snapshot(entries, request.revision)

    async def _send_txns(self, requests: Sequence[TxnRequest]) -> list[int | None]:
        """Send independent txns in one request. Return each one's revision, or None if it failed.

        Each must be safe to repeat.
        """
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
        # Most etcd releases apply neither their quota nor its alarm to the puts of nested txns.
        has_put = any(operation.request_put for item in requests for operation in item.success)
        response = await self._endpoints.send_hedged(
            etcd_messages.TXN_PATH, TxnRequest(shared, nested, [SCRATCH_PUT] if has_put else [])
        )
        if not response.succeeded:
            return [None] * len(requests)
        outcomes = [item.response_txn for item in response.responses]
        return [response.header.revision if item and item.succeeded else None for item in outcomes]

    async def _read_revision(self) -> int:
        return (await self._reads.call(RangeRequest(PROBE_KEY))).revision

    async def _read_large_range(self, request: RangeRequest) -> EtcdResponse:
        """Read outside the Raft log, whose later entries would wait for the range."""
        await self._read_revision()  # `Endpoints` rejects a reply with a lower revision
        return await self._endpoints.send_hedged(etcd_messages.RANGE_PATH, request)


def _decode_key(key: bytes) -> str:
    """Decode a key even if damage has made it invalid UTF-8, so that a recovery can delete it."""
    return key.decode(errors="surrogateescape")


def _encode_key(key: str) -> bytes:
    return key.encode(errors="surrogateescape")


def _convert_to_number(key: bytes) -> int:
    """Return an integer that sorts as the key does."""
    return int.from_bytes(key[:KEY_NUMBER_BYTES].ljust(KEY_NUMBER_BYTES, b"\0"))


def _list_entries(response: EtcdResponse) -> list[Entry]:
    return [Entry(_decode_key(pair.key), pair.value, pair.mod_revision) for pair in response.kvs]


def _split_ranges(requests: Sequence[RangeRequest]) -> Iterator[range]:
    for start in range(0, len(requests), etcd_messages.MAX_TXN_OPERATIONS):
        yield range(start, min(start + etcd_messages.MAX_TXN_OPERATIONS, len(requests)))


def _split_txns(requests: Sequence[TxnRequest]) -> Iterator[list[int]]:
    """Split the txns into batches in which none writes a key that another compares or writes.

    etcd evaluates all comparisons of a nested txn before it applies any write.
    """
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
