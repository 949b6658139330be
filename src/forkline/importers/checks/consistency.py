"""The checks that the samples of logs and the rows of tables with one test ID are one test."""

from collections.abc import Hashable, Sequence

from forkline.errors import ConflictError
from forkline.importers.model.import_options import ImportOptions, format_options
from forkline.importers.model.imported_log import ImportedLog, TableIdentities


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


def _check_aliases(tables: Sequence[TableIdentities]) -> None:
    """Raise `ConflictError` unless the candidates for the test column agree in all `tables`."""
    first_rows: dict[Hashable, tuple[TableIdentities, Hashable]] = {}
    for table in tables:
        for name, cells in table.aliases.items():
            for pair in cells.items():
                for key in enumerate(pair):
                    first, first_pair = first_rows.setdefault((name, key), (table, pair))
                    if pair != first_pair:
                        raise ConflictError(
                            f"columns {table.test_column_names[0]!r} and {name!r} both may name "
                            f"the test, but {first.file_name} has {first_pair!r:.200} and "
                            f"{table.file_name} has {pair!r:.200}; choose with --test-column"
                        )


def _check_test_sets(tables: Sequence[TableIdentities]) -> None:
    """Raise `ConflictError` if two tables give one number to tests of different sets."""
    first_cells: dict[tuple[str, str], tuple[TableIdentities, str | None]] = {}
    for table in tables:
        for name, cells in table.test_sets.items():
            for test_id, cell in cells.items():
                first, first_cell = first_cells.setdefault((name, test_id), (table, cell))
                if cell != first_cell:
                    raise ConflictError(
                        f"test {test_id!r:.100} has the {name} {first_cell!r:.100} in "
                        f"{first.file_name} and {cell!r:.100} in {table.file_name}. If these are "
                        "two tests, pass "
                        f"{format_options('--test-column', [name, *table.test_column_names])}; if "
                        f"they are one, pass {format_options('--repeat-column', [name])}"
                    )


def check_consistency(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Raise `ConflictError` if `logs`, pooled or compared, identify a test differently."""
    if options.test_id is None and len(logs) > 1:
        _check_origins(logs)
        _check_sample_keys(logs)
    if len(readers := [log.read_identities for log in logs if log.read_identities]) > 1:
        _check_aliases(tables := [read_identities() for read_identities in readers])
        _check_test_sets(tables)
