"""Which streams a replica serves, which of them are fenced, and how far its disk is trusted.

None of this is on the replica's disk. A stream is fenced in the metadata store before any replica
hears of it, and a replica reads the store at every start, so no disk fault can lose a fence.
A process that resumes without the store gets the whole table from its predecessor.
"""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from forkline.metadata.model import Stream
from forkline.replication.disks.disk_history import DiskHistory, Trust, hash_stream_id
from forkline.storage.batch_sets import BatchSet
from forkline.storage.batch_store import BatchStore


@dataclass
class StreamState:
    revision: int  # the newest store revision at which the stream is known to exist
    is_fenced: bool = False
    is_retired: bool = False  # archived here, or deleted
    may_confirm: bool = False  # caches `StreamTable.may_confirm`, which stays true in a process
    # What this process held when it was fenced, if it could have confirmed that. Otherwise empty.
    batches_before_fence: BatchSet = field(default_factory=dict)
    accepted_losses: dict[str, int] = field(default_factory=dict)  # as in `Stream`
    placement_version: int = 0  # likewise
    is_evacuated: bool = False  # likewise


class StreamTableImage(msgspec.Struct, frozen=True):
    """The fields of a `StreamTable`."""

    states: dict[str, StreamState]
    applied_revision: int
    history: DiskHistory
    retired_ids: set[str]
    recovered_ids: set[str]


class StreamTable:
    """Holds only active streams, yet never mistakes a forgotten stream for a new one.

    `applied_revision` is the revision up to which every change has been applied. A stream that
    existed at or before it, and is not in the table, has been retired.
    """

    def __init__(self, node_name: str, epoch: int, history: DiskHistory, store: BatchStore) -> None:
        self.states: dict[str, StreamState] = {}
        self.applied_revision = 0
        self.has_recoveries = asyncio.Event()  # set while `_recovered_ids` is not empty
        self._node_name = node_name
        self._epoch = epoch
        self.history = history  # as stored
        self._retired_ids: set[str] = set()  # of `states`
        self._fenced_ids: list[str] = []
        self._recovered_ids: set[str] = set()  # not yet in `history`
        self._store = store
        # Called at each change that a reply can depend on, and that its request does not repeat.
        self.change_listeners: list[Callable[[], None]] = []

    def export_image(self) -> StreamTableImage:
        """Return the table's state. It shares the table's containers, so encode it at once."""
        return StreamTableImage(
            self.states, self.applied_revision, self.history, self._retired_ids, self._recovered_ids
        )

    def import_image(self, image: StreamTableImage) -> None:
        self.states, self.applied_revision = image.states, image.applied_revision
        self._retired_ids, self._recovered_ids = image.retired_ids, image.recovered_ids

    def get_state(self, stream_id: str, revision: int) -> StreamState | None:
        """Return the state of a stream that was active at `revision`, or None if it is retired."""
        state = self.states.get(stream_id)
        if state is None and revision > self.applied_revision:
            state = self.states[stream_id] = StreamState(revision)
        return None if state is None or state.is_retired else state

    def observe(self, stream: Stream) -> StreamState | None:
        """Like `get_state`, and fence the stream unless `stream` shows it open."""
        state = self.get_state(stream.stream_id, stream.revision)
        if state is not None:
            previous = state.is_fenced, state.placement_version, state.accepted_losses.copy()
            state.revision = max(state.revision, stream.revision)
            if stream.state != "open" and not state.is_fenced:
                state.is_fenced = True
                if state.may_confirm:
                    state.batches_before_fence = self._store.list_batches(stream.stream_id)
                self._fenced_ids.append(stream.stream_id)
            state.is_evacuated |= stream.is_evacuated
            state.placement_version = max(state.placement_version, stream.placement_version)
            for name, epoch in stream.accepted_losses.items():
                state.accepted_losses[name] = max(epoch, state.accepted_losses.get(name, 0))
            if previous != (state.is_fenced, state.placement_version, state.accepted_losses):
                self._notify_listeners()
        return state

    def take_new_fences(self) -> list[str]:
        """Return the IDs of the streams that were fenced since the last call."""
        fenced_ids, self._fenced_ids = self._fenced_ids, []
        return fenced_ids

    def apply_active_streams(self, streams: list[Stream], revision: int) -> None:
        """Adopt the complete list of this node's unarchived streams at `revision`."""
        if revision < self.applied_revision:
            return
        for stream in streams:
            self.observe(stream)
        active_ids = {stream.stream_id for stream in streams}
        for stream_id, state in self.states.items():
            if stream_id not in active_ids and state.revision <= revision:
                self._retired_ids.add(stream_id)
        self.advance_applied_revision(revision)

    def advance_applied_revision(self, revision: int) -> None:
        """Record that all changes up to `revision` are applied, and forget the retired streams."""
        self._notify_listeners()
        self.applied_revision = max(self.applied_revision, revision)
        for stream_id in list(self._retired_ids):
            if self.states[stream_id].revision <= self.applied_revision:
                del self.states[stream_id]
                self._retired_ids.remove(stream_id)

    def retire(self, stream: Stream) -> None:
        """Stop serving an archived or deleted stream."""
        if state := self.observe(stream):
            state.is_retired = True
            self._notify_listeners()
            self._retired_ids.add(stream.stream_id)

    def get_trust(self, stream_id: str, opened_epochs: dict[str, int]) -> Trust:
        """Return how far this disk is trusted for a stream with those `Stream.epochs`."""
        base_epoch = self._get_base_epoch(stream_id, opened_epochs)
        if self._has_damage(stream_id, base_epoch):
            is_accepted = self._is_loss_accepted(stream_id, base_epoch)
            return Trust.CONTESTED if is_accepted else Trust.DAMAGED
        is_recovered = stream_id in self._recovered_ids
        return Trust.INTACT if is_recovered else self.history.get_trust(base_epoch)

    def is_caught_up(self, stream: Stream) -> bool:
        """Whether this replica holds every batch of `stream` that its node ever confirmed."""
        return self.may_confirm(stream.stream_id, stream.epochs)

    def is_damaged(self, stream: Stream) -> bool:
        return self.get_trust(stream.stream_id, stream.epochs) == Trust.DAMAGED

    def has_accepted_damage(self, stream: Stream) -> bool:
        """Whether an operator has accepted this disk's damage, and it has not recovered since."""
        stream_id = stream.stream_id
        base_epoch = self._get_base_epoch(stream_id, stream.epochs)
        return self._has_damage(stream_id, base_epoch) and not self.is_damaged(stream)

    def has_damage_since(self, stream: Stream, accepted_epochs: Iterable[int]) -> bool:
        """Like `is_damaged`, for acceptances at `accepted_epochs` in place of the stored ones.

        This also serves a deleted run, whose streams have no state in the table.
        """
        base_epoch = self._get_base_epoch(stream.stream_id, stream.epochs)
        return self._has_damage(stream.stream_id, base_epoch) and not any(
            self._covers_damage(epoch, base_epoch) for epoch in accepted_epochs
        )

    def may_confirm(self, stream_id: str, opened_epochs: dict[str, int]) -> bool:
        """Whether no quorum can still count another process or another disk of this node.

        Such a process, and peers that have not heard of the new epoch, would form a majority that
        shares no process with this one's. Recovery tells the epoch to enough peers to prevent that.
        """
        return self.get_trust(stream_id, opened_epochs) == Trust.INTACT

    def add_recovery(self, stream_id: str) -> None:
        """Record that the disk has durably recovered the stream from its peers.

        A damaged disk serves the stream only after `adopt_history` shows that record as stored.
        """
        self._recovered_ids.add(stream_id)
        self._notify_listeners()
        self.has_recoveries.set()
        self._store.log.has_changed.set()

    def plan_history(self) -> DiskHistory | None:
        """Return the history with the new recoveries and without retired streams, if any is new."""
        if not self._recovered_ids:
            return None
        history = self.history
        epochs = history.recovery_epochs | dict.fromkeys(
            map(hash_stream_id, self._recovered_ids), self._epoch
        )
        keys = sorted(epochs.keys() & map(hash_stream_id, self.states))
        return replace(
            history,
            recovery_epochs={key: epochs[key] for key in keys},
            lost_batches={
                stream_id: batches
                for stream_id, batches in history.lost_batches.items()
                if stream_id in self.states and stream_id not in self._recovered_ids
            },
        )

    def adopt_history(self, history: DiskHistory) -> None:
        """Adopt a result of `plan_history` that the caller has committed to the store."""
        self.history = history
        self._notify_listeners()
        self._recovered_ids = {
            stream_id
            for stream_id in self._recovered_ids & self.states.keys()
            if history.recovery_epochs.get(hash_stream_id(stream_id)) != self._epoch
        }
        if not self._recovered_ids:
            self.has_recoveries.clear()

    def _notify_listeners(self) -> None:
        for listener in self.change_listeners:
            listener()

    def _get_base_epoch(self, stream_id: str, opened_epochs: dict[str, int]) -> int:
        opened_epoch = opened_epochs[self._node_name]
        return self.history.recovery_epochs.get(hash_stream_id(stream_id), opened_epoch)

    def _has_damage(self, stream_id: str, base_epoch: int) -> bool:
        lost_batches = self.history.lost_batches.get(stream_id)
        return self.history.get_trust(base_epoch) == Trust.DAMAGED or bool(
            lost_batches and self._store.find_missing(stream_id, lost_batches)
        )

    def _is_loss_accepted(self, stream_id: str, base_epoch: int) -> bool:
        """Return whether an operator has accepted the loss of the disk that ran `base_epoch`."""
        state = self.states.get(stream_id)
        epoch = state.accepted_losses.get(self._node_name, 0) if state else 0
        return self._covers_damage(epoch, base_epoch)

    def _covers_damage(self, accepted_epoch: int, base_epoch: int) -> bool:
        """An acceptance covers no damage that occurred after `accepted_epoch` began."""
        is_same_disk = self.history.get_trust(accepted_epoch) > Trust.DAMAGED
        return accepted_epoch > base_epoch and is_same_disk
