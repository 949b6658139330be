"""Requests to a replica process, and its replies."""

import msgspec

from forkline.metadata.model import Stream
from forkline.rpc.transport import PeerRequest
from forkline.schema import RunConfig
from forkline.storage.batch_sets import BatchSet
from forkline.storage.positions import Extents
from forkline.storage.segment import Batch


class QuorumReply(msgspec.Struct, frozen=True):
    """Sent only after fsync covers everything that it reports."""

    epochs: dict[str, int]  # the newest epoch that the sender knows for each replica of the group

    def is_partial(self) -> bool:
        """Whether the replica has refused a part of the request."""
        return False


class AppendItem(msgspec.Struct, frozen=True, array_like=True, gc=False):
    batch: Batch
    revision: int  # `Stream.revision`
    opened_epochs: dict[str, int]  # `Stream.epochs`
    quota_bytes: float


class Append(PeerRequest, frozen=True):
    """Store batches of open streams that share `replicas`."""

    replicas: tuple[str, ...]
    items: list[AppendItem]
    is_paced: bool  # sent at a tick, so the requests of other processes are about to arrive


class Refusal(msgspec.Struct, frozen=True):
    """Why a running replica cannot serve a stream yet."""

    reason: str
    needs_operator: bool  # a majority of the disks is damaged, so waiting does not help


class AppendReply(QuorumReply, frozen=True):
    """The batches of fenced and refused streams were not stored."""

    fenced_stream_ids: list[str]
    refusals: dict[str, Refusal]  # by stream ID
    full_stream_ids: list[str]  # past their quota; the sender stops appending to them
    placement_versions: dict[str, int]  # by stream ID; those that are not 0

    def is_partial(self) -> bool:
        return bool(self.refusals)

    def has_remarks(self) -> bool:
        """Whether the reply says more than that every batch is stored."""
        return any(
            (self.fenced_stream_ids, self.refusals, self.full_stream_ids, self.placement_versions)
        )


class ListBatches(PeerRequest, frozen=True):
    """List a stream, after fencing it unless `stream.state` is open. Fails until caught up."""

    stream: Stream


class StoreBatches(PeerRequest, frozen=True):
    """Make `batches` durable, pulling missing ones from `sources`. A fence does not refuse it."""

    stream: Stream
    batches: BatchSet
    sources: tuple[str, ...]


class Listing(QuorumReply, frozen=True):
    """The reply to `ListBatches` and `StoreBatches`."""

    batches: BatchSet | None  # None: the stream was archived or deleted
    is_fenced: bool
    accepted_losses: dict[str, int]  # as in `Stream`; the sender's may be newer than the request's
    placement_version: int = 0  # likewise


class ListBeforeFence(PeerRequest, frozen=True):
    """Fence `stream`, whose fence is confirmed. Reply: `ListingBeforeFence`."""

    stream: Stream


class ListingBeforeFence(QuorumReply, frozen=True):
    batches: BatchSet  # some of those that the replica could have confirmed before its fence


class ListStreams(PeerRequest, frozen=True):
    """List streams for a peer that repairs itself, after adopting the peer's `epochs`."""

    epochs: dict[str, int]
    streams: list[Stream]


class ListChangedStreams(PeerRequest, frozen=True):
    """Reply: `StreamChanges`, with the streams that have gained a batch after `after_version`."""

    after_version: int


class StreamChanges(msgspec.Struct, frozen=True):
    stream_ids: list[str]
    version: int  # as in `OpenStream`


class StreamListing(msgspec.Struct, frozen=True, array_like=True):
    batches: BatchSet
    is_caught_up: bool
    is_damaged: bool
    accepted_losses: dict[str, int]  # as in `Stream`; the fields on damage depend on it
    is_fenced: bool
    has_accepted_damage: bool  # see `StreamTable.has_accepted_damage`; it excludes `is_damaged`


class StreamListings(QuorumReply, frozen=True):
    items: dict[str, StreamListing]  # by stream ID, without retired streams


class Blocker(msgspec.Struct, frozen=True):
    """Why a stream cannot be recovered or served. Exactly one cause is set."""

    damaged_nodes: tuple[str, ...] = ()  # a majority, which includes any removed nodes
    awaited_nodes: tuple[str, ...] = ()  # peers that do not answer
    removed_nodes: tuple[str, ...] = ()  # see `find_removed_quorum`
    is_acceptable: bool = False  # whether the stream can close without `removed_nodes`
    may_abandon: bool = False  # whether the run can go on without that stream, which is final
    missing_nodes: tuple[str, ...] = ()  # had the only copies of a final stream of the run
    is_sealed: bool = False  # whether the lost stream has sealed records, which cannot change
    object_directory: str = ""  # with `missing_nodes`: where the object store lacks the archive
    awaits_roster: bool = False
    is_restoring: bool = False
    seal_error: str = ""  # why a seal that has long begun does not finish


class ListBlockers(PeerRequest, frozen=True):
    """Reply: a dict of `Blocker` by stream ID."""


class FetchBatches(PeerRequest, frozen=True):
    """Reply: a list of `Batch` with some of `batches`, empty only if the replica has none."""

    stream_id: str
    batches: BatchSet


class ReadArchive(PeerRequest, frozen=True):
    """Reply: at most `size` bytes of the stream's archive. Fails if the replica lacks it."""

    stream_id: str
    offset: int
    size: int


class CheckArchive(PeerRequest, frozen=True):
    """Reply: `QuorumReply`. Fails unless the replica holds the stream's verified archive."""

    stream: Stream


class InspectCopy(PeerRequest, frozen=True):
    """Reply: `CopyState`."""

    stream: Stream


class CopyState(msgspec.Struct, frozen=True):
    """What a replica has of a stream."""

    has_archive: bool
    may_have_archive: bool  # also true for a file that is marked as damaged, until its second check
    batches: BatchSet  # empty if they are known to give another digest than an archived stream's
    mismatched_batches: BatchSet  # those that `batches` omits for that reason

    @property
    def logged_batches(self) -> BatchSet:
        return self.batches or self.mismatched_batches


class ReportCopies(PeerRequest, frozen=True):
    """Reply: `CopyReport`. See `forkline.reconciliation.catch_up`."""

    streams: dict[str, bool]  # by stream ID: whether the stream is archived


class CopyReport(msgspec.Struct, frozen=True, kw_only=True):
    copies: dict[str, CopyState]  # by stream ID
    poll_age_seconds: float  # since its last successful poll of the metadata store
    is_recovering: bool  # it may lack batches of open streams that its node has confirmed


class CheckRedundancy(PeerRequest, frozen=True):
    """Reply: None. Fails without the evidence of `forkline.reconciliation.redundancy_check`."""


class CheckLastCopies(PeerRequest, frozen=True):
    """Reply: whether a stream may be on this replica alone, after the removal of these nodes."""

    removed_names: tuple[str, ...]


class CountUnderReplicatedRuns(PeerRequest, frozen=True):
    """Reply: `UnderReplicatedCounts`."""

    answering_names: list[str]  # of the members
    replication_factor: int


class ObtainArchive(PeerRequest, frozen=True):
    """Like `CheckArchive`, after an attempt to copy the archive from `holder`."""

    stream: Stream
    holder: str


class ScrubArchive(PeerRequest, frozen=True):
    """Like `CheckArchive`, after a verification of the file's checksums and digest."""

    stream: Stream


class CountRecords(PeerRequest, frozen=True):
    """Reply: the stored records of each stream in the replica's log, copies included."""

    stream_ids: list[str]


class CountReducedRecords(PeerRequest, frozen=True):
    """Reply: about how many records the stream's reducers index: for a primary one, its run's."""

    stream_id: str


class PeekStream(PeerRequest, frozen=True):
    """Reply: `StreamContent`. It need not be durable, so it serves only to index ahead."""

    stream_id: str


class StreamContent(msgspec.Struct, frozen=True):
    batches: BatchSet
    record_count: int  # copies included


class ApplyRun(PeerRequest, frozen=True):
    """A hint to read the run's metadata now and not at the next poll. Reply: None."""

    run_id: str


class GetStatus(PeerRequest, frozen=True):
    """Reply: `ReplicaStatus`. Archives count as checked only after the removal of these nodes."""

    removed_names: tuple[str, ...] = ()
    membership_key: tuple[int, int] | None = None  # and only under this `Membership.compute_key`


class ClaimObjects(PeerRequest, frozen=True):
    """Make this cluster the owner of its directory in the object store. Reply: None."""


class CheckRestoredCopy(PeerRequest, frozen=True):
    """Reply: whether the cluster is a restored copy, as of the replica's last poll."""

    reads_store: bool = False  # poll first


class GetLoad(PeerRequest, frozen=True):
    """Reply: `NodeLoad`."""

    stream_id: str = ""  # the node also counts as full if this stream's archive has not fitted


class NodeLoad(msgspec.Struct, frozen=True):
    open_run_count: int
    is_storage_full: bool


class PlaceStream(PeerRequest, frozen=True):
    """Reply: the names of the replicas of a new stream."""

    new_run_id: str | None  # a new run counts as load, and toward `max_open_runs`
    nodes_revision: int  # the caller's `NodeDirectory.revision`
    hedged_node: str | None  # which was asked earlier, and has yet to reply


class StartScrub(PeerRequest, frozen=True):
    """Compare all runs with the disk, and verify every checksum. Reply: None, at once."""


# Requests from the reducers and the archiver of the same node, which read its files directly.


class ScanSummaries(PeerRequest, frozen=True):
    """This node's archiver has written the summary file `name`. Reply: None."""

    name: str


class FetchSummary(PeerRequest, frozen=True):
    """Reply: the content of an intact summary file in the object store, or None."""

    stream_id: str
    key: bytes


class Locate(PeerRequest, frozen=True):
    """Find `batches` on this node's disk, pulling missing ones from `sources`. Reply: `Location`.

    If `stream.is_final` and the node holds the archive, the reply names the archive instead.
    """

    stream: Stream
    batches: BatchSet
    sources: tuple[str, ...] = ()


class Location(msgspec.Struct, frozen=True):
    """Exactly one field is set."""

    extents: Extents | None = None
    archive_path: str | None = None
    is_fetching: bool = False  # the archive is coming from the object store; repeat the request


class ListOpenStreams(PeerRequest, frozen=True):
    """Reply: a list of `OpenStream`, for each open run that changed after `after_version`."""

    after_version: int


class ListOpenStreamIds(PeerRequest, frozen=True):
    """Reply: a list of the IDs of the open runs' first streams."""


class OpenStream(msgspec.Struct, frozen=True):
    stream: Stream
    config: RunConfig
    batches: BatchSet
    record_count: int  # copies included
    version: int  # increases with every change on this replica, also across its restarts
    others: list[Stream] = []  # the run's other record streams; such a run is in every reply
    roster: Stream | None = None  # if it has placeholders, which the reducers index too
    size_bytes: int = 0  # of its batches


class ReportCorruption(PeerRequest, frozen=True):
    """Verify the stream's batches and archive, and repair them. Reply: None, at once.

    Extents also fail their checksum when compaction has moved them: locate them once more first.
    """

    stream_id: str
