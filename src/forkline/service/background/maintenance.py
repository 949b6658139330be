"""Transitions that no client is waiting for: automatic and abandoned seals, and evacuations."""

import asyncio
import functools
import math
from contextlib import suppress

from msgspec.structs import replace

from forkline.archives.archive_placement import get_membership, get_replica_rank
from forkline.errors import ForklineError, RunIncompleteError, UnavailableError
from forkline.metadata.change_log import prune_changes
from forkline.metadata.model import Run, Stream, get_run_id
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import Blocker
from forkline.service.background.run_mover import RunMover
from forkline.service.cluster_service import STATUS_TIMEOUT_SECONDS
from forkline.service.lifecycle import Lifecycle
from forkline.service.scaling.run_size import count_stored_records
from forkline.utils.concurrency import Jobs, repeat_forever

INTERVAL_SECONDS = 0.25
TAKEOVER_SECONDS = 2.0  # each replica leaves a job to the one before it for this long
# The first late stream of a run is closed after this long, and each later one after twice as long.
LATE_STREAM_SECONDS = 30.0
MAX_LATE_STREAM_SECONDS = 86_400.0
METADATA_COMPACTION_SECONDS = 300.0
MAX_CONCURRENT_EVACUATIONS = 16
OVERDUE_SEAL_SECONDS = 10.0


def _count_required_records(run: Run) -> float:
    """Return the fewest records of a complete run. Any worker can report the cells of a trial."""
    return 1 if run.config.planned_entry_count else run.config.expected_workers or math.inf


class Maintenance:
    """Closes the streams of this replica that are due.

    A stream's replicas act in the order of their ranks, and each transition is a compare-and-swap,
    so several may try at once.
    """

    def __init__(
        self, lifecycle: Lifecycle, replica: Replica, poller: MetadataPoller, jobs: Jobs[str]
    ) -> None:
        self._lifecycle = lifecycle
        self._context = lifecycle.context
        self._replica = replica
        self._poller = poller
        self._jobs = jobs
        self._seen_since: dict[str, float] = {}  # of open late streams, on the monotonic clock
        self._due_since: dict[str, float] = {}
        # The stored records and the run's placement version at the last refused seal.
        self._incomplete_counts: dict[str, tuple[int, int]] = {}
        self._mover = RunMover(lifecycle)
        self._evacuation_slots = asyncio.Semaphore(MAX_CONCURRENT_EVACUATIONS)
        self._membership = get_membership(self._context)
        # Includes every run that is due, or can become so without a change of its value or batches.
        self._watched_ids = dict.fromkeys(poller.active_runs)
        self._store_version = 0
        poller.listeners.append(self._watch_run)

    def _watch_run(self, run: Run) -> None:
        self._watched_ids[run.run_id] = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self._close_due_streams, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._compact_metadata, METADATA_COMPACTION_SECONDS))

    async def _close_due_streams(self) -> None:
        now = asyncio.get_running_loop().time()
        due_since = {}
        runs = self._take_watched_runs()
        for run, stream in ((r, s) for r in runs for s in self._poller.list_logged_streams(r)):
            state = self._replica.streams.states.get(stream.stream_id)
            if state and state.is_fenced and stream.state == "open":
                # A restored store can have lost a fence that no disk had witnessed yet.
                stream = replace(stream, state="fenced", is_evacuated=state.is_evacuated)
            if run.state == "sealed" and not stream.is_final:
                self._watch_run(run)
            if not self._is_due(run, stream):
                continue
            self._watch_run(run)
            due_since[stream.stream_id] = self._due_since.get(stream.stream_id, now)
            # Whoever fenced the stream has the first rank.
            rank = get_replica_rank(self._context, stream) + (stream.state == "fenced")
            if now - due_since[stream.stream_id] >= rank * TAKEOVER_SECONDS:
                job = self._finish_seal if run.state == "sealing" else self._close_stream
                self._jobs.start(stream.stream_id, functools.partial(job, run, stream))
        self._due_since = due_since
        for values in self._incomplete_counts, self._seen_since:
            for stream_id in [key for key in values if key not in self._replica.streams.states]:
                del values[stream_id]

    def _take_watched_runs(self) -> list[Run]:
        store, table = self._replica.store, self._replica.streams
        stream_ids = [*store.list_changed_streams(self._store_version), *table.take_new_fences()]
        run_ids = self._watched_ids | dict.fromkeys(map(get_run_id, stream_ids))
        previous, self._membership = self._membership, get_membership(self._context)
        if self._membership.compute_key() != previous.compute_key():
            run_ids |= dict.fromkeys(self._poller.active_runs)
        self._watched_ids, self._store_version = {}, store.version
        return list(filter(None, map(self._poller.active_runs.get, run_ids)))

    def _is_due(self, run: Run, stream: Stream) -> bool:
        if stream.state != "open":
            return stream.state == "fenced"
        if stream.kind == "roster":  # only its writer knows when it is complete
            return run.state == "sealed"
        if self._membership.lacks_replicas(stream):
            return True
        if run.state == "sealed":
            lifetime_seconds = LATE_STREAM_SECONDS * 2 ** min(len(run.late_streams) - 1, 32)
            now = asyncio.get_running_loop().time()
            # The age counts from when this process first saw the stream. If it counted from
            # `opened_at`, one wrong wall clock would close every late stream at once.
            age_seconds = now - self._seen_since.setdefault(stream.stream_id, now)
            return bool(age_seconds > min(lifetime_seconds, MAX_LATE_STREAM_SECONDS))
        return self._is_due_for_seal(run, stream)

    def _is_due_for_seal(self, run: Run, stream: Stream) -> bool:
        # Repair brings every acknowledged record to this replica, so its count is a safe trigger.
        # Of several streams, the one that changes last triggers a check that sees them all.
        record_count = self._replica.store.get_record_count(stream.stream_id)
        return (
            run.config.auto_seal
            and not run.is_restoring
            and (record_count >= _count_required_records(run) or run.placement_version > 0)
            and (record_count, run.placement_version)
            != self._incomplete_counts.get(stream.stream_id)
        )

    async def _finish_seal(self, run: Run, stream: Stream) -> None:
        """Finish an abandoned seal. If it keeps failing, report the error in the cluster status."""
        try:
            await self._close_stream(run, stream)
        except ForklineError as error:
            now = asyncio.get_running_loop().time()
            is_overdue = now - self._due_since.get(stream.stream_id, now) > OVERDUE_SEAL_SECONDS
            if is_overdue and self._poller.active_runs.get(run.run_id) == run:
                blocker = Blocker(seal_error=str(error))
                self._replica.run_blockers.setdefault(run.primary_stream.stream_id, blocker)
            raise

    async def _close_stream(self, run: Run, stream: Stream) -> None:
        is_open = (run.state, stream.state) == ("open", "open")
        # First, because an evacuation waits until every node of a group is up.
        if is_open and self._is_due_for_seal(run, stream):
            await self._seal_if_complete(run, stream)
        is_leaving = stream.state == "open" and self._membership.lacks_replicas(stream)
        if stream.kind == "records" and (stream.is_evacuated or is_leaving):
            async with self._evacuation_slots:
                await self._mover.evacuate_stream(run.run_id, stream.stream_id)
        elif not is_open:
            await self._lifecycle.close_stream(run.run_id, stream.stream_id)

    async def _seal_if_complete(self, run: Run, stream: Stream) -> None:
        record_count = self._replica.store.get_record_count(stream.stream_id)
        with suppress(RunIncompleteError):
            if await self._may_be_complete(run):
                await self._lifecycle.seal_run(run.run_id, allow_incomplete=False)
        self._incomplete_counts[stream.stream_id] = record_count, run.placement_version

    async def _may_be_complete(self, run: Run) -> bool:
        if not run.placement_version:
            return True
        counts = await count_stored_records(self._context, run, STATUS_TIMEOUT_SECONDS)
        if None in counts:
            raise UnavailableError(f"no majority has counted a stream of run {run.run_id!r}")
        return sum(filter(None, counts)) >= _count_required_records(run)

    async def _compact_metadata(self) -> None:
        """Compact the metadata store if it is this node's turn.

        The nodes take turns, because each compaction reads the whole store.
        """
        context, registry = self._context, self._context.registry
        names = sorted(context.directory.nodes.keys() - context.directory.list_removed_names())
        period_index = int(context.get_unix_time() / METADATA_COMPACTION_SECONDS)
        if names and names[period_index % len(names)] == self._replica.name:
            await registry.store.compact()
            await prune_changes(registry)
            for name in context.directory.list_removed_names():
                await self._discard_notifications(name)

    async def _discard_notifications(self, node_name: str) -> None:
        """Delete the notifications and the cursor of a removed node.

        If the node rejoins, it finds no cursor and therefore compares all runs with its disk.
        """
        registry = self._context.registry
        cursor, revision = await registry.read_notification_cursor(node_name)
        if (await self._context.directory.refresh())[node_name].membership != "removed":
            return
        if cursor:
            await registry.commit_notification_cursor(node_name, None, revision)
        while (notifications := (await registry.list_notifications(node_name, ""))[0]) and not (
            await registry.read_notification_cursor(node_name)
        )[0]:
            await registry.clear_notifications(node_name, notifications, 0)
