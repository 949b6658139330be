"""Transitions that no client is waiting for: automatic and abandoned seals."""

import asyncio
import functools

from msgspec.structs import replace

from forkline.concurrency import Jobs, repeat_forever
from forkline.errors import RunIncompleteError
from forkline.metadata.model import Run, Stream
from forkline.replication.archiver import get_turn
from forkline.replication.reconciler import Reconciler
from forkline.replication.replica import Replica
from forkline.service.lifecycle import Lifecycle

INTERVAL_SECONDS = 0.25
TURN_SECONDS = 2.0  # each replica leaves a job to the one before it for this long
# The first late stream of a run is closed after this long, and each later one after twice as long.
LATE_STREAM_SECONDS = 30.0
MAX_LATE_STREAM_SECONDS = 86_400.0
METADATA_COMPACTION_SECONDS = 300.0


class Maintenance:
    def __init__(
        self, lifecycle: Lifecycle, replica: Replica, reconciler: Reconciler, jobs: Jobs[str]
    ) -> None:
        self._lifecycle = lifecycle
        self._context = lifecycle.context
        self._replica = replica
        self._reconciler = reconciler
        self._jobs = jobs
        self._seen_since: dict[str, float] = {}  # of open late streams, on the monotonic clock
        self._due_since: dict[str, float] = {}
        self._incomplete_counts: dict[str, int] = {}  # stored records at the last refused seal

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self._close_due_streams, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._compact_metadata, METADATA_COMPACTION_SECONDS))

    async def _close_due_streams(self) -> None:
        now = asyncio.get_running_loop().time()
        due_since = {}
        for run in self._reconciler.active_runs:
            stream = next((s for s in reversed(run.streams) if not s.is_final), run.streams[0])
            state = self._replica.streams.states.get(stream.stream_id)
            if state and state.is_fenced and stream.state == "open":
                # A restored store can have lost a fence that no disk had witnessed yet.
                stream = replace(stream, state="fenced")
            if self._replica.name not in stream.replicas or not self._is_due(run, stream):
                continue
            due_since[stream.stream_id] = self._due_since.get(stream.stream_id, now)
            # Whoever fenced the stream has the first turn.
            turn = get_turn(stream, self._replica.name) + (stream.state == "fenced")
            if now - due_since[stream.stream_id] >= turn * TURN_SECONDS:
                self._jobs.start(stream.stream_id, functools.partial(self._close, run, stream))
        self._due_since = due_since
        for values in self._incomplete_counts, self._seen_since:
            for stream_id in values.keys() - self._replica.streams.states.keys():
                del values[stream_id]

    def _is_due(self, run: Run, stream: Stream) -> bool:
        if stream.state != "open":
            return stream.state == "fenced"
        if run.state == "sealed":
            lifetime_seconds = LATE_STREAM_SECONDS * 2 ** min(len(run.late_streams) - 1, 32)
            now = asyncio.get_running_loop().time()
            age_seconds = max(
                self._context.get_unix_time() - stream.opened_at,  # counts across restarts
                now - self._seen_since.setdefault(stream.stream_id, now),
            )
            return bool(age_seconds > min(lifetime_seconds, MAX_LATE_STREAM_SECONDS))
        # Repair brings every acknowledged record to this replica, so its count is a safe trigger.
        record_count = self._replica.store.get_record_count(stream.stream_id)
        return (
            run.config.auto_seal
            and run.config.expected_workers is not None
            and record_count >= run.config.expected_workers
            and record_count != self._incomplete_counts.get(stream.stream_id)
        )

    async def _close(self, run: Run, stream: Stream) -> None:
        if run.state != "open" or stream.state != "open":
            await self._lifecycle.close_stream(run.run_id, stream.stream_id)
            return
        record_count = self._replica.store.get_record_count(stream.stream_id)
        try:
            await self._lifecycle.seal_run(run.run_id, allow_incomplete=False)
        except RunIncompleteError:
            self._incomplete_counts[stream.stream_id] = record_count

    async def _compact_metadata(self) -> None:
        """Also clear the notices of removed nodes. One that rejoins sweeps all runs anyway."""
        registry = self._context.registry
        await registry.store.compact()
        for name in self._context.directory.list_removed_names():
            while notices := await registry.list_notices(name, after=""):
                if (await self._context.directory.refresh())[name].membership != "removed":
                    break
                for run_id, revision in notices.items():
                    await registry.clear_notice(name, run_id, revision)
