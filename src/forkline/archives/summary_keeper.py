"""Deletes, evicts and uploads the summary files that a node's archiver has written."""

import asyncio
import functools
from contextlib import suppress
from typing import NamedTuple, NoReturn

from forkline.archives.archive_placement import get_replica_rank
from forkline.archives.run_queue import RunQueue
from forkline.archives.tier.archive_cache import MIN_FREE_RESERVE_MULTIPLE
from forkline.archives.tier.archive_tier import ArchiveTier
from forkline.archives.tier.object_store import MissingObjectError, read_whole_object
from forkline.errors import CorruptDataError
from forkline.metadata.model import Run, Stream, get_run_id
from forkline.records.formats import summary_format
from forkline.records.formats.summary_format import SUMMARY_DIRECTORY, SUMMARY_SUFFIX
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import FetchSummary, ScanSummaries
from forkline.rpc.transport import Handlers
from forkline.storage.read_errors import salvage_ranges
from forkline.utils.concurrency import repeat_forever

MAX_FILE_COUNT, MAX_TOTAL_BYTES = 2**14, 2**34
MAX_CACHE_FRACTION = 1 / 8  # of `archive_cache_bytes`, and in addition to it
EVICTION_INTERVAL_SECONDS = 1.0
SCAN_INTERVAL_SECONDS = 3600.0  # finds the files of an archiver that died before its report
UPLOAD_TURN_SECONDS = 5.0  # for each earlier replica, so that usually only the first uploads


class _SummaryFile(NamedTuple):
    stream_id: str
    size_bytes: int
    needs_upload: bool


class SummaryKeeper:
    """Summaries are a cache, so any file may be removed at any time.

    Invariant: after a file is found or uploaded, its run is read from the store. So neither a file
    nor an object outlasts a deletion that raced with its writing.
    """

    def __init__(self, replica: Replica, tier: ArchiveTier | None) -> None:
        self._context, self._disk, self._tier = replica.context, replica.archives.disk, tier
        self._files: dict[str, _SummaryFile] = {}  # by name, in the order of their discovery
        self._names: dict[str, set[str]] = {}  # by run ID
        self._total_bytes = 0
        self._queue, self._needs_scan = RunQueue(), asyncio.Event()
        replica.store.log.scrub_listeners.append(self._scrub_files)

    def get_handlers(self) -> Handlers:
        return {ScanSummaries: self.request_scan, FetchSummary: self.fetch_summary}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._queue.run_worker(self._process_run))
            group.create_task(repeat_forever(self._evict_files, EVICTION_INTERVAL_SECONDS))
            await self._scan_forever()

    def track_run(self, run: Run) -> None:
        """Note a value of `run`, which may be older than the one in the metadata store."""
        for name in self._names.get(run.run_id, ()):
            file = self._files[name]
            if not (stream := self._find_own_stream(run, file)):
                self._queue.add_run(run.run_id)
            elif file.needs_upload and stream.stored_object:
                delay_seconds = get_replica_rank(self._context, stream) * UPLOAD_TURN_SECONDS
                self._queue.add_run(run.run_id, delay_seconds=delay_seconds)

    async def request_scan(self, request: ScanSummaries) -> None:
        self._forget_file(request.name)  # It may have replaced a damaged file.
        self._needs_scan.set()

    async def fetch_summary(self, request: FetchSummary) -> bytes | None:
        """Return a summary from the object store. Delete a damaged one, so that it is rebuilt."""
        if not (tier := self._tier):
            return None
        name = summary_format.format_summary_name(request.key)
        key = tier.layout.format_summary_key(request.stream_id, name)
        tier.monitor.require_no_error()
        try:
            content = await read_whole_object(tier.store, key)
            summary_format.unpack_summary(content, request.key)
        except MissingObjectError:
            return None
        except CorruptDataError:
            if tier.monitor.is_usable:
                await tier.store.delete_object(key)
            return None
        return content

    async def _scan_forever(self) -> NoReturn:
        while True:
            self._needs_scan.clear()
            with suppress(OSError):
                await self._scan_files()
            with suppress(TimeoutError):
                async with asyncio.timeout(SCAN_INTERVAL_SECONDS):
                    await self._needs_scan.wait()

    async def _scan_files(self) -> None:
        disk = self._disk

        def describe_file(name: str) -> _SummaryFile:
            path = f"{SUMMARY_DIRECTORY}/{name}"
            [(header, _)] = salvage_ranges(
                disk, path, [(0, summary_format.MAX_SUMMARY_HEADER_BYTES)]
            )
            stream_id = summary_format.read_summary_stream_id(header)
            needs_upload = self._tier is not None and name.endswith(SUMMARY_SUFFIX)
            return _SummaryFile(stream_id, disk.get_size(path), needs_upload)

        names = set(await disk.run(functools.partial(disk.list_names, SUMMARY_DIRECTORY)))
        for name in self._files.keys() - names:
            self._forget_file(name)
        for name in sorted(names - self._files.keys()):
            with suppress(FileNotFoundError):
                file = await disk.run(functools.partial(describe_file, name))
                if file.size_bytes or name.endswith(SUMMARY_SUFFIX):  # else it is being written
                    self._files[name], run_id = file, get_run_id(file.stream_id)
                    self._names.setdefault(run_id, set()).add(name)
                    self._total_bytes += file.size_bytes
                    self._queue.add_run(run_id)

    async def _evict_files(self) -> None:
        settings, max_bytes = self._context.settings, float(MAX_TOTAL_BYTES)
        if self._tier:
            max_bytes = min(max_bytes, MAX_CACHE_FRACTION * settings.archive_cache_bytes)
        min_free_bytes = MIN_FREE_RESERVE_MULTIPLE * settings.reserved_disk_bytes
        for name, file in list(self._files.items()):
            is_urgent = (
                len(self._files) > MAX_FILE_COUNT or self._disk.get_free_bytes() < min_free_bytes
            )
            if not is_urgent and self._total_bytes <= max_bytes:
                return
            if is_urgent or not file.needs_upload:
                await self._remove_file(name)

    async def _process_run(self, run_id: str) -> None:
        run = await self._context.registry.find_run(run_id) if run_id else None
        for name in sorted(self._names.get(run_id, ())):
            if not (file := self._files.get(name)):
                continue
            if not (run and (stream := self._find_own_stream(run, file))):
                await self._remove_file(name)
            elif file.needs_upload and stream.stored_object and self._tier:
                await self._upload_file(self._tier, name, file)

    async def _upload_file(self, tier: ArchiveTier, name: str, file: _SummaryFile) -> None:
        await tier.monitor.wait_until_usable()
        key = tier.layout.format_summary_key(file.stream_id, name)
        if key not in await tier.store.list_keys(key.rpartition("/")[0]):
            if (content := await self._read_or_remove_file(name)) is None:
                return
            await tier.store.write_object(key, content)
        run = await self._context.registry.find_run(get_run_id(file.stream_id))
        if run and run.is_deleted:
            await tier.store.delete_object(key)
        if name in self._files:
            self._files[name] = file._replace(needs_upload=False)

    async def _scrub_files(self) -> None:
        for name in [name for name in self._files if name.endswith(SUMMARY_SUFFIX)]:
            await self._read_or_remove_file(name)

    async def _read_or_remove_file(self, name: str) -> bytes | None:
        """Return the file's content on the device, or remove the file if that is damaged."""
        disk, path = self._disk, f"{SUMMARY_DIRECTORY}/{name}"

        def read_intact_file() -> bytes | None:
            disk.evict(path)
            with suppress(OSError):
                [content] = disk.read_ranges(path, [(0, disk.get_size(path))])
                return content if summary_format.is_summary_intact(content) else None
            return None

        if (content := await disk.run(read_intact_file)) is None:
            await self._remove_file(name)
        return content

    def _find_own_stream(self, run: Run, file: _SummaryFile) -> Stream | None:
        for stream in () if run.is_deleted else run.streams:
            if (
                stream.stream_id == file.stream_id
                and self._context.settings.name in stream.replicas
            ):
                return stream
        return None

    async def _remove_file(self, name: str) -> None:
        self._forget_file(name)
        with suppress(OSError):  # The next scan finds it again.
            await self._disk.run(
                functools.partial(self._disk.remove, f"{SUMMARY_DIRECTORY}/{name}")
            )

    def _forget_file(self, name: str) -> None:
        if file := self._files.pop(name, None):
            run_id = get_run_id(file.stream_id)
            self._total_bytes -= file.size_bytes
            self._names[run_id].remove(name)
            if not self._names[run_id]:
                del self._names[run_id]
