"""The rejected index: one entry for each (record, ID) pair. See journal/reduce-index.md.

It shares the key table with the adopted index, and is checked against it. It leaves out kinds,
subsets and partitions, which would only slow it down.

    git checkout c263a03 && python -m experiments.reduce_plain_pairs
"""

import numba
import numpy as np

from benchmarks.reduce import measure_ms
from forkline.pooling.arrays import GrowingArray
from forkline.pooling.evidence_index import EvidenceIndex
from forkline.pooling.evidence_snapshot import EvidenceSnapshot
from forkline.pooling.key_table import KEY_WORDS, KeyTable
from forkline.pooling.queries import OverlapQuery
from forkline.pooling.record_chunk import KEYS_WORD, WORD_OFFSET, iterate_chunks
from forkline.records.layout import ALL_KINDS_MASK
from tests.reduce.harness import generate_records

IDS_PER_RECORD = 200


@numba.njit
def sum_overlaps(pairs, weights, key_count):
    loads, sums = np.zeros(key_count, np.int64), np.zeros(len(weights), np.int64)
    for row in range(len(pairs)):
        for key in pairs[row]:
            loads[key] += weights[row]
    for row in range(len(pairs)):
        total = 0
        for key in pairs[row]:
            total += loads[key]
        sums[row] = total
    return sums


def build_pairs(buffer):
    keys, pairs = KeyTable(), GrowingArray(np.uint32, IDS_PER_RECORD)
    key_offsets = (KEYS_WORD + KEY_WORDS * np.arange(IDS_PER_RECORD)).astype(np.uint32)
    for chunk in iterate_chunks(buffer):
        offsets = chunk.records[:, WORD_OFFSET, None].astype(np.uint32) + key_offsets
        pairs.extend(keys.intern(chunk.words, offsets.ravel()).reshape(offsets.shape))
    return keys, pairs


def build_classes(buffer):
    index, row_count = EvidenceIndex(0, 0, 1), 0
    for chunk in iterate_chunks(buffer):
        index.add_records(chunk, row_count)
        row_count += len(chunk.records)
    return index


def compare_indexes(pattern: str) -> None:
    options = {"ids_per_record": IDS_PER_RECORD, "branch_count": 16, "reexecution_fraction": 0}
    records = generate_records(40_000, pattern=pattern, **options)
    buffer, weights = b"".join(records), np.arange(1, len(records) + 1)
    (keys, pairs), index = build_pairs(buffer), build_classes(buffer)
    snapshot = EvidenceSnapshot(index, np.arange(len(records)), len(records))
    query = OverlapQuery(ALL_KINDS_MASK, weights[None])
    expected = sum_overlaps(pairs.values, weights, len(keys))
    assert np.array_equal(snapshot.answer_query(query)[0], expected)
    print(
        f"{pattern:9} pairs: build {measure_ms(lambda: build_pairs(buffer), 5)} ms,",
        f"query {measure_ms(lambda: sum_overlaps(pairs.values, weights, len(keys)), 9)} ms,",
        f"{(keys.size_bytes + pairs.size_bytes) / 1e6:.0f} MB;",
        f"classes: build {measure_ms(lambda: build_classes(buffer), 5)} ms,",
        f"query {measure_ms(lambda: snapshot.answer_query(query), 9)} ms,",
        f"{index.size_bytes / 1e6:.0f} MB,",
        f"{index.held_classes.length + index.classes.length} entries",
        flush=True,
    )


if __name__ == "__main__":
    for evidence_pattern in ("shared", "inherited", "zipf", "distinct"):
        compare_indexes(evidence_pattern)
