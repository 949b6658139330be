"""What the metadata store remembers of a node's disks, and the verdict on a disk. No I/O.

For each stream, a node has a base epoch: the epoch in which the stream was opened, or in which the
node last recovered it. Everything that the node has confirmed for the stream is on the disk that
ran the base epoch. The history says, for each epoch, whether that is the present disk, and how far
it is trusted. journal/damaged-disks.md has the argument.
"""

from collections.abc import Callable
from enum import IntEnum

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from forkline.metadata.model import Node
from forkline.replication.disks.hosts import ProcessIdentity
from forkline.storage.batch_sets import BatchSet, add_batch, unite_batches
from forkline.storage.positions import CommitMemory, SegmentPosition
from forkline.storage.segment import TableEntry

MAX_ABSENT_SPANS = 16


class Trust(IntEnum):
    """What a replica may do for a stream before it has recovered the stream from its peers."""

    DAMAGED = 0  # the disk is provably new or behind: it counts for nothing
    CONTESTED = 1  # the disk may be old, or a clone of a running node's: it confirms nothing
    INTACT = 3  # the disk holds all that the node confirmed: it serves every request

    @classmethod
    def _missing_(cls, value: object) -> "Trust | None":
        """Decode 2, which 0.4.0 stored for the epochs before a crash of an earlier release."""
        return cls.CONTESTED if value == 2 else None


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """A recent position of the log in `epoch`. No segment in it is removed from the disk."""

    epoch: int
    directory_id: str
    generation_id: bytes = b""  # of the store; another generation's history is outdated
    process: ProcessIdentity | None = None  # None: the epoch left only its `Node` entry
    positions: list[SegmentPosition] = []
    # Segments up to this one that `positions` omits were released. None: written before 0.3.0.
    last_segment_number: int | None = None
    is_final: bool = False  # the process has ended, and confirmed nothing beyond `positions`
    log_fingerprint: bytes | None = None  # what 0.1.0 stored in place of final `positions`

    def finalize(self, memory: CommitMemory) -> "Checkpoint":
        """Return the final checkpoint of a process that has ended, from its `memory`."""
        positions = dict.fromkeys([*self.positions, *memory.list_positions(self.epoch)])
        return replace(self, positions=list(positions), is_final=True)


class EpochSpan(msgspec.Struct, frozen=True):
    first_epoch: int
    last_epoch: int
    trust: Trust
    # None: the present disk ran these epochs. Otherwise what a returning disk must match.
    absent_disk: Checkpoint | None = None


class DiskHistory(msgspec.Struct, frozen=True, kw_only=True):
    """Which disk ran each of a node's epochs, and how far the present disk is trusted with it."""

    spans: list[EpochSpan] = []  # ascending; an epoch that is in none counts as DAMAGED
    recovery_epochs: dict[int, int] = {}  # by `hash_stream_id`
    lost_batches: dict[str, BatchSet] = {}  # by stream ID: their data failed its checksum

    def get_trust(self, epoch: int) -> Trust:
        for span in reversed(self.spans):
            if span.first_epoch <= epoch <= span.last_epoch and span.absent_disk is None:
                return span.trust
        return Trust.DAMAGED

    def list_absent_disks(self) -> list[Checkpoint]:
        return [span.absent_disk for span in self.spans if span.absent_disk]

    def map_absent_disks(self, change: Callable[[Checkpoint], Checkpoint]) -> "DiskHistory":
        spans = [
            replace(s, absent_disk=s.absent_disk and change(s.absent_disk)) for s in self.spans
        ]
        return replace(self, spans=spans)


# Returns the most that the present disk is trusted with the epochs of a checkpoint, and the batches
# that it has lost since.
DiskClassifier = Callable[[Checkpoint], tuple[Trust, list[TableEntry]]]


def hash_stream_id(stream_id: str) -> int:
    """Return a 64-bit key, so that the history of 100,000 open runs fits in one etcd request."""
    return xxh3_64_intdigest(stream_id.encode())


def derive_history(node: Node) -> tuple[DiskHistory, Checkpoint]:
    """Return what `node` alone proves, after an upgrade from 0.1.0 or a rebuild of the store."""
    checkpoint = Checkpoint(epoch=node.epoch, directory_id=node.directory_id)
    if (marker := node.shutdown_marker) is None:
        span = EpochSpan(node.damaged_before_epoch, node.epoch, Trust.CONTESTED)
        return DiskHistory(spans=[span] if node.epoch else []), checkpoint
    history = DiskHistory(
        spans=[
            EpochSpan(0, marker.intact_since_epoch - 1, Trust.CONTESTED),
            EpochSpan(marker.intact_since_epoch, node.epoch, Trust.INTACT),
        ],
        recovery_epochs=dict.fromkeys(map(hash_stream_id, marker.caught_up_stream_ids), node.epoch),
    )
    return history, replace(checkpoint, is_final=True, log_fingerprint=marker.log_fingerprint)


def advance_history(
    history: DiskHistory, last: Checkpoint, epoch: int, judge: DiskClassifier
) -> DiskHistory:
    """Return the history of `epoch`, which follows `last`, on the disk that `judge` examines."""
    spans = []
    lost_batches = dict(history.lost_batches)
    for span in history.spans:
        checkpoint = span.absent_disk or last
        trust, lost_entries = judge(checkpoint)
        if trust == Trust.DAMAGED:
            spans.append(replace(span, absent_disk=checkpoint))
            continue
        spans.append(replace(span, trust=min(span.trust, trust), absent_disk=None))
        for entry in lost_entries:
            batches = unite_batches([lost_batches.get(entry.stream_id, {})])
            add_batch(batches, entry.origin, entry.sequence)
            lost_batches[entry.stream_id] = batches
    spans.append(EpochSpan(epoch, epoch, Trust.INTACT))
    return replace(history, spans=_limit_spans(_merge_spans(spans)), lost_batches=lost_batches)


def _merge_spans(spans: list[EpochSpan]) -> list[EpochSpan]:
    merged = spans[:1]
    for span in spans[1:]:
        previous = merged[-1]
        is_alike = (previous.trust, previous.absent_disk) == (span.trust, span.absent_disk)
        if is_alike and previous.last_epoch + 1 == span.first_epoch:
            merged[-1] = replace(previous, last_epoch=span.last_epoch)
        else:
            merged.append(span)
    return merged


def _limit_spans(spans: list[EpochSpan]) -> list[EpochSpan]:
    """Forget absent disks beyond the limit: those that held nothing first, then the oldest."""
    ranks = sorted(
        (bool(disk.positions or disk.log_fingerprint), span.first_epoch)
        for span in spans
        if (disk := span.absent_disk)
    )
    forgotten_epochs = {first_epoch for _, first_epoch in ranks[:-MAX_ABSENT_SPANS]}
    return [s for s in spans if s.absent_disk is None or s.first_epoch not in forgotten_epochs]
