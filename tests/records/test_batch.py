"""Batches and dictionary coding."""

import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from forkline.errors import CorruptDataError
from forkline.records.batch import pack_batch, pack_coded_batch, pack_raw_batch, unpack_batches
from forkline.records.block_decoder import BlockDecoder
from forkline.records.block_encoder import BlockEncoder
from forkline.records.block_format import BLOCK_VERSION
from forkline.records.canonical import split_sections
from forkline.records.encoding import encode_record
from tests.records.factories import (
    FULL_SIZE_SHAPES,
    PROPERTY_SETTINGS,
    make_full_size_fields,
    make_stored_records,
    valid_fields,
)


@PROPERTY_SETTINGS
@given(st.lists(valid_fields.map(encode_record), max_size=4))
def test_concatenated_batches_round_trip(records):
    batches = [pack(records) for pack in (pack_coded_batch, pack_raw_batch, pack_coded_batch)]
    assert all(len(batch) % 8 == 0 for batch in batches)
    assert unpack_batches(b"".join(batches)) == b"".join(records * 3)


def test_shared_evidence_is_stored_once():
    records = make_stored_records(100, shared_count=180, unique_count=20)
    batch = pack_batch(records)
    assert len(batch) < 0.17 * sum(map(len, records))
    assert unpack_batches(bytearray(batch)) == b"".join(records)


@pytest.mark.parametrize(("record_count", "shared_count"), [(1, 180), (50, 0)])
def test_batch_without_overlap_is_raw(record_count, shared_count):
    records = make_stored_records(record_count, shared_count, unique_count=20)
    assert pack_batch(records) == pack_raw_batch(records)


@pytest.mark.parametrize("pack", [pack_raw_batch, pack_coded_batch])
def test_batch_truncated_at_any_offset_is_refused(pack):
    batch = pack(make_stored_records(3, shared_count=3, unique_count=1))
    for size in range(1, len(batch)):
        with pytest.raises(CorruptDataError):
            unpack_batches(batch[:size])


def test_unknown_version_is_refused():
    batch = pack_batch(make_stored_records(1, shared_count=1, unique_count=0))
    with pytest.raises(CorruptDataError, match=f"offset {len(batch)}"):
        unpack_batches(batch + b"FB\x02" + batch[3:])


def test_full_dictionary_starts_again():
    records = make_stored_records(60, shared_count=10, unique_count=5, group_count=3)
    encoder, decoder = BlockEncoder(100, 1000), BlockDecoder(100, 1000, BLOCK_VERSION)
    assert [decoder.decode(encoder.encode(stored)) for stored in records] == records


def test_block_without_its_predecessor_is_refused():
    encoder = BlockEncoder(100, 1000)
    _, second = map(encoder.encode, make_stored_records(2, shared_count=10, unique_count=1))
    with pytest.raises(CorruptDataError):
        BlockDecoder(100, 1000, BLOCK_VERSION).decode(second)


@pytest.mark.parametrize("shape", FULL_SIZE_SHAPES)
def test_repeated_names_and_tags_are_stored_once(shape):
    fields = make_full_size_fields(shape, random.Random(0)) | {"metadata": None}
    records = [encode_record(fields | {"worker_id": f"w-{index}"}) for index in range(11)]
    batches = pack_batch(records), pack_coded_batch(records[:1])
    scores_size = len(split_sections(records[0]).scores)
    assert (len(batches[0]) - len(batches[1])) / 10 < 550 + scores_size
    assert unpack_batches(batches[0]) == b"".join(records)


def test_keys_of_scored_names_are_not_stored():
    rng = random.Random(0)
    records = [encode_record(make_full_size_fields("pass-fail", rng)) for _ in range(2)]
    batch = pack_batch(records)
    assert len(batch) < sum(len(stored) - 200 * 30 for stored in records)
    assert unpack_batches(batch) == b"".join(records)


def test_dictionary_full_of_tags_starts_again():
    records = [
        encode_record({"worker_id": "w", "scores": {"a": 1}, "tags": {"a": {"t": "x" * size}}})
        for size in [*range(1, 400, 7)] * 2
    ]
    encoder, decoder = BlockEncoder(100, 1000), BlockDecoder(100, 1000, BLOCK_VERSION)
    assert [decoder.decode(encoder.encode(stored)) for stored in records] == records
