"""The checks that the samples of logs and the rows of tables with one test ID are one test."""

from collections.abc import Hashable, Sequence

from forkline.errors import ConflictError
from forkline.importers.import_options import ImportOptions
from forkline.importers.imported_log import ImportedLog
from forkline.importers.tables.repeats import TableRows, check_aliases, check_numbered_tests


def list_tables(logs: Sequence[ImportedLog]) -> list[TableRows]:
    """Return the tables that `logs` are from."""
    return list(dict.fromkeys(log.rows for log in logs if log.rows))


def _check_sample_keys(logs: Sequence[ImportedLog]) -> None:
    tests_by_key: dict[Hashable, tuple[str, ImportedLog]] = {}
    for log in logs:
        for key, test_id in log.test_ids_by_key.items():
            first_id, first = tests_by_key.setdefault(key, (test_id, log))
            if first_id != test_id:
                raise ConflictError(
                    f"sample {log.test_names.get(test_id, test_id)!r} has different content in "
                    f"{first.file_name} and {log.file_name}. Pass --test-id name if it is one "
                    "test, or --test-id content if they are two"
                )


def _check_origins(logs: Sequence[ImportedLog]) -> None:
    first_logs: dict[str, ImportedLog] = {}
    for log in logs:
        for test_id, origin in log.origins.items():
            first = first_logs.setdefault(test_id, log)
            if origin.may_be_distinct(first.origins[test_id]):
                raise ConflictError(
                    f"sample {first.test_names[test_id]!r} of {first.file_name} and sample "
                    f"{log.test_names[test_id]!r} of {log.file_name} have the same input and "
                    "target, but another ID or metadata. Pass --test-id content if they are one "
                    "test, or --test-id name if the task and sample ID identify a test"
                )


def check_consistency(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Raise `ConflictError` if `logs`, pooled or compared, identify a test differently."""
    if options.test_id is None and len(logs) > 1:
        _check_origins(logs)
        _check_sample_keys(logs)
    check_aliases(tables := list_tables(logs))
    check_numbered_tests(tables)
