"""The WAL that a killed process of an earlier release has left beside its table."""

import random
import sqlite3
from contextlib import closing

import pytest

from forkline.errors import CorruptDataError
from forkline.migrations.witness_table import convert_witness_table
from forkline.storage import sorted_table
from forkline.storage.sorted_table import SqliteTable

HEADER_BYTES, FRAME_BYTES = 32, 24 + 4096


@pytest.fixture(params=["new", "reused"])
def files(request, tmp_path):
    return build_files(tmp_path, is_reused=request.param == "reused")


def build_files(tmp_path, is_reused):
    """The database, its WAL, and the size of the WAL's frames since its last reset."""

    def write_value(value):
        row = "run", value, sorted_table._compute_checksum("run", value)
        connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", row)

    with closing(sqlite3.connect(tmp_path / "table", isolation_level=None)) as connection:
        connection.execute(sorted_table._CREATE)
        write_value(b"new")
        connection.execute("PRAGMA journal_mode = WAL").fetchall()
        if is_reused:
            write_value(bytes(100_000))
            write_value(b"")
            connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()
        for value in b"created", b"open", b"sealed":
            write_value(value)
        database, wal = ((tmp_path / name).read_bytes() for name in ("table", "table-wal"))
        [(_, frame_count, _)] = connection.execute("PRAGMA wal_checkpoint").fetchall()
    return database, wal, HEADER_BYTES + frame_count * FRAME_BYTES


def scan_files(directory, database, wal):
    (directory / "killed").write_bytes(database)
    (directory / "killed-wal").write_bytes(wal)
    convert_witness_table(directory / "killed")
    with closing(SqliteTable(directory / "killed")) as table:
        return table.scan("", "z", 1)


def test_intact_wal_is_replayed(tmp_path, files):
    database, wal, used_bytes = files
    for content in wal, wal[:used_bytes] + wal[HEADER_BYTES:][:100]:  # an unfinished append
        assert scan_files(tmp_path, database, content) == {"run": b"sealed"}


def test_flipped_bit_is_detected(tmp_path, files):
    database, wal, used_bytes = files
    rng, last_frame_offset = random.Random(0), used_bytes - FRAME_BYTES
    page_offsets = range(HEADER_BYTES, used_bytes - 2 * FRAME_BYTES)  # before the last transaction
    header_offsets = [
        *range(HEADER_BYTES),
        *(start + index for start in page_offsets[::FRAME_BYTES] for index in range(24)),
        *range(last_frame_offset - FRAME_BYTES + 4, last_frame_offset - FRAME_BYTES + 16),
        *range(last_frame_offset + 8, last_frame_offset + 16),
    ]
    for offset in header_offsets + rng.sample(page_offsets, 30):
        content = bytearray(wal)
        content[offset] ^= 1 << rng.randrange(8)
        with pytest.raises(CorruptDataError, match="killed-wal"):
            scan_files(tmp_path, database, content)


def test_zeroed_frame_before_another_is_detected(tmp_path, files):
    database, wal, _ = files
    content = wal[:HEADER_BYTES] + bytes(FRAME_BYTES) + wal[HEADER_BYTES + FRAME_BYTES :]
    with pytest.raises(CorruptDataError, match=f"offset {HEADER_BYTES}"):
        scan_files(tmp_path, database, content)


@pytest.mark.parametrize("frame_count", [1, 3])
def test_invalid_frames_without_a_commit_are_no_damage(tmp_path, files, frame_count):
    """SQLite writes a frame's header before its page, and leaves those of a failed transaction."""
    database, wal, used_bytes = files
    frame = (2).to_bytes(4) + bytes(4) + wal[16:24] + bytes(FRAME_BYTES - 16)
    content = wal[:used_bytes] + frame * frame_count
    assert scan_files(tmp_path, database, content + wal[len(content) :]) == {"run": b"sealed"}


def test_commit_frame_without_its_page_is_no_damage(tmp_path, files):
    database, wal, used_bytes = files
    content = wal[: used_bytes - 4096] + bytes(4096) + wal[used_bytes:]
    assert scan_files(tmp_path, database, content) == {"run": b"open"}


def test_reordered_writes_of_the_last_transaction_are_no_damage(tmp_path, files):
    database, wal, used_bytes = files
    content = wal[:used_bytes] + bytes(FRAME_BYTES) + wal[used_bytes - FRAME_BYTES : used_bytes]
    assert scan_files(tmp_path, database, content) == {"run": b"sealed"}
