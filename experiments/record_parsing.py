"""Rejected ways to parse a record: journal/record-parsing.md.

Usage: python -m experiments.record_parsing
"""

import hashlib
import json

import msgspec
import numba
import numpy as np

from benchmarks.record_codecs import encode_compact_json, generate_fields, measure_cpu_time
from forkline.records.encoding import encode_record
from forkline.records.ingest import encode_records, parse_body
from forkline.records.intrinsics import decode_hex_key

NIBBLES = np.full(256, 0xFF, np.uint8)
NIBBLES[list(b"0123456789abcdefABCDEF")] = [*range(16), *range(10, 16)]


class RawEvidence(msgspec.Struct):
    evidence: msgspec.Raw


@numba.njit(_nrt=False)
def decode_with_table(text, keys):
    combined = 0
    for index in range(len(text) // 2):
        high, low = NIBBLES[text[2 * index]], NIBBLES[text[2 * index + 1]]
        keys[index] = high << 4 | low
        combined |= high | low
    return combined < 16


@numba.njit(_nrt=False)
def decode_with_vectors(text, keys):
    is_valid = True
    for offset in range(0, len(text), 64):
        is_valid &= decode_hex_key(text, offset, keys, offset // 2)
    return is_valid


@numba.njit
def sort_prefixes(keys):
    return np.argsort(keys.view(np.uint64)[::4])


def main():
    fields = list(generate_fields("distinct", 500, is_shuffled=True))
    bodies = list(map(encode_compact_json, fields))
    texts = ["".join(item["evidence"]["test_case"]).encode() for item in fields]
    keys = [np.frombuffer(bytes.fromhex(text.decode()), np.uint8) for text in texts]
    scratch = np.empty(len(keys[0]), np.uint8)
    cases = {
        "json + pure Python": (lambda body: encode_record(json.loads(body)), bodies),
        "msgspec + pure Python": (lambda body: encode_record(msgspec.json.decode(body)), bodies),
        "msgspec + kernels": (lambda body: encode_records([msgspec.json.decode(body)]), bodies),
        "chosen": (parse_body, bodies),
        "part: msgspec.Raw": (msgspec.json.Decoder(RawEvidence).decode, bodies),
        "part: hex by table": (lambda text: decode_with_table(text, scratch), texts),
        "part: hex by vectors": (lambda text: decode_with_vectors(text, scratch), texts),
        "part: Numba argsort": (sort_prefixes, keys),
        "part: SHA-256": (lambda stored: hashlib.sha256(stored).digest(), encode_records(fields)),
    }
    for name, (function, inputs) in cases.items():
        print(f"{name:26} {measure_cpu_time(function, inputs, len(inputs)):5.1f} us")


if __name__ == "__main__":
    main()
