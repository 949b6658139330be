"""A run of a cluster as the input of a command."""

from __future__ import annotations

import functools
import io
from collections.abc import Iterator
from itertools import chain, islice
from typing import TYPE_CHECKING, Any

import msgspec

from forkline.cli.views.progress_bar import show_progress
from forkline.cli.views.text import print_diagnostic
from forkline.client import Client
from forkline.errors import (
    ConflictError,
    RunIncompleteError,
    UnavailableError,
)
from forkline.gates.completeness import Completeness, check_complete
from forkline.gates.exports import get_run_arguments
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import (
    Result,
    SurveySummary,
)
from forkline.schema import (
    RunInfo,
)

if TYPE_CHECKING:  # A gate on runs loads no importer.
    from forkline.importers.checks.score_definition import DefinedScores, ImportedRecords
    from forkline.records.placeholders import ValidRoster


def download_ndjson(
    client: Client, run: RunInfo, *, late: bool = False, raw: bool = True, for_gate: bool = False
) -> Iterator[list[bytes]]:
    """Yield the export of `run` as lists of lines, then verify a sealed run's record count."""
    expected_count = run.received_count if run.state == "sealed" and not late else None
    count = 0
    with show_progress(f"Reading {run.run_id}", expected_count) as set_progress:
        for chunk in client.export_ndjson(run.run_id, late=late, raw=raw, for_gate=for_gate):
            # readlines searches with memchr, which is several times faster than bytes.split.
            lines = io.BytesIO(chunk).readlines()
            count += len(lines)
            set_progress(count)
            yield lines
    if expected_count not in (None, count):
        raise UnavailableError(
            f"the export of run {run.run_id!r} has {count} records, expected {expected_count}"
        )


def get_sealed_run(client: Client, run_id: str) -> RunInfo:
    """Return the run, or raise `ConflictError` unless it is sealed."""
    return _require_sealed(client.get_run(run_id))


def _require_sealed(run: RunInfo) -> RunInfo:
    if run.state != "sealed":
        raise ConflictError(
            f"run {run.run_id!r} is {run.state}; "
            f"seal it first with `forkline runs seal {run.run_id}`"
        )
    return run


class RunSource:
    """A run, which its cluster pools."""

    def __init__(self, client: Client, run: RunInfo) -> None:
        self.name, self.client, self.run = run.run_id, client, run
        self._imports: ImportedRecords | None = None  # that `iterate_records` has downloaded

    @functools.cached_property
    def result(self) -> Result:
        """The result under the run's own options."""
        return self.client.get_result(self.name)

    def list_runs(self) -> list[RunInfo]:
        """Return the run, as `FileSource` returns those of its archives."""
        return [self.run]

    def list_declarations(self) -> list[dict[str, Any]]:
        """Return the options of the method that the run was created with."""
        return [get_run_arguments(self.run)]

    @functools.cached_property
    def roster(self) -> ValidRoster | None:
        """The roster, if pooling in this process needs it for its tests or for late workers."""
        from forkline.records.placeholders import ValidRoster

        run = self.run
        is_needed = run.planned_entry_count or (run.roster_digest and run.has_late_records)
        return ValidRoster(self.client.export_roster(self.name)) if is_needed else None

    def refresh(self) -> None:
        """Read the run again, and its result when that is next used."""
        self.run = self.client.get_run(self.name)
        vars(self).pop("result", None)

    @property
    def completeness(self) -> Completeness:
        """What the run lacks."""
        return Completeness.from_run(self.run)

    def print_partial_inputs(self) -> None:
        """Do nothing, because the result of a run has its own warnings."""

    def check_sealed(self) -> None:
        """Raise a `ConflictError` unless the run is sealed, and has records."""
        _require_sealed(self.run)
        if not (self.run.received_count or self.result.record_count):
            raise RunIncompleteError(f"run {self.name!r} has no records")
        if self.run.has_late_records:
            print_diagnostic(
                f"run {self.name} has late records; `forkline runs amend` can add them"
            )

    def read_defined_scores(
        self, metric: str | None, allow_incomplete: bool
    ) -> list[DefinedScores]:
        """Return what the downloaded scores mean. A gate in the cluster checks its own runs."""
        if not self._imports:
            return []
        name, imports = self._imports.name, self._imports.build_summary()
        check_complete(imports.list_gaps(name, self.result), allow_incomplete)
        return imports.list_scores(name, metric or self.result.metric or DEFAULT_METRIC)

    def iterate_records(self) -> Iterator[bytes]:
        """Yield the stored records."""
        from forkline.importers.checks.score_definition import ImportedRecords
        from forkline.records.record_files import parse_record_chunks

        chunks = map(b"".join, download_ndjson(self.client, self.run, for_gate=True))
        self._imports = ImportedRecords(f"run {self.name!r}")
        # A small export, whose end is a chunk of its own, is then parsed without loading Numba.
        for stored in parse_record_chunks(chain([b"".join(islice(chunks, 8))], chunks)):
            self._imports.add_stored_record(stored)
            yield stored

    def read_late_records(self) -> list[bytes]:
        """Return the stored late records, unless a gate refuses the run because of them."""
        from forkline.records.record_files import parse_record_chunks

        if not (self.run.has_late_records and self.completeness.has_known_size):
            return []
        chunks = self.client.export_ndjson(self.name, late=True, raw=True, for_gate=True)
        return list(parse_record_chunks(chunks))

    def add_source_fields(self, result: Result, survey: SurveySummary) -> Result:
        """Return `result` with the fields that only the run knows. It may have late records."""
        from forkline.pooling.surveys.roster_status import keep_own_workers

        own = self.result
        if result.record_count > own.record_count and own.expected_workers:
            own = self._count_late_workers(result, survey)
        result = msgspec.structs.replace(
            result, run_id=own.run_id, state=own.state, lost_disks=own.lost_disks
        )
        if result.missing_cell_count is not None:  # It was pooled with a roster that lists tests.
            return result if self.run.planned_entry_count else keep_own_workers(result, own)
        return msgspec.structs.replace(
            result,
            worker_layout=result.worker_layout if own.is_incomplete else None,
            expected_workers=own.expected_workers,
            is_incomplete=own.is_incomplete,
            missing_worker_count=own.missing_worker_count,
        )

    def _count_late_workers(self, amended: Result, survey: SurveySummary) -> Result:
        """Return the run's result with the worker counts of `amended`, which has late records."""
        own = self.result
        assert own.expected_workers
        count = max(0, own.expected_workers - amended.worker_count + survey.retry_worker_count)
        if self.run.roster_digest:
            is_own_roster = self.run.planned_entry_count or amended.missing_cell_count is None
            count = (amended if is_own_roster else own).missing_worker_count or 0
        return msgspec.structs.replace(
            own,
            worker_count=amended.worker_count,
            is_incomplete=count > 0,
            missing_worker_count=count,
        )
