"""Requests about a replica's copy of the metadata, and their replies."""

import msgspec

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout, LayoutId
from forkline.metadata.model import Generation, Node, Run
from forkline.replication.replica_messages import QuorumReply
from forkline.replication.witness.listing_index import IndexPage
from forkline.replication.witness.witness_store import Completeness
from forkline.rpc.transport import PeerRequest
from forkline.schema import RunFilter


class StaleMetadataError(UnavailableError):
    """The metadata store lacks a write that a node has witnessed. Clients see `unavailable`."""

    code = "stale_metadata"


class HomeReply(QuorumReply, frozen=True):
    has_layout: bool  # False: the node has stored another layout, and the reply is no vote


class WitnessRuns(PeerRequest, frozen=True):
    """Store `runs` durably. Reply: `WitnessReply`. Fails if the store is behind the disk."""

    runs: list[Run]
    replicas: tuple[str, ...]
    layout_id: LayoutId | None = None  # None: `replicas` are those of a stream, not a home group
    is_read: bool = False  # see `Witness.may_vote_on_reads`


class WitnessReply(HomeReply, frozen=True):
    outdated_run_ids: list[str]  # the node has later values of these


class RetireStream(PeerRequest, frozen=True):
    """Refuse the appends and listings of a deleted run's stream. Reply: `RetirementReply`."""

    tombstone: Run
    stream_id: str


class RetirementReply(QuorumReply, frozen=True):
    is_recovered: bool  # False: an earlier process of the node may still count in a quorum
    # The disk is not the one on which the node has served the stream, and neither the stream's
    # accepted losses nor a forced recovery cover that replacement.
    is_damaged: bool


class ReportDeletionBlocker(PeerRequest, frozen=True):
    """Name the stream in `ListBlockers` until its run's tombstone is confirmed. Reply: None."""

    stream_id: str
    replaced_nodes: tuple[str, ...]


class CheckStore(PeerRequest, frozen=True):
    """Adopt `epochs`, and fail if a new comparison finds the store behind the node's disk.

    Reply: whether the node may vote in its home group.
    """

    epochs: dict[str, int]


class AuditHome(PeerRequest, frozen=True):
    """Like `CheckStore`, as a vote of a home group. Reply: `HomeReply`."""

    replicas: tuple[str, ...]
    layout_id: LayoutId
    needs_all_copies: bool = False  # see `TokenChain.audit_uncovered`
    run_ids: tuple[str, ...] = ()  # see `Witness.audit_store`
    is_read: bool = False  # see `Witness.may_vote_on_reads`


class CopySlots(PeerRequest, frozen=True):
    """Copy the node's slots from the store. Reply: `HomeReply`. Fails until they are copied."""

    replicas: tuple[str, ...]
    layout_id: LayoutId


class ReadCopy(PeerRequest, frozen=True):
    """Reply: `CopyReply`."""

    run_id: str
    # Use no metadata store, and fail unless this process has found its disk to be current.
    needs_sweep: bool
    replicas: tuple[str, ...]
    layout_id: LayoutId | None  # None: `replicas` are those of a stream, not a home group
    # Fail unless the copy has accepted records, so that the quorum is of other nodes.
    needs_copy: bool = False
    is_handoff_target: bool = False  # `needs_copy` then applies only once the slot is copied


class CopyReply(HomeReply, frozen=True):
    run: Run | None
    # With `needs_sweep`, a node votes under any layout, and the caller compares it with its own.
    other_layout: Layout | None = None


class SearchCopies(PeerRequest, frozen=True):
    """Like `AuditHome`, and search the copies after the position `after`. Reply: `SearchReply`."""

    run_filter: RunFilter
    after: str
    limit: int
    replicas: tuple[str, ...]
    layout_id: LayoutId


class SearchReply(HomeReply, frozen=True):
    page: IndexPage
    anchor: Run | None  # as in `WitnessHeader`


class RecallRun(PeerRequest, frozen=True):
    """Find a sealed or deleted run on the nodes' disks. Reply: `WitnessedRun`."""

    run_id: str


class RecallOpenRun(PeerRequest, frozen=True):
    """Find an open run that a majority of its home group has stored. Reply: `WitnessedRun`."""

    run_id: str


class WitnessedRun(msgspec.Struct, frozen=True):
    run: Run
    nodes: list[Node]  # its replicas
    is_confirmed: bool  # False: `run` can route records, but no read may use it


class CheckExpiry(PeerRequest, frozen=True):
    """Reply: `QuorumReply`. Fails unless the replica's own clocks say that retention has ended."""

    run_id: str
    replicas: tuple[str, ...]


class ListCopies(PeerRequest, frozen=True):
    """Reply: `CopyPage`. Served only during a recovery of the metadata store."""

    after: str
    limit: int


class CopyPage(msgspec.Struct, frozen=True):
    runs: list[Run]  # in run ID order
    completeness: Completeness
    layout: Layout
    generation: Generation  # of the disk
    voted_revision: int | None  # as in `WitnessHeader`. None: the disk provably has all its votes
    allows_missing_nodes: bool  # the node's setting
