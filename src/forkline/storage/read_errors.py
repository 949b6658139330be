"""Reads that tell a damaged range of a file from a transient error and from a failing device.

A page is unreadable if it fails every retry while the device still reads other files. Callers get
zeros in its place, so their checksums treat it like any other damage. It may still become readable
later, so they must keep the file until a peer has supplied its content.
"""

import errno
import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from forkline.errors import UnavailableError
from forkline.storage.disk import Disk
from forkline.storage.segment import PAGE_SIZE

# Linux reports a medium error as ENODATA, and a failed checksum as EILSEQ, EBADMSG or EUCLEAN.
READ_ERRNOS = (errno.EIO, errno.ENODATA, errno.EILSEQ, errno.EBADMSG, errno.EUCLEAN)
RETRY_COUNT = 8
RETRY_DELAY_SECONDS = 0.125
MAX_RETRIED_READ_BYTES = 2**20
# Small files of every data directory. If none can be read, the whole device is failing.
REFERENCE_PATHS = ("identity.json", "checkpoint.0", "checkpoint.1")

logger = logging.getLogger(__name__)


class SalvagedRange(NamedTuple):
    data: bytes  # short only at the end of the file
    unreadable_offsets: Sequence[int] = ()  # in the file, ascending; one for each zeroed page


def salvage_ranges(disk: Disk, path: str, ranges: Sequence[tuple[int, int]]) -> list[SalvagedRange]:
    """Read each (offset, size), with zeros in place of unreadable pages. It blocks.

    Raises:
        OSError: the whole device is failing, or the error is not one of `READ_ERRNOS`.
    """
    try:
        contents = disk.read_ranges(path, ranges)
    except OSError as error:
        if error.errno not in READ_ERRNOS:
            raise
    else:
        # Linux returns the bytes before an unreadable page without an error.
        ends = [o + len(c) for (o, size), c in zip(ranges, contents, strict=True) if len(c) < size]
        if not ends or min(ends) >= _find_size(disk, path):
            return list(map(SalvagedRange, contents))
    file_size = _find_size(disk, path)
    ranges = [(offset, max(min(size, file_size - offset), 0)) for offset, size in ranges]
    pages = _read_pages(disk, path, ranges)
    _retry_pages(disk, path, pages)
    return [_join_pages(pages, offset, size) for offset, size in ranges]


def salvage_file(disk: Disk, path: str) -> SalvagedRange:
    """Like `salvage_ranges`, for the whole file. A missing file is empty."""
    return salvage_ranges(disk, path, [(0, _find_size(disk, path))])[0]


def find_unreadable_page(disk: Disk, path: str) -> int | None:
    """Return the offset of the file's first unreadable page, if any. It needs little memory."""
    for offset in range(0, _find_size(disk, path), MAX_RETRIED_READ_BYTES):
        [(_, offsets)] = salvage_ranges(disk, path, [(offset, MAX_RETRIED_READ_BYTES)])
        if offsets:
            return offsets[0]
    return None


def has_read_error(disk: Disk, path: str) -> bool:
    """Read each page of the file once from the device. Return whether any read fails."""
    disk.evict(path)
    offsets = range(0, _find_size(disk, path), PAGE_SIZE)
    return any(_try_read(disk, path, offset, PAGE_SIZE) is None for offset in offsets)


@contextmanager
def convert_read_errors(path: str) -> Iterator[None]:
    """Raise `UnavailableError` for an `OSError` of the block, so that the caller asks a peer."""
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot read {path}: {error}") from None


def has_readable_page(disk: Disk, path: str, offsets: Iterable[int]) -> bool:
    """Return whether one attempt reads any of the pages at `offsets`. It blocks."""
    return any(_try_read(disk, path, offset, PAGE_SIZE) for offset in offsets)


def require_readable_device(disk: Disk) -> None:
    """Raise `OSError` if the directory has reference files, and the device reads none of them."""
    paths = [path for path in REFERENCE_PATHS if _find_size(disk, path)]
    for path in paths:
        disk.evict(path)
        try:
            disk.read_ranges(path, [(0, PAGE_SIZE)])
            return
        except OSError as error:
            if path == paths[-1]:
                error.add_note(f"none of {paths} is readable in {disk.get_absolute_path('.')}")
                raise


def _read_pages(
    disk: Disk, path: str, ranges: Sequence[tuple[int, int]]
) -> dict[int, bytes | None]:
    """Return the pages of `ranges` by offset, with None for each at which a read has failed."""
    pages: dict[int, bytes | None] = {}
    for start, size in ranges:
        offset, end = start - start % PAGE_SIZE, start + size + -(start + size) % PAGE_SIZE
        while size and offset < end:
            if offset not in pages:
                read_size = min(end - offset, MAX_RETRIED_READ_BYTES)
                data = _try_read(disk, path, offset, read_size) or b""
                pages[offset] = None
                for index in range(0, len(data), PAGE_SIZE):
                    pages[offset + index] = data[index : index + PAGE_SIZE]
            offset += PAGE_SIZE
    return pages


def _retry_pages(disk: Disk, path: str, pages: dict[int, bytes | None]) -> None:
    offsets = sorted(offset for offset, page in pages.items() if page is None)
    for retry_index in range(RETRY_COUNT):
        if not offsets:
            return
        disk.sleep(RETRY_DELAY_SECONDS * bool(retry_index))
        if retry_index == RETRY_COUNT - 1:  # before the retry, since an outage can end in between
            require_readable_device(disk)
        pages |= {offset: _try_read(disk, path, offset, PAGE_SIZE) for offset in offsets}
        offsets = [offset for offset in offsets if pages[offset] is None]
    if offsets:
        require_readable_device(disk)
        logger.error("cannot read %d pages of %s, from offset %d", len(offsets), path, offsets[0])


def _join_pages(pages: dict[int, bytes | None], start: int, size: int) -> SalvagedRange:
    offsets = range(start - start % PAGE_SIZE, start + size, PAGE_SIZE) if size else range(0)
    data = b"".join((pages[offset] or b"").ljust(PAGE_SIZE, b"\0") for offset in offsets)
    unreadable_offsets = [offset for offset in offsets if pages[offset] is None]
    return SalvagedRange(data[start % PAGE_SIZE :][:size], unreadable_offsets)


def _try_read(disk: Disk, path: str, offset: int, size: int) -> bytes | None:
    try:
        return disk.read_ranges(path, [(offset, size)])[0]
    except OSError as error:
        if error.errno not in READ_ERRNOS:
            raise
        return None


def _find_size(disk: Disk, path: str) -> int:
    try:
        return disk.get_size(path)
    except FileNotFoundError:
        return 0
