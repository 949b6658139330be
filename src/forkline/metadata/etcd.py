"""`KeyValueStore` over etcd's v3 JSON gateway, which the SQLite server also implements."""

import logging
import time
from collections.abc import Mapping, Sequence

import msgspec

from forkline.metadata import messages
from forkline.metadata.endpoints import (
    EndpointError,
    Endpoints,
    MetadataQuotaError,
    MetadataRequestError,
)
from forkline.metadata.messages import (
    Alarm,
    Comparison,
    KeyValue,
    Operation,
    RangeRequest,
    Response,
    TxnRequest,
)
from forkline.metadata.store import Entry, KeyValueStore, Snapshot
from forkline.settings import MetadataLogin, TlsSettings

DEFAULT_TIMEOUT_SECONDS = 5.0
MAINTENANCE_TIMEOUT_SECONDS = 60.0
QUOTA_COMPACTION_SECONDS = 30.0  # least time between compactions that refused writes trigger
# No UTF-8 sequence contains this byte, so `prefix + it` sorts after every key with `prefix`.
PREFIX_END = b"\xff"
# Never written, and within the prefix to which an etcd role may confine the nodes.
REVISION_PROBE_KEY = b"forkline/"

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
    """Implements `KeyValueStore`. Reads are linearizable, which is etcd's default."""

    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._next_quota_compaction_time = 0.0

    async def get(self, key: str) -> Entry | None:
        entries = (await self._read_range(RangeRequest(key.encode()))).entries
        return entries[0] if entries else None

    async def list_prefix(self, prefix: str, *, after: str = "", limit: int = 0) -> Snapshot:
        start = max(prefix.encode(), after.encode() + b"\0")
        return await self._read_range(RangeRequest(start, prefix.encode() + PREFIX_END, limit))

    async def commit(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        request = TxnRequest(
            [Comparison(key.encode(), revision) for key, revision in expected_revisions.items()],
            [_build_operation(key, value) for key, value in writes.items()],
        )
        try:
            response = await self._send_txn(
                request, is_repeatable=_invalidates_own_comparison(expected_revisions, writes)
            )
        except MetadataQuotaError:
            # A node cannot start without a write, so periodic compaction alone may never come.
            if time.monotonic() >= self._next_quota_compaction_time:
                self._next_quota_compaction_time = time.monotonic() + QUOTA_COMPACTION_SECONDS
                await self.compact()
            raise
        return response.header.revision if response.succeeded else None

    async def compact(self) -> None:
        revision = await self._read_revision()
        response = await self._endpoints.send_hedged(messages.ALARM_PATH, Alarm())
        alarms = [alarm for alarm in response.alarms if alarm.alarm == "NOSPACE"]
        if alarms:
            await self._clear_quota_alarms(alarms, revision)
        else:
            await self._compact_history(self._endpoints.preferred_url, revision)

    async def close(self) -> None:
        await self._endpoints.close()

    async def _send_txn(self, request: TxnRequest, *, is_repeatable: bool) -> Response:
        if is_repeatable:
            return await self._endpoints.send_hedged(messages.TXN_PATH, request)
        # A second attempt could overwrite a later write. The read selects a live member.
        await self._read_revision()
        url = self._endpoints.preferred_url
        return await self._endpoints.send_once(url, messages.TXN_PATH, request)

    async def _clear_quota_alarms(self, alarms: list[Alarm], revision: int) -> None:
        """Shrink each member's file, whose size the quota limits, then allow writes again."""
        logger.warning("etcd exceeded its quota; defragmenting its members")
        for url in self._endpoints.urls:  # one at a time: a member blocks while it defragments
            try:
                await self._compact_history(url, revision)
                await self._send_maintenance(url, messages.DEFRAGMENT_PATH, msgspec.Struct())
            except EndpointError as error:
                logger.warning("cannot defragment an etcd member: %s", error)
        for alarm in alarms:
            request = msgspec.structs.replace(alarm, action="DEACTIVATE")
            await self._endpoints.send_hedged(messages.ALARM_PATH, request)

    async def _compact_history(self, url: str, revision: int) -> None:
        """Compact up to `revision`, and wait until the member at `url` has freed the pages."""
        request = messages.CompactionRequest(revision - 1, physical=True)
        try:
            await self._send_maintenance(url, messages.COMPACTION_PATH, request)
        except MetadataRequestError as error:
            if "has been compacted" not in str(error):
                raise

    async def _send_maintenance(self, url: str, path: str, request: msgspec.Struct) -> None:
        await self._endpoints.send_once(url, path, request, MAINTENANCE_TIMEOUT_SECONDS)

    async def _read_revision(self) -> int:
        return (await self._read_range(RangeRequest(REVISION_PROBE_KEY))).revision

    async def _read_range(self, request: RangeRequest) -> Snapshot:
        response = await self._endpoints.send_hedged(messages.RANGE_PATH, request)
        entries = [Entry(pair.key.decode(), pair.value, pair.mod_revision) for pair in response.kvs]
        return Snapshot(entries, response.header.revision)


def _build_operation(key: str, value: bytes | None) -> Operation:
    if value is None:
        return Operation(request_delete_range=KeyValue(key.encode()))
    return Operation(request_put=KeyValue(key.encode(), value))


def _invalidates_own_comparison(
    expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
) -> bool:
    """Return whether applying `writes` changes the revision of a compared key."""
    return any(
        key in writes and (revision != 0 or writes[key] is not None)
        for key, revision in expected_revisions.items()
    )
