"""Seals, polls, hedges and the memory limit change when a result is computed, never its bits."""

import asyncio
import functools
import itertools
import json
import os
import threading
import time
import weakref
from pathlib import Path
from types import SimpleNamespace

import pytest

from forkline.errors import OverloadedError
from forkline.pooling import methods
from forkline.reduce import dispatch, scheduling
from forkline.reduce.coordinator.root import Root
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.node_usage import (
    NodeUsage,
    UsageKind,
    create_usage_memory,
    has_decisions,
)
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.reduce.scheduling import ReduceQueues
from forkline.replication.replica_messages import Locate
from forkline.storage.batch_sets import add_batch, copy_batches
from tests.reduce.harness import (
    NODES,
    ORIGINS,
    ROOT_NODE,
    ReduceCluster,
    generate_records,
    wait_until,
)


@pytest.fixture(scope="module")
def records():
    return generate_records()


def log_reduces(monkeypatch, path: Path) -> None:
    """Have reducer processes append the record count of each reduce to `path`."""
    compute_result, parent_pid = methods.compute_result, os.getpid()
    path.touch()

    def compute_logged_result(columns, options):
        if os.getpid() != parent_pid:
            with path.open("a") as file:
                file.write(f"{len(columns.estimates)}\n")
        return compute_result(columns, options)

    monkeypatch.setattr(methods, "compute_result", compute_logged_result)


@pytest.mark.parametrize(("is_new_record", "expected_reduce_count"), [(False, 1), (True, 2)])
def test_seal_reuses_the_prepared_result_only_for_the_same_records(
    tmp_path, records, monkeypatch, is_new_record, expected_reduce_count
):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 30)  # a hedge would reduce again
    log_reduces(monkeypatch, log_path := tmp_path / "reduces")
    first, *others = dict.fromkeys(records)
    last = first if is_new_record else others[0]
    cluster = ReduceCluster(tmp_path, [*others[:40], last], batch_size=1)
    prepared = cluster.select({origin: [0, 20] for origin in ORIGINS})
    sealed = cluster.select()

    async def run():
        async with cluster.start() as client:
            log_path.write_text("")
            await client.prepare_seal(prepared, 1000)  # the seal would be refused
            await client.count_records(prepared)
            assert not log_path.read_text()
            await client.prepare_seal(prepared, 1)
            await wait_until(log_path.read_text)
            return json.loads(await client.compute_result(sealed, "sealed"))

    expected = json.loads(cluster.pool_offline(sealed)) | {"state": "sealed"}
    assert asyncio.run(run()) == expected
    assert expected["record_count"] == 40 + is_new_record
    assert len(log_path.read_text().split()) == expected_reduce_count


def test_concurrent_polls_return_the_result_of_a_superset(tmp_path, records):
    cluster = ReduceCluster(tmp_path, records)
    batches, selections = {}, []
    for batch_id in list(cluster.batches)[:12]:
        add_batch(batches, *batch_id)
        selections.append(cluster.select(copy_batches(batches)))
    expected = list(map(cluster.pool_offline, selections))

    async def run():
        async with cluster.start() as client:
            return await asyncio.gather(*(client.poll_result(s, "provisional") for s in selections))

    for index, (result, superset) in enumerate(asyncio.run(run())):
        assert result in expected[index:]
        assert result == expected[selections.index(superset)]


def run_on_executor(main):
    async def run():
        asyncio.get_running_loop().set_default_executor(scheduling.DeadlineExecutor(8))
        return await asyncio.wait_for(main(), 30)

    return asyncio.run(run())


async def run_steps(queues, operation, step, step_count):
    """Call `step` on a thread of `operation`, with a pause before each call."""

    def run():
        for _ in range(step_count):
            scheduling.pause_for_urgent_work()
            step()

    async with queues.admit(*operation, str(step)):
        await asyncio.to_thread(run)


@pytest.mark.parametrize(
    ("first", "second", "expects_overtaking"),
    [
        (("poll", "small"), ("seal", "indexed"), True),
        (("poll", "unindexed"), ("poll", "small"), True),
        (("seal", "partitioned"), ("seal", "small"), True),
        (("poll", "small"), ("seal", "partitioned"), False),
        (("poll", "small"), ("poll", "small"), False),
        (("seal", "indexed"), ("seal", "small"), False),
    ],
)
def test_operations_compute_one_at_a_time_by_deadline(
    monkeypatch, first, second, expects_overtaking
):
    monkeypatch.setattr(scheduling, "MAX_STEP_SECONDS", 1000)
    monkeypatch.setattr(
        scheduling, "time", SimpleNamespace(monotonic=itertools.count(1, 1e-6).__next__)
    )
    queues, steps = ReduceQueues(), []
    has_started, may_continue = threading.Event(), threading.Event()

    def run_first_step():
        has_started.set()
        may_continue.wait()
        steps.append("first")

    def run_second_step():
        may_continue.set()
        time.sleep(0.02)  # releases the interpreter lock, as a kernel does
        steps.append("second")

    async def run():
        task = asyncio.create_task(run_steps(queues, first, run_first_step, 3))
        await wait_until(has_started.is_set)
        if not expects_overtaking:
            asyncio.get_running_loop().call_later(0.1, may_continue.set)
        await asyncio.gather(task, run_steps(queues, second, run_second_step, 3))

    run_on_executor(run)
    assert steps[-2:] == ["first" if expects_overtaking else "second"] * 2
    assert expects_overtaking or steps[:3] == ["first"] * 3


@pytest.mark.parametrize("is_seal_blocked", [False, True])
def test_long_operation_continues_under_a_seal_that_never_ends(is_seal_blocked):
    queues, has_ended = ReduceQueues(), threading.Event()

    def compute_seal():
        while not has_ended.wait(None if is_seal_blocked else 0.001):
            scheduling.pause_for_urgent_work()

    async def run():
        seal = asyncio.create_task(run_steps(queues, ("seal", "small"), compute_seal, 1))
        try:
            await run_steps(queues, ("poll", "unindexed"), lambda: time.sleep(0.001), 60)
        finally:
            has_ended.set()
            await seal

    run_on_executor(run)


@pytest.mark.parametrize("purpose", ["seal", "comparison"])
def test_read_of_the_same_run_gets_no_turn_during_a_decision(monkeypatch, purpose):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    queues, steps = ReduceQueues(), []

    def run_rounds(name, is_finished):
        while not is_finished():
            scheduling.pause_for_urgent_work(may_hold_lock=False)
            time.sleep(0.001)
            clock.seconds += 0.01
            steps.append(name)

    async def run_operation(name, is_finished):
        async with queues.admit(name, "indexed", "run"):
            await asyncio.to_thread(run_rounds, name, is_finished)

    async def run():
        read = asyncio.create_task(run_operation("poll", lambda: steps.count(purpose) == 100))
        await wait_until(lambda: steps)
        await asyncio.gather(read, run_operation(purpose, lambda: steps.count(purpose) == 100))

    run_on_executor(run)
    assert steps[steps.index(purpose) :][:100].count("poll") <= 1  # the step that had begun


@pytest.mark.parametrize(
    ("operation", "is_reported"),
    [
        (("comparison", "unindexed"), True),
        (("seal", "small"), False),
        (("check", "indexed"), False),
        (("poll", "indexed"), False),
    ],
)
def test_only_a_large_decision_is_reported_to_the_supervisor(operation, is_reported):
    memory = create_usage_memory(2)
    set_count = functools.partial(NodeUsage(memory, 1).set_own_value, UsageKind.DECISIONS)

    async def run():
        async with ReduceQueues(set_count).admit(*operation, "run"):
            return [has_decisions(memory, slot) for slot in range(2)]

    assert asyncio.run(run()) == [False, is_reported]
    assert not has_decisions(memory, 1)


def test_long_backlog_refuses_reads_and_no_seal(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    async def run():
        queues, may_end = ReduceQueues(), asyncio.Event()

        async def hold_slot(purpose):
            async with queues.admit(purpose, "indexed", "run"):
                await may_end.wait()

        tasks = [asyncio.create_task(hold_slot(name)) for name in ["poll", "seal"] * 20]
        await asyncio.sleep(0)
        clock.seconds += 3
        tasks.append(asyncio.create_task(hold_slot("seal")))
        with pytest.raises(OverloadedError, match=r"for about 3\.0 s"):
            await asyncio.wait_for(hold_slot("poll"), 10)
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        may_end.set()
        errors = await asyncio.gather(*tasks, return_exceptions=True)
        refused = [index for index, error in enumerate(errors) if error]
        assert refused == list(range(6, 40, 2))  # all reads but two in progress and the next
        assert all(isinstance(errors[index], OverloadedError) for index in refused)
        await hold_slot("poll")

    asyncio.run(run())


def test_read_is_refused_before_a_backlog_of_slow_reads_is_old(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    async def run():
        queues, may_end = ReduceQueues(), asyncio.Event()

        async def hold_slot():
            async with queues.admit("poll", "indexed", "run"):
                await may_end.wait()

        for _ in range(8):
            async with queues.admit("poll", "indexed", "run"):
                clock.seconds += 1
        tasks = [asyncio.create_task(hold_slot()) for _ in range(7)]
        await asyncio.sleep(0)
        may_end.set()
        return await asyncio.gather(*tasks, return_exceptions=True)

    is_refused = [isinstance(outcome, OverloadedError) for outcome in asyncio.run(run())]
    assert is_refused == [False] * 5 + [True] * 2


@pytest.mark.parametrize("operation", [("seal", "small"), ("progress", "small")])
def test_backlog_of_reads_ends_in_order_and_delays_no_seal_or_count(monkeypatch, operation):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(scheduling, "MAX_STEP_SECONDS", 1000)
    queues, steps = ReduceQueues(), []

    def run_step(name):
        time.sleep(0.002)
        clock.seconds += 0.01
        steps.append(name)

    def start_steps(operation, name):
        step = functools.partial(run_step, name)
        return asyncio.create_task(run_steps(queues, operation, step, 10))

    async def run():
        reads = [start_steps(("poll", "small"), index) for index in range(8)]
        await reads[3]
        await asyncio.gather(start_steps(operation, "urgent"), *reads)

    run_on_executor(run)
    reads = [name for name in steps if name != "urgent"]
    assert reads == sorted(reads)
    assert steps[steps.index("urgent") :][:11].count("urgent") == 10  # beside a step that had begun


def test_seal_gets_half_of_a_reducer_that_lists_saturate(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    queues, step_counts = ReduceQueues(), {"seal": 0, "count": 0}

    def run_step(name):
        time.sleep(0.001)  # lets the event loop submit the next counts
        clock.seconds += 0.01
        step_counts[name] += 1

    async def count_repeatedly(seal):
        while not seal.done() and step_counts["count"] < 500:
            await run_steps(queues, ("progress", "small"), functools.partial(run_step, "count"), 1)

    async def run():
        step = functools.partial(run_step, "seal")
        seal = asyncio.create_task(run_steps(queues, ("seal", "indexed"), step, 100))
        await asyncio.gather(seal, *(count_repeatedly(seal) for _ in range(8)))

    run_on_executor(run)
    assert step_counts["count"] < 1.5 * step_counts["seal"]


def test_only_seals_and_counts_run_at_the_niceness_of_the_process():
    queues, niceness = ReduceQueues(), {}

    def record_niceness(operation):
        niceness[operation] = os.nice(0)

    async def run():
        polls = ("poll", "partitioned"), ("poll", "unindexed")  # the second builds a seal's index
        for operation in *polls, ("tail", "indexed"), ("seal", "indexed"):
            await run_steps(queues, operation, functools.partial(record_niceness, operation), 1)

    run_on_executor(run)
    assert list(niceness.values()) == [min(19, os.nice(0) + added) for added in (12, 2, 2, 0)]


@pytest.mark.parametrize(("has_long_locks", "added_niceness"), [(False, 12), (True, 2)])
def test_read_that_can_block_a_seal_keeps_its_priority(has_long_locks, added_niceness):
    def read_niceness():
        yield from ()
        return os.nice(0)

    async def run():
        async with ReduceQueues().admit("poll", "indexed", "run"):
            return await scheduling.run_method_in_thread(
                read_niceness(), None, has_long_locks=has_long_locks
            )

    assert run_on_executor(run) == min(19, os.nice(0) + added_niceness)


def test_arguments_of_a_job_are_freed_before_its_result_is_delivered():
    async def run():
        executor, may_end, argument = scheduling.DeadlineExecutor(1), threading.Event(), set()
        reference, referents = weakref.ref(argument), []
        future = executor.submit(lambda _: may_end.wait(), argument)
        future.add_done_callback(lambda _: referents.append(reference()))
        del argument
        may_end.set()
        await asyncio.wrap_future(future)
        await wait_until(lambda: referents)
        executor.shutdown()
        return referents

    assert asyncio.run(run()) == [None]


def test_rebuild_keeps_a_share_of_a_reducer_that_short_reads_saturate(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    queues, step_counts = ReduceQueues(), {"rebuild": 0, "read": 0}

    def run_step(name):
        time.sleep(0.001)  # lets the event loop submit the next reads
        clock.seconds += 0.01
        step_counts[name] += 1

    async def read_repeatedly(rebuild):
        while not rebuild.done():
            await run_steps(queues, ("poll", "small"), functools.partial(run_step, "read"), 2)

    async def run():
        step = functools.partial(run_step, "rebuild")
        rebuild = asyncio.create_task(run_steps(queues, ("seal", "unindexed"), step, 100))
        await asyncio.gather(rebuild, *(read_repeatedly(rebuild) for _ in range(8)))

    run_on_executor(run)
    assert step_counts["read"] < 4 * step_counts["rebuild"]


def test_long_operations_do_not_lengthen_each_others_quanta(monkeypatch):
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    queues, latencies = ReduceQueues(), []

    def run_step():
        time.sleep(0.001)  # lets the event loop submit the next read
        clock.seconds += 0.01

    async def run():
        operations = [("poll", "unindexed")] * 2 + [("poll", "indexed")] * 4
        long_reads = asyncio.gather(*(run_steps(queues, item, run_step, 60) for item in operations))
        while not long_reads.done():
            started_at = clock.seconds
            await run_steps(queues, ("poll", "small"), run_step, 1)
            latencies.append(clock.seconds - started_at)

    run_on_executor(run)
    assert max(latencies) < 0.3


def test_small_run_is_read_while_the_queue_of_unindexed_runs_is_full():
    async def run():
        queues = ReduceQueues()
        async with (
            queues.admit("poll", "unindexed", "run"),
            queues.admit("poll", "unindexed", "run"),
            asyncio.timeout(10),
            queues.admit("poll", "small", "run"),
            queues.admit("poll", "indexed", "run"),
            queues.admit("seal", "unindexed", "run"),
        ):
            return True

    assert asyncio.run(run())


def test_reducer_whose_replica_waits_for_its_disk_is_hedged(tmp_path, records, monkeypatch):
    monkeypatch.setattr("forkline.reduce.streams.local_storage.REPLICA_TIMEOUT_SECONDS", 60)
    cluster = ReduceCluster(tmp_path, records)
    cluster.replicas[ROOT_NODE].handlers[Locate] = lambda _: asyncio.Future()
    selection = cluster.select()

    async def run():
        async with cluster.start() as client, asyncio.timeout(20):
            return await client.compute_result(selection, "provisional")

    assert asyncio.run(run()) == cluster.pool_offline(selection)


def test_slow_reducer_that_answers_pings_is_not_hedged(tmp_path, records, monkeypatch):
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 0.8)

    def prepare_child(endpoint):
        compute_document = Root.compute_document

        async def compute_after_release(self, request):
            await wait_until((tmp_path / "release").exists)
            return await compute_document(self, request)

        if endpoint.node == ROOT_NODE:
            Root.compute_document = compute_after_release

    cluster = ReduceCluster(tmp_path, records, prepare_child)
    selection = cluster.select()

    async def run():
        async with cluster.start() as client, asyncio.timeout(20):
            read = asyncio.create_task(client.compute_result(selection, "provisional"))
            await asyncio.sleep(1.5)
            assert not any(cluster.replicas[node].located_batch_count for node in NODES)
            (tmp_path / "release").touch()
            return await read

    assert asyncio.run(run()) == cluster.pool_offline(selection)


def test_run_whose_index_exceeds_the_budget_gets_more_partitions(tmp_path, monkeypatch):
    limit_bytes, sizes_path = 2**21, tmp_path / "sizes"
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", limit_bytes)
    sort_records = StreamIndex.sort_records

    def sort_and_log_size(self, selections):
        with sizes_path.open("a") as file:
            file.write(f"{self.size_bytes}\n")
        return sort_records(self, selections)

    monkeypatch.setattr(StreamIndex, "sort_records", sort_and_log_size)
    records = generate_records(800, ids_per_record=200, pattern="distinct")
    cluster = ReduceCluster(tmp_path, records, memory_budget_bytes=1)
    selection = cluster.select()

    async def run():
        async with cluster.start() as client:
            assert (await client.count_records(selection)).worker_count == 800
            result = await client.compute_result(selection, "provisional")
            assert result == cluster.pool_offline(selection)

    asyncio.run(run())
    sizes = list(map(int, sizes_path.read_text().split()))
    assert max(sizes) <= limit_bytes < sum(set(sizes))
