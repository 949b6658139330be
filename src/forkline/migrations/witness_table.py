"""Converts the node's copy of the metadata: merges its WAL, and adds the index of version 2."""

from contextlib import closing
from pathlib import Path

import msgspec

from forkline.errors import CorruptDataError
from forkline.migrations.sqlite_wal import find_wal_damage
from forkline.replication.witness.listing_index import list_index_keys
from forkline.replication.witness.witness_store import (
    COPIES_PREFIX,
    FIRST_INDEXED_VERSION,
    HEADER_KEY,
    PREFIX_END,
    RunCopy,
)
from forkline.storage.sorted_table import SortedTable, SqliteTable

PAGE_SIZE = 5000


def convert_witness_table(path: Path) -> None:
    """Convert the table at `path`. After an interruption, the next call continues.

    Raises:
        CorruptDataError: the table or its WAL is damaged.
        StorageFullError: the disk is full.
    """
    wal_path = Path(f"{path}-wal")
    if wal_path.exists() and (offset := find_wal_damage(wal_path.read_bytes())) is not None:
        raise CorruptDataError(f"{wal_path}: invalid checksum or salt at offset {offset}")
    with closing(SqliteTable(path)) as table:  # its first use merges the WAL
        for value in table.scan(HEADER_KEY, f"{HEADER_KEY}\x01", 1).values():
            header = msgspec.msgpack.decode(value)
            if header["format_version"] < FIRST_INDEXED_VERSION:
                _write_listing_index(table)
                header["format_version"] = FIRST_INDEXED_VERSION
                table.write({HEADER_KEY: msgspec.msgpack.encode(header)})


def _write_listing_index(table: SortedTable) -> None:
    start = COPIES_PREFIX
    while values := table.scan(start, COPIES_PREFIX + PREFIX_END, PAGE_SIZE):
        copies = (msgspec.msgpack.decode(value, type=RunCopy) for value in values.values())
        table.write({key: b"" for copy in copies for key in list_index_keys(copy.run)})
        start = f"{max(values)}\x01"
