"""Backups of a whole cluster, through its API.

    manifest-N.jsonl             a `_Header`, then a `_RunEntry` for each run
    archives/RUN-HASH.archive    a run's records or late records; manifests share these files

A cluster never forgets a run ID, so a manifest that lacks one of its predecessor's is incomplete.
A manifest is written last. No backup removes a file, or changes the records of one.
"""

import contextlib
import hashlib
import os
import re
import secrets
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from forkline.client import Client
from forkline.client.batches import MAX_BATCH_BYTES, RequestBatch, group_by_size
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    InvalidRequestError,
    RunDeletedError,
    RunNotFoundError,
    RunSealedError,
    UnavailableError,
)
from forkline.records.encoding import deduplicate_records, split_records
from forkline.records.formats import archive
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE, encode_partial
from forkline.records.ingest import parse_body
from forkline.results import Result
from forkline.schema import RunConfig, RunInfo, RunOptions, RunRestoration

T = TypeVar("T")
U = TypeVar("U")

MANIFEST_PATTERN = "manifest-*.jsonl"
ARCHIVE_DIRECTORY = "archives"
CONCURRENT_RUN_COUNT = 4
MAX_FAILURE_COUNT = 20  # more suggest that the cluster is down, and each costs a timeout


class _Header(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    sha256: str  # of the following lines
    failures: dict[str, str]  # the runs that could not be read or were not listed, with the reasons


class _RunEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    run: RunInfo
    result: str | None = None  # the sealed reply
    roster: list[str] | None = None
    # The record set digests of the archives, from which their names follow.
    records_digest: str | None = None
    late_records_digest: str | None = None

    @property
    def state(self) -> str:
        return "open" if self.run.state == "sealing" else self.run.state


@dataclass
class BackupSummary:
    manifest_path: Path
    run_counts: Counter[str] = field(default_factory=Counter)  # by state
    failures: dict[str, str] = field(default_factory=dict)  # by run ID


def write_backup(client: Client, directory: Path) -> BackupSummary:
    """Add a backup to `directory`. It has every record acknowledged before the call."""
    (directory / ARCHIVE_DIRECTORY).mkdir(mode=0o700, parents=True, exist_ok=True)
    summary = BackupSummary(directory)

    def try_save_run(run: RunInfo) -> _RunEntry | None:
        try:
            return _save_run(client, directory, run)
        except RunDeletedError:
            return None  # the list of deleted runs is read later
        except UnavailableError as error:
            summary.failures[run.run_id] = str(error)
            if len(summary.failures) > MAX_FAILURE_COUNT:
                raise
            return None

    entries = {
        entry.run.run_id: entry
        for entry in _map_concurrently(try_save_run, client.list_runs())
        if entry
    }
    entries |= {run.run_id: _RunEntry(run) for run in client.list_runs("deleted")}
    manifest_paths = _list_manifests(directory)
    summary.failures = _find_omitted_runs(entries, manifest_paths) | summary.failures
    summary.run_counts.update(entry.state for entry in entries.values())
    _sync_path(directory / ARCHIVE_DIRECTORY)
    with _create_temporary_path(directory) as temporary_path:
        content = msgspec.json.Encoder().encode_lines(entries.values())
        header = _Header(1, hashlib.sha256(content).hexdigest(), summary.failures)
        temporary_path.write_bytes(b"%b\n%b" % (msgspec.json.encode(header), content))
        _sync_path(temporary_path)
        number = max(map(_get_manifest_number, directory.glob(MANIFEST_PATTERN)), default=0) + 1
        summary.manifest_path = temporary_path.rename(directory / f"manifest-{number:06d}.jsonl")
    _sync_path(directory)
    return summary


def restore_backup(client: Client, path: Path) -> BackupSummary:
    """Restore the manifest at `path`, or the newest one of that directory.

    Raises:
        CorruptDataError: a file of the backup is missing or damaged. Nothing was restored.
        InvalidRequestError: the newest of several manifests is incomplete. Nothing was restored.
        ConflictError: the cluster has another run under one of the backup's IDs.
    """
    manifest_paths = _list_manifests(path) if path.is_dir() else [path]
    if not manifest_paths:
        raise InvalidRequestError(f"{path} has no file named {MANIFEST_PATTERN}")
    *earlier_paths, manifest_path = manifest_paths
    directory = manifest_path.parent
    header, entries = _read_manifest(manifest_path)
    # 0.2.0 could write a manifest from an incomplete list without recording a failure.
    omitted = _find_omitted_runs({entry.run.run_id for entry in entries}, earlier_paths)
    if earlier_paths and (failures := omitted | header.failures):
        run_id, reason = next(iter(failures.items()))
        raise InvalidRequestError(
            f"the newest manifest {manifest_path} lacks {len(failures)} runs, such as {run_id!r} "
            f"({reason}); pass the path of that manifest or of an earlier one"
        )
    for entry in entries:
        for digest in filter(None, (entry.records_digest, entry.late_records_digest)):
            _verify_archive(_get_archive_path(directory, entry.run.run_id, digest), digest)
    states = _map_concurrently(lambda entry: _restore_run(client, directory, entry), entries)
    return BackupSummary(manifest_path, Counter(states), header.failures)


def _save_run(client: Client, directory: Path, run: RunInfo) -> _RunEntry:
    run_id = run.run_id
    roster = client.get_roster(run_id) if run.roster_digest else None
    if run.state != "sealed":
        digest = _save_records(client, directory, run, None, is_late=False)
        # A run that was sealed meanwhile must not be restored as an open one.
        if (run := client.get_run(run_id)).state != "sealed":
            return _RunEntry(run, None, roster, digest)
    result = client.export_result(run_id)
    digest = msgspec.json.decode(result, type=Result).record_set_digest
    path = _get_archive_path(directory, run_id, digest)
    try:
        _verify_archive(path, digest, result)
    except CorruptDataError:
        if _save_records(client, directory, run, result, is_late=False) != digest:
            raise UnavailableError("its export differs from its sealed result") from None
    late_digest = None
    if run.has_late_records:
        late_digest = _save_records(client, directory, run, None, is_late=True)
    return _RunEntry(run, result.decode(), roster, digest, late_digest)


def _save_records(
    client: Client, directory: Path, run: RunInfo, result: bytes | None, *, is_late: bool
) -> str | None:
    """Export records into an archive, and return its digest, or None if there are none."""
    description = ArchiveDescription(
        run_id=run.run_id,
        content="late_records" if is_late else "records",
        config=msgspec.convert(_get_fields(run, RunConfig), RunConfig),
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        result=msgspec.Raw(result or b"null"),
    )
    buffers = (
        pack_raw_batch(parse_body(chunk))
        for chunk in client.export_ndjson(run.run_id, late=is_late, raw=True)
    )
    with _create_temporary_path(directory / ARCHIVE_DIRECTORY) as temporary_path:
        info = write_archive(temporary_path, buffers, msgspec.json.encode(description))
        if not info.record_count:
            return None
        temporary_path.replace(_get_archive_path(directory, run.run_id, info.record_set_digest))
    return info.record_set_digest


def _restore_run(client: Client, directory: Path, entry: _RunEntry) -> str:
    run, run_id = entry.run, entry.run.run_id
    try:
        existing = client.get_run(run_id)
    except RunNotFoundError:
        existing = None
    except RunDeletedError:
        if run.state == "deleted":
            return entry.state
        raise
    # An interrupted restore leaves a run that is empty, or has the time of the original.
    if existing and existing.created_at != run.created_at and existing.received_count != 0:
        raise ConflictError(f"the cluster has another run {run_id!r}; restore into a new cluster")
    restoration = RunRestoration(created_at=run.created_at, lost_disks=run.lost_disks)
    if existing is None or existing.created_at != run.created_at:
        # With `auto_seal`, the run would be sealed before all of its records have arrived.
        options = _get_fields(run, RunOptions)
        options.update(auto_seal=False, roster=entry.roster)
        client.create_run(run_id, **options)
        if run.state == "deleted":
            client.delete_run(run_id)
            return entry.state
        client.restore_run(run_id, restoration)
    if run.is_pinned:
        client.pin_run(run_id)
    if existing is None or existing.state == "open":
        _submit_archive(client, directory, run_id, entry.records_digest)
    if entry.result or existing is None or existing.state == "open":
        changes = {"auto_seal": run.auto_seal, "result": entry.result, "sealed_at": run.sealed_at}
        client.restore_run(run_id, msgspec.structs.replace(restoration, **changes))
    with contextlib.suppress(RunSealedError):  # the expected reply to late records
        _submit_archive(client, directory, run_id, entry.late_records_digest)
    return entry.state


def _submit_archive(client: Client, directory: Path, run_id: str, digest: str | None) -> None:
    if digest is None:
        return
    buffers = archive.iterate_archive(_get_archive_path(directory, run_id, digest))
    groups = group_by_size(chain.from_iterable(map(split_records, buffers)), MAX_BATCH_BYTES)
    batches = (
        RequestBatch(encode_partial(deduplicate_records(group)), len(group), PARTIAL_MEDIA_TYPE)
        for group in groups
    )
    client.submit_batches(run_id, batches)


def _get_fields(run: RunInfo, document_type: type[msgspec.Struct]) -> dict[str, Any]:
    return {name: getattr(run, name) for name in document_type.__struct_fields__}


def _get_archive_path(directory: Path, run_id: str, digest: str) -> Path:
    """The hash tells apart IDs that a file system would not, and the name has no ':'."""
    name = re.sub(r"[^A-Za-z0-9._-]", "_", run_id)[:100]
    suffix = hashlib.sha256(f"{run_id} {digest}".encode()).hexdigest()[:32]
    return directory / ARCHIVE_DIRECTORY / f"{name}-{suffix}.archive"


def _verify_archive(path: Path, digest: str, result: bytes | None = None) -> None:
    """Raise `CorruptDataError` unless the archive is intact, with `digest` and any `result`."""
    try:
        found_digest = archive.verify_checksums(path).record_set_digest
    except FileNotFoundError:
        raise CorruptDataError(f"the backup lacks {path}") from None
    if found_digest != digest:
        raise CorruptDataError(f"{path} has record set digest {found_digest}, expected {digest}")
    if result and result not in archive.read_description(path):
        raise CorruptDataError(f"{path} lacks the sealed result")


def _list_manifests(directory: Path) -> list[Path]:
    """Return the paths of the manifests, the oldest first."""
    return sorted(directory.glob(MANIFEST_PATTERN), key=_get_manifest_number)


def _find_omitted_runs(run_ids: Container[str], manifest_paths: list[Path]) -> dict[str, str]:
    """Return a reason for each run of the last non-empty manifest that is not in `run_ids`."""
    for path in reversed(manifest_paths):
        with contextlib.suppress(CorruptDataError):
            header, entries = _read_manifest(path)
            if known_ids := [*(entry.run.run_id for entry in entries), *header.failures]:
                reason = (
                    f"the cluster did not list it, although {path.name} names it; if it is lost, "
                    "or this is another cluster, back up into a new directory"
                )
                return {run_id: reason for run_id in known_ids if run_id not in run_ids}
    return {}


def _get_manifest_number(path: Path) -> int:
    match = re.fullmatch(r"manifest-([0-9]+)", path.stem)
    return int(match[1]) if match else 0


def _read_manifest(path: Path) -> tuple[_Header, list[_RunEntry]]:
    first_line, _, content = path.read_bytes().partition(b"\n")
    try:
        header = msgspec.json.decode(first_line, type=_Header)
        if (digest := hashlib.sha256(content).hexdigest()) != header.sha256:
            raise CorruptDataError(f"{path} has the SHA-256 {digest}, expected {header.sha256}")
        return header, msgspec.json.Decoder(_RunEntry).decode_lines(content)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"{path} is not a manifest of a backup: {error}") from None


@contextlib.contextmanager
def _create_temporary_path(directory: Path) -> Iterator[Path]:
    path = directory / f".{secrets.token_hex(8)}.incomplete"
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


def _map_concurrently(function: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
    """Like `Executor.map`, which would first submit all of `items`."""
    with ThreadPoolExecutor(CONCURRENT_RUN_COUNT) as executor:
        futures: deque[Future[U]] = deque()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > CONCURRENT_RUN_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
