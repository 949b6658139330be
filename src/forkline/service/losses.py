"""The operator's decision to continue runs that have lost a majority of their disks."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from forkline.context import NodeContext
from forkline.errors import ConflictError, UnavailableError
from forkline.metadata.model import Run, get_run_id
from forkline.replication.recovery.blockers import describe_blocker, find_removed_quorum
from forkline.schema import AcceptedLosses, LossAcceptance
from forkline.service.cluster_service import collect_blockers
from forkline.service.lifecycle import Lifecycle
from forkline.service.request_guard import ClusterRequestGuard

# The replicas learn of an acceptance at their next poll, and refuse requests at once until then.
ADOPTION_TIMEOUT_SECONDS = 2.0
ADOPTION_POLL_SECONDS = 0.1


async def accept_losses(
    lifecycle: Lifecycle, request: LossAcceptance, guard: ClusterRequestGuard
) -> AcceptedLosses:
    """Let the replicas recover the runs from what is left. A repeated call is harmless.

    Raises:
        ConflictError: a run of `request.run_ids` does not wait for damaged or removed nodes.
    """
    context = lifecycle.context
    damage_by_run = await _find_damage(context)
    run_ids = sorted(damage_by_run) if request.all_runs else sorted(set(request.run_ids))
    for run_id in sorted(set(run_ids) - damage_by_run.keys()):
        run = await lifecycle.read_run(run_id)
        blockers = find_removed_quorum(run, context.directory.list_removed_names())
        for stream_id, blocker in blockers.items():
            raise ConflictError(f"no loss was accepted: {describe_blocker(blocker, [stream_id])}")
        if not any(stream.accepted_losses for stream in run.streams):
            raise ConflictError(
                f"no replica reports a damaged majority for run {run_id!r}, so no loss was "
                "accepted; `forkline cluster status` shows what the run waits for"
            )
    damage = {k: v for run_id in run_ids for k, v in damage_by_run.get(run_id, {}).items()}
    for stream_id, epochs in damage.items():
        await _accept_stream_loss(lifecycle, stream_id, epochs, guard)
    for stream_id, epochs in damage.items():  # last, since no stream is placed on damaged disks
        if epochs.keys() & context.directory.list_removed_names():
            await _fence_remaining_replicas(lifecycle, stream_id, guard)
    await guard.log_completion()
    with suppress(TimeoutError, UnavailableError):
        async with asyncio.timeout(ADOPTION_TIMEOUT_SECONDS):
            while (await _find_damage(context)).keys() & run_ids:
                await asyncio.sleep(ADOPTION_POLL_SECONDS)
    return AcceptedLosses(run_ids)


async def _find_damage(context: NodeContext) -> dict[str, dict[str, dict[str, int]]]:
    """Return the epoch of each damaged or removed node, by run ID and stream ID."""
    # Read first, so that the acceptance cannot cover a disk that is lost after the reports.
    nodes = await context.directory.refresh()
    damage_by_run: dict[str, dict[str, dict[str, int]]] = {}
    for stream_id, blocker in await collect_blockers(context, list(nodes)):
        for name in blocker.removed_nodes if blocker.is_acceptable else blocker.damaged_nodes:
            streams = damage_by_run.setdefault(get_run_id(stream_id), {})
            streams.setdefault(stream_id, {})[name] = nodes[name].epoch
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
            successor = await lifecycle.plan_stream(run.run_id, len(run.streams), nodes)
            successor = replace(successor, placement_version=run.placement_version + 1)
            changed = replace(changed, streams=(*changed.streams, successor))
        changed = changed.set_placement_version(run.placement_version + 1)
    committed = await lifecycle.context.registry.replace_run(changed, run, guard.read_conditions)
    if committed is None:
        raise UnavailableError(f"run {run.run_id!r} changed while its loss was being accepted")
    await lifecycle.runs.confirm_run(committed)
