"""The files in which Inspect AI lists the logs of a directory. Reading them needs no extra."""

import gzip
import json
import os
from pathlib import Path
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.model.imported_log import ManifestEntry, hash_content

EVAL_SET_NAME = "eval-set.json"  # written before the first task starts
_MANIFEST_NAMES = (EVAL_SET_NAME, "logs.json", "listing.json")


class _ListedTask(msgspec.Struct):
    """An `EvalSetTask`, the `EvalSpec` of a log's header, or a `LogOverview`."""

    task_id: str
    model: str
    name: str | None = None
    task: str | None = None
    task_args: dict[str, Any] = {}
    task_args_passed: dict[str, Any] | None = None


def is_manifest(path: Path) -> bool:
    """Return whether `path` is named as a manifest."""
    return path.name.removesuffix(".gz") in _MANIFEST_NAMES


def build_manifest_keys(task_id: str, task: str, arguments: dict[str, Any]) -> tuple[str, str]:
    """Return the `keys` of a `ManifestEntry`. `arguments` are those that the caller passed."""
    return hash_content(task_id)[:16], hash_content([task, arguments])[:16]


def _list_tasks(document: Any, is_eval_set: bool) -> list[tuple[str | None, _ListedTask]]:
    """Return each task, with the path of its log if the manifest has it."""
    if is_eval_set:
        return [(None, msgspec.convert(item, _ListedTask)) for item in document["tasks"]]
    return [
        (name, msgspec.convert(item.get("eval", item), _ListedTask))
        for name, item in document.items()
    ]


def read_manifest(path: Path) -> list[ManifestEntry]:
    """Return the logs that `path` lists, or none if another program wrote it."""
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    is_eval_set = path.name.startswith(EVAL_SET_NAME)
    try:
        tasks = _list_tasks(json.loads(data), is_eval_set)
    except (ValueError, RecursionError, LookupError, TypeError, AttributeError) as error:
        if is_eval_set or b'"task_id"' in data:
            raise InvalidRecordError(f"not a readable manifest of logs: {error!r:.500}") from None
        return []
    # The name of a log ends with its task ID, unless INSPECT_EVAL_LOG_FILE_PATTERN moves it.
    log_names = [
        name
        for name in os.listdir(path.parent)
        if name.removesuffix(".gz").endswith((".eval", ".json")) and not name.startswith(".")
    ]
    entries = []
    for index, (log_path, item) in enumerate(tasks):
        task = item.task or item.name or item.task_id
        arguments = item.task_args if item.task_args_passed is None else item.task_args_passed
        paths = tuple(os.path.join(path.parent, x) for x in log_names if item.task_id in x)
        has_file = bool(paths or (log_path and os.path.isfile(path.parent / log_path)))
        keys: tuple[str, ...] = build_manifest_keys(item.task_id, task, arguments)
        if is_eval_set:
            # Only a task that has started keeps its ID, so the first task's identifies the set.
            # Shards in other directories may have the same tasks and the same `eval_set_id`.
            keys += (hash_content([tasks[0][1].task_id, index, keys[1], item.model])[:16],)
        planned_paths = paths if is_eval_set else None
        entries.append(ManifestEntry(task, item.model, keys, has_file, planned_paths))
    return entries
