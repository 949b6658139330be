"""The archive files of a node. Their content is opaque here, except for the final digest."""

import functools
import hashlib
import logging
from collections.abc import Mapping, Sequence

from forkline.errors import CorruptDataError, UnavailableError
from forkline.storage.creation_tags import remove_creation_tag
from forkline.storage.disk import Disk
from forkline.storage.os_errors import NO_SPACE_ERRNOS
from forkline.storage.read_errors import convert_read_errors, salvage_ranges
from forkline.utils.call_batching import CallBatcher
from forkline.utils.concurrency import Coalescer

ARCHIVE_DIRECTORY = "archives"
FILES_PER_CHECK = 50
FILES_PER_MEASUREMENT = 200
DAMAGE_MARKER_SUFFIX = ".damaged"  # after an archive's name: an empty file in the data directory

logger = logging.getLogger(__name__)


def _get_marker_path(archive_path: str) -> str:
    return archive_path.removeprefix(f"{ARCHIVE_DIRECTORY}/") + DAMAGE_MARKER_SUFFIX


class ArchiveStore:
    """A node's archives. Each is written and verified under a temporary name, then installed."""

    def __init__(self, disk: Disk) -> None:
        self.disk = disk
        self.sizes: dict[str, int] = {}  # of the installed archives, by path
        self.total_bytes = 0  # the sum of `sizes`
        self._damaged_paths: set[str] = set()
        self._inherited_paths: set[str] = set()  # see `is_inherited`
        self._marked_paths: set[str] = set()  # the archives whose markers are on the disk
        self._marker_syncs = Coalescer(self._store_markers)
        self._renames = CallBatcher(self._rename_durably)
        self._removal_syncs = Coalescer(self._sync_directory)
        self._unchecked_paths: list[str] = []
        self._unmeasured_paths: list[str] = []

    async def load(self) -> None:
        """Find the archives. Their sizes are 0 until the first check, which reads each inode."""
        for name in await self.disk.run(functools.partial(self.disk.list_names, ARCHIVE_DIRECTORY)):
            path = f"{ARCHIVE_DIRECTORY}/{name}"
            if name.endswith(".archive"):
                self.sizes[path] = 0
            elif ".partial" in name:
                await self.remove_file(path)
        self._marked_paths = {
            f"{ARCHIVE_DIRECTORY}/{name.removesuffix(DAMAGE_MARKER_SUFFIX)}"
            for name in await self.disk.run(functools.partial(self.disk.list_names, "."))
            if name.endswith(f".archive{DAMAGE_MARKER_SUFFIX}")
        }
        self._damaged_paths = self._marked_paths & self.sizes.keys()
        self._unmeasured_paths = list(self.sizes)
        self._inherited_paths = set(self.sizes)

    async def _measure_files(self) -> None:
        while paths := self._unmeasured_paths[-FILES_PER_MEASUREMENT:]:
            sizes = await self.disk.run(functools.partial(self._find_sizes, paths))
            del self._unmeasured_paths[-FILES_PER_MEASUREMENT:]
            for path, size in zip(paths, sizes, strict=True):
                if self.sizes.get(path) == 0:
                    self._set_size(path, size or 0)

    @staticmethod
    def get_path(stream_id: str) -> str:
        name = hashlib.sha256(remove_creation_tag(stream_id).encode()).hexdigest()[:32]
        return f"{ARCHIVE_DIRECTORY}/{name}.archive"

    def has_file(self, stream_id: str) -> bool:
        return self.get_path(stream_id) in self.sizes

    def has_intact_archive(self, stream_id: str) -> bool:
        return self.has_file(stream_id) and self.get_path(stream_id) not in self._damaged_paths

    def is_inherited(self, stream_id: str) -> bool:
        """Whether an earlier process installed the archive, and this one has not verified it.

        It can be of another stream with the same ID, which a restored metadata store has forgotten.
        """
        path = self.get_path(stream_id)
        return path in self._inherited_paths and self.has_intact_archive(stream_id)

    def require_archive(self, stream_id: str) -> str:
        """Return the archive's path, or raise `UnavailableError`."""
        if not self.has_intact_archive(stream_id):
            raise UnavailableError(f"the replica has no archive of {stream_id!r}")
        return self.get_path(stream_id)

    async def mark_damaged(self, stream_id: str) -> None:
        """Stop serving the archive. It may be the last copy, so it stays until it is replaced."""
        await self.mark_paths_damaged({self.get_path(stream_id)})

    async def mark_paths_damaged(self, paths: set[str]) -> None:
        if paths := {path for path in paths if path in self.sizes}:
            self._damaged_paths |= paths
            await self._sync_markers()

    async def mark_other_archives(self, digests: Mapping[str, str | None]) -> None:
        """Mark each inherited archive as damaged unless its footer ends in the expected digest.

        `digests` has the record set digests by stream ID, and None if no archive is expected.
        """
        if inherited := {key: digest for key, digest in digests.items() if self.is_inherited(key)}:
            stream_ids = await self.disk.run(
                lambda: [k for k, digest in inherited.items() if not self._has_digest(k, digest)]
            )
            await self.mark_paths_damaged(
                {self.get_path(key) for key in stream_ids if self.is_inherited(key)}
            )

    def _has_digest(self, stream_id: str, digest: str | None) -> bool:
        if digest is None:
            return False
        path, expected = self.get_path(stream_id), bytes.fromhex(digest)
        try:
            offset = max(self.disk.get_size(path) - len(expected), 0)
            return self.disk.read_ranges(path, [(offset, len(expected))]) == [expected]
        except OSError:  # a verification removes the mark if the error was transient
            return False

    def mark_verified(self, stream_id: str) -> None:
        self._inherited_paths.discard(self.get_path(stream_id))

    async def mark_intact(self, stream_id: str) -> None:
        """Serve a marked archive again, after it has passed a verification."""
        path = self.get_path(stream_id)
        size = await self.disk.run(functools.partial(self._find_size, path))
        if size is not None and path in self._damaged_paths:
            self._set_size(path, size)
            self._damaged_paths.remove(path)
            await self._sync_markers()

    async def check_next_files(self) -> list[str]:
        """Mark and return those of the next few archives that were removed or resized."""
        await self._measure_files()
        self._unchecked_paths = self._unchecked_paths or list(self.sizes)
        sizes = {
            path: self.sizes[path]
            for path in self._unchecked_paths[-FILES_PER_CHECK:]
            if path in self.sizes and path not in self._damaged_paths
        }
        del self._unchecked_paths[-FILES_PER_CHECK:]

        def find_changed_paths() -> list[str]:
            return [path for path, size in sizes.items() if self._find_size(path) != size]

        changed_paths = await self.disk.run(find_changed_paths) if sizes else []
        changed_paths = [path for path in changed_paths if self.sizes.get(path) == sizes[path]]
        self._damaged_paths.update(changed_paths)
        await self._sync_markers()
        return changed_paths

    async def check_all_files(self) -> list[str]:
        """Like `check_next_files`, for every archive."""
        self._unchecked_paths, changed_paths = list(self.sizes), []
        while self._unchecked_paths:
            changed_paths += await self.check_next_files()
        return changed_paths

    async def read(self, stream_id: str, offset: int, size: int) -> bytes:
        """Raises `CorruptDataError` for an unreadable page. The caller has the file verified."""
        path = self.require_archive(stream_id)
        read = functools.partial(salvage_ranges, self.disk, path, [(offset, size)])
        with convert_read_errors(path):
            [(data, unreadable_offsets)] = await self.disk.run(read)
        if unreadable_offsets:
            raise CorruptDataError(f"cannot read {path} at offset {unreadable_offsets[0]}")
        return data

    async def install(self, stream_id: str, temporary_path: str) -> None:
        path = self.get_path(stream_id)

        self._set_size(path, await self._renames.call((temporary_path, path)))
        self._inherited_paths.discard(path)
        self._damaged_paths.discard(path)
        await self._sync_markers()

    async def remove(self, stream_id: str) -> None:
        path = self.get_path(stream_id)
        self._damaged_paths.discard(path)
        if path in self.sizes:
            self.total_bytes -= self.sizes.pop(path)
            await self.remove_file(path)
            # No sweep would find a file that a power loss restores after its run has left the node.
            await self._removal_syncs.get(None)
            await self._sync_markers()

    async def remove_file(self, path: str) -> None:
        await self.disk.run(functools.partial(self.disk.remove, path))

    def _set_size(self, path: str, size: int) -> None:
        self.total_bytes += size - self.sizes.get(path, 0)
        self.sizes[path] = size

    async def _sync_markers(self) -> None:
        if self._marked_paths != self._damaged_paths:
            await self._marker_syncs.get(None)

    async def _store_markers(self, _: None) -> None:
        """Make the markers on the disk match `_damaged_paths`. The next check repeats a failure."""
        damaged_paths = set(self._damaged_paths)

        def write_markers() -> None:
            for path in sorted(self._marked_paths - damaged_paths):
                self.disk.remove(_get_marker_path(path))
            for path in sorted(damaged_paths - self._marked_paths):
                self.disk.write(_get_marker_path(path), 0, [])
            self.disk.sync(".")

        try:
            await self.disk.run(write_markers)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            logger.warning("cannot store the markers of damaged archives: %s", error)
        else:
            self._marked_paths = damaged_paths

    async def _sync_directory(self, _: None) -> None:
        await self.disk.run(functools.partial(self.disk.sync, ARCHIVE_DIRECTORY))

    async def _rename_durably(self, moves: Sequence[tuple[str, str]]) -> list[int]:
        """Return the size of each target, after one fsync of the directory."""

        def rename_files() -> list[int]:
            # A target can be deleted at any time, which `check_next_files` detects.
            sizes = [self.disk.get_size(source) for source, _ in moves]
            for source, target in moves:
                self.disk.rename(source, target)
            self.disk.sync(ARCHIVE_DIRECTORY)
            return sizes

        return await self.disk.run(rename_files)

    def _find_sizes(self, paths: list[str]) -> list[int | None]:
        return list(map(self._find_size, paths))

    def _find_size(self, path: str) -> int | None:
        try:
            return self.disk.get_size(path)
        except FileNotFoundError:
            return None
