"""Indexes runs while they are open, so that a read or a seal has few batches left to index."""

import asyncio
import functools
import logging
import math
import time

from msgspec.structs import replace

from forkline.errors import ForklineError
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.partition_placement import plan_partition_count
from forkline.reduce.partitions.remote_tailer import peek_parts
from forkline.reduce.partitions.root_placement import RootLocator
from forkline.reduce.reducer_messages import (
    ChoosePartitionCount,
    ExtendIndex,
    Reduction,
    SetOpenStreams,
)
from forkline.reduce.streams.local_storage import LocalStorage
from forkline.replication.reducers import Selection
from forkline.replication.replica_messages import ListOpenStreamIds, ListOpenStreams, OpenStream
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import REDUCER_ROLE_PREFIX, Endpoint
from forkline.utils.concurrency import Jobs

# The interval follows the ingest rate: it halves after a poll that finds work, and otherwise grows.
MIN_POLL_INTERVAL_SECONDS = 0.01  # only while a run of this reducer is nearly complete, or spread
BUSY_POLL_INTERVAL_SECONDS = 0.04
MAX_POLL_INTERVAL_SECONDS = 0.25
FAILED_POLL_INTERVAL_SECONDS = 1.0  # each failure is logged
POLL_BACKOFF_FACTOR = 1.5
# The replica lists every changed stream, so this bounds the share of its time that polls take.
POLL_DELAY_SECONDS_PER_STREAM = 0.001
# Each addition has a fixed cost, so fewer new records than this wait for the next full listing.
MIN_NEW_RECORD_COUNT = 1024
# A seal waits for the records that are not indexed, so a nearly complete run is followed closely.
MIN_NEW_RECORD_COUNT_BEFORE_SEAL = 128
NEARLY_COMPLETE_FRACTION = 0.95
# A full listing has every change since the last one, and shows which runs are no longer open.
FULL_LISTING_INTERVAL_SECONDS = 5
MIN_INDEXED_RECORD_COUNT = 32  # a read indexes fewer in little more than the fixed cost
# A second reducer indexes a run that has stored this much. Less is indexed in under a second.
MIN_STANDBY_BYTES = 96 * 2**20
REMOTE_INTERVAL_SECONDS = 0.1
IDLE_REMOTE_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class Tailer:
    """Follows the local replica, and has the node's reducers index their partitions.

    A node has one tailer, so that the cost of polling does not grow with its reducers.
    """

    def __init__(
        self,
        context: NodeContext,
        storage: LocalStorage,
        dispatcher: Dispatcher,
        roots: RootLocator,
        jobs: Jobs[str],
    ) -> None:
        self._context = context
        self._storage = storage
        self._dispatcher = dispatcher
        self._roots = roots
        self._jobs = jobs
        self._version = self._full_listing_version = 0
        self._next_full_listing_at = 0.0
        self._interval_seconds = MIN_POLL_INTERVAL_SECONDS
        self._visited_record_counts: dict[str, int] = {}  # by stream ID
        self._own_stream_ids: set[str] = set()  # of which it has indexed a partition

    async def poll_replica(self) -> None:
        """Find out which streams have grown, and start to index those that are due."""
        is_full = time.monotonic() >= self._next_full_listing_at
        request = ListOpenStreams(self._full_listing_version if is_full else self._version)
        try:
            items = await self._storage.call_replica(request, list[OpenStream])
        except ForklineError:
            await asyncio.sleep(FAILED_POLL_INTERVAL_SECONDS)
            raise
        self._version = max((item.version for item in items), default=self._version)
        if is_full:
            self._next_full_listing_at = time.monotonic() + FULL_LISTING_INTERVAL_SECONDS
            self._full_listing_version = self._version
            open_ids = await self._storage.call_replica(ListOpenStreamIds(), set[str])
            settings, call = self._context.settings, self._context.transport.call
            for slot in range(settings.reducer_count):
                reducer = Endpoint(settings.name, f"{REDUCER_ROLE_PREFIX}{slot}")
                call(reducer, SetOpenStreams(open_ids), type(None), FULL_LISTING_INTERVAL_SECONDS)
            self._own_stream_ids &= open_ids
            for stream_id in self._visited_record_counts.keys() - open_ids:
                del self._visited_record_counts[stream_id]
        has_work = any(not item.others and self._is_due(item) for item in items)
        for item in items:
            if item.others:
                visit = functools.partial(self._visit_spread_run, item)
                self._jobs.start(item.stream.stream_id, visit)
            elif self._is_due(item) or (is_full and self._has_idle_records(item)):
                self._jobs.start(item.stream.stream_id, functools.partial(self._visit_stream, item))
        interval_seconds = self._interval_seconds * (0.5 if has_work else POLL_BACKOFF_FACTOR)
        min_seconds = min(self._interval_seconds * POLL_BACKOFF_FACTOR, BUSY_POLL_INTERVAL_SECONDS)
        if any(_is_nearly_complete(i) for i in items if i.stream.stream_id in self._own_stream_ids):
            min_seconds = MIN_POLL_INTERVAL_SECONDS
        self._interval_seconds = min(max(interval_seconds, min_seconds), MAX_POLL_INTERVAL_SECONDS)
        delay_seconds = max(self._interval_seconds, len(items) * POLL_DELAY_SECONDS_PER_STREAM)
        await asyncio.sleep(delay_seconds - MIN_POLL_INTERVAL_SECONDS)

    def _count_new_records(self, item: OpenStream) -> int:
        return item.record_count - self._visited_record_counts.get(item.stream.stream_id, 0)

    def _has_idle_records(self, item: OpenStream) -> bool:
        return item.record_count >= MIN_INDEXED_RECORD_COUNT and self._count_new_records(item) > 0

    def _is_due(self, item: OpenStream) -> bool:
        # Placeholders are indexed at the first record: a root is chosen by the load at that time.
        is_new = item.record_count and item.stream.stream_id not in self._visited_record_counts
        if is_new and item.roster and item.config.planned_entry_count >= MIN_NEW_RECORD_COUNT:
            return True
        if _is_nearly_complete(item):
            return self._count_new_records(item) >= MIN_NEW_RECORD_COUNT_BEFORE_SEAL
        return self._count_new_records(item) >= MIN_NEW_RECORD_COUNT

    async def _visit_spread_run(self, item: OpenStream) -> None:
        """No replica here sees the run's other streams grow, so they are polled."""
        stream_id, is_active, started_at = item.stream.stream_id, False, time.monotonic()
        try:
            others, record_count = await peek_parts(self._dispatcher, item)
            item = replace(item, record_count=item.record_count + record_count)
            if item.record_count != self._visited_record_counts.get(stream_id):
                is_active = await self._visit_stream(item, *others)
        except ForklineError as error:
            logger.info("cannot index the streams of %s ahead: %s", stream_id, error)
        if is_active:
            self._interval_seconds = MIN_POLL_INTERVAL_SECONDS
        interval_seconds = REMOTE_INTERVAL_SECONDS if is_active else IDLE_REMOTE_INTERVAL_SECONDS
        await asyncio.sleep(started_at + interval_seconds - time.monotonic())

    async def _visit_stream(self, item: OpenStream, *others: Selection) -> bool:
        """Returns whether this node has a partition of the run."""
        stream, has_partition = item.stream, False
        selection = Selection("", item.config, stream, item.batches, (), item.roster, others=others)
        partition_count = plan_partition_count(item.config, stream, item.record_count)
        offset = await self._roots.get_offset(stream, item.config.expected_workers)
        if partition_count > 1:
            query = ChoosePartitionCount(item.config, stream, item.record_count)
            partition_count = await self._dispatcher.call_reducer(stream, offset, query, int)
        reduction = Reduction((selection,), item.config.fixed_kinds, partition_count)
        reduction = replace(reduction, record_count=item.record_count)
        timeout_seconds = self._context.settings.reduce_timeout_seconds
        for partition in range(partition_count):
            if reducer := await self._dispatcher.find_local_reducer(stream, partition + offset):
                has_partition = True
                await self._context.transport.call(
                    reducer, ExtendIndex(reduction, partition), type(None), timeout_seconds
                )
        if 2 * item.size_bytes >= MIN_STANDBY_BYTES and partition_count == 1 and not has_partition:
            # The first calls only start the pings that show which nodes are up.
            reducer = await self._dispatcher.find_local_standby(stream, offset)
            if reducer and item.size_bytes >= MIN_STANDBY_BYTES:
                request = ExtendIndex(reduction, 0, is_standby=True)
                await self._context.transport.call(reducer, request, type(None), timeout_seconds)
        self._visited_record_counts[stream.stream_id] = item.record_count
        if has_partition:
            self._own_stream_ids.add(stream.stream_id)
        return has_partition


def _is_nearly_complete(item: OpenStream) -> bool:
    expected_workers = item.config.expected_workers or math.inf
    return item.record_count >= NEARLY_COMPLETE_FRACTION * expected_workers >= MIN_NEW_RECORD_COUNT
