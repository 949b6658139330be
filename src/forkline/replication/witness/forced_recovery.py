"""The runs that a forced recovery rebuilt, and their merge with disks that return later. No I/O.

A recovery of the metadata store is *forced* if `allow_missing_nodes` let it finish without a
majority of some group's disks. Those disks may hold confirmed values that the store now lacks.
"""

import random
from collections.abc import Collection
from itertools import zip_longest

from msgspec.structs import replace

from forkline.metadata.history import (
    EDITS_PER_GENERATION,
    advance_edit_version,
    has_facts,
    includes_label_edits,
    list_facts_with_result,
)
from forkline.metadata.model import EPOCHS_PER_FORCED_RECOVERY, Generation, Run, Stream
from forkline.replication.witness.missing_disks import is_blocked

MIN_CLOCK_NUMBER = 2**16  # 0.3.0 numbered its recoveries from 1
MAX_CLOCK_NUMBER = 2**32 - 2**16  # an edit version has 32 bits for the number of its generation


def force_generation(
    generation: Generation, complete_names: Collection[str], unix_time: float, rng: random.Random
) -> Generation:
    """Return `generation` as that of a recovery which has declared disks lost.

    Those may have had recoveries that no other disk knows of. The clock and `rng` keep the stream
    IDs, edit versions and epochs of the two histories apart.
    """
    number = max(generation.number, min(int(unix_time), MAX_CLOCK_NUMBER))
    epoch_count = EPOCHS_PER_FORCED_RECOVERY
    base_epoch = (generation.forgotten_epoch // epoch_count + 1) * epoch_count
    return replace(
        generation,
        number=number,
        last_forced_number=number,
        previous_forced_number=generation.last_forced_number,
        complete_names=tuple(sorted(complete_names)),
        base_epoch=base_epoch + rng.randrange(epoch_count // 2),
    )


def advance_legacy_label_version(stored: Run, own: Run, generation: Generation) -> Run:
    """Return `stored` with a `label_version` that outranks a returning disk's, if it may have to.

    0.3.0 stored no generation in it, so after a forced recovery by 0.3.0 any edit may be later.
    An edit of `own` that has a generation was made by 0.4.0, and thus after all those of 0.3.0.
    """
    if generation.base_epoch:  # 0.4.0 made the last one, and takes such numbers from the clock
        has_legacy_recovery = 0 < generation.previous_forced_number < MIN_CLOCK_NUMBER
    else:
        has_legacy_recovery = generation.last_forced_number > 0
    are_both_legacy = max(stored.label_version, own.label_version) < EDITS_PER_GENERATION
    if not (has_legacy_recovery and stored.label_version and are_both_legacy):
        return stored
    version = advance_edit_version(stored.label_version, generation, has_changed=False)
    return replace(stored, label_version=version)


def merge_returning_copy(own: Run, stored: Run, *, was_replaced: bool) -> Run | None:
    """Return `stored` with the facts of a disk that the recovery went on without.

    Returns None if the two contradict each other: the ID was created again, or a stream that `own`
    shows closed was closed differently, or was continued on other disks, or one of them was
    sealed without a record stream of the other, or `own` is the tombstone of a run that was
    continued or pinned. `was_replaced` tells whether the run can have gone on without the disk.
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
    logs = stored.request_logs
    # The disks with `stored` would take a log that forks from theirs for a restore of the store.
    is_current = own.label_version >= stored.label_version  # an edit without effect keeps it
    if is_current and "labels" in own.request_logs and includes_label_edits(own, stored):
        logs = logs | {"labels": own.request_logs["labels"]}
    base = max(stored, own, key=lambda run: (run.is_deleted, run.primary_stream.is_final))
    merged = replace(
        base,
        streams=tuple(streams),
        version=stored.version,
        request_logs=logs,
        earlier_revisions=stored.earlier_revisions,
        # A client may rely on a pin that it has only read, so a lost unpin stays lost.
        pin_version=max(stored.pin_version, own.pin_version if own.is_pinned else 0),
        edited_labels=None if base.is_deleted else labelled.edited_labels,
        label_version=labelled.label_version,
        missing_witnesses=stored.missing_witnesses,
        may_lack_late_streams=stored.may_lack_late_streams
        or bool(stored.missing_witnesses and own.result),
        uncertain_pin_version=stored.uncertain_pin_version,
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
    """Whether `stored` may have acknowledged records since the disk with `own` was lost."""
    losses = stored.accepted_losses
    if any(epoch > own.accepted_losses.get(name, 0) for name, epoch in losses.items()):
        return True
    # Without a majority among the lost disks, a stream goes on once they are replaced.
    return was_replaced and not stored.is_final and not is_blocked(stored)


def _merge_streams(own: Stream, stored: Stream, was_replaced: bool) -> Stream | None:
    if own.is_final and not stored.is_final:
        return None if _is_continued(own, stored, was_replaced) else own
    if (own.state, stored.state) == ("fenced", "open"):
        return replace(
            stored, state="fenced", is_evacuated=own.is_evacuated, is_routed=own.is_routed
        )
    return stored
