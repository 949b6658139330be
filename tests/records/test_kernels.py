"""The compiled parser and renderer accept every ordinary record, and agree with pure Python."""

import hashlib
import json
import random
import subprocess
import sys
import unicodedata

import msgspec
import pytest

from forkline.compiled.intrinsics import view_bytes
from forkline.errors import InvalidRecordError
from forkline.records import canonical, record_limits
from forkline.records.encoding import encode_record
from forkline.records.export import render_ordinary_records
from forkline.records.ingest import encode_records, parse_body
from forkline.records.json_parser import parse_ordinary_records
from forkline.records.kernels.json_tokens import NORMALIZED_RANGES
from forkline.records.kernels.workspace import thread_memory
from tests.records.factories import (
    FULL_SIZE_SHAPES,
    make_fields,
    make_full_size_fields,
    make_scored_fields,
    make_varied_fields,
)


def assert_kernels_accept(items, **style):
    expected = list(map(encode_record, items))
    text = json.dumps(items, **style).encode()
    assert parse_ordinary_records(text, text.index(b"{"), is_in_array=True)[0] == expected
    buffer = b"".join(expected)
    lines = msgspec.json.Encoder().encode_lines(list(map(canonical.decode_fields, expected)))
    assert render_ordinary_records(view_bytes(buffer), 0) == (lines, len(buffer))
    assert parse_body(lines) == expected


@pytest.mark.parametrize(
    "style", [{"separators": (",", ":"), "ensure_ascii": False}, {"indent": 2}]
)
@pytest.mark.parametrize("shape", FULL_SIZE_SHAPES)
def test_full_size_record_needs_no_general_parser(shape, style):
    rng = random.Random(0)
    assert_kernels_accept([make_full_size_fields(shape, rng) for _ in range(3)], **style)


def test_records_of_unequal_sizes_are_hashed_together():
    assert_kernels_accept((make_varied_fields() + make_scored_fields()) * 2)


def test_names_and_records_of_every_length_modulo_the_hash_block():
    assert_kernels_accept([make_fields(evidence=["n" * size for size in range(1, 1025)])])
    for start in range(1, 128, 16):
        assert_kernels_accept([make_fields(worker_id="w" * (start + i)) for i in range(16)])


def test_names_that_are_prefixes_of_each_other_are_sorted():
    rng = random.Random(0)
    ids = ["x" + "".join(rng.choices("\0yé", k=rng.randrange(14))) + "z" for _ in range(3000)]
    assert_kernels_accept([make_fields(evidence=ids + [name[:-1] + "\0z" for name in ids])])


def test_every_number_of_names_is_sorted():
    rng = random.Random(0)
    for count in [*range(1, 140), 255, 256, 257, 1000]:
        assert_kernels_accept([make_fields(evidence=[f"n{rng.random()}" for _ in range(count)])])


def test_cached_names_give_the_same_records_in_any_order_and_spelling():
    rng = random.Random(0)
    names = [f"{'cached' * length}-{index}" for length in (1, 10, 11, 100) for index in range(12)]
    names += ["cached\\", 'cached"', "cached\\n", "cached\n-", "cachéd", "0xCAC4ED00", "cac4ed00"]
    for _ in range(12):
        ids = rng.sample(names, 40) if rng.random() < 0.5 else names
        scores = {name: 1 for name in ids if not name.startswith("0x")}
        assert_kernels_accept([make_fields(evidence=ids), make_fields(evidence=ids, scores=scores)])
    assert thread_memory.workspace["cache_count"] >= 36


@pytest.mark.parametrize("name", ['a"b', "a\\", "a\tb"])
def test_cached_name_does_not_make_its_unescaped_spelling_valid(name):
    text = json.dumps(make_fields(evidence=[name]))
    for _ in range(4):
        parse_body(text.encode())
    with pytest.raises(InvalidRecordError, match="malformed"):
        parse_body(text.replace(json.dumps(name), f'"{name}"').encode())


@pytest.mark.parametrize("name_size", [1, 400])
def test_full_name_cache_is_emptied(name_size):
    counts = []
    for start in range(0, 44_000 if name_size == 1 else 12_000, 4000):
        fields = make_fields(evidence=[f"{'n' * name_size}{start + i}" for i in range(4000)])
        assert set(encode_records([fields] * 4)) == {encode_record(fields)}
        counts.append(int(thread_memory.workspace["cache_count"][0]))
    assert counts != sorted(counts)


def test_largest_ordinary_records_are_accepted():
    ids = [f"test-{index}" for index in range(record_limits.MAX_IDS_PER_RECORD)]
    metrics = {f"m{index}": [1, 0] for index in range(record_limits.MAX_METRICS_PER_RECORD)}
    tags = {f"t{index}": "v" for index in range(record_limits.MAX_TAG_NAMES_PER_RECORD)}
    scores = {"a": metrics, "b": {"m0": [0.5] * record_limits.MAX_REPEATS}}
    lineage = ["x" * record_limits.MAX_ID_LENGTH] * record_limits.MAX_LINEAGE_DEPTH
    assert_kernels_accept([{"worker_id": "w", "scores": dict.fromkeys(ids, 1)}])
    assert_kernels_accept([make_fields(scores=scores, tags={"b": tags}, lineage=lineage)])


def test_accepted_code_points_never_need_normalization():
    characters = [chr(code) for low, high in NORMALIZED_RANGES for code in range(low, high + 1)]
    decompositions = (unicodedata.normalize("NFD", chr(code)) for code in range(0x20000))
    followers = {character for text in decompositions for character in text[1:]}
    assert not followers.intersection(characters)
    assert not any(map(unicodedata.combining, characters))
    assert all(unicodedata.is_normalized("NFC", character) for character in characters)
    assert all(character.isascii() for character in filter(str.isspace, characters))


@pytest.mark.parametrize(
    "overrides",
    [
        {"estimate": float("nan"), "scores": {"a": 1}},
        {"metadata": {"x": float("inf")}},
        {"metadata": {1: 2}},
        {"worker_id": b"w"},
        {"lineage": {"a"}},
    ],
)
def test_mapping_that_json_would_alter_is_refused(overrides):
    with pytest.raises(InvalidRecordError, match=next(iter(overrides))):
        encode_records([make_fields(**overrides)])


def test_hashlib_can_replace_a_hidden_openssl():
    script = """
import ctypes, _hashlib
_hashlib.__file__ = "libm.so.6"
import numba, numpy
from forkline.records.kernels import sha256_kernels
assert sha256_kernels._functions == sha256_kernels.HASHLIB_FUNCTIONS
digest = numpy.zeros(32, numpy.uint8)
numba.njit(lambda a, b: sha256_kernels.hash_message(a, b), nogil=True)(digest[:5].copy(), digest)
print(digest.tobytes().hex())
"""
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert output.strip() == hashlib.sha256(bytes(5)).hexdigest()
