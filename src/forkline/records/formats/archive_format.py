"""The container of an archive: a header, checksummed frames and a footer.

    header   magic and version
    frames   the caller's description (from version 2); one per chunk of records; the sorted
             record IDs; the superseded ordinals
    footer   a frame of fixed size that locates the last two frames

A frame's checksum is seeded with its offset, so a frame in the wrong position is also corrupt.
From version 3 the seed also holds the version, which no other checksum covers.
"""

import itertools
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import BinaryIO

import numpy as np
import xxhash

from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.record_layout import ARCHIVE_MAGIC

ARCHIVE_VERSION = 3
ORDINAL = np.dtype("<u8")  # the position of a copy among all records of the chunks
_VERSIONS_BY_HEADER = {ARCHIVE_MAGIC + struct.pack("<I", version): version for version in (1, 2, 3)}
HEADER = ARCHIVE_MAGIC + struct.pack("<I", ARCHIVE_VERSION)
HEADER_WITHOUT_DESCRIPTION = ARCHIVE_MAGIC + struct.pack("<I", 1)  # of release 0.1.0
_FRAME_HEADER = struct.Struct("<QQ")  # payload size, XXH3-64 of the payload
_MAX_DESCRIPTION_END = 2**22  # the largest labels, options and result take 1.3 MB
_FOOTER = struct.Struct("<QQQ32s")  # offsets of the last two frames, record count, set digest
_FOOTER_FRAME_SIZE = _FRAME_HEADER.size + _FOOTER.size


@dataclass(frozen=True)
class ArchiveInfo:
    """What an archive holds. The bytes depend on arrival order; `record_set_digest` does not."""

    record_count: int
    record_set_digest: str
    size: int


def _derive_seed(offset: int, version: int) -> int:
    return offset | (version << 56 if version > 2 else 0)


def _compute_checksum(payload: Buffer, offset: int, version: int) -> int:
    return xxhash.xxh3_64_intdigest(payload, seed=_derive_seed(offset, version))


def _pack_frame_header(payload: Buffer, offset: int) -> bytes:
    return _FRAME_HEADER.pack(len(payload), _compute_checksum(payload, offset, ARCHIVE_VERSION))


def write_frame(file: BinaryIO, payload: Buffer) -> int:
    """Append a frame and return its offset."""
    offset = file.tell()
    file.write(_pack_frame_header(payload, offset))
    file.write(payload)
    return offset


def write_trailer(
    file: BinaryIO, record_ids: bytes, superseded: bytes, count: int, digest: bytes
) -> None:
    """Append everything that follows the chunks."""
    offsets = write_frame(file, record_ids), write_frame(file, superseded)
    write_frame(file, _FOOTER.pack(*offsets, count, digest))


def find_description(head: bytes) -> bytes | None:
    """Return the description in the first bytes of an archive, or None if it needs more of them."""
    start = len(HEADER) + _FRAME_HEADER.size
    if len(head) < start:
        return None
    if (version := _VERSIONS_BY_HEADER.get(head[: len(HEADER)], 1)) == 1:
        return b""
    size, checksum = _FRAME_HEADER.unpack_from(head, len(HEADER))
    if len(head) < start + size <= _MAX_DESCRIPTION_END:
        return None
    if _compute_checksum(payload := head[start : start + size], len(HEADER), version) != checksum:
        raise CorruptDataError("the archive's description fails its checksum")
    return payload


class StreamVerifier:
    """Checks the bytes of an archive in order, in constant memory. Raises `CorruptDataError`."""

    def __init__(self) -> None:
        self._version = 0  # until the header has been read
        self._offset = 0  # of the next byte
        self._header = b""  # the bytes so far of the next header
        self._frame_offsets: list[int] = []  # of the last three frames
        self._remaining_size = self._checksum = 0  # of the current frame's payload
        self._hasher = xxhash.xxh3_64()
        self._tail = b""  # the last bytes, which are the footer's payload at the end

    def add_bytes(self, data: bytes) -> None:
        self._tail = (self._tail + data[-_FOOTER.size :])[-_FOOTER.size :]
        view = memoryview(data)
        while view:
            header_size = _FRAME_HEADER.size if self._version else len(HEADER)
            size = self._remaining_size or header_size - len(self._header)
            part, view = view[:size], view[size:]
            self._offset += len(part)
            if self._remaining_size:
                self._hasher.update(part)
                self._remaining_size -= len(part)
                self._check_frame()
            elif len(header := self._header + part) == header_size:
                self._header = b""
                self._read_header(header)
            else:
                self._header = header

    def get_digest(self) -> str:
        """Return the record set digest, if the bytes so far are a whole archive."""
        offsets = self._frame_offsets
        is_whole = not (self._remaining_size or self._header) and len(offsets) == 3
        if not is_whole or offsets[2] != self._offset - _FOOTER_FRAME_SIZE:
            raise CorruptDataError(f"the archive is truncated at offset {self._offset}")
        *last_offsets, _, digest = _FOOTER.unpack(self._tail)
        if last_offsets != offsets[:2]:
            raise CorruptDataError(f"the archive has no footer at offset {offsets[2]}")
        return bytes.hex(digest)

    def _read_header(self, header: bytes) -> None:
        if not self._version:
            if header not in _VERSIONS_BY_HEADER:
                raise CorruptDataError(f"the archive's header is {header!r}, expected {HEADER!r}")
            self._version = _VERSIONS_BY_HEADER[header]
            return
        self._frame_offsets = [*self._frame_offsets[-2:], self._offset - len(header)]
        self._remaining_size, self._checksum = _FRAME_HEADER.unpack(header)
        self._hasher = xxhash.xxh3_64(seed=_derive_seed(self._frame_offsets[-1], self._version))
        self._check_frame()

    def _check_frame(self) -> None:
        if not self._remaining_size and self._hasher.intdigest() != self._checksum:
            offset = self._frame_offsets[-1]
            raise CorruptDataError(f"the archive's frame at offset {offset} fails its checksum")


class FrameReader:
    """Reads the frames of an open archive. Every method raises `CorruptDataError`."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        size = os.fstat(file.fileno()).st_size
        header = file.read(len(HEADER))
        if header not in _VERSIONS_BY_HEADER:
            raise self.build_error(f"header is {header!r}, expected {HEADER!r}")
        self.version = _VERSIONS_BY_HEADER[header]
        self._footer_offset = size - _FOOTER_FRAME_SIZE
        footer = self._read_last_frame(self._footer_offset, size)
        self._ids_offset, self._superseded_offset, record_count, digest = _FOOTER.unpack(footer)
        if not len(HEADER) <= self._ids_offset < self._superseded_offset < self._footer_offset:
            raise self.build_error("footer has invalid offsets")
        self.info = ArchiveInfo(record_count, digest.hex(), size)

    def build_error(self, reason: str) -> CorruptDataError:
        """Return an error that names the file."""
        return CorruptDataError(f"archive {self._file.name}: {reason}")

    def read_description(self) -> bytes:
        """Return the payload of the description frame. Version 1 has none."""
        return self._read_frame(len(HEADER), self._ids_offset) if self.version > 1 else b""

    def read_record_ids(self) -> bytes:
        """Return the payload of the record ID frame."""
        return self._read_last_frame(self._ids_offset, self._superseded_offset)

    def read_superseded(self) -> bytes:
        """Return the payload of the frame of superseded ordinals."""
        return self._read_last_frame(self._superseded_offset, self._footer_offset)

    def iterate_chunks(self) -> Iterator[bytes]:
        """Yield the payload of each chunk frame."""
        offset = len(HEADER)
        if self.version > 1:
            offset += _FRAME_HEADER.size + len(self.read_description())
        while offset < self._ids_offset:
            payload = self._read_frame(offset, self._ids_offset)
            offset += _FRAME_HEADER.size + len(payload)
            yield payload

    def iterate_copy(self, description: bytes) -> Iterator[bytes]:
        """Yield the bytes of this archive with another description. No record is decoded."""
        if self.version != ARCHIVE_VERSION:
            raise self.build_error(f"version is {self.version}, expected {ARCHIVE_VERSION}")
        yield HEADER
        offsets, last_frames = [len(HEADER)], (self.read_record_ids(), self.read_superseded())
        for payload in itertools.chain([description], self.iterate_chunks(), last_frames):
            yield from (_pack_frame_header(payload, offsets[-1]), payload)
            offsets.append(offsets[-1] + _FRAME_HEADER.size + len(payload))
        digest = bytes.fromhex(self.info.record_set_digest)
        footer = _FOOTER.pack(*offsets[-3:-1], self.info.record_count, digest)
        yield _pack_frame_header(footer, offsets[-1]) + footer

    def _read_frame(self, offset: int, end: int) -> bytes:
        if not len(HEADER) <= offset <= end - _FRAME_HEADER.size:
            raise self.build_error(f"frame at offset {offset} is truncated")
        self._file.seek(offset)
        header = self._file.read(_FRAME_HEADER.size).ljust(_FRAME_HEADER.size, b"\xff")
        size, checksum = _FRAME_HEADER.unpack(header)
        if size > end - offset - _FRAME_HEADER.size:
            raise self.build_error(f"frame at offset {offset} has invalid size {size}")
        payload = self._file.read(size)
        if _compute_checksum(payload, offset, self.version) != checksum:
            raise self.build_error(f"frame at offset {offset} fails its checksum")
        return payload

    def _read_last_frame(self, offset: int, end: int) -> bytes:
        """Read a frame that must end at `end`."""
        payload = self._read_frame(offset, end)
        if offset + _FRAME_HEADER.size + len(payload) != end:
            raise self.build_error(f"frame at offset {offset} does not end at offset {end}")
        return payload
