"""The requests that a replica sends during a readiness probe, and their replies."""

import msgspec

from forkline.metadata.model import Stream
from forkline.rpc.transport import PeerRequest


class Deficit(msgspec.Struct, frozen=True, kw_only=True):
    """What a replica has found to depend on one disk. See `forkline.reconciliation.deficits`."""

    has_last_copy: bool  # the replica may be the only holder of some stream
    run_count: int  # runs that the loss of one disk would destroy or block; a lower bound
    has_home_group: bool  # the loss of one disk would leave a home group without a quorum
    needs_operator: bool  # the nodes may be unable to end the deficit by themselves


class ReportRedundancy(PeerRequest, frozen=True):
    """Reply: `RedundancyReport`."""


class RedundancyReport(msgspec.Struct, frozen=True, kw_only=True):
    is_caught_up: bool  # as in `ReplicaStatus`
    is_recovering: bool  # it may lack batches of open streams that its node has confirmed
    has_metadata_copy: bool  # as in `ReplicaStatus`
    replication_factor: int
    removed_names: list[str]  # the removals that `deficit` takes into account
    deficit: Deficit | None
    is_delegate: bool  # it has accepted a `DelegateDeficit`

    @property
    def is_healthy(self) -> bool:
        return self.is_caught_up and self.has_metadata_copy and not self.is_recovering


class DelegateDeficit(PeerRequest, frozen=True):
    """Stay unready until `node_name` reports no deficit. Reply: whether the replica accepts."""

    node_name: str
    deficit: Deficit


class ListRecentStreams(PeerRequest, frozen=True):
    """List the streams of `node_name` in runs that have changed after `after_revision`.

    Reply: `RecentStreams`.
    """

    node_name: str
    after_revision: int


class RecentStreams(msgspec.Struct, frozen=True):
    streams: list[Stream]
    is_complete: bool  # whether the replica remembers all of its changes since that revision
