"""Reducers compare two streams with the bits of `forkline.compare`, wherever they are stored."""

import asyncio
import json
import signal

import msgspec
import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_raw_batch
from forkline.reduce import dispatch
from forkline.reduce.coordinator import run_summaries
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.reduce.streams import stream_reader
from forkline.schema import PoolingOptions
from tests.reduce.harness import (
    ORIGINS,
    STREAM,
    ReduceCluster,
    compare_selections,
    generate_records,
    wait_until,
)

STREAM_A = replace(STREAM, replicas=("a",))
STREAM_B = replace(STREAM, stream_id="other#0", replicas=("b", "c"))
FIRST_SOURCE, SECOND_SOURCE = list_candidate_nodes(STREAM_B, 0)
BATCHES_A = {ORIGINS[0]: [0, 30], ORIGINS[1]: [0, 3]}
BATCHES_B = {ORIGINS[1]: [0, 12, 14, 30]}


@pytest.fixture(scope="module", params=["means", "scores", "mixed"])
def records(request):
    """The selections share three batches. Mixed: only the last batch of B has no scores."""
    means = generate_records()
    scores = generate_records(score_type="pass-fail", noise_fraction=0.3, tag_count=4)
    mixed = [*scores[:295], *means[:5], *scores[300:]]
    return {"means": means, "scores": scores, "mixed": mixed}[request.param]


@pytest.fixture(autouse=True)
def use_small_parts(monkeypatch):
    monkeypatch.setattr(stream_reader, "PART_BYTES", 8192)
    monkeypatch.setattr(stream_reader, "MAX_FILE_BYTES", 40_000)


def test_comparison_equals_offline_comparison(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records, reduce_fan_in=2, reducer_count=2)
    layouts = [  # the streams, the partition count and the options
        (STREAM, replace(STREAM_B, replicas=STREAM.replicas), None, {}),
        (STREAM, replace(STREAM_B, replicas=("c",)), 5, {"confidence": 0.8}),
        (STREAM_A, STREAM_B, None, {"fixed_kinds": ("observation",)}),
        (STREAM, STREAM, 2, {"confidence": 0.5}),
    ]

    async def run():
        async with cluster.start() as client:
            for stream_a, stream_b, partition_count, options in layouts:
                a = cluster.select(BATCHES_A, stream_a)
                b = cluster.select(BATCHES_B, stream_b, partition_count=partition_count)
                comparison = await compare_selections(client, a, b, PoolingOptions(**options))
                assert comparison == cluster.compare_offline(a, b, **options)
                assert await client.compute_result(a, "provisional") == cluster.pool_offline(a)

    asyncio.run(run())


def test_summary_that_is_not_stored_yet_is_read_from_the_root_of_its_run(tmp_path, monkeypatch):
    monkeypatch.setattr(run_summaries, "MIN_STORED_SCORE_COUNT", 0)
    monkeypatch.setattr(run_summaries, "STORE_DELAY_SECONDS", 60)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 60)  # a hedge would read the run
    cluster = ReduceCluster(tmp_path, generate_records(score_type="pass-fail", noise_fraction=0.3))
    a, b = cluster.select(BATCHES_A, STREAM_A), cluster.select(BATCHES_B, STREAM_B)
    expected = json.loads(cluster.compare_offline(a, b))
    digest, expected["b"]["state"] = expected["b"]["record_set_digest"], "sealed"
    b = replace(b, stream=replace(STREAM_B, state="closed", record_set_digest=digest))

    def count_located_batches():
        return sum(cluster.replicas[name].located_batch_count for name in STREAM_B.replicas)

    async def run():
        async with cluster.start() as client:
            await compare_selections(client, b, b, PoolingOptions())
            initial_count = count_located_batches()
            assert json.loads(await compare_selections(client, a, b, PoolingOptions())) == expected
            assert count_located_batches() == initial_count

    asyncio.run(run())


@pytest.mark.parametrize("fault", ["killed", "damaged log", "damaged archive"])
def test_a_stream_of_another_group_is_read_from_its_next_replica(tmp_path, fault):
    cluster = ReduceCluster(tmp_path, generate_records(), batch_size=5)
    a, b = cluster.select(BATCHES_A, STREAM_A), cluster.select(BATCHES_B, STREAM_B)
    expected = json.loads(cluster.compare_offline(a, b))
    damaged = cluster.replicas[FIRST_SOURCE]
    if fault == "damaged archive":
        for name in STREAM_B.replicas:
            replica = cluster.replicas[name]
            replica.path = tmp_path / f"{name}.archive"
            replica.archive_path = str(replica.path)
            write_archive(replica.path, [pack_raw_batch(cluster.list_records(b))])
        digest = expected["b"]["record_set_digest"]
        stream = replace(STREAM_B, state="archived", record_set_digest=digest)
        b, expected["b"]["state"] = replace(b, stream=stream, batches={}), "sealed"
    if fault != "killed":
        for index in range(1, 20):
            damaged.flip_bit(index / 40)

    async def run():
        async with cluster.start() as client:
            if fault == "killed":
                cluster.send_signal(FIRST_SOURCE, "reducer-0", signal.SIGKILL)
            comparison = await compare_selections(client, a, b, PoolingOptions())
            assert msgspec.json.decode(comparison) == expected
            if fault != "killed":
                await wait_until(lambda: damaged.corruption_reports)
            cluster.send_signal(SECOND_SOURCE, "reducer-0", signal.SIGKILL)
            with pytest.raises(UnavailableError):
                await compare_selections(client, a, b, PoolingOptions(fixed_kinds=("prompt",)))

    asyncio.run(run())
