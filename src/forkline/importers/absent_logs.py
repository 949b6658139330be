"""The rule that any manifest beside the logs says which logs must be there.

A harness that dies leaves the logs of its finished tasks, which are often the easier ones.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from forkline.importers.directories import list_siblings, list_sidecar_files
from forkline.importers.inspect import manifests
from forkline.importers.lm_eval import results_file
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_description import AbsentLog
from forkline.importers.model.import_options import ImportOptions, InputKind, format_names
from forkline.importers.model.imported_log import ImportedLog, ManifestEntry

_MAX_ABSENT_LOG_COUNT = 100  # keeps a record's metadata within its limit
_MAX_TASK_NAME_LENGTH = 64


def _find_manifests(arguments: Sequence[str | Path]) -> dict[Path, bool]:
    """Return each possible manifest, and whether the arguments stand for its whole directory."""
    paths = {Path(os.path.abspath(item)) for item in arguments if str(item) != "-"}
    found: dict[Path, bool] = {}
    for directory in sorted({path.parent for path in paths if path.is_file()}):
        log_paths, sidecar_paths = list_siblings(directory)
        is_whole = bool(log_paths) and paths.issuperset(log_paths)  # as with `DIRECTORY/*.eval`
        found |= {path: is_whole or path in paths for path in sidecar_paths}
    for directory in sorted(filter(Path.is_dir, paths)):
        found |= dict.fromkeys(list_sidecar_files(directory), True)
    return found


def _iterate_manifests(
    arguments: Sequence[str | Path], logs: Sequence[ImportedLog]
) -> Iterator[tuple[Path, list[ManifestEntry]]]:
    """Yield the manifests that apply to `logs`, which are of one kind."""
    is_inspect = logs[0].kind == "Inspect AI log"
    log_keys = {log.manifest_keys[0] for log in logs}
    for path, is_whole in _find_manifests(arguments).items():
        if manifests.is_manifest(path) == is_inspect:
            with name_file_in_errors(str(path)):
                entries = (manifests if is_inspect else results_file).read_manifest(path)
            if is_whole or any(entry.keys[0] in log_keys for entry in entries):
                yield path, entries


def _find_absent_entries(
    arguments: Sequence[str | Path], logs: Sequence[ImportedLog], options: ImportOptions
) -> dict[Path, list[ManifestEntry]]:
    """Return the entries without a log. One whose file the caller did not select is not absent."""
    entries_by_path = dict(_iterate_manifests(arguments, logs))
    listed_keys = {entry.keys[0] for entries in entries_by_path.values() for entry in entries}
    for log in logs:
        # An eval set may list one task twice, with two solvers, so each log meets only its entry.
        if log.kind == "Inspect AI log" and log.manifest_keys[0] in listed_keys:
            del log.manifest_keys[1:]
    present_keys = {key for log in logs for key in log.manifest_keys}
    models = {None, *(log.model for log in logs)}
    return {
        path: [
            entry
            for entry in entries
            if not entry.has_file and present_keys.isdisjoint(entry.keys)
            if entry.model in models or options.allow_mixed_models
            if options.where.get("task") in (None, entry.task)
        ]
        for path, entries in entries_by_path.items()
    }


def add_absent_logs(
    arguments: Sequence[str | Path], all_logs: Sequence[ImportedLog], options: ImportOptions
) -> None:
    """Record in `all_logs` what the manifests beside or below `arguments` list, and they lack."""
    kinds: tuple[InputKind, ...] = "Inspect AI log", "harness samples file"
    for kind in kinds:
        if not (logs := [log for log in all_logs if log.kind == kind and log.manifest_keys]):
            continue
        for path, entries in _find_absent_entries(arguments, logs, options).items():
            # An eval set may still be running, so a later submission can supply its logs.
            count = len(logs[0].absent_logs) + len(entries)
            if kind == "Inspect AI log" and count <= _MAX_ABSENT_LOG_COUNT:
                logs[0].absent_logs += [
                    AbsentLog(entry.task[:_MAX_TASK_NAME_LENGTH], entry.keys) for entry in entries
                ]
            elif entries:
                names = format_names([entry.task for entry in entries])
                logs[0].gaps.append(f"the run of {path.name} lacks the files of {names}")
