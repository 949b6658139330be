"""Keeps etcd within its quota: measures its usage, compacts, defragments and clears alarms."""

import asyncio
import logging
import math
import time

import msgspec
from msgspec.structs import replace

from forkline.errors import ForklineError
from forkline.metadata import etcd_messages
from forkline.metadata.cached_read import CachedRead
from forkline.metadata.endpoints import (
    EndpointError,
    Endpoints,
    MetadataAccessError,
    MetadataQuotaError,
    MetadataRequestError,
)
from forkline.metadata.etcd_messages import (
    PROBE_KEY,
    SCRATCH_PUT,
    Alarm,
    RangeRequest,
    RevisionComparison,
    TxnRequest,
)
from forkline.metadata.quota import StoreUsage, parse_usage
from forkline.utils.concurrency import BackgroundTasks

MAINTENANCE_TIMEOUT_SECONDS = 60.0
USAGE_WAIT_SECONDS = 0.5
# After a reclamation, a process starts no other for a multiple of its duration, within bounds.
RECLAIM_INTERVAL_FACTOR = 20
MIN_RECLAIM_INTERVAL_SECONDS = 5.0
MAX_RECLAIM_INTERVAL_SECONDS = 300.0

logger = logging.getLogger(__name__)


class EtcdSpace:
    """The space management of `EtcdStore`, whose methods of the same names call these."""

    def __init__(self, endpoints: Endpoints) -> None:
        self._endpoints = endpoints
        self._usage = CachedRead(self._fetch_usage)
        self._reclamations = BackgroundTasks()
        self._next_reclaim_time = -math.inf
        self._defragmented_bytes = 0  # `used_bytes` after this process's last defragmentation

    async def read_usage(self) -> StoreUsage | None:
        return await self._usage.get_value(USAGE_WAIT_SECONDS)

    async def require_headroom(self) -> None:
        """Raise `MetadataQuotaError` if etcd is too near its quota for a new run.

        This waits for etcd only if the cached usage is old, or over that threshold.
        """
        usage = await self._usage.get_recent_value(USAGE_WAIT_SECONDS)
        if usage and not usage.has_headroom:
            await self.reclaim_space()
            usage = await self.read_usage()
        if usage and not usage.has_headroom:
            raise MetadataQuotaError(usage.format_warning())

    async def require_writable(self) -> None:
        """Raise if etcd refuses writes. The probe writes nothing.

        It is a txn whose comparison fails, and etcd checks its quota and alarms before the
        comparison.
        """
        request = TxnRequest([RevisionComparison(PROBE_KEY, 1)], [SCRATCH_PUT])
        await self._endpoints.send_hedged(etcd_messages.TXN_PATH, request)

    async def compact(self) -> None:
        try:
            await self._compact_and_clear_alarms()
        except MetadataAccessError as error:
            logger.warning("cannot compact etcd, which needs its auto-compaction then: %s", error)

    def start_reclamation(self) -> asyncio.Task[None] | None:
        """Compact after a refusal. Returns None if that is running, or has run too recently.

        A node cannot start without a write, so the periodic compaction alone may never come.
        """
        if self._reclamations or time.monotonic() < self._next_reclaim_time:
            return None
        return self._reclamations.start(self._run_reclamation())

    async def reclaim_space(self) -> None:
        """Wait for a new reclamation, if one is due. It outlasts a cancelled caller."""
        if reclamation := self.start_reclamation():
            await asyncio.shield(reclamation)

    async def close(self) -> None:
        await self._reclamations.cancel_all()
        await self._usage.close()

    async def _run_reclamation(self) -> None:
        started_at = time.monotonic()
        try:
            await self.compact()
            await self.require_writable()
        except ForklineError as error:
            logger.error("cannot free enough space in etcd: %s", error)
        interval_seconds = RECLAIM_INTERVAL_FACTOR * (time.monotonic() - started_at)
        self._next_reclaim_time = time.monotonic() + min(
            max(interval_seconds, MIN_RECLAIM_INTERVAL_SECONDS), MAX_RECLAIM_INTERVAL_SECONDS
        )

    async def _fetch_usage(self) -> StoreUsage | None:
        return parse_usage(await self._endpoints.fetch_metrics())

    async def _compact_and_clear_alarms(self) -> None:
        endpoints = self._endpoints
        # Past its quota, etcd 3.4.16 refuses every txn. An outdated revision only compacts less.
        response = await endpoints.send_hedged(etcd_messages.RANGE_PATH, RangeRequest(PROBE_KEY))
        revision = response.header.revision
        response = await endpoints.send_hedged(etcd_messages.ALARM_PATH, Alarm())
        alarms = [alarm for alarm in response.alarms if alarm.alarm == "NOSPACE"]
        await self._compact_history(endpoints.preferred_url, revision)
        if not (alarms or await self._needs_defragmentation()):
            return
        await self._defragment_members(revision)
        for alarm in alarms:
            request = replace(alarm, action="DEACTIVATE")
            await endpoints.send_hedged(etcd_messages.ALARM_PATH, request)
        if usage := await self._usage.refresh_value():
            self._defragmented_bytes = usage.used_bytes

    async def _needs_defragmentation(self) -> bool:
        """Whether a compacted store lacks headroom, which partly filled pages may explain."""
        usage = await self._usage.refresh_value()
        if usage and not usage.has_headroom:
            await self._release_pending_pages()
            usage = await self._usage.refresh_value()
        if usage is None or usage.has_headroom:
            return False
        # A repetition helps only after the data has changed.
        return abs(usage.used_bytes - self._defragmented_bytes) > usage.headroom_bytes // 4

    async def _release_pending_pages(self) -> None:
        """Make etcd count the pages that a compaction has freed.

        It does so only when it flushes a later put, and an idle cluster makes none. So this writes
        a scratch key, and forces the flush with a physical compaction.
        """
        request = TxnRequest([], [SCRATCH_PUT])
        response = await self._endpoints.send_hedged(etcd_messages.TXN_PATH, request)
        await self._compact_history(self._endpoints.preferred_url, response.header.revision)

    async def _defragment_members(self, revision: int) -> None:
        """Shrink each member's file, whose size the quota limits."""
        logger.warning("etcd is near or past its quota; defragmenting its members")
        for url in self._endpoints.urls:  # one at a time: a member blocks while it defragments
            if await self._endpoints.health.is_silent(url):  # The alarm must not wait for it.
                logger.warning("cannot defragment the etcd member %s: no reply", url)
                continue
            try:
                await self._compact_history(url, revision)
                await self._send_maintenance(url, etcd_messages.DEFRAGMENT_PATH, msgspec.Struct())
            except EndpointError as error:
                logger.warning("cannot defragment an etcd member: %s", error)

    async def _compact_history(self, url: str, revision: int) -> None:
        """Compact up to `revision`, and wait until the member at `url` has freed the pages."""
        request = etcd_messages.CompactionRequest(revision - 1, physical=True)
        try:
            await self._send_maintenance(url, etcd_messages.COMPACTION_PATH, request)
        except MetadataRequestError as error:
            if etcd_messages.COMPACTED_ERROR_TEXT not in str(error):
                raise

    async def _send_maintenance(self, url: str, path: str, request: msgspec.Struct) -> None:
        await self._endpoints.send_once(url, path, request, MAINTENANCE_TIMEOUT_SECONDS)
