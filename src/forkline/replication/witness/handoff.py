"""Moving slots to the groups that the membership calls for, and admitting a new disk to its group.

1. Once a quorum of each target can vote, store a layout with the source and the target groups.
   Requests now need a quorum of both.
2. A quorum of each source stores that layout, so nothing more is confirmed without the target.
   The runs of a source get `missing_witnesses` if a quorum of it is removed.
3. A quorum of each target copies its slots from the store.
4. A quorum of each source checks that the store, and so the copy, had all that it has witnessed.
5. Store the layout without the sources.

Any node can repeat or finish these steps.
"""

import asyncio
import functools
import logging
from collections.abc import Iterable

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import (
    HomeGroup,
    Layout,
    LayoutId,
    Names,
    plan_groups,
    plan_interim_group,
)
from forkline.metadata.model import get_replication_factor
from forkline.replication.blockers import format_nodes
from forkline.replication.replica import Replica
from forkline.replication.witness.homes import BuildRequest, HomeGroups
from forkline.replication.witness.lost_homes import (
    advise_acceptance,
    find_lost_homes,
    list_unaccepted_names,
    mark_home_runs,
)
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import (
    AuditHome,
    CheckStore,
    CopySlots,
    HomeReply,
)
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Handlers, call_replicas
from forkline.utils.concurrency import Jobs, repeat_forever

INTERVAL_SECONDS = 0.1
# The node of rank k leaves a step to the others for k squared times this long.
TAKEOVER_SECONDS = 0.25
STEP_TIMEOUT_SECONDS = 2.0

logger = logging.getLogger(__name__)


class Handoffs:
    """Performs the steps of a handoff, and answers other nodes' requests for them.

    Each step can be repeated by any node, so a handoff ends although the node that began it fails.
    """

    def __init__(
        self, homes: HomeGroups, replica: Replica, witness: Witness, jobs: Jobs[LayoutId]
    ) -> None:
        self._homes = homes
        self._replica = replica
        self._witness = witness
        self._context = replica.context
        self._copy_jobs = jobs
        self._followed: tuple[LayoutId, bytes] | None = None  # with the disk's `copied_slots`
        self._copied_id: LayoutId | None = None  # of the last handoff whose copy is complete
        self._marked_homes: set[tuple[LayoutId, Names]] = set()
        # The layout that awaits a step, and since when. A node that starts has the first rank.
        self._due: tuple[LayoutId, float] | None = None
        self._has_first_rank = True
        self._stable_view: object = None  # the last layout and nodes that called for no step

    def get_handlers(self) -> Handlers:
        return {CopySlots: self.copy_slots}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self._seek_admission, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._advance_after_delay, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._follow_layout, INTERVAL_SECONDS))

    async def copy_slots(self, request: CopySlots) -> HomeReply:
        layout_id = request.layout_id

        async def copy_slots() -> None:
            if self._witness.layout.layout_id == layout_id:
                await self._witness.copy_slots()
                self._copied_id = layout_id

        has_layout = await self._witness.adopt_layout(layout_id)
        if has_layout and self._copied_id != layout_id:
            self._copy_jobs.start(layout_id, copy_slots)
            raise UnavailableError(f"{self._replica.name} is copying the metadata of its new slots")
        return HomeReply(self._replica.get_epochs(request.replicas), has_layout)

    async def _seek_admission(self) -> None:
        """Have the peers of a disk that may have lost votes check the store that fills it.

        So many must answer that one of them shares each of the lost votes, or else all.
        """
        witness, name = self._witness, self._replica.name
        if witness.is_admitted or witness.may_vote:
            await self._clear_lost_votes()  # a restored store can lack that commit
            return
        layout = witness.layout if witness.layout.version else await self._homes.read_layout()
        for group in layout.list_groups():
            if name in group.names:
                await self._require_peer_checks(group)
        if self._context.directory.nodes[name].lost_vote_epoch:
            await self._require_accepted_loss(layout)
            await witness.store_voted_epoch(self._replica.epoch)
            await self._clear_lost_votes()
        witness.record_admission()
        await witness.check_store()  # stores that, if the disk has been filled

    async def _require_accepted_loss(self, layout: Layout) -> None:
        """If this node is one of a lost quorum, wait for an operator, and mark the group's runs."""
        witness, nodes = self._witness, await self._context.directory.refresh()
        homes = find_lost_homes(layout, nodes)
        homes = {group: names for group, names in homes.items() if self._replica.name in names}
        witness.is_in_lost_quorum = bool(homes)
        for names in homes.values():
            if list_unaccepted_names(names, nodes):
                if names != witness.lost_names:
                    logger.error("%s", advise_acceptance(names))
                witness.lost_names = names
                raise UnavailableError("the node does not vote until the loss is accepted")
        witness.lost_names = ()
        for group, names in homes.items():
            await self._mark_runs(layout, group, names)
        if nodes[self._replica.name].is_loss_accepted:
            await witness.copy_slots()  # it must not confirm a value that was read before its mark

    async def _mark_runs(self, layout: Layout, group: HomeGroup, lost_names: Names) -> None:
        if (key := (layout.layout_id, lost_names)) not in self._marked_homes:
            lost_nodes = [self._context.directory.nodes[name] for name in lost_names]
            await mark_home_runs(self._context.registry, layout, group, lost_nodes)
            self._marked_homes.add(key)

    async def _clear_lost_votes(self) -> None:
        """Clear `Node.lost_vote_epoch` in the store, before this disk casts its first vote.

        If the node's earlier disk returns afterwards, it then counts as old.
        """
        context, name, epoch = self._context, self._replica.name, self._replica.epoch
        if not context.directory.nodes[name].lost_vote_epoch:
            return
        node, revision = await context.registry.read_node(name)
        if node is None or node.epoch != epoch:
            raise UnavailableError(f"epoch {epoch} of {name} is not that of the metadata store")
        if node.lost_vote_epoch and not await context.registry.commit_node(
            replace(node, lost_vote_epoch=0), revision, {}, {}
        ):
            raise UnavailableError(f"the entry of {name} changed during its admission")

    async def _require_peer_checks(self, group: HomeGroup) -> None:
        context, name = self._context, self._replica.name
        peers = sorted(set(group.names) - {name, *context.directory.list_removed_names()})
        requests = dict.fromkeys(peers, CheckStore({name: self._replica.epoch}))
        replies = await call_replicas(context.transport, requests, bool, STEP_TIMEOUT_SECONDS)
        if len(replies) < len(peers) and sum(replies.values()) < group.quorum_size:
            silent_names = ", ".join(peer for peer in peers if peer not in replies)
            raise UnavailableError(f"the node does not vote until {silent_names} answers")

    async def _follow_layout(self) -> None:
        """Copy the slots of a handoff that has ended without this node.

        A sweep or a copy that began under an earlier layout can overwrite `copied_slots` later.
        """
        witness, layout = self._witness, self._witness.layout
        view = layout.layout_id, witness.copies.header.copied_slots
        if witness.has_all_runs and view != self._followed and not layout.source_groups:
            if not witness.has_copied_slots():
                await witness.copy_slots()
            elif (slots := witness.build_slot_flags()) != witness.copies.header.copied_slots:
                await witness.update_header(copied_slots=slots)
            else:
                self._followed = view

    async def _advance_after_delay(self) -> None:
        layout, now = self._witness.layout, asyncio.get_running_loop().time()
        has_first_rank, self._has_first_rank = self._has_first_rank, False
        view = layout.layout_id, self._context.directory.nodes
        if view == self._stable_view or not (layout.source_groups or self._plan_change(layout)):
            self._due, self._stable_view = None, view
            return
        if self._due is None or self._due[0] != layout.layout_id:
            self._due = layout.layout_id, now
        nodes = self._context.directory.nodes.values()
        rank = sum(n.name < self._replica.name and n.membership != "removed" for n in nodes)
        if has_first_rank or now >= self._due[1] + rank**2 * TAKEOVER_SECONDS:
            await self._advance_layout()
            await self._witness.check_store()

    async def _advance_layout(self) -> None:
        context = self._context
        await self._homes.read_layout()  # stores the first one
        while True:
            layout, revision = await context.registry.read_layout()
            nodes = (await context.directory.refresh()).values()
            if layout.source_groups:
                await self._transfer_slots(layout)
                successor = layout.finish_handoff(context.rng)
            elif layout.version and (group_names := self._plan_change(layout)):
                member_count = sum(node.membership == "member" for node in nodes)
                successor = layout.begin_handoff(group_names, member_count, context.rng)
                # A handoff cannot be abandoned, and a target without a quorum would stop its slots.
                targets = dict.fromkeys(target for _, target in successor.list_moves())
                await self._homes.gather_members(
                    layout, targets, AuditHome, HomeReply, STEP_TIMEOUT_SECONDS
                )
            else:
                return
            if await context.registry.commit_layout(successor, revision):
                logger.info("stored layout %d: %s", successor.version, successor.group_names)

    async def _transfer_slots(self, layout: Layout) -> None:
        moves = layout.list_moves()
        sources = dict.fromkeys(source for source, _ in moves)
        targets = dict.fromkeys(target for _, target in moves)
        if not layout.has_homes:  # the one group may be all nodes, and yet lack copies
            sources, targets = dict.fromkeys(layout.source_groups), dict.fromkeys(layout.groups)
        final_audit: BuildRequest = functools.partial(AuditHome, needs_all_copies=True)
        for groups, request in (sources, AuditHome), (targets, CopySlots), (sources, final_audit):
            await self._homes.gather_members(
                layout, groups, request, HomeReply, STEP_TIMEOUT_SECONDS
            )
            await self._mark_removed_homes(layout, sources)  # before the copy, if removed by then

    async def _mark_removed_homes(self, layout: Layout, sources: Iterable[HomeGroup]) -> None:
        removed_names = self._context.directory.list_removed_names()
        for group in sources if layout.has_homes else ():
            names = tuple(name for name in group.names if name in removed_names)
            if len(names) >= group.quorum_size:
                await self._mark_runs(layout, group, names)

    def _plan_change(self, layout: Layout) -> tuple[Names, ...]:
        """Return the groups that should replace those of `layout`, if any."""
        members, planned = _plan_from_members(self._context, layout)
        if not planned:
            return ()
        # Nodes that were started with different replication factors must not undo each other.
        is_resize = layout.member_count == len(members) and (
            len(planned[0]) != len(layout.groups[0].names)
        )
        return () if is_resize and self._replica.name != min(members) else planned


def describe_handoff(context: NodeContext, layout: Layout) -> list[str]:
    """Return the cluster status's problem while slots are moving, or are about to."""
    if not (layout.source_groups or _plan_from_members(context, layout)[1]):
        return []
    names = {name for move in layout.list_moves() for group in move for name in group.names}
    subject = f" among {format_nodes(sorted(names))}" if names else ""
    return [f"run IDs are moving to their new home groups{subject}; a majority of each must be up"]


def _plan_from_members(context: NodeContext, layout: Layout) -> tuple[Names, tuple[Names, ...]]:
    """Return the members' names, and their groups unless `layout` has those."""
    members = [node for node in context.directory.nodes.values() if node.membership == "member"]
    size = get_replication_factor(context.settings, members)
    if layout.version:
        size = len(plan_interim_group(layout.group_names[0], members, size)) or size
    planned = plan_groups(members, size, layout.group_names)
    return tuple(node.name for node in members), () if planned == layout.group_names else planned
