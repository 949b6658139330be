"""The files that a directory argument stands for."""

import gzip
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.importers.agents.harnesses import find_job_reader, list_json_keys
from forkline.importers.file_reader import is_inspect_json, is_results_json
from forkline.importers.inspect.manifests import is_manifest
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import format_names
from forkline.records.record_files import CHUNK_SIZE

# A spreadsheet is listed so that it is refused, and not silently left out.
DATA_SUFFIXES = (
    *(".json", ".jsonl", ".ndjson", ".archive", ".eval"),
    *(".csv", ".tsv", ".parquet", ".xlsx", ".ods"),
)
_JOB_FILE_NAMES = "result.json", "results.json", "result.json.gz", "results.json.gz"
_JOB_SETTINGS_NAMES = "config.json", "lock.json", "run_metadata.json"  # beside a job's results
_DATE = r"\d{4}-\d\d-\d\dT"
# What Inspect AI and lm-evaluation-harness name their logs, and the files beside them.
_LOG_NAME = re.compile(rf"(.*\.eval|{_DATE}.*\.json|samples_.*\.jsonl)(\.gz)?")
_SIDECAR_NAME = re.compile(rf"(logs|listing|eval-set|results.*|.*_{_DATE}.*)\.json(\.gz)?")


def _read_head(path: Path) -> bytes:
    with (
        name_file_in_errors(str(path)),
        gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file,
    ):
        return file.read(CHUNK_SIZE)


def _is_harness_result(path: Path) -> bool:
    is_json = path.name.removesuffix(".gz").endswith((".json", ".jsonl")) and path.is_file()
    return is_json and find_job_reader(list_json_keys(_read_head(path))) is not None


def _list_entries(directory: Path) -> list[Path]:
    """Return the subdirectories, and the files with a known suffix."""
    names = sorted(os.listdir(directory))
    # Those are checkpoints, buffers and lock files.
    paths = [directory / name for name in names if not name.startswith((".", "~$"))]
    return [
        path
        for path in paths
        if path.is_dir() or path.name.lower().removesuffix(".gz").endswith(DATA_SUFFIXES)
    ]


def _is_job_directory(directory: Path) -> bool:
    return any(_is_harness_result(directory / name) for name in _JOB_FILE_NAMES)


def _iterate_job_results(directory: Path) -> Iterator[Path]:
    """Yield the harnesses' results in and below a job's directory, but not below a trial's."""
    for path in _list_entries(directory):
        if not path.is_dir():
            yield from filter(_is_harness_result, [path])
        elif _is_job_directory(path) or not any((path / x).exists() for x in _JOB_FILE_NAMES):
            yield from _iterate_job_results(path)


def _iterate_data_files(
    directory: Path, on_notice: Callable[[str], object] = lambda notice: None
) -> Iterator[Path]:
    """Yield the files below `directory` that an importer may read.

    Of an agent harness's job directory, yield only the results. The rest are its trials and
    artifacts.
    """
    is_job = _is_job_directory(directory)
    results = list(_iterate_job_results(directory)) if is_job else []
    yield from results
    for path in _list_entries(directory):
        if not is_job:
            yield from _iterate_data_files(path, on_notice) if path.is_dir() else [path]
        elif not (path.is_dir() or path in results or path.name in _JOB_SETTINGS_NAMES):
            on_notice(f"{path} is left out: it is beside a harness's results, and is none of them")


def _is_sidecar(path: Path) -> bool:
    """Return whether `path` describes logs, and so has no scores of its own to pool."""
    if not _SIDECAR_NAME.fullmatch(path.name):
        return False
    head = _read_head(path)
    if is_manifest(path):  # It lists tasks, or nothing.
        return b'"task_id"' in head or b'"tasks"' in head or not list_json_keys(head)
    return is_results_json(head)


def is_log(path: Path) -> bool:
    """Return whether `path` is named as a log, or is a log that was renamed like another file."""
    if _LOG_NAME.fullmatch(path.name):
        return True
    return bool(_SIDECAR_NAME.fullmatch(path.name)) and is_inspect_json(_read_head(path))


def list_sidecar_files(directory: Path) -> list[Path]:
    """Return the files below `directory` that are named like those beside a log."""
    paths = _iterate_data_files(directory)
    return [path for path in paths if _SIDECAR_NAME.fullmatch(path.name) and not is_log(path)]


def list_siblings(directory: Path) -> tuple[list[Path], list[Path]]:
    """Return the logs in `directory` itself, and the files that are named like those beside one."""
    paths = sorted(path for path in directory.glob("[!.]*") if path.is_file())
    logs = list(filter(is_log, paths))
    return logs, [path for path in paths if _SIDECAR_NAME.fullmatch(path.name) and path not in logs]


def expand_directory(
    path: str | Path, on_notice: Callable[[str], object] = lambda notice: None
) -> list[str | Path]:
    """Return the logs, or else the tables and record files, below `path`; or the file `path`."""
    if path == "":  # `Path` would take it for the working directory
        raise InvalidRequestError("a path must not be empty, got ''")
    if str(path) == "-" or not Path(path).is_dir():
        return [path]
    paths = list(_iterate_data_files(Path(path), on_notice))
    if not paths:
        raise InvalidRecordError(
            f"{path}: the directory has no file with the suffix {', '.join(DATA_SUFFIXES)}"
        )
    logs = [item for item in paths if is_log(item)]
    log_paths = set(logs)
    others = [
        item
        for item in (paths if logs else ())
        if (item.suffix == ".json" and _is_harness_result(item))
        or not (item in log_paths or _is_sidecar(item))
    ]
    if logs and others:
        raise InvalidRecordError(
            f"{path}: the directory has eval logs and also {format_names(others)}, which may hold "
            "other scores or the same ones; pass the files to pool"
        )
    return [*(logs or paths)]
