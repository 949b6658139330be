"""Adding a backup of a serving cluster to a directory."""

import contextlib
import fcntl
import os
import secrets
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from forkline.backup.backup_files import (
    ARCHIVE_DIRECTORY,
    Manifest,
    RunEntry,
    encode_manifest,
    get_archive_path,
    get_creation_fields,
    get_manifest_number,
    list_manifests,
    verify_archive,
)
from forkline.backup.manifest_order import find_regressions
from forkline.backup.run_tasks import BackupSummary, map_concurrently, record_failure
from forkline.client import Client
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    ForklineError,
    RunDeletedError,
    UnavailableError,
)
from forkline.gates.completeness import Completeness
from forkline.records.formats.archive import read_description
from forkline.records.formats.archive_description import ArchiveDescription, decode_description
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.records.ingest import parse_body
from forkline.records.set_digest import compute_record_set_digest
from forkline.schema import GAP_LABEL, RunConfig, RunInfo

LOCK_NAME = "backup.lock"
TEMPORARY_SUFFIX = ".incomplete"
MAX_EXPORT_ATTEMPTS = 4


class _BrokenExportError(UnavailableError):
    """An export had begun. A seal, a move or a deletion of its run can have ended it."""


def write_backup(client: Client, directory: Path) -> BackupSummary:
    """Add a backup to `directory`. It has every record acknowledged before the call.

    Raises:
        ConflictError: another backup is writing to `directory`.
    """
    _create_directories(directory / ARCHIVE_DIRECTORY)
    with _lock_directory(directory):
        earlier_paths = list_manifests(directory)
        manifest = _save_runs(client, directory, earlier_paths)
        _sync_path(directory / ARCHIVE_DIRECTORY)
        with _create_temporary_path(directory) as temporary_path:
            temporary_path.write_bytes(encode_manifest(manifest))
            _sync_path(temporary_path)
            number = max(map(get_manifest_number, earlier_paths), default=0) + 1
            path = temporary_path.rename(directory / f"manifest-{number:06d}.jsonl")
        _sync_path(directory)
    run_counts = Counter(entry.state for entry in manifest.entries.values())
    return BackupSummary(path, run_counts, manifest.failures)


def _save_runs(client: Client, directory: Path, earlier_paths: list[Path]) -> Manifest:
    errors: dict[str, ForklineError] = {}
    restoring_ids: list[str] = []

    def try_save_run(run: RunInfo) -> RunEntry | None:
        if run.is_restoring:
            restoring_ids.append(run.run_id)
            return None
        with record_failure(client, run.run_id, errors), contextlib.suppress(RunDeletedError):
            for _ in range(MAX_EXPORT_ATTEMPTS - 1):
                with contextlib.suppress(_BrokenExportError):
                    return _save_run(client, directory, run)
                run = client.get_run(run.run_id)
            return _save_run(client, directory, run)
        return None

    saved = filter(None, map_concurrently(try_save_run, client.list_runs()))
    entries = {entry.run.run_id: entry for entry in saved}
    entries |= {run.run_id: RunEntry(run) for run in client.list_runs("deleted")}
    reasons = dict.fromkeys(restoring_ids, "its restore is unfinished; repeat the restore")
    reasons |= {run_id: str(error) for run_id, error in errors.items()}
    failures = {run_id: reason for run_id, reason in reasons.items() if run_id not in entries}
    for run_id, regression in find_regressions(entries, earlier_paths).items():
        entries.pop(run_id, None)
        failures.setdefault(run_id, regression.reason)
        # The repetition of an interrupted restore takes this manifest.
        if restoring_ids and regression.earlier_entry and run_id not in errors:
            entries[run_id] = regression.earlier_entry
    return Manifest(entries, failures)


def _save_run(client: Client, directory: Path, run: RunInfo) -> RunEntry:
    run_id = run.run_id
    read_roster = client.export_roster if run.planned_entry_count else client.get_roster
    try:
        roster = read_roster(run_id) if run.roster_digest else None
    except ConflictError:  # an operator has given the roster up
        roster = None
    except UnavailableError as error:
        # The run gets no entry: restored without its roster, it could hide missing workers.
        paths = [
            str(get_archive_path(directory, run_id, digest))
            for is_late in (False, True)
            if (digest := _save_records(client, directory, run, None, is_late=is_late))
        ]
        if not paths:
            raise
        raise UnavailableError(f"{error}; its records are saved in {', '.join(paths)}") from None
    if run.state != "sealed":
        digest = _save_records(client, directory, run, None, is_late=False)
        # A run that was sealed meanwhile must not be restored as an open one.
        if (run := client.get_run(run_id)).state != "sealed":
            return RunEntry(run, None, roster, digest)
    result = client.export_result(run_id)
    digest = _save_sealed_records(client, directory, run, result)
    late_digest = None
    if run.has_late_records:
        late_digest = _save_records(client, directory, run, None, is_late=True)
    return RunEntry(run, result.decode(), roster, digest, late_digest)


def _save_sealed_records(
    client: Client, directory: Path, run: RunInfo, result: bytes
) -> str | None:
    expected_digest: str = msgspec.json.decode(result)["record_set_digest"]
    with contextlib.suppress(CorruptDataError):
        path = get_archive_path(directory, run.run_id, expected_digest)
        verify_archive(path, expected_digest, result)
        saved = decode_description(read_description(path))
        if saved and saved.config.labels.get(GAP_LABEL) == _build_labels(run).get(GAP_LABEL):
            return expected_digest
    digest = _save_records(client, directory, run, result, is_late=False)
    if digest != expected_digest:  # 0.3.0 could seal a run with the digest of no set
        record_ids = client.get_result(run.run_id, include_record_ids=True).record_ids
        if digest != (compute_record_set_digest(record_ids) if record_ids else None):
            raise UnavailableError("its export differs from its sealed records")
    return digest


def _build_labels(run: RunInfo) -> dict[str, str]:
    """Return the labels of an archive, from which a gate learns what the sealed result lacks."""
    gaps = [run.labels.get(GAP_LABEL), "has lost disks" if run.lost_disks else None]
    gaps += Completeness.from_run(run).list_predicates(includes_late_records=True)
    return {GAP_LABEL: gap} if (gap := next(filter(None, gaps), None)) else run.labels


def _save_records(
    client: Client, directory: Path, run: RunInfo, result: bytes | None, *, is_late: bool
) -> str | None:
    """Export records into an archive, and return its digest, or None if there are none."""
    description = ArchiveDescription(
        run_id=run.run_id,
        content="late_records" if is_late else "records",
        config=replace(RunConfig(**get_creation_fields(run, RunConfig)), labels=_build_labels(run)),
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        result=msgspec.Raw(result or b"null"),
        shows_later_gaps=True,
    )
    min_count = run.received_count if run.state == "open" else None
    if is_late:
        min_count = client.count_late_records(run.run_id)
    buffers = _iterate_export(client, run.run_id, is_late)
    with _create_temporary_path(directory / ARCHIVE_DIRECTORY) as temporary_path:
        info = write_archive(temporary_path, buffers, msgspec.json.encode(description))
        if info.record_count < (min_count or 0):
            raise _BrokenExportError(
                f"its export has {info.record_count} records, expected at least {min_count}"
            )
        if not info.record_count:
            return None
        temporary_path.replace(get_archive_path(directory, run.run_id, info.record_set_digest))
    return info.record_set_digest


def _iterate_export(client: Client, run_id: str, is_late: bool) -> Iterator[bytes]:
    has_begun = False
    try:
        for chunk in client.export_ndjson(run_id, late=is_late, raw=True):
            has_begun = True
            yield pack_raw_batch(parse_body(chunk))
    except UnavailableError as error:
        raise _BrokenExportError(str(error)) if has_begun else error from None


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    """Of two overlapping backups, the one with the older state could write the newer manifest."""
    with open(directory / LOCK_NAME, "ab") as file:  # NFS locks only a file that is open to write
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"another backup is writing to {directory}") from None
        for parent in directory, directory / ARCHIVE_DIRECTORY:
            for path in parent.glob(f".*{TEMPORARY_SUFFIX}"):  # of a backup that was killed
                path.unlink()
        yield


def _create_directories(path: Path) -> None:
    new_paths = [item for item in (path, *path.parents) if not item.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for new_path in new_paths:
        _sync_path(new_path.parent)


@contextlib.contextmanager
def _create_temporary_path(directory: Path) -> Iterator[Path]:
    path = directory / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
    try:
        yield path
    finally:
        path.unlink(missing_ok=True)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
