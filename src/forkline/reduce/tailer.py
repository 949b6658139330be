"""Indexes runs while they are open, so that a read or a seal has few batches left to index."""

import asyncio
import functools
import logging
import time

from msgspec.structs import replace

from forkline.concurrency import Jobs
from forkline.errors import ForklineError
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.index_cache import IndexCache
from forkline.reduce.local_storage import LocalStorage
from forkline.reduce.messages import Reduction
from forkline.reduce.placement import choose_partition_count
from forkline.reduce.remote_tailer import peek_parts
from forkline.replication.messages import ListOpenStreamIds, ListOpenStreams, OpenStream
from forkline.replication.reducers import Selection
from forkline.rpc.transport import Endpoint

POLL_INTERVAL_SECONDS = 0.04
# The replica lists every changed stream, so this bounds the share of its time that polls take.
POLL_DELAY_SECONDS_PER_STREAM = 0.001
# Each addition has a fixed cost, so fewer new records than this wait for the next full listing.
MIN_NEW_RECORD_COUNT = 512
# A full listing has every change since the last one, and shows which runs are no longer open.
FULL_LISTING_INTERVAL_SECONDS = 5
MAX_CONCURRENT_STREAMS = 2
REMOTE_INTERVAL_SECONDS = 0.1
IDLE_REMOTE_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class Tailer:
    """Follows the local replica for the partitions that a reduce would assign to `endpoint`."""

    def __init__(
        self,
        endpoint: Endpoint,
        storage: LocalStorage,
        cache: IndexCache,
        dispatcher: Dispatcher,
        jobs: Jobs[str],
    ) -> None:
        self._endpoint = endpoint
        self._storage = storage
        self._cache = cache
        self._dispatcher = dispatcher
        self._jobs = jobs
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_STREAMS)
        self._version = self._full_listing_version = 0
        self._next_full_listing_at = 0.0
        self._visited_record_counts: dict[str, int] = {}  # by stream ID

    async def poll_replica(self) -> None:
        """Learn which streams have grown, and start to index those that are due."""
        is_full = time.monotonic() >= self._next_full_listing_at
        request = ListOpenStreams(self._full_listing_version if is_full else self._version)
        items = await self._storage.call_replica(request, list[OpenStream])
        self._version = max((item.version for item in items), default=self._version)
        if is_full:
            self._next_full_listing_at = time.monotonic() + FULL_LISTING_INTERVAL_SECONDS
            self._full_listing_version = self._version
            open_ids = await self._storage.call_replica(ListOpenStreamIds(), set[str])
            self._cache.set_open_streams(open_ids)
            for stream_id in self._visited_record_counts.keys() - open_ids:
                del self._visited_record_counts[stream_id]
        for item in items:
            stream_id = item.stream.stream_id
            new_record_count = item.record_count - self._visited_record_counts.get(stream_id, 0)
            if item.others:
                self._jobs.start(stream_id, functools.partial(self._visit_spread_run, item))
            elif new_record_count >= (1 if is_full else MIN_NEW_RECORD_COUNT):
                self._jobs.start(stream_id, functools.partial(self._visit_stream, item))
        await asyncio.sleep(len(items) * POLL_DELAY_SECONDS_PER_STREAM)

    async def _visit_spread_run(self, item: OpenStream) -> None:
        """No replica here sees the run's other streams grow, so they are polled."""
        stream_id, is_active = item.stream.stream_id, False
        try:
            others, record_count = await peek_parts(self._dispatcher, item)
            item = replace(item, record_count=item.record_count + record_count)
            if item.record_count != self._visited_record_counts.get(stream_id):
                is_active = await self._visit_stream(item, *others)
        except ForklineError as error:
            logger.info("cannot index the streams of %s ahead: %s", stream_id, error)
        await asyncio.sleep(REMOTE_INTERVAL_SECONDS if is_active else IDLE_REMOTE_INTERVAL_SECONDS)

    async def _visit_stream(self, item: OpenStream, *others: Selection) -> bool:
        """Returns whether this reducer has a partition of the run."""
        stream, has_partition = item.stream, False
        selection = Selection("", item.config, stream, item.batches, holders=(), others=others)
        partition_count = choose_partition_count(item.config, stream, item.record_count)
        reduction = Reduction((selection,), item.config.fixed_kinds, partition_count)
        for partition in range(partition_count):
            if await self._dispatcher.is_preferred(self._endpoint, stream, partition):
                has_partition = True
                async with self._slots:
                    await self._cache.extend_index(reduction, partition)
        self._visited_record_counts[stream.stream_id] = item.record_count
        return has_partition
