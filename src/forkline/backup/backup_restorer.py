"""Putting the runs of a manifest into a cluster.

A run ends up as the manifest records it, with any records that it has gained since, or is refused.
"""

import functools
from collections import Counter
from itertools import chain
from pathlib import Path

from msgspec.structs import asdict, replace

from forkline.backup.backup_files import (
    MANIFEST_PATTERN,
    RunEntry,
    get_archive_path,
    get_creation_fields,
    list_manifests,
    read_manifest,
    read_saved_ids,
    verify_archive,
)
from forkline.backup.manifest_order import find_regressions
from forkline.backup.run_tasks import BackupSummary, map_concurrently, record_failure
from forkline.client import Client
from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, group_by_size
from forkline.documents import convert_document
from forkline.errors import (
    ConflictError,
    ForklineError,
    InvalidRequestError,
    RunDeletedError,
    RunExistsError,
    RunNotFoundError,
)
from forkline.records.encoding import deduplicate_records, split_records
from forkline.records.formats import archive
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.schema import RestoreCompletion, RunContent, RunInfo, RunOptions, RunRestoration


def restore_backup(client: Client, path: Path) -> BackupSummary:
    """Restore the manifest at `path`, or the newest one of that directory.

    Raises:
        CorruptDataError: a file of the backup is missing or damaged. Nothing was restored.
        InvalidRequestError: the newest of several manifests is incomplete. Nothing was restored.
    """
    manifest_paths = list_manifests(path) if path.is_dir() else [path]
    if not manifest_paths:
        raise InvalidRequestError(f"{path} has no file named {MANIFEST_PATTERN}")
    *earlier_paths, manifest_path = manifest_paths
    directory = manifest_path.parent
    entries, failures, _ = read_manifest(manifest_path)
    failures = {run_id: reason for run_id, reason in failures.items() if run_id not in entries}
    # Earlier releases recorded no failure for these.
    regressions = find_regressions(entries, earlier_paths)
    gaps = {run_id: regression.reason for run_id, regression in regressions.items()} | failures
    if earlier_paths and gaps:
        run_id, reason = next(iter(gaps.items()))
        raise InvalidRequestError(
            f"the newest manifest {manifest_path} lacks {len(gaps)} runs, such as {run_id!r} "
            f"({reason}); pass the path of that manifest or of an earlier one"
        )
    for run_id, entry in entries.items():
        for digest in filter(None, (entry.records_digest, entry.late_records_digest)):
            verify_archive(get_archive_path(directory, run_id, digest), digest)
    errors: dict[str, ForklineError] = {}

    def try_restore_run(entry: RunEntry) -> str | None:
        with record_failure(client, entry.run.run_id, errors):
            _restore_run(client, directory, entry)
            return entry.state
        return None

    states = filter(None, map_concurrently(try_restore_run, entries.values()))
    return BackupSummary(manifest_path, Counter(states), failures, errors)


def _restore_run(client: Client, directory: Path, entry: RunEntry) -> None:
    run, run_id = entry.run, entry.run.run_id
    try:
        target = client.get_run(run_id)
    except RunNotFoundError:
        target = None
    except RunDeletedError:
        if entry.state == "deleted":
            return
        raise
    if target is None or (target.is_restoring and entry.state != "deleted"):
        options = get_creation_fields(run, RunOptions)
        try:
            target = client.begin_restore(run_id, run.created_at, roster=entry.roster, **options)
        except RunExistsError:  # a suspended run can have been created with other labels
            if target is None:
                raise
    if not target.is_restoring:
        _require_same_description(target, entry)
    elif target.created_at != run.created_at:
        raise ConflictError(f"the cluster is restoring another run {run_id!r}")
    if entry.state == "deleted":
        client.delete_run(run_id)
        return
    _add_content(client, directory, entry, target)


def _require_same_description(target: RunInfo, entry: RunEntry) -> None:
    """Nothing tells whether the manifest or a serving run has the later pin or labels."""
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
    if not entry.roster:  # an operator may have given it up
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
        )


def _get_description(run: RunInfo) -> dict[str, object]:
    """Earlier releases stored the names of metrics and tags without normalizing them."""
    options = convert_document(get_creation_fields(run, RunOptions), RunOptions)
    state = {"labels": run.labels, "is_pinned": run.is_pinned, "roster_digest": run.roster_digest}
    return asdict(options) | state


def _add_content(client: Client, directory: Path, entry: RunEntry, target: RunInfo) -> None:
    """Add the records, the seal and the late records that `target` lacks, and let it serve."""
    run, run_id = entry.run, entry.run.run_id
    content = client.get_run_content(run_id)
    record_ids = read_saved_ids(directory, run_id, entry.records_digest)
    _require_earlier_content(content, record_ids, entry, target)
    completion = RestoreCompletion(labels=run.labels, is_pinned=run.is_pinned)
    is_suspended = content.is_suspended
    if content.result is None:
        missing_ids = record_ids.difference(content.record_ids)
        restoration = RunRestoration(
            created_at=run.created_at, lost_disks=run.lost_disks, auto_seal=run.auto_seal
        )
        if (is_suspended or not target.is_restoring) and (missing_ids or entry.result):
            is_suspended = True
            suspension = {"is_restoring": True, "record_set_digest": entry.records_digest}
            client.restore_run(run_id, replace(restoration, **suspension))
        _send_records(client, directory, run_id, entry.records_digest, missing_ids)
        digest = entry.result and entry.records_digest
        seal = {"result": entry.result, "sealed_at": run.sealed_at, "record_set_digest": digest}
        try:
            client.restore_run(run_id, replace(restoration, **seal))
        except ConflictError:
            if is_suspended:  # an ingress that had cached the run has acknowledged another record
                client.finish_restore(run_id, completion)
            raise
    late_ids = read_saved_ids(directory, run_id, entry.late_records_digest)
    missing_ids = late_ids.difference(content.late_record_ids)
    _send_records(client, directory, run_id, entry.late_records_digest, missing_ids)
    if target.is_restoring or is_suspended:
        client.finish_restore(run_id, completion)


def _require_earlier_content(
    content: RunContent, record_ids: set[str], entry: RunEntry, target: RunInfo
) -> None:
    if content.result not in (None, entry.result):
        state = "has another result" if entry.result else "is open"
        raise ConflictError(f"it is sealed in the cluster, and {state} in the backup")
    if content.result and (lost_ids := record_ids.difference(content.record_ids)):
        raise ConflictError(
            f"the cluster has lost {len(lost_ids)} of its records; restore into a new cluster"
        )
    if content.is_suspended and content.suspension_digest == entry.records_digest:
        return  # it must serve again, whatever it has acknowledged since
    is_in_use = not target.is_restoring and target.created_at == entry.run.created_at
    other_ids = set(content.record_ids) - record_ids
    if other_ids and (entry.result or not is_in_use or record_ids.difference(content.record_ids)):
        advice = "; finish its restore from the later manifest" if target.is_restoring else ""
        raise ConflictError(
            f"it has {len(other_ids)} records in the cluster that the backup lacks{advice}"
        )


def _send_records(
    client: Client, directory: Path, run_id: str, digest: str | None, record_ids: set[str]
) -> None:
    """Send the records with `record_ids`. Further copies would count toward the run's quota."""
    if digest is None or not record_ids:
        return
    buffers = archive.iterate_archive(get_archive_path(directory, run_id, digest))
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
