"""The root of a large run keeps its index whole where it can, and repeats no step of a seal."""

import asyncio

import pytest

from forkline.reduce import dispatch, partition_placement
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.partitions import tailer
from forkline.replication.replica_messages import OpenStream
from tests.reduce.harness import (
    NODES,
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
    wait_until,
)

WORKER_COUNT = 600


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    """Make a run of WORKER_COUNT workers a large one."""
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 30)  # a hedge would read again
    monkeypatch.setattr(partition_placement, "MIN_PLANNED_RECORD_COUNT", 10)
    for module in partition_placement, index_cache:
        monkeypatch.setattr(module, "MIN_PARTITIONED_RECORD_COUNT", 300)
    monkeypatch.setattr(index_cache, "MIN_MEASURED_RECORD_COUNT", 50)
    monkeypatch.setattr(index_cache, "MAX_WHOLE_BYTES_PER_RECORD", 10**6)
    monkeypatch.setattr(tailer, "MIN_NEW_RECORD_COUNT", 1)


@pytest.mark.parametrize(
    ("score_type", "limits", "indexing_nodes"),
    [
        ("none", {}, [ROOT_NODE]),
        ("pass-fail", {}, NODES),
        ("none", {"MAX_WHOLE_BYTES_PER_RECORD": 100}, NODES),
        ("none", {"MAX_WHOLE_BUDGET_FRACTIONS": (1e-6, 1)}, NODES),
    ],
)
def test_tailers_follow_the_partition_count_of_the_root(
    tmp_path, monkeypatch, score_type, limits, indexing_nodes
):
    for name, value in limits.items():
        monkeypatch.setattr(index_cache, name, value)
    cluster = ReduceCluster(tmp_path, generate_records(WORKER_COUNT, score_type=score_type))
    first_part, selection = cluster.select({ORIGINS[0]: [0, 20]}), cluster.select()
    is_whole = len(indexing_nodes) == 1
    expected_counts = dict.fromkeys(NODES, 0) | dict.fromkeys(indexing_nodes, len(cluster.batches))
    expected_counts[ROOT_NODE] += 0 if is_whole else 20  # those of the index that it has divided

    def count_located_batches():
        return {name: replica.located_batch_count for name, replica in cluster.replicas.items()}

    def announce_batches(batches, record_count):
        item = OpenStream(STREAM, selection.config, batches, record_count, version=record_count)
        for replica in cluster.replicas.values():
            replica.open_streams = [item]

    async def run():
        async with cluster.start() as client:
            announce_batches(first_part.batches, 100)
            await wait_until(lambda: count_located_batches()[ROOT_NODE] == 20)
            await asyncio.sleep(0.5)  # for the root to index what it has located
            announce_batches(selection.batches, len(cluster.list_records(selection)))
            await wait_until(lambda: count_located_batches() == expected_counts)
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)
            assert count_located_batches() == expected_counts

    asyncio.run(run())


@pytest.mark.parametrize(("score_type", "expected_counts"), [("pass-fail", [60, 90]), ("none", [])])
def test_unread_run_with_scores_is_reduced_as_it_nears_its_end(
    tmp_path, monkeypatch, score_type, expected_counts
):
    run_method, log_path = Reductions.run_method, tmp_path / "batch_counts"

    async def run_logged_method(self, reduction, method):
        value = await run_method(self, reduction, method)
        with log_path.open("a") as file:
            file.write(f"{2 * reduction.selections[0].batches[ORIGINS[0]][1]}\n")
        return value

    def read_counts():
        return list(map(int, log_path.read_text().split()))

    log_path.touch()
    monkeypatch.setattr(Reductions, "run_method", run_logged_method)
    monkeypatch.setattr(index_cache, "MIN_UNSUMMED_RECORD_COUNT", 100)
    cluster = ReduceCluster(tmp_path, generate_records(WORKER_COUNT, score_type=score_type))
    config = cluster.select(expected_workers=WORKER_COUNT, partition_count=1).config
    replica = cluster.replicas[ROOT_NODE]

    async def announce_batches(count):
        batches = {origin: [0, count // 2] for origin in ORIGINS}
        replica.open_streams = [OpenStream(STREAM, config, batches, 5 * count, version=count)]
        await wait_until(lambda: replica.located_batch_count == count)
        await wait_until(lambda: count not in expected_counts or count in read_counts())
        await asyncio.sleep(0.3)  # for the tailer's visit to end

    async def run():
        async with cluster.start():
            for count in 30, 60, 80, 90:
                await announce_batches(count)

    asyncio.run(run())
    assert read_counts() == expected_counts


def test_lost_index_is_rebuilt_in_partitions(tmp_path):
    cluster = ReduceCluster(tmp_path, generate_records(WORKER_COUNT))
    selection = cluster.select()

    async def run():
        async with cluster.start() as client:
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)
            for replica in cluster.replicas.values():
                assert replica.located_batch_count == len(cluster.batches)

    asyncio.run(run())


def test_competing_sealers_share_one_count_of_the_parts(tmp_path, monkeypatch):
    read_parts, log_path = IndexCache.read_parts, tmp_path / "calls"

    async def log_and_read_parts(self, reduction, read):
        with log_path.open("a") as file:
            file.write("read_parts\n")
        return await read_parts(self, reduction, read)

    monkeypatch.setattr(IndexCache, "read_parts", log_and_read_parts)
    cluster = ReduceCluster(tmp_path, generate_records(WORKER_COUNT))
    selection = cluster.select()

    async def run():
        async with cluster.start() as client:
            replies = await asyncio.gather(*(client.count_parts(selection) for _ in range(13)))
            assert replies == [[await client.count_records(selection)]] * 13

    asyncio.run(run())
    assert log_path.read_text() == "read_parts\n"
