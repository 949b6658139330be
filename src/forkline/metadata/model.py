"""Values in the metadata store. Each is a version byte, a checksum and MessagePack."""

import hashlib
import zlib
from collections.abc import Collection
from typing import Literal, TypeVar

import msgspec
from xxhash import xxh3_64_digest

from forkline.backup_schema import EditVersions, RestoreOwner, RunRestoration
from forkline.errors import ConfigurationError, CorruptDataError, UnavailableError
from forkline.schema import RunConfig, RunState
from forkline.settings import NodeSettings
from forkline.storage.batch_sets import BatchSet
from forkline.storage.creation_tags import add_creation_tag, remove_creation_tag

# Version 1 has no checksum. Only a run with a `StoredObject` or an abridged result has version 4,
# which is compressed: a reader of version 2 would ignore those fields. Version 3 is uncompressed.
# Only a `Generation` has version 5, which is otherwise 2. See `forkline.metadata.store_upgrade`.
FORMAT_VERSION = 5
COMPRESSED_FORMAT_VERSION = 4
UNCOMPRESSED_FORMAT_VERSION = 2
# Deflate's preset dictionary, and so part of the format.
COMPRESSION_DICTIONARY = (
    b"\xaais_deleted\xc3\xabhas_expired\xabpin_version\xadedited_labels\xadlabel_version"
    b"\xa4kind\xaclate_records\xa6roster\xadroster_digest\xd9@\xb1placement_version"
    b'"missing_scores":{"count":,"test_count":,"share":,"present_mean":0."missing_cell_count":'
    b'"missing_worker_count":0,"is_incomplete":true,\xaacluster_by\xa9auto_seal\xc3'
    b"\xa6run_id\xa6config\xb0expected_workers\xa6labels\xa5model\xa5suite\xaacreated_at\xcbA"
    b"\xa7streams\x91\xa9stream_id\xa8replicas\x93\xa6node-0\xa6epochs\x83\xa6node-1\x01"
    b"\xa9opened_at\xcbA\xa5state\xa8archived\xb1record_set_digest\xd9@\xadstored_object\x93"
    b"/v1/archives/.archive\xa9sealed_at\xcbA\xacrecord_count\xa6result\xc4"
    b'{"record_count":,"worker_count":,"estimate":0.,"interval":[0.,"metric":"score",'
    b'"method":"forkline-scores/4","warnings":["\xadresult_digest\xc4 \xa7version'
    b"\xb1earlier_revisions\x96\xachas_checksum\xc3\xacrequest_logs\x81\xa4seal\x92\x01\x91\xc4"
)
# The fields of a sealed reply that a run's description repeats.
ABRIDGED_RESULT_FIELDS = (
    *("record_count", "worker_count", "missing_worker_count", "missing_cell_count", "estimate"),
    *("interval", "metric", "method", "is_incomplete", "lost_disks", "warnings", "missing_scores"),
)
HEADER_SIZE = 9
EPOCHS_PER_FORCED_RECOVERY = 100_000

T = TypeVar("T")
StreamKind = Literal["records", "roster", "late_records"]
# Clients' changes of one kind do not commute. Those of the last two kinds concern the cluster.
ChangeKind = Literal["pin", "labels", "seal", "restore", "delete", "membership", "loss"]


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
    previous_forced_number: int = 0  # `last_forced_number` before that recovery
    complete_names: tuple[str, ...] = ()  # the nodes whose complete disks took part in it
    base_epoch: int = 0  # see `forgotten_epoch`; 0 if it preceded 0.4.0

    @property
    def forgotten_epoch(self) -> int:
        """The epoch above which every node starts since the last forced recovery.

        That can forget epochs which the runs of a missing disk name, and an empty disk must not
        count as the one that ran such an epoch.
        """
        return self.base_epoch or self.last_forced_number * EPOCHS_PER_FORCED_RECOVERY

    def has_omitted_disk(self, node_name: str, epoch: int) -> bool:
        """Whether the last forced recovery went on without the disk that ran the node's `epoch`."""
        return epoch <= self.forgotten_epoch and node_name not in self.complete_names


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
    # By each of the last few epochs: the `CheckpointSlot.claim_id` of the disk that began it.
    claim_ids: dict[int, bytes] = {}
    directory_id: str = ""
    # Other disks ran the epochs before this one. 0 once the node has recovered their streams.
    damaged_before_epoch: int = 0
    is_repaired: bool = False  # `damaged_before_epoch` has become 0 in this epoch
    # The last epoch in which it could vote in its home group, while its disk may lack those votes.
    lost_vote_epoch: int = 0
    is_loss_accepted: bool = False  # in this epoch, for its earlier disks and processes
    protocol_version: int = 1  # the `WIRE_VERSION` of its processes
    # A removed node keeps its entry, so that its name can never repeat an epoch.
    membership: Literal["member", "draining", "removed"] = "member"
    is_replaced: bool = False  # drained or removed for its silence, which its next start undoes
    membership_version: int = 0  # `Registry` increases it at every change of those two fields
    removal_id: bytes = b""  # random; tells a removal from its repetition on a restored store
    member_since: float = 0.0  # Unix time; it takes a share of the streams that are older
    shutdown_marker: ShutdownMarker | None = None


class NotificationCursor(msgspec.Struct, frozen=True):
    """Which process clears a node's notifications, and how far its disk has followed them."""

    epoch: int
    revision: int  # increases whenever notifications are cleared
    # It replaces a missing cursor, and the disk has yet to be compared with all runs. Until then,
    # `revision` exceeds that of the intact disk by 1.
    awaits_sweep: bool = False


class RequestLog(msgspec.Struct, frozen=True, array_like=True):
    """The clients' requests of one `ChangeKind`. See `forkline.service.request_guard`."""

    count: int = 0
    keys: tuple[bytes, ...] = ()  # of the last few, the newest last


RequestLogs = dict[ChangeKind, RequestLog]


class ClusterRequests(msgspec.Struct, frozen=True):
    request_logs: RequestLogs


class MissingDisks(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Disks that were declared lost. See `forkline.replication.witness.missing_disks`."""

    # Above the `last_forced_number` of those disks, and of no later one. 0: they are not awaited.
    generation_number: int
    epochs: dict[str, int]  # by node name: its last epoch that the recovery knew
    current_names: tuple[str, ...] = ()  # the nodes whose disks are provably current
    batches: BatchSet = {}  # on the disks that the stream has waited for
    # Those of `epochs` that are back with a log. They stay marked, but need no `accept-loss`.
    returned_names: tuple[str, ...] = ()


class StoredObject(msgspec.Struct, frozen=True, array_like=True):
    """An archive in the object store, which a replica has read back and verified."""

    key: str  # relative to `object_store_url`
    size_bytes: int
    checksum: bytes  # XXH3-64 of the object


class Stream(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A grow-only set of batches on a fixed group of replicas.

    open: accepts batches. fenced: being closed. closed: `manifest` is its final content.
    archived: a majority holds its archive, and `replicas` may change.
    """

    stream_id: str
    replicas: tuple[str, ...]
    epochs: dict[str, int]  # of `replicas` when the stream was opened
    opened_at: float
    kind: StreamKind = "records"
    state: Literal["open", "fenced", "closed", "archived"] = "open"
    manifest: BatchSet | None = None
    record_set_digest: str | None = None
    # The digest of no set with which 0.3.0 closed it, once `record_set_digest` is corrected.
    incorrect_digest: str | None = None
    # The nodes whose earlier disks an operator declared lost, with their epochs at that time.
    accepted_losses: dict[str, int] = {}
    missing_disks: MissingDisks | None = None  # closing the stream moves them to `accepted_losses`
    # The same in all record streams of a run. It increases whenever one is added, rerouted or
    # moved, so a replica's reply shows that a cached run is outdated.
    placement_version: int = 0
    # Whether new records go here. Set only once the other streams' replicas know of this one.
    is_routed: bool = True
    is_evacuated: bool = False  # fenced while its run stayed open, so that it can leave its nodes
    record_count: int = 0  # of an evacuated stream or a roster, once it is final
    # No replica has the content of this final stream of an unsealed run. A disk may yet return.
    is_missing: bool = False
    # The run goes on without this stream, which counts as archived: it was lost, or a short roster.
    is_abandoned: bool = False
    # While it is set, files are only a cache, and `NodeDirectory.reassign_stream` applies.
    stored_object: StoredObject | None = None
    # A store revision at which the stream existed in this state. Set on read, not stored.
    revision: int = 0

    @property
    def is_final(self) -> bool:
        return self.state in ("closed", "archived")

    @property
    def majority(self) -> int:
        return len(self.replicas) // 2 + 1

    @property
    def losses(self) -> dict[str, int]:
        """`accepted_losses` with the missing disks. Their epoch 0 excuses no damaged disk."""
        names = self.missing_disks.epochs if self.missing_disks else ()
        return dict.fromkeys(names, 0) | self.accepted_losses


class Run(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The value of one run in the metadata store.

    A run's records are the union of its record streams, which can overlap.

    Its late streams hold disjoint sets of the records that missed the seal.

    Invariants:
        Streams are only appended, and record streams only while the run is open.
        An open run has a routed, open record stream.
        One commit fences all open record streams, and one closes them and stores the result.
    """

    run_id: str
    config: RunConfig
    created_at: float
    streams: tuple[Stream, ...]
    is_deleted: bool = False
    has_expired: bool = False  # retention deleted it, and not a client
    sealed_at: float | None = None
    record_count: int | None = None
    # The sealed reply, byte for byte. With `result_digest`, only its `ABRIDGED_RESULT_FIELDS`: the
    # primary stream's archive has the rest. `ResultReader` returns the whole reply in either case.
    result: bytes | None = None
    result_digest: bytes | None = None
    version: int = 0  # `Registry` increases it at every commit
    earlier_revisions: tuple[int, ...] = ()  # of its last few versions, the newest first
    pin_version: int = 0  # increases at every pin and unpin, so it is odd while the run is pinned
    # `config` keeps the labels of the creation, so that repeating that request still succeeds.
    edited_labels: dict[str, str] | None = None
    label_version: int = 0  # increases at every edit
    # Set with a seal or a deletion, and cleared once a majority of the replicas has witnessed it.
    is_unconfirmed: bool = False
    restoration: RunRestoration | None = None  # while it is being sealed with a backup's result
    is_restoring: bool = False  # it has only a part of its backup, and serves no other client
    is_suspended: bool = False  # it served clients before it became `is_restoring`
    restore_owner: RestoreOwner | None = None  # only its restore ends `is_restoring`
    is_restored_without_roster: bool = False  # an operator had declared it lost before the backup
    # False if a release before 0.4.0 committed this version. Only its witnesses can then show
    # that it is intact. `Registry` sets it at every commit.
    has_checksum: bool = False
    request_logs: RequestLogs = {}
    missing_witnesses: MissingDisks | None = None  # those of its home group
    may_lack_late_streams: bool = False  # they are a majority, which may have known any change
    uncertain_pin_version: int = 0  # every pin or unpin since then has a higher `pin_version`
    is_restored_with_uncertain_pin: bool = False  # its backup had `may_lack_pin`; until a pin edit
    has_foreign_objects: bool = False  # restored from another cluster, whose objects it still names
    # By the ID of each cluster from whose bucket it descends, and that had a pin or a label edit.
    original_versions: dict[str, EditVersions] = {}

    def __post_init__(self) -> None:
        """Derive the streams' kinds from their indexes, since releases before 0.3.0 stored none."""
        first, *others = self.streams
        if others and others[0].kind == "records" and not others[0].placement_version:
            others = [msgspec.structs.replace(stream, kind="late_records") for stream in others]
            if self.config.roster_digest:
                others[0] = msgspec.structs.replace(others[0], kind="roster")
            msgspec.structs.force_setattr(self, "streams", (first, *others))

    @property
    def labels(self) -> dict[str, str]:
        return self.config.labels if self.edited_labels is None else self.edited_labels

    @property
    def is_pinned(self) -> bool:
        return self.pin_version % 2 == 1

    @property
    def may_lack_pin(self) -> bool:
        """Whether its last pin or unpin may be known to lost disks alone."""
        return self.is_restored_with_uncertain_pin or (
            self.missing_witnesses is not None and self.pin_version <= self.uncertain_pin_version
        )

    @property
    def lost_disks(self) -> list[str]:
        """The nodes whose lost disks may have further records or late records."""
        witnesses = self.missing_witnesses
        names = set(witnesses.epochs if witnesses and self.may_lack_late_streams else ())
        return sorted(names.union(*(stream.losses for stream in self.streams)))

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
        return "open" if self.primary_stream.state == "open" else "sealing"

    @property
    def is_active(self) -> bool:
        """Whether any stream still lives in the replicas' logs."""
        return not self.is_deleted and any(stream.state != "archived" for stream in self.streams)

    @property
    def has_stored_objects(self) -> bool:
        return any(stream.stored_object for stream in self.streams)

    @property
    def is_settled(self) -> bool:
        """Whether no node has work for the run, whatever its disk and the membership are."""
        if self.is_unconfirmed or self.is_restoring or not self.has_checksum:
            return False
        if self.is_deleted:
            return not self.has_stored_objects
        return self.result_digest is not None and all(
            (stream.stored_object and not stream.is_missing) or stream.is_abandoned
            for stream in self.streams
        )

    def hash_result(self) -> bytes | None:
        """Return the SHA-256 of the whole sealed reply."""
        return self.result_digest or (self.result and hashlib.sha256(self.result).digest())

    def abridge_result(self) -> "Run":
        assert self.result is not None
        fields = msgspec.json.decode(self.result, type=dict[str, msgspec.Raw])
        kept = {
            name: fields[name]
            for name in ABRIDGED_RESULT_FIELDS
            if bytes(fields.get(name, b"null")) not in (b"null", b"false", b"[]")
        }
        return msgspec.structs.replace(
            self, result=msgspec.json.encode(kept), result_digest=self.hash_result()
        )

    @property
    def record_streams(self) -> list[Stream]:
        return [s for s in self.streams if s.kind == "records" and not s.is_abandoned]

    @property
    def primary_stream(self) -> Stream:
        """The record stream whose nodes reduce the run. It is final once the run is sealed."""
        for stream in self.streams:
            if stream.kind == "records" and not stream.is_evacuated:
                return stream
        raise CorruptDataError(f"run {self.run_id!r} has only evacuated streams")

    @property
    def routed_streams(self) -> list[Stream]:
        return [stream for stream in self.record_streams if stream.is_routed]

    @property
    def placement_version(self) -> int:
        return self.streams[0].placement_version

    @property
    def roster_stream(self) -> Stream | None:
        """The run's last roster stream. A repeated creation adds one after an abandoned one."""
        streams = reversed(self.streams) if self.config.roster_digest else ()
        return next((stream for stream in streams if stream.kind == "roster"), None)

    @property
    def has_stored_roster(self) -> bool:
        return (
            (stream := self.roster_stream) is not None
            and stream.is_final
            and not stream.is_abandoned
        )

    @property
    def awaits_roster(self) -> bool:
        """Whether the roster is neither stored nor lost. The run then accepts no record."""
        return not (
            self.config.roster_digest is None
            or self.has_stored_roster
            or self.is_restored_without_roster
            or any(
                s.kind == "roster" and s.is_abandoned and s.accepted_losses for s in self.streams
            )
        )

    @property
    def late_streams(self) -> list[Stream]:
        return [s for s in self.streams if s.kind == "late_records" and not s.is_abandoned]

    def choose_record_stream(self, node_name: str) -> Stream:
        """Return the stream of an open run to which the node appends: its own, if it has one."""
        routed = self.routed_streams
        for stream in routed:
            if node_name in stream.replicas:
                return stream
        # The nodes of a group that the run has left take different streams.
        indexes = (s.replicas.index(node_name) for s in self.streams if node_name in s.replicas)
        return routed[next(indexes, zlib.crc32(node_name.encode())) % len(routed)]

    def fence_records(self) -> "Run":
        """Return the run with all of its record streams fenced, which begins the seal."""
        run = self
        for stream in self.record_streams:
            if stream.state == "open":
                run = run.replace_stream(stream.stream_id, state="fenced")
        return run

    def advance_placement(self) -> "Run":
        """Return the run with the next `placement_version`."""
        return self.set_placement_version(max(s.placement_version for s in self.streams) + 1)

    def set_placement_version(self, version: int) -> "Run":
        replace = msgspec.structs.replace
        streams = (
            replace(stream, placement_version=version) if stream.kind == "records" else stream
            for stream in self.streams
        )
        return replace(self, streams=tuple(streams))

    def tag_stream_id(self, stream_id: str) -> str:
        """Return the ID under which this run opens the stream with the untagged `stream_id`."""
        return add_creation_tag(stream_id, self.streams[0].opened_at)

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


def format_cluster_id(cluster_id: bytes) -> str:
    """Return the ID that clients see: a hash, because the peers' keys derive from `cluster_id`."""
    return hashlib.sha256(b"forkline HTTP API" + cluster_id).hexdigest()[:32]


def format_stream_id(run_id: str, index: int, generation: Generation) -> str:
    """Return the ID of a run's stream, without its creation tag. Run IDs contain no '#'.

    A forced recovery can forget a run whose batches some disks still have, and the run ID can then
    be used again. Later stream IDs therefore include the number of that recovery.
    """
    forced_number = generation.last_forced_number
    return f"{run_id}#{index}.{forced_number}" if forced_number else f"{run_id}#{index}"


def precedes_forced_recovery(stream_id: str, generation: Generation) -> bool:
    """Whether `generation` cannot have opened the stream, and never will."""
    forced_number = remove_creation_tag(stream_id).partition("#")[2].partition(".")[2]
    return int(forced_number or 0) != generation.last_forced_number


def get_run_id(stream_id: str) -> str:
    return stream_id.partition("#")[0]


def encode_value(value: msgspec.Struct) -> bytes:
    payload = msgspec.msgpack.encode(value)
    version = FORMAT_VERSION if isinstance(value, Generation) else UNCOMPRESSED_FORMAT_VERSION
    if isinstance(value, Run) and (
        value.result_digest or value.has_stored_objects or value.is_deleted
    ):
        compressor = zlib.compressobj(wbits=-12, memLevel=4, zdict=COMPRESSION_DICTIONARY)
        version = COMPRESSED_FORMAT_VERSION
        payload = compressor.compress(payload) + compressor.flush()
    return bytes([version]) + xxh3_64_digest(payload, seed=version) + payload


def decode_value(data: bytes, value_type: type[T]) -> T:
    """Raises `CorruptDataError` for damage, and `ConfigurationError` for a later format."""
    version = int.from_bytes(data[:1])
    payload = data[1 if version == 1 else HEADER_SIZE :]
    if version != 1 and data[1:HEADER_SIZE] != xxh3_64_digest(payload, seed=version):
        raise CorruptDataError(f"a value of format version {version} fails its checksum")
    if version > FORMAT_VERSION:
        raise ConfigurationError(
            f"metadata has format version {version}; this release reads up to {FORMAT_VERSION}"
        )
    try:
        if version == COMPRESSED_FORMAT_VERSION:
            payload = zlib.decompressobj(-12, COMPRESSION_DICTIONARY).decompress(payload)
        return msgspec.msgpack.decode(payload, type=value_type)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"a value is no valid {value_type.__name__}: {error}") from None
