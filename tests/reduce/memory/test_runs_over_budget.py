"""A run above a node's memory has results. One above its disk too has counts and a refusal."""

import asyncio
import errno
import os
import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import forkline
from benchmarks.scenarios.runs_over_budget import generate_records as generate_shaped_records
from forkline.errors import LimitExceededError, StorageFullError
from forkline.pooling import methods
from forkline.pooling.answers.run_index import RunSnapshot
from forkline.pooling.index.record_chunk import iterate_chunks
from forkline.pooling.pool import encode_records, run_rounds
from forkline.records.placeholders import ValidRoster
from forkline.reduce import dispatch
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.reduce.streams.copy_files import CopyFiles
from forkline.replication.reducers import RecordCounts
from forkline.schema import PoolingOptions
from forkline.settings import NodeSettings
from tests.reduce.harness import (
    ROOT_NODE,
    SECOND_NODE,
    STREAM,
    ReduceCluster,
    compare_selections,
    create_scratch_space,
    generate_records,
)


def generate_metric_records(worker_count):
    """Return records of one test and 8 metrics, whose index takes about 2.5 kB for each."""
    rng = random.Random(0)
    records = (
        {
            "worker_id": f"w{index}",
            "lineage": [f"fork-{index % 5}"],
            "scores": {f"t{index % 50}": {f"m{n}": rng.random() for n in range(8)}},
        }
        for index in range(worker_count)
    )
    return list(encode_records(records))


def test_stored_records_have_a_sealed_result(tmp_path, monkeypatch):
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 100)
    cluster = ReduceCluster(tmp_path, generate_records(60), memory_budget_bytes=1)
    selection = cluster.select(stream=replace(STREAM, state="fenced"))

    async def compute_result():
        async with cluster.start() as client:
            return await client.compute_result(selection, "sealed")

    expected = cluster.pool_offline(selection).replace(b'"provisional"', b'"sealed"')
    assert asyncio.run(compute_result()) == expected


def test_caches_of_a_reduce_stay_within_the_limit_of_its_index(tmp_path):
    limit_bytes = index_cache.MIN_INDEX_LIMIT_BYTES
    records = list(generate_shaped_records("metrics", 4000))
    roster = [{"worker_id": item["worker_id"], "tests": list(item["scores"])} for item in records]
    stored = [*encode_records(records), *ValidRoster(roster).iterate_placeholders()]
    entry = StreamIndex((), 0, 1, limit_bytes, create_scratch_space(tmp_path), True)
    for chunk in iterate_chunks(b"".join(stored), has_batches=False):
        entry._add_chunk(len(stored), chunk)
    _, columns, snapshot = entry.get_record_set(entry.index.sort_records(np.arange(len(stored))))
    result = run_rounds(methods.compute_result(columns, PoolingOptions(metric="m0")), [snapshot])
    assert result.metrics == forkline.pool(records, metric="m0", roster=roster).metrics
    scores = snapshot.scores.selection
    caches = scores.cache, scores.sample_cache, snapshot.scores._samples
    cached_bytes = sum(cache.max_bytes - cache._free_bytes for cache in caches)
    assert cached_bytes + entry.index.kept_tables.size_bytes <= limit_bytes


@pytest.mark.parametrize("limit_bytes", [300_000, 1_500_000])  # the second fits one run, not two
def test_runs_of_many_metrics_are_compared_in_one_partition(tmp_path, monkeypatch, limit_bytes):
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 0)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)
    cluster = ReduceCluster(
        tmp_path, generate_metric_records(400), memory_budget_bytes=2 * limit_bytes
    )
    a = cluster.select(metric="m0")
    b = cluster.select(stream=replace(STREAM, stream_id="baseline#0"), metric="m0")

    async def compare_runs():
        async with cluster.start() as client:
            return await compare_selections(client, a, b, a.config.get_pooling_options())

    assert asyncio.run(compare_runs()) == cluster.compare_offline(a, b)
    readers = [node for node, replica in cluster.replicas.items() if replica.located_batch_count]
    assert readers == [ROOT_NODE]


@pytest.mark.parametrize("failing_function", ["disk_usage", "posix_fallocate"])
@pytest.mark.parametrize("has_many_ids", [False, True])
def test_full_disk_refuses_the_result_until_it_has_space(
    tmp_path, monkeypatch, failing_function, has_many_ids
):
    full_marker, allocate = tmp_path / "full", os.posix_fallocate

    def allocate_unless_full(*arguments):
        if full_marker.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        allocate(*arguments)

    def measure_disk(_):
        return SimpleNamespace(free=0 if full_marker.exists() else 2**40)

    if failing_function == "disk_usage":
        monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    else:
        monkeypatch.setattr(os, "posix_fallocate", allocate_unless_full)
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 500_000)
    records = (
        generate_records(200, ids_per_record=200, pattern="distinct")
        if has_many_ids
        else generate_metric_records(400)
    )
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=1)

    async def read_twice():
        async with cluster.start() as client:
            full_marker.touch()
            with pytest.raises(StorageFullError, match=r"add disk space.*--memory-budget-gib"):
                await client.compute_result(cluster.select(), "provisional")
            full_marker.unlink()
            return await client.compute_result(cluster.select(), "provisional")

    assert asyncio.run(read_twice()) == cluster.pool_offline(cluster.select())


@pytest.mark.parametrize(
    ("partition_count", "node"), [(1, ROOT_NODE), (3, ROOT_NODE), (3, SECOND_NODE)]
)
def test_file_that_is_damaged_during_a_reduce_changes_no_result(
    tmp_path, monkeypatch, partition_count, node
):
    damage_marker, answer_query = tmp_path / "damaged", RunSnapshot.answer_query

    def damage_scores_and_answer(snapshot, query):
        if not damage_marker.exists():
            damage_marker.touch()
            snapshot.scores.selection.log.values[:8] = 0.5  # a write to the mapped file
        return answer_query(snapshot, query)

    def prepare_child(endpoint):
        if endpoint.node == node:
            RunSnapshot.answer_query = damage_scores_and_answer

    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 300_000)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)
    cluster = ReduceCluster(
        tmp_path, generate_metric_records(400), prepare_child, memory_budget_bytes=1
    )
    selection = cluster.select(metric="m0", partition_count=partition_count)

    async def compute_result():
        async with cluster.start() as client:
            return await client.compute_result(selection, "provisional")

    assert asyncio.run(compute_result()) == cluster.pool_offline(selection)
    assert damage_marker.exists()


def test_stream_that_fits_neither_memory_nor_disk_can_be_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 100)
    records = generate_records(60)
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=1, reserved_disk_bytes=2**60)
    selection = cluster.select(stream=replace(STREAM, state="fenced"))
    expected = msgspec.json.decode(cluster.pool_offline(selection), type=RecordCounts)

    async def count_records():
        async with cluster.start() as client:
            assert await client.count_records(selection) == expected
            record_ids = [records[0][:32], bytes(32)]
            assert await client.find_missing(selection, record_ids) == [bytes(32)]

    asyncio.run(count_records())


def test_index_that_has_overflowed_stays_empty(tmp_path):
    """The parts of a spread run add their chunks independently."""
    records = generate_records(100, ids_per_record=200, pattern="distinct")
    entry = StreamIndex((), 0, 1, 500_000, create_scratch_space(tmp_path))
    for part in records, records[:1]:
        chunk = next(iterate_chunks(b"".join(part), has_batches=False))
        with pytest.raises(LimitExceededError):
            entry._add_chunk(len(part), chunk)
    assert entry.index.row_count == 0


def test_copy_leaves_the_disk_before_it_reaches_the_reserve(tmp_path, monkeypatch):
    def measure_disk(_):
        is_on_disk = Path(copy.get_path()).resolve().is_relative_to(tmp_path)
        return SimpleNamespace(free=2500 - is_on_disk * copy.file.tell())

    monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    settings = NodeSettings(
        name="a",
        data_directory=str(tmp_path),
        metadata_urls=(),
        reserved_disk_bytes=1000,
        memory_budget_bytes=24_000,
    )
    files, parts = CopyFiles(settings), [bytes([index]) * 100 for index in range(30)]
    for _ in range(2):  # the first copy returns its memory
        with files.create_file() as copy:
            for part in parts:
                files.append_data(copy, part)
                assert measure_disk(tmp_path).free >= 2000
            assert Path(copy.get_path()).read_bytes() == b"".join(parts)
            with pytest.raises(StorageFullError, match="3000 bytes"):
                files.append_data(copy, b"x")
