"""Changing the replicas of an archived stream, in the steps that `archive_placement` plans."""

from msgspec.structs import replace

from forkline.archives.archive_placement import (
    Membership,
    get_membership,
    plan_final_replicas,
    plan_next_replicas,
)
from forkline.archives.archive_transfer import CHECK_TIMEOUT_SECONDS, ArchiveTransfer
from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.errors import UnavailableError
from forkline.metadata.model import Run, Stream
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    GetLoad,
    NodeLoad,
    QuorumReply,
    ScrubArchive,
)
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import call_replicas


class ArchiveMover:
    """Moves archives between nodes after a change of the membership.

    A move first adds the new replica. It removes an old one only after all others have the archive.
    """

    def __init__(
        self,
        replica: Replica,
        runs: ConfirmedRuns,
        verifier: ArchiveVerifier,
        transfer: ArchiveTransfer,
    ) -> None:
        self._replica = replica
        self._context = replica.context
        self._archives = replica.archives
        self._runs = runs
        self._verifier = verifier
        self._transfer = transfer
        self._replicating_ids: set[str] = set()  # streams whose new replicas may lack the archive

    def forget_stream(self, stream_id: str) -> None:
        self._replicating_ids.discard(stream_id)

    def lacks_copies(self, stream: Stream) -> bool:
        """Whether `stream` lacks replicas, or those that it has gained may lack its archive."""
        if stream.is_abandoned:
            return False
        if stream.stored_object:  # any one member can serve it
            return not get_membership(self._context).list_members(stream.replicas)
        is_replicating = stream.stream_id in self._replicating_ids
        return is_replicating or get_membership(self._context).lacks_replicas(stream)

    def needs_move(self, run: Run, stream: Stream) -> bool:
        if stream.stored_object and run.result:  # see `NodeDirectory.reassign_stream`
            return False
        replicas = plan_next_replicas(run, stream, get_membership(self._context))
        if stream.stored_object:  # its home group moves it if all replicas may be gone
            may_move = self._replica.name in stream.replicas or self.lacks_copies(stream)
            return may_move and replicas not in ((), stream.replicas)
        return replicas != stream.replicas or self.lacks_copies(stream)

    async def move_stream(self, run: Run, stream: Stream) -> None:
        """Take one step toward the nodes that should hold the archive: add first, then remove."""
        if not self.needs_move(run, stream):
            return
        membership = get_membership(self._context)
        if stream.stored_object:
            await self._commit_replicas(run, stream, plan_final_replicas(run, stream, membership))
            return
        if membership.lacks_replicas(stream):
            self._replicating_ids.add(stream.stream_id)
        replicas = await self._plan_move(run, stream, membership)
        awaits_copies = replicas == stream.replicas and self.lacks_copies(stream)
        if len(replicas) < len(stream.replicas) or awaits_copies:
            replicas = await self._replace_full_replicas(run, stream, membership, replicas)
        if len(replicas) <= len(stream.replicas):
            if replicas in ((), stream.replicas) and membership.lacks_replicas(stream):
                raise UnavailableError(f"no node can take a copy of {stream.stream_id!r} yet")
            if not {self._replica.name, *await self._transfer.find_holders(stream)} >= {*replicas}:
                raise UnavailableError(f"the new replicas of {stream.stream_id!r} lack its archive")
        if replicas == stream.replicas:
            self._replicating_ids.discard(stream.stream_id)
            return
        await self._commit_replicas(run, stream, replicas)

    async def add_second_member(self, run: Run, stream: Stream) -> None:
        """Add a replica to a stream without an archive, if fewer than two of them are members."""
        membership = get_membership(self._context)
        if len(membership.list_members(stream.replicas)) < 2:
            replicas = await self._plan_move(run, stream, membership)
            if len(replicas) > len(stream.replicas):
                await self._commit_replicas(run, stream, replicas)

    async def _commit_replicas(self, run: Run, stream: Stream, replicas: tuple[str, ...]) -> None:
        await commit_stream_change(
            self._context, self._runs, run.replace_stream(stream.stream_id, replicas=replicas), run
        )

    async def require_verified_replicas(self, run: Run, stream: Stream) -> None:
        """Raise unless every replica of a stream that has left this node has an intact archive.

        If none has one, this node becomes a replica again, so that they copy from it.
        """
        holders = await self._transfer.find_holders(stream) if stream.is_final else []
        if len(holders) == len(stream.replicas):
            transport = self._context.transport
            requests = dict.fromkeys(holders, ScrubArchive(stream))
            replies = await call_replicas(transport, requests, QuorumReply, CHECK_TIMEOUT_SECONDS)
            if replies and len(replies) == len(holders):
                return
        if stream.is_final and not holders:
            await self._verifier.verify_archive(stream)
            # An archive of a closed stream is from before a forced recovery of the metadata.
            if self._archives.has_intact_archive(stream.stream_id) or (
                stream.state == "archived" and stream.stream_id in self._replica.store.streams
            ):
                replicas = (*stream.replicas, self._replica.name)
                moved = run.replace_stream(
                    stream.stream_id, replicas=replicas, state="archived", manifest=None
                )
                await commit_stream_change(self._context, self._runs, moved, run)
        raise UnavailableError(f"a replica of {stream.stream_id!r} has yet to verify its archive")

    async def _plan_move(self, run: Run, stream: Stream, membership: Membership) -> tuple[str, ...]:
        """Like `plan_next_replicas`, but adds no full node. A roster must follow its records."""
        replicas = plan_next_replicas(run, stream, membership)
        while len(replicas) > len(stream.replicas) and stream.kind != "roster":
            requests = {replicas[-1]: GetLoad(stream.stream_id)}
            transport = self._context.transport
            loads = await call_replicas(transport, requests, NodeLoad, CHECK_TIMEOUT_SECONDS)
            if not any(load.is_storage_full for load in loads.values()):
                break
            nodes = {name: node for name, node in membership.nodes.items() if name not in loads}
            membership = membership._replace(nodes=nodes)
            replicas = max(stream.replicas, plan_next_replicas(run, stream, membership), key=len)
        return replicas

    async def _replace_full_replicas(
        self, run: Run, stream: Stream, membership: Membership, staying: tuple[str, ...]
    ) -> tuple[str, ...]:
        """Plan again as if those of `staying` that are full and lack the archive were draining.

        Concurrent moves all choose a node before their copies fill it.
        """
        if stream.kind == "roster":
            return staying
        holders = {self._replica.name, *await self._transfer.find_holders(stream)}
        members = membership.list_members(stream.replicas)
        requests = {name: GetLoad(stream.stream_id) for name in members if name not in holders}
        transport = self._context.transport
        loads = await call_replicas(transport, requests, NodeLoad, CHECK_TIMEOUT_SECONDS)
        full_nodes = {
            name: replace(membership.nodes[name], membership="draining")
            for name, load in loads.items()
            if load.is_storage_full and name in membership.nodes
        }
        membership = membership._replace(nodes={**membership.nodes, **full_nodes})
        replicas = await self._plan_move(run, stream, membership)
        has_replacements = len(replicas) >= len(staying) and replicas != stream.replicas
        return replicas if has_replacements else staying


async def commit_stream_change(
    context: NodeContext, runs: ConfirmedRuns, changed: Run, run: Run
) -> None:
    """Replace `run` by `changed` and confirm it, unless the store has another version."""
    if run.state == "open":  # cached values of the run name the archive's nodes
        changed = changed.advance_placement()
    if committed := await context.registry.replace_run(changed, run):
        await runs.confirm_run(committed)
