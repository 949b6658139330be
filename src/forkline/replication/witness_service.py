"""A replica's answers to requests about its copy of the metadata."""

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import LayoutId, get_slot
from forkline.metadata.model import Run
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.quorum import build_recovery_error
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import Refusal
from forkline.replication.witness.lost_homes import advise_acceptance
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import (
    AuditHome,
    CheckStore,
    CopyReply,
    HomeReply,
    ReadCopy,
    RetirementReply,
    RetireStream,
    SearchCopies,
    SearchReply,
    WitnessReply,
    WitnessRuns,
)
from forkline.rpc.transport import Handlers


class WitnessService:
    """The peer requests that a `Witness` answers.

    It confirms a value only after the witness has accepted it and made it durable.
    """

    def __init__(self, replica: Replica, witness: Witness, poller: MetadataPoller) -> None:
        self._replica = replica
        self._witness = witness
        self._poller = poller

    def get_handlers(self) -> Handlers:
        return {
            WitnessRuns: self.witness_runs,
            RetireStream: self.retire_stream,
            CheckStore: self.check_store,
            AuditHome: self.audit_home,
            ReadCopy: self.read_copy,
            SearchCopies: self.search_copies,
        }

    async def witness_runs(self, request: WitnessRuns) -> WitnessReply:
        layout_id, outdated_run_ids = request.layout_id, []
        run_id, is_read = request.runs[0].run_id, request.is_read
        if has_layout := layout_id is None or await self._prepare_vote(layout_id, run_id, is_read):
            outdated_run_ids = await self._witness.record_runs(request.runs)
            self._apply_fences(request.runs)
            has_layout = layout_id in (None, self._witness.layout.layout_id)
        epochs = self._replica.get_epochs(request.replicas)
        return WitnessReply(epochs, has_layout, outdated_run_ids)

    async def retire_stream(self, request: RetireStream) -> RetirementReply:
        stream, table = request.tombstone.get_stream(request.stream_id), self._replica.streams
        await self._witness.record_deletion(request.tombstone)
        is_recovered = table.may_confirm(stream.stream_id, stream.epochs)
        name, generation = self._replica.name, self._replica.context.registry.generation
        accepted_epochs = [stream.accepted_losses.get(name, 0)]
        if generation.has_omitted_disk(name, stream.epochs[name]):
            accepted_epochs.append(generation.forgotten_epoch + 1)  # its first since that recovery
        is_damaged = table.has_damage_since(stream, accepted_epochs)
        table.retire(stream)
        return RetirementReply(self._replica.get_epochs(stream.replicas), is_recovered, is_damaged)

    async def check_store(self, request: CheckStore) -> bool:
        self._replica.epochs.observe(request.epochs)
        await self._witness.audit_store()
        return self._witness.may_vote

    async def audit_home(self, request: AuditHome) -> HomeReply:
        await self._witness.audit_store(request.run_ids, needs_all_copies=request.needs_all_copies)
        has_layout = await self._prepare_vote(request.layout_id, is_read=request.is_read)
        return HomeReply(self._replica.get_epochs(request.replicas), has_layout)

    async def read_copy(self, request: ReadCopy) -> CopyReply:
        witness, layout_id = self._witness, request.layout_id
        if layout_id and request.needs_sweep:
            if not self._poller.is_disk_current:  # the disk may be old
                raise UnavailableError(f"{self._replica.name} is still copying the metadata")
            await self._prepare_vote(witness.layout.layout_id)
        elif layout_id:
            if witness.refusal:
                await witness.check_store()
            has_copy = not witness.may_vote and bool(await witness.read_copy(request.run_id))
            await self._prepare_vote(layout_id, is_read=has_copy)  # else it would deny the run
        copy = await witness.read_copy(request.run_id)
        run = copy.run if copy else None
        if run and not request.needs_sweep:  # the caller has missed the run in the store
            await witness.require_stored(run)
        if request.needs_copy and not (_has_accepted_records(run) or self._will_copy(request)):
            raise UnavailableError(f"{self._replica.name} has no copy of run {request.run_id!r}")
        epochs = self._replica.get_epochs(request.replicas)
        has_layout = layout_id in (None, witness.layout.layout_id)
        if request.needs_sweep and not has_layout:
            return CopyReply(epochs, True, run, witness.layout)
        return CopyReply(epochs, has_layout, run)

    async def search_copies(self, request: SearchCopies) -> SearchReply:
        """Uses only the disk. The caller reads the runs from the store, and then audits that."""
        witness = self._witness
        if witness.refusal:
            await witness.check_store()
        await self._prepare_vote(request.layout_id, is_read=True)
        page = await witness.search_copies(request.run_filter, request.after, request.limit)
        has_layout = request.layout_id == witness.layout.layout_id
        epochs = self._replica.get_epochs(request.replicas)
        return SearchReply(epochs, has_layout, page, witness.copies.header.anchor)

    def _will_copy(self, request: ReadCopy) -> bool:
        """Whether a handoff has yet to copy the run's slot to this node."""
        slots = self._witness.copies.header.copied_slots
        return request.is_handoff_target and not (slots and slots[get_slot(request.run_id)])

    async def _prepare_vote(
        self, layout_id: LayoutId, run_id: str | None = None, is_read: bool = False
    ) -> bool:
        """Raise if this node may not vote. Returns whether it has stored the layout."""
        has_layout = await self._witness.adopt_layout(layout_id)
        may_vote = self._witness.may_vote_on_reads if is_read else self._witness.may_vote
        if has_layout and not may_vote:
            if self._witness.lost_names and not is_read:
                reason = advise_acceptance(self._witness.lost_names, run_id)
                raise build_recovery_error(Refusal(reason, needs_operator=True))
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


def _has_accepted_records(run: Run | None) -> bool:
    """Whether the creation or the restore of `run` has ended."""
    return run is not None and not (run.awaits_roster or run.is_restoring)
