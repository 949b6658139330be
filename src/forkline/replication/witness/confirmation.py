"""Reading and changing runs so that no client is told what a restored store could take back."""

import asyncio
import functools
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from forkline.errors import RunNotFoundError, StorageFullError, UnavailableError
from forkline.metadata.history import includes_run
from forkline.metadata.model import RequestLog, Run, Stream
from forkline.metadata.registry import ConditionReader
from forkline.replication.blockers import format_nodes
from forkline.replication.quorum import DamagedMajorityError, Quorums
from forkline.replication.witness.homes import HomeGroups, Voters
from forkline.replication.witness.lost_homes import require_no_lost_home
from forkline.replication.witness.witness_messages import (
    CheckStore,
    CopyReply,
    ReadCopy,
    RecallOpenRun,
    RecallRun,
    ReportDeletionBlocker,
    RetirementReply,
    RetireStream,
    StaleMetadataError,
    WitnessedRun,
    WitnessReply,
    WitnessRuns,
)
from forkline.rpc.liveness import IsolatedError
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, call_replicas
from forkline.utils.concurrency import BackgroundTasks, Coalescer, discard_outcome

# How long a caller waits for further replies when it could also proceed without them.
OPTIONAL_REPLY_SECONDS = 0.5
RECALL_DELAY_SECONDS = 0.5  # a store that takes longer may be down
OPEN_RECALL_DELAY_SECONDS = 0.05  # a submission waits no longer for the store alone
RECALL_TIMEOUT_SECONDS = 2.0
MAX_UNWITNESSED_LABEL_EDITS = 32  # fewer than a `RequestLog` has keys


class StoreAudit:
    """Has the nodes compare the store with their disks, for answers that concern no single run."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._audits = Coalescer(self._audit_store)

    async def require_majority(self) -> None:
        """Raise if a node finds the store stale, or if no majority of all nodes answers."""
        await self._audits.get(None)

    async def _audit_store(self, _: None) -> None:
        """Ask all nodes to compare the store with their disks, and raise if one finds it stale.

        A majority must answer. The others get `OPTIONAL_REPLY_SECONDS`, because the only node in
        that majority which had stored a change may have lost its disk since.
        """
        context, settings = self._context, self._context.settings
        await context.directory.refresh()
        nodes = context.directory.nodes.values()
        names = sorted({settings.name, *(n.name for n in nodes if n.membership != "removed")})
        min_count = len(names) // 2 + 1
        timeout_seconds = settings.request_timeout_seconds
        calls = [
            context.transport.call(Endpoint(name), CheckStore({}), object, timeout_seconds)
            for name in names
        ]
        loop = asyncio.get_running_loop()
        deadline = loop.time() + OPTIONAL_REPLY_SECONDS
        while True:
            errors = [error for call in calls if call.done() and (error := call.exception())]
            for error in errors:
                if isinstance(error, StaleMetadataError):
                    raise UnavailableError(str(error))
            pending = [call for call in calls if not call.done()]
            reply_count = len(calls) - len(pending) - len(errors)
            if reply_count < min_count:
                if not pending:
                    raise UnavailableError(
                        f"only {reply_count} of {len(names)} nodes can compare the metadata store "
                        f"with their disks: {errors[0]}"
                    )
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            elif not pending or loop.time() >= deadline:
                return
            else:
                await asyncio.wait(
                    pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED
                )


class ConfirmedRuns:
    """The registry's runs, each confirmed before it is returned.

    A value is confirmed once a majority of the run's home group has fsynced it. Any two majorities
    share a node, which refuses a value that lacks a fact of its copy. So a confirmed value includes
    every earlier confirmed one, whatever has happened to the store, and a run of which a majority
    has no copy was never confirmed.

    Appends and listings ask no home group. So a majority of each unarchived stream must fsync
    the value too, or a restored store could make its replicas forget a fence or drop their batches.
    A tombstone is confirmed only once no quorum of a stream can serve the run any more.
    A read of a live run also counts the disks of a lost quorum; see `lost_homes`.
    """

    def __init__(self, context: NodeContext, quorums: Quorums) -> None:
        self.homes = HomeGroups(context, quorums, StoreAudit(context).require_majority)
        self._context = context
        self._registry = context.registry
        self._quorums = quorums
        self._inspections = Coalescer(self._inspect_run)
        self._tasks = BackgroundTasks()

    async def inspect_run(self, run_id: str) -> tuple[Run, bool]:
        """Return the run, and whether it is confirmed.

        If not, only its replicas are unreachable, or it is a seal that was confirmed earlier.
        Either way, it includes every confirmed value.
        """
        return await self._inspections.get(run_id)

    async def read_run(self, run_id: str) -> Run:
        """Return the confirmed run."""
        run, is_confirmed = await self.inspect_run(run_id)
        return run if is_confirmed else await self.confirm_run(run, is_read=True)

    async def read_result_run(self, run_id: str, *, may_recall_open: bool = False) -> Run:
        """Like `read_run`, but a sealed run needs only its home group.

        Its list of late streams may therefore be incomplete.
        """
        run, is_confirmed = await self.inspect_or_recall(run_id, may_recall_open=may_recall_open)
        if is_confirmed or _is_confirmed_final(run):
            return run
        return await self.confirm_run(run, is_read=True)

    async def inspect_or_recall(
        self, run_id: str, *, may_recall_open: bool = False
    ) -> tuple[Run, bool]:
        """Like `inspect_run`, but find a sealed run on the disks if the store fails or is slow.

        With `may_recall_open`, also find an open run whose newest value is confirmed.
        """
        inspection = asyncio.ensure_future(self.inspect_run(run_id))
        inspection.add_done_callback(discard_outcome)
        try:
            await asyncio.wait([inspection], timeout=RECALL_DELAY_SECONDS)
            if not inspection.done() or isinstance(inspection.exception(), UnavailableError):
                with suppress(UnavailableError):
                    return await self._recall_run(RecallRun(run_id))
            if may_recall_open and _needs_recall(inspection):
                with suppress(UnavailableError, StorageFullError):
                    run, is_confirmed = await self._recall_run(RecallOpenRun(run_id))
                    if is_confirmed:
                        return run, True
            return await inspection
        finally:
            inspection.cancel()

    async def read_or_recall_open_run(self, run_id: str) -> tuple[Run, bool]:
        """Like `read_run`, but find an open run on the disks if the store fails or is slow.

        Also returns whether the value is confirmed. If not, it serves only to route records.
        """
        reading = asyncio.create_task(self.read_run(run_id))
        recall = asyncio.create_task(self._recall_open_run(run_id))
        for task in (reading, recall):
            task.add_done_callback(discard_outcome)
        try:
            await asyncio.wait([reading, recall], return_when=asyncio.FIRST_COMPLETED)
            if _needs_recall(reading):
                with suppress(UnavailableError, StorageFullError):
                    return await recall
            return await reading, True
        finally:
            reading.cancel()
            recall.cancel()

    async def modify_run(
        self,
        run_id: str,
        change: Callable[[Run], Run],
        read_conditions: ConditionReader | None = None,
    ) -> Run:
        """Apply the idempotent `change` atomically, unless the run is deleted, and confirm it.

        It can be applied again after another writer's change. One that would undo such a change
        needs `RunRequestGuard.wrap_change`.
        """
        await self.homes.get_layout()  # the commit leaves notifications for the home group
        while True:
            try:
                run = await self._registry.modify_run(
                    run_id, change, self._verify_before_change, read_conditions
                )
            except RunNotFoundError:
                await self._require_absent(run_id)
                raise
            if await self._confirm_value(run, None, is_read=False):
                return run

    async def confirm_run(
        self, run: Run, timeout_seconds: float | None = None, *, is_read: bool = False
    ) -> Run:
        """Return `run`, or a later value if a witness has one, once a majority has it."""
        while not await self._confirm_value(run, timeout_seconds, is_read and not run.is_deleted):
            later = await self._registry.find_run(run.run_id)
            if later is None or later.version <= run.version:
                raise UnavailableError(f"the metadata store has an old value of run {run.run_id!r}")
            run = later
        return run

    async def index_tombstone(self, tombstone: Run) -> None:
        """Have the home group store `tombstone`, which a list needs. The replicas may be down."""
        await self._send_to_homes(tombstone, None, is_read=True)

    async def witness_newest(self, runs: Iterable[Run]) -> None:
        """Make it impossible for the store to lose the commit of any of `runs` undetected."""
        if newest := max(runs, key=lambda run: run.revision, default=None):
            await self._send_to_homes(newest, None, is_read=True)

    async def verify_run(self, run: Run) -> None:
        """Raise unless its home group and its replicas accept `run`, which has no checksum.

        Either of them may have copied it from the store after the damage.
        """
        await asyncio.gather(
            self._send_to_homes(run, None, is_read=True),
            self._send_to_replicas(run.primary_stream, run, None),
        )

    async def is_absent(self, run_id: str) -> bool:
        """Whether a majority of the home group has no copy of the run."""
        return not await self._read_home_copies(run_id)

    async def _verify_before_change(self, run: Run) -> None:
        """Raise if committing a change of `run` could hide damage or a restore of the store.

        The commit would give a damaged value of an earlier release a valid checksum. It could also
        push the entries that show a lost label edit out of the run's bounded request log.
        """
        if not run.is_deleted:
            await require_no_lost_home(self._context, await self.homes.get_layout(), run.run_id)
        edit_count = run.request_logs.get("labels", RequestLog()).count
        if not run.has_checksum:
            await self.verify_run(run)
        elif edit_count and edit_count % MAX_UNWITNESSED_LABEL_EDITS == 0 and not run.is_deleted:
            await self._require_no_later_copy(run)

    async def _require_no_later_copy(self, run: Run) -> None:
        """Raise unless `run` includes the home group's copies. This needs no free disk space."""
        if not all(includes_run(run, copy) for copy in await self._read_home_copies(run.run_id)):
            raise UnavailableError(f"run {run.run_id!r} has changed in the metadata store")

    async def _inspect_run(self, run_id: str) -> tuple[Run, bool]:
        try:
            run = await self._registry.get_run(run_id)
        except RunNotFoundError:
            await self._require_absent(run_id)
            raise
        try:
            return await self.confirm_run(run, OPTIONAL_REPLY_SECONDS, is_read=True), True
        except (UnavailableError, StorageFullError):
            if not run.has_checksum:
                await self.verify_run(run)
            if not _is_confirmed_final(run):
                replies = await self._send_to_homes(run, None, is_read=True)
                if any(reply.outdated_run_ids for reply in replies):
                    raise
                return run, False
            await self._require_no_later_copy(run)  # a restored store can lack a deletion or a pin
            return run, False

    async def _read_home_copies(self, run_id: str) -> list[Run]:
        build_request = functools.partial(ReadCopy, run_id, False)
        replies = await self.homes.gather(run_id, build_request, CopyReply, None)
        return [reply.run for reply in replies if reply.run]

    async def _require_absent(self, run_id: str) -> None:
        if not await self.is_absent(run_id):
            raise UnavailableError(f"run {run_id!r} is new, or the metadata store has lost it")

    async def _confirm_value(self, run: Run, timeout_seconds: float | None, is_read: bool) -> bool:
        """Have the witnesses store `run`. Returns False if one of them has a later value."""
        if not run.has_checksum:
            await self.verify_run(run)
        elif run.is_deleted and not run.is_unconfirmed:
            return True  # nothing follows a tombstone, so even a stale store's is current
        streams = _list_logged_streams(run)
        homes = (await self.homes.get_layout()).list_homes(run.run_id)
        # The home's request also serves a stream on the same nodes, unless the slot has moved.
        shared = [streams.pop(group.names) for group in homes if group.names in streams]
        calls = [self._send_to_replicas(s, run, timeout_seconds) for s in streams.values()]
        gathered = await asyncio.gather(self._send_to_homes(run, timeout_seconds, is_read), *calls)
        for stream in shared:
            if not any(reply.epochs.keys() == set(stream.replicas) for reply in gathered[0]):
                gathered.append(await self._send_to_replicas(stream, run, timeout_seconds))
        if any(r.outdated_run_ids for replies in gathered for r in replies):
            return False
        if run.is_deleted and run.is_unconfirmed:
            await self._context.directory.refresh()  # a removed node may have rejoined
            await self._retire_streams(run, timeout_seconds)
        if run.is_unconfirmed or not run.has_checksum:
            self._tasks.start(self._publish_confirmation(run))
        return True

    async def _recall_open_run(self, run_id: str) -> tuple[Run, bool]:
        await asyncio.sleep(OPEN_RECALL_DELAY_SECONDS)
        return await self._recall_run(RecallOpenRun(run_id))

    async def _recall_run(self, request: RecallRun | RecallOpenRun) -> tuple[Run, bool]:
        context = self._context
        witnessed_run = await context.transport.call(
            Endpoint(context.settings.name), request, WitnessedRun, RECALL_TIMEOUT_SECONDS
        )
        context.directory.remember_nodes(witnessed_run.nodes)
        if witnessed_run.run.is_deleted and witnessed_run.run.is_unconfirmed:
            await self._retire_streams(witnessed_run.run, RECALL_TIMEOUT_SECONDS)
        return witnessed_run.run, witnessed_run.is_confirmed

    async def _send_to_homes(
        self, run: Run, timeout_seconds: float | None, is_read: bool
    ) -> list[WitnessReply]:
        build_request = functools.partial(WitnessRuns, [run], is_read=is_read)
        return await self.homes.gather(run.run_id, build_request, WitnessReply, timeout_seconds)

    async def _send_to_replicas(
        self, stream: Stream, run: Run, timeout_seconds: float | None
    ) -> list[WitnessReply]:
        stream = self._context.directory.select_voters(stream)  # its loss must still be acceptable
        if not stream.replicas:
            return []
        request = WitnessRuns([run], stream.replicas)
        timeout_seconds = timeout_seconds or self._context.settings.request_timeout_seconds
        replies = await self._quorums.gather(stream, request, WitnessReply, timeout_seconds)
        return list(replies.values())

    async def _retire_streams(self, tombstone: Run, timeout_seconds: float | None) -> None:
        """Make the replicas refuse the unfinished streams of a deleted run.

        A final stream needs no call: each request for it reads the run first, and finds the
        tombstone.
        """
        streams = [stream for stream in tombstone.streams if not stream.is_final]
        timeout_seconds = timeout_seconds or self._context.settings.request_timeout_seconds
        await asyncio.gather(*(self._retire_stream(tombstone, s, timeout_seconds) for s in streams))

    async def _retire_stream(self, tombstone: Run, stream: Stream, timeout_seconds: float) -> None:
        """Wait until each majority has a member that refuses the stream, or is removed whole.

        An unrecovered replica counts only if all answer. Otherwise its previous process and a
        silent peer, which has not heard of the new epoch, could be a majority. The old processes of
        a replaced majority are one by themselves, so that needs an operator.
        """
        removed_names = self._context.directory.list_removed_names()
        names = tuple(name for name in stream.replicas if name not in removed_names)
        request = RetireStream(tombstone, stream.stream_id)
        # A removed node may only be cut off, and form a majority with members.
        required_count = min(len(stream.replicas) - stream.majority + 1, len(names))
        replies: dict[str, RetirementReply] = {}
        for reply_count in range(required_count, len(names) + 1):
            if sum(reply.is_recovered for reply in replies.values()) >= required_count:
                return
            voters = Voters(names, reply_count, stream.epochs)
            replies = await self._quorums.gather(
                voters, request, RetirementReply, timeout_seconds, known_replies=replies
            )
        nodes = self._context.directory.nodes
        replaced_names = [
            name
            for name, reply in sorted(replies.items())
            if reply.is_damaged
            and not (nodes[name].is_loss_accepted and nodes[name].epoch >= reply.epochs[name])
        ]
        removed_count = len(stream.replicas) - len(names)
        if replaced_names and len(replaced_names) + removed_count >= stream.majority:
            report = ReportDeletionBlocker(stream.stream_id, tuple(replaced_names))
            reports = dict.fromkeys(replaced_names, report)
            await call_replicas(self._context.transport, reports, object, OPTIONAL_REPLY_SECONDS)
            raise DamagedMajorityError(
                f"the disks of {format_nodes(replaced_names)} were replaced, so their old "
                f"processes may still serve the deleted run {tombstone.run_id}. Stop those, and "
                f"run `forkline cluster accept-loss {tombstone.run_id}`"
            )

    async def _publish_confirmation(self, run: Run) -> None:
        """Let later readers do without the home group. If this fails, a reader repeats it."""
        with suppress(UnavailableError):
            await self._registry.replace_run(replace(run, is_unconfirmed=False), run)


def _needs_recall(reading: asyncio.Future[Any]) -> bool:
    """The recall of an open run needs the nodes that an `IsolatedError` names."""
    error = reading.exception() if reading.done() else UnavailableError("")
    return isinstance(error, UnavailableError) and not isinstance(error, IsolatedError)


def _is_confirmed_final(run: Run) -> bool:
    return run.state in ("sealed", "deleted") and run.has_checksum and not run.is_unconfirmed


def _list_logged_streams(run: Run) -> dict[tuple[str, ...], Stream]:
    """Return an unarchived stream of `run` for each distinct group of replicas."""
    return {s.replicas: s for s in run.streams if run.is_active and s.state != "archived"}
