"""Format of a log segment and of its index file, version 1. No I/O.

A segment is named NUMBER-SALT.segment, and is a sequence of commits. A commit is the bytes of its
batches, a table that describes them, and padding to a page boundary, so that a torn write cannot
damage an earlier commit. A table is a header and a MessagePack list of `TableEntry`.

The header starts with the segment's random salt, which no client knows. Recovery therefore finds
every intact table by searching for the salt, whatever lies between tables: a torn write, a flipped
bit, or the previous content of a recycled file. The index file, NUMBER-SALT.index, repeats the
tables of a full segment so that a restart need not read the segment.
"""

import struct
from collections.abc import Iterator

import msgspec
from xxhash import xxh3_64_intdigest

PAGE_SIZE = 4096
SALT_SIZE = 8
TABLE_HEADER = struct.Struct("<8sIQ")  # salt, table size, table checksum
INDEX_TRAILER = struct.Struct("<Q")  # checksum of the tables

compute_checksum = xxh3_64_intdigest


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Records of one stream. The ingress computes `checksum`, and every reader verifies it."""

    stream_id: str
    origin: bytes
    sequence: int
    record_count: int
    checksum: int
    data: bytes


class TableEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stream_id: str
    origin: bytes
    sequence: int
    record_count: int
    checksum: int
    offset: int
    size: int


_table_decoder = msgspec.msgpack.Decoder(list[TableEntry])


def encode_table(salt: bytes, entries: list[TableEntry]) -> bytes:
    table = msgspec.msgpack.encode(entries)
    return TABLE_HEADER.pack(salt, len(table), compute_checksum(table)) + table


def scan_segment(salt: bytes, content: bytes) -> tuple[list[TableEntry], list[TableEntry]]:
    """Return the entries of the intact tables: those with intact data, and those with damaged."""
    view = memoryview(content)
    intact_entries: list[TableEntry] = []
    damaged_entries: list[TableEntry] = []
    for table in _find_tables(salt, content):
        for entry in table:
            checksum = compute_checksum(view[entry.offset : entry.offset + entry.size])
            (intact_entries if checksum == entry.checksum else damaged_entries).append(entry)
    return intact_entries, damaged_entries


def encode_index(tables: list[bytes]) -> bytes:
    content = b"".join(tables)
    return content + INDEX_TRAILER.pack(compute_checksum(content))


def decode_index(salt: bytes, content: bytes) -> list[TableEntry] | None:
    """Return the entries of an index file, or None if it is damaged."""
    tables = content[: -INDEX_TRAILER.size]
    if encode_index([tables]) != content:
        return None
    return [entry for table in _find_tables(salt, tables) for entry in table]


def _find_tables(salt: bytes, content: bytes) -> Iterator[list[TableEntry]]:
    last_offset = len(content) - TABLE_HEADER.size
    offset = content.find(salt)
    while 0 <= offset <= last_offset:
        _, size, checksum = TABLE_HEADER.unpack_from(content, offset)
        offset += TABLE_HEADER.size
        table = content[offset : offset + size]
        if len(table) == size and compute_checksum(table) == checksum:
            yield _table_decoder.decode(table)
            offset += size
        offset = content.find(salt, offset)
