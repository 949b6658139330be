"""Local copies of the logs that Inspect AI writes to a URL."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

import fsspec  # type: ignore[import-untyped]  # Inspect AI writes its logs through it.

from forkline.importers.inspect.manifests import EVAL_SET_NAME, read_manifest
from forkline.importers.model.imported_log import ManifestEntry


def download_eval_set(log_directory: str) -> list[ManifestEntry]:
    """Return the tasks in the manifest of `log_directory`, which is a path or a URL."""
    if "://" not in log_directory:
        return read_manifest(Path(log_directory, EVAL_SET_NAME))
    file_system, remote_directory = fsspec.core.url_to_fs(log_directory)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, EVAL_SET_NAME)
        path.write_bytes(file_system.cat_file(f"{remote_directory.rstrip('/')}/{EVAL_SET_NAME}"))
        return read_manifest(path)


@contextlib.contextmanager
def download_log(location: str, task_id: str) -> Iterator[Path]:
    """Yield a local path of the log at `location`, beside the manifest of its eval set."""
    if "://" not in location:
        yield Path(location)
        return
    file_system, remote_path = fsspec.core.url_to_fs(location)
    remote_directory, _, name = remote_path.rpartition("/")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, name)
        file_system.get_file(remote_path, str(path))
        # S3 answers 403 for an absent key if the credentials may not list the bucket.
        with contextlib.suppress(FileNotFoundError, PermissionError):
            manifest = file_system.cat_file(f"{remote_directory}/{EVAL_SET_NAME}")
            # Any manifest applies to a directory's only log, so one of other tasks is left out.
            if task_id.encode() in manifest:
                path.with_name(EVAL_SET_NAME).write_bytes(manifest)
        yield path
