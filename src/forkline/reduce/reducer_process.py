"""Entry points of the reducer and archiver processes. Each runs until it is cancelled."""

import asyncio
import functools
import mmap
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from forkline.pooling.index.kernel_threads import KERNEL_THREADS, MAX_EXTRA_THREAD_COUNT
from forkline.pooling.numerics.arrays import MAPPING_POOL
from forkline.reduce import reducer_messages
from forkline.reduce.archive_builder import ArchiveBuilder
from forkline.reduce.coordinator.progress_counter import ProgressCounter, count_trials
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.coordinator.root import Root
from forkline.reduce.coordinator.run_rosters import RunRosters
from forkline.reduce.coordinator.run_summaries import RunSummaries
from forkline.reduce.coordinator.stored_id_lister import StoredIdLister
from forkline.reduce.dispatch import Dispatcher
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind
from forkline.reduce.memory.reducer_heap import maintain_heap, share_heap_among_threads
from forkline.reduce.partitions.root_placement import RootAssigner, RootLocator
from forkline.reduce.partitions.tailer import MIN_POLL_INTERVAL_SECONDS, Tailer
from forkline.reduce.partitions.tree import TreeNode
from forkline.reduce.scheduling import DeadlineExecutor, ReduceQueues
from forkline.reduce.streams.local_storage import LocalStorage
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.reduce.summaries.summary_files import SummaryFiles
from forkline.replication.replica import REPAIR_RESERVE_FRACTION
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext, serve_peers
from forkline.rpc.shared_listener import SharedListener
from forkline.rpc.transport import ARCHIVER_ROLE, REDUCER_ROLE_PREFIX, Endpoint, Handlers
from forkline.utils.concurrency import Jobs, repeat_forever

# The rest of a node's budget is for process images, ingest queues and the reduces in progress.
INDEX_BUDGET_FRACTION = 0.5
# Freed index memory is kept for reuse, in addition to the indexes' budget.
POOL_BUDGET_FRACTION = 0.125
SUMMARY_BUDGET_FRACTION = 0.25  # in addition too
MAX_POOL_BYTES = 2**29
HEARTBEAT_INTERVAL_SECONDS = 0.5
EVICTION_INTERVAL_SECONDS = 0.2
EVICTION_SECONDS_PER_INDEX = 0.0005  # a pass visits every index, so many lengthen the interval
# More than the queues admit, so that a large run never keeps a small one from its turn.
REDUCER_THREAD_COUNT = 80
ARCHIVER_THREAD_COUNT = 4
GIL_SWITCH_INTERVAL_SECONDS = 0.0005


async def run_reducer(
    context: NodeContext, listener: SharedListener, slot: int, usage_memory: mmap.mmap | None = None
) -> None:
    """Serve as this node's reducer number `slot`. `usage_memory` is from `create_usage_memory`."""
    settings = context.settings
    _configure_threads(DeadlineExecutor(REDUCER_THREAD_COUNT))
    storage = LocalStorage(context)
    budget_bytes = settings.memory_budget_bytes * INDEX_BUDGET_FRACTION
    pool_bytes = int(
        min(MAX_POOL_BYTES, budget_bytes * POOL_BUDGET_FRACTION / settings.reducer_count)
    )
    MAPPING_POOL.max_idle_bytes = pool_bytes
    KERNEL_THREADS.extra_thread_count = min(settings.ingress_count - 1, MAX_EXTRA_THREAD_COUNT)
    dispatcher = Dispatcher(context)
    reader = StreamReader(context, storage, dispatcher)
    usage = NodeUsage(usage_memory, slot)
    cache = IndexCache(reader, int(budget_bytes), settings, usage)
    queues = ReduceQueues(partial(usage.set_own_value, UsageKind.DECISIONS))
    endpoint = Endpoint(settings.name, f"{REDUCER_ROLE_PREFIX}{slot}")
    tree = TreeNode(endpoint, context.transport, cache, dispatcher)
    roots = RootLocator(dispatcher)
    reductions = Reductions(reader, cache, tree, queues, roots, settings.reduce_fan_in)
    rosters = RunRosters(reader, cache, queues, reductions)
    stored_ids = StoredIdLister(context, slot, reader, dispatcher, queues)
    files = SummaryFiles(context, dispatcher)
    summary_bytes = int(budget_bytes * SUMMARY_BUDGET_FRACTION)
    summaries = RunSummaries(
        reductions, rosters, queues, files, summary_bytes, summary_bytes // settings.reducer_count
    )
    root = Root(reader, stored_ids, cache, queues, reductions, rosters, summaries)
    progress = ProgressCounter(
        reader,
        cache,
        queues,
        settings.max_open_runs,
        rosters.count_cells,
        functools.partial(count_trials, reductions),
    )

    async def set_open_streams(request: reducer_messages.SetOpenStreams) -> None:
        cache.set_open_streams(request.stream_ids)

    handlers: Handlers = {
        Ping: storage.answer_ping,
        reducer_messages.AssignRoots: RootAssigner(context, dispatcher, roots).assign_roots,
        reducer_messages.ExtendIndex: root.extend_index,
        reducer_messages.SetOpenStreams: set_open_streams,
        reducer_messages.ChoosePartitionCount: root.choose_partition_count,
        reducer_messages.PrepareSeal: root.prepare_seal,
        reducer_messages.CountSelection: root.count_selection,
        reducer_messages.CountReportedWorkers: root.count_reported_workers,
        reducer_messages.CountParts: root.count_parts,
        reducer_messages.ComputeDocument: root.compute_document,
        reducer_messages.EvaluateGate: root.gates.evaluate_gate,
        reducer_messages.ListRecordIds: root.list_record_ids,
        reducer_messages.FindMissing: root.find_missing,
        reducer_messages.CountProgress: progress.count_progress,
        reducer_messages.ReadSummary: summaries.read_summary,
        reducer_messages.ReadRoster: rosters.read_roster,
        reducer_messages.SurveySelection: root.gates.survey_selection,
        reducer_messages.FindMissingWorkers: rosters.find_missing_workers,
        reducer_messages.CountStored: reader.count_stored,
        reducer_messages.ListStoredIds: stored_ids.list_stored_ids,
        reducer_messages.ReadStreamPart: reader.read_part,
        reducer_messages.AnswerRound: tree.answer_round,
        reducer_messages.VerifyFiles: cache.verify_mapped_files,
        reducer_messages.ReleaseSnapshots: tree.release_own_snapshots,
    }
    with closing(await serve_peers(context, endpoint.role, listener, handlers)):
        async with asyncio.TaskGroup() as group:
            if slot == 0:
                tailer = Tailer(context, storage, dispatcher, roots, Jobs(group))
                group.create_task(repeat_forever(tailer.poll_replica, MIN_POLL_INTERVAL_SECONDS))
            group.create_task(maintain_heap(cache, pool_bytes))
            group.create_task(_record_heartbeats(usage))
            while True:
                index_seconds = len(cache.indexes) * EVICTION_SECONDS_PER_INDEX
                await asyncio.sleep(max(EVICTION_INTERVAL_SECONDS, index_seconds))
                cache.evict_indexes()


async def _record_heartbeats(usage: NodeUsage) -> None:
    while True:
        usage.record_heartbeat()
        await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)


async def run_archiver(context: NodeContext, listener: socket.socket) -> None:
    """Serve as this node's archiver."""
    _configure_threads(ThreadPoolExecutor(ARCHIVER_THREAD_COUNT))
    storage = LocalStorage(context)
    dispatcher = Dispatcher(context)
    reader = StreamReader(context, storage, dispatcher)
    min_free_bytes = int(context.settings.reserved_disk_bytes * REPAIR_RESERVE_FRACTION)
    archiver = ArchiveBuilder(storage, reader, min_free_bytes)
    handlers: Handlers = {
        Ping: storage.answer_ping,
        reducer_messages.BuildArchive: archiver.build_archive,
        reducer_messages.VerifyArchive: archiver.verify_archive,
        reducer_messages.WriteSummary: SummaryFiles(context, dispatcher).write_summary,
        reducer_messages.CountExport: archiver.count_export,
        reducer_messages.OpenExport: archiver.open_export,
        reducer_messages.ReadExport: archiver.read_export,
    }
    with closing(await serve_peers(context, ARCHIVER_ROLE, listener, handlers)):
        await asyncio.Future()


def _configure_threads(executor: ThreadPoolExecutor) -> None:
    share_heap_among_threads()
    asyncio.get_running_loop().set_default_executor(executor)
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
