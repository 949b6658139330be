"""The checks that logs and tables mean the same by a test and by its score."""

from collections.abc import Hashable, Sequence

from forkline.errors import ConflictError
from forkline.importers.import_options import ImportOptions, format_names
from forkline.importers.imported_log import ImportedLog
from forkline.importers.table_repeats import TableRows, check_aliases, check_repeats
from forkline.records.record_layout import DEFAULT_METRIC


def _list_tables(logs: Sequence[ImportedLog]) -> list[TableRows]:
    return list(dict.fromkeys(log.rows for log in logs if log.rows))


def check_consistency(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Raise `ConflictError` if `logs` define a task's score or identify a sample differently."""
    first_logs: dict[str | None, ImportedLog] = {}
    for log in logs:
        if log.reducer and log.reducer != (first := first_logs.setdefault(log.task, log)).reducer:
            raise ConflictError(
                f"{first.file_name} scores a sample by {first.reducer!r} and {log.file_name} by "
                f"{log.reducer!r}; choose one with --reducer or --filter"
            )
    tests_by_key: dict[Hashable, tuple[str, ImportedLog]] = {}
    for log in logs if options.test_id is None and len(logs) > 1 else ():
        for key, test_id in log.test_ids_by_key.items():
            first_id, first = tests_by_key.setdefault(key, (test_id, log))
            if first_id != test_id:
                raise ConflictError(
                    f"sample {log.test_names.get(test_id, test_id)!r} has different content in "
                    f"{first.file_name} and {log.file_name}. Pass --test-id name if it is one "
                    "test, or --test-id content if they are two"
                )
    check_aliases(_list_tables(logs))


def _check_same_system(first: ImportedLog, second: ImportedLog, options: ImportOptions) -> None:
    """Raise `ConflictError` unless two logs of one test have the same metric and settings."""
    subject = f"{first.file_name} and {second.file_name} hold the same tests"
    metrics = [log.score_column or log.metric for log in (first, second)]
    if metrics[0] != metrics[1] and options.metric != DEFAULT_METRIC:
        raise ConflictError(
            f"{subject}, with the metrics {metrics[0]!r} and {metrics[1]!r}; pass --metric "
            f"{DEFAULT_METRIC} if these are one metric"
        )
    # The values are not shown, because a model's arguments may hold a secret.
    names = sorted(
        name
        for name in first.settings.keys() | second.settings.keys()
        if first.settings.get(name) != second.settings.get(name)
    )
    if names and first.settings and second.settings and not options.allow_mixed_models:
        raise ConflictError(
            f"{subject}, but differ in {format_names(names)}. Use `forkline compare`, or pass "
            "--allow-mixed-models to pool them"
        )


def check_replicates(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Raise an error unless the scores of each test in `logs` are repeats of one measurement."""
    check_repeats(_list_tables(logs))
    first_logs: dict[str, ImportedLog] = {}
    for log in logs if len(logs) > 1 else ():
        previous = log
        for test_id in log.scores.get(log.metric, ()):
            if (first := first_logs.setdefault(test_id, log)) is log:
                continue
            origin, first_origin = log.origins.get(test_id), first.origins.get(test_id)
            if (
                origin
                and first_origin
                and not options.test_id
                and origin.may_be_distinct(first_origin)
            ):
                raise ConflictError(
                    f"sample {first.test_names[test_id]!r} of {first.file_name} and sample "
                    f"{log.test_names[test_id]!r} of {log.file_name} have the same input and "
                    "target, but another ID or metadata. Pass --test-id content if they are one "
                    "test, or --test-id name if the task and sample ID identify a test"
                )
            if first is not previous:
                _check_same_system(previous := first, log, options)
