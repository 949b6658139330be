"""Finding a run on the nodes' disks while the metadata store fails. Nothing is written."""

import asyncio
import functools

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout
from forkline.metadata.history import includes_run
from forkline.metadata.model import Run, Stream
from forkline.replication.quorum import Quorums
from forkline.replication.witness.homes import HomeGroups
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import (
    CopyReply,
    ReadCopy,
    RecallOpenRun,
    RecallRun,
    WitnessedRun,
)
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Handlers
from forkline.utils.concurrency import Coalescer

COPY_TIMEOUT_SECONDS = 0.75


class RunRecall:
    """Answers the other processes of this node from a quorum of a run's home group."""

    def __init__(
        self, context: NodeContext, witness: Witness, homes: HomeGroups, quorums: Quorums
    ) -> None:
        self._directory = context.directory
        self._witness = witness
        self._homes = homes
        self._quorums = quorums
        self._recalls = Coalescer(self._recall_run)

    def get_handlers(self) -> Handlers:
        return {RecallRun: self.recall_run, RecallOpenRun: self.recall_open_run}

    async def recall_run(self, request: RecallRun) -> WitnessedRun:
        return self._build_reply(await self._recalls.get(request.run_id), is_confirmed=True)

    async def recall_open_run(self, request: RecallOpenRun) -> WitnessedRun:
        """Return the newest copy. The outage may have interrupted its confirmation.

        It can route records all the same. Quorums of the home group and of the routed streams have
        stored that the run accepts records, and a stream is routed only once it is confirmed.
        """
        copies = await self._read_copies(request.run_id, needs_copy=True)
        asked_groups: set[tuple[str, ...]] = set()
        while True:  # a replica that has a later value can refuse appends for its fence
            run = _select_newest(copies)
            if not (run and run.state == "open"):
                raise UnavailableError(f"run {request.run_id!r} is not open, or is changing")
            streams = [s for s in run.routed_streams if s.replicas not in asked_groups]
            if not streams:
                break
            asked_groups.update(stream.replicas for stream in streams)
            for runs in await asyncio.gather(*(self._read_replicas(run, s) for s in streams)):
                copies += runs
        is_confirmed = all(copy == run for copy in copies) and all(
            stream.replicas in asked_groups for stream in run.streams if stream.state != "archived"
        )
        return self._build_reply(run, is_confirmed=is_confirmed)

    def _build_reply(self, run: Run, *, is_confirmed: bool) -> WitnessedRun:
        nodes = [node for name, node in self._directory.nodes.items() if run.has_replica(name)]
        return WitnessedRun(run, nodes, is_confirmed)

    async def _recall_run(self, run_id: str) -> Run:
        """Return a seal or a tombstone that is confirmed, and that no confirmed value follows."""
        copies = await self._read_copies(run_id, needs_copy=False)
        run = _select_newest(copies)
        if run is not None and run.state in ("sealed", "deleted"):
            is_on_majority = all(copy and _has_same_outcome(copy, run) for copy in copies)
            if is_on_majority or not run.is_unconfirmed:
                return run
        raise UnavailableError(f"no majority of its home group has a result of run {run_id!r}")

    async def _read_replicas(self, run: Run, stream: Stream) -> list[Run | None]:
        request = ReadCopy(run.run_id, True, stream.replicas, None, needs_copy=True)
        replies = await self._quorums.gather(stream, request, CopyReply, COPY_TIMEOUT_SECONDS)
        return [reply.run for reply in replies.values()]

    async def _read_copies(self, run_id: str, *, needs_copy: bool) -> list[Run | None]:
        """Ask the home groups of the latest layout that this node or one of them has stored."""
        layout = self._witness.layout
        while True:
            replies = await self._ask_homes(layout, run_id, needs_copy)
            layouts = [layout, *(reply.other_layout for reply in replies if reply.other_layout)]
            latest = max(layouts, key=lambda item: item.version)
            if not all(map(latest.includes, layouts)):
                raise UnavailableError("the nodes have layouts of different metadata stores")
            if latest is layout:
                break
            layout = latest
        runs = [reply.run for reply in replies]
        for run in filter(None, runs):
            if not (run.has_checksum or all(map(run.has_replica, layout.list_holders(run_id)))):
                raise UnavailableError(
                    f"the replicas of run {run_id!r} have yet to verify its value"
                )
        return runs or [None]

    async def _ask_homes(self, layout: Layout, run_id: str, needs_copy: bool) -> list[CopyReply]:
        calls = [
            self._homes.gather_groups(
                layout,
                [group],
                functools.partial(
                    ReadCopy, run_id, True, needs_copy=needs_copy, is_handoff_target=index > 0
                ),
                CopyReply,
                COPY_TIMEOUT_SECONDS,
            )
            for index, group in enumerate(layout.list_homes(run_id))
        ]
        return [reply for replies in await asyncio.gather(*calls) for reply in replies]


def _select_newest(copies: list[Run | None]) -> Run | None:
    runs = sorted(filter(None, copies), key=lambda run: (run.version, run.revision))
    if not all(includes_run(runs[-1], run) for run in runs):
        raise UnavailableError(f"two copies of run {runs[0].run_id!r} contradict each other")
    return runs[-1] if runs else None


def _has_same_outcome(left: Run, right: Run) -> bool:
    return (left.is_deleted, left.hash_result()) == (right.is_deleted, right.hash_result())
