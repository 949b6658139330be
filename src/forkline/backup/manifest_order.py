"""Whether a manifest has the newest state of every run that the earlier ones name.

A cluster never forgets a run ID, a record, a seal or a deletion, and only a client's request
removes a pin or a label. A manifest that lacks one of those is from another cluster, or from an
earlier state of this one.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from forkline.backup.backup_files import (
    RunEntry,
    format_archive_name,
    read_id_copy,
    read_manifest_file,
    read_saved_ids,
    read_with_retry,
)
from forkline.backup.backup_store import BackupStore
from forkline.backup.store_errors import UnreadableFileError
from forkline.backup_schema import EditVersions, RunVersions
from forkline.errors import CorruptDataError


class Regression(NamedTuple):
    reason: str
    earlier_entry: RunEntry | None  # None if no backup has saved the run


def find_regressions(
    store: BackupStore,
    entries: dict[str, RunEntry],
    earlier_names: list[str],
    *,
    run_ids: Collection[str] | None = None,
    is_restored_copy: bool = False,
    read_versions: Callable[[str], RunVersions] | None = None,
    was_put_back: Callable[[str, RunEntry], bool] = lambda name, entry: False,
    read_errors: list[CorruptDataError] | None = None,
) -> dict[str, Regression]:
    """Return the runs of which `entries` lack something that an earlier manifest has.

    Args:
        run_ids: The runs to compare. The default is all that the last backup names.
        is_restored_copy: Whether `entries` are from a restored copy that is not promoted.
        read_versions: Returns the versions of a deleted run, which its entry lacks.
        was_put_back: Returns whether the cluster of an entry has since returned to a state from
            before the named manifest. It is called only if the versions cannot show an edit.
        read_errors: Receives the error of each earlier manifest that could not be compared.
    """
    regressions = {}
    for name, run_id, earlier in _iterate_last_entries(store, earlier_names, run_ids, read_errors):
        if run_id in regressions:
            continue
        entry, was_pinned = entries.get(run_id), earlier and earlier.run.is_pinned
        if read_versions and was_pinned and entry and entry.state == "deleted":
            entry = replace(entry, versions=read_versions(run_id))
        is_other_history = functools.partial(was_put_back, name)
        if problem := _describe_regression(
            store, entry, earlier, is_restored_copy, is_other_history
        ):
            reason = (
                f"{problem.format(manifest=name)}; if that is lost, or this is another "
                "cluster, back up into a new directory"
            )
            regressions[run_id] = Regression(reason, earlier)
    return regressions


def mark_shared_runs(
    store: BackupStore,
    entries: dict[str, RunEntry],
    earlier_names: list[str],
    read_errors: list[CorruptDataError],
) -> None:
    """Set `is_shared` in the `entries` of a restored copy that is not promoted."""
    for _, run_id, earlier in _iterate_last_entries(
        store, earlier_names, list(entries), read_errors
    ):
        if earlier and (earlier.is_shared or earlier.cluster_id != entries[run_id].cluster_id):
            entries[run_id] = replace(entries[run_id], is_shared=True)


def describe_missing_content(
    store: BackupStore, entry: RunEntry, earlier: RunEntry, skipped_names: set[str]
) -> str | None:
    """Return which result, roster or records of `earlier` the `entry` of the same run lacks.

    A missing or damaged archive of `earlier` is not compared, and is added to `skipped_names`.

    Raises:
        CorruptDataError: an archive of `entry` that must contain one of `earlier` is damaged.
        UnreadableFileError: an archive of either cannot be read, which may pass.
    """
    if earlier.result not in (None, entry.result):
        return "the sealed result"
    run_id = entry.run.run_id
    for digest, earlier_digest, subject in _pair_record_digests(entry, earlier):
        earlier_ids: set[str] = set()
        try:
            earlier_ids = read_saved_ids(store, run_id, earlier_digest)
        except UnreadableFileError:
            raise
        except CorruptDataError:
            skipped_names.add(format_archive_name(run_id, earlier_digest))
            read_saved_ids(store, run_id, digest)  # raises unless the successor is intact
        if earlier_ids and (lost_ids := earlier_ids - read_saved_ids(store, run_id, digest)):
            return f"{len(lost_ids)} {subject}"
    if earlier.roster and not (
        entry.roster and entry.run.roster_digest == earlier.run.roster_digest
    ):
        return "the roster"
    return None


def _pair_record_digests(
    entry: RunEntry, earlier: RunEntry
) -> Iterator[tuple[str | None, str, str]]:
    """Yield the digests of `entry` and `earlier`, and their subject, for each changed archive."""
    for digest, earlier_digest, subject in (
        (entry.records_digest, earlier.records_digest, "records"),
        (entry.late_records_digest, earlier.late_records_digest, "late records"),
    ):
        if earlier_digest and digest != earlier_digest:
            yield digest, earlier_digest, subject


def _iterate_last_entries(
    store: BackupStore,
    names: list[str],
    run_ids: Collection[str] | None,
    read_errors: list[CorruptDataError] | None,
) -> Iterator[tuple[str, str, RunEntry | None]]:
    """Yield the newest entry of each run, with the name of its manifest.

    Without `run_ids`, the runs are those that the last non-empty backup names. An entry of format 1
    was compared with no earlier one, so those follow it.
    """
    pending_names = dict.fromkeys(run_ids or (), names[-1] if names else "")  # by run ID
    # A manifest that records a run's failure can repeat an entry of one that is pruned by now.
    repeated_entries: dict[str, RunEntry] = {}
    listed_ids: set[str] = set()
    is_list_complete = run_ids is not None
    for name in reversed(names):
        if is_list_complete and not pending_names:
            return
        try:
            manifest = read_with_retry(functools.partial(read_manifest_file, store, name))
        except CorruptDataError as error:
            if read_errors is not None:
                read_errors.append(error)
            continue
        entries, failures, format_version, parent, _ = manifest
        if not is_list_complete:
            new_ids = [run_id for run_id in (*entries, *failures) if run_id not in listed_ids]
            pending_names |= dict.fromkeys(new_ids, name)
            listed_ids.update(new_ids)
            is_list_complete = bool(listed_ids) and parent is None
        for run_id in [run_id for run_id in entries if run_id in pending_names]:
            if run_id in failures and run_id not in repeated_entries:
                repeated_entries[run_id], pending_names[run_id] = entries[run_id], name
            elif run_id not in failures:
                if repeated_entries.setdefault(run_id, entries[run_id]) != entries[run_id]:
                    yield pending_names[run_id], run_id, repeated_entries[run_id]
                del repeated_entries[run_id]
                if format_version > 1:
                    del pending_names[run_id]
                yield name, run_id, entries[run_id]
    for run_id, name in pending_names.items():
        yield name, run_id, repeated_entries.get(run_id)


def _describe_regression(
    store: BackupStore,
    entry: RunEntry | None,
    earlier: RunEntry | None,
    is_restored_copy: bool,
    was_put_back: Callable[[RunEntry], bool],
) -> str | None:
    if entry is None:
        return "the cluster did not list it, although {manifest} names it"
    if earlier is None or earlier.state == entry.state == "deleted":
        return None
    if earlier.state == "deleted":
        return "it exists, although {manifest} has its deletion"
    # An entry of a format before 5 does not name its cluster.
    is_same_cluster = (
        earlier.cluster_id == entry.cluster_id if earlier.cluster_id else not is_restored_copy
    )

    def is_same_history() -> bool:
        """Return False if the cluster is known to lack a part of the history of `earlier`."""
        return not (is_same_cluster and was_put_back(earlier))

    if entry.state == "deleted":
        if entry.cluster_id and entry.run.created_at != earlier.run.created_at:
            return "the cluster has deleted another run with its ID than {manifest} has"
        versions = entry.versions
        if (
            versions
            and versions.has_expired
            and not _has_unpin(versions, earlier, is_same_cluster, is_same_history)
        ):
            return (
                "retention has deleted it, although {manifest} has its pin; restore it from that "
                "manifest into another cluster"
            )
        losses = [_Loss("the content", is_confirmed=True)]
    else:
        losses = list(_iterate_losses(store, entry, earlier, is_same_cluster, is_same_history))
    for subject, is_confirmed in losses:
        if not is_confirmed:
            return f"it lacks {subject} that {{manifest}} has"
        # Its original may still have the run.
        if is_restored_copy and (earlier.is_shared or not is_same_cluster):
            return (
                f"this restored copy has removed {subject} that {{manifest}} has, which counts "
                "only after `forkline cluster promote`"
            )
    return None


class _Loss(NamedTuple):
    subject: str
    is_confirmed: bool  # whether a request to the cluster of the later entry has caused it


def _iterate_losses(
    store: BackupStore,
    entry: RunEntry,
    earlier: RunEntry,
    is_same_cluster: bool,
    is_same_history: Callable[[], bool],
) -> Iterator[_Loss]:
    """Yield what `entry` lacks of `earlier`. Neither is a deletion."""
    subject, has_accepted_loss = None, _has_accepted_loss(entry, earlier, is_same_cluster)
    for _ in range(2):  # a failed read can be transient. A restore reports lasting damage
        skipped_names: set[str] = set()
        with contextlib.suppress(CorruptDataError):
            subject = describe_missing_content(store, entry, earlier, skipped_names)
            if subject or not skipped_names:
                break
    else:
        subject = _describe_missing_ids(store, entry, earlier)
        subject = subject or _describe_missing_count(store, entry, earlier)
    if subject and (entry.versions or subject != "the roster"):
        has_result = earlier.result in (None, entry.result)
        yield _Loss(subject, has_result and has_accepted_loss)
    if (versions := entry.versions) is None:
        return
    if earlier.run.is_pinned and not entry.run.is_pinned:
        is_given_up = entry.run.may_lack_pin and not versions.has_unaccepted_loss
        has_unpin = _has_unpin(versions, earlier, is_same_cluster, is_same_history)
        yield _Loss("the pin", has_unpin or is_given_up)
    if not earlier.run.labels.items() <= entry.run.labels.items():
        is_edited = any(
            _has_later_label_edit(later, base, is_same_history)
            if base
            else later.label_edit_count and is_same_history()
            for later, base in _iterate_version_pairs(versions, earlier, is_same_cluster)
        )
        yield _Loss("labels", is_edited or has_accepted_loss)


def _describe_missing_ids(store: BackupStore, entry: RunEntry, earlier: RunEntry) -> str | None:
    """Compare the records by the copies of the IDs of `earlier`, whose archives are unreadable.

    An unreadable archive of `entry` allows no comparison, so it counts as a loss.
    """
    run_id = entry.run.run_id
    for digest, earlier_digest, subject in _pair_record_digests(entry, earlier):
        with contextlib.suppress(CorruptDataError):
            try:
                saved_ids = read_saved_ids(store, run_id, digest)
            except UnreadableFileError:
                return f"a readable archive of the {subject}"
            earlier_ids = read_with_retry(
                functools.partial(read_id_copy, store, run_id, earlier_digest)
            )
            if lost_ids := earlier_ids - saved_ids:
                return f"{len(lost_ids)} {subject}"
    return None


def _describe_missing_count(store: BackupStore, entry: RunEntry, earlier: RunEntry) -> str | None:
    """The archive of an open run has at least the `received_count` of its entry."""
    if earlier.state == "open" and earlier.run.received_count:
        with contextlib.suppress(CorruptDataError):
            saved_ids = read_saved_ids(store, entry.run.run_id, entry.records_digest)
            if (lost_count := earlier.run.received_count - len(saved_ids)) > 0:
                return f"at least {lost_count} records"
    return None


def _has_later_label_edit(
    later: EditVersions, base: EditVersions, is_same_history: Callable[[], bool]
) -> bool:
    """After a return to older disks, other edits can exceed the `label_version` of `base`."""
    if later.label_version <= base.label_version:
        return False
    new_count, keys = later.label_edit_count - base.label_edit_count, later.label_edit_keys
    if not base.label_edit_keys:
        return True
    if new_count >= len(keys) > 0:  # the log is too short to have the last edit of `base`
        return is_same_history()
    return new_count > 0 and keys[-1 - new_count :][:1] == base.label_edit_keys[-1:]


def _has_unpin(
    versions: RunVersions,
    earlier: RunEntry,
    is_same_cluster: bool,
    is_same_history: Callable[[], bool],
) -> bool:
    """A restore sets `pin_version` to 0 or 1."""
    pairs = _iterate_version_pairs(versions, earlier, is_same_cluster)
    has_unpin = any(later.pin_version > (base.pin_version if base else 1) for later, base in pairs)
    # Without versions, `earlier` does not show whether the unpin precedes its pin.
    return has_unpin and (
        earlier.versions is not None or not earlier.run.is_pinned or is_same_history()
    )


def _iterate_version_pairs(
    versions: RunVersions, earlier: RunEntry, is_same_cluster: bool
) -> Iterator[tuple[EditVersions, EditVersions | None]]:
    """Yield the versions of each cluster that can have edited the run since `earlier`.

    Each has those of `earlier` with it, or None: versions are comparable only within one cluster.
    """
    yield versions, earlier.versions if is_same_cluster else None
    for cluster_id, original in versions.original_versions.items():
        if earlier.cluster_id in ("", cluster_id):
            yield original, earlier.versions


def _has_accepted_loss(entry: RunEntry, earlier: RunEntry, is_same_cluster: bool) -> bool:
    """Return whether the cluster of `entry` has given up a disk of the run since `earlier`."""
    has_new_names = bool(set(entry.run.lost_disks) - set(earlier.run.lost_disks))
    if (versions := entry.versions) is None:
        return has_new_names
    earlier_epochs: Mapping[str, float] = {}
    if is_same_cluster:
        unknown_epochs = dict.fromkeys(earlier.run.lost_disks, math.inf)
        earlier_epochs = earlier.versions.loss_epochs if earlier.versions else unknown_epochs
    if any(epoch > earlier_epochs.get(name, 0) for name, epoch in versions.loss_epochs.items()):
        return True
    # A forced recovery of the metadata marks the disks that it gives up with no epoch.
    return is_same_cluster and has_new_names and not versions.has_unaccepted_loss
