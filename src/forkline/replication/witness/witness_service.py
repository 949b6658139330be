"""A replica's answers to requests about its copy of the metadata."""

import functools

from forkline.concurrency import Coalescer
from forkline.errors import UnavailableError
from forkline.metadata.group_layout import LayoutId
from forkline.metadata.model import Run
from forkline.replication.quorum import build_recovery_error
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import Refusal
from forkline.replication.witness.homes import HomeGroups
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import (
    AuditHome,
    CheckStore,
    CopyReply,
    HomeReply,
    ReadCopy,
    RecallOpenRun,
    RecallRun,
    SearchCopies,
    SearchReply,
    WitnessedRun,
    WitnessReply,
    WitnessRuns,
)
from forkline.rpc.transport import Handlers

COPY_TIMEOUT_SECONDS = 0.75


class WitnessService:
    """The peer requests that a `Witness` answers.

    It confirms a value only after the witness has accepted it and made it durable.
    """

    def __init__(self, replica: Replica, witness: Witness, homes: HomeGroups) -> None:
        self._replica = replica
        self._witness = witness
        self._homes = homes
        self._recalls = Coalescer(self._recall_run)

    def get_handlers(self) -> Handlers:
        return {
            WitnessRuns: self.witness_runs,
            CheckStore: self.check_store,
            AuditHome: self.audit_home,
            ReadCopy: self.read_copy,
            SearchCopies: self.search_copies,
            RecallRun: self.recall_run,
            RecallOpenRun: self.recall_open_run,
        }

    async def witness_runs(self, request: WitnessRuns) -> WitnessReply:
        layout_id, outdated_run_ids = request.layout_id, []
        if has_layout := layout_id is None or await self._prepare_vote(layout_id):
            outdated_run_ids = await self._witness.record_runs(request.runs)
            self._apply_fences(request.runs)
            has_layout = layout_id in (None, self._witness.layout.layout_id)
        epochs = self._replica.get_epochs(request.replicas)
        return WitnessReply(epochs, has_layout, outdated_run_ids)

    async def check_store(self, request: CheckStore) -> bool:
        self._replica.epochs.observe(request.epochs)
        await self._witness.check_store()
        return self._witness.may_vote

    async def audit_home(self, request: AuditHome) -> HomeReply:
        await self._witness.check_store()
        has_layout = await self._prepare_vote(request.layout_id)
        return HomeReply(self._replica.get_epochs(request.replicas), has_layout)

    async def read_copy(self, request: ReadCopy) -> CopyReply:
        witness = self._witness
        if request.needs_sweep and not witness.has_all_runs:  # the disk may be old
            raise UnavailableError(f"{self._replica.name} is still copying the metadata")
        if witness.refusal and not request.needs_sweep:
            await witness.check_store()
        await self._prepare_vote(request.layout_id)
        copy = await witness.read_copy(request.run_id)
        if copy and not request.needs_sweep:  # the caller has missed the run in the store
            await witness.require_stored(copy.run)
        if request.needs_copy and copy is None:
            raise UnavailableError(f"{self._replica.name} has no copy of run {request.run_id!r}")
        epochs = self._replica.get_epochs(request.replicas)
        has_layout = request.layout_id == witness.layout.layout_id
        return CopyReply(epochs, has_layout, copy.run if copy else None)

    async def search_copies(self, request: SearchCopies) -> SearchReply:
        witness = self._witness
        await witness.check_store()
        await self._prepare_vote(request.layout_id)
        page = await witness.search_copies(request.run_filter, request.after, request.limit)
        has_layout = request.layout_id == witness.layout.layout_id
        epochs = self._replica.get_epochs(request.replicas)
        return SearchReply(epochs, has_layout, page, witness.copies.header.anchor)

    async def recall_run(self, request: RecallRun) -> WitnessedRun:
        return self._add_nodes(await self._recalls.get(request.run_id))

    async def recall_open_run(self, request: RecallOpenRun) -> WitnessedRun:
        run, *others = await self._read_copies(request.run_id, needs_copy=True)
        if run is None or run.state != "open" or any(other != run for other in others):
            raise UnavailableError(f"run {request.run_id!r} is not open, or is changing")
        return self._add_nodes(run)

    def _add_nodes(self, run: Run) -> WitnessedRun:
        nodes = self._replica.context.directory.nodes
        return WitnessedRun(run, [node for name, node in nodes.items() if run.has_replica(name)])

    async def _prepare_vote(self, layout_id: LayoutId) -> bool:
        """Raise if this node may not vote. Returns whether it has stored the layout."""
        has_layout = await self._witness.adopt_layout(layout_id)
        if has_layout and not self._witness.may_vote:
            reason = (
                f"{self._replica.name} has a new or old disk, and votes once it has copied the "
                "metadata and reached the other nodes of its group"
            )
            raise build_recovery_error(Refusal(reason, needs_operator=False))
        return has_layout

    def _apply_fences(self, runs: list[Run]) -> None:
        """Obey each stored fence. A replica that only lists forgets it on a restored store."""
        for stream in (stream for run in runs for stream in run.streams):
            is_rerouted = stream.state == "open" and stream.placement_version
            if (stream.state == "fenced" or is_rerouted) and self._replica.name in stream.replicas:
                self._replica.streams.observe(stream)

    async def _read_copies(self, run_id: str, *, needs_copy: bool) -> list[Run | None]:
        layout = self._witness.layout
        build_request = functools.partial(ReadCopy, run_id, True, needs_copy=needs_copy)
        replies = await self._homes.gather_groups(
            layout, layout.list_homes(run_id), build_request, CopyReply, COPY_TIMEOUT_SECONDS
        )
        runs = [reply.run for reply in replies]
        for run in filter(None, runs):
            if not (run.has_checksum or all(map(run.has_replica, layout.list_holders(run_id)))):
                raise UnavailableError(
                    f"the replicas of run {run_id!r} have yet to verify its value"
                )
        return runs or [None]

    async def _recall_run(self, run_id: str) -> Run:
        """Return a seal or a tombstone that is confirmed, and that no confirmed value follows."""
        copies = await self._read_copies(run_id, needs_copy=False)
        run = max(filter(None, copies), key=lambda copy: copy.version, default=None)
        if run is not None and run.state in ("sealed", "deleted"):
            is_on_majority = all(copy and _has_same_outcome(copy, run) for copy in copies)
            if is_on_majority or not run.is_unconfirmed:
                return run
        raise UnavailableError(f"no majority of its home group has a result of run {run_id!r}")


def _has_same_outcome(left: Run, right: Run) -> bool:
    return (left.is_deleted, left.result) == (right.is_deleted, right.result)
