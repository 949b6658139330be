"""The files of a backup.

    manifest-N.jsonl             a `ManifestHeader`, then a `RunEntry` for each run
    archives/RUN-HASH.archive    a run's records, late records or roster; shared by manifests
    record_ids/RUN-HASH.v1       the IDs in such an archive, if its records can still grow

A manifest is written last. An incremental one has only the runs that have changed since its parent.
Only pruning removes a file, and nothing changes an archive's records.
"""

import contextlib
import fnmatch
import hashlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path, PurePosixPath
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec

from forkline.backup.backup_store import ARCHIVE_DIRECTORY, RECORD_ID_DIRECTORY, BackupStore
from forkline.backup.store_errors import MissingFileError, UnreadableFileError
from forkline.backup_schema import EditVersions, RunVersions
from forkline.errors import CorruptDataError, ObjectStoreError
from forkline.records.formats import archive
from forkline.records.formats.archive_description import ArchiveContent, ArchiveDescription
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.set_digest import hash_sorted_ids
from forkline.schema import Roster, RunConfig, RunInfo

MANIFEST_PATTERN = "manifest-*.jsonl"

T = TypeVar("T")


class ManifestHeader(msgspec.Struct, frozen=True):
    # In version 1, an entry can be behind an earlier one, and lacks `initial_labels`.
    # Version 3 has options of the method that a reader of version 2 would silently drop.
    # Version 4 can be incremental.
    # Version 5 has `cluster_id` and `versions`.
    format_version: Literal[1, 2, 3, 4, 5]
    sha256: str  # of the following lines
    failures: dict[str, str]  # the runs that were not saved from the cluster, with the reasons
    parent: str | None = None  # the name of the manifest that has the other runs
    cursor: str = ""  # for the changes since; empty: the next backup must compare every run


class RunEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a manifest says about one run."""

    run: RunInfo
    result: str | None = None  # the sealed reply
    roster: list[Any] | Roster | None = None  # packed if it lists tests
    # The record set digests of the archives, from which their names follow.
    records_digest: str | None = None
    late_records_digest: str | None = None
    roster_archive_digest: str | None = None  # a restore can use that archive in place of `roster`
    # Both are absent if the manifest's format, or the cluster's release, is an earlier one.
    cluster_id: str = ""
    versions: RunVersions | None = None  # a deleted run has none
    # The cluster is a restored copy that is not promoted, and another has saved the run here.
    is_shared: bool = False

    @property
    def archive_names(self) -> list[str]:
        digests = self.records_digest, self.late_records_digest, self.roster_archive_digest
        return [format_archive_name(self.run.run_id, digest) for digest in digests if digest]

    @property
    def edit_versions(self) -> EditVersions | msgspec.UnsetType:
        if self.versions is None:
            return msgspec.UNSET
        return msgspec.convert(self.versions, EditVersions, from_attributes=True)

    @property
    def state(self) -> str:
        return "open" if self.run.state == "sealing" else self.run.state


class Manifest(NamedTuple):
    entries: dict[str, RunEntry]  # by run ID
    failures: dict[str, str]  # as in `ManifestHeader`
    format_version: Literal[1, 2, 3, 4, 5] = 5
    parent: str | None = None
    cursor: str = ""


def encode_manifest(manifest: Manifest) -> bytes:
    content = msgspec.json.Encoder().encode_lines(manifest.entries.values())
    header = ManifestHeader(
        manifest.format_version, "", manifest.failures, manifest.parent, manifest.cursor
    )
    header = msgspec.structs.replace(header, sha256=_compute_manifest_digest(header, content))
    return b"%b\n%b" % (msgspec.json.encode(header), content)


def write_manifest(store: BackupStore, name: str, manifest: Manifest, *, is_new: bool) -> None:
    """Raises `ObjectStoreError` unless the store then returns the same bytes."""
    with store.create_temporary_path() as path:
        path.write_bytes(content := encode_manifest(manifest))
        store.add_file(path, name, is_new=is_new)
    with store.open_file(name) as path:
        if path.read_bytes() != content:
            raise ObjectStoreError(f"{store.locate_file(name)} differs from what was written")


def read_with_retry(read: Callable[[], T]) -> T:
    """Repeat a failed read, because a bucket can deny a file or damage it in transit.

    Raises:
        MissingFileError, UnreadableFileError: a later read may still succeed.
        CorruptDataError: two reads have found the same damage.
    """
    try:
        return read()
    except CorruptDataError as error:
        first_error = error
    try:
        return read()
    except (MissingFileError, UnreadableFileError):
        raise
    except CorruptDataError as error:
        if str(error) != str(first_error):
            raise UnreadableFileError(str(error)) from None
        raise


def read_manifest_file(store: BackupStore, name: str) -> Manifest:
    """Return a manifest without the entries of its parent."""
    with store.open_file(name) as path:
        first_line, _, content = path.read_bytes().partition(b"\n")
    subject = store.locate_file(name)
    try:
        header = msgspec.json.decode(first_line, type=ManifestHeader)
        if (digest := _compute_manifest_digest(header, content)) != header.sha256:
            raise CorruptDataError(f"{subject} has the SHA-256 {digest}, expected {header.sha256}")
        entries = msgspec.json.Decoder(RunEntry).decode_lines(content)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"{subject} is not a manifest of a backup: {error}") from None
    by_id = {entry.run.run_id: entry for entry in entries}
    return Manifest(by_id, header.failures, header.format_version, header.parent, header.cursor)


def read_manifest(store: BackupStore, name: str) -> Manifest:
    """Return a manifest with every run of its backup."""
    manifest = ancestor = read_manifest_file(store, name)
    entries = manifest.entries
    while ancestor.parent:
        ancestor = read_manifest_file(store, ancestor.parent)
        for run_id, entry in ancestor.entries.items():
            if run_id not in manifest.failures:  # each backup retries its parent's failures
                entries.setdefault(run_id, entry)
    return manifest._replace(parent=None)


def _compute_manifest_digest(header: ManifestHeader, content: bytes) -> str:
    digest = hashlib.sha256(content)
    if header.format_version >= 4:
        digest.update(msgspec.json.encode((header.failures, header.parent, header.cursor)))
    return digest.hexdigest()


def list_manifests(store: BackupStore) -> list[str]:
    """Return the names of the manifests, the oldest first."""
    return sorted(fnmatch.filter(store.list_files(), MANIFEST_PATTERN), key=get_manifest_number)


def get_manifest_number(name: str) -> int:
    match = re.fullmatch(r"manifest-([0-9]+)\.jsonl", name)
    return int(match[1]) if match else 0


def format_archive_name(run_id: str, digest: str) -> str:
    """Return the archive's path in a backup, which is valid on any file system.

    Special characters are replaced, so a hash distinguishes the run IDs that then look alike.
    """
    name = re.sub(r"[^A-Za-z0-9._-]", "_", run_id)[:100]
    suffix = hashlib.sha256(f"{run_id} {digest}".encode()).hexdigest()[:32]
    return f"{ARCHIVE_DIRECTORY}/{name}-{suffix}.archive"


@contextlib.contextmanager
def open_archive(store: BackupStore, run_id: str, digest: str) -> Iterator[Path]:
    """Yield a local path. Raises `CorruptDataError` unless it is intact, with `digest`."""
    with store.open_file(format_archive_name(run_id, digest)) as path:
        if (found_digest := archive.verify_checksums(path).record_set_digest) != digest:
            raise CorruptDataError(
                f"{path} has record set digest {found_digest}, expected {digest}"
            )
        yield path


def read_saved_ids(store: BackupStore, run_id: str, digest: str | None) -> set[str]:
    """Return the hex IDs of the records in the archive with `digest`."""
    if digest is None:
        return set()
    with open_archive(store, run_id, digest) as path:
        return _split_record_ids(archive.read_record_ids(path))


def format_id_copy_name(archive_name: str) -> str:
    """Return the path of the copy of an archive's record IDs."""
    return f"{RECORD_ID_DIRECTORY}/{PurePosixPath(archive_name).stem}.v1"


def write_id_copy(store: BackupStore, archive_path: Path, archive_name: str) -> None:
    """Save the IDs of a local archive, so that a later backup can be compared without it."""
    with store.create_temporary_path() as path:
        path.write_bytes(archive.read_record_ids(archive_path))
        store.add_file(path, format_id_copy_name(archive_name))


def read_id_copy(store: BackupStore, run_id: str, digest: str) -> set[str]:
    """Like `read_saved_ids`, from the file of `write_id_copy`."""
    with store.open_file(format_id_copy_name(format_archive_name(run_id, digest))) as path:
        record_ids = path.read_bytes()
    if (found_digest := hash_sorted_ids(record_ids)) != digest:
        raise CorruptDataError(f"{path} has record set digest {found_digest}, expected {digest}")
    return _split_record_ids(record_ids)


def _split_record_ids(record_ids: bytes) -> set[str]:
    return set(record_ids.hex(" ", RECORD_ID_SIZE).split())


def describe_archive(
    run: RunInfo, content: ArchiveContent, result: bytes | None
) -> ArchiveDescription:
    return ArchiveDescription(
        run_id=run.run_id,
        content=content,
        config=msgspec.structs.replace(
            RunConfig(**get_creation_fields(run, RunConfig)), labels=run.labels
        ),
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        result=msgspec.Raw(result or b"null"),
    )


def get_creation_fields(run: RunInfo, document_type: type[msgspec.Struct]) -> dict[str, Any]:
    """Return the fields of `document_type` with which the run was created."""
    fields = {name: getattr(run, name) for name in document_type.__struct_fields__}
    return fields if run.initial_labels is None else fields | {"labels": run.initial_labels}
