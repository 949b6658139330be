"""Putting the runs of a manifest into a cluster.

A run ends up as the manifest records it, with any records that it has gained since, or is refused.
"""

import contextlib
import fnmatch
import functools
import hashlib
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from forkline.backup.archive_restorer import restore_archives
from forkline.backup.backup_files import (
    MANIFEST_PATTERN,
    RunEntry,
    get_creation_fields,
    get_manifest_number,
    list_manifests,
    open_archive,
    read_manifest,
    read_manifest_file,
    read_saved_ids,
)
from forkline.backup.backup_store import BackupStore, open_backup_store
from forkline.backup.manifest_order import find_regressions
from forkline.backup.run_tasks import BackupSummary, map_concurrently, record_failure
from forkline.backup.store_errors import UnreadableObjectError
from forkline.backup_schema import (
    EditVersions,
    RestoreCompletion,
    RestoredRunRequest,
    RestoreOwner,
    RunContent,
    RunRestoration,
)
from forkline.client import Client
from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, group_by_size
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    ForklineError,
    InvalidRequestError,
    NotFoundError,
    RunDeletedError,
    RunExistsError,
    RunNotFoundError,
    UnavailableError,
)
from forkline.records.encoding import deduplicate_records, split_records
from forkline.records.formats import archive
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.schema import RunConfig, RunInfo


def restore_backup(
    client: Client, location: str | Path, run_ids: Sequence[str] = ()
) -> BackupSummary:
    """Restore the manifest at `location`, or the newest one there; or only `run_ids` of it.

    One of `run_ids` that is open on both sides gets the union of their records.

    Raises:
        CorruptDataError: a file of the backup is missing or damaged. Nothing was restored.
        InvalidRequestError: the newest of several manifests is incomplete. Nothing was restored.
    """
    parent, _, name = str(location).rpartition("/")
    if Path(location).is_file() or fnmatch.fnmatch(name, MANIFEST_PATTERN):
        store, names = open_backup_store(parent or "."), [name]
    else:
        names = list_manifests(store := open_backup_store(location))
    if not names:
        raise InvalidRequestError(f"{location} has no file named {MANIFEST_PATTERN}")
    *earlier_names, name = names
    manifest_path = store.locate_file(name)
    entries, failures, format_version, *_ = read_manifest(store, name)
    failures = {run_id: reason for run_id, reason in failures.items() if run_id not in entries}
    # Earlier releases recorded no failure for these.
    compared_names = earlier_names
    if format_version >= 5 and get_manifest_number(name) - 1 not in map(get_manifest_number, names):
        compared_names = []  # pruning has left those for records that this one is known to lack
    read_errors: list[CorruptDataError] = []
    regressions = find_regressions(store, entries, compared_names, read_errors=read_errors)
    for error in read_errors if format_version < 5 else ():
        if isinstance(error, UnreadableObjectError):
            raise UnavailableError(
                f"{error}, so {manifest_path} cannot be compared with it; repeat the restore, or "
                "pass the path of a manifest"
            )
    gaps = {run_id: regression.reason for run_id, regression in regressions.items()} | failures
    if run_ids:
        gaps, failures = {run_id: gaps[run_id] for run_id in run_ids if run_id in gaps}, {}
    if earlier_names and gaps:
        run_id, reason = next(iter(gaps.items()))
        raise InvalidRequestError(
            f"the newest manifest {manifest_path} lacks {len(gaps)} runs, such as {run_id!r} "
            f"({reason}); pass the path of that manifest or of an earlier one"
        )
    if absent_ids := [run_id for run_id in run_ids if run_id not in entries]:
        raise NotFoundError(f"{manifest_path} has no run {absent_ids[0]!r}")
    entries = {run_id: entries[run_id] for run_id in run_ids} or entries
    if store.is_local:  # a bucket's files are verified one by one, after their only download
        for _ in map_concurrently(functools.partial(_verify_archives, store), entries.values()):
            pass
    errors: dict[str, ForklineError] = {}
    has_edits = any(
        entry.edit_versions not in (msgspec.UNSET, EditVersions()) for entry in entries.values()
    )
    cluster_id = client.get_cluster_status().cluster_id if has_edits else None

    def try_restore_run(entry: RunEntry) -> str | None:
        with record_failure(client, entry.run.run_id, errors):
            if entry.cluster_id != cluster_id:  # versions are comparable only within one cluster
                entry = replace(entry, versions=None)
            _restore_run(client, store, entry, may_merge=bool(run_ids))
            return entry.state
        return None

    states = filter(None, map_concurrently(try_restore_run, entries.values()))
    return BackupSummary(manifest_path, Counter(states), failures, errors)


def _verify_archives(store: BackupStore, entry: RunEntry) -> None:
    for digest in filter(None, (entry.records_digest, entry.late_records_digest)):
        with open_archive(store, entry.run.run_id, digest):
            pass


def _restore_run(client: Client, store: BackupStore, entry: RunEntry, *, may_merge: bool) -> None:
    run, run_id = entry.run, entry.run.run_id
    try:
        target = client.get_run(run_id)
    except RunNotFoundError:
        target = None
    except RunDeletedError:
        if entry.state == "deleted":
            return
        raise
    if target is None and entry.result and entry.records_digest:
        # Late records follow as in any other restore, so the run needs an owner for them.
        owner = _build_owner(store, entry) if entry.late_records_digest else None
        if restore_archives(client, store, entry, owner):
            if owner:
                _add_content(
                    client, store, entry, client.get_run(run_id), client.get_run_content(run_id)
                )
            return
    if target is None or (target.is_restoring and entry.state != "deleted"):
        request = RestoredRunRequest(roster=entry.roster, **get_creation_fields(run, RunConfig))
        try:
            target = client.begin_restore(run_id, run.created_at, request)
        except RunExistsError:  # a suspended run can have been created with other labels
            if target is None:
                raise
    content = None
    if target.is_restoring:
        if target.created_at != run.created_at:
            raise ConflictError(f"the cluster is restoring another run {run_id!r}")
        content = client.get_run_content(run_id)
        if earlier_entry := _find_suspending_entry(store, entry, content):
            _verify_archives(store, earlier_entry)
            _add_content(client, store, earlier_entry, target, content)
            target, content = client.get_run(run_id), None
    if content is None or (content.is_suspended and not _is_owner(entry, content)):
        _require_same_description(target, entry)
    if entry.state == "deleted":
        with contextlib.suppress(RunDeletedError):
            deletion = RestoreCompletion(
                labels={}, is_pinned=False, is_deleted=True, sealed_at=run.sealed_at
            )
            client.finish_restore(run_id, deletion)
    else:
        content = content or client.get_run_content(run_id)
        _add_content(client, store, entry, target, content, may_merge=may_merge)


def _compute_entry_digest(entry: RunEntry) -> str:
    content = entry.records_digest, entry.late_records_digest, entry.result
    fields = entry.state, content, entry.run.labels, entry.run.is_pinned
    return hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()


def _build_owner(store: BackupStore, entry: RunEntry) -> RestoreOwner:
    digests = filter(None, (entry.records_digest, entry.late_records_digest))
    return RestoreOwner(
        entry_digest=_compute_entry_digest(entry),
        result_digest=entry.result and hashlib.sha256(entry.result.encode()).hexdigest(),
        record_count=sum(len(read_saved_ids(store, entry.run.run_id, item)) for item in digests),
    )


def _is_owner(entry: RunEntry, content: RunContent) -> bool:
    owner = content.restore_owner
    return owner is not None and owner.entry_digest == _compute_entry_digest(entry)


def _find_suspending_entry(
    store: BackupStore, entry: RunEntry, content: RunContent
) -> RunEntry | None:
    """Return another entry whose restore has suspended the run, and so must be finished first.

    Raises:
        ConflictError: the run's owner is a later state than `entry`.
    """
    if content.restore_owner is None or _is_owner(entry, content):
        return None
    owner_entry, location = None, "in another directory"
    for name in reversed(list_manifests(store)):
        with contextlib.suppress(CorruptDataError):
            other = read_manifest_file(store, name).entries.get(entry.run.run_id)
            if other and _is_owner(other, content):
                owner_entry, location = other, str(store.locate_file(name))
                break
    if entry.state != "deleted" and _build_owner(store, entry).is_earlier(content.restore_owner):
        raise ConflictError(f"it is being restored; finish that from the later manifest {location}")
    return owner_entry if content.is_suspended else None


def _require_same_description(target: RunInfo, entry: RunEntry) -> None:
    """Raise `ConflictError` unless the cluster's run matches its entry in the manifest.

    A difference in the pin or the labels cannot be merged, because it is unknown which is later.
    """
    run = entry.run
    if entry.state == "deleted":
        raise ConflictError(
            f"it is {target.state} in the cluster and deleted in the backup; a restore deletes no "
            "run that is in use, so delete it yourself"
        )
    if target.created_at != run.created_at and target.received_count != 0:
        raise ConflictError(
            f"the cluster has another run {run.run_id!r}; restore into a new cluster"
        )
    actual, expected = _get_description(target), _get_description(run)
    if not entry.roster:  # an operator may have declared it lost
        del expected["roster_digest"]
    if target.state == "open":  # an interrupted restore of 0.3.0 has left it off
        del expected["auto_seal"]
    if differences := [
        f"{name}={actual[name]!r}, not {value!r}"
        for name, value in expected.items()
        if actual[name] != value
    ]:
        raise ConflictError(
            f"the cluster has it with {', '.join(differences)}; a restore does not overwrite that"
            f"{_format_advice(target)}"
        )


def _get_description(run: RunInfo) -> dict[str, object]:
    config = RunConfig(**get_creation_fields(run, RunConfig)).normalize_names()
    return asdict(config) | {"labels": run.labels, "is_pinned": run.is_pinned}


def _add_content(
    client: Client,
    store: BackupStore,
    entry: RunEntry,
    target: RunInfo,
    content: RunContent,
    *,
    may_merge: bool = False,
) -> None:
    """Add the records, the seal and the late records that `target` lacks, and let it serve.

    With `may_merge`, a run that is open on both sides may have records that `entry` lacks too.
    """
    run, run_id = entry.run, entry.run.run_id
    record_ids = read_saved_ids(store, run_id, entry.records_digest)
    _require_earlier_content(content, record_ids, entry, target, may_merge)
    missing_ids = record_ids.difference(content.record_ids)
    needs_seal = content.result != entry.result
    needs_owner = target.is_restoring or missing_ids or needs_seal
    owner = _build_owner(store, entry) if needs_owner else None
    completion = RestoreCompletion(
        labels=run.labels,
        is_pinned=run.is_pinned,
        may_lack_pin=run.may_lack_pin,
        owner=owner,
        versions=entry.edit_versions,
    )
    restoration = RunRestoration(
        created_at=run.created_at, lost_disks=run.lost_disks, auto_seal=run.auto_seal
    )
    if owner or content.result is None:
        client.restore_run(run_id, replace(restoration, owner=owner))
    _send_records(client, store, run_id, entry.records_digest, missing_ids)
    if needs_seal:
        restoration = replace(restoration, result=entry.result, sealed_at=run.sealed_at)
        try:
            client.restore_run(run_id, replace(restoration, record_set_digest=entry.records_digest))
        except ConflictError:
            # An ingress that had cached a suspended run has acknowledged another record.
            if client.get_run_content(run_id).is_suspended:
                client.finish_restore(run_id, completion)
            raise
    late_ids = read_saved_ids(store, run_id, entry.late_records_digest)
    missing_ids = late_ids.difference(content.late_record_ids)
    _send_records(client, store, run_id, entry.late_records_digest, missing_ids)
    if owner:
        client.finish_restore(run_id, completion)
    elif run.lost_disks or run.may_lack_pin:
        _require_loss_marks(client.get_run(run_id), run)


def _require_loss_marks(target: RunInfo, saved: RunInfo) -> None:
    """Raise `ConflictError` if the backup reports a lost disk that the cluster's run does not.

    The cluster's run may predate the loss, or the disk may have returned since. A restore cannot
    distinguish those cases.
    """
    if set(saved.lost_disks) - set(target.lost_disks) or saved.may_lack_pin > target.may_lack_pin:
        raise ConflictError(
            f"the cluster has all its saved records, but lost_disks={target.lost_disks} and "
            f"may_lack_pin={target.may_lack_pin}, not {saved.lost_disks} and {saved.may_lack_pin}; "
            "a restore does not overwrite that, so restore into a new cluster to keep them"
        )


def _require_earlier_content(
    content: RunContent, record_ids: set[str], entry: RunEntry, target: RunInfo, may_merge: bool
) -> None:
    if content.result not in (None, entry.result):
        state = "has another result" if entry.result else "is open"
        raise ConflictError(f"it is sealed in the cluster, and {state} in the backup")
    if content.result and (lost_ids := record_ids.difference(content.record_ids)):
        raise ConflictError(
            f"the cluster has lost {len(lost_ids)} of its records; restore into a new cluster"
        )
    if content.is_suspended and _is_owner(entry, content):
        return  # it must serve again, whatever it has acknowledged since
    is_in_use = not target.is_restoring and target.created_at == entry.run.created_at
    other_ids = set(content.record_ids) - record_ids
    has_diverged = record_ids.difference(content.record_ids) and not may_merge
    if other_ids and (entry.result or not is_in_use or has_diverged):
        advice = _format_advice(target)
        if is_in_use and not entry.result:
            advice = f"; to keep the records of both, repeat the restore with --run {target.run_id}"
        raise ConflictError(
            f"it has {len(other_ids)} records in the cluster that the backup lacks{advice}"
        )


def _format_advice(target: RunInfo) -> str:
    return "; first finish its restore from the other backup" if target.is_restoring else ""


def _send_records(
    client: Client, store: BackupStore, run_id: str, digest: str | None, record_ids: set[str]
) -> None:
    """Send the records with `record_ids`. Further copies would count toward the run's quota."""
    if digest is None or not record_ids:
        return
    with open_archive(store, run_id, digest) as path:
        buffers = archive.iterate_archive(path)
        records = (
            record
            for record in chain.from_iterable(map(split_records, buffers))
            if record[:RECORD_ID_SIZE].hex() in record_ids
        )
        batches = (
            RequestBatch(encode_partial(deduplicate_records(group)), len(group), PARTIAL_MEDIA_TYPE)
            for group in group_by_size(records, MAX_BATCH_BYTES)
        )
        for _ in map_concurrently(functools.partial(client.restore_records, run_id), batches):
            pass
