"""The files of a backup directory.

    manifest-N.jsonl             a `ManifestHeader`, then a `RunEntry` for each run
    archives/RUN-HASH.archive    a run's records or late records; manifests share these files

A manifest is written last. No backup removes a manifest or an archive, or changes its records.
"""

import hashlib
import re
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from forkline.errors import CorruptDataError
from forkline.records.formats import archive
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.schema import Roster, RunInfo

MANIFEST_PATTERN = "manifest-*.jsonl"
ARCHIVE_DIRECTORY = "archives"


class ManifestHeader(msgspec.Struct, frozen=True):
    # In version 1, an entry can be behind an earlier one, and lacks `initial_labels`.
    # Version 3 has options of the method that a reader of version 2 would silently drop.
    format_version: Literal[1, 2, 3]
    sha256: str  # of the following lines
    failures: dict[str, str]  # the runs that were not saved from the cluster, with the reasons


class RunEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    run: RunInfo
    result: str | None = None  # the sealed reply
    roster: list[Any] | Roster | None = None  # packed if it lists tests
    # The record set digests of the archives, from which their names follow.
    records_digest: str | None = None
    late_records_digest: str | None = None

    @property
    def state(self) -> str:
        return "open" if self.run.state == "sealing" else self.run.state


class Manifest(NamedTuple):
    entries: dict[str, RunEntry]  # by run ID
    failures: dict[str, str]  # as in `ManifestHeader`
    format_version: Literal[1, 2, 3] = 3


def encode_manifest(manifest: Manifest) -> bytes:
    content = msgspec.json.Encoder().encode_lines(manifest.entries.values())
    header = ManifestHeader(
        manifest.format_version, hashlib.sha256(content).hexdigest(), manifest.failures
    )
    return b"%b\n%b" % (msgspec.json.encode(header), content)


def read_manifest(path: Path) -> Manifest:
    first_line, _, content = path.read_bytes().partition(b"\n")
    try:
        header = msgspec.json.decode(first_line, type=ManifestHeader)
        if (digest := hashlib.sha256(content).hexdigest()) != header.sha256:
            raise CorruptDataError(f"{path} has the SHA-256 {digest}, expected {header.sha256}")
        entries = msgspec.json.Decoder(RunEntry).decode_lines(content)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"{path} is not a manifest of a backup: {error}") from None
    return Manifest(
        {entry.run.run_id: entry for entry in entries}, header.failures, header.format_version
    )


def list_manifests(directory: Path) -> list[Path]:
    """Return the paths of the manifests, the oldest first."""
    return sorted(directory.glob(MANIFEST_PATTERN), key=get_manifest_number)


def get_manifest_number(path: Path) -> int:
    match = re.fullmatch(r"manifest-([0-9]+)", path.stem)
    return int(match[1]) if match else 0


def get_archive_path(directory: Path, run_id: str, digest: str) -> Path:
    """The hash tells apart IDs that a file system would not, and the name has no ':'."""
    name = re.sub(r"[^A-Za-z0-9._-]", "_", run_id)[:100]
    suffix = hashlib.sha256(f"{run_id} {digest}".encode()).hexdigest()[:32]
    return directory / ARCHIVE_DIRECTORY / f"{name}-{suffix}.archive"


def verify_archive(path: Path, digest: str, result: bytes | None = None) -> None:
    """Raise `CorruptDataError` unless the archive is intact, with `digest` and any `result`."""
    try:
        found_digest = archive.verify_checksums(path).record_set_digest
    except FileNotFoundError:
        raise CorruptDataError(f"the backup lacks {path}") from None
    if found_digest != digest:
        raise CorruptDataError(f"{path} has record set digest {found_digest}, expected {digest}")
    if result and result not in archive.read_description(path):
        raise CorruptDataError(f"{path} lacks the sealed result")


def read_saved_ids(directory: Path, run_id: str, digest: str | None) -> set[str]:
    """Return the hex IDs of the records in the archive with `digest`."""
    if digest is None:
        return set()
    record_ids = archive.read_record_ids(get_archive_path(directory, run_id, digest))
    return set(record_ids.hex(" ", RECORD_ID_SIZE).split())


def get_creation_fields(run: RunInfo, document_type: type[msgspec.Struct]) -> dict[str, Any]:
    """Return the fields of `document_type` with which the run was created."""
    fields = {name: getattr(run, name) for name in document_type.__struct_fields__}
    return fields if run.initial_labels is None else fields | {"labels": run.initial_labels}
