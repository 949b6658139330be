"""The documents of the HTTP API that describe the cluster and its nodes."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta


class PendingRun(msgspec.Struct, frozen=True):
    """A run that a node has yet to archive, copy, move or delete."""

    run_id: str
    error: str | None  # of the last attempt, if that has failed


class ObjectStoreStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A node's use of the object store. The last two counts are since its replica started."""

    error: str | None = None  # why the node cannot use it, or why a pending run waits
    pending_run_count: int = 0  # runs whose objects it has yet to upload, find, verify or delete
    damaged_object_count: int = 0  # objects that it found missing or corrupt
    fetch_count: int = 0  # evicted archives that it downloaded for a read
    # The bucket has every change of the metadata that is older. Only three members measure it.
    backup_lag_seconds: float | None = None
    has_foreign_objects: bool = False  # restored runs still name their original cluster's objects


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    """What a reachable node reports about its storage."""

    open_run_count: int
    recovering_run_count: int
    blocked_run_count: int = 0  # those of the recovering runs that wait for another node or a disk
    damaged_run_count: int = 0  # those of the blocked runs whose majority of disks is damaged
    is_caught_up: bool = True  # it holds its share of the data, so another node may be wiped
    catch_up_stream_count: int = 0  # archives and open runs that it must copy before that
    may_hold_last_copy: bool = False  # after removals, or after the replication factor has risen
    missing_archive_count: int  # runs with sealed records that this node should hold and does not
    has_checked_archives: bool = True  # false until it has compared all runs with its disk
    may_lack_results: bool = False  # it has yet to copy sealed results to its copy of the metadata
    is_stale: bool = False  # no comparison with etcd and its peers for 10 s, so it may lack more
    # Its runs that are on fewer answering nodes than the replication factor, or on a leaving one.
    under_replicated_run_count: int = 0
    under_replicated_run_ids: list[str] = []  # at most five that the nodes are copying
    pending_run_count: int = 0  # runs that it has yet to archive, copy, move or delete
    pending_runs: list[PendingRun] = []  # at most 20 of them; those with an error come first
    archive_count: int
    archive_bytes: int
    log_bytes: int
    free_bytes: int
    is_storage_full: bool = False  # whether `free_bytes` is below its own reserve
    corruption_count: int  # checksum failures found since the process started
    is_scrubbing: bool  # also while it compares the runs with its disk, after a start or a drain
    has_metadata_copy: bool = True  # whether its disk has its part of the store, and may vote on it
    metadata_error: str | None = None  # why it refuses the metadata store
    metadata_refusal: str | None = None  # the last error, while a healthy etcd fails its requests
    object_store: ObjectStoreStatus | None = None  # None: the cluster has none


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    url: str
    zone: str | None
    epoch: int
    state: Literal["ready", "recovering", "storage_full", "unreachable"]
    is_draining: bool
    replica: ReplicaStatus | None


ReplacementState = Literal["waiting", "blocked", "draining", "removed"]


class NodeReplacement(msgspec.Struct, frozen=True):
    """What the cluster has done about a silent node, or why it waits."""

    name: str
    state: ReplacementState
    message: str  # also among the `warnings`


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    nodes: list[NodeStatus]
    cluster_id: str = ""  # as in the header Forkline-Cluster-Id
    is_restored_copy: bool = False  # a backup was restored into it, and it has not been promoted
    replication_factor: int
    is_metadata_available: bool
    # What keeps the cluster from full redundancy, with the nodes and the command that resolves it.
    problems: list[str] = []
    warnings: list[str] = []  # what will become a problem; they do not affect `is_healthy`
    # None if the metadata store has no quota, or does not report it.
    metadata_used_bytes: int | None = None
    metadata_quota_bytes: int | None = None
    under_replicated_run_count: int = 0  # runs with too few copies on the members that answer
    # Those of `problems` that name blocked or lost runs, or a home group that serves only reads.
    blocking_problem_count: int = 0
    replacements: list[NodeReplacement] = []
    is_healthy: bool = False  # no problem, every node ready, and the metadata store available


class LossAcceptance(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The body of `POST /v1/cluster/accept_loss`."""

    run_ids: Annotated[list[Annotated[str, Meta(max_length=200)]], Meta(max_length=1000)] = []
    all_runs: bool = False  # every run that waits for a majority of damaged disks

    def __post_init__(self) -> None:
        if bool(self.run_ids) == self.all_runs:
            raise ValueError(
                f"expected either run_ids or all_runs, got {len(self.run_ids)} run_ids and "
                f"all_runs={self.all_runs}"
            )


class AcceptedLosses(msgspec.Struct, frozen=True):
    run_ids: list[str]
