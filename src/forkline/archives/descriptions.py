"""Reading the description at the beginning of an archive, in a file or in an object."""

from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from functools import partial

from forkline.errors import CorruptDataError
from forkline.records.formats.archive_description import ArchiveDescription, decode_description
from forkline.records.formats.archive_format import find_description
from forkline.storage.disk import Disk

READ_BYTES = 2**15


async def read_description(chunks: AsyncGenerator[bytes, None]) -> ArchiveDescription | None:
    """Return None if the archive is of 0.1.0, or if its description is damaged."""
    head = b""
    async with aclosing(chunks):
        async for chunk in chunks:
            head += chunk
            try:
                if (payload := find_description(head)) is not None:
                    return decode_description(payload)
            except CorruptDataError:
                break
    return None


async def read_file_description(disk: Disk, path: str) -> ArchiveDescription | None:
    async def iterate_chunks() -> AsyncGenerator[bytes, None]:
        offset = 0
        with suppress(OSError):  # the file was removed, or a scrub will find its damage
            while chunk := (
                await disk.run(partial(disk.read_ranges, path, [(offset, READ_BYTES)]))
            )[0]:
                offset += len(chunk)
                yield chunk

    return await read_description(iterate_chunks())
