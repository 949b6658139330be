"""Receiving an archive file of a backup in parts, which can arrive in any order and repeatedly."""

import asyncio
import functools

from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.metadata.model import Stream
from forkline.replication.replica import Replica
from forkline.rpc.transport import Handlers, PeerRequest
from forkline.storage.archive_store import ARCHIVE_DIRECTORY
from forkline.storage.os_errors import convert_no_space_errors

EXPIRY_SECONDS = 600.0  # after an upload's last part


class WriteUpload(PeerRequest, frozen=True):
    """Reply: None."""

    upload_id: str
    offset: int
    data: bytes


class InstallUpload(PeerRequest, frozen=True):
    """Verify the upload, and make it the archive of `stream`. Reply: None."""

    upload_id: str
    stream: Stream  # its ID includes its digest, so no other content can take that path


class ArchiveUploads:
    """Writes the parts of each upload to a temporary file, and installs it once it is verified."""

    def __init__(self, replica: Replica, verifier: ArchiveVerifier) -> None:
        self._replica = replica
        self._archives = replica.archives
        self._verifier = verifier
        self._written_at: dict[str, float] = {}  # by path; a start removes those files

    def get_handlers(self) -> Handlers:
        return {WriteUpload: self.write_upload, InstallUpload: self.install_upload}

    async def write_upload(self, request: WriteUpload) -> None:
        self._replica.require_disk_space(1.0)
        path, disk = _get_path(request.upload_id), self._archives.disk
        self._written_at[path] = asyncio.get_running_loop().time()
        with convert_no_space_errors(path):
            await disk.run(functools.partial(disk.write, path, request.offset, [request.data]))

    async def install_upload(self, request: InstallUpload) -> None:
        path, stream = _get_path(request.upload_id), request.stream
        is_written = self._written_at.pop(path, None) is not None
        try:
            await self._verifier.verify_inherited_archive(stream)
            if is_written and not self._archives.has_intact_archive(stream.stream_id):
                await self._verifier.verify_file(stream, path)
                await self._archives.install(stream.stream_id, path)
        finally:
            if is_written:
                await self._archives.remove_file(path)
        self._archives.require_archive(stream.stream_id)

    async def remove_expired_uploads(self) -> None:
        deadline = asyncio.get_running_loop().time() - EXPIRY_SECONDS
        for path in [path for path, time in self._written_at.items() if time < deadline]:
            if self._written_at.pop(path, None) is not None:
                await self._archives.remove_file(path)


def _get_path(upload_id: str) -> str:
    return f"{ARCHIVE_DIRECTORY}/{upload_id}.partial"
