"""Mutation fuzzer for the kernels that read untrusted bytes.

Usage: export NUMBA_BOUNDSCHECK=1 NUMBA_CACHE_DIR=$(mktemp -d)
       python -m tests.records.fuzz TRIAL_COUNT [SEED]
The empty cache directory matters: cached kernels have no bounds checks.
"""

import contextlib
import hashlib
import json
import random
import struct
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import numba
import numpy as np

from forkline.compiled.intrinsics import copy_key
from forkline.errors import CorruptDataError, InvalidRecordError
from forkline.pooling.answers.run_index import RunIndex
from forkline.records import canonical
from forkline.records.encoding import deduplicate_records, encode_record, split_records
from forkline.records.export import render_ndjson
from forkline.records.formats.batch import pack_coded_batch, pack_raw_batch, unpack_batches
from forkline.records.formats.batch_outline import outline_batches
from forkline.records.formats.span_dictionary import SpanDecoder, SpanEncoder
from forkline.records.json_parser import extract_declined_record
from forkline.records.json_record import encode_json_record
from forkline.records.kernels.record_writer import convert_records
from forkline.records.kernels.workspace import thread_memory
from forkline.records.record_layout import CANONICAL_OFFSET, KEYS_OFFSET, RECORD_ID_SIZE
from forkline.records.shortcuts import count_ordinary_records
from forkline.records.verification import verify_record
from tests.records.factories import (
    FULL_SIZE_SHAPES,
    make_declared_fields,
    make_fields,
    make_full_size_fields,
    make_scored_fields,
    make_varied_fields,
)

FIELDS = make_varied_fields() + make_scored_fields() + make_declared_fields()
FULL_SIZE_FIELDS = [make_full_size_fields(shape, random.Random(0)) for shape in FULL_SIZE_SHAPES]
RECORDS = deduplicate_records(map(encode_record, FIELDS))
FULL_SIZE_RECORDS = list(map(encode_record, FULL_SIZE_FIELDS))
JSON_SEEDS, FULL_SIZE_JSON_SEEDS = (
    [
        json.dumps(item, **style).encode()
        for item in items
        for style in ({"ensure_ascii": False, "separators": (",", ":")}, {"indent": 1})
    ]
    for items in (FIELDS, FULL_SIZE_FIELDS)
)
CODED_BATCHES = pack_coded_batch(RECORDS) * 2
BATCH_SEEDS = [
    pack_raw_batch(RECORDS),
    pack_coded_batch(RECORDS * 2) * 2,
    *(
        (Path(__file__).parent / f"fixtures/batches-v{number}.bin").read_bytes()
        for number in (1, 2)
    ),
]
FRAGMENTS = [
    *b'" , : [ ] { } \\ null true 0 1 - . e E+ 1e30'.split(),
    *b"\\u0061 \\ud83d \\ude00 \\u0301 \\u0000".split(),
    *b'sha256: 0x "x", "x":1, "prompt":[], "score":0, "tags":{}, "repo":"a", "estimate":1,'.split(),
    *b'"trial":"t", "retry":1, 9007199254740993'.split(),
    *(b" ", b"\n", b"\xc2\x85", b"\xe0\x80\x80", b"\xed\xa0\x80", b"\xf4\x90\x80\x80"),
]
ID_PARTS = [
    *("sha", "SHA", "md", "blake", "xxh", "ash", "urn:", "0x", "0X", "256", "2b", "-", "_", "/"),
    *(":", "=", " ", "\t", "\x1c", "\xa0", "\u3000", "é", "e\u0301", "\u212a", "\u017f", "g", "\0"),
    *("sha1:", "abcdef1", "ABCDEF12", "0123456789abcdef" * 4, "0" * 63, "F" * 65),
]
# Each is a prefix of another, or spells the escapes of another.
SIMILAR_METRICS = ["a", "ab", "a\\", "a\\\\", 'a"', "é", *("m" * size for size in range(62, 66))]
RECURRING_NAMES = [f"{'test/' * length}{index}" for length in (1, 12, 13) for index in range(20)]
GUARD_SIZE, GUARD_BYTE = 256, 0xA5


def mutate(data: bytes, rng: random.Random) -> bytes:
    result = bytearray(data)
    for _ in range(rng.choice([1, 1, 1, 2, 4])):
        start = rng.randrange(1, len(result) + 1)
        # Most bytes are hex digits, so half of the mutations move to the next quote.
        if rng.random() < 0.5:
            start = max(start, result.find(b'"', start) + rng.randrange(3))
        source = rng.randrange(len(result))
        match rng.randrange(6):
            case 0:
                result[start : start + 1] = rng.randbytes(1)
            case 1:
                result[start : start + 1] = rng.choice([b"\0", b"\1", b"\x20", b"\x7f", b"\xff"])
            case 2:
                result[start : start + rng.randrange(2)] = rng.choice(FRAGMENTS)
            case 3:
                del result[start : start + rng.choice([1, 2, 8, 68])]
            case 4:
                result[start:start] = result[source : source + rng.randrange(100)]
            case 5:
                del result[start:]
    return bytes(result)


def get_outcome(encode: Callable[[], bytes]) -> bytes | str:
    try:
        return encode()
    except InvalidRecordError as error:
        return str(error)


def generate_number(rng: random.Random) -> str:
    value = struct.unpack("<d", rng.randbytes(8))[0] if rng.random() < 0.2 else rng.random()
    value = rng.choice(
        [value, value * 10.0 ** rng.randrange(-25, 25), 2.0 ** rng.randrange(-70, 70)]
    )
    tie = (2**53 + 2 * rng.getrandbits(52) + 1) << rng.randrange(6)
    digit_count = rng.randrange(20)
    spellings = [repr(value), repr(-value), f"{value:.{digit_count}e}", f"{value:.{digit_count}f}"]
    return rng.choice(
        [*spellings, f"{value:.17g}", f"{value:.16g}", f"{tie + rng.randrange(-1, 2)}.0"]
    )


def generate_json(rng: random.Random) -> bytes:
    """Return a record with IDs and numbers near the edges of their rules."""
    ids = ["".join(rng.choices(ID_PARTS, k=rng.randrange(1, 6))) for _ in range(2)]
    number = generate_number(rng)
    match rng.randrange(4):
        case 0:
            return json.dumps(make_fields(evidence=ids), ensure_ascii=rng.random() < 0.5).encode()
        case 1:
            return f'{{"worker_id":"w","scores":{{"a":1}},"metadata":{{"x":{number}}}}}'.encode()
        case 2:
            retry = rng.choice([number, 2**53 + rng.randrange(-2, 3), f"{rng.randrange(99)}e1"])
            trial = json.dumps(ids[0], ensure_ascii=rng.random() < 0.5)
            members = f'"worker_id":"w","trial":{trial},"retry":{retry}'
            return f'{{{members},"scores":{{"a":null}}}}'.encode()
    numbers = rng.choices([number, generate_number(rng), "0.1", "1", "0"], k=rng.randrange(1, 9))
    scores = [f'"t{index}":{value}' for index, value in enumerate(numbers)]
    scores.append(f'"r":[{",".join(numbers)}]')
    return f'{{"worker_id":"w","scores":{{{",".join(scores)}}}}}'.encode()


def generate_subset(rng: random.Random) -> bytes:
    """Return a record of names that the kernels have probably cached, in some order."""
    names = rng.sample(RECURRING_NAMES, rng.randrange(1, len(RECURRING_NAMES)))
    names = sorted(names) if rng.random() < 0.5 else names
    fields = make_fields(evidence=names[: rng.randrange(1, len(names) + 1)])
    scores = {name: round(rng.random(), rng.randrange(12)) for name in names}
    if rng.random() < 0.5:
        metrics = rng.sample(SIMILAR_METRICS, 3)
        scores = {
            name: {
                metric: round(rng.random() * 10 ** rng.randrange(17), rng.choice([None, 1, 7]))
                for metric in (metrics if rng.random() < 0.7 else rng.sample(SIMILAR_METRICS, 2))
            }
            for name in names
        }
    return json.dumps(fields | {"scores": rng.choice([None, scores])}).encode()


def convert_with_guards(text: bytes, output_size: int) -> tuple[list[bytes], int]:
    """Run the kernel on an output between guard bytes, which it must not change."""
    memory = np.full(output_size + 2 * GUARD_SIZE, GUARD_BYTE, np.uint8)
    output = memory[GUARD_SIZE:-GUARD_SIZE]
    end, size = convert_records(text, 0, True, thread_memory.workspace, output)
    guards = memory[:GUARD_SIZE].tobytes() + memory[-GUARD_SIZE:].tobytes()
    assert guards.count(GUARD_BYTE) == len(guards), text
    return list(split_records(output.data[:size])), end


def check_json(text: bytes, rng: random.Random) -> bool:
    """Check that the kernel gives the general parser's record or declines."""
    output_size = rng.choice([2**18, 2**18, rng.randrange(8 * len(text) + 1)])
    records, end = convert_with_guards(text, output_size)
    if len(records) == 1:
        assert records[0] == get_outcome(lambda: encode_json_record(text[:end])), text
        assert json.loads(render_ndjson(records[0])) == canonical.decode_fields(records[0]), text
    elif not records:
        expected = get_outcome(lambda: encode_json_record(text))
        actual = get_outcome(lambda: encode_json_record(extract_declined_record(text, 0)))
        # The scan stops at the first syntax error, so the outcome can then differ.
        is_malformed = isinstance(expected, str) and expected.startswith(("malformed", "text is"))
        assert is_malformed or actual == expected, text
    return bool(records)


def describe_index(data: bytes, has_batches: bool) -> list[bytes] | None:
    """Return what an index holds of `data`, or None if it refuses them."""
    index = RunIndex(fixed_mask=2, partition=0, partition_count=2, has_placeholders=True)
    try:
        rows = (index.add_batches if has_batches else index.add_records)(data)
    except CorruptDataError:
        return None
    order = index.sort_records()
    # Without the copies, or the metrics, whose names only the parsers check for valid UTF-8.
    columns = index.table.build_columns(order.rows, order.record_ids, None, None)
    log = index.take_snapshot(order).scores.selection.log
    arrays = rows, order.record_ids, columns.estimates, columns.node_parents, log.passes, log.values
    arrays += columns.trial_indexes, columns.retries
    return [item.tobytes() for item in (*arrays, index.evidence.segments.values[:, :4])]


def check_batches(data: bytes) -> bool:
    description = describe_index(data, has_batches=True)
    try:
        buffer = bytes(unpack_batches(data))
    except CorruptDataError:
        return False
    assert unpack_batches(pack_raw_batch([buffer])) == buffer, data
    assert describe_index(buffer, has_batches=False) in (description, None), data
    return True


def is_valid(stored: bytes) -> bool:
    return get_outcome(lambda: verify_record(stored)) is None


def check_stored(stored: bytes) -> bool:
    """Give a mutated stored record a correct ID, and pass it to every kernel that reads one."""
    if len(stored) >= KEYS_OFFSET:
        stored = (
            hashlib.sha256(stored[CANONICAL_OFFSET : canonical.get_canonical_end(stored)]).digest()
            + stored[RECORD_ID_SIZE:]
        )
    is_accepted = count_ordinary_records([stored]) == 1
    assert not is_accepted or is_valid(stored), stored
    try:
        decoded = unpack_batches(pack_coded_batch([stored, stored]))
    except CorruptDataError:
        decoded = None
    assert decoded == stored * 2 or not is_valid(stored), stored
    return is_accepted


def check_archive_chunk(batches: bytes, rng: random.Random) -> bool:
    """Outline mutated batches, and decode their mutated chunk: to the same bytes, or not at all."""
    try:
        outline = outline_batches(batches)
    except CorruptDataError:
        return False
    assert (outline.metadata_spans.sum(axis=1) <= len(batches)).all(), batches
    chunk = SpanEncoder().encode(batches, outline.entry_spans)
    assert SpanDecoder().decode(chunk).tobytes() == batches, batches
    with contextlib.suppress(CorruptDataError):
        assert SpanDecoder().decode(mutate(chunk, rng)).tobytes() == batches, batches
    return True


def are_bounds_checked() -> bool:
    try:
        # The key is out of the view's bounds but inside its allocation.
        numba.njit(lambda data: copy_key(data, 0, data, 0))(np.zeros(32, np.uint8)[:31])
    except IndexError:
        return True
    return False


def run_fuzzer(trial_count: int, seed: int = 0) -> dict[str, int]:
    """Return how many inputs each kernel accepted."""
    assert are_bounds_checked(), "set NUMBA_BOUNDSCHECK=1 and an empty NUMBA_CACHE_DIR"
    rng = random.Random(seed)
    accepted_counts: Counter[str] = Counter()
    for trial in range(trial_count):
        accepted_counts["json"] += check_json(mutate(rng.choice(JSON_SEEDS), rng), rng)
        accepted_counts["generated"] += check_json(generate_json(rng), rng)
        accepted_counts["batch"] += check_batches(mutate(rng.choice(BATCH_SEEDS), rng))
        accepted_counts["chunk"] += check_archive_chunk(mutate(CODED_BATCHES, rng), rng)
        accepted_counts["stored"] += check_stored(mutate(rng.choice(RECORDS), rng))
        if trial % 20 == 0:
            text = mutate(rng.choice(FULL_SIZE_JSON_SEEDS), rng)
            accepted_counts["full-size json"] += check_json(text, rng)
            text = generate_subset(rng)
            accepted_counts["subset"] += check_json(text, rng)
            check_json(mutate(text, rng), rng)
            check_stored(encode_json_record(text))
            stored = mutate(rng.choice(FULL_SIZE_RECORDS), rng)
            accepted_counts["full-size stored"] += check_stored(stored)
    workspace = thread_memory.workspace
    guards = [name for name in workspace.dtype.names if name.endswith("_guard")]
    assert guards
    assert not any(workspace[name].any() for name in guards)
    return accepted_counts


if __name__ == "__main__":
    print(json.dumps(run_fuzzer(*map(int, sys.argv[1:]))))
