"""The operator's decision to continue runs without the data of their lost disks."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from msgspec.structs import replace

from forkline.cluster_schema import AcceptedLosses, LossAcceptance
from forkline.errors import ConflictError, UnavailableError
from forkline.metadata.model import Node, Run, Stream, get_run_id
from forkline.replication.blockers import describe_blocker, find_removed_quorum
from forkline.replication.lost_streams import abandon_stream, get_acceptance_epoch, is_stream_lost
from forkline.replication.witness.lost_homes import (
    describe_lost_home,
    find_lost_homes,
    list_unaccepted_names,
)
from forkline.rpc.node_context import NodeContext
from forkline.service.cluster_service import (
    ADOPTION_POLL_SECONDS,
    ADOPTION_TIMEOUT_SECONDS,
    collect_blockers,
)
from forkline.service.lifecycle import Lifecycle, require_live
from forkline.service.request_guard import ClusterRequestGuard

MAX_CONCURRENT_INSPECTIONS = 100


async def accept_losses(
    lifecycle: Lifecycle, request: LossAcceptance, guard: ClusterRequestGuard
) -> AcceptedLosses:
    """Let the replicas recover the runs from what is left. A repeated call is harmless.

    Raises:
        ConflictError: a run of `request.run_ids` does not wait for damaged or removed nodes.
    """
    context = lifecycle.context
    # Read first, so that the acceptance cannot cover a disk that is lost after the reports.
    nodes = await context.directory.refresh()
    damage_by_run = await _find_damage(context, nodes)
    run_ids = sorted(damage_by_run) if request.all_runs else sorted(set(request.run_ids))
    lost_by_run = await _find_lost_streams(context, run_ids)
    node_names, waiting_ids = await _find_lost_nodes(context, nodes, run_ids, request.all_runs)
    for run_id in () if request.all_runs else run_ids:
        if not (damage_by_run.get(run_id) or run_id in lost_by_run or run_id in waiting_ids):
            _require_earlier_acceptance(context, await lifecycle.runs.read_run(run_id))
    if node_names:
        await _accept_node_losses(context, node_names, nodes, guard)
    damage = {k: v for run_id in run_ids for k, v in damage_by_run.get(run_id, {}).items()}
    for stream_id, epochs in damage.items():
        await _accept_stream_loss(lifecycle, stream_id, epochs, guard)
    for streams in lost_by_run.values():
        await _abandon_streams(lifecycle, streams, nodes, guard)
    for stream_id, epochs in damage.items():  # last, since no stream is placed on damaged disks
        if epochs.keys() & context.directory.list_removed_names():
            await _fence_remaining_replicas(lifecycle, stream_id, guard)
    accepted_ids = {*map(get_run_id, damage), *lost_by_run}
    earlier_ids = await _list_accepted_runs(context, nodes) if request.all_runs else {*run_ids}
    await guard.log_completion()
    with suppress(TimeoutError, UnavailableError):
        async with asyncio.timeout(ADOPTION_TIMEOUT_SECONDS):
            while (await _find_damage(context, nodes)).keys() & accepted_ids:
                await asyncio.sleep(ADOPTION_POLL_SECONDS)
    return AcceptedLosses(sorted(accepted_ids | earlier_ids))


def _require_earlier_acceptance(context: NodeContext, run: Run) -> None:
    nodes = context.directory.nodes.values()
    if run.is_deleted and any(n.is_loss_accepted and run.has_replica(n.name) for n in nodes):
        return  # the acceptance has let its deletion finish
    blockers = find_removed_quorum(require_live(run), context.directory.list_removed_names())
    for stream_id, blocker in blockers.items():
        raise ConflictError(f"no loss was accepted: {describe_blocker(blocker, [stream_id])}")
    if not (run.missing_witnesses or any(stream.losses for stream in run.streams)):
        raise ConflictError(
            f"no replica reports a damaged majority for run {run.run_id!r}, so no loss was "
            "accepted; `forkline cluster status` shows what the run waits for"
        )


async def _find_lost_nodes(
    context: NodeContext, nodes: dict[str, Node], run_ids: list[str], all_runs: bool
) -> tuple[set[str], set[str]]:
    """Return the nodes to declare lost, and those of `run_ids` that wait for them.

    They are lost quorums of home groups, or the replicas of a deletion that is not confirmed.
    """
    layout, _ = await context.registry.read_layout()
    homes = find_lost_homes(layout, nodes)
    names_by_run: dict[str, set[str]] = defaultdict(set)
    for run in await context.registry.find_runs(run_ids):
        for group, names in homes.items():
            has_lost_stream = any(len({*names} & {*s.replicas}) >= s.majority for s in run.streams)
            if has_lost_stream or group in layout.list_homes(run.run_id):
                names_by_run[run.run_id].update(names)
        for stream in run.streams if run.is_deleted and run.is_unconfirmed else ():
            names_by_run[run.run_id].update(nodes.keys() & stream.replicas)
    quorums = homes.values() if all_runs else ()
    return set().union(*quorums, *names_by_run.values()), set(names_by_run)


async def _accept_node_losses(
    context: NodeContext, node_names: set[str], nodes: dict[str, Node], guard: ClusterRequestGuard
) -> None:
    """Declare the nodes' earlier disks lost. Raises `UnavailableError` until runs are marked."""
    registry = context.registry
    for name in list_unaccepted_names(sorted(node_names), nodes):
        node, revision = await registry.read_node(name)
        if not (
            node
            and node.epoch == nodes[name].epoch
            and await registry.commit_node(
                replace(node, is_loss_accepted=True), revision, await guard.read_conditions(), {}
            )
        ):
            raise UnavailableError(f"node {name!r} changed while its loss was being accepted")
    layout, _ = await registry.read_layout()
    for names in find_lost_homes(layout, await context.directory.refresh()).values():
        if node_names.issuperset(names):
            raise UnavailableError(describe_lost_home(names, context.directory.nodes))


async def _list_accepted_runs(context: NodeContext, nodes: dict[str, Node]) -> set[str]:
    """Return the runs that any attempt has continued since one of their nodes last started."""
    epochs = {(name, node.epoch) for name, node in nodes.items() if node.epoch}
    epochs |= {(name, get_acceptance_epoch(node)) for name, node in nodes.items() if node.epoch}
    active_runs, _ = await context.registry.list_active_runs()
    return {
        run.run_id
        for run in (*active_runs, *await context.registry.list_runs_with_losses())
        if any(epochs.intersection(stream.accepted_losses.items()) for stream in run.streams)
    }


async def _find_lost_streams(context: NodeContext, run_ids: list[str]) -> dict[str, list[Stream]]:
    """Return the final streams to declare lost, by run ID."""

    async def inspect_run(run: Run) -> list[Stream]:
        streams = [
            stream
            for stream in (() if run.is_deleted else run.streams)
            if stream.is_final and not stream.is_abandoned and await is_stream_lost(context, stream)
        ]
        if run.result and any(stream.kind == "records" for stream in streams):
            return []  # a sealed set cannot change
        if run.awaits_roster:
            streams += (s for s in run.streams if s.kind == "roster" and s.is_abandoned)
        return streams

    found: list[list[Stream]] = []
    for start in range(0, len(run_ids), MAX_CONCURRENT_INSPECTIONS):
        runs = await context.registry.find_runs(run_ids[start : start + MAX_CONCURRENT_INSPECTIONS])
        found += await asyncio.gather(*map(inspect_run, runs))
    return {get_run_id(streams[0].stream_id): streams for streams in found if streams}


async def _abandon_streams(
    lifecycle: Lifecycle, streams: list[Stream], nodes: dict[str, Node], guard: ClusterRequestGuard
) -> None:
    def abandon_all(run: Run) -> Run:
        for lost in streams:
            stream = run.get_stream(lost.stream_id)
            if stream.is_abandoned and stream.accepted_losses:
                continue
            is_sealed = run.result and stream.kind == "records"
            if is_sealed or (stream.state, stream.replicas) != (lost.state, lost.replicas):
                raise UnavailableError(f"run {run.run_id!r} changed after its loss was found")
            epochs = {name: nodes[name].epoch if name in nodes else 0 for name in lost.replicas}
            run = abandon_stream(run, lost.stream_id, epochs)
        return run

    run_id = get_run_id(streams[0].stream_id)
    await lifecycle.runs.modify_run(run_id, abandon_all, guard.read_conditions)


async def _find_damage(
    context: NodeContext, nodes: dict[str, Node]
) -> dict[str, dict[str, dict[str, int]]]:
    """Return the epoch of each damaged or removed node, by run ID and unfinished stream's ID.

    The result also has an entry for each run that may have lost a final stream.
    """
    damage_by_run: dict[str, dict[str, dict[str, int]]] = {}
    replies = await collect_blockers(context, list(nodes))
    for stream_id, blocker in (item for blockers in replies.values() for item in blockers.items()):
        if blocker.missing_nodes or blocker.may_abandon:
            damage_by_run.setdefault(get_run_id(stream_id), {})
        for name in blocker.removed_nodes if blocker.is_acceptable else blocker.damaged_nodes:
            streams = damage_by_run.setdefault(get_run_id(stream_id), {})
            streams.setdefault(stream_id, {})[name] = get_acceptance_epoch(nodes[name])
    return damage_by_run


async def _accept_stream_loss(
    lifecycle: Lifecycle, stream_id: str, epochs: dict[str, int], guard: ClusterRequestGuard
) -> None:
    def add_losses(run: Run) -> Run:
        stream = run.get_stream(stream_id)
        if stream.is_final:
            return run
        return run.replace_stream(stream_id, accepted_losses=stream.accepted_losses | epochs)

    await lifecycle.runs.modify_run(get_run_id(stream_id), add_losses, guard.read_conditions)


async def _fence_remaining_replicas(
    lifecycle: Lifecycle, stream_id: str, guard: ClusterRequestGuard
) -> None:
    """Let a stream close without its removed majority. It acknowledges nothing on fewer disks.

    A successor needs no announcement, since no reader of the earlier placement finds a majority.
    """
    run = await lifecycle.read_run(get_run_id(stream_id))
    directory = lifecycle.context.directory
    blocker = find_removed_quorum(run, directory.list_removed_names()).get(stream_id)
    if blocker is None or not blocker.is_acceptable:
        return
    nodes, stream, removed_names = (
        directory.nodes,
        run.get_stream(stream_id),
        blocker.removed_nodes,
    )
    changed = run.replace_stream(
        stream_id,
        state="fenced",
        replicas=tuple(name for name in stream.replicas if name not in removed_names),
        accepted_losses={n: nodes[n].epoch for n in removed_names} | stream.accepted_losses,
    )
    if (stream.kind, stream.state) == ("records", "open"):
        changed = changed.replace_stream(stream_id, is_evacuated=True, is_routed=False)
        if not changed.routed_streams:
            successor = await lifecycle.plan_next_stream(run, nodes)
            successor = replace(successor, placement_version=run.placement_version + 1)
            changed = replace(changed, streams=(*changed.streams, successor))
        changed = changed.set_placement_version(run.placement_version + 1)
    committed = await lifecycle.context.registry.replace_run(changed, run, guard.read_conditions)
    if committed is None:
        raise UnavailableError(f"run {run.run_id!r} changed while its loss was being accepted")
    await lifecycle.runs.confirm_run(committed)
