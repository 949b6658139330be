"""Access to the files of a backup directory by their paths."""

from pathlib import Path

from forkline.backup import backup_files
from forkline.backup.backup_store import DirectoryStore


def read_manifest(path: Path) -> backup_files.Manifest:
    return backup_files.read_manifest(DirectoryStore(path.parent), path.name)


def get_archive_path(directory: Path, run_id: str, digest: str) -> Path:
    return directory / backup_files.format_archive_name(run_id, digest)
