"""When a replica builds or copies an archive: after its peers' turns, and after the log's work."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from forkline.archives.archive_placement import get_replica_rank, rank_replicas
from forkline.metadata.model import Stream
from forkline.replication.replica import Replica
from forkline.storage.log import CONGESTION_WINDOW_SECONDS

# One replica builds and the others copy. The next by rank builds only after this delay.
BUILD_TAKEOVER_SECONDS = 15.0
# For this share of that delay, the others send nothing and wait for the builder's `ObtainArchive`.
PASSIVE_FRACTION = 0.2
# A larger stream stays in a congested log for up to this long: see journal/long-trials.md.
MIN_DEFERRED_BYTES = 2**20
MAX_DEFERRAL_SECONDS = 120.0


class ArchiveSchedule:
    """Measures each closed stream's delays from the first call that names it."""

    def __init__(self, replica: Replica) -> None:
        self.is_urgent = False  # the node is unready for lack of a stream, so nothing is deferred
        self._replica = replica
        self._context = replica.context
        self._closed_since: dict[str, float] = {}

    def forget_stream(self, stream_id: str) -> None:
        self._closed_since.pop(stream_id, None)

    def get_build_rank(self, stream: Stream) -> int:
        """Return how many replicas precede this one in `rank_replicas` and are not unreachable."""
        names = rank_replicas(self._context, stream)[: get_replica_rank(self._context, stream)]
        return len(names) - len(self._context.liveness.list_unreachable(names))

    def may_take_over(self, stream: Stream, rank: int) -> bool:
        """Whether the replica of `rank` has waited long enough for those before it."""
        return self._measure_wait_seconds(stream) >= BUILD_TAKEOVER_SECONDS * rank

    def is_waiting_for_builder(self, stream: Stream) -> bool:
        return (
            stream.state == "closed"
            and not self.is_urgent
            and self.get_build_rank(stream) > 0
            and self._measure_wait_seconds(stream) < PASSIVE_FRACTION * BUILD_TAKEOVER_SECONDS
        )

    @asynccontextmanager
    async def acquire_slot(self, slots: asyncio.Semaphore, stream: Stream) -> AsyncIterator[None]:
        """Wait for one of `slots`, and then until the log leaves the disk some capacity."""
        async with slots:
            while (wait_seconds := self._measure_wait_seconds(stream)) < 0:
                await asyncio.sleep(max(-wait_seconds, CONGESTION_WINDOW_SECONDS))
            yield

    def _measure_wait_seconds(self, stream: Stream) -> float:
        """Return for how long the stream's archive has been due. Negative while it is deferred."""
        now, store = asyncio.get_running_loop().time(), self._replica.store
        due_at = self._closed_since.setdefault(stream.stream_id, now)
        if (
            store.log.congested_until > due_at
            and not self.is_urgent
            and store.get_size(stream.stream_id) >= MIN_DEFERRED_BYTES
            and store.log.has_room_to_double()
        ):
            due_at = min(store.log.congested_until, due_at + MAX_DEFERRAL_SECONDS)
        return now - due_at
