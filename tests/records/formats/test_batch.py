"""Batches and dictionary coding."""

import random
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from forkline.errors import CorruptDataError
from forkline.pooling.index.record_chunk import iterate_chunks
from forkline.records.canonical import split_sections
from forkline.records.encoding import encode_record
from forkline.records.formats.batch import (
    pack_batch,
    pack_coded_batch,
    pack_raw_batch,
    unpack_batches,
)
from forkline.records.identifiers import compute_name_key
from tests.records.factories import (
    FULL_SIZE_SHAPES,
    PROPERTY_SETTINGS,
    make_fields,
    make_full_size_fields,
    make_stored_records,
    valid_fields,
)
from tests.records.fuzz import describe_index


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


@pytest.mark.parametrize("shape", FULL_SIZE_SHAPES)
def test_repeated_names_and_tags_are_stored_once(shape):
    fields = make_full_size_fields(shape, random.Random(0)) | {"metadata": None}
    records = [encode_record(fields | {"worker_id": f"w-{index}"}) for index in range(11)]
    batches = pack_batch(records), pack_coded_batch(records[:1])
    scores_size = len(split_sections(records[0]).scores)
    assert (len(batches[0]) - len(batches[1])) / 10 < 150 + scores_size
    assert unpack_batches(batches[0]) == b"".join(records)


@pytest.mark.parametrize("field", ["scores", "evidence"])
def test_keys_of_names_are_not_stored_even_for_one_record(field):
    names = [f"test-{index}" for index in range(200)]
    stored = encode_record(
        make_fields(**{field: dict.fromkeys(names, 1) if field == "scores" else names})
    )
    batch = pack_batch([stored])
    assert len(batch) < len(stored) - 200 * 30
    assert unpack_batches(batch) == stored


def test_key_keeps_the_name_that_each_record_gave_it():
    key = compute_name_key("a").hex()
    records = [
        encode_record(make_fields(**fields))
        for name in ("a", key, "a", key)
        for fields in ({"evidence": [name, "b"]}, {"evidence": None, "scores": {name: 1, "b": 0}})
    ]
    assert unpack_batches(pack_coded_batch(records)) == b"".join(records)


def test_chunk_has_only_the_names_of_scored_records():
    means = encode_record(make_fields(evidence=["a", "shared"]))
    scored = encode_record(
        {"worker_id": "w", "scores": {"shared": 1}, "tags": {"shared": {"t": "v"}}}
    )
    [chunk] = iterate_chunks(pack_coded_batch([means, scored, means]) * 2, has_batches=True)
    bounds = chunk.entry_bounds.tolist()
    texts = [chunk.entry_texts[start:end].tobytes() for start, end in pairwise(bounds)]
    entries = [texts[2 * entry : 2 * entry + 2] for entry in chunk.references[:10].tolist()]
    unnamed = [[b"", b""]] * 2
    assert entries == [*unnamed, [b"\xa6shared", b"\x81\xa1t\xa1v"], *unnamed] * 2


@pytest.mark.parametrize(
    ("largest", "size"),
    [(1.27, 1), (1.28, 2), (-3.2767, 2), (32768, 4), (2.147483647, 4), (2**31, 8), (1 / 3, 8)],
)
def test_decimal_scores_take_the_smallest_exact_size(largest, size):
    records = [
        encode_record({"worker_id": "w", "scores": {"a": [largest, None, -1, 0] * count}})
        for count in (8, 16)
    ]
    batches = [pack_coded_batch([stored]) for stored in records]
    assert len(batches[1]) - len(batches[0]) == 32 * size
    assert unpack_batches(b"".join(batches)) == b"".join(records)
    assert describe_index(b"".join(batches), True) == describe_index(b"".join(records), False)


def test_runs_of_every_length_round_trip():
    ids = [f"{index:064x}" for index in range(100)]
    records = [encode_record(make_fields(evidence=ids[:count])) for count in range(100, 0, -1)]
    assert unpack_batches(pack_coded_batch(records)) == b"".join(records)
