"""Removing the oldest backups of a directory or a bucket."""

import contextlib
from pathlib import Path

from forkline.backup.backup_files import (
    MANIFEST_PATTERN,
    list_manifests,
    read_manifest,
    read_manifest_file,
    write_manifest,
)
from forkline.backup.backup_store import open_backup_store
from forkline.errors import ConflictError, CorruptDataError, InvalidRequestError


def prune_backups(location: str | Path, keep_count: int) -> tuple[int, int]:
    """Keep the newest `keep_count` backups. Returns how many manifests and archives it removed.

    After an interruption, the kept backups are whole, and a repetition removes the rest.

    Raises:
        ConflictError: only a backup that would be removed has some run.
        CorruptDataError: a kept backup is damaged. Nothing was removed.
    """
    store = open_backup_store(location)
    if not list_manifests(store):
        raise InvalidRequestError(f"{location} has no file named {MANIFEST_PATTERN}")
    with store.lock():
        names = list_manifests(store)
        old_names, kept_names = names[:-keep_count], names[-keep_count:]
        if not old_names:
            return 0, 0
        base = read_manifest(store, kept_names[0])
        kept = [base, *(read_manifest_file(store, name) for name in kept_names[1:])]
        kept_ids = {run_id for manifest in kept for run_id in manifest.entries}
        used_names = {n for m in kept for entry in m.entries.values() for n in entry.archive_names}
        unused_names: set[str] = set()
        for name in old_names:
            entries = {}
            with contextlib.suppress(CorruptDataError):  # it restores nothing; its archives stay
                entries = read_manifest_file(store, name).entries
            for run_id, entry in entries.items():
                if run_id not in kept_ids:
                    raise ConflictError(
                        f"run {run_id!r} is in {name}, and in none of the newest {keep_count} "
                        "backups; restore or delete it, and back up again"
                    )
                unused_names.update(set(entry.archive_names) - used_names)
        if read_manifest_file(store, kept_names[0]).parent:
            write_manifest(store, kept_names[0], base, is_new=False)
        for name in (*sorted(unused_names), *reversed(old_names)):
            store.remove_file(name)
    return len(old_names), len(unused_names)
