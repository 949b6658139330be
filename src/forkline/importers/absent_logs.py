"""The rule that any manifest beside the logs says which logs must be there.

A harness that dies leaves the logs of its finished tasks, which are often the easier ones.
"""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path

from forkline.importers.directories import list_siblings, list_sidecar_files
from forkline.importers.inspect import manifests
from forkline.importers.lm_eval import results_file
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_description import build_absent_log
from forkline.importers.model.import_options import ImportOptions, InputKind, format_names
from forkline.importers.model.imported_log import ImportedLog, ManifestEntry

# A file of these kinds has one task.
TASK_LOG_KINDS: tuple[InputKind, ...] = "Inspect AI log", "harness samples file"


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


def _is_deselected(entry: ManifestEntry, options: ImportOptions) -> bool:
    """Return whether the caller has chosen to omit the log of `entry`, which is not among theirs.

    Nobody has chosen to omit a task of an eval set that failed, or that a run has yet to get.
    """
    if entry.planned_log_paths is None:
        return entry.has_file
    from forkline.importers.inspect.log_reader import has_succeeded  # a log has needed the extra

    return not options.expects_later_logs and any(map(has_succeeded, entry.planned_log_paths))


def _find_absent_entries(
    arguments: Sequence[str | Path], logs: Sequence[ImportedLog], options: ImportOptions
) -> dict[Path, list[ManifestEntry]]:
    """Return the entries that none of `logs` meets."""
    entries_by_path = dict(_iterate_manifests(arguments, logs))
    listed_keys: dict[str, set[str]] = defaultdict(set)  # the further keys, by the first
    for entry in chain.from_iterable(entries_by_path.values()):
        listed_keys[entry.keys[0]].update(entry.keys[2:])
    for log in logs:
        # An eval set may list one task twice, with two solvers, so each log meets only its entry.
        if log.kind == "Inspect AI log" and log.manifest_keys[0] in listed_keys:
            log.manifest_keys[1:] = sorted(listed_keys[log.manifest_keys[0]])
    present_keys = {key for log in logs for key in log.manifest_keys}
    models = {None, *(log.model for log in logs)}
    return {
        path: [
            entry
            for entry in entries
            if present_keys.isdisjoint(entry.keys)
            if entry.model in models or options.allow_mixed_models
            if options.where.get("task") in (None, entry.task)
            if not _is_deselected(entry, options)
        ]
        for path, entries in entries_by_path.items()
    }


def _split_by_kind(all_logs: Sequence[ImportedLog]) -> Iterator[list[ImportedLog]]:
    """Yield the logs of each kind that has manifests."""
    for kind in TASK_LOG_KINDS:
        if logs := [log for log in all_logs if log.kind == kind and log.manifest_keys]:
            yield logs


def list_absent_models(
    arguments: Sequence[str | Path], all_logs: Sequence[ImportedLog], options: ImportOptions
) -> list[str]:
    """Return the models that the manifests list, and that have none of `all_logs`."""
    options, models = replace(options, allow_mixed_models=True), set[str]()
    for logs in _split_by_kind(all_logs):
        for entries in _find_absent_entries(arguments, logs, options).values():
            models.update(entry.model for entry in entries if entry.model)
    return sorted(models - {log.model for log in all_logs})


def add_absent_logs(
    arguments: Sequence[str | Path], all_logs: Sequence[ImportedLog], options: ImportOptions
) -> None:
    """Record in `all_logs` what the manifests beside or below `arguments` list, and they lack."""
    for logs in _split_by_kind(all_logs):
        for path, entries in _find_absent_entries(arguments, logs, options).items():
            names = format_names([entry.task for entry in entries])
            # Every log is marked, because an amendment can exclude any of them.
            for log in logs if entries else ():
                if log.kind == "Inspect AI log":  # A later submission can supply the logs.
                    log.absent_logs += [build_absent_log(x.task, x.keys) for x in entries]
                else:
                    log.gaps.append(f"the run of {path.name} lacks the files of {names}")
