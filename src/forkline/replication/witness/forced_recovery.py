"""Runs that a recovery of the store rebuilt without a majority of their disks. No I/O."""

from collections.abc import Set
from itertools import zip_longest

from msgspec.structs import replace

from forkline.metadata.history import has_facts, list_facts_with_result
from forkline.metadata.model import Run, Stream


def mark_lost_disks(run: Run, missing_names: Set[str]) -> Run:
    """Make each unfinished stream with a replica in `missing_names` report those nodes.

    A majority may have closed the stream and freed its batches. A minority may have the only copy
    of a batch, since the checkpoints that would prove another replica's disk current are lost.
    """
    marked = run
    for stream in () if run.is_deleted else run.streams:
        lost_names = [name for name in stream.replicas if name in missing_names]
        if lost_names and not stream.is_final:
            # Epoch 0 precedes every disk, so a damaged one still waits for `accept-loss`.
            losses = dict.fromkeys(lost_names, 0) | stream.accepted_losses
            marked = marked.replace_stream(stream.stream_id, accepted_losses=losses)
    return run if marked == run else replace(marked, version=run.version + 1)


def mark_other_disks(run: Run, node_name: str) -> Run:
    """Like `mark_lost_disks`, for record streams that reach the store through one node's disk."""
    marked = mark_lost_disks(run, {name for s in run.streams for name in s.replicas} - {node_name})
    pairs = zip(marked.streams, run.streams, strict=True)
    streams = tuple(new if new.kind == "records" else old for new, old in pairs)
    return replace(marked, streams=streams)


def merge_returning_copy(own: Run, stored: Run, *, was_replaced: bool) -> Run | None:
    """Return `stored` with the facts of a disk that the recovery went on without.

    Returns None if the two contradict each other: the ID was created again, or a stream that `own`
    shows closed was closed differently, or was continued on other disks, or one of them was
    sealed without a record stream of the other, or `own` is the tombstone of a run that was
    continued or pinned. `was_replaced` tells whether the disk's node has been removed or has run on
    another disk since.
    """
    if own.is_deleted and (
        (stored.is_pinned and stored.pin_version > own.pin_version)
        or len(stored.streams) > len(own.streams)
        or any(
            _is_continued(*pair, was_replaced)
            for pair in zip(own.streams, stored.streams, strict=False)
        )
    ):
        return None
    streams = []
    for own_stream, stored_stream in zip_longest(own.streams, stored.streams):
        if own_stream and stored_stream:
            if (stream := _merge_streams(own_stream, stored_stream, was_replaced)) is None:
                return None
            streams.append(stream)
        else:
            streams.append(own_stream or stored_stream)
    if all(stream.is_evacuated for stream in streams if stream.kind == "records"):
        return None
    labelled = max(stored, own, key=lambda run: run.label_version)
    base = max(stored, own, key=lambda run: (run.is_deleted, run.primary_stream.is_final))
    merged = replace(
        base,
        streams=tuple(streams),
        version=stored.version,
        request_logs=stored.request_logs,
        earlier_revisions=stored.earlier_revisions,
        # A client may rely on a pin that it has only read, so a lost unpin stays lost.
        pin_version=max(stored.pin_version, own.pin_version if own.is_pinned else 0),
        edited_labels=None if base.is_deleted else labelled.edited_labels,
        label_version=labelled.label_version,
    )
    if own.placement_version or stored.placement_version:  # equal ones can be other placements
        merged = merged.advance_placement()
        if not merged.routed_streams:
            merged = merged.replace_stream(merged.primary_stream.stream_id, is_routed=True)
    if base.primary_stream.is_final and len(merged.record_streams) > len(base.record_streams):
        return None
    facts = list_facts_with_result(own) | list_facts_with_result(stored)
    return merged if has_facts(merged, facts) else None


def _is_continued(own: Stream, stored: Stream, was_replaced: bool) -> bool:
    """Whether `stored` may have acknowledged records since the disk with `own` was given up."""
    losses = stored.accepted_losses
    if any(epoch > own.accepted_losses.get(name, 0) for name, epoch in losses.items()):
        return True
    # Without a majority among the lost disks, a stream goes on once they are replaced.
    return was_replaced and not stored.is_final and len(losses) < stored.majority


def _merge_streams(own: Stream, stored: Stream, was_replaced: bool) -> Stream | None:
    if own.is_final and not stored.is_final:
        return None if _is_continued(own, stored, was_replaced) else own
    if (own.state, stored.state) == ("fenced", "open"):
        return replace(
            stored, state="fenced", is_evacuated=own.is_evacuated, is_routed=own.is_routed
        )
    return stored
