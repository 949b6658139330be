"""Builds are admitted by their bytes, and queued work only while a caller waits for it."""

import asyncio
import contextlib
import itertools
import os
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from forkline.errors import StorageFullError, UnavailableError
from forkline.reduce.coordinator.poll_merger import PollMerger
from forkline.reduce.memo import Memo
from forkline.reduce.memory import index_cache, reservations
from forkline.reduce.memory.index_cache import IndexCache
from forkline.reduce.memory.memory_admission import MemoryAdmission
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind, create_usage_memory
from forkline.reduce.reducer_messages import Reduction
from forkline.reduce.scheduling import ReduceQueues
from forkline.reduce.streams.local_storage import StreamFiles
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from forkline.settings import MIB, NodeSettings
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
    wait_until,
)
from tests.simulator.event_loop import ProcessLoop, Scheduler


@pytest.fixture
def cluster(tmp_path):
    """The index of these records takes between 2 and 4 MiB."""
    return ReduceCluster(tmp_path, generate_records(200, ids_per_record=200, pattern="distinct"))


@pytest.fixture
def cache(cluster, monkeypatch):
    async def read_stream(selection, batches, consume):
        if selection.stream.stream_id == "unreachable":
            await asyncio.Future()
        request = SimpleNamespace(stream=selection.stream, batches=batches)
        extents = (await cluster.replicas[ROOT_NODE]._locate(request)).extents
        return consume(StreamFiles(None, extents.table, extents.segment_paths))

    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 0)
    settings = NodeSettings(name=ROOT_NODE, data_directory="", metadata_urls=())
    return IndexCache(SimpleNamespace(read_stream=read_stream), 4 * MIB, settings)


def build_reduction(cluster, stream_id, record_count, batches=None):
    selection = cluster.select(batches, replace(STREAM, stream_id=stream_id))
    return Reduction((selection,), (), 1, record_count=record_count)


def count_workers(index, order):
    return index.count_workers(order)


def test_run_of_few_large_records_waits_for_memory_and_a_tiny_run_does_not(cluster, cache):
    first, second = (build_reduction(cluster, name, 200) for name in "ab")
    tiny = build_reduction(cluster, "c", 5, {ORIGINS[0]: [0, 1]})

    async def read_runs():
        async with asyncio.timeout(60), cache.use_record_sets(first):
            read = asyncio.create_task(cache.read_indexes(second, 0, count_workers))
            await wait_until(lambda: read.done() or cache._admission._waiting_count)
            await cache.read_indexes(tiny, 0, count_workers)
            assert not read.done()
        assert await read == [200]

    asyncio.run(read_runs())


def test_small_run_does_not_wait_for_the_admission_of_a_large_one(cluster, cache):
    small = build_reduction(cluster, "a", 30, {ORIGINS[0]: [0, 6]})
    cache._admission.require_admission("large run", cache.budget_bytes)
    read = cache.read_indexes(small, 0, count_workers)
    assert asyncio.run(asyncio.wait_for(read, 30)) == [30]


def test_build_that_waits_for_its_records_blocks_no_other(cluster, cache):
    blocked, other = (build_reduction(cluster, name, 10_000) for name in ("unreachable", "b"))

    async def read_runs():
        read = asyncio.create_task(cache.read_indexes(blocked, 0, count_workers))
        await wait_until(lambda: cache.indexes)
        assert await asyncio.wait_for(cache.read_indexes(other, 0, count_workers), 30) == [200]
        read.cancel()

    asyncio.run(read_runs())


def test_index_that_is_evicted_before_its_admission_counts_once(cluster, cache):
    async def read_run():
        await cache.read_indexes(build_reduction(cluster, "equal", 200), 0, count_workers)
        cache._limit_bytes = cache.size_bytes + 1000
        cache._admission.require_admission("other run", cache.budget_bytes)
        read = asyncio.create_task(
            cache.read_indexes(build_reduction(cluster, "a", 200), 0, count_workers)
        )
        await wait_until(lambda: cache._admission._waiting_count)
        cache.evict_indexes(cache.budget_bytes)
        assert not cache.indexes
        cache._admission.end_admission("other run")
        return await read

    assert asyncio.run(read_run()) == [200]


async def answer_round(cache, reduction):
    async with cache.use_snapshot(reduction, 0):
        cache.evict_indexes()


def build_competing_reductions(cluster):
    """Return three reductions in order of priority. No two of their indexes fit `cache`."""
    reductions = (build_reduction(cluster, name, 200) for name in "abc")
    return [replace(item, priority=index) for index, item in enumerate(reductions)]


def set_stall_seconds(monkeypatch, seconds):
    monkeypatch.setattr(reservations, "MIN_STALL_SECONDS", seconds)
    monkeypatch.setattr(reservations, "MAX_STALL_SECONDS", seconds)


def test_concurrent_reduces_build_each_index_at_most_twice(cluster, cache, monkeypatch):
    async def reduce_runs():
        """Alternate the rounds of the reduces, except for one whose last round is waiting."""
        reductions, rounds, counts = build_competing_reductions(cluster), {}, [0, 0, 0]
        for index in itertools.cycle(range(3)):
            if counts == [8, 8, 8]:
                return
            if counts[index] < 8:
                if index not in rounds:
                    rounds[index] = asyncio.create_task(answer_round(cache, reductions[index]))
                await asyncio.sleep(0.001)
                await wait_until(lambda: not cache._use_counts)
                if rounds[index].done():
                    await rounds.pop(index)
                    counts[index] += 1
            if counts[index] == 8:
                cache.reservations.release_reduction(reductions[index])

    set_stall_seconds(monkeypatch, 600)
    monkeypatch.setattr(cache, "_get_spare_disk_bytes", lambda: 0)  # each load is then a build
    asyncio.run(asyncio.wait_for(reduce_runs(), 60))
    assert cluster.replicas[ROOT_NODE].located_batch_count <= 2 * 3 * len(cluster.batches)


@pytest.mark.parametrize("event", ["release", "stall", "abandonment"])
def test_later_reduce_waits_only_for_a_progressing_one(cluster, cache, monkeypatch, event):
    first, second, _ = build_competing_reductions(cluster)
    small = replace(build_reduction(cluster, "small", 5, {ORIGINS[0]: [0, 1]}), priority=9)
    is_abandoned = asyncio.Event()

    async def reduce_runs():
        IS_CALLER_WAITING.set(lambda: not is_abandoned.is_set())
        for reduction in small, second, first, small:
            await answer_round(cache, reduction)
        waiting = asyncio.create_task(answer_round(cache, second))
        await asyncio.sleep(0.1)
        assert not waiting.done()
        if event == "release":
            cache.reservations.release_reduction(first)
        elif event == "stall":
            set_stall_seconds(monkeypatch, 0)
        else:
            is_abandoned.set()
        [outcome] = await asyncio.gather(waiting, return_exceptions=True)
        assert isinstance(outcome, UnavailableError if event == "abandonment" else type(None))

    set_stall_seconds(monkeypatch, 600)
    monkeypatch.setattr(cache, "_get_spare_disk_bytes", lambda: 0)
    asyncio.run(asyncio.wait_for(reduce_runs(), 60))


def test_reduce_of_one_pass_does_not_wait_for_one_of_several(cluster, cache, monkeypatch):
    async def reduce_runs():
        for partition in [0, 1, 2, 3] * 2:
            async with cache.use_snapshot(replace(first, partition_count=4), partition):
                cache.evict_indexes()
            await answer_round(cache, second)

    first, second, _ = build_competing_reductions(cluster)
    set_stall_seconds(monkeypatch, 600)
    monkeypatch.setattr(cache, "_get_spare_disk_bytes", lambda: 0)
    asyncio.run(asyncio.wait_for(reduce_runs(), 60))
    assert cache.evicted_at


async def answer_passes(cache, reduction):
    """Answer one round for four partitions, which do not fit in 2 MiB together."""
    for partition in range(4):
        async with cache.use_snapshot(replace(reduction, partition_count=4), partition):
            cache.evict_indexes()


def set_free_reserves(monkeypatch, cache, multiple):
    free_bytes = int(multiple * cache._settings.reserved_disk_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))


def test_reduces_of_several_passes_take_turns(cluster, cache, monkeypatch):
    async def reduce_runs():
        await answer_passes(cache, first)
        waiting = asyncio.create_task(answer_passes(cache, second))
        await asyncio.wait([waiting], timeout=0.5)
        assert not waiting.done()
        cache.reservations.release_reduction(replace(first, partition_count=4))
        await waiting

    first, second, _ = build_competing_reductions(cluster)
    cache = IndexCache(cache._reader, 2 * MIB, cache._settings)
    set_stall_seconds(monkeypatch, 600)
    asyncio.run(asyncio.wait_for(reduce_runs(), 60))


@pytest.mark.parametrize("free_reserve_multiple", [1, 3, 5])
def test_rounds_of_a_reduce_build_each_partition_at_most_twice(
    cluster, cache, monkeypatch, free_reserve_multiple
):
    """The rounds continue after a refusal, as they do if another replica has the disk space."""

    async def count_answers():
        answer_count = 0
        for partition in [0, 1, 2, 3] * 6:
            with contextlib.suppress(StorageFullError):
                async with cache.use_snapshot(reduction, partition):
                    cache.evict_indexes()
                    answer_count += 1
        return answer_count

    reduction = replace(build_reduction(cluster, "a", 200), partition_count=4)
    cache = IndexCache(cache._reader, 2 * MIB, cache._settings)
    set_free_reserves(monkeypatch, cache, free_reserve_multiple)
    assert (asyncio.run(count_answers()) == 4 * 6) == (free_reserve_multiple > 2)
    assert cluster.replicas[ROOT_NODE].located_batch_count <= 2 * 4 * len(cluster.batches)


def test_node_keeps_sealed_runs_while_memory_is_free_and_evicts_a_baseline_last(
    cluster, cache, monkeypatch
):
    monkeypatch.setattr(index_cache, "SMALL_RECORD_COUNT", 0)
    monkeypatch.setattr(index_cache.RunIndex, "has_scores", True)
    memory = create_usage_memory(2)
    caches = [
        IndexCache(cache._reader, 64 * MIB, cache._settings, NodeUsage(memory, slot))
        for slot in range(2)
    ]

    def list_kept_runs():
        for item in caches * 2:
            item.evict_indexes()
        return [key.stream_ids[0] for item in caches for key in item.indexes]

    async def index_runs():
        for item, name, age_seconds in zip(caches, ("baseline", "other"), (900, 600), strict=True):
            await item.read_indexes(build_reduction(cluster, name, 200), 0, count_workers)
            item.set_open_streams(set())
            [entry] = item.indexes.values()
            entry.used_at -= age_seconds
            entry.is_baseline = name == "baseline"

    asyncio.run(index_runs())
    assert list_kept_runs() == ["baseline", "other"]
    for item in caches:
        item.budget_bytes = item.size_bytes * 3 // 2
    assert list_kept_runs() == ["baseline"]


def test_partition_is_built_after_the_eviction_of_the_previous_ones(cluster, cache):
    async def list_sizes():
        sizes = []
        for partition in range(4):
            async with cache.use_snapshot(reduction, partition):
                sizes.append(cache.size_bytes)
        return sizes

    reduction = replace(build_reduction(cluster, "a", 200), partition_count=4)
    cache = IndexCache(cache._reader, 2 * MIB, cache._settings)
    assert max(asyncio.run(list_sizes())) <= 2 * MIB


@pytest.mark.parametrize("event", [None, "bit flip", "truncation", "full disk"])
def test_mapped_index_is_kept_until_it_is_damaged_or_the_disk_fills(
    cluster, cache, monkeypatch, event
):
    def read_keys(index, _):
        return index.keys.keys.values.tobytes()

    async def read_twice():
        expected = await cache.read_indexes(reduction, 0, read_keys)
        [entry] = cache.indexes.values()
        descriptor = entry.array_files[entry.index.keys.keys]._descriptor
        if event == "bit flip":
            os.pwrite(descriptor, bytes([os.pread(descriptor, 1, 0)[0] ^ 1]), 0)
        elif event == "truncation":
            os.ftruncate(descriptor, 0)
        set_free_reserves(monkeypatch, cache, 1.25 if event == "full disk" else 3)
        cache.evict_indexes(-MIB)
        set_free_reserves(monkeypatch, cache, 3)
        assert await cache.read_indexes(reduction, 0, read_keys) == expected

    reduction = replace(build_reduction(cluster, "a", 200), partition_count=64)
    cache = IndexCache(cache._reader, 20_000, cache._settings)
    asyncio.run(read_twice())
    build_count = cluster.replicas[ROOT_NODE].located_batch_count / len(cluster.batches)
    assert build_count == (2 if event else 1)


@pytest.mark.parametrize("is_poll", [False, True])
@pytest.mark.parametrize("is_second_waiting", [False, True])
def test_shared_computation_begins_only_if_any_caller_waits(cluster, is_poll, is_second_waiting):
    queues, memo, polls = ReduceQueues(), Memo(60, 1), PollMerger()
    is_queued = asyncio.Event()

    async def compute_value():
        async with queues.admit("poll", "partitioned", "run"):
            return "computed"

    async def read_value(is_waiting):
        IS_CALLER_WAITING.set(lambda: is_waiting or not is_queued.is_set())
        if not is_poll:
            return await memo.get("key", compute_value)
        value, _ = await polls.answer_poll(
            "run", cluster.select(), lambda _: memo.get("key", compute_value)
        )
        return value

    async def read_twice():
        async with queues.admit("poll", "partitioned", "other"):
            reads = asyncio.gather(
                read_value(False), read_value(is_second_waiting), return_exceptions=True
            )
            await asyncio.sleep(0.01)
            is_queued.set()
        return {type(outcome) for outcome in await reads}

    assert asyncio.run(read_twice()) == {str if is_second_waiting else UnavailableError}


def create_sibling_caches(cache, budget_bytes):
    memory = create_usage_memory(2)
    usages = NodeUsage(memory, 0), NodeUsage(memory, 1)
    return [IndexCache(cache._reader, budget_bytes, cache._settings, usage) for usage in usages]


def test_reducer_uses_the_memory_that_its_sibling_leaves_and_returns_it(cluster, cache):
    async def read_run(cache, name):
        await cache.read_indexes(build_reduction(cluster, name, 200), 0, count_workers)
        cache.evict_indexes()

    async def run():
        await read_run(cache, "a")
        first, second = create_sibling_caches(cache, int(4.5 * cache.size_bytes))
        for name in "abcd":
            await read_run(first, name)
        assert len(first.indexes) == 4
        assert first.size_bytes > first.budget_bytes / 2
        for name in "efg":
            await read_run(second, name)
        first.evict_indexes()
        assert len(second.indexes) == 2
        assert first.size_bytes + second.size_bytes <= first.budget_bytes

    asyncio.run(run())


def test_build_waits_for_a_sibling_whose_build_takes_most_of_the_budget(cluster, cache):
    first, second = create_sibling_caches(cache, 4 * MIB)

    async def run():
        async with asyncio.timeout(60), first.use_record_sets(build_reduction(cluster, "a", 5000)):
            reduction = build_reduction(cluster, "b", 5000)
            read = asyncio.create_task(second.read_indexes(reduction, 0, count_workers))
            await wait_until(lambda: read.done() or second._admission._waiting_count)
            assert not read.done()
        assert await read == [200]

    asyncio.run(run())


@pytest.mark.parametrize("is_paused", [False, True])
def test_admission_waits_only_for_a_running_reducer(is_paused):
    memory, kind, scheduler = create_usage_memory(2), UsageKind.ADMISSIONS, Scheduler()
    usages = [NodeUsage(memory, slot) for slot in (0, 1)]
    holder, waiter = (MemoryAdmission(100, usage, kind) for usage in usages)
    holder.require_admission("first", 100)
    loop = ProcessLoop(scheduler, "reducer")

    async def build_for_a_minute():
        for _ in range(120):
            await asyncio.sleep(0.5)
            if not is_paused:
                usages[0].record_heartbeat()
        holder.end_admission("first")

    async def wait_for_admission():
        with pytest.raises(UnavailableError) if is_paused else contextlib.nullcontext():
            await waiter.wait_for_admission("second", 100)

    loop.create_task(build_for_a_minute())
    task = loop.create_task(wait_for_admission())
    scheduler.run_until(task.done)
    task.result()
    loop.kill()
    assert scheduler.now < 6 if is_paused else scheduler.now >= 60
