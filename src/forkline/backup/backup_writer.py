"""Adding a backup of a serving cluster to a directory or a bucket."""

import contextlib
import functools
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from forkline.backup.backup_files import (
    Manifest,
    RunEntry,
    describe_archive,
    format_archive_name,
    get_manifest_number,
    list_manifests,
    open_archive,
    read_manifest_file,
    read_with_retry,
    write_id_copy,
    write_manifest,
)
from forkline.backup.backup_store import BackupStore, open_backup_store
from forkline.backup.manifest_order import Regression, find_regressions, mark_shared_runs
from forkline.backup.run_tasks import BackupSummary, map_concurrently, record_failure
from forkline.backup.store_errors import MissingFileError, UnreadableFileError
from forkline.backup_schema import RunChanges, RunVersions
from forkline.client import Client
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    ForklineError,
    NotFoundError,
    RunDeletedError,
    RunNotFoundError,
    UnavailableError,
)
from forkline.gates.completeness import Completeness
from forkline.records.formats.archive import read_description
from forkline.records.formats.archive_description import (
    ArchiveContent,
    decode_description,
)
from forkline.records.formats.archive_format import FrameReader
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.records.ingest import parse_body
from forkline.records.set_digest import compute_record_set_digest
from forkline.schema import GAP_LABEL, RunInfo

MAX_EXPORT_ATTEMPTS = 4
MAX_VERIFIED_MANIFEST_BYTES = 2**28  # bounds what a further backup reads of the earlier ones


class _BrokenExportError(UnavailableError):
    """An export had begun. A seal, a move or a deletion of its run can have ended it."""


def write_backup(client: Client, location: str | Path, *, is_full: bool = False) -> BackupSummary:
    """Add a backup to a directory or a bucket. It has every record acknowledged before the call.

    Unless `is_full`, it reads only the runs that have changed since the last one, if it can.

    Raises:
        ConflictError: another backup is writing to `location`.
        UnavailableError: an earlier manifest cannot be read now. No manifest was written.
    """
    store = open_backup_store(location)
    with store.lock():
        earlier_names = list_manifests(store)
        parent, saved_ids = (None, set()) if is_full else _read_parent(store, earlier_names)
        try:
            changes = client.list_changes(parent.cursor if parent else "")
        except NotFoundError:  # the cluster has an earlier release
            changes = RunChanges(run_ids=None, cursor="")
        manifest = None
        comparison_errors: list[str] = []
        if parent and changes.run_ids is not None:
            run_ids = dict.fromkeys((*changes.run_ids, *parent.failures))
            manifest = _save_changed_runs(client, store, run_ids, earlier_names[-1], changes)
        if manifest:
            changed_ids = manifest.entries.keys()
            compared_ids = changed_ids if changes.is_restored_copy else changed_ids & saved_ids
            if _compare_runs(
                client, store, manifest.entries, earlier_names, changes, [], compared_ids
            ):
                manifest = None  # the cluster has lost something, so every run is compared
        manifest = manifest or _save_all_runs(
            client, store, earlier_names, changes, comparison_errors
        )
        name = _add_manifest(store, manifest, earlier_names)
    run_counts = Counter(entry.state for entry in manifest.entries.values())
    return BackupSummary(
        store.locate_file(name),
        run_counts,
        manifest.failures,
        is_incremental=bool(manifest.parent),
        comparison_errors=comparison_errors,
    )


def _compare_runs(
    client: Client,
    store: BackupStore,
    entries: dict[str, RunEntry],
    earlier_names: list[str],
    changes: RunChanges,
    comparison_errors: list[str],
    run_ids: Collection[str] | None = None,
) -> dict[str, Regression]:
    """Return the regressions of `entries`, and set `is_shared` in those of a restored copy.

    A damaged manifest is skipped, and its error is added to `comparison_errors`.
    """

    def read_versions(run_id: str) -> RunVersions:
        return client.get_run_versions(run_id).versions

    @functools.cache
    def read_changes_since(name: str) -> tuple[str, RunChanges]:
        cursor = read_with_retry(functools.partial(read_manifest_file, store, name)).cursor
        return cursor, client.list_changes(cursor) if cursor and changes.cluster_id else changes

    def was_put_back(name: str, entry: RunEntry) -> bool:
        cursor, reply = read_changes_since(name)
        # The first field of a cursor depends on the cluster's ID, which an entry of 0.5.0 lacks.
        is_own = entry.cluster_id or cursor.partition("-")[0] == reply.cursor.partition("-")[0]
        return bool(cursor and is_own) and reply.has_lost_cursor

    read_errors: list[CorruptDataError] = []
    regressions = find_regressions(
        store,
        entries,
        earlier_names,
        run_ids=run_ids,
        is_restored_copy=changes.is_restored_copy,
        read_versions=read_versions if changes.cluster_id else None,
        was_put_back=was_put_back,
        read_errors=read_errors,
    )
    comparison_errors += map(str, read_errors)
    if changes.is_restored_copy:
        mark_shared_runs(store, entries, earlier_names, read_errors)
    for error in read_errors:
        # The next backup would be compared with this one, and no longer with that manifest.
        if isinstance(error, MissingFileError | UnreadableFileError):
            if later_names := set(list_manifests(store)) - set(earlier_names):
                location = store.locate_file(max(later_names))
                raise ConflictError(f"another backup has written {location}")
            raise UnavailableError(
                f"{error}, so the backup cannot be compared with it; repeat the backup, or if "
                "that manifest is lost, move it away"
            )
    return regressions


def _add_manifest(store: BackupStore, manifest: Manifest, earlier_names: list[str]) -> str:
    """Write the successor of `earlier_names`, and return its name.

    A bucket has no lock, and only refuses a name that exists. Pruning frees the name of a backup
    that has overtaken this one, so the later manifests are listed too.
    """
    number = max(map(get_manifest_number, earlier_names), default=0) + 1
    write_manifest(store, name := f"manifest-{number:06d}.jsonl", manifest, is_new=True)
    later_names = [item for item in list_manifests(store) if get_manifest_number(item) > number]
    if later_names and read_manifest_file(store, later_names[0]).parent != name:
        store.remove_file(name)
        raise ConflictError(f"another backup has written {store.locate_file(later_names[0])}")
    return name


def _read_parent(store: BackupStore, names: list[str]) -> tuple[Manifest | None, set[str]]:
    """Return the newest manifest, unless it or one of its ancestors is missing or damaged.

    Also return the IDs of the runs in the manifests that were read. Any other run had no open
    stream at the newest one's cursor, so a cluster that knows that cursor has its saved state.
    """
    sizes, read_bytes = store.list_files(), 0
    with contextlib.suppress(CorruptDataError, IndexError):
        parent = ancestor = read_manifest_file(store, names[-1])
        saved_ids = {*parent.entries, *parent.failures}
        while name := ancestor.parent:
            if (read_bytes := read_bytes + sizes.get(name, 0)) > MAX_VERIFIED_MANIFEST_BYTES:
                older_count = get_manifest_number(name) - get_manifest_number(names[0])
                return parent if name in names[older_count:][:1] else None, saved_ids
            ancestor = read_manifest_file(store, name)
            saved_ids.update(ancestor.entries)
        return parent, saved_ids
    return None, set()


def _save_changed_runs(
    client: Client, store: BackupStore, run_ids: Iterable[str], parent: str, changes: RunChanges
) -> Manifest | None:
    """Return None if only a comparison with the earlier entries can tell what to record."""

    def find_run(run_id: str) -> RunInfo | None:
        with contextlib.suppress(RunNotFoundError, UnavailableError):
            try:
                return client.get_run(run_id)
            except RunDeletedError:
                run = next(client.list_runs("deleted", prefix=run_id), None)
                return run if run and run.run_id == run_id else None
        return None

    runs = []
    for run in map_concurrently(find_run, run_ids):
        if run is None or run.is_restoring:
            return None
        runs.append(run)
    entries, errors = _save_runs(client, store, runs, changes.cluster_id)
    if any(run.run_id not in entries and run.run_id not in errors for run in runs):
        return None  # it was deleted meanwhile
    failures = {run_id: str(error) for run_id, error in errors.items()}
    return Manifest(entries, failures, parent=parent, cursor=changes.cursor)


def _save_all_runs(
    client: Client,
    store: BackupStore,
    earlier_names: list[str],
    changes: RunChanges,
    comparison_errors: list[str],
) -> Manifest:
    restoring_ids: list[str] = []

    def iterate_runs() -> Iterator[RunInfo]:
        for run in client.list_runs():
            if run.is_restoring:
                restoring_ids.append(run.run_id)
            else:
                yield run

    entries, errors = _save_runs(client, store, iterate_runs(), changes.cluster_id)
    for run in client.list_runs("deleted"):
        entries[run.run_id] = RunEntry(run, cluster_id=changes.cluster_id)
    reasons = dict.fromkeys(restoring_ids, "its restore is unfinished; repeat the restore")
    reasons |= {run_id: str(error) for run_id, error in errors.items()}
    failures = {run_id: reason for run_id, reason in reasons.items() if run_id not in entries}
    regressions = _compare_runs(client, store, entries, earlier_names, changes, comparison_errors)
    # A restore creates a sealed run in one step, so an interrupted one can leave no run restoring.
    may_be_restoring = bool(restoring_ids) or changes.is_restored_copy
    for run_id, regression in regressions.items():
        entries.pop(run_id, None)
        failures.setdefault(run_id, regression.reason)
        # The repetition of an interrupted restore takes this manifest.
        if may_be_restoring and regression.earlier_entry and run_id not in errors:
            entries[run_id] = regression.earlier_entry
    return Manifest(
        entries, failures, cursor="" if regressions or restoring_ids else changes.cursor
    )


def _save_runs(
    client: Client, store: BackupStore, runs: Iterable[RunInfo], cluster_id: str
) -> tuple[dict[str, RunEntry], dict[str, ForklineError]]:
    errors: dict[str, ForklineError] = {}

    def read_run(run_id: str) -> tuple[RunInfo, RunVersions | None]:
        if not cluster_id:  # a cluster of an earlier release has no versions
            return client.get_run(run_id), None
        reply = client.get_run_versions(run_id)
        return reply.run, reply.versions

    def try_save_run(run: RunInfo) -> RunEntry | None:
        if run.state == "deleted":
            return RunEntry(run)
        with record_failure(client, run.run_id, errors), contextlib.suppress(RunDeletedError):
            for _ in range(MAX_EXPORT_ATTEMPTS - 1):
                with contextlib.suppress(_BrokenExportError):
                    return _save_run(client, store, run.run_id, read_run)
            return _save_run(client, store, run.run_id, read_run)
        return None

    saved = filter(None, map_concurrently(try_save_run, runs))
    return {e.run.run_id: replace(e, cluster_id=cluster_id) for e in saved}, errors


def _save_run(
    client: Client,
    store: BackupStore,
    run_id: str,
    read_run: Callable[[str], tuple[RunInfo, RunVersions | None]],
) -> RunEntry:
    run, versions = read_run(run_id)
    read_roster = client.export_roster if run.planned_entry_count else client.get_roster
    try:
        roster = read_roster(run_id) if run.roster_digest else None
    except ConflictError:  # an operator has given the roster up
        roster = None
    except UnavailableError as error:
        # The run gets no entry: restored without its roster, it could hide missing workers.
        paths = [
            str(store.locate_file(format_archive_name(run_id, digest)))
            for is_late in (False, True)
            if (digest := _save_records(client, store, run, None, is_late=is_late))
        ]
        if not paths:
            raise
        raise UnavailableError(f"{error}; its records are saved in {', '.join(paths)}") from None
    if run.state != "sealed":
        digest = _save_records(client, store, run, None, is_late=False)
        # A run that was sealed meanwhile must not be restored as an open one.
        run, versions = read_run(run_id)
        if run.state != "sealed":
            return RunEntry(run, None, roster, digest, versions=versions)
    result = client.export_result(run_id)
    digest = _save_sealed_records(client, store, run, result)
    late_digest = None
    if run.has_late_records:
        late_digest = _save_records(client, store, run, None, is_late=True)
    roster_digest = _download_archive(client, store, run, None, None) if roster else None
    return RunEntry(
        run, result.decode(), roster, digest, late_digest, roster_digest, versions=versions
    )


def _save_sealed_records(
    client: Client, store: BackupStore, run: RunInfo, result: bytes
) -> str | None:
    expected_digest: str = msgspec.json.decode(result)["record_set_digest"]
    with (
        contextlib.suppress(CorruptDataError),
        open_archive(store, run.run_id, expected_digest) as path,
    ):
        saved = decode_description(read_description(path))
        gap = _build_labels(run).get(GAP_LABEL)
        if saved and (bytes(saved.result), saved.config.labels.get(GAP_LABEL)) == (result, gap):
            return expected_digest
    if _download_archive(client, store, run, result, expected_digest):
        return expected_digest
    digest = _save_records(client, store, run, result, is_late=False)
    if digest != expected_digest:  # 0.3.0 could seal a run with the digest of no set
        record_ids = client.get_result(run.run_id, include_record_ids=True).record_ids
        if digest != (compute_record_set_digest(record_ids) if record_ids else None):
            raise UnavailableError("its export differs from its sealed records")
    return digest


def _download_archive(
    client: Client, store: BackupStore, run: RunInfo, result: bytes | None, digest: str | None
) -> str | None:
    """Copy the archive of the records, or without a `result` the roster's. Returns its digest.

    Returns None if only an export can save them: the run has no archive yet or several, or the file
    is damaged or has an earlier format.
    """
    description = _describe_archive(run, "records" if result else "roster", result)
    with (
        contextlib.suppress(ConflictError, CorruptDataError, NotFoundError, UnavailableError),
        store.create_temporary_path() as downloaded_path,
        store.create_temporary_path() as path,
        open(downloaded_path, "w+b") as downloaded,
    ):
        downloaded.writelines(client.download_archive(run.run_id, roster=result is None))
        downloaded.seek(0)
        reader = FrameReader(downloaded)
        found_digest = reader.info.record_set_digest
        if result is None:  # a roster's description does not matter, so a saved file can stay
            with (
                contextlib.suppress(CorruptDataError),
                open_archive(store, run.run_id, found_digest),
            ):
                return found_digest
        if digest in (None, found_digest):
            with open(path, "wb") as file:
                file.writelines(reader.iterate_copy(description))
            store.add_file(path, format_archive_name(run.run_id, found_digest))
            return found_digest
    return None


def _describe_archive(run: RunInfo, content: ArchiveContent, result: bytes | None) -> bytes:
    description = describe_archive(run, content, result)
    config = replace(description.config, labels=_build_labels(run))
    return msgspec.json.encode(replace(description, config=config, shows_later_gaps=True))


def _build_labels(run: RunInfo) -> dict[str, str]:
    """Return the labels of an archive, from which a gate learns what the sealed result lacks."""
    gaps = [run.labels.get(GAP_LABEL), "has lost disks" if run.lost_disks else None]
    gaps += Completeness.from_run(run).list_predicates(includes_late_records=True)
    return {GAP_LABEL: gap} if (gap := next(filter(None, gaps), None)) else run.labels


def _save_records(
    client: Client, store: BackupStore, run: RunInfo, result: bytes | None, *, is_late: bool
) -> str | None:
    """Export records into an archive, and return its digest, or None if there are none."""
    description = _describe_archive(run, "late_records" if is_late else "records", result)
    min_count = run.received_count if run.state == "open" else None
    if is_late:
        min_count = client.count_late_records(run.run_id)
    buffers = _iterate_export(client, run.run_id, is_late)
    with store.create_temporary_path() as temporary_path:
        info = write_archive(temporary_path, buffers, description)
        if info.record_count < (min_count or 0):
            raise _BrokenExportError(
                f"its export has {info.record_count} records, expected at least {min_count}"
            )
        if not info.record_count:
            return None
        name = format_archive_name(run.run_id, info.record_set_digest)
        if result is None:  # the records of an open run, or late ones
            write_id_copy(store, temporary_path, name)
        store.add_file(temporary_path, name)
    return info.record_set_digest


def _iterate_export(client: Client, run_id: str, is_late: bool) -> Iterator[bytes]:
    has_begun = False
    try:
        for chunk in client.export_ndjson(run_id, late=is_late, raw=True):
            has_begun = True
            yield pack_raw_batch(parse_body(chunk))
    except UnavailableError as error:
        raise _BrokenExportError(str(error)) if has_begun else error from None
