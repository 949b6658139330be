"""Restoring a sealed run by uploading its archive files, which is much faster than its records."""

import secrets

import msgspec

from forkline.backup.backup_files import (
    RunEntry,
    describe_archive,
    format_archive_name,
    get_creation_fields,
    open_archive,
)
from forkline.backup.backup_store import BackupStore
from forkline.backup.store_errors import UnreadableFileError
from forkline.backup_schema import (
    ArchivedRunRestoration,
    RestoreCompletion,
    RestoreOwner,
    RunRestoration,
    UploadedArchive,
)
from forkline.client import Client
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    RunExistsError,
)
from forkline.records.formats.archive_description import ArchiveContent
from forkline.records.formats.archive_format import FrameReader
from forkline.schema import RunConfig

PART_BYTES = 2**22


def restore_archives(
    client: Client, store: BackupStore, entry: RunEntry, owner: RestoreOwner | None
) -> bool:
    """Create the sealed run of `entry`. Returns False if it must be restored record by record."""
    run = entry.run
    assert entry.records_digest is not None
    if run.roster_digest and not entry.roster_archive_digest:
        return False
    try:
        roster_digest = entry.roster_archive_digest
        request = ArchivedRunRestoration(
            config=RunConfig(**get_creation_fields(run, RunConfig)),
            restoration=RunRestoration(
                created_at=run.created_at,
                lost_disks=run.lost_disks,
                sealed_at=run.sealed_at,
                result=entry.result,
                record_set_digest=entry.records_digest,
                owner=owner,
            ),
            completion=RestoreCompletion(
                labels=run.labels,
                is_pinned=run.is_pinned,
                may_lack_pin=run.may_lack_pin,
                versions=entry.edit_versions,
            ),
            roster=_upload_archive(client, store, entry, "roster", roster_digest)
            if roster_digest
            else None,
            records=_upload_archive(client, store, entry, "records", entry.records_digest),
        )
        client.restore_archived_run(run.run_id, request)
    except UnreadableFileError:
        # The manifest has the roster too. Without its records, a run would stay restoring.
        with open_archive(store, run.run_id, entry.records_digest):
            return False
    except (
        ConflictError,
        CorruptDataError,
        InvalidRequestError,
        LimitExceededError,
        NotFoundError,
        RunExistsError,
    ):
        return False  # an earlier format or release, a lost upload, large labels or an existing run
    return True


def _upload_archive(
    client: Client, store: BackupStore, entry: RunEntry, content: ArchiveContent, digest: str
) -> UploadedArchive:
    """Upload an archive of the backup to the cluster, and return its upload ID.

    Its description is replaced by the one that a node writes. That of a backup also states what the
    run lacked at the time, which a node's file could not keep current.
    """
    run_id, upload_id = entry.run.run_id, secrets.token_hex(16)
    result = entry.result.encode() if entry.result and content == "records" else None
    description = msgspec.json.encode(describe_archive(entry.run, content, result))
    with store.open_file(format_archive_name(run_id, digest)) as path, open(path, "rb") as file:
        reader, part, offset = FrameReader(file), bytearray(), 0
        for chunk in reader.iterate_copy(description):
            part += chunk
            while len(part) > PART_BYTES:
                client.upload_archive(run_id, upload_id, offset, bytes(part[:PART_BYTES]))
                offset += PART_BYTES
                del part[:PART_BYTES]
        client.upload_archive(run_id, upload_id, offset, bytes(part))
    return UploadedArchive(
        upload_id=upload_id, record_set_digest=digest, record_count=reader.info.record_count
    )
