"""Values in the metadata store. Each is one version byte followed by MessagePack."""

from collections.abc import Collection
from typing import Literal, TypeVar

import msgspec

from forkline.batch_sets import BatchSet
from forkline.errors import CorruptDataError, UnavailableError
from forkline.schema import RunConfig, RunRestoration, RunState
from forkline.settings import NodeSettings

FORMAT_VERSION = 1

T = TypeVar("T")


class NodeRestartError(Exception):
    """A node's processes hold revisions of another history of the store. All must restart."""


class Generation(msgspec.Struct, frozen=True, kw_only=True):
    """One history of the metadata store. Each recovery begins another.

    Revisions are comparable only within a generation. Processes of different generations cannot
    call each other, and a process cannot write to a store of another generation.

    stale: a node has found the store to be behind its disk. recovering: nodes are rebuilding it.
    """

    number: int = 0
    generation_id: bytes = b""  # random; tells apart two recoveries that chose the same number
    state: Literal["current", "stale", "recovering"] = "current"
    reason: str = ""  # why the store is stale
    # The `number` of the last recovery that needed `allow_missing_nodes`. A disk of an earlier
    # generation can hold confirmed values that the store lacks.
    last_forced_number: int = 0


class ShutdownMarker(msgspec.Struct, frozen=True):
    """Proof that a node of 0.1.0 stopped cleanly, valid only for a log with this fingerprint."""

    log_fingerprint: bytes
    intact_since_epoch: int
    caught_up_stream_ids: list[str]


class Node(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    zone: str | None = None
    addresses: dict[str, tuple[str, int]] = {}  # by role: replica, archiver, reducer-0, ...
    epoch: int = 0  # increases at every start of the replica
    directory_id: str = ""
    # Other disks ran the epochs before this one. 0 once the node has recovered their streams.
    damaged_before_epoch: int = 0
    protocol_version: int = 1  # the `WIRE_VERSION` of its processes
    # A removed node keeps its entry, so that its name can never repeat an epoch.
    membership: Literal["member", "draining", "removed"] = "member"
    membership_version: int = 0  # `Registry` increases it at every change of `membership`
    shutdown_marker: ShutdownMarker | None = None


class NoticeCursor(msgspec.Struct, frozen=True):
    """Which process clears a node's notices, and how far its disk has followed them."""

    epoch: int
    revision: int  # increases whenever notices are cleared


class Stream(msgspec.Struct, frozen=True, kw_only=True):
    """A grow-only set of batches on a fixed group of replicas.

    open: accepts batches. fenced: being closed. closed: `manifest` is its final content.
    archived: a majority holds its archive, and `replicas` may change.
    """

    stream_id: str
    replicas: tuple[str, ...]
    epochs: dict[str, int]  # of `replicas` when the stream was opened
    opened_at: float
    state: Literal["open", "fenced", "closed", "archived"] = "open"
    manifest: BatchSet | None = None
    record_set_digest: str | None = None
    # The nodes whose earlier disks an operator gave up, with their epochs at that time.
    accepted_losses: dict[str, int] = {}
    # A store revision at which the stream existed in this state. Set on read, not stored.
    revision: int = 0

    @property
    def is_final(self) -> bool:
        return self.state in ("closed", "archived")

    @property
    def majority(self) -> int:
        return len(self.replicas) // 2 + 1


class Run(msgspec.Struct, frozen=True, kw_only=True):
    """`streams[0]` holds the run's records, and `streams[1]` its roster if it has one.

    Later streams hold disjoint sets of late records.
    """

    run_id: str
    config: RunConfig
    created_at: float
    streams: tuple[Stream, ...]
    is_deleted: bool = False
    sealed_at: float | None = None
    record_count: int | None = None
    result: bytes | None = None  # the sealed reply, byte for byte
    version: int = 0  # `Registry` increases it at every commit
    earlier_revisions: tuple[int, ...] = ()  # of its last few versions, the newest first
    pin_version: int = 0  # increases at every pin and unpin, so it is odd while the run is pinned
    # `config` keeps the labels of the creation, so that repeating that request still succeeds.
    edited_labels: dict[str, str] | None = None
    label_version: int = 0  # increases at every edit
    # Set with a seal or a deletion, and cleared once a majority of the replicas has witnessed it.
    is_unconfirmed: bool = False
    restoration: RunRestoration | None = None  # while it is being sealed with a backup's result

    @property
    def labels(self) -> dict[str, str]:
        return self.config.labels if self.edited_labels is None else self.edited_labels

    @property
    def is_pinned(self) -> bool:
        return self.pin_version % 2 == 1

    @property
    def revision(self) -> int:
        return self.streams[0].revision

    def has_replica(self, node_name: str) -> bool:
        return any(node_name in stream.replicas for stream in self.streams)

    @property
    def state(self) -> RunState:
        if self.is_deleted:
            return "deleted"
        if self.result is not None:
            return "sealed"
        return "open" if self.streams[0].state == "open" else "sealing"

    @property
    def is_active(self) -> bool:
        """Whether any stream still lives in the replicas' logs."""
        return not self.is_deleted and any(stream.state != "archived" for stream in self.streams)

    @property
    def roster_stream(self) -> Stream | None:
        return self.streams[1] if self.config.roster_digest else None

    @property
    def awaits_roster(self) -> bool:
        """Whether the run's creation is unfinished. It then accepts no record."""
        return self.roster_stream is not None and not self.roster_stream.is_final

    @property
    def late_streams(self) -> tuple[Stream, ...]:
        return self.streams[2 if self.config.roster_digest else 1 :]

    def get_stream(self, stream_id: str) -> Stream:
        for stream in self.streams:
            if stream.stream_id == stream_id:
                return stream
        raise UnavailableError(f"the metadata store has lost the stream {stream_id!r}")

    def replace_stream(self, stream_id: str, **changes: object) -> "Run":
        streams = tuple(
            msgspec.structs.replace(stream, **changes) if stream.stream_id == stream_id else stream
            for stream in self.streams
        )
        return msgspec.structs.replace(self, streams=streams)


def get_replication_factor(settings: NodeSettings, nodes: Collection[Node]) -> int:
    member_count = sum(node.membership == "member" for node in nodes)
    return settings.replication_factor or (3 if member_count < 5 else 5)


def format_stream_id(run_id: str, index: int) -> str:
    """Run IDs are never reused and contain no '#', so stream IDs are unique forever."""
    return f"{run_id}#{index}"


def get_run_id(stream_id: str) -> str:
    return stream_id.partition("#")[0]


def encode_value(value: msgspec.Struct) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(value)


def decode_value(data: bytes, value_type: type[T]) -> T:
    if data[0] != FORMAT_VERSION:
        raise CorruptDataError(
            f"metadata has format version {data[0]}; this release reads version {FORMAT_VERSION}"
        )
    return msgspec.msgpack.decode(data[1:], type=value_type)
