"""No spill, mapped file or eviction changes a bit, and a seal does not trust an index."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.index.key_table import KeyTable
from forkline.reduce import reducer_process
from forkline.reduce.memory import index_cache, stream_index
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.replication.reducers import RecordCounts
from tests.reduce.harness import (
    ORIGINS,
    STREAM,
    ReduceCluster,
    compare_selections,
    generate_records,
)


def select_prefix(cluster, batch_count, **arguments):
    counts = (batch_count + 1) // 2, batch_count // 2
    batches = {origin: [0, count] for origin, count in zip(ORIGINS, counts, strict=True) if count}
    return cluster.select(batches, **arguments)


@pytest.mark.parametrize("seed", range(32))
def test_documents_do_not_depend_on_spills_or_lost_indexes(tmp_path, monkeypatch, seed):
    """A key table first grows at 21 keys, and again at 81."""
    rng, add_batches = random.Random(seed), StreamIndex.add_missing_batches

    async def spill_and_add_batches(entry, reader, selection):
        if not entry.is_spilled:
            is_lost = rng.random() < 0.1 and selection.stream == STREAM
            entry.index.is_consistent &= not is_lost  # such an index is discarded
            entry.spill_index()
        await add_batches(entry, reader, selection)

    monkeypatch.setattr(StreamIndex, "add_missing_batches", spill_and_add_batches)
    if seed >= 24:  # every index then has mapped files
        monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 1000)
        monkeypatch.setattr(reducer_process, "INDEX_BUDGET_FRACTION", 0)
        monkeypatch.setattr(stream_index, "MAX_PARTITION_COUNT", 1)
    records = generate_records(
        rng.choice([4, 12, 20, 21, 150]),
        ids_per_record=rng.choice([1, 10, 20, 21, 100]),
        pattern=rng.choice(["shared", "inherited", "zipf"]),
        overlap=rng.choice([0.5, 1]),
        score_type=rng.choice(["none", "pass-fail"]),
        seed=seed,
    )
    cluster = ReduceCluster(tmp_path, [*records, rng.choice(records)], batch_size=1)
    config = {"partition_count": rng.choice([1, 1, 3])}
    baseline = select_prefix(cluster, 3, stream=replace(STREAM, stream_id="baseline#0"), **config)

    async def run():
        async with cluster.start() as client:
            for count in 1, len(records) // 2, len(records) - 1, len(records), len(records) + 1:
                selection = select_prefix(cluster, count, **config)
                result = await client.compute_result(selection, "provisional")
                assert result == cluster.pool_offline(selection)
            explanation = await client.compute_explanation(selection, "provisional")
            assert explanation == cluster.pool_offline(selection, is_explained=True)
            options = selection.config.get_pooling_options()
            comparison = await compare_selections(client, selection, baseline, options)
            assert comparison == cluster.compare_offline(selection, baseline)

    asyncio.run(run())


async def count_result(client, selection):
    return msgspec.json.decode(await client.compute_result(selection, "sealed"), type=RecordCounts)


async def count_stream(client, selection):
    return await client.count_records(selection)


async def count_part(client, selection):
    return (await client.count_parts(selection))[0]


@pytest.mark.parametrize("count_fenced", [count_result, count_stream, count_part])
def test_index_that_differs_from_the_stored_records_closes_no_stream(
    tmp_path, monkeypatch, count_fenced
):
    fault_path, add_chunks = tmp_path / "fault", RunIndex.add_chunks

    def add_chunks_to_damaged_index(index, chunks):
        table: KeyTable = index._record_ids
        if fault_path.exists():
            table.slots[:] = 0
        return add_chunks(index, chunks)

    monkeypatch.setattr(RunIndex, "add_chunks", add_chunks_to_damaged_index)
    records = generate_records(8, reexecution_fraction=0)
    cluster = ReduceCluster(tmp_path, [*records, records[0]], batch_size=1)
    selection = cluster.select(stream=replace(STREAM, state="fenced", replicas=("a",)))
    expected = msgspec.json.decode(cluster.pool_offline(selection), type=RecordCounts)

    async def run():
        async with cluster.start() as client:
            stream = replace(selection.stream, state="open")
            await client.count_records(select_prefix(cluster, len(records), stream=stream))
            fault_path.touch()
            with pytest.raises(UnavailableError, match="stored records"):
                await count_fenced(client, selection)
            fault_path.unlink()
            assert await count_fenced(client, selection) == expected

    asyncio.run(run())
