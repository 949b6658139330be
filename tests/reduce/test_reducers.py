"""Reducer processes return the bits of `forkline.pool`, whatever fails."""

import asyncio
import itertools
import json
import math
import os
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace

from forkline.errors import CorruptDataError, UnavailableError
from forkline.reduce import dispatch
from forkline.reduce.coordinator import root
from forkline.reduce.memory import index_cache
from forkline.reduce.partitions import tailer
from forkline.reduce.partitions.query_codec import encode_value
from forkline.reduce.partitions.tree import TreeNode, merge_sums
from forkline.reduce.reducer_messages import PartitionAnswer, PartitionSums, RoundTag
from forkline.replication.replica_messages import OpenStream
from forkline.rpc.transport import Endpoint
from tests.reduce.harness import (
    NODES,
    ORIGINS,
    ROOT_NODE,
    SECOND_NODE,
    STREAM,
    THIRD_NODE,
    ReduceCluster,
    generate_records,
    wait_until,
)


@pytest.fixture(scope="module")
def records():
    return generate_records()


def signal_in_round(node, round_index, signal_number):
    """Return a `prepare_child` that makes the reducer of `node` signal itself in a round."""

    def prepare_child(endpoint):
        answer_round = TreeNode.answer_round

        async def answer_round_with_fault(self, request):
            sums = await answer_round(self, request)
            if request.round_index == round_index:
                os.kill(os.getpid(), signal_number)
            return sums

        if endpoint.node == node:
            TreeNode.answer_round = answer_round_with_fault

    return prepare_child


@pytest.mark.parametrize(("partition_count", "fan_in"), [(None, 4), (3, 1), (7, 2), (16, 4)])
def test_documents_equal_offline_pooling(tmp_path, records, partition_count, fan_in):
    cluster = ReduceCluster(tmp_path, records, reduce_fan_in=fan_in, reducer_count=6)
    everything = cluster.select(partition_count=partition_count, confidence=0.9)
    subset = {ORIGINS[0]: [2, 5, 9, 20], ORIGINS[1]: [0, 1]}

    async def run():
        async with cluster.start() as client:
            for batches in everything.batches, subset, {}:
                selection = cluster.select(batches, partition_count=partition_count, confidence=0.9)
                result = await client.compute_result(selection, "provisional")
                assert result == cluster.pool_offline(selection)
                explanation = await client.compute_explanation(selection, "provisional")
                assert explanation == cluster.pool_offline(selection, is_explained=True)
                record_ids = sorted({stored[:32] for stored in cluster.list_records(selection)})
                assert await client.list_record_ids(selection) == b"".join(record_ids)
                counts, fields = await client.count_records(selection), json.loads(result)
                assert counts.record_count == fields["record_count"]
                assert counts.worker_count == fields["worker_count"]
                assert counts.record_set_digest == fields["record_set_digest"]

    asyncio.run(run())


@pytest.mark.parametrize("node", [ROOT_NODE, SECOND_NODE])
def test_reducer_killed_in_each_round(tmp_path, records, node):
    async def run(round_index):
        fault = signal_in_round(node, round_index, signal.SIGKILL)
        cluster = ReduceCluster(tmp_path, records, fault, reduce_fan_in=1)
        selection = cluster.select(partition_count=3)
        async with cluster.start() as client:
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)
            process = cluster.processes[Endpoint(node, "reducer-0")]
            process.join(0.2)
            return process.exitcode == -signal.SIGKILL

    round_count = next(index for index in itertools.count() if not asyncio.run(run(index)))
    assert round_count > 4


@pytest.mark.parametrize("node", [ROOT_NODE, SECOND_NODE])
def test_paused_reducer_is_hedged_and_its_late_reply_is_harmless(tmp_path, records, node):
    cluster = ReduceCluster(tmp_path, records, signal_in_round(node, 2, signal.SIGSTOP))
    selection = cluster.select(partition_count=3)

    async def run():
        async with cluster.start() as client:
            for _ in range(2):
                result = await client.compute_result(selection, "provisional")
                assert result == cluster.pool_offline(selection)
                cluster.send_signal(node, "reducer-0", signal.SIGCONT)

    asyncio.run(run())


def test_corrupt_or_missing_copies_fail_over_and_are_reported(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records)
    cluster.replicas[ROOT_NODE].flip_bit(0.5)
    cluster.replicas[SECOND_NODE].path.unlink()
    selection = cluster.select(partition_count=2)

    async def run():
        async with cluster.start() as client:
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)
            for node in ROOT_NODE, SECOND_NODE:
                await wait_until(lambda node=node: cluster.replicas[node].corruption_reports)

    asyncio.run(run())


def test_no_intact_copy_is_unavailable_until_one_is_repaired(tmp_path):
    cluster = ReduceCluster(tmp_path, generate_records(500, ids_per_record=200, pattern="distinct"))
    for replica in cluster.replicas.values():
        replica.flip_bit(0.9)
    selection = cluster.select()

    async def run():
        async with cluster.start() as client:
            with pytest.raises(UnavailableError, match="fails its checksum"):
                await client.compute_result(selection, "provisional")
            cluster.replicas[ROOT_NODE].flip_bit(0.9)
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)

    asyncio.run(run())


def test_equal_requests_share_one_reduce_and_keep_their_run_fields(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=1)
    selection = cluster.select(expected_workers=301)

    async def run():
        async with cluster.start() as client:
            reads = [client.compute_result(selection, "provisional") for _ in range(20)]
            [result] = set(await asyncio.gather(*reads))
            await asyncio.sleep(0.5)  # the index is evicted, so a second reduce would read again
            sealed = json.loads(await client.compute_result(selection, "sealed"))
            provisional = json.loads(result)
            assert provisional.pop("sequential_interval")["lower"] < sealed["interval"]["lower"]
            assert sealed == provisional | {"state": "sealed"}
            assert (sealed["expected_workers"], sealed["is_incomplete"]) == (301, True)
            assert cluster.replicas[ROOT_NODE].located_batch_count == len(cluster.batches)

    asyncio.run(run())


@pytest.mark.parametrize("memory_budget_bytes", [1, 2**30])
def test_index_past_the_budget_or_of_a_closed_run_is_dropped_and_rebuilt(
    tmp_path, records, monkeypatch, memory_budget_bytes
):
    if memory_budget_bytes > 1:  # the replica lists no open run
        monkeypatch.setattr(tailer, "FULL_LISTING_INTERVAL_SECONDS", 0)
        monkeypatch.setattr(index_cache, "CLOSED_STREAM_EXPIRY_SECONDS", 0)
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=memory_budget_bytes)
    replica = cluster.replicas[ROOT_NODE]

    async def run():
        async with cluster.start() as client, asyncio.timeout(30):
            for end in range(1, 30):
                located_before = replica.located_batch_count
                selection = cluster.select({ORIGINS[0]: [0, end]})
                result = await client.compute_result(selection, "provisional")
                assert result == cluster.pool_offline(selection)
                if replica.located_batch_count - located_before > 1:
                    return
                await asyncio.sleep(0.2)
            pytest.fail("the index was never evicted")

    asyncio.run(run())


def test_open_run_is_indexed_before_the_first_read(tmp_path, monkeypatch):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 30)  # a hedge would read again
    cluster = ReduceCluster(tmp_path, generate_records(600))
    selection = cluster.select(partition_count=3)
    item = OpenStream(STREAM, selection.config, selection.batches, record_count=630, version=1)

    def count_located_batches():
        return sum(replica.located_batch_count for replica in cluster.replicas.values())

    async def run():
        async with cluster.start() as client:
            for replica in cluster.replicas.values():
                replica.open_streams = [item]
            await wait_until(lambda: count_located_batches() == len(NODES) * len(cluster.batches))
            subset = cluster.select({ORIGINS[1]: [3, 40]}, partition_count=3)
            for chosen in subset, selection:
                result = await client.compute_result(chosen, "provisional")
                assert result == cluster.pool_offline(chosen)
            assert count_located_batches() == len(NODES) * len(cluster.batches)

    asyncio.run(run())


@pytest.mark.parametrize("is_indexed", [False, True])
def test_progress_reads_each_batch_once(tmp_path, records, monkeypatch, is_indexed):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 30)  # a hedge would read again
    cluster = ReduceCluster(tmp_path, records)
    selections = [cluster.select({ORIGINS[1]: [3, 20]}), cluster.select()]

    async def run():
        async with cluster.start() as client:
            if is_indexed:
                await client.compute_result(selections[0], "provisional")
            for selection in selections:
                [progress] = await client.count_progress([selection])
                expected = json.loads(cluster.pool_offline(selection))
                assert progress.record_count == expected["record_count"]
                assert progress.worker_count == expected["worker_count"]
            assert cluster.replicas[ROOT_NODE].located_batch_count == len(cluster.batches)

    asyncio.run(run())


def test_next_replica_indexes_the_open_runs_of_a_dead_reducer(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records)
    selection = cluster.select()

    async def run():
        async with cluster.start(), asyncio.timeout(30):
            cluster.send_signal(ROOT_NODE, "reducer-0", signal.SIGKILL)
            version = 0
            while not cluster.replicas[SECOND_NODE].located_batch_count:
                version += 1
                item = OpenStream(
                    STREAM, selection.config, selection.batches, version * 600, version
                )
                for replica in cluster.replicas.values():
                    replica.open_streams = [item]
                await asyncio.sleep(0.1)
            assert cluster.replicas[THIRD_NODE].located_batch_count == 0

    asyncio.run(run())


@pytest.mark.parametrize("has_third_node", [True, False])
def test_standby_indexes_a_scored_run_only_if_it_could_take_over(tmp_path, has_third_node):
    cluster = ReduceCluster(tmp_path, generate_records(score_type="pass-fail"))
    selection = cluster.select()
    root, standby = (cluster.replicas[node] for node in (ROOT_NODE, SECOND_NODE))
    standby_item = OpenStream(STREAM, selection.config, selection.batches, 2000, 1)
    standby_item = replace(standby_item, size_bytes=tailer.MIN_STANDBY_BYTES)

    async def run():
        async with cluster.start() as client, asyncio.timeout(30):
            if not has_third_node:
                cluster.send_signal(THIRD_NODE, "reducer-0", signal.SIGKILL)
                standby.open_streams = [
                    replace(standby_item, size_bytes=tailer.MIN_STANDBY_BYTES - 1)
                ]
                await asyncio.sleep(1)
            root.open_streams = standby.open_streams = [
                replace(standby_item, record_count=4000, version=2)
            ]
            await wait_until(lambda: (standby if has_third_node else root).located_batch_count)
            await asyncio.sleep(0.5)
            located_count = standby.located_batch_count
            if not has_third_node:
                assert located_count == 0
                return
            cluster.send_signal(ROOT_NODE, "reducer-0", signal.SIGKILL)
            result = json.loads(await client.compute_result(selection, "provisional"))
            assert result["estimate"] == json.loads(cluster.pool_offline(selection))["estimate"]
            assert standby.located_batch_count == located_count

    asyncio.run(run())


def test_partition_sums_merge_by_union_and_only_under_one_tag():
    tag = RoundTag("digest", "method", 1)
    left = PartitionSums(tag, {0: PartitionAnswer(encode_value([0]), [])})
    right = PartitionSums(tag, {1: PartitionAnswer(encode_value([1]), [])})
    union = merge_sums([left, right])
    assert union.answers == left.answers | right.answers
    assert merge_sums([right, union, left, left]) == union
    for other in RoundTag("other", "method", 1), RoundTag("digest", "method", 2):
        with pytest.raises(CorruptDataError, match="reducers disagree"):
            merge_sums([left, PartitionSums(other, right.answers)])


def test_client_imports_no_numerical_library():
    script = "import sys, forkline.reduce.client; print({'numba', 'scipy'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"


@pytest.mark.parametrize("value", [math.inf, math.nan])
def test_result_that_is_not_finite_is_refused(tmp_path, monkeypatch, value):
    def set_upper_bound(result):
        return replace(result, interval=replace(result.interval, upper=value))

    monkeypatch.setattr(root, "add_sequential_interval", set_upper_bound)
    cluster = ReduceCluster(tmp_path, generate_records(4))

    async def compute_result():
        async with cluster.start() as client:
            await client.compute_result(cluster.select(), "sealed")

    with pytest.raises(UnavailableError, match=rf"finite, got {value} at `\$.interval.upper`"):
        asyncio.run(compute_result())
