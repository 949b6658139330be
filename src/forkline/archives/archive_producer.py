"""Obtaining a stream's archive: from a peer that has it, or else from the log's batches."""

import asyncio
import functools
import logging
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from forkline.archives.archive_mover import commit_stream_change
from forkline.archives.archive_schedule import ArchiveSchedule
from forkline.archives.archive_transfer import ArchiveTransfer
from forkline.archives.archive_verifier import check_archive_digest
from forkline.archives.salvage import require_unlisted, salvage_batches, salvage_unlisted_stream
from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import Run, Stream
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_format import HEADER_WITHOUT_DESCRIPTION
from forkline.replication.lost_streams import inspect_copies
from forkline.replication.quorum_reader import select_final
from forkline.replication.reducers import Reducers
from forkline.replication.replica import Replica
from forkline.replication.result_reader import ResultReader
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.storage.batch_sets import omit_unfinished_transactions, unite_batches

MAX_CONCURRENT_BUILDS = 1  # they share the disk with the log's commits

logger = logging.getLogger(__name__)


class ArchiveProducer:
    """Builds or copies archives, and installs one only if it has its stream's digest."""

    def __init__(
        self,
        replica: Replica,
        runs: ConfirmedRuns,
        reducers: Reducers,
        schedule: ArchiveSchedule,
        transfer: ArchiveTransfer,
    ) -> None:
        self.mismatched_ids: set[str] = set()  # streams whose batches here give another digest
        self._replica = replica
        self._context = replica.context
        self._archives = replica.archives
        self._runs = runs
        self._results = ResultReader(replica.context)
        self._reducers = reducers
        self._schedule = schedule
        self._transfer = transfer
        self._attempted_ids: set[str] = set()  # closed streams that this node has begun to archive
        self._build_slots = asyncio.Semaphore(MAX_CONCURRENT_BUILDS)

    def forget_stream(self, stream_id: str) -> None:
        self.mismatched_ids.discard(stream_id)
        self._attempted_ids.discard(stream_id)

    def may_build_from_log(self, stream_id: str) -> bool:
        """Whether the log has batches of an archived stream that may give its digest."""
        batches = self._replica.store.list_batches(stream_id)
        return stream_id not in self.mismatched_ids and bool(omit_unfinished_transactions(batches))

    async def copy_mismatched_batches(self, archived: Stream) -> None:
        """Pull the batches from which the peers have failed to build the stream's archive.

        If every archive is lost, those hold the remaining records, and the union of several logs
        can be the whole stream. A further batch changes the digest, so a log that may give the
        right one is left as it is.
        """
        stream_id, store = archived.stream_id, self._replica.store
        replies = await inspect_copies(self._context, archived)
        copies = {name: copy for name, copy in replies.items() if copy}
        if any(copy.has_archive for copy in copies.values()):
            return
        listings = {name: copy.mismatched_batches for name, copy in copies.items()}
        missing = store.find_missing(stream_id, unite_batches(listings.values()))
        try:
            if missing and not self.may_build_from_log(stream_id):
                sources = [name for name, batches in listings.items() if batches]
                await self._replica.pull_batches(archived, missing, sources)
        finally:
            if store.find_missing(stream_id, missing) != missing:
                self.mismatched_ids.discard(stream_id)
            if (batches := store.list_batches(stream_id)) and batches in listings.values():
                self.mismatched_ids.add(stream_id)

    async def obtain_archive(self, run: Run, stream: Stream) -> None:
        # No peer has the archive before the first attempt of the replica that has the first rank.
        is_first = (
            stream.state == "closed"
            and self._schedule.get_build_rank(stream) == 0
            and stream.stream_id not in self._attempted_ids
        )
        if is_first:
            self._attempted_ids.add(stream.stream_id)
        async with self._transfer.replace_archive(stream) as path:
            if is_first or not await self._transfer.copy_archive(stream, path):
                await self._build_archive(run, stream, path)

    async def add_description(self, run: Run, stream: Stream) -> None:
        """Rewrite an archive of 0.1.0, so that it too holds its run's configuration and result."""
        stream_id, header = stream.stream_id, HEADER_WITHOUT_DESCRIPTION
        try:
            if not self._archives.has_intact_archive(stream_id) or (
                await self._archives.read(stream_id, 0, len(header)) != header
            ):
                return
            async with self._transfer.replace_archive(stream) as path, self._build_slots:
                check_archive_digest(stream, await self._write_archive(run, stream, path))
                self._archives.require_archive(stream_id)  # the run may have been deleted
        except ForklineError as error:
            logger.info("the next scrub will rewrite the archive of %s: %s", stream_id, error)

    async def salvage_lost_batches(self, run: Run, stream: Stream) -> None:
        """Save this log's batches of a stream whose loss an operator has accepted.

        The disk has returned since, and may have the only copy of acknowledged records. That also
        holds for a node that the acceptance does not name, if the stream has closed without it.
        """
        replica = self._replica
        losses = stream.accepted_losses
        is_lost = stream.is_abandoned or replica.name in losses or any(losses.values())
        if is_lost and stream.kind != "roster" and stream.stream_id in replica.store.streams:
            run = run.replace_stream(stream.stream_id, is_abandoned=False)
            description = describe_archive(replace(run, sealed_at=None, result=None), stream)
            async with self._build_slots:
                with self._transfer.backoff.guard_write(stream.stream_id):
                    await salvage_batches(replica, self._reducers, run, stream, description)

    async def free_unlisted_streams(self, stream_ids: list[str]) -> None:
        """Save and drop the batches of one run's streams that the metadata store has lost.

        Raises:
            ForklineError: work remains; call again later.
        """
        for stream_id in stream_ids:
            if stream_id in self._replica.store.streams:
                await require_unlisted(self._replica, self._runs, stream_id)
                async with self._build_slots:
                    with self._transfer.backoff.guard_write(stream_id):
                        await salvage_unlisted_stream(self._replica, self._reducers, stream_id)

    async def _build_archive(self, run: Run, stream: Stream, path: str) -> None:
        if stream.manifest is None:
            stream = self._guess_manifest(stream)
        await self._replica.pull_batches(stream, stream.manifest or {}, ())
        rank = self._schedule.get_build_rank(stream)
        if rank and not self._schedule.may_take_over(stream, rank):
            raise UnavailableError(f"another replica is archiving {stream.stream_id!r}")
        async with self._schedule.acquire_slot(self._build_slots, stream):
            # A peer may have taken over while this one waited for a slot.
            is_late = self._schedule.may_take_over(stream, 1)
            if not (is_late and await self._transfer.copy_archive(stream, path)):
                digest = await self._write_archive(run, stream, path)
                if digest != stream.record_set_digest:
                    await self._correct_digest(run, run.get_stream(stream.stream_id), digest)
                    self.mismatched_ids.add(stream.stream_id)
                check_archive_digest(stream, digest)

    async def _correct_digest(self, run: Run, stream: Stream, archive_digest: str) -> None:
        """0.3.0 could close a stream with the digest of an index that held a record twice.

        The manifest defines the stream's records. If the archive and a new index of those agree,
        store their digest and raise `UnavailableError`, so that the next attempt uses it.
        """
        if stream.manifest is None or stream.incorrect_digest:
            return
        selection = select_final(run, replace(stream, record_set_digest=None))
        counts = await self._reducers.count_records(selection)
        if counts.record_set_digest != archive_digest:
            return
        logger.warning("correcting the digest with which %s was closed", stream.stream_id)
        corrected = run.replace_stream(
            stream.stream_id,
            record_set_digest=archive_digest,
            incorrect_digest=stream.record_set_digest,
            record_count=counts.record_count if stream.is_evacuated else 0,
        )
        await commit_stream_change(self._context, self._runs, corrected, run)
        raise UnavailableError(f"the digest of {stream.stream_id!r} has changed")

    def _guess_manifest(self, stream: Stream) -> Stream:
        """Return the archived `stream` as if it were closed with the batches in this node's log.

        A remounted disk may hold the log batches of a stream whose archives were lost with the
        replacement disks. An archive that is built from them is installed only if its digest
        matches.
        """
        if not self.may_build_from_log(stream.stream_id):
            raise UnavailableError(f"no reachable replica has the archive of {stream.stream_id!r}")
        batches = omit_unfinished_transactions(self._replica.store.list_batches(stream.stream_id))
        return replace(stream, state="closed", manifest=batches)

    async def _write_archive(self, run: Run, stream: Stream, path: str) -> str:
        """Write the records that this node has of `stream` to `path`, and return their digest."""
        disk = self._archives.disk
        await disk.run(functools.partial(disk.write, path, 0, []))
        if run.result_digest and stream.kind == "records":
            abridged, run = run, replace(run, result=None)
            with suppress(UnavailableError):  # this can be the only copy of the records
                run = replace(run, result=await self._results.read_result(abridged))
        return await self._reducers.build_archive(
            select_final(run, stream), disk.get_absolute_path(path), describe_archive(run, stream)
        )


def describe_archive(run: Run, stream: Stream) -> bytes:
    """Return the encoded `ArchiveDescription` of `stream`. `run.result` must not be abridged."""
    stream_ids = [item.stream_id for item in run.record_streams if stream.kind == "records"]
    description = ArchiveDescription(
        run_id=run.run_id,
        content=stream.kind,
        part_index=stream_ids.index(stream.stream_id) if stream_ids else 0,
        part_count=len(stream_ids) or 1,
        config=replace(run.config, labels=run.labels),  # A label can mark the run as partial.
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        result=msgspec.Raw(run.result if stream.kind == "records" and run.result else b"null"),
    )
    return msgspec.json.encode(description)
