"""Verification of the SQLite WAL that a killed process of 0.2.0 or 0.3.0 has left. No I/O.

SQLite takes the first invalid frame for the end of the WAL, and drops all commits from there on.
The format is section 4 of https://sqlite.org/fileformat2.html.
"""

import struct

_HEADER = struct.Struct(">I4xI4x8s8s")  # magic, page size, salt, checksum
_FRAME_HEADER = struct.Struct(">8s8s8s")  # page number and database size, salt, checksum
_CHECKSUM = struct.Struct(">II")
_WORD_FORMATS = {0x377F0682: "<II", 0x377F0683: ">II"}  # by magic


def find_wal_damage(content: bytes) -> int | None:
    """Return the offset of a damaged header, or of an invalid frame that hides a commit.

    A crash or a full disk can leave any frame of the last transaction invalid. Only a second
    commit frame proves that the first was fsynced, and so may have been acknowledged.
    """
    if len(content) <= _HEADER.size:
        return None
    magic, page_size, salt, checksum = _HEADER.unpack_from(content)
    word_format = _WORD_FORMATS.get(magic)
    header = content[: _HEADER.size - _CHECKSUM.size]
    if not word_format or checksum != _extend_checksum(bytes(_CHECKSUM.size), header, word_format):
        return 0
    frame_size = _FRAME_HEADER.size + page_size
    offsets = range(_HEADER.size, len(content) - frame_size + 1, frame_size)
    for index, offset in enumerate(offsets):
        prefix, frame_salt, frame_checksum = _FRAME_HEADER.unpack_from(content, offset)
        page = content[offset + _FRAME_HEADER.size : offset + frame_size]
        checksum = _extend_checksum(checksum, prefix + page, word_format)
        if (frame_salt, frame_checksum) != (salt, checksum):
            # A reused file continues with frames of earlier salts, whose checksums differ too.
            commit_count = sum(_is_commit_frame(content, later, salt) for later in offsets[index:])
            return offset if frame_checksum == checksum or commit_count > 1 else None
    return None


def _is_commit_frame(content: bytes, offset: int, salt: bytes) -> bool:
    prefix, frame_salt, _ = _FRAME_HEADER.unpack_from(content, offset)
    return frame_salt == salt and any(prefix[4:])  # only a commit has the database size


def _extend_checksum(checksum: bytes, data: bytes, word_format: str) -> bytes:
    first, second = _CHECKSUM.unpack(checksum)
    for even_word, odd_word in struct.iter_unpack(word_format, data):
        first = (first + even_word + second) % 2**32
        second = (second + odd_word + first) % 2**32
    return _CHECKSUM.pack(first, second)
