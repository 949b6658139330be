"""The files that a directory argument stands for."""

import gzip
import os
import re
from collections.abc import Iterator
from pathlib import Path

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.importers.agents.harnesses import find_job_reader, list_json_keys
from forkline.importers.file_reader import is_inspect_json
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import format_names
from forkline.records.record_files import CHUNK_SIZE

# A spreadsheet is listed so that it is refused, and not silently left out.
DATA_SUFFIXES = (
    *(".json", ".jsonl", ".ndjson", ".archive", ".eval"),
    *(".csv", ".tsv", ".parquet", ".xlsx", ".ods"),
)
_JOB_FILE_NAMES = "result.json", "results.json"
_DATE = r"\d{4}-\d\d-\d\dT"
# What Inspect AI and lm-evaluation-harness name their logs, and the files beside them.
_LOG_NAME = re.compile(rf"(.*\.eval|{_DATE}.*\.json|samples_.*\.jsonl)(\.gz)?")
_SIDECAR_NAME = re.compile(rf"(logs|listing|eval-set|results.*|.*_{_DATE}.*)\.json(\.gz)?")


def _is_harness_result(path: Path) -> bool:
    if path.suffix != ".json" or not path.is_file():
        return False
    with path.open("rb") as file:
        return find_job_reader(list_json_keys(file.read(CHUNK_SIZE))) is not None


def _iterate_data_files(directory: Path) -> Iterator[Path]:
    """Yield the files below `directory` that an importer may read.

    Of an agent harness's job directory, yield only the results. The rest are its trials and
    artifacts.
    """
    if any(_is_harness_result(directory / name) for name in _JOB_FILE_NAMES):
        yield from filter(_is_harness_result, sorted(directory.glob("[!.]*")))
        return
    for name in sorted(os.listdir(directory)):
        path = directory / name
        if name.startswith((".", "~$")):  # checkpoints, buffers and lock files
            continue
        if path.is_dir():
            yield from _iterate_data_files(path)
        elif name.lower().removesuffix(".gz").endswith(DATA_SUFFIXES):
            yield path


def is_log(path: Path) -> bool:
    """Return whether `path` is named as a log, or is a log that was renamed like another file."""
    if _LOG_NAME.fullmatch(path.name):
        return True
    if not _SIDECAR_NAME.fullmatch(path.name):
        return False
    with (
        name_file_in_errors(str(path)),
        gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file,
    ):
        return is_inspect_json(file.read(CHUNK_SIZE))


def list_sidecar_files(directory: Path) -> list[Path]:
    """Return the files below `directory` that are named like those beside a log."""
    paths = _iterate_data_files(directory)
    return [path for path in paths if _SIDECAR_NAME.fullmatch(path.name) and not is_log(path)]


def list_siblings(directory: Path) -> tuple[list[Path], list[Path]]:
    """Return the logs in `directory` itself, and the files that are named like those beside one."""
    paths = sorted(path for path in directory.glob("[!.]*") if path.is_file())
    logs = list(filter(is_log, paths))
    return logs, [path for path in paths if _SIDECAR_NAME.fullmatch(path.name) and path not in logs]


def expand_directory(path: str | Path) -> list[str | Path]:
    """Return the logs, or else the tables and record files, below `path`; or the file `path`."""
    if path == "":  # `Path` would take it for the working directory
        raise InvalidRequestError("a path must not be empty, got ''")
    if str(path) == "-" or not Path(path).is_dir():
        return [path]
    paths = list(_iterate_data_files(Path(path)))
    if not paths:
        raise InvalidRecordError(
            f"{path}: the directory has no file with the suffix {', '.join(DATA_SUFFIXES)}"
        )
    logs = [item for item in paths if is_log(item)]
    others = [
        item
        for item in paths
        if not (_LOG_NAME.fullmatch(item.name) or _SIDECAR_NAME.fullmatch(item.name))
        or _is_harness_result(item)
    ]
    if logs and others:
        raise InvalidRecordError(
            f"{path}: the directory has eval logs and also {format_names(others)}, which may hold "
            "other scores or the same ones; pass the files to pool"
        )
    return [*(logs or paths)]
