"""The files that a directory argument stands for."""

import contextlib
import os
import re
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.importers.agents.harnesses import find_job_reader
from forkline.importers.file_reader import JSON_SUFFIXES
from forkline.importers.inspect.manifests import is_manifest
from forkline.importers.json_formats import (
    is_inspect_log,
    is_results_file,
    is_samples_file,
    read_json_head,
)
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import format_names
from forkline.records.record_files import CHUNK_SIZE

# A spreadsheet is listed so that it is refused, and not silently left out.
DATA_SUFFIXES = (
    *(".json", ".jsonl", ".ndjson", ".archive", ".eval"),
    *(".csv", ".tsv", ".parquet", ".xlsx", ".ods"),
)
_UNREADABLE_SUFFIXES = (
    *(".bz2", ".xz", ".lzma", ".zst", ".zstd", ".lz4", ".br", ".zip", ".7z", ".tar", ".tgz"),
    *(".xls", ".feather", ".arrow"),
)
_GZIP_WBITS = 16 + zlib.MAX_WBITS
_JOB_FILE_NAMES = "result.json", "results.json", "result.json.gz", "results.json.gz"
_JOB_SETTINGS_NAMES = "config.json", "lock.json", "run_metadata.json"  # beside a job's results
_DATE = r"\d{4}-\d\d-\d\dT"
# What Inspect AI and lm-evaluation-harness name their logs, and the files beside them.
_LOG_NAME = re.compile(rf"(.*\.eval|{_DATE}.*\.json|samples_.*\.jsonl)(\.gz)?")
_SIDECAR_NAME = re.compile(rf"(logs|listing|eval-set|results.*|.*_{_DATE}.*)\.json(\.gz)?")


def _iterate_chunks(path: Path) -> Iterator[bytes]:
    """Yield the content of a file, or the readable part of a damaged one."""
    with name_file_in_errors(str(path)), path.open("rb") as file, contextlib.suppress(zlib.error):
        chunks = iter(lambda: file.read(CHUNK_SIZE), b"")
        if path.suffix != ".gz":
            yield from chunks
            return
        decompressor = zlib.decompressobj(_GZIP_WBITS)
        for chunk in chunks:
            while chunk and not decompressor.eof:
                yield decompressor.decompress(chunk, CHUNK_SIZE)
                chunk = decompressor.unconsumed_tail


def _list_keys(path: Path) -> set[bytes]:
    """Return the keys at the start of a JSON file, and none for any other path."""
    if not (path.name.removesuffix(".gz").endswith(JSON_SUFFIXES) and path.is_file()):
        return set()
    return read_json_head(_iterate_chunks(path))[1]


def _is_harness_result(path: Path) -> bool:
    return find_job_reader(_list_keys(path)) is not None


def _list_entries(directory: Path, on_notice: Callable[[str], object]) -> list[Path]:
    """Return the subdirectories, and the files with a known suffix."""
    entries = []
    for name in sorted(os.listdir(directory)):
        if name.startswith((".", "~$")):  # checkpoints, buffers and lock files
            continue
        path, plain_name = directory / name, name.lower().removesuffix(".gz")
        if path.is_dir() or plain_name.endswith(DATA_SUFFIXES):
            entries.append(path)
        elif plain_name.endswith(_UNREADABLE_SUFFIXES):
            on_notice(f"{path} is left out: if it has scores, unpack it or convert it to CSV")
    return entries


def _is_job_directory(directory: Path) -> bool:
    return any(_is_harness_result(directory / name) for name in _JOB_FILE_NAMES)


def _is_trial_directory(directory: Path) -> bool:
    """Return whether `directory` is that of a trial of Harbor or Terminal-Bench."""
    names = *_JOB_FILE_NAMES, "config.json"  # An unfinished trial has only its settings.
    has_trial_name = any(b"trial_name" in _list_keys(directory / name) for name in names)
    return has_trial_name and not _is_job_directory(directory)


def _iterate_job_files(directory: Path, on_notice: Callable[[str], object]) -> Iterator[Path]:
    """Yield the data files in and below a job's directory, but none of a trial."""
    for path in _list_entries(directory, on_notice):
        if not path.is_dir():
            yield path
        elif not _is_trial_directory(path):
            yield from _iterate_job_files(path, on_notice)


def _iterate_data_files(
    directory: Path, on_notice: Callable[[str], object] = lambda notice: None
) -> Iterator[Path]:
    """Yield the files below `directory` that an importer may read.

    Of an agent harness's job directory, yield only the results. The rest are its trials and
    artifacts.
    """
    if not _is_job_directory(directory):
        for path in _list_entries(directory, on_notice):
            yield from _iterate_data_files(path, on_notice) if path.is_dir() else [path]
        return
    other_paths = []
    for path in _iterate_job_files(directory, on_notice):
        if _is_harness_result(path):
            yield path
        elif path.name in _JOB_SETTINGS_NAMES:
            continue
        elif path.parent == directory:
            on_notice(f"{path} is left out: it is beside a harness's results, and is none of them")
        else:
            other_paths.append(str(path.relative_to(directory)))
    if other_paths:  # There may be thousands of artifacts.
        on_notice(
            f"{directory}: these files below a harness's results are none of them, and are left "
            f"out: {format_names(other_paths)}"
        )


def _is_sidecar(path: Path) -> bool:
    """Return whether `path` describes logs, and so has no scores of its own to pool."""
    if not _SIDECAR_NAME.fullmatch(path.name):
        return False
    if find_job_reader(keys := _list_keys(path)):
        return False
    if is_manifest(path):  # It lists tasks, or nothing.
        return not keys or any(key.lstrip(b".") in (b"task_id", b"tasks") for key in keys)
    return is_results_file(keys)


def _has_log_content(path: Path) -> bool:
    return is_inspect_log(keys := _list_keys(path)) or is_samples_file(keys)


def is_log(path: Path) -> bool:
    """Return whether `path` is named as a log or as a file beside one, and has no other format."""
    if _LOG_NAME.fullmatch(path.name):  # An empty or damaged log has no format.
        return _has_log_content(path) or not _list_keys(path)
    return bool(_SIDECAR_NAME.fullmatch(path.name)) and is_inspect_log(_list_keys(path))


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
    log_paths = set(filter(is_log, paths))
    logs = [x for x in paths if x in log_paths or _has_log_content(x)] if log_paths else []
    log_paths.update(logs)
    others = [item for item in paths if logs and not (item in log_paths or _is_sidecar(item))]
    if logs and others:
        raise InvalidRecordError(
            f"{path}: the directory has eval logs and also {format_names(others)}, which may hold "
            "other scores or the same ones; pass the files to pool"
        )
    return [*(logs or paths)]
