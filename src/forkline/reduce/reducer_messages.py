"""Requests to a reducer or the archiver, and their replies."""

from collections.abc import Hashable
from typing import Literal

import msgspec

from forkline.metadata.model import Stream
from forkline.replication.reducers import GateRequest, ResultState, Selection
from forkline.results import SharedEvidence
from forkline.rpc.transport import Endpoint, PeerRequest
from forkline.schema import EvidenceKind, PoolingOptions, RunConfig

# Requests to the reducer that becomes the root of the tree.


class CountSelection(PeerRequest, frozen=True):
    """Reply: `RecordCounts`."""

    selection: Selection


class CountReportedWorkers(PeerRequest, frozen=True):
    """Reply: as of `Reducers.count_reported_workers`."""

    selection: Selection


class CountParts(PeerRequest, frozen=True):
    """Reply: `RecordCounts` for each of the selection's parts."""

    selection: Selection


class ComputeDocument(PeerRequest, frozen=True):
    """Reply: the result or the explanation as JSON, and the `Selection` of its records."""

    selection: Selection
    document: Literal["result", "explanation"]
    state: ResultState
    options: PoolingOptions | None = None  # None: those of the run
    allows_superset: bool = False  # as in `Reducers.poll_result`


class ReadSummary(PeerRequest, frozen=True):
    """Reply: the content of the summary file with `key`, which the callee has or will store."""

    key: bytes


class WriteSummary(PeerRequest, frozen=True):
    """Sent to an archiver. Reply: None."""

    key: bytes
    content: bytes


class PrepareSeal(PeerRequest, frozen=True):
    """A hint, as in `Reducers.prepare_seal`. Reply: None."""

    selection: Selection
    min_worker_count: int


class ChoosePartitionCount(PeerRequest, frozen=True):
    """Reply: the number of partitions in which the callee would reduce the run, as its root."""

    config: RunConfig
    stream: Stream
    record_count: int


class EvaluateGate(PeerRequest, frozen=True):
    """Reply: as of `Reducers.evaluate_gate`."""

    request: GateRequest


class ListRecordIds(PeerRequest, frozen=True):
    """Reply: the sorted distinct record IDs, concatenated."""

    selection: Selection


class FindMissing(PeerRequest, frozen=True):
    """Reply: those of `record_ids` that are not in `selection`."""

    selection: Selection
    record_ids: list[bytes]


class CountProgress(PeerRequest, frozen=True):
    """Reply: a `Progress`, or None, for each of `selections`."""

    selections: list[Selection]


class SurveySelection(PeerRequest, frozen=True):
    """Reply: the `SurveySummary` as JSON."""

    selection: Selection


class ReadRoster(PeerRequest, frozen=True):
    """Reply: `Roster` as JSON."""

    selection: Selection


class FindMissingWorkers(PeerRequest, frozen=True):
    """Reply: `MissingWorkers` as JSON."""

    selection: Selection
    limit: int | None


# Requests to the first reducer of a node.


class RootQuery(msgspec.Struct, frozen=True, array_like=True):
    stream: Stream
    expected_workers: int | None
    cached_offset: int | None


class AssignRoots(PeerRequest, frozen=True):
    """Reply: the root offset of each stream, or None for a small one. See root_placement.py."""

    queries: list[RootQuery]  # their streams have the same replicas


# Requests from a reducer that needs a stream of another replica group.


class CountStored(PeerRequest, frozen=True):
    """Reply: about how many records the stream has."""

    selection: Selection


class ListStoredIds(PeerRequest, frozen=True):
    """Reply: the sorted distinct record IDs of one stream, read from the disk and concatenated."""

    selection: Selection


class ReadStreamPart(PeerRequest, frozen=True):
    """Reply: `StreamPart`, with the first of the selection's batches or a part of its archive."""

    selection: Selection
    archive_offset: int


class StreamPart(msgspec.Struct, frozen=True):
    data: bytes
    extent_table: bytes | None  # of the consecutive batches in `data`; None for an archive


# Requests down the tree. Each names its whole input, so any replica's reducer can answer it.


class RoundTag(msgspec.Struct, frozen=True):
    """Partial sums may be merged only if their tags are equal."""

    record_set_digest: str
    method: str
    round_index: int


class Reduction(msgspec.Struct, frozen=True):
    """The whole input of a reduce. The replicas of the first selection compute it."""

    selections: tuple[Selection, ...]  # two for a comparison
    fixed_kinds: tuple[EvidenceKind, ...]
    partition_count: int
    is_joint: bool = False  # both selections share one index, which also reduces their union
    record_count: int = 0  # about as many as the largest selection has; only for scheduling
    # Every reducer serves reduces that do not fit its memory together in ascending order of this.
    priority: float = 0.0
    root_offset: int = 0  # only for the placement of the partitions

    def compute_key(self) -> Hashable:
        """Return a cache key. Reductions with equal keys give equal answers to a query."""
        keys = tuple(selection.compute_key() for selection in self.selections)
        return keys, self.fixed_kinds, self.partition_count, self.is_joint


class EncodedArray(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytearray


class EncodedValue(msgspec.Struct, frozen=True, array_like=True):
    """See query_codec.py."""

    structure: bytes
    arrays: list[EncodedArray]


class AnswerRound(PeerRequest, frozen=True):
    """Answer for `partitions[0]` and delegate the rest to subtrees. Reply: `PartitionSums`."""

    reduction: Reduction
    partitions: list[int]
    fan_in: int
    round_index: int
    queries: EncodedValue  # a list
    # The last round of an explanation. It sends the few most shared IDs up the tree.
    lists_shared_evidence: bool = False

    def flatten_subtrees(self) -> "AnswerRound":
        """Return the request of a failover or a hedge, which would multiply at further levels."""
        return msgspec.structs.replace(self, fan_in=len(self.partitions))


class ExtendIndex(PeerRequest, frozen=True):
    """From the tailer of the callee's node. Reply: None, once the batches are indexed."""

    reduction: Reduction
    partition: int
    is_standby: bool = False  # the callee becomes the root only if the current one fails


class SetOpenStreams(PeerRequest, frozen=True):
    """From the tailer of the callee's node: other streams' indexes may expire. Reply: None."""

    stream_ids: set[str]


class ReleaseSnapshots(PeerRequest, frozen=True):
    """A hint that no further round follows. Reply: None."""

    reduction: Reduction


class VerifyFiles(PeerRequest, frozen=True):
    """Fails unless the reducer still has these mapped files, undamaged. Reply: None."""

    file_ids: list[bytes]


class PartitionAnswer(msgspec.Struct, frozen=True, array_like=True):
    answers: EncodedValue  # a list with one element for each query
    shared_evidence: list[tuple[SharedEvidence, bytes]]  # of `find_shared_evidence`


class PartitionSums(msgspec.Struct, frozen=True):
    """What a subtree sends to its parent."""

    tag: RoundTag
    answers: dict[int, PartitionAnswer]  # by partition
    # The reducer of each mapped file that the answers have read, by file ID.
    mapped_files: dict[bytes, Endpoint] = {}


# Requests to the archiver.


class BuildArchive(PeerRequest, frozen=True):
    """Reply: the record set digest of the archive, as read back from `path`.

    The caller creates the file, and abandons the build by removing it.
    """

    selection: Selection
    path: str
    description: bytes = b""


class VerifyArchive(PeerRequest, frozen=True):
    """Reply: the record set digest of the archive."""

    path: str


class CountExport(PeerRequest, frozen=True):
    """Reply: the number and the digest of the distinct records of `selections`."""

    selections: list[Selection]


class OpenExport(PeerRequest, frozen=True):
    """Reply: an export ID. The export leaves out `exported_ids`, concatenated record IDs."""

    selection: Selection
    exported_ids: bytes


class ReadExport(PeerRequest, frozen=True):
    """Reply: the next `ExportPage`, or None at the end. After a failure, open another export."""

    export_id: bytes
    page_index: int  # a repeated request fails, so that it cannot skip a page


class ExportPage(msgspec.Struct, frozen=True):
    """A page without `record_ids` continues in the next, which has the IDs of both."""

    ndjson: bytes
    record_ids: bytes
