"""Marks the runs whose disks were declared lost, and unmarks them when the disks return. No I/O.

After a recovery, no replica serves a stream before all its peers have answered or were removed.
So a disk whose node has been neither replaced nor removed contributes its batches to every read.
journal/bugs/false-lost-disks.md has the argument.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from forkline.metadata.group_layout import HomeGroup, Layout
from forkline.metadata.history import EDITS_PER_GENERATION
from forkline.metadata.model import MissingDisks, Run, Stream
from forkline.replication.disks.disk_history import EpochSpan
from forkline.storage.batch_sets import BatchSet, subtract_batches, unite_batches


@dataclass(frozen=True, kw_only=True)
class JoiningDisk:
    """A disk from before a forced recovery, at its first start on the recovered store."""

    node_name: str
    last_forced_number: int  # of the disk's generation
    layout: Layout  # as the disk has it
    node_epochs: Mapping[str, int]  # likewise
    # The other nodes whose complete disks of the same history took part in the recovery.
    complete_names: Collection[str]
    was_replaced: bool  # its node has been removed, or has run on another disk
    is_intact: bool  # it is no copy that may be old, and nothing shows that it has lost a write
    has_log: bool  # its replica may count as undamaged, even if the disk is not `is_intact`
    is_current: bool  # its machine's memory proves that it has all that the node has confirmed
    # By node name: the epochs of its disks that have started since the last forced recovery.
    started_spans: Mapping[str, Collection[EpochSpan]]
    has_reached_epoch: Callable[[int], bool]
    list_batches: Callable[[str], BatchSet]


def mark_missing_disks(
    run: Run, missing: MissingDisks, holder_names: Collection[str], layout: Layout
) -> Run:
    """Mark whatever the disks in `missing` may know more of. `holder_names` have copies of `run`.

    A majority of a stream may have closed it. A minority may have the only copy of a batch, since
    the checkpoints that would prove another replica's disk current are lost.
    """
    if run.is_deleted:
        return run
    home = _get_home(run, layout)
    marked = _mark_witnesses(run, missing, home)
    witness_names = home.names if _lacks_quorum(missing, home) else ()
    for stream in run.streams:
        # Replicas drop their copies once the archive has moved. Only the home group has that seal.
        may_have_moved = len(set(stream.replicas).difference(holder_names)) >= stream.majority
        names = [*stream.replicas, *(witness_names if may_have_moved else ())]
        if not stream.is_final:
            disks = _add_disks(stream.missing_disks, missing, names)
            marked = marked.replace_stream(stream.stream_id, missing_disks=disks)
    return _advance_version(marked, run)


def mark_other_disks(run: Run, disk: JoiningDisk) -> Run:
    """Like `mark_missing_disks`, for a value that reaches the store through `disk` alone."""
    if run.is_deleted:
        return run

    def build_mark(names: Collection[str], min_epochs: Mapping[str, int]) -> MissingDisks:
        epochs = {
            name: max(disk.node_epochs.get(name, 0), min_epochs.get(name, 0))
            for name in names
            if name != disk.node_name or not disk.is_intact
        }
        return MissingDisks(generation_number=disk.last_forced_number + 1, epochs=epochs)

    home = _get_home(run, disk.layout)
    missing = build_mark([name for name in home.names if name not in disk.complete_names], {})
    marked = _mark_witnesses(run, missing, home)
    for stream in (stream for stream in run.record_streams if not stream.is_final):
        names = [name for name in stream.replicas if name not in disk.complete_names]
        may_have_moved = len(stream.replicas) - len(names) >= stream.majority
        missing = build_mark(stream.replicas if may_have_moved else names, stream.epochs)
        if disks := _add_disks(stream.missing_disks, missing, stream.replicas):
            disks = replace(disks, batches=disk.list_batches(stream.stream_id))
            marked = marked.replace_stream(stream.stream_id, missing_disks=disks)
    return _advance_version(marked, run)


def mark_lost_home(run: Run, missing: MissingDisks, home: HomeGroup) -> Run:
    """Mark a run after a quorum of `home` was declared lost without a recovery.

    Its streams need no mark: their own replicas have witnessed each fence, or are lost too.
    No remaining disk can show that the store was not restored to before a pin, a label edit, a
    deletion or late records that only that quorum had stored. So the run gets `lost_disks`.
    """
    marked_epochs = run.missing_witnesses.epochs if run.missing_witnesses else {}
    if run.is_deleted or missing.epochs.items() <= marked_epochs.items():
        return run
    marked = _mark_witnesses(run, missing, home)
    version = max(run.uncertain_pin_version, marked.uncertain_pin_version)
    return replace(
        run,
        missing_witnesses=marked.missing_witnesses,
        may_lack_late_streams=True,
        uncertain_pin_version=version,
    )


def unmark_disk(run: Run, own: Run | None, disk: JoiningDisk) -> Run:
    """Remove the marks that `disk` refutes, and note its return in the others.

    `run` must have the facts of its copy `own`.
    """
    run = _remove_refuted_marks(note_started_disks(run, disk), own, disk)
    for stream in run.streams if disk.has_log else ():
        if stream.missing_disks and _is_awaited(stream.missing_disks, disk):
            run = _note_returns(run, stream, [disk.node_name])
    return run


def note_started_disks(run: Run, disk: JoiningDisk) -> Run:
    """Note the return of the marked disks that have started before `disk`.

    Such a disk could not note its own return if the store lacked `run` at its start.
    """
    for stream in run.streams:
        names = [
            name
            for name, epoch in stream.epochs.items()
            if any(s.first_epoch <= epoch <= s.last_epoch for s in disk.started_spans.get(name, ()))
        ]
        run = _note_returns(run, stream, names)
    return run


def _note_returns(run: Run, stream: Stream, node_names: Collection[str]) -> Run:
    missing = stream.missing_disks
    if run.is_deleted or missing is None:
        return run
    names = tuple(sorted({*missing.returned_names, *(missing.epochs.keys() & node_names)}))
    return run.replace_stream(
        stream.stream_id, missing_disks=replace(missing, returned_names=names)
    )


def _remove_refuted_marks(run: Run, own: Run | None, disk: JoiningDisk) -> Run:
    is_home = disk.layout.is_home(disk.node_name, run.run_id)
    if run.is_deleted or not (disk.is_intact and (own or is_home)):
        return run
    own_losses = {s.stream_id: s.accepted_losses for s in own.streams} if own else {}
    changed = run
    for stream in run.streams:
        if stream.missing_disks and _is_awaited(stream.missing_disks, disk):
            # The store can lack a loss that was accepted before the recovery.
            losses = dict.fromkeys(own_losses.get(stream.stream_id, ()), 0) | stream.accepted_losses
            changed = changed.replace_stream(
                stream.stream_id,
                missing_disks=_unmark_replica(stream, stream.missing_disks, disk),
                accepted_losses=losses,
            )
    if not run.result and _list_losses(changed) != _list_losses(run):
        changed = changed.advance_placement()  # ends cached values, and seals that rely on them
    return _unmark_witness(changed, disk)


def is_blocked(stream: Stream) -> bool:
    """Whether an unfinished `stream` needs `accept-loss` to serve without its missing disks."""
    returned_names = stream.missing_disks.returned_names if stream.missing_disks else ()
    return len((stream.losses.keys() - returned_names) & set(stream.replicas)) >= stream.majority


def _advance_version(marked: Run, run: Run) -> Run:
    return run if marked == run else replace(marked, version=run.version + 1)


def _get_home(run: Run, layout: Layout) -> HomeGroup:
    stream = run.primary_stream
    homes = layout.list_homes(run.run_id)
    return homes[0] if layout.has_homes else HomeGroup(stream.replicas, stream.majority)


def _lacks_quorum(missing: MissingDisks, home: HomeGroup) -> bool:
    return len(missing.epochs.keys() & home.names) >= home.quorum_size


def _may_lack_vote(missing: MissingDisks, home: HomeGroup) -> bool:
    """Whether a quorum can consist of missing disks, and others that may have been rolled back."""
    unproven_names = set(home.names).difference(missing.current_names)
    return len(unproven_names) >= home.quorum_size and not unproven_names.isdisjoint(missing.epochs)


def _mark_witnesses(run: Run, missing: MissingDisks, home: HomeGroup) -> Run:
    witnesses = _add_disks(run.missing_witnesses, missing, home.names)
    if witnesses is None or not _may_lack_vote(missing, home):
        return run
    if witnesses.generation_number == missing.generation_number:
        current_names = tuple(name for name in home.names if name in missing.current_names)
        witnesses = replace(witnesses, current_names=current_names)
    last_version = missing.generation_number * EDITS_PER_GENERATION - 1
    return replace(
        run,
        missing_witnesses=witnesses,
        may_lack_late_streams=run.may_lack_late_streams
        or bool(run.result and _lacks_quorum(missing, home)),
        uncertain_pin_version=max(run.pin_version, last_version),
    )


def _unmark_witness(run: Run, disk: JoiningDisk) -> Run:
    missing, name, home = run.missing_witnesses, disk.node_name, _get_home(run, disk.layout)
    if not (missing and name in missing.epochs and _is_awaited(missing, disk)):
        return run
    # A replacement after the recovery has cast none of the votes that the store may lack.
    missing = _remove_disk(missing, disk, is_current=disk.is_current)
    has_other_home = not missing.epochs.keys() <= set(home.names)
    return replace(
        run,
        missing_witnesses=missing if has_other_home or _may_lack_vote(missing, home) else None,
        may_lack_late_streams=run.may_lack_late_streams
        and (has_other_home or _lacks_quorum(missing, home)),
    )


def _remove_disk(missing: MissingDisks, disk: JoiningDisk, *, is_current: bool) -> MissingDisks:
    epochs = {name: epoch for name, epoch in missing.epochs.items() if name != disk.node_name}
    names = {disk.node_name} if is_current else set()
    return replace(
        missing, epochs=epochs, current_names=tuple(sorted({*missing.current_names, *names}))
    )


def _add_disks(
    earlier: MissingDisks | None, missing: MissingDisks, names: Collection[str]
) -> MissingDisks | None:
    """Return `earlier` with those of `missing` that are in `names`, and without its evidence."""
    if not (epochs := {name: missing.epochs[name] for name in names if name in missing.epochs}):
        return earlier
    return MissingDisks(
        generation_number=(earlier or missing).generation_number,
        epochs=(earlier.epochs if earlier else {}) | epochs,
        returned_names=earlier.returned_names if earlier else (),
    )


def _is_awaited(missing: MissingDisks, disk: JoiningDisk) -> bool:
    """Whether `disk` is neither older than the one that was declared lost, nor its replacement."""
    return disk.last_forced_number < missing.generation_number and disk.has_reached_epoch(
        missing.epochs.get(disk.node_name, 0)
    )


def _unmark_replica(
    stream: Stream, missing: MissingDisks, disk: JoiningDisk
) -> MissingDisks | None:
    batches = disk.list_batches(stream.stream_id)
    has_waited = is_blocked(stream) and not stream.accepted_losses
    if disk.was_replaced and not has_waited and subtract_batches(batches, missing.batches):
        return missing  # the stream may have served without those batches
    missing = _remove_disk(missing, disk, is_current=disk.is_current and not disk.was_replaced)
    unproven_names = set(stream.replicas).difference(missing.current_names)
    if not missing.epochs or len(unproven_names) < stream.majority:
        return None
    return replace(missing, batches=unite_batches([missing.batches, batches]))


def _list_losses(run: Run) -> list[dict[str, int]]:
    return [stream.losses for stream in run.streams]
