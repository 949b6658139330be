"""A replica's view of its runs, kept current at a cost that follows their changes."""

import asyncio
import math
from collections.abc import Callable, Iterable
from contextlib import suppress

from forkline.errors import StorageFullError, UnavailableError
from forkline.metadata.model import NodeRestartError, NotificationCursor, Run, Stream
from forkline.metadata.registry import NOTIFICATION_PAGE_SIZE, Notification
from forkline.replication.replica import Replica
from forkline.replication.witness.store_witness import Witness


class MetadataPoller:
    """Lists the active runs once, and then reads only those that have a notification.

    Invariants:
        Each commit of a run leaves a notification for its replicas and its home group.
        Only the process that owns the node's `NotificationCursor` clears one, once it has applied
        it. A notification is cleared only after the disk has the run and the cursor. So a disk
        whose cursor is behind the store's has lost writes, and any other needs no comparison with
        all runs.

    Args:
        has_local_work: Whether the disk has yet to follow the run.
    """

    def __init__(
        self, replica: Replica, witness: Witness, has_local_work: Callable[[Run], bool]
    ) -> None:
        self.active_runs: dict[str, Run] = {}  # those with an unarchived stream on this node
        self.open_run_ids: set[str] = set()  # those of them that are not sealed
        self.spread_run_ids: set[str] = (
            set()
        )  # those of them with several unfinished record streams
        self.listeners: list[Callable[[Run], None]] = []  # each receives every applied value
        self.needs_store_sweep = False  # set if the disk may lack changes that have no notification
        self.polled_at = -math.inf  # event loop time at which the last successful poll began
        # Like `polled_at`, or -inf if the disk had no space for the runs of that poll.
        self.stored_poll_time = -math.inf
        self.is_resumed = False  # the process has no access to the store
        self._replica = replica
        self._witness = witness
        self._has_local_work = has_local_work
        self._registry = replica.context.registry
        self._cursor = NotificationCursor(replica.epoch, 0)
        self._cursor_revision = 0  # of the stored cursor; 0: the next poll starts afresh
        self._is_disk_current = (
            False  # whether the disk has all runs whose notifications were cleared
        )
        witness.listeners.append(self._track_run)

    @property
    def is_disk_current(self) -> bool:
        """Whether the disk lacks no run of this node, but for those with a notification."""
        return self._is_disk_current or self._witness.has_all_runs

    def list_logged_streams(self, run: Run) -> list[Stream]:
        name = self._replica.name
        streams = () if run.is_deleted else run.streams
        return [s for s in streams if s.state != "archived" and name in s.replicas]

    async def load_active_runs(self) -> None:
        """Take over the node's notifications, and adopt every fence."""
        cursor_revision = await self._claim_cursor()
        runs, revision = await self._registry.list_active_runs()
        runs = [run for run in runs if run.has_replica(self._replica.name)]
        await self._witness.observe_runs(runs)
        await self._require_later_history(runs, revision, cursor_revision)
        streams = [stream for run in runs for stream in self.list_logged_streams(run)]
        self._replica.streams.apply_active_streams(streams, revision)
        ended_ids = self.active_runs.keys() - {run.run_id for run in runs}
        for run in runs + await self._registry.find_runs(sorted(ended_ids)):
            self._track_run(run)
        self._cursor_revision = cursor_revision

    def resume_active_runs(self, runs: Iterable[Run], polled_at: float) -> None:
        """Take over the `active_runs` of a predecessor whose disk was current as of `polled_at`."""
        self.is_resumed, self.polled_at, self.stored_poll_time = True, polled_at, polled_at
        for run in runs:
            self._track_run(run)

    async def poll_notifications(self) -> None:
        started_at = asyncio.get_running_loop().time()
        if not self._cursor_revision:
            await self.load_active_runs()
        applied_revision, after, is_stored = 0, "", True
        while True:
            notifications, revision = await self._registry.list_notifications(
                self._replica.name, after
            )
            applied_revision = applied_revision or revision
            is_stored &= await self._apply_notifications(notifications, revision)
            if len(notifications) < NOTIFICATION_PAGE_SIZE:
                break
            after = notifications[-1].run_id
        self._replica.streams.advance_applied_revision(applied_revision)
        self._witness.has_all_runs |= self._is_disk_current
        self.polled_at = started_at
        self.stored_poll_time = started_at if is_stored else -math.inf

    async def _claim_cursor(self) -> int:
        """Keep this node's earlier processes from clearing notifications. Returns the revision."""
        name, epoch = self._replica.name, self._replica.epoch
        while True:
            stored, revision = await self._registry.read_notification_cursor(name)
            if stored and stored.epoch > epoch:
                node, _ = await self._registry.read_node(name)
                if node is None or node.epoch != epoch:
                    raise UnavailableError(f"epoch {epoch} of {name} has ended")
            header = self._witness.copies.header
            if stored and 0 < header.notified_revision < stored.revision - stored.awaits_sweep:
                await self._witness.mark_incomplete()
            # A delayed commit can give a restored store a cursor of this epoch or a later one.
            is_inherited = stored is not None and (
                stored.epoch != epoch or not self._cursor.revision
            )
            if stored is None or (is_inherited and not self._is_current(stored)):
                self._witness.has_all_runs = self._is_disk_current = False
                self.needs_store_sweep = True
            elif is_inherited:
                self._is_disk_current = True
            # A missing cursor restarts ahead of the disk, until that has been compared.
            cursor = (
                NotificationCursor(epoch, stored.revision, stored.awaits_sweep)
                if stored
                else NotificationCursor(
                    epoch, header.notified_revision + 1, awaits_sweep=header.notified_revision > 0
                )
            )
            if committed := await self._registry.commit_notification_cursor(name, cursor, revision):
                self._cursor = cursor
                return committed

    def _is_current(self, stored: NotificationCursor) -> bool:
        header = self._witness.copies.header
        return header.completeness == "complete" and header.notified_revision >= stored.revision

    async def _apply_notifications(self, notifications: list[Notification], revision: int) -> bool:
        """Return whether the disk has stored their runs."""
        runs = await self._read_runs(notifications)
        await self._witness.observe_runs(runs)
        await self._require_later_history(runs, revision, self._cursor_revision)
        for run in runs:
            self._apply_streams(run)
            self._track_run(run)
        # A run that has moved away gets no further notification, so this one stands for its work.
        name = self._replica.name
        kept_ids = {r.run_id for r in runs if not r.has_replica(name) and self._has_local_work(r)}
        with suppress(StorageFullError):  # deleting runs must free the disk
            await self._witness.record_runs(runs)
            await self._clear_notifications(
                [n for n in notifications if n.run_id not in kept_ids], revision
            )
            return True
        return False

    async def _read_runs(self, notifications: list[Notification]) -> list[Run]:
        """Return the runs that `notifications` name, from this node's copies where possible.

        Most values have already arrived with their confirmation. A copy whose revision the token
        chain covers is read again: a restored store can have given that revision to another value.
        """
        runs, unknown_ids = [], []
        covered_revision = self._witness.tokens.coverage.max_revision
        for notification in notifications:
            copy = self._witness.copies.get_cached_copy(notification.run_id)
            if (
                copy
                and notification.revision > covered_revision
                and (copy.run.revision, copy.run.version)
                == (
                    notification.revision,
                    notification.version,
                )
            ):
                runs.append(copy.run)
            else:
                unknown_ids.append(notification.run_id)
        return runs + await self._registry.find_runs(unknown_ids)

    async def _clear_notifications(self, notifications: list[Notification], revision: int) -> None:
        name, witness = self._replica.name, self._witness
        is_current = self.is_disk_current
        cursor, header = self._cursor, witness.copies.header
        if not is_current and header.is_complete and header.notified_revision:
            return  # until the sweep ends, a later cursor would make this disk look rolled back
        if notifications:
            cursor = NotificationCursor(cursor.epoch, max(revision, cursor.revision + 1))
        elif is_current:
            cursor = NotificationCursor(cursor.epoch, cursor.revision)  # ends `awaits_sweep`
        if is_current and header.notified_revision < cursor.revision:
            await witness.update_header(notified_revision=cursor.revision)
        if cursor == self._cursor:
            return
        previous_revision, self._cursor_revision = self._cursor_revision, 0
        if committed := await self._registry.commit_notification_cursor(
            name, cursor, previous_revision
        ):
            self._cursor, self._cursor_revision = cursor, committed
            await self._registry.clear_notifications(name, notifications, committed)
        else:
            raise UnavailableError(f"the notification cursor of {name} has changed")

    async def _require_later_history(
        self, runs: Iterable[Run], revision: int, commit_revision: int
    ) -> None:
        """Raise `NodeRestartError` if the table would take new streams for retired ones.

        `runs` were listed at `revision`, after this process had committed at `commit_revision`.
        A listing from before that commit can lack fences, even if the store is healthy by now.
        """
        table = self._replica.streams
        if revision < max(table.applied_revision, commit_revision) or any(
            run.revision <= table.applied_revision and stream.stream_id not in table.states
            for run in runs
            for stream in self.list_logged_streams(run)
        ):
            await self._witness.require_healthy()
            raise NodeRestartError("the metadata store has returned to an earlier revision")

    def _apply_streams(self, run: Run) -> None:
        table, logged_streams = self._replica.streams, self.list_logged_streams(run)
        for stream in run.streams:
            if stream in logged_streams:
                table.observe(stream)
            elif self._replica.name in stream.replicas or stream.stream_id in table.states:
                table.retire(stream)

    def _track_run(self, run: Run) -> None:
        """Update the sets of active runs, and call the listeners.

        `run` may be outdated. Its newer value then follows with a notification.
        """
        if not self.list_logged_streams(run):
            self.active_runs.pop(run.run_id, None)
            self._replica.quota_streams.pop(run.run_id, None)
            self.open_run_ids.discard(run.run_id)
            self.spread_run_ids.discard(run.run_id)
        elif run.version >= self.active_runs.get(run.run_id, run).version:
            self.active_runs[run.run_id] = run
            if len(run.streams) > 1:
                self._replica.quota_streams[run.run_id] = _list_quota_streams(run)
            if run.placement_version and sum(not s.is_final for s in run.record_streams) > 1:
                self.spread_run_ids.add(run.run_id)
            else:
                self.spread_run_ids.discard(run.run_id)
            if run.primary_stream.is_final:
                self.open_run_ids.discard(run.run_id)
            else:
                self.open_run_ids.add(run.run_id)
        for listener in self.listeners:
            listener(run)


def _list_quota_streams(run: Run) -> dict[str, list[Stream]]:
    """Return the other streams of its kind for each open stream."""
    return {
        stream.stream_id: [s for s in run.streams if s.kind == stream.kind and s is not stream]
        for stream in run.streams
        if stream.state == "open"
    }
