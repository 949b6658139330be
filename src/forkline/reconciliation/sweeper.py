"""Sweeps and scrubs, which compare many runs with a replica's disk to find what it has lost."""

import asyncio
import logging
import math
import operator
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Literal

from forkline.archives.archive_manager import ArchiveManager
from forkline.archives.descriptions import read_file_description
from forkline.errors import StorageFullError
from forkline.metadata.model import Run, get_run_id
from forkline.reconciliation.catch_up import CatchUp
from forkline.reconciliation.run_reconciler import RunReconciler
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    ReportCorruption,
    StartScrub,
)
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import Handlers
from forkline.utils.concurrency import Jobs

SCRUB_INTERVAL_SECONDS = 7 * 86_400.0
SWEEP_PAGE_SIZE = 100

logger = logging.getLogger(__name__)

# The runs that a sweep compares with the disk's records:
#   local: the unsettled runs in the node's copy of the metadata.
#   copies: all runs in that copy.
#   store: all runs in the metadata store. This also completes the node's copy.
#   scrub: as `store`, and it verifies every file on the device.
_Sweep = Literal["local", "copies", "store", "scrub"]


class Sweeper:
    """Passes runs to `RunReconciler`, which marks those as pending whose data the disk lacks.

    Notifications report only runs that change. A sweep is therefore needed whenever the disk or
    the membership has changed instead: at a start, after a file has vanished, and after a drain.
    """

    def __init__(
        self,
        replica: Replica,
        archiver: ArchiveManager,
        witness: Witness,
        poller: MetadataPoller,
        catch_up: CatchUp,
        run_reconciler: RunReconciler,
        group: asyncio.TaskGroup,
    ) -> None:
        self.has_swept = False  # since the last change of the membership or possible loss of data
        # Damage to the log may have interrupted a scrub, and is a reason for one in any case.
        self.requested_sweeps: list[_Sweep] = [
            "scrub" if replica.store.log.has_stopped_for_damage else "local"
        ]
        self._replica = replica
        self._registry = replica.context.registry
        self._archiver = archiver
        self._tier = archiver.tier
        self._witness = witness
        self._poller = poller
        self._catch_up = catch_up
        self._run_reconciler = run_reconciler
        self._verify_jobs: Jobs[str] = Jobs(group)
        # Starts and losses of files so far, and how many of them preceded the last finished sweep.
        self._loss_count, self._swept_loss_count = 1, 0
        self._scrubbed_at = asyncio.get_running_loop().time()
        if replica.archives.sizes and not witness.copies.header.is_complete:
            self._scrubbed_at = -math.inf  # the archives are of 0.1.0, or the disk is damaged
        if witness.copies.header.is_scrub_requested:
            self._scrubbed_at = -math.inf
        self._copied_slots = witness.copies.header.copied_slots
        self._unswept_paths: set[str] = set()  # of the files whose runs the last sweep has omitted

    def get_handlers(self) -> Handlers:
        return {ReportCorruption: self.report_corruption, StartScrub: self.start_scrub}

    def has_found_missing_runs(self) -> bool:
        """Unlike `has_swept`, this stays true when the membership changes."""
        return self._swept_loss_count == self._loss_count and not self._poller.needs_store_sweep

    def _note_possible_loss(self) -> None:
        """Make the node unready until the next sweep, because the disk may lack data of any run."""
        self.has_swept = False
        self._loss_count += 1
        self._catch_up.begin_comparison()

    async def report_corruption(self, request: ReportCorruption) -> None:
        run_id = get_run_id(request.stream_id)

        async def verify_run() -> None:
            await self._scrub_run(await self._registry.get_run(run_id))

        self._verify_jobs.start(run_id, verify_run)

    async def start_scrub(self, request: StartScrub) -> None:
        self.request_sweep("scrub")
        await self._store_scrub_request(True)

    async def _store_scrub_request(self, is_requested: bool) -> None:
        with suppress(StorageFullError):
            await self._witness.update_header(is_scrub_requested=is_requested)

    def _request_due_scrub(self) -> None:
        now = asyncio.get_running_loop().time()
        if self.has_swept and now > self._scrubbed_at + SCRUB_INTERVAL_SECONDS:
            self._scrubbed_at = now
            self.request_sweep("scrub")

    def request_sweep(self, sweep: _Sweep) -> None:
        # The first element may be running already, and have passed what the caller changed.
        if sweep not in self.requested_sweeps[1:]:
            self.requested_sweeps.append(sweep)

    async def sweep_runs(self) -> None:
        """Compare every run with the disk, which may be empty, old or damaged."""
        self._request_due_scrub()
        if self._poller.needs_store_sweep:
            self._poller.needs_store_sweep = False
            self._note_possible_loss()
            self.requested_sweeps = ["store", *(s for s in self.requested_sweeps if s == "scrub")]
        if self._copied_slots != self._witness.copies.header.copied_slots:
            has_lost_slots = any(
                map(operator.gt, self._copied_slots, self._witness.copies.header.copied_slots)
            )
            self._copied_slots = self._witness.copies.header.copied_slots
            if has_lost_slots:
                self.request_sweep("copies")
        while self.requested_sweeps:
            sweep, loss_count = self.requested_sweeps[0], self._loss_count
            if not self._poller.is_resumed:
                await self._replica.context.directory.refresh()
            if sweep == "scrub":
                await self._scrub_files()
                await self._store_scrub_request(True)
            runs = (
                self._iterate_copies(sweep)
                if sweep in ("local", "copies")
                else self._witness.iterate_and_record_runs()
            )
            archives = self._replica.archives
            paths = set(archives.sizes if sweep == "local" else ())
            async for run in runs:
                if paths:
                    paths.difference_update(archives.get_path(s.stream_id) for s in run.streams)
                if sweep == "scrub":
                    await self._scrub_run(run)
                self._run_reconciler.mark_if_pending(run)
            await self._witness.complete_time_index()
            while await self._witness.count_next_runs(SWEEP_PAGE_SIZE):
                pass  # the first sweep has read the store, and not the disk's copies
            await self._run_reconciler.last_copies.count_holders()
            if sweep == "scrub":
                if self._tier:
                    await self._tier.request_scrub()
                await self._store_scrub_request("scrub" in self.requested_sweeps[1:])
            del self.requested_sweeps[0]
            self._unswept_paths |= paths
            self._swept_loss_count = loss_count
            self.has_swept |= not self.requested_sweeps
            self._request_due_scrub()

    async def sweep_files(self) -> None:
        """Find the settled runs that have files here. Those are a cache, or await their removal."""
        archives = self._replica.archives
        for path in sorted(self._unswept_paths):
            description = await read_file_description(archives.disk, path)
            if description and (copy := await self._witness.read_copy(description.run_id)):
                self._run_reconciler.mark_if_pending(copy.run)
            elif description is None and path in archives.sizes:
                self.request_sweep("copies")
            self._unswept_paths.discard(path)

    async def _iterate_copies(self, sweep: _Sweep) -> AsyncIterator[Run]:
        """Yield the disk's copies, and drop those of slots that have moved away."""
        witness, after = self._witness, ""
        list_runs = witness.list_unsettled_runs if sweep == "local" else witness.list_runs
        while runs := await (
            witness.count_next_runs(SWEEP_PAGE_SIZE)
            if sweep == "local" and after == witness.run_counts.cursor
            else list_runs(after, SWEEP_PAGE_SIZE)
        ):
            for run in runs:
                yield run
            await witness.observe_runs([run for run in runs if not witness.needs_copy(run)])
            after = runs[-1].run_id

    async def check_archives(self) -> None:
        """Detect files that vanish under the running process. Only a sweep finds their runs."""
        archives = self._replica.archives
        if paths := await archives.check_next_files():
            self._note_possible_loss()
            paths += await archives.check_all_files()
            logger.error("%d archives were removed or resized, such as %s", len(paths), paths[0])
            self._note_possible_loss()  # a sweep that began meanwhile has missed some of them
            self.request_sweep("local")

    async def _scrub_files(self) -> None:
        """Read from the device every file that is no run's archive."""
        await self._witness.verify_table()
        await self._replica.store.scrub_segments()
        for scrub_files in self._replica.store.log.scrub_listeners:
            await scrub_files()

    async def _scrub_run(self, run: Run) -> None:
        for stream in () if run.is_deleted else run.streams:
            await self._replica.store.verify_stream(stream.stream_id)
            if stream.is_final:
                await self._archiver.verifier.verify_archive(stream)
                await self._archiver.producer.add_description(run, stream)
        if self._replica.archives.has_intact_archive(run.primary_stream.stream_id):
            await self._run_reconciler.results.copier.copy_from_archive(run)
        self._run_reconciler.mark_if_pending(run)
