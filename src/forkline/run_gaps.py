"""What the records of a run do not show: what the run lacks, and how it is pooled."""

import unicodedata
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from forkline.errors import InvalidRequestError
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    SURPLUS_EXPORT_FIELD,
    format_late_gap,
)
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import Result
from forkline.schema import GAP_LABEL, MethodOptions, RunConfig, RunInfo, get_method_fields


def get_run_arguments(run: RunInfo | RunConfig) -> dict[str, Any]:
    """Return the options of the method that `run` has, as keyword arguments of `pool`."""
    return {name: value for name, value in get_method_fields(run).items() if value is not None}


def check_metric_of_means(result: Result, declared_metric: str | None, metric: str | None) -> None:
    """Raise `InvalidRequestError` if `result` takes means of `declared_metric` for `metric`."""
    declared_metric = declared_metric and unicodedata.normalize("NFC", declared_metric)
    if result.unscored_record_count and declared_metric and metric and metric != declared_metric:
        raise InvalidRequestError(
            f"metric must be the run's own, {declared_metric!r}, because "
            f"{result.unscored_record_count:,} records have only a mean of it, got {metric!r}",
            field="metric",
        )


def count_missing_workers(result: Result) -> int:
    """Return how many expected workers have no record. A worker outside a roster replaces none."""
    if not (result.is_incomplete and result.expected_workers):
        return 0
    return result.missing_worker_count or result.expected_workers - result.worker_count


def list_unbounded_gaps(lost_disks: Sequence[str], labels: dict[str, str]) -> list[str]:
    """Return what a run lacks in an unknown amount, each as the predicate of a sentence."""
    gaps = (
        [f"may lack records from the lost disks of {', '.join(lost_disks)}"] if lost_disks else []
    )
    return gaps + ([f"is marked as partial ({labels[GAP_LABEL]})"] if labels.get(GAP_LABEL) else [])


def list_late_gaps(has_late_records: bool, expected_workers: int | None) -> list[str]:
    """Return the gap that late records show. With `expected_workers`, it is counted instead."""
    if has_late_records and expected_workers is None:
        return ["omits late records, which `forkline runs amend --add-late` adds"]
    return []


def list_uncounted_gaps(
    result: Result, labels: dict[str, str], has_late_records: bool
) -> list[str]:
    """Return sentences on what a run lacks, other than the workers and scores that it counts."""
    gaps = list_unbounded_gaps(result.lost_disks, labels)
    gaps += list_late_gaps(has_late_records, result.expected_workers)
    if result.state != "sealed" and result.expected_workers is None:
        gaps.append("is open, and has no expected workers")
    return [f"run {result.run_id!r} {gap}" for gap in gaps]


def describe_gap(
    run_id: str, run: RunInfo | Result | None, labels: dict[str, str], is_late: bool = False
) -> str | None:
    """Return a sentence on what the records of a run lack. `run` is None without a result."""
    if run is None or run.state != "sealed":
        return f"run {run_id!r} was not sealed"
    gaps = list_unbounded_gaps(run.lost_disks, labels)
    if isinstance(run, RunInfo) and not is_late:  # An export of late records does not omit them.
        gaps += list_late_gaps(run.has_late_records, None)  # A gate on a file cannot read them.
    missing_count = (
        count_missing_workers(run) if isinstance(run, Result) else run.missing_worker_count
    )
    if missing_count and (expected_count := run.expected_workers):
        gaps.append(f"was sealed with {expected_count - missing_count} of {expected_count} workers")
    return f"run {run_id!r} {' and '.join(gaps)}" if gaps else None


def describe_run_gap(run: RunInfo, is_late: bool) -> str | None:
    """Return a sentence on what an export of `run` lacks, if anything."""
    return describe_gap(run.run_id, run, run.labels, is_late)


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
    gap = describe_gap(run.run_id, run, run.labels, is_late=True)
    marks = {LATE_EXPORT_FIELD: run.run_id} if is_late else {}
    if all_gaps := describe_gap(run.run_id, run, run.labels, is_late):
        marks[INCOMPLETE_EXPORT_FIELD] = (
            all_gaps
            if gap or late_record_count is None
            else format_late_gap(run.run_id, late_record_count)
        )
    surplus = ""
    if run.expected_workers and not (gap or is_late):
        surplus = str(max(0, (run.worker_count or 0) - run.expected_workers))
    return marks | {OPTIONS_EXPORT_FIELD: format_run_options(run), SURPLUS_EXPORT_FIELD: surplus}


def list_omitted_options(
    marks: Iterable[str], options: MethodOptions, metric: str | None
) -> list[str]:
    """Return a sentence for each option in the export `marks` for which `options` has the default.

    `metric` is the pooled one.
    """
    gaps, given = [], msgspec.to_builtins(options)
    for text in marks:
        try:
            declared = msgspec.to_builtins(msgspec.json.decode(text, type=MethodOptions))
        except msgspec.DecodeError as error:
            gaps.append(f"{OPTIONS_EXPORT_FIELD} is invalid: {error}")
            continue
        gaps += [
            f"an input is compared without its option {name}={value!r}"
            for name, value in declared.items()
            if name not in given and (name, value) != ("metric", metric)
        ]
    return gaps
