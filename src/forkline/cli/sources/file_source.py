"""Record files, eval logs and score tables as the input of a command."""

from __future__ import annotations

import functools
import gc
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from forkline.cli.sources.roster_files import read_sidecar
from forkline.cli.views.progress_bar import show_progress
from forkline.cli.views.text import print_diagnostic
from forkline.errors import (
    InvalidRecordError,
    InvalidRequestError,
)
from forkline.gates.completeness import Completeness, check_complete
from forkline.gates.export_options import find_omitted_options, format_method_options
from forkline.gates.exports import get_run_arguments
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.request_validation import build_pooling_options
from forkline.results import (
    Explanation,
    Result,
    SurveySummary,
)
from forkline.schema import (
    Roster,
    RunConfig,
)

if TYPE_CHECKING:  # A gate on runs loads no importer.
    from forkline.analysis.input_groups import InputGroup
    from forkline.importers import ImportOptions
    from forkline.importers.checks.score_definition import DefinedScores
    from forkline.records.placeholders import ValidRoster


PROGRESS_INTERVAL = 256
# Allocations between collections. By default they would scan a table's rows many times.
GC_THRESHOLD = 1_000_000


class FileSource:
    """Files that are pooled in this process. Use it as a context manager."""

    def __init__(
        self,
        paths: Sequence[str | Path],
        options: ImportOptions,
        allow_unused_options: bool = False,
        allow_unknown_gaps: bool = False,
        group: InputGroup | None = None,
    ) -> None:
        from forkline.importers import FileSet
        from forkline.importers.file_reader import get_file_name
        from forkline.importers.model.import_options import format_names

        gc.set_threshold(GC_THRESHOLD)
        self.name = group.name if group else format_names(list(map(get_file_name, paths)))
        self._print_diagnostic_once = functools.cache(print_diagnostic)
        self.files = FileSet(
            paths,
            options,
            self._print_diagnostic_once,
            allow_unused_options=allow_unused_options,
            allow_unknown_gaps=allow_unknown_gaps,
            contents=group.contents if group else (),
        )
        self._paths = paths
        self.roster: ValidRoster | None = None  # what the files should report

    def __enter__(self) -> FileSource:
        return self

    def __exit__(self, *_: object) -> None:
        self.files.__exit__()

    def check_selector(self, selector: Mapping[str, str], allow_task: bool = False) -> None:
        """Refuse a condition of the import that is a slice; the files keep the other tests.

        With `allow_task`, the condition may name the task of all logs.
        """
        from forkline.importers.absent_logs import TASK_LOG_KINDS

        has_task_logs = allow_task and self.files.kinds.issubset(TASK_LOG_KINDS)
        for name, value in selector.items():
            if has_task_logs and name == "task" and {x.task for x in self.files.logs} == {value}:
                continue
            logs, has_models = (
                self.files.logs,
                self.files.kinds <= {"table", "agent harness result"},
            )
            values = {
                log.tags.get(name, {}).get(key) for log in logs for key in log.selected_scores
            }
            if not has_models or len(values) > 1 or values == {None}:
                raise InvalidRequestError(
                    f"--where {name}={value} selects no model or run of a table; for a slice of "
                    "the tests, pass that option to `check` or `compare`"
                )

    def set_roster(self, given: Roster | None) -> None:
        """Use the roster of `--roster`, or else the one that accompanies an export."""
        from forkline.records.placeholders import ValidRoster

        if roster := given or read_sidecar(self._paths):
            self.roster = ValidRoster(roster)

    def list_runs(self) -> Sequence[RunConfig]:
        """Return the configuration of each archived run among the files."""
        return self.files.archived_runs.configs

    def list_declarations(self) -> list[dict[str, Any]]:
        """Return the options of the method that the logs declare, and those of each archive."""
        return [self.files.get_pooling_arguments(), *map(get_run_arguments, self.list_runs())]

    @property
    def gaps(self) -> list[str]:
        """Sentences on what the files lack. All are known once the records have been read."""
        empty_files = [f"{name} has no records" for name in self.files.empty_file_names]
        return [*self.files.gaps, *empty_files]

    @property
    def completeness(self) -> Completeness:
        """What the files lack, once their records have been read."""
        return Completeness(partial_inputs=tuple(self.gaps))

    def check_sealed(self) -> None:
        """Do nothing, because files take no further records."""

    def check_complete(self, allow_incomplete: bool) -> None:
        """Raise `RunIncompleteError` if there are `gaps`, unless that is allowed."""
        check_complete(self.gaps, allow_incomplete)
        self.print_partial_inputs()

    def print_partial_inputs(self) -> None:
        """Print the `gaps` that a command has accepted."""
        for gap in self.gaps:
            self._print_diagnostic_once(gap)

    def read_defined_scores(
        self, metric: str | None, allow_incomplete: bool
    ) -> list[DefinedScores]:
        """Return what the scores mean. That of record files is known once they have been read."""
        name, imports = (
            self.files.imported_records.name,
            self.files.imported_records.build_summary(),
        )
        check_complete(imports.list_gaps(name), allow_incomplete)
        scores = imports.list_scores(name, metric or DEFAULT_METRIC)
        return self.files.list_defined_scores() + scores

    def describe_omitted_options(self, given: dict[str, Any], used: dict[str, Any]) -> str | None:
        """Return a sentence on the options of an exported run that were not `given` or `used`.

        They are known once the records have been read.
        """
        omitted = find_omitted_options(self.files.run_options, given, used | given)
        flags = " ".join(format_method_options(omitted))
        return f"{self.name} is the export of a run with options; pass {flags}" if flags else None

    def iterate_records(self, allow_empty: bool = False) -> Iterator[bytes]:
        """Yield the stored records. It is an error if there is none, unless `allow_empty`."""
        count = 0
        with show_progress("Reading") as set_progress:
            for count, stored in enumerate(self.files.iterate_records(), start=1):
                if count % PROGRESS_INTERVAL == 0:
                    set_progress(count)
                yield stored
        if not (count or allow_empty):
            raise InvalidRecordError(f"no records in {self.name}")

    def read_late_records(self) -> list[bytes]:
        """Return no record, because files are never sealed."""
        return []

    def compute_result(self, arguments: dict[str, Any]) -> Result:
        """Pool the records with the keyword arguments of `pool`."""
        from forkline.pooling.pool import pool_stored

        result = pool_stored(
            self.iterate_records(), build_pooling_options(**arguments), self.roster
        )
        return self.add_source_fields(result)

    def compute_explanation(self, arguments: dict[str, Any]) -> Explanation:
        """Pool the records, and explain the result."""
        from forkline.pooling.pool import explain_stored

        options = build_pooling_options(**arguments)
        explanation = explain_stored(self.iterate_records(), options, self.roster)
        return msgspec.structs.replace(
            explanation, result=self.add_source_fields(explanation.result)
        )

    def add_source_fields(self, result: Result, _: SurveySummary | None = None) -> Result:
        """Return `result`, marked as incomplete if there are `gaps`."""
        return msgspec.structs.replace(
            result,
            is_incomplete=result.is_incomplete or bool(self.gaps),
            worker_layout=result.worker_layout if result.is_incomplete else None,
        )
