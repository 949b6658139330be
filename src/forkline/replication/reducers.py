"""What the protocol needs from the reducers. `forkline.reduce.client` implements it."""

import hashlib
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from typing import Literal, Protocol

import msgspec

from forkline.gates.completeness import Completeness
from forkline.gates.gate_schema import GateOptions
from forkline.metadata.model import Run, Stream
from forkline.schema import PoolingOptions, RunConfig
from forkline.storage.batch_sets import BatchSet

ResultState = Literal["provisional", "sealed"]


class Selection(msgspec.Struct, frozen=True):
    """An exact set of records.

    It is the union of its `parts`. If a part's `stream.is_final`, the part is the whole stream,
    whose digest is `stream.record_set_digest`. Otherwise it is the records of its `batches`.
    The replicas of `stream` reduce the selection.
    """

    run_id: str
    config: RunConfig
    stream: Stream
    batches: BatchSet  # the manifest of a closed stream; empty for an archived one
    holders: tuple[str, ...]  # replicas that just confirmed `batches`; the others may pull them
    roster: Stream | None = None  # the run's roster, once it is stored
    sealed_missing_count: int | None = None  # of the sealed result, if the run has a roster
    others: tuple["Selection", ...] = ()  # the run's other record streams

    @property
    def parts(self) -> tuple["Selection", ...]:
        """One selection for each stream."""
        return (msgspec.structs.replace(self, others=()), *self.others) if self.others else (self,)

    @property
    def has_records(self) -> bool:
        """Only for the selection of a run that is not sealed."""
        return any(part.batches or part.stream.record_count for part in self.parts)

    @property
    def is_archived(self) -> bool:
        return all(part.stream.state == "archived" for part in self.parts)

    @property
    def has_placeholders(self) -> bool:
        """Whether the records are reduced together with the placeholders in `roster`."""
        is_planned = bool(self.roster and self.config.planned_entry_count)
        return is_planned and self.stream.kind == "records"

    def select_roster(self) -> "Selection":
        """Return the selection of the records of `roster`."""
        assert self.roster is not None
        return Selection(self.run_id, self.config, self.roster, self.roster.manifest or {}, ())

    @property
    def lost_disks(self) -> list[str]:
        return sorted({name for part in self.parts for name in part.stream.losses})

    def compute_key(self) -> Hashable:
        """Return a cache key. Selections with equal keys have the same records and placeholders."""
        key = self._compute_records_key()
        return (key, self.config.roster_digest) if self.has_placeholders else key

    def _compute_records_key(self) -> Hashable:
        if self.others:
            return tuple(part._compute_records_key() for part in self.parts)
        if self.stream.state == "archived":
            return self.stream.stream_id, None
        encoded_batches = msgspec.msgpack.encode(sorted(self.batches.items()))
        return self.stream.stream_id, hashlib.sha256(encoded_batches).digest()


class GateRequest(msgspec.Struct, frozen=True):
    """A gate on one run, or on the difference of two. Their streams may have other replicas."""

    selections: tuple[Selection, ...]
    options: PoolingOptions
    gate: GateOptions = GateOptions()
    # By run ID: what the metadata shows. The reducer adds what the results and the records show.
    completeness: dict[str, Completeness] = {}
    late: tuple[Selection, ...] = ()  # of the runs that have expected workers
    chosen_names: tuple[str, ...] = ()  # of the `options` that the caller has passed
    sealed_result: bytes | None = None  # of one run, if it is current and has these `options`
    needs_verdicts_only: bool = False  # of two runs; nothing is then refused


# Returns a selection that contains the given one, and that the nodes can serve now.
SelectionRefresher = Callable[[Selection], Awaitable[Selection]]


def get_roster(run: Run) -> Stream | None:
    """Return the value of `Selection.roster` for `run`."""
    return run.roster_stream if run.has_stored_roster else None


class Progress(msgspec.Struct, frozen=True):
    """The same fields as in a result."""

    record_count: int
    worker_count: int
    missing_worker_count: int | None = None  # None if no roster was consulted
    missing_cell_count: int | None = None  # None unless that roster lists tests
    is_missing_count_unknown: bool = False  # some of the workers may only repeat a trial

    def count_missing_workers(self, config: RunConfig) -> int | None:
        """Return how many of `config.expected_workers` have no record, if that is known."""
        if self.is_missing_count_unknown:
            return None
        if self.missing_worker_count is not None or config.expected_workers is None:
            return self.missing_worker_count
        return max(0, config.expected_workers - self.worker_count)


class RecordCounts(msgspec.Struct, frozen=True):
    """The same fields as in a result."""

    record_count: int
    worker_count: int
    record_set_digest: str


class Reducers(Protocol):
    """The computations on a stream's records that a replica or an ingress can request.

    Each method tries the stream's replicas in turn, and then raises `UnavailableError`.
    """

    async def count_records(self, selection: Selection) -> RecordCounts: ...

    async def count_reported_workers(self, selection: Selection) -> int:
        """Count the workers that count toward `expected_workers`: those that add a test."""

    async def count_parts(self, selection: Selection) -> list[RecordCounts]:
        """Count each of `selection.parts` alone."""

    async def count_progress(self, selections: list[Selection]) -> list[Progress | None]:
        """Count at least the records of each open selection. None: no answer; this never raises."""

    async def survey_records(self, selection: Selection) -> bytes:
        """Return the `SurveySummary` as a JSON object."""

    async def read_roster(self, selection: Selection) -> bytes:
        """Return the run's `Roster` as JSON."""

    async def find_missing_workers(self, selection: Selection, limit: int | None) -> bytes:
        """Return `MissingWorkers` as JSON, with at most `limit` IDs in each list."""

    async def compute_result(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> bytes:
        """Return the result as a JSON object, with its run fields set.

        Without `options`, those of the run apply, and every record set has a result.

        Raises:
            InvalidRequestError: `options` do not fit the records.
        """

    async def poll_result(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> tuple[bytes, Selection]:
        """Return a result as `compute_result` does, and the selection of its records.

        A provisional result may be that of a larger selection, which a concurrent call has passed.
        """

    async def prepare_seal(self, selection: Selection, min_worker_count: int) -> None:
        """Start to reduce what a seal will probably hold, if it has `min_worker_count` workers.

        This neither waits for a reducer nor raises.
        """

    async def compute_explanation(
        self, selection: Selection, state: ResultState, options: PoolingOptions | None = None
    ) -> bytes:
        """Return the explanation as a JSON object, possibly of a superset as in `poll_result`."""

    async def evaluate_gate(self, request: GateRequest) -> bytes:
        """Return the `GateReport` as JSON, or with `needs_verdicts_only` the `Comparison`."""

    async def list_record_ids(self, selection: Selection) -> bytes:
        """Return the sorted distinct record IDs, concatenated."""

    async def find_missing(self, selection: Selection, record_ids: list[bytes]) -> list[bytes]:
        """Return those of `record_ids` that are not in the final `selection`."""

    async def count_export(self, selections: list[Selection]) -> tuple[int, str]:
        """Return the number and the digest of the distinct records, without an index."""

    def export_records(
        self, selection: Selection, refresh: SelectionRefresher | None = None
    ) -> AsyncIterator[bytes]:
        """Yield the distinct records as NDJSON.

        If no node can serve the selection, the export continues with the one from `refresh`.
        """

    async def build_archive(self, selection: Selection, path: str, description: bytes) -> str:
        """Write and fsync an archive on this node, read it back, and return its digest."""

    async def verify_archive(self, path: str) -> str:
        """Return the record set digest of an archive on this node, or raise `CorruptDataError`."""
