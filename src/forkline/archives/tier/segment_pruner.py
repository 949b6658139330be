"""Deleting the segments that a finished pass has replaced.

An earlier segment can be from a history that the metadata store has lost, by a forced recovery or
by a return to older disks. It is then the only record of that history's runs.
"""

from forkline.archives.tier.backup_segments import list_segments, read_saved_runs, write_segment
from forkline.archives.tier.object_store import ObjectStore
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.archives.tier.saved_pins import SavedPins
from forkline.errors import UnavailableError
from forkline.metadata.change_log import ChangeCursor, read_changes
from forkline.metadata.history import includes_label_edits
from forkline.metadata.model import Run
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.node_context import NodeContext


class SegmentPruner:
    """Invariant: a run's value is deleted only if the cluster's confirmed value has all of it."""

    def __init__(
        self,
        context: NodeContext,
        runs: ConfirmedRuns,
        store: ObjectStore,
        directory: str,
        monitor: ObjectStoreMonitor,
        pins: SavedPins,
    ) -> None:
        self._context = context
        self._runs = runs
        self._store = store
        self._directory = directory
        self._monitor = monitor
        self._pins = pins
        self._pass_number = 0  # `_pending` has the segments of the passes before this one
        self._pending: list[str] = []

    async def prune_next_segment(self, pass_number: int, cursor: ChangeCursor) -> bool:
        """Handle one segment from before the finished pass. Returns whether others remain."""
        if pass_number != self._pass_number:
            segments = await list_segments(self._store, self._directory)
            self._pending = [key for name, key in segments if name.pass_number < pass_number]
            self._pass_number = pass_number
        if self._pending:
            await self._prune_segment(self._pending[-1], cursor)
            self._pending.pop()
        return bool(self._pending)

    async def _prune_segment(self, key: str, cursor: ChangeCursor) -> None:
        context, saved_runs = self._context, await read_saved_runs(self._store, key)
        if saved_runs is None:
            return
        current_runs = await context.registry.find_runs(run.run_id for run in saved_runs)
        await self._runs.witness_newest(current_runs)
        if not (await read_changes(context.registry, context.cluster_id, cursor)).is_complete:
            raise UnavailableError("the last pass may lack runs that a restore has added")
        by_id = {run.run_id: run for run in current_runs}
        for saved in saved_runs:
            current = by_id.get(saved.run_id)
            if current and saved.is_pinned and saved.pin_version > current.pin_version:
                by_id[saved.run_id] = await self._pins.restore_pin(current)
        kept_runs = [run for run in saved_runs if not is_replaced(run, by_id.get(run.run_id))]
        if kept_runs and len(kept_runs) == len(saved_runs):
            return
        await self._monitor.require_ownership()
        if kept_runs:  # a deleted run's labels and score must not stay with them
            # The nonce's first byte orders a pass after the changes of its rank, so it is kept.
            new_key = key[: key.rindex("-") + len("-00")] + context.rng.randbytes(8)[1:].hex()
            await write_segment(self._store, new_key, kept_runs)
        await self._store.delete_object(key)


def is_replaced(saved: Run, current: Run | None) -> bool:
    """Return whether `current` has all that `saved` has, except what a later request removed."""
    if current is None or is_other_sealed_run(saved, current):
        return False
    if current.is_deleted or saved.is_deleted:
        return True

    def list_uploaded_digests(run: Run) -> set[str | None]:
        return {stream.record_set_digest for stream in run.streams if stream.stored_object}

    has_labels = saved.labels.items() <= current.labels.items()
    is_edited = saved.label_version < current.label_version and includes_label_edits(current, saved)
    return (
        saved.hash_result() in (None, current.hash_result())
        and list_uploaded_digests(saved) <= list_uploaded_digests(current)
        and not _lacks_pin(current, saved)
        and (has_labels or is_edited)
    )


def is_other_sealed_run(saved: Run, current: Run) -> bool:
    """Return whether `saved` is a sealed run that was lost, and whose ID `current` has reused."""
    is_same_id = saved.run_id == current.run_id
    return is_same_id and saved.result is not None and saved.created_at != current.created_at


def _lacks_pin(current: Run, saved: Run) -> bool:
    return saved.is_pinned > current.is_pinned and saved.pin_version > current.pin_version
