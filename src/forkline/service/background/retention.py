"""Deleting sealed runs after their retention period, in a way that no single clock can cause.

A majority of a run's replicas must each find that the period has passed since it stored the seal,
both on its wall clock and in the time that its process has been running. No timestamp of another
node counts, and neither does a wall clock alone, which the nodes of one machine share.
"""

import asyncio
import logging
import math

from forkline.archives.archive_manager import NO_OBJECT_STORE_MESSAGE
from forkline.archives.tier.archive_tier import ArchiveTier
from forkline.errors import ForklineError, UnavailableError
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import QuorumReply
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import CheckExpiry
from forkline.replication.witness.witness_store import get_indexed_run_id
from forkline.rpc.transport import Handlers
from forkline.service.lifecycle import Lifecycle
from forkline.utils.concurrency import repeat_forever

MAX_INTERVAL_SECONDS = 3600.0
VOTE_TIMEOUT_SECONDS = 0.5
PAGE_SIZE = 1024
MAX_CONCURRENT_DELETIONS = 32

logger = logging.getLogger(__name__)


class Retention:
    """Deletes this replica's expired runs, and votes on those that its peers want to delete."""

    def __init__(
        self, lifecycle: Lifecycle, replica: Replica, witness: Witness, tier: ArchiveTier | None
    ) -> None:
        self._lifecycle = lifecycle
        self._replica = replica
        self._witness = witness
        self._tier = tier
        settings = lifecycle.context.settings
        self._seconds_by_prefix = {"": settings.retention_seconds or math.inf}
        self._seconds_by_prefix |= settings.retention_by_prefix
        self._periods = sorted(set(self._seconds_by_prefix.values()) - {math.inf})

    def get_handlers(self) -> Handlers:
        return {CheckExpiry: self.check_expiry}

    async def run(self) -> None:
        if self._periods:
            interval_seconds = min(self._periods[0] / 4, MAX_INTERVAL_SECONDS)
            await repeat_forever(self._delete_expired_runs, interval_seconds)

    async def check_expiry(self, request: CheckExpiry) -> QuorumReply:
        if not await self._has_expired(request.run_id):
            raise UnavailableError(f"{self._replica.name} retains run {request.run_id!r}")
        return QuorumReply(self._replica.get_epochs(request.replicas))

    def _get_period(self, run_id: str) -> float:
        """Return the seconds of the longest prefix of `run_id`."""
        return self._seconds_by_prefix[max(filter(run_id.startswith, self._seconds_by_prefix))]

    async def _has_expired(self, run_id: str) -> bool:
        copy = await self._witness.read_copy(run_id)
        if copy is None or copy.seal_seen_at is None:
            return False
        now, then = self._witness.read_clocks(), copy.seal_seen_at
        ages = (now.uptime_seconds - then.uptime_seconds, now.unix_time - then.unix_time)
        return min(ages) >= self._get_period(run_id)

    async def _delete_expired_runs(self) -> None:
        for period in self._periods:
            cutoff, after = self._witness.read_clocks().uptime_seconds - period, ""
            while keys := await self._witness.copies.list_sealed_before(cutoff, after, PAGE_SIZE):
                run_ids = [
                    x for x in map(get_indexed_run_id, keys) if self._get_period(x) == period
                ]
                for start in range(0, len(run_ids), MAX_CONCURRENT_DELETIONS):
                    batch = run_ids[start : start + MAX_CONCURRENT_DELETIONS]
                    await asyncio.gather(*map(self._delete_if_expired, batch))
                after = keys[-1]

    async def _delete_if_expired(self, run_id: str) -> None:
        if not await self._has_expired(run_id):
            return
        try:
            run = await self._lifecycle.runs.read_run(run_id)
            await self._witness.observe_runs([run])
            if run.is_deleted or run.is_pinned or run.may_lack_pin or run.is_restoring:
                return
            # `confirm_run` raises if a majority of the home group has lost its disks, which may
            # have held a pin. `read_run` does not.
            await self._lifecycle.runs.confirm_run(run)
            stream = self._replica.context.directory.reassign_stream(run, run.primary_stream)
            vote = CheckExpiry(run_id, stream.replicas)
            await self._lifecycle.quorums.gather(stream, vote, QuorumReply, VOTE_TIMEOUT_SECONDS)
            if self._tier:
                if (run := await self._tier.pins.restore_pin(run)).is_pinned:
                    return
            elif run.has_stored_objects:
                raise UnavailableError(NO_OBJECT_STORE_MESSAGE)
            logger.info("deleting run %s: its retention period has ended", run_id)
            await self._lifecycle.delete_run(run_id, pin_version=run.pin_version)
        except ForklineError as error:
            logger.debug("run %s is retained for now: %s", run_id, error)
