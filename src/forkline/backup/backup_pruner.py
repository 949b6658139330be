"""Removing the oldest backups of a directory or a bucket."""

import contextlib
import functools
import logging
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from forkline.backup.backup_files import (
    MANIFEST_PATTERN,
    Manifest,
    RunEntry,
    format_id_copy_name,
    list_manifests,
    read_manifest,
    read_manifest_file,
    read_with_retry,
    write_manifest,
)
from forkline.backup.backup_store import BackupStore, open_backup_store
from forkline.backup.manifest_order import describe_missing_content
from forkline.backup.store_errors import MissingFileError, UnreadableFileError
from forkline.errors import ConflictError, CorruptDataError, InvalidRequestError

logger = logging.getLogger(__name__)


def prune_backups(
    location: str | Path, keep_count: int, report_retained: Callable[[str], None] = logger.warning
) -> tuple[int, int]:
    """Keep the newest `keep_count` backups. Returns how many manifests and archives it removed.

    An older manifest stays, reduced to the runs concerned, while it has a result, a roster or
    records that the kept ones lack. `report_retained` receives a message for each such entry.
    After an interruption, the kept backups are whole, and a repetition removes the rest.

    Raises:
        ConflictError: only a backup that would be removed has some run.
        CorruptDataError: a kept manifest is damaged, or any cannot be read. Nothing was removed.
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
        kept_entries: dict[str, list[RunEntry]] = defaultdict(list)  # by run ID, the oldest first
        for manifest in (base, *(read_manifest_file(store, name) for name in kept_names[1:])):
            for run_id, entry in manifest.entries.items():
                kept_entries[run_id].append(entry)
        used_names = {n for items in kept_entries.values() for e in items for n in e.archive_names}
        old_archive_names: set[str] = set()
        unverified_names: set[str] = set()  # they stay, because the next read may succeed
        retained: dict[str, Manifest] = {}  # by name
        for name in old_names:
            try:
                manifest = read_with_retry(functools.partial(read_manifest_file, store, name))
            except (MissingFileError, UnreadableFileError):  # it may name the only copy of a run
                raise
            except CorruptDataError as error:
                report_retained(f"{error}; it restores nothing, so only its archives are kept")
                continue
            for run_id, entry in manifest.entries.items():
                if run_id not in kept_entries:
                    raise ConflictError(
                        f"run {run_id!r} is in {name}, and in none of the newest {keep_count} "
                        "backups; restore or delete it, and back up again"
                    )
                old_archive_names.update(entry.archive_names)
                subject = _describe_only_copy(store, entry, kept_entries[run_id], unverified_names)
                if subject:
                    reduced = retained.setdefault(name, Manifest({}, {}, manifest.format_version))
                    reduced.entries[run_id] = entry
                    used_names.update(entry.archive_names)
                    report_retained(
                        f"{store.locate_file(name)} keeps run {run_id}, because the later backups "
                        f"lack {subject} of it"
                    )
        if read_manifest_file(store, kept_names[0]).parent:
            write_manifest(store, kept_names[0], base, is_new=False)
        for name in sorted(unused_names := old_archive_names - used_names - unverified_names):
            store.remove_file(name)
        for name in sorted(old_archive_names - used_names):
            store.remove_file(format_id_copy_name(name))
        for name in reversed(old_names):  # so no manifest is left whose parent is reduced
            if name in retained:
                write_manifest(store, name, retained[name], is_new=False)
            else:
                store.remove_file(name)
    return len(old_names) - len(retained), len(unused_names)


def _describe_only_copy(
    store: BackupStore, entry: RunEntry, kept_entries: list[RunEntry], unverified_names: set[str]
) -> str | None:
    """Return what no kept entry has of `entry`, unless one of them is its run's deletion."""
    live_entries = [kept for kept in kept_entries if kept.state != "deleted"]
    deleted_created_at = {kept.run.created_at for kept in kept_entries if kept.state == "deleted"}
    if entry.state == "deleted" or entry.run.created_at in deleted_created_at:
        return None
    subject: str | None = "a verified copy"
    for kept in reversed(live_entries):
        with contextlib.suppress(CorruptDataError):
            if (subject := describe_missing_content(store, kept, entry, unverified_names)) is None:
                break
    return subject
