"""The index against a direct implementation of the queries on Python sets."""

import contextvars
import gc
import random
import threading
from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import forkline
from forkline.errors import CorruptDataError
from forkline.pooling.answers import evidence_snapshot
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.index import holder_lists
from forkline.pooling.index.kernel_threads import KernelThreads
from forkline.pooling.index.key_table import KeyTable
from forkline.pooling.index.kinds import build_fixed_mask
from forkline.pooling.index.record_chunk import iterate_large_chunks
from forkline.pooling.numerics.arrays import EXPECTED_GROWTH_FACTOR, GrowingArray, MappingPool
from forkline.pooling.queries.evidence_queries import DistinctQuery, OverlapQuery
from forkline.pooling.queries.holder_queries import ID_SHARE_SCALE, HolderRangeQuery
from forkline.pooling.surveys.shared_evidence import find_shared_evidence, merge_shared_evidence
from forkline.records.canonical import decode_ids, decode_path, join_sections, split_sections
from forkline.records.encoding import deduplicate_records, encode_record
from forkline.records.formats.batch import pack_coded_batch
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS, RECORD_ID_SIZE
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload
from tests.pooling import record_strategies as strategies


def get_counted_masks(stored, fixed_mask):
    sections = split_sections(stored)
    masks = dict(zip(decode_ids(sections), sections.masks, strict=True))
    return {id_: mask for id_, mask in masks.items() if mask & ~fixed_mask} or masks


def get_view_ids(masks, view):
    return {id_ for id_, mask in masks.items() if mask & view} or set(masks)


def number_by_first_appearance(values):
    numbers = {}
    return [numbers.setdefault(value, len(numbers)) for value in values]


def index_subset(stored, fixed_mask, partition, partition_count, chosen_indexes):
    """Index `stored` one record at a time, and sort the records at `chosen_indexes`."""
    index = RunIndex(fixed_mask, partition, partition_count)
    rows = np.array([index.add_records(record)[0] for record in stored], np.int64)
    return index, index.sort_records(rows[chosen_indexes])


@strategies.PROPERTY_SETTINGS
@given(strategies.record_lists, strategies.fixed_kinds, st.integers(1, 4), st.integers(0, 2**32))
def test_answers_for_a_subset_match_the_definition(
    monkeypatch, records, fixed_kinds, partition_count, seed
):
    monkeypatch.setattr(evidence_snapshot, "MIN_TRANSPOSED_ENTRY_COUNT", seed % 2 * 10**9)
    rng, fixed_mask = np.random.default_rng(seed), build_fixed_mask(fixed_kinds)
    stored = [encode_record(record) for record in records + records[:2]]
    chosen_indexes = np.flatnonzero(rng.random(len(stored)) < 0.7)
    chosen = deduplicate_records(stored[index] for index in chosen_indexes)
    masks = [get_counted_masks(record, fixed_mask) for record in chosen]
    parts = [
        index_subset(stored, fixed_mask, partition, partition_count, chosen_indexes)
        for partition in range(partition_count)
    ]
    snapshots = [index.take_snapshot(order) for index, order in parts]
    for index, _ in parts:  # splits classes after the snapshot was taken
        for record in records:
            index.add_records(encode_record(record | {"evidence": ["case-1", f"{2:064x}"]}))

    def answer(query):
        return sum(snapshot.answer_query(query) for snapshot in snapshots).tolist()

    for view in (ALL_KINDS_MASK, KIND_MASKS["test_case"], KIND_MASKS["prompt"] | 4):
        ids = [get_view_ids(record_masks, view) for record_masks in masks]
        overlaps = np.array([[len(a & b) for a in ids] for b in ids], np.int64)
        overlaps = overlaps.reshape(len(ids), len(ids))
        weights = rng.integers(-(2**50), 2**50, (rng.integers(1, 7), len(ids)))
        assert answer(OverlapQuery(view, weights)) == (weights @ overlaps).tolist()
        for groups in rng.integers(-1, 2, len(ids)), rng.integers(0, len(ids) or 1, len(ids)):
            expected = weights @ (overlaps * np.equal.outer(groups, groups))
            assert answer(OverlapQuery(view, weights, groups)) == expected.tolist()
        loads, lowest = rng.integers(-1, 4, len(ids)), int(rng.integers(1, 3))
        rows = [row if load >= 0 else set() for row, load in zip(ids, loads, strict=True)]
        held = [[loads[[id_ in other for other in rows]] for id_ in row] for row in rows]
        held = [[x for x in row if lowest <= len(x) <= lowest + 1] for row in held]
        assert answer(HolderRangeQuery(view, loads, lowest, lowest + 1)) == [
            [sum(map(measure, row)) for row in held]
            for measure in (lambda _: 1, lambda x: ID_SHARE_SCALE // len(x), sum)
        ]

    values, maxima = rng.integers(0, 3, len(chosen)), {}
    for value, record_masks in zip(values, masks, strict=True):
        maxima |= {id_: max(maxima.get(id_, 0), value) for id_ in record_masks}
    assert answer(DistinctQuery(values)) == [len(maxima), sum(maxima.values())]

    candidates = [item for part in parts for item in find_shared_evidence(*part)]
    holder_counts = Counter(id_ for record_masks in masks for id_ in record_masks)
    most_shared = merge_shared_evidence(candidates, stored)
    assert {item.id: item.record_count for item in most_shared} == {
        id_: count for id_, count in holder_counts.items() if count > 1
    }
    for item in most_shared:
        assert item.kinds == [
            kind for kind, bit in KIND_MASKS.items() if any(m.get(item.id, 0) & bit for m in masks)
        ]


@strategies.PROPERTY_SETTINGS
@given(strategies.record_lists, strategies.fixed_kinds)
def test_columns_of_a_subset_match_the_definition(records, fixed_kinds):
    fixed_mask = build_fixed_mask(fixed_kinds)
    stored = [encode_record(record) for record in records]
    index, order = index_subset(stored, fixed_mask, 0, 2, np.arange(1, len(stored)))
    columns = index.build_columns(order)

    chosen = deduplicate_records(stored[1:])
    sections = [split_sections(record) for record in chosen]
    masks = [get_counted_masks(record, fixed_mask) for record in chosen]
    paths = [tuple(decode_path(record)) for record in sections]
    prefixes = (path[: depth + 1] for path in paths for depth in range(len(path)))
    nodes = list(dict.fromkeys([(), *prefixes]))
    assert columns.record_ids.tobytes() == b"".join(record[:32] for record in chosen)
    assert columns.estimates.tolist() == [record.estimate for record in sections]
    assert columns.precisions.tolist() == [record.precision for record in sections]
    assert columns.sample_counts.tolist() == [record.sample_count for record in sections]
    assert columns.worker_indexes.tolist() == number_by_first_appearance(p[-1] for p in paths)
    assert index.table.count_workers(order.rows) == len({path[-1] for path in paths})
    assert columns.evidence_set_indexes.tolist() == number_by_first_appearance(
        map(frozenset, masks)
    )
    for view in (ALL_KINDS_MASK, *KIND_MASKS.values()):
        expected = [sum(mask & view != 0 for mask in record.values()) for record in masks]
        assert columns.view_sizes[view].tolist() == expected
    assert columns.node_indexes.tolist() == [nodes.index(path) for path in paths]
    assert columns.node_parents.tolist() == [-1] + [nodes.index(node[:-1]) for node in nodes[1:]]
    assert columns.node_names[np.arange(1, len(nodes))].tolist() == [node[-1] for node in nodes[1:]]


@pytest.mark.parametrize(("min_entry_count", "thread_count"), [(0, 0), (0, 3), (10**9, 0)])
@pytest.mark.parametrize("group_count", [1, 3, 200])
def test_queries_on_dense_overlap_match_the_definition(
    monkeypatch, group_count, min_entry_count, thread_count
):
    threads = KernelThreads()
    threads.extra_thread_count = thread_count
    monkeypatch.setattr(holder_lists, "KERNEL_THREADS", threads)
    monkeypatch.setattr(holder_lists, "_CHUNK_ENTRY_COUNT", 50)  # less than the longest lists
    monkeypatch.setattr(evidence_snapshot, "MIN_TRANSPOSED_ENTRY_COUNT", min_entry_count)
    rng = np.random.default_rng(group_count)
    holdings = rng.random((200, 2000)) < 1 / np.sqrt(np.arange(1, 2001))
    fields = {"worker_id": "w", "precision": 1, "sample_count": 1}
    index = RunIndex(0)
    for estimate, row in enumerate(holdings):
        evidence = [f"id-{column}" for column in np.flatnonzero(row)]
        index.add_records(encode_record(fields | {"estimate": estimate, "evidence": evidence}))
    order = index.sort_records()
    snapshot = index.take_snapshot(order)

    overlaps = holdings[order.rows].astype(np.int64) @ holdings[order.rows].T
    weights, groups = rng.integers(-1000, 1000, (1, 200)), rng.integers(0, group_count, 200)
    answer = snapshot.answer_query(OverlapQuery(ALL_KINDS_MASK, weights))
    assert np.array_equal(answer, weights @ overlaps)
    answer = snapshot.answer_query(OverlapQuery(ALL_KINDS_MASK, weights, groups))
    assert np.array_equal(answer, weights @ (overlaps * np.equal.outer(groups, groups)))


def test_kernel_threads_return_the_value_of_every_thread_that_has_begun():
    threads, barrier = KernelThreads(), threading.Barrier(3, timeout=30)
    threads.extra_thread_count = 2
    assert sorted(threads.run_shared(lambda _: barrier.wait())) == [0, 1, 2]


@pytest.mark.parametrize("thread_count", [0, 2])
def test_kernel_threads_keep_the_order_and_the_errors_of_items(thread_count):
    threads, taken = KernelThreads(), []
    threads.extra_thread_count = thread_count
    assert threads.map_items(hex, range(50)) == {item: hex(item) for item in range(50)}
    with pytest.raises(ZeroDivisionError):
        taken.extend(threads.iterate_ahead(item + 0 // item for item in range(-50, 50)))
    assert taken == list(range(-50, 0))


def test_freed_mappings_are_reused_only_after_their_last_view():
    pool = MappingPool(max_idle_bytes=2**21)
    array, is_reused = pool.allocate_bytes(2**20 - 1)
    array[:] = 7
    view = array[8:].view(np.int64)[::2]
    del array
    other, is_other_reused = pool.allocate_bytes(2**20)
    assert (is_reused, is_other_reused, other.any()) == (False, False, False)
    del view
    array, is_reused = pool.allocate_bytes(2**20)
    assert (is_reused, array.min()) == (True, 7)

    arrays = [pool.allocate_bytes(2**20) for _ in range(5)]
    del arrays
    arrays = [pool.allocate_bytes(2**20) for _ in range(5)]
    assert [is_reused for _, is_reused in arrays] == [True, True, False, False, False]


def test_key_table_distinguishes_structured_keys_while_it_grows():
    rng = np.random.default_rng(1)
    table, expected = KeyTable(), {}
    for key_count in (1, 10, 1000, 200_000):  # enough keys for the slots' hash bits to collide
        keys = rng.integers(0, 40, (key_count, 4)).astype(np.uint64)
        indexes = table.intern(keys)
        assert indexes.tolist() == [
            expected.setdefault(key, len(expected)) for key in map(tuple, keys.tolist())
        ]


def test_record_ids_with_a_common_prefix_sort_by_all_bytes():
    base = encode_record(
        {"worker_id": "w", "estimate": 0, "precision": 1, "sample_count": 1, "evidence": ["a"]}
    )
    record_ids = [bytes(8) + random.Random(seed).randbytes(24) for seed in range(20)]
    index = RunIndex(0)
    index.add_records(b"".join(record_id + base[32:] for record_id in record_ids))
    assert index.sort_records().record_ids.tobytes() == b"".join(sorted(record_ids))


def test_sizes_that_exceed_the_buffer_are_refused():
    stored = encode_record(
        {"worker_id": "w", "estimate": 0, "precision": 1, "sample_count": 1, "evidence": ["a"]}
    )
    damaged = [stored[:size] for size in range(8, len(stored), 8)]
    damaged += [stored[:offset] + b"\xff" * 4 + stored[offset + 4 :] for offset in (32, 64, 68)]
    damaged += [
        join_sections(*split_sections(stored)._replace(path=path))
        for path in (b"\x91\xa5w", b"\x91\xdb\xff", b"\x91\xda\xff\xff", b"\x91\x01")
    ]
    for buffer in damaged:
        with pytest.raises(CorruptDataError):
            RunIndex(0).add_records(buffer)


def test_growing_array_grows_at_once_to_its_expected_length():
    def count_reallocations(final_length):
        array, capacities = GrowingArray(np.int64), set()
        for value in range(1000):
            EXPECTED_GROWTH_FACTOR.set(max(1, final_length / max(1, array.length)))
            array.extend(np.array([value]))
            capacities.add(len(array.storage))
        assert array.values.tolist() == list(range(1000))
        return len(capacities)

    assert contextvars.copy_context().run(count_reallocations, 1000) == 2
    assert contextvars.copy_context().run(count_reallocations, 0) == 11


def test_large_chunks_join_buffers_and_keep_the_order_of_their_records():
    stored = [
        encode_record({"worker_id": f"w{n}", "scores": {"a": 1, f"t{n}": 0}}) for n in range(60)
    ]
    buffers = [pack_coded_batch(stored[start : start + 20]) for start in (0, 20, 40)]
    [chunk] = iterate_large_chunks(buffers)
    assert chunk.record_ids.tobytes() == b"".join(record[:RECORD_ID_SIZE] for record in stored)


@pytest.mark.parametrize("pattern", ["shared", "inherited", "zipf", "distinct"])
@pytest.mark.parametrize(
    ("score_type", "tag_count"), [("none", 0), ("pass-fail", 3), ("graded", 3)]
)
def test_reduce_leaves_no_cyclic_garbage(pattern, score_type, tag_count):
    workload = Workload(
        worker_count=60,
        ids_per_record=20,
        pattern=pattern,
        score_type=score_type,
        tag_count=tag_count,
    )
    generator = RecordGenerator(workload)
    records = list(map(msgspec.json.decode, generator.generate_lines(generator.plan_executions())))
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        forkline.explain(records)
        forkline.compare(records, records[:40])
        gc.collect()
        modules = {(type(item).__module__, type(item).__name__) for item in gc.garbage}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert not {name for module, name in modules if module.startswith("forkline.pooling")}
