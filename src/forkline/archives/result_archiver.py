"""Leaving the bytes of a sealed result to its archive, so that the metadata store stays small."""

import asyncio
import hashlib

from forkline.archives.archive_manager import NO_OBJECT_STORE_MESSAGE, ArchiveManager
from forkline.archives.archive_placement import get_replica_rank
from forkline.archives.archive_transfer import CHECK_TIMEOUT_SECONDS
from forkline.archives.descriptions import read_file_description
from forkline.archives.result_copies import ResultCopier
from forkline.archives.run_queue import RunQueue
from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import Run, StoredObject
from forkline.replication.replica import Replica
from forkline.replication.result_reader import ReadResult
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import Handlers, PeerRequest, call_replicas
from forkline.utils.concurrency import repeat_forever

WORKER_COUNT = 8
COPY_INTERVAL_SECONDS = 0.25
TAKEOVER_SECONDS = 5.0  # for each rank


class CheckResult(PeerRequest, frozen=True):
    """Reply: whether the archive of the run's primary stream has its result. Fails without one."""

    run: Run


class ResultArchiver:
    """Abridges `Run.result`, and serves the whole reply afterwards.

    Invariant: a result is abridged only after it was read from the primary stream's object, or else
    from the archives of all its replicas. A disk that had stored the whole value keeps the reply,
    and any other obtains it through `copier`.
    """

    def __init__(
        self, replica: Replica, witness: Witness, runs: ConfirmedRuns, manager: ArchiveManager
    ) -> None:
        self.queue = RunQueue()
        # This node's own turns, until a retry fails too: a replica that is down must return first.
        self.pending_ids: set[str] = set()
        self.copier = ResultCopier(replica.context, witness, self.read_result)
        self._context = replica.context
        self._archives = replica.archives
        self._witness = witness
        self._runs = runs
        self._manager = manager

    def get_handlers(self) -> Handlers:
        return {CheckResult: self.check_result, ReadResult: self.read_result}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(
                repeat_forever(self.copier.copy_missing_results, COPY_INTERVAL_SECONDS)
            )
            for _ in range(WORKER_COUNT):
                group.create_task(self.queue.run_worker(self._process_run))

    def track_run(self, run: Run) -> None:
        """Queue `run` if its result can be abridged. `run` can be outdated."""
        if _may_abridge(run) and run.version > self.queue.get_version(run.run_id):
            stream = self._context.directory.reassign_stream(run, run.primary_stream)
            if (rank := get_replica_rank(self._context, stream)) < len(stream.replicas):
                self.queue.add_run(run.run_id, run.version, rank * TAKEOVER_SECONDS)
                self.pending_ids.update([] if rank else [run.run_id])

    async def check_result(self, request: CheckResult) -> bool:
        run = request.run
        self._archives.require_archive(run.primary_stream.stream_id)
        if (result := await self._read_file(run)) is None:
            await self._manager.producer.add_description(run, run.primary_stream)
            if (result := await self._read_file(run)) is None:
                raise UnavailableError(f"the archive of run {run.run_id!r} has no description")
        return result == run.result

    async def read_result(self, request: ReadResult) -> bytes:
        run, stored = request.run, request.run.primary_stream.stored_object
        result: bytes | None
        if request.may_download and stored:
            result = await self._read_object(stored)
        elif not _has_digest(result := await self._witness.read_result(run.run_id), run):
            result = await self._read_file(run)
        if result is None or not _has_digest(result, run):
            raise UnavailableError(
                f"{self._context.settings.name} has no intact copy of it", lacks_result=True
            )
        return result

    async def _process_run(self, run_id: str) -> None:
        try:
            await self._abridge_result(run_id)
        except ForklineError:
            if self.queue.is_retry(run_id):
                self.pending_ids.discard(run_id)
            raise
        self.pending_ids.discard(run_id)

    async def _abridge_result(self, run_id: str) -> None:
        """Replace the run's result in the metadata store by its digest, if the archive has it.

        After a repeated seal, the archive can have other result bytes. The store then keeps the
        whole result.
        """
        copy = self._witness.copies.get_cached_copy(run_id)
        if copy and (copy.run.result_digest or copy.run.is_deleted):
            return
        stream, liveness = copy.run.primary_stream if copy else None, self._context.liveness
        if stream and not stream.stored_object and liveness.list_unreachable(stream.replicas):
            raise UnavailableError(f"a replica of run {run_id!r} is unreachable")
        run = await self._context.registry.get_run(run_id)
        if _may_abridge(run) and await self._is_archived(run):

            def abridge_result(current: Run) -> Run:
                is_same = (current.result, current.primary_stream.stored_object) == (
                    run.result,
                    run.primary_stream.stored_object,
                )
                return current.abridge_result() if is_same and _may_abridge(current) else current

            await self._runs.modify_run(run_id, abridge_result)

    async def _is_archived(self, run: Run) -> bool:
        stream = run.primary_stream
        if stream.stored_object:
            return await self._read_object(stream.stored_object) == run.result
        requests = dict.fromkeys(stream.replicas, CheckResult(run))
        transport = self._context.transport
        replies = await call_replicas(transport, requests, bool, CHECK_TIMEOUT_SECONDS)
        if len(replies) < len(requests):
            raise UnavailableError(f"a replica of run {run.run_id!r} has not shown its archive")
        return all(replies.values())

    async def _read_file(self, run: Run) -> bytes | None:
        path = self._archives.get_path(run.primary_stream.stream_id)
        description = await read_file_description(self._archives.disk, path)
        return bytes(description.result) if description else None

    async def _read_object(self, stored: StoredObject) -> bytes:
        if self._manager.tier is None:
            raise UnavailableError(NO_OBJECT_STORE_MESSAGE)
        return await self._manager.tier.read_result(stored)


def _may_abridge(run: Run) -> bool:
    is_whole = run.result is not None and run.result_digest is None
    is_final = run.has_checksum and not (run.is_restoring or run.is_unconfirmed)
    return is_whole and is_final and run.primary_stream.state == "archived"


def _has_digest(result: bytes | None, run: Run) -> bool:
    return result is not None and hashlib.sha256(result).digest() == run.result_digest
