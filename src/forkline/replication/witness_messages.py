"""Requests about a replica's copy of the metadata, and their replies."""

import msgspec

from forkline.errors import UnavailableError
from forkline.metadata.model import Node, Run
from forkline.replication.messages import QuorumReply
from forkline.replication.witness_store import Completeness
from forkline.rpc.transport import Request


class StaleMetadataError(UnavailableError):
    """The metadata store lacks a write that a node has witnessed. Clients see `unavailable`."""

    code = "stale_metadata"


class WitnessRuns(Request, frozen=True):
    """Store `runs` durably. Reply: `WitnessReply`. Fails if the store is behind the disk."""

    runs: list[Run]
    replicas: tuple[str, ...]


class WitnessReply(QuorumReply, frozen=True):
    outdated_run_ids: list[str]  # the node has later values of these


class CheckStore(Request, frozen=True):
    """Reply: None, after a new comparison. Fails if the store is behind the node's disk."""


class ReadCopy(Request, frozen=True):
    """Reply: `CopyReply`. Needs no metadata store."""

    run_id: str
    replicas: tuple[str, ...] = ()


class CopyReply(QuorumReply, frozen=True):
    run: Run | None


class RecallRun(Request, frozen=True):
    """Find a sealed or deleted run on the nodes' disks. Reply: `Recollection`."""

    run_id: str


class Recollection(msgspec.Struct, frozen=True):
    run: Run
    nodes: list[Node]  # its replicas


class CheckExpiry(Request, frozen=True):
    """Reply: `QuorumReply`. Fails unless the replica's own clocks say that retention has ended."""

    run_id: str
    replicas: tuple[str, ...]


class ListCopies(Request, frozen=True):
    """Reply: `CopyPage`. Served only during a recovery of the metadata store."""

    after: str
    limit: int


class CopyPage(msgspec.Struct, frozen=True):
    runs: list[Run]  # in run ID order
    completeness: Completeness
