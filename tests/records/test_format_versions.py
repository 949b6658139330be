"""Files written by every format version stay readable, and record IDs never change."""

import hashlib
import struct
from pathlib import Path

import msgspec
import pytest

from forkline.errors import CorruptDataError
from forkline.records import Record
from forkline.records.encoding import deduplicate_records, encode_record
from forkline.records.formats.archive import iterate_archive, read_description, verify_archive
from forkline.records.formats.batch import pack_coded_batch, pack_raw_batch, unpack_batches
from forkline.records.formats.block_decoder import BlockDecoder
from forkline.records.formats.partial_format import encode_partial
from forkline.records.formats.roster_format import encode_roster
from forkline.records.ingest import decode_partial
from tests.records.factories import (
    make_declared_fields,
    make_roster,
    make_scored_fields,
    make_varied_fields,
)

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
RECORDS = [encode_record(fields) for fields in make_varied_fields()]
ALL_RECORDS = RECORDS + [encode_record(fields) for fields in make_scored_fields()]


def test_record_id_follows_the_documented_encoding():
    record = Record("w", 0.5, 4.0, 1, {"prompt": ["ab" * 32]}, ["root"])
    path = b"\x92\xa4root\xa1w"
    encoding = struct.pack("<ddQIIII", 0.5, 4.0, 1, 1, len(path), 0, 1) + b"\xab" * 32 + b"\x02"
    assert record.record_id == hashlib.sha256(encoding + path).hexdigest()


def test_batches_of_version_1():
    content = (FIXTURE_DIRECTORY / "batches-v1.bin").read_bytes()
    assert unpack_batches(content) == b"".join(RECORDS * 2)
    assert content.startswith(pack_raw_batch(RECORDS))


def test_partial_of_version_1():
    content = (FIXTURE_DIRECTORY / "partial-v1.bin").read_bytes()
    assert decode_partial(content) == deduplicate_records(RECORDS)
    assert encode_partial(deduplicate_records(RECORDS)) == content


def test_archive_of_version_1():
    """The archive also holds a superseded copy of the first record."""
    path = FIXTURE_DIRECTORY / "archive-v1.bin"
    assert verify_archive(path).record_count == len(RECORDS)
    assert b"".join(iterate_archive(path)) == b"".join(RECORDS)
    assert read_description(path) == b""


def test_scored_record_id_follows_the_documented_encoding():
    record = Record("w", 0.5, 4.0, 1, scores={"a": [1, 0, 1]}, tags={"a": {"t": "v"}})
    path, names, tags = b"\x91\xa1w", b"\x91\xa1a", b"\x91\x81\xa1t\xa1v"
    column = struct.pack("<IHHB", 3, 3, 5, 1) + b"score" + bytes([0b101])
    tail = struct.pack("<II", len(names), len(tags)) + names + tags + column
    header = struct.pack("<ddQIIII", 0.5, 4.0, 1, 1, len(path), len(tail), 2)
    encoding = header + hashlib.sha256(b"forkline.id\0a").digest() + b"\x01" + path + tail
    assert record.record_id == hashlib.sha256(encoding).hexdigest()


def test_batches_of_version_2():
    content = (FIXTURE_DIRECTORY / "batches-v2.bin").read_bytes()
    assert unpack_batches(content) == b"".join(ALL_RECORDS * 3)
    assert content.startswith(pack_raw_batch(ALL_RECORDS))


def test_blocks_of_version_2_share_a_dictionary():
    """A block holds one record, and the last starts a new dictionary and holds all."""
    blocks = msgspec.msgpack.decode((FIXTURE_DIRECTORY / "blocks-v2.bin").read_bytes())
    decoder = BlockDecoder(2)
    assert list(map(decoder.decode, blocks)) == [*ALL_RECORDS * 2, b"".join(ALL_RECORDS)]
    with pytest.raises(CorruptDataError):
        BlockDecoder(2).decode(blocks[1])


def test_batches_of_version_3():
    content = (FIXTURE_DIRECTORY / "batches-v3.bin").read_bytes()
    assert unpack_batches(content) == b"".join(ALL_RECORDS * 2)
    assert pack_coded_batch(ALL_RECORDS * 2) == content


def test_partial_with_records_of_version_2():
    content = (FIXTURE_DIRECTORY / "partial-v2.bin").read_bytes()
    assert decode_partial(content) == deduplicate_records(ALL_RECORDS)
    assert encode_partial(deduplicate_records(ALL_RECORDS)) == content


def test_archive_of_version_2():
    path = FIXTURE_DIRECTORY / "archive-v2.bin"
    assert verify_archive(path).record_count == len(ALL_RECORDS)
    assert b"".join(iterate_archive(path)) == b"".join(ALL_RECORDS)
    assert read_description(path) == b"description"


def test_archive_of_version_3():
    """The archive holds each record twice, and one of record version 3."""
    path, null_record = FIXTURE_DIRECTORY / "archive-v3.bin", Record("w", scores={"a": [1, None]})
    assert verify_archive(path).record_count == len(ALL_RECORDS) + 1
    assert b"".join(iterate_archive(path)) == b"".join([*ALL_RECORDS, null_record.to_stored()])
    assert read_description(path) == b"description"


def test_declared_record_id_follows_the_documented_encoding():
    record = Record("w", 0.5, 4.0, 1, {"prompt": ["ab" * 32]}, trial="seed", retry=2)
    path = b"\x91\xa1w" + b"seed" + struct.pack("<QH", 2, 4)
    encoding = struct.pack("<ddQIIII", 0.5, 4.0, 1, 1, len(path), 0, 5) + b"\xab" * 32 + b"\x02"
    assert record.record_id == hashlib.sha256(encoding + path).hexdigest()


def test_batches_with_records_of_the_versions_5_to_7():
    content = (FIXTURE_DIRECTORY / "batches-declared.bin").read_bytes()
    records = [encode_record(fields) for fields in make_declared_fields()]
    assert unpack_batches(content) == b"".join(records * 2)
    assert pack_raw_batch(records) + pack_coded_batch(records) == content


def test_roster_with_placeholders():
    content = (FIXTURE_DIRECTORY / "roster-placeholders.bin").read_bytes()
    assert b"".join(encode_roster(make_roster()).records) == content
