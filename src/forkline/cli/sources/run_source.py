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

    def list_declarations(self) -> list[dict[str, Any]]:
        """Return the options of the method that the run was created with."""
        return [get_run_arguments(self.run)]

    @functools.cached_property
    def roster(self) -> ValidRoster | None:
        """The roster if it lists tests, which pooling in this process then needs."""
        from forkline.records.placeholders import ValidRoster

        has_tests = self.run.planned_entry_count
        return ValidRoster(self.client.export_roster(self.name)) if has_tests else None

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

    def add_source_fields(self, result: Result) -> Result:
        """Return `result` with the fields that only the run knows."""
        if result.missing_cell_count is not None:  # It was pooled with a roster that lists tests.
            from forkline.pooling.surveys.roster_status import keep_own_workers

            own = self.result
            result = result if self.run.planned_entry_count else keep_own_workers(result, own)
            return msgspec.structs.replace(
                result, run_id=own.run_id, state=own.state, lost_disks=own.lost_disks
            )
        fields = (
            "run_id",
            "state",
            "expected_workers",
            "is_incomplete",
            "missing_worker_count",
            "lost_disks",
        )
        return msgspec.structs.replace(
            result,
            worker_layout=result.worker_layout if self.result.is_incomplete else None,
            **{field: getattr(self.result, field) for field in fields},
        )
