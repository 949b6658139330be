"""Home groups of which a quorum is removed, or is on disks that lack its earlier votes.

No node can show that the store has every value that such a group has confirmed, or that the old
processes have stopped. So it confirms no change, tombstone or absence until the disks return, or
until an operator has declared them lost and its runs are marked. It serves reads of the store's
live runs meanwhile, whose descriptions name those nodes in `lost_disks`.
journal/bugs/lost-home-majority.md has the argument.
"""

import asyncio
import functools
from collections.abc import Collection, Mapping

from forkline.metadata.group_layout import HomeGroup, Layout, Names
from forkline.metadata.model import MissingDisks, Node, Run
from forkline.metadata.registry import Registry
from forkline.replication.blockers import MARK_CURRENT_HINT, format_nodes
from forkline.replication.quorum import DamagedMajorityError
from forkline.replication.witness.missing_disks import mark_lost_home
from forkline.rpc.node_context import NodeContext


def find_lost_homes(layout: Layout, nodes: Mapping[str, Node]) -> dict[HomeGroup, Names]:
    """Return the nodes that are removed or lack votes, by group in which they are a quorum."""
    lost_names = {n.name for n in nodes.values() if n.lost_vote_epoch or n.membership == "removed"}
    groups = layout.list_groups() if layout.has_homes else ()
    found = {group: tuple(name for name in group.names if name in lost_names) for group in groups}
    return {group: names for group, names in found.items() if len(names) >= group.quorum_size}


def list_lost_disks(run: Run, layout: Layout, lost_homes: Mapping[HomeGroup, Names]) -> list[str]:
    """Return `run.lost_disks`, and the nodes of `lost_homes` for which it has yet to be marked."""
    groups = layout.list_homes(run.run_id) if lost_homes else ()
    return sorted(set(run.lost_disks).union(*(lost_homes.get(group, ()) for group in groups)))


def list_unaccepted_names(lost_names: Collection[str], nodes: Mapping[str, Node]) -> list[str]:
    """Return those that no operator has declared lost, by `accept-loss` or by their removal."""
    return [
        name
        for name in lost_names
        if nodes[name].membership != "removed" and not nodes[name].is_loss_accepted
    ]


def describe_lost_home(lost_names: Names, nodes: Mapping[str, Node]) -> str:
    if not list_unaccepted_names(lost_names, nodes):
        return (
            f"the runs whose home group has lost {format_nodes(lost_names)} are being marked, "
            "which needs the other nodes of that group"
        )
    return advise_acceptance(lost_names)


def advise_acceptance(lost_names: Names, run_id: str | None = None) -> str:
    return (
        f"the disks of {format_nodes(lost_names)} are empty, old or damaged, so their home group "
        "serves only reads. Restart them on their original data directories, or stop their old "
        f"processes and run `forkline cluster accept-loss {run_id or '--all'}`. "
        f"{MARK_CURRENT_HINT}"
    )


async def require_no_lost_home(context: NodeContext, layout: Layout, run_id: str) -> None:
    """Raise before a commit that reads would show, although the home group cannot confirm it.

    The directory may be outdated, so only the confirmation makes a change safe.
    """
    directory = context.directory
    await directory.get_node(context.settings.name)  # refreshes an old directory
    if find_lost_homes(layout, directory.nodes):
        for group, names in find_lost_homes(layout, await directory.refresh()).items():
            if group in layout.list_homes(run_id) and list_unaccepted_names(names, directory.nodes):
                raise DamagedMajorityError(advise_acceptance(names, run_id))


async def mark_home_runs(
    registry: Registry, layout: Layout, group: HomeGroup, lost_nodes: Collection[Node]
) -> None:
    """Record in each run of `group` that it may lack what only `lost_nodes` have witnessed."""
    missing = MissingDisks(generation_number=0, epochs={n.name: n.epoch for n in lost_nodes})
    mark_run = functools.partial(mark_lost_home, missing=missing, home=group)
    async for page in registry.iterate_pages(lambda run_id: group in layout.list_homes(run_id)):
        run_ids = [run.run_id for run in page if mark_run(run) != run]
        await asyncio.gather(*(registry.modify_run(run_id, mark_run) for run_id in run_ids))
