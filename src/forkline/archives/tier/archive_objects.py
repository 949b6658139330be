"""Uploading, downloading, verifying and deleting the objects of a stream."""

import functools
import hashlib
import logging
from collections.abc import AsyncIterator
from contextlib import aclosing

from xxhash import xxh3_64

from forkline.archives.archive_transfer import ArchiveTransfer
from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.archives.descriptions import read_description, read_file_description
from forkline.archives.tier.backup_segments import index_segments
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore
from forkline.archives.tier.segment_pruner import is_other_sealed_run
from forkline.errors import CorruptDataError, ObjectStoreError
from forkline.metadata.model import Run, StoredObject, Stream
from forkline.replication.replica import Replica

UPLOAD_CHUNK_BYTES = 8 * 2**20  # a smaller archive takes one request, and no multipart upload

logger = logging.getLogger(__name__)


class ArchiveObjects:
    """Transfers archives between this node's disk and the object store.

    Changes no metadata.

    Invariants: no key is written twice, so a delayed write cannot replace a verified object. A
    `StoredObject` describes bytes that were read back, and that have the stream's digest.
    """

    def __init__(
        self,
        replica: Replica,
        store: ObjectStore,
        layout: ObjectLayout,
        verifier: ArchiveVerifier,
        transfer: ArchiveTransfer,
    ) -> None:
        self._replica = replica
        self._archives = replica.archives
        self._store = store
        self.layout = layout
        self._verifier = verifier
        self._transfer = transfer
        self.unverified_keys: dict[str, str] = {}  # by stream ID: uploads whose read has failed

    async def upload_archive(self, stream: Stream) -> StoredObject:
        """Write this node's archive to a new key, read it back and verify it.

        If that read fails, the next call only repeats it. Otherwise each attempt would leave an
        object in a bucket that accepts writes and refuses reads.
        """
        key = self.unverified_keys.pop(stream.stream_id, None) or await self._write_archive(stream)
        try:
            return await self.download_object(stream, key)
        except CorruptDataError as error:
            raise ObjectStoreError(f"the object store has damaged {key!r}: {error}") from None
        except ObjectStoreError:
            self.unverified_keys[stream.stream_id] = key
            raise

    async def _write_archive(self, stream: Stream) -> str:
        await self._verifier.verify_archive(stream)
        upload_id = self._replica.context.rng.randbytes(8)
        key = self.layout.format_archive_key(stream.stream_id, upload_id)
        chunk = await self._archives.read(stream.stream_id, 0, UPLOAD_CHUNK_BYTES)
        is_complete = len(chunk) < UPLOAD_CHUNK_BYTES
        await self._store.write_object(key, chunk if is_complete else self._iterate_chunks(stream))
        return key

    async def find_object(self, stream: Stream) -> StoredObject | None:
        """Like `download_object`, for any intact object in the stream's directory.

        Raises:
            ObjectStoreError: an object is unreadable, and this node has no archive to replace it.
        """
        directory, read_error = self.layout.format_stream_directory(stream.stream_id), None
        for key in await self._store.list_keys(directory):
            if not key.endswith(".archive"):
                continue
            try:
                return await self.download_object(stream, key)
            except CorruptDataError as error:
                logger.debug("the object %s is no archive of %s: %s", key, stream.stream_id, error)
            except ObjectStoreError as error:
                read_error = error
        if read_error and not self._archives.has_intact_archive(stream.stream_id):
            raise read_error
        return None

    async def has_local_result(self, run: Run) -> bool:
        """Return whether the description in this node's archive has the sealed reply of `run`."""
        path = self._archives.get_path(run.primary_stream.stream_id)
        saved = await read_file_description(self._archives.disk, path)
        return saved is not None and hashlib.sha256(saved.result).digest() == run.hash_result()

    async def download_object(self, stream: Stream, key: str) -> StoredObject:
        """Verify an object as an archive of `stream`, and install it if this node has none.

        This may use the disk's whole reserve: a node that is short of space has evicted the
        archives that exports need, and frees space only by verifying further uploads.

        Raises:
            CorruptDataError: the object is missing or damaged, or has other records.
        """
        disk, checksum, size_bytes = self._archives.disk, xxh3_64(), 0
        async with self._transfer.reserve_temporary_path(stream, 0) as path:
            async with aclosing(self._store.read_object(key)) as chunks:
                async for chunk in chunks:
                    await disk.run(functools.partial(disk.write, path, size_bytes, [chunk]))
                    checksum.update(chunk)
                    size_bytes += len(chunk)
            await self._verifier.verify_file(stream, path)
            if self._archives.has_intact_archive(stream.stream_id):
                await self._archives.remove_file(path)
            else:
                await self._archives.install(stream.stream_id, path)
        return StoredObject(key, size_bytes, checksum.digest())

    async def copy_from_peer(self, stream: Stream) -> bool:
        """Install the archive from another replica's cache. Returns whether one had it."""
        async with self._transfer.reserve_temporary_path(stream) as path:
            if is_copied := await self._transfer.copy_archive(stream, path):
                await self._archives.install(stream.stream_id, path)
        return is_copied

    async def verify_object(self, stored: StoredObject) -> None:
        """Raise `CorruptDataError` unless the object is unchanged. This needs no disk space."""
        checksum = xxh3_64()
        async for chunk in self._store.read_object(stored.key):
            checksum.update(chunk)
        if checksum.digest() != stored.checksum:
            raise CorruptDataError(f"the object {stored.key!r} fails its checksum")

    async def delete_objects(self, tombstone: Run) -> None:
        """Delete all objects of a run, including those of uploads that were never committed.

        A run that a return to older disks has lost shares its directories with a later run of its
        ID. Its objects stay, because nobody has deleted that run.
        """
        keys = []
        for stream in tombstone.streams:
            directory = self.layout.format_stream_directory(stream.stream_id)
            keys += await self._store.list_keys(directory)
        kept_keys: set[str] = set()
        for key in keys:
            if key.endswith(".archive") and not await self._is_archive_of(tombstone, key):
                kept_keys = await self._find_keys_of_lost_runs(tombstone)
                break
        for key in keys:
            if key not in kept_keys:
                await self._store.delete_object(key)

    async def _is_archive_of(self, run: Run, key: str) -> bool:
        try:
            description = await read_description(self._store.read_object(key))
        except MissingObjectError:
            return True  # another replica has deleted it
        except ObjectStoreError:
            return False  # A bucket may refuse a damaged object for good, so the segments decide.
        return description is not None and description.created_at == run.created_at

    async def _find_keys_of_lost_runs(self, run: Run) -> set[str]:
        """Return the objects of the other sealed runs with the ID of `run` in any segment."""

        def list_keys(saved_runs: list[Run]) -> list[str]:
            streams = (s for r in saved_runs if is_other_sealed_run(r, run) for s in r.streams)
            return [stream.stored_object.key for stream in streams if stream.stored_object]

        index: dict[str, list[str]] = {}
        await index_segments(self._store, self.layout.segment_directory, index, list_keys)
        if segment_key := next((key for key, keys in index.items() if keys), None):
            logger.warning(
                "the objects of a lost run with the ID %s stay; the segment %s has that run",
                run.run_id,
                segment_key,
            )
        return set().union(*index.values())

    async def _iterate_chunks(self, stream: Stream) -> AsyncIterator[bytes]:
        offset = 0
        while chunk := await self._archives.read(stream.stream_id, offset, UPLOAD_CHUNK_BYTES):
            yield chunk
            offset += len(chunk)
