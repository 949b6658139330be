"""A round causes a bounded number of requests and bounded replies, and no bound changes a bit."""

import asyncio
import multiprocessing
import random

import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.pooling.answers import selected_scores
from forkline.pooling.pool import encode_records
from forkline.pooling.scores import covered_fits, fitting
from forkline.reduce import dispatch
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.partitions.tree import TreeNode
from forkline.results import SharedEvidence
from forkline.rpc import peer_connection
from tests.reduce.harness import (
    NODES,
    ORIGINS,
    STREAM,
    ReduceCluster,
    compare_selections,
    generate_records,
)

PARTITION_COUNT = 6


@pytest.fixture(autouse=True)
def disable_hedges(monkeypatch):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)


def generate_clustered_records(seed, worker_count=40, test_count=150):
    """The tag `name` has too many values to slice the run, but not in one partition."""
    rng = random.Random(seed)
    tags = {
        f"t{index}": {"repo": f"r{index % 200}", "name": f"n{index}", "kind": rng.choice("ab")}
        for index in range(700)
    }
    records = []
    for index in range(worker_count):
        test_ids = rng.sample(list(tags), test_count)
        scores = {test_id: rng.choice([0, 1, 1, [0, 1], None]) for test_id in test_ids}
        lineage = ["snapshot", f"fork-{index % 5}"][: 1 + seed % 2]
        record = {"worker_id": f"w{index}", "lineage": lineage, "scores": scores}
        records.append(record | {"tags": {test_id: tags[test_id] for test_id in test_ids}})
    return list(encode_records(records))


@pytest.mark.parametrize(
    ("failed_partitions", "max_failure_count"),
    [({5}, len(NODES) ** 2), ({1, 2, 3, 4, 5}, PARTITION_COUNT * len(NODES) ** 3)],
)
def test_failed_partition_is_not_retried_by_every_level(
    tmp_path, monkeypatch, failed_partitions, max_failure_count
):
    answer_partition, failure_count = TreeNode._answer_own_partition, multiprocessing.Value("q")

    async def fail_partitions(tree, request):
        if request.partitions[0] not in failed_partitions:
            return await answer_partition(tree, request)
        with failure_count.get_lock():
            failure_count.value += request.partitions[0] == PARTITION_COUNT - 1
        await asyncio.sleep(0.05 * len(request.partitions[1:]))
        raise UnavailableError("the run was deleted")

    monkeypatch.setattr(TreeNode, "_answer_own_partition", fail_partitions)
    cluster = ReduceCluster(tmp_path, generate_records(20), reduce_fan_in=1, reducer_count=2)
    selection = cluster.select(partition_count=PARTITION_COUNT)

    async def read_result():
        async with cluster.start() as client:
            with pytest.raises(UnavailableError, match="the run was deleted"):
                await client.compute_result(selection, "provisional")

    asyncio.run(read_result())
    assert failure_count.value <= max_failure_count


@pytest.mark.parametrize("seed", range(4))
def test_documents_do_not_depend_on_passes_spills_or_split_rounds(tmp_path, monkeypatch, seed):
    is_scored = seed < 2
    records = generate_clustered_records(seed) if is_scored else generate_records(60, seed=seed)
    cluster = ReduceCluster(tmp_path, records, reserved_disk_bytes=0)
    config = {"partition_count": 4 + seed % 2, "cluster_by": "repo" if is_scored else None}
    selection = cluster.select(**config)
    baseline = cluster.select({ORIGINS[0]: [0, 3]}, replace(STREAM, stream_id="base#0"), **config)
    expected_explanation = cluster.pool_offline(selection, is_explained=True)
    expected_comparison = cluster.compare_offline(selection, baseline)
    answer_partition, rng = TreeNode._answer_own_partition, random.Random(seed)

    async def answer_and_evict(tree, request):
        sums = await answer_partition(tree, request)
        if request.round_index > 0 and rng.random() < 0.2:
            tree._cache.evict_indexes(2**40)
        return sums

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(TreeNode, "_answer_own_partition", answer_and_evict)
    monkeypatch.setattr(IndexCache, "plan_partition_count", lambda *_: config["partition_count"])
    monkeypatch.setattr(index_cache, "CLOSED_STREAM_EXPIRY_SECONDS", 600)
    monkeypatch.setattr(fitting, "_MAX_ROUND_BYTES", [50_000, 10_000][seed % 2])
    monkeypatch.setattr(covered_fits, "_MAX_FITTED_RECORD_COUNT", 500)
    monkeypatch.setattr(selected_scores, "_MIN_CACHE_BYTES", 0)
    monkeypatch.setattr(selected_scores, "_CACHE_BYTES_PER_LOG_BYTE", 0)

    async def read_documents():
        async with cluster.start() as client:
            explanation = await client.compute_explanation(selection, "provisional")
            assert explanation == expected_explanation
            # Each partition is built once, and the root reads the texts of the most shared IDs.
            located_count = sum(item.located_batch_count for item in cluster.replicas.values())
            holder_batch_count = located_count - config["partition_count"] * len(cluster.batches)
            assert 0 < holder_batch_count <= len(cluster.batches)
            options = selection.config.get_pooling_options()
            comparison = await compare_selections(client, selection, baseline, options)
            assert comparison == expected_comparison

    asyncio.run(read_documents())


def test_round_begins_with_the_last_pass_of_the_previous_one(tmp_path, monkeypatch):
    async def record_pass(tree, request, partitions):
        with log_path.open("a") as log:
            log.write(str(partitions[0]))
        return await run_pass(tree, request, partitions)

    async def read_result():
        async with cluster.start() as client:
            return await client.compute_result(cluster.select(), "provisional")

    run_pass, log_path = TreeNode._run_pass, tmp_path / "passes"
    monkeypatch.setattr(TreeNode, "_run_pass", record_pass)
    monkeypatch.setattr(IndexCache, "choose_partition_count", lambda *_: 7)
    cluster = ReduceCluster(tmp_path, generate_clustered_records(1))
    assert asyncio.run(read_result()) == cluster.pool_offline(cluster.select())
    assert log_path.read_text().startswith("036630036")


def test_reply_above_the_frame_limit_is_computed_in_more_partitions(tmp_path, monkeypatch):
    answer_partition, log_path = TreeNode._answer_own_partition, tmp_path / "partition_counts"

    async def answer_with_padding(tree, request):
        """The size of a reply must not depend on the queries of the current method."""
        sums, count = await answer_partition(tree, request), request.reduction.partition_count
        with log_path.open("a") as file:
            file.write(f"{count}\n")
        for answer in sums.answers.values():
            item = SharedEvidence(id="", kinds=[], record_count=0)
            answer.shared_evidence.append((item, bytes(3 * 2**20 // count)))
        return sums

    monkeypatch.setattr(TreeNode, "_answer_own_partition", answer_with_padding)
    monkeypatch.setattr(peer_connection, "MAX_FRAME_BYTES", 2**20)
    cluster = ReduceCluster(tmp_path, generate_clustered_records(0))
    selection = cluster.select(partition_count=2, cluster_by="repo")

    async def read_result():
        async with cluster.start() as client:
            return await client.compute_result(selection, "provisional")

    assert asyncio.run(read_result()) == cluster.pool_offline(selection)
    assert set(log_path.read_text().split()) == {"2", "4"}
