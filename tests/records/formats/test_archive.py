"""Archives of sealed runs."""

import hashlib
import itertools
import random

import numpy as np
import pytest

import forkline.importers
from forkline.errors import CorruptDataError, InvalidRecordError
from forkline.records.encoding import deduplicate_records, encode_record, split_records
from forkline.records.formats import archive, archive_writer, span_dictionary
from forkline.records.formats.archive_format import ArchiveInfo
from forkline.records.formats.batch import pack_coded_batch, pack_raw_batch
from tests.records.factories import (
    FULL_SIZE_SHAPES,
    make_fields,
    make_full_size_fields,
    make_scored_fields,
    make_stored_records,
    make_varied_fields,
)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "run.archive"


def write_records(path, buffers, description=b""):
    batches = [pack_raw_batch([bytes(buffer)]) for buffer in buffers]
    return archive_writer.write_archive(path, batches, description)


def read_records(path):
    return [stored for buffer in archive.iterate_archive(path) for stored in split_records(buffer)]


@pytest.mark.parametrize("record_count", [0, 1, 300])
def test_archive_holds_the_distinct_records(path, record_count, monkeypatch):
    monkeypatch.setattr(archive_writer, "CHUNK_SIZE", 4096)
    records = make_stored_records(record_count, shared_count=10, unique_count=5, group_count=4)

    info = write_records(path, [b"".join(records), b"", *records[::7]])

    record_ids = b"".join(sorted(stored[:32] for stored in records))
    digest = hashlib.sha256(record_ids).hexdigest()
    assert info == ArchiveInfo(record_count, digest, path.stat().st_size)
    assert archive.read_archive_info(path) == info
    assert archive.verify_checksums(path) == archive.verify_archive(path) == info
    assert archive.read_record_ids(path) == record_ids
    assert read_records(path) == records
    assert list(path.parent.iterdir()) == [path]


def test_smallest_copy_is_kept_in_any_arrival_order(path, monkeypatch):
    monkeypatch.setattr(archive_writer, "CHUNK_SIZE", 400)
    copies = [encode_record(make_fields(metadata={"attempt": number})) for number in (2, 3, 10)]
    other = encode_record(make_fields(worker_id="other", metadata={"attempt": 1}))
    for records in itertools.permutations([*copies, other]):
        info = write_records(path, records)
        assert sorted(read_records(path)) == deduplicate_records(records)
        assert archive.verify_archive(path) == info


def test_size_is_near_that_of_the_distinct_keys(path):
    records = make_stored_records(1000, shared_count=180, unique_count=20, group_count=2)
    # 875 bytes a record is 35 MB for 40,000 records; the distinct keys take 652.
    assert write_records(path, records).size <= 875 * len(records)


@pytest.mark.parametrize("verify", [archive.verify_checksums, archive.verify_archive])
def test_damage_at_any_offset_is_detected(path, verify):
    write_records(path, make_stored_records(2, shared_count=1, unique_count=1))
    content = path.read_bytes()
    for offset in range(len(content)):
        flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in (flipped, content[:offset]):
            path.write_bytes(damaged)
            with pytest.raises(CorruptDataError, match=r"run\.archive"):
                verify(path)


def test_full_verification_detects_a_record_damaged_before_writing(path):
    stored = bytearray(encode_record(make_fields()))
    stored[90] ^= 1
    info = write_records(path, [stored])
    assert archive.verify_checksums(path) == info
    with pytest.raises(CorruptDataError, match="another record ID"):
        archive.verify_archive(path)


def test_description_is_stored_and_checksummed(path):
    records = make_stored_records(2, shared_count=1, unique_count=1)
    write_records(path, records, description=b"configuration")
    assert archive.read_description(path) == b"configuration"
    assert read_records(path) == records
    path.write_bytes(path.read_bytes().replace(b"configuration", b"Configuration"))
    for read in (archive.read_description, archive.verify_checksums, archive.verify_archive):
        with pytest.raises(CorruptDataError, match="checksum"):
            read(path)


def test_archive_is_read_as_a_record_file(path):
    records = make_stored_records(5, shared_count=1, unique_count=1)
    write_records(path, records)
    assert list(forkline.importers.read_records(path)) == records
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InvalidRecordError, match=r"run\.archive: archive is damaged"):
        list(forkline.importers.read_records(path))


def draw_varied_records(rng):
    fields = [*make_varied_fields(), *make_scored_fields()]
    fields += [make_full_size_fields(shape, rng) for shape in FULL_SIZE_SHAPES]
    copies = [item | {"metadata": {"attempt": rng.randrange(20)}} for item in fields]
    return [encode_record(item) for item in rng.choices(fields + copies, k=300)]


@pytest.mark.parametrize("seed", range(4))
def test_batches_of_any_coding_and_size_give_the_smallest_copies(path, seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(archive_writer, "CHUNK_SIZE", 2**18)
    monkeypatch.setattr(archive_writer, "MIN_KEPT_BATCH_SIZE", rng.choice([1, 2**15]))
    records, batches, start = draw_varied_records(rng), [], 0
    while start < len(records):
        end = start + rng.choice([1, 2, 9, 70])
        batches.append(rng.choice([pack_raw_batch, pack_coded_batch])(records[start:end]))
        start = end

    info = archive_writer.write_archive(path, [b"".join(batches[:3]), *batches[3:]])

    assert sorted(read_records(path)) == deduplicate_records(records)
    assert archive.verify_archive(path) == info


def test_keys_are_stored_once_however_far_apart_their_batches_are(path):
    records = make_stored_records(4000, shared_count=180, unique_count=20, group_count=8)
    random.Random(0).shuffle(records)
    batches = [pack_coded_batch(records[start : start + 10]) for start in range(0, 4000, 10)]
    assert archive_writer.write_archive(path, batches).size <= 875 * len(records)


def test_span_dictionary_starts_again_when_it_is_full():
    rng = np.random.default_rng(0)
    encoder, decoder = span_dictionary.SpanEncoder(), span_dictionary.SpanDecoder()
    spans = np.stack([np.arange(400_000) * 8, np.full(400_000, 8)], axis=1)
    first_indexes = []
    for _ in range(4):
        content = rng.bytes(8 * len(spans) + 3)
        chunk = encoder.encode(content, spans)
        first_indexes.append(span_dictionary.HEADER.unpack_from(chunk)[1])
        assert decoder.decode(chunk).tobytes() == content
    assert first_indexes == [0, 400_000, 0, 400_000]
