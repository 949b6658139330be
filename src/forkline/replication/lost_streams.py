"""Final streams whose content no replica has, and how a run continues without one."""

from collections.abc import Mapping

from forkline.metadata.model import Node, Run, Stream
from forkline.records.formats.roster_format import count_roster_records
from forkline.replication.replica_messages import CopyState, InspectCopy
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import call_replicas
from forkline.storage.batch_sets import (
    omit_unfinished_transactions,
    subtract_batches,
    unite_batches,
)

INSPECTION_TIMEOUT_SECONDS = 1.0


def get_acceptance_epoch(node: Node) -> int:
    """Return the value for `Stream.accepted_losses`, which gives up the disks of earlier epochs.

    A removed node has lost the disk of its last epoch too, which no earlier acceptance covers.
    """
    return node.epoch + (node.membership == "removed")


async def inspect_copies(context: NodeContext, stream: Stream) -> dict[str, CopyState | None]:
    """Return the reply of each replica that is not removed, or None if it does not answer."""
    removed_names = context.directory.list_removed_names()
    requests = {name: InspectCopy(stream) for name in stream.replicas if name not in removed_names}
    copies = await call_replicas(context.transport, requests, CopyState, INSPECTION_TIMEOUT_SECONDS)
    return {name: copies.get(name) for name in requests}


async def is_stream_lost(context: NodeContext, stream: Stream) -> bool:
    """Whether every replica of the final `stream` is removed, or reports that it lacks it."""
    if stream.stored_object:
        return False
    copies = (await inspect_copies(context, stream)).values()
    if any(copy is None or copy.may_have_archive for copy in copies):
        return False
    batches = unite_batches(copy.batches for copy in copies if copy)
    if stream.manifest is None or not copies:
        return not omit_unfinished_transactions(batches)
    return bool(subtract_batches(stream.manifest, batches))


def set_missing(run: Run, stream_id: str, is_missing: bool) -> Run:
    """Return the unsealed `run` with that value of the stream's `is_missing`."""
    return run.replace_stream(stream_id, is_missing=is_missing).advance_placement()


def finish_roster(run: Run, stream_id: str) -> Run:
    """Given the `record_count` of a final roster, abandon it if it would hide missing workers."""
    stream = run.get_stream(stream_id)
    if stream.record_count < count_roster_records(run.config):
        return abandon_stream(run, stream_id, {})
    # Cached values of the run have no roster if an earlier one was declared lost.
    return run if run.result or stream is run.streams[1] else run.advance_placement()


def abandon_stream(run: Run, stream_id: str, lost_epochs: Mapping[str, int]) -> Run:
    """Return `run` without the final stream. Every later result names the stream's lost disks."""
    losses = {**run.get_stream(stream_id).accepted_losses, **lost_epochs}
    run = run.replace_stream(
        stream_id,
        state="archived",
        manifest=None,
        is_missing=False,
        is_abandoned=True,
        accepted_losses=losses,
    )
    if run.result:
        return run
    primary = run.primary_stream
    # Epoch 0 precedes every disk, so it excuses no damage of the primary stream.
    losses = dict.fromkeys(losses, 0) | primary.accepted_losses
    return run.replace_stream(primary.stream_id, accepted_losses=losses).advance_placement()
