"""Whether a manifest has the newest state of every run that the earlier ones name.

A cluster never forgets a run ID, a record, a seal or a deletion. A manifest that does is from
another cluster, or from an earlier state of this one.
"""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from forkline.backup.backup_files import RunEntry, read_manifest, read_saved_ids
from forkline.backup.backup_store import BackupStore
from forkline.errors import CorruptDataError


class Regression(NamedTuple):
    reason: str
    earlier_entry: RunEntry | None  # None if no backup has saved the run


def find_regressions(
    store: BackupStore, entries: dict[str, RunEntry], earlier_names: list[str]
) -> dict[str, Regression]:
    """Return the runs of which `entries` lack something that an earlier manifest has."""
    regressions = {}
    for name, run_id, earlier in _iterate_last_entries(store, earlier_names):
        if run_id in regressions:
            continue
        if problem := _describe_regression(store, entries.get(run_id), earlier):
            reason = (
                f"{problem.format(manifest=name)}; if that is lost, or this is another "
                "cluster, back up into a new directory"
            )
            regressions[run_id] = Regression(reason, earlier)
    return regressions


def _iterate_last_entries(
    store: BackupStore, names: list[str]
) -> Iterator[tuple[str, str, RunEntry | None]]:
    """Yield the newest entry of each run that the last non-empty manifest names, with its name.

    An entry of format 1 was compared with no earlier one, so those follow it.
    """
    pending_names: dict[str, str] = {}  # by run ID
    for name in reversed(names):
        with contextlib.suppress(CorruptDataError):
            entries, failures, format_version, *_ = read_manifest(store, name)
            pending_names = pending_names or dict.fromkeys([*entries, *failures], name)
            for run_id in [run_id for run_id in pending_names if run_id in entries]:
                if format_version > 1:
                    del pending_names[run_id]
                yield name, run_id, entries[run_id]
            if entries and not pending_names:
                return
    yield from ((name, run_id, None) for run_id, name in pending_names.items())


def _describe_regression(
    store: BackupStore, entry: RunEntry | None, earlier: RunEntry | None
) -> str | None:
    if entry is None:
        return "the cluster did not list it, although {manifest} names it"
    if earlier is None or entry.state == "deleted":
        return None
    if earlier.state == "deleted":
        return "it exists, although {manifest} has its deletion"
    if earlier.result not in (None, entry.result):
        return "it lacks the sealed result that {manifest} has"
    if set(entry.run.lost_disks) - set(earlier.run.lost_disks):  # an operator accepted a loss
        return None
    run_id = entry.run.run_id
    for digest, earlier_digest in (
        (entry.records_digest, earlier.records_digest),
        (entry.late_records_digest, earlier.late_records_digest),
    ):
        with contextlib.suppress(CorruptDataError):  # it restores nothing
            if digest != earlier_digest and (
                lost_ids := read_saved_ids(store, run_id, earlier_digest)
                - read_saved_ids(store, run_id, digest)
            ):
                return f"it lacks {len(lost_ids)} records that {{manifest}} has"
    return None
