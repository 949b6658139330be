"""The marks by which an export says what its run lacks, and how that run is pooled."""

from collections.abc import Iterable
from typing import Any

import msgspec

from forkline.gates.completeness import Completeness
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    SURPLUS_EXPORT_FIELD,
    format_late_gap,
)
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.schema import MethodOptions, RunConfig, RunInfo, get_method_fields


def get_run_arguments(run: RunInfo | RunConfig) -> dict[str, Any]:
    """Return the options of the method that `run` has, as keyword arguments of `pool`."""
    return {name: value for name, value in get_method_fields(run).items() if value is not None}


def format_run_options(run: RunInfo | RunConfig) -> str:
    """Return the options of the method that `run` has as JSON, or "" if all are the defaults."""
    arguments = get_run_arguments(run)
    if arguments.get("metric") == DEFAULT_METRIC:
        del arguments["metric"]
    options = MethodOptions(**arguments)
    return "" if options == MethodOptions() else msgspec.json.encode(options).decode()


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
    surplus = ""
    if run.expected_workers and not (lacks_others or is_late):
        surplus = str(max(0, (run.worker_count or 0) - run.expected_workers))
    return marks | {OPTIONS_EXPORT_FIELD: format_run_options(run), SURPLUS_EXPORT_FIELD: surplus}


def list_omitted_options(
    marks: Iterable[str], options: MethodOptions, metric: str | None
) -> list[str]:
    """Return a sentence for each option in the export `marks` for which `options` has the default.

    `metric` is the pooled one.
    """
    sentences, given = [], msgspec.to_builtins(options)
    for text in marks:
        try:
            declared = msgspec.to_builtins(msgspec.json.decode(text, type=MethodOptions))
        except msgspec.DecodeError as error:
            sentences.append(f"{OPTIONS_EXPORT_FIELD} is invalid: {error}")
            continue
        sentences += [
            f"an input is compared without its option {name}={value!r}"
            for name, value in declared.items()
            if name not in given and (name, value) != ("metric", metric)
        ]
    return sentences
