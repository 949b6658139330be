"""Archives of sealed runs."""

import hashlib
import itertools

import pytest

import forkline.importers
from forkline.errors import CorruptDataError, InvalidRecordError
from forkline.records import archive
from forkline.records.encoding import deduplicate_records, encode_record, split_records
from tests.records.factories import make_fields, make_stored_records


@pytest.fixture
def path(tmp_path):
    return tmp_path / "run.archive"


def read_records(path):
    return [stored for buffer in archive.iterate_archive(path) for stored in split_records(buffer)]


@pytest.mark.parametrize("record_count", [0, 1, 300])
def test_archive_holds_the_distinct_records(path, record_count, monkeypatch):
    monkeypatch.setattr(archive, "CHUNK_SIZE", 4096)
    monkeypatch.setattr(archive, "DICTIONARY_CAPACITY", 512)
    records = make_stored_records(record_count, shared_count=10, unique_count=5, group_count=4)

    info = archive.write_archive(path, [b"".join(records), b"", *records[::7]])

    record_ids = b"".join(sorted(stored[:32] for stored in records))
    digest = hashlib.sha256(record_ids).hexdigest()
    assert info == archive.ArchiveInfo(record_count, digest, path.stat().st_size)
    assert archive.read_archive_info(path) == info
    assert archive.verify_checksums(path) == archive.verify_archive(path) == info
    assert archive.read_record_ids(path) == record_ids
    assert read_records(path) == records
    assert list(path.parent.iterdir()) == [path]


def test_smallest_copy_is_kept_in_any_arrival_order(path, monkeypatch):
    monkeypatch.setattr(archive, "CHUNK_SIZE", 400)
    copies = [encode_record(make_fields(metadata={"attempt": number})) for number in (2, 3, 10)]
    other = encode_record(make_fields(worker_id="other", metadata={"attempt": 1}))
    for records in itertools.permutations([*copies, other]):
        info = archive.write_archive(path, records)
        assert sorted(read_records(path)) == deduplicate_records(records)
        assert archive.verify_archive(path) == info


def test_size_is_near_that_of_the_distinct_keys(path):
    records = make_stored_records(1000, shared_count=180, unique_count=20, group_count=2)
    # 875 bytes a record is 35 MB for 40,000 records; the distinct keys take 652.
    assert archive.write_archive(path, records).size <= 875 * len(records)


@pytest.mark.parametrize("verify", [archive.verify_checksums, archive.verify_archive])
def test_damage_at_any_offset_is_detected(path, verify):
    archive.write_archive(path, make_stored_records(2, shared_count=1, unique_count=1))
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
    info = archive.write_archive(path, [stored])
    assert archive.verify_checksums(path) == info
    with pytest.raises(CorruptDataError, match="another record ID"):
        archive.verify_archive(path)


def test_description_is_stored_and_checksummed(path):
    records = make_stored_records(2, shared_count=1, unique_count=1)
    archive.write_archive(path, records, description=b"configuration")
    assert archive.read_description(path) == b"configuration"
    assert read_records(path) == records
    path.write_bytes(path.read_bytes().replace(b"configuration", b"Configuration"))
    for read in (archive.read_description, archive.verify_checksums, archive.verify_archive):
        with pytest.raises(CorruptDataError, match="checksum"):
            read(path)


def test_archive_is_read_as_a_record_file(path):
    records = make_stored_records(5, shared_count=1, unique_count=1)
    archive.write_archive(path, records)
    assert list(forkline.importers.read_records(path)) == records
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InvalidRecordError, match=r"run\.archive: archive is damaged"):
        list(forkline.importers.read_records(path))
