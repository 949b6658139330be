"""An empty hidden file beside logs, which says that their run has their tests by name.

A report cannot set the label that says so with a submit token, or during an outage. Without either,
`runs submit` would identify the same samples by content, and the run would count each twice.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import xxhash


def _format_marker_name(run_id: str) -> str:
    return ".forkline-live-" + xxhash.xxh3_64_hexdigest(run_id.encode(errors="replace"))


def write_report_marker(log_location: str, run_id: str) -> bool:
    """Create the marker of `run_id` beside the log at a path or URL. Return whether it exists."""
    import fsspec  # type: ignore[import-untyped]  # Inspect AI writes its logs through it.

    with contextlib.suppress(Exception):  # Each file system has its own errors.
        file_system, path = fsspec.core.url_to_fs(log_location)
        file_system.touch(f"{path.rpartition('/')[0]}/{_format_marker_name(run_id)}")
        return True
    return False


def has_report_marker(paths: Iterable[str | Path], run_id: str) -> bool:
    """Return whether the marker of `run_id` is below or beside one of `paths`."""
    name = _format_marker_name(run_id)
    return any(
        any(path.rglob(name)) if path.is_dir() else (path.parent / name).exists()
        for path in map(Path, paths)
    )
