"""The marks by which an export says what its run lacks, and how that run is pooled."""

from typing import Any

import msgspec

from forkline.gates.completeness import Completeness
from forkline.gates.export_options import omit_defaults
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    SURPLUS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
    format_late_gap,
)
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.schema import MethodOptions, RunConfig, RunInfo, get_method_fields


def get_run_arguments(run: RunInfo | RunConfig) -> dict[str, Any]:
    """Return the options of the method that `run` has, as keyword arguments of `pool`."""
    return {name: value for name, value in get_method_fields(run).items() if value is not None}


def get_declared_options(run: RunInfo | RunConfig) -> dict[str, Any]:
    """Return those of `get_run_arguments` that differ from the defaults."""
    return omit_defaults(MethodOptions(**get_run_arguments(run)))


def format_run_options(run: RunInfo | RunConfig) -> str:
    """Return the options of the method that `run` has as JSON, or "" if all are the defaults."""
    options = get_declared_options(run)
    if options.get("metric") == DEFAULT_METRIC:
        del options["metric"]
    return msgspec.json.encode(options).decode() if options else ""


def format_worker_mark(completeness: Completeness, worker_count: int) -> str:
    """Return the `WORKERS_EXPORT_FIELD` of a run, or "" if it is open or expects no workers."""
    if completeness.is_open or not (expected_count := completeness.expected_workers):
        return ""
    missing_count = completeness.missing_worker_count
    return (
        f"{expected_count - missing_count if missing_count else worker_count} of {expected_count}"
    )


def build_export_marks(
    run: RunInfo, is_late: bool, late_record_count: int | None
) -> dict[str, str]:
    """Return what the records of `run` do not say, and a gate on its export must know."""
    completeness = Completeness.from_run(run)
    lacks_others = completeness.describe_run(includes_late_records=False) is not None
    marks = {LATE_EXPORT_FIELD: run.run_id} if is_late else {}
    # A gate on a file cannot read the run's late records, unless the file is their export.
    if description := completeness.describe_run(includes_late_records=not is_late):
        marks[INCOMPLETE_EXPORT_FIELD] = (
            description
            if lacks_others or late_record_count is None
            else format_late_gap(run.run_id, late_record_count)
        )
    if run.expected_workers and not is_late:  # Otherwise a copy keeps the mark of its source.
        marks[WORKERS_EXPORT_FIELD] = format_worker_mark(completeness, run.worker_count or 0)
    surplus = ""
    if run.expected_workers and not (lacks_others or is_late):
        surplus = str(max(0, (run.worker_count or 0) - run.expected_workers))
    return marks | {OPTIONS_EXPORT_FIELD: format_run_options(run), SURPLUS_EXPORT_FIELD: surplus}
