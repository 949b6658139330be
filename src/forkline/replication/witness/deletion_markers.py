"""Empty files that stand for the tombstones which a full disk's table could not store."""

from collections.abc import Iterable

from forkline.errors import StorageFullError
from forkline.storage.disk import Disk
from forkline.storage.os_errors import NO_SPACE_ERRNOS

SUFFIX = ".deleted"


class DeletionMarkers:
    """The marker files of the deletions that this node could not store in its table.

    Each is GENERATION-RUN_ID.deleted in the data directory, and needs an inode but no block.
    """

    def __init__(self, disk: Disk, generation_number: int) -> None:
        self._disk = disk
        self._prefix = f"{generation_number}-"
        self._run_ids: set[str] | None = None

    async def read_run_ids(self) -> set[str]:
        if self._run_ids is None:
            self._run_ids = await self._disk.run(self._load_run_ids)
        return self._run_ids

    async def add_marker(self, run_id: str) -> None:
        def write_marker() -> None:
            self._disk.write(self._format_path(run_id), 0, [])
            self._disk.sync(".")

        if run_id in (run_ids := await self.read_run_ids()):
            return
        try:
            await self._disk.run(write_marker)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            raise StorageFullError(f"cannot record the deletion of {run_id!r}: {error}") from None
        run_ids.add(run_id)

    async def remove_markers(self, run_ids: Iterable[str]) -> None:
        marked_ids = await self.read_run_ids()
        if removed_ids := sorted(marked_ids.intersection(run_ids)):
            marked_ids.difference_update(removed_ids)
            await self._disk.run(lambda: self._remove_files(map(self._format_path, removed_ids)))

    def _load_run_ids(self) -> set[str]:
        """Return the run IDs of this generation's markers, and remove those of earlier generations.

        The recovery that began this generation has already applied or discarded those deletions.
        """
        paths = {path for path in self._disk.list_names(".") if path.endswith(SUFFIX)}
        current_paths = {path for path in paths if path.startswith(self._prefix)}
        self._remove_files(sorted(paths - current_paths))
        return {path.removeprefix(self._prefix).removesuffix(SUFFIX) for path in current_paths}

    def _remove_files(self, paths: Iterable[str]) -> None:
        for path in paths:
            self._disk.remove(path)

    def _format_path(self, run_id: str) -> str:
        return f"{self._prefix}{run_id}{SUFFIX}"
