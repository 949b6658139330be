"""A quota bounds every path, and nothing is refused below it."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from forkline.metadata.registry import Registry
from forkline.service.open_run_limit import OpenRunLimit
from tests.simulator.steps import create_run, submit_records
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    move_run,
    simulate,
)

QUOTA_BYTES = 40_000  # 1,000 simulated records


def build_open_run(run_id, revision=1):
    return SimpleNamespace(run_id=run_id, state="open", revision=revision, earlier_revisions=())


async def fill_quota(machine, first_number, stored_code="ok"):
    """Submit records until the run refuses them, and return how many it has accepted."""
    for count in itertools.count(0, 100):
        numbers = range(first_number + count, first_number + count + 100)
        outcome = await get_outcome(submit_records(machine, numbers))
        if not outcome.startswith(stored_code):
            break
    assert outcome.startswith("limit_exceeded")
    return count


def test_run_stays_within_its_quota_on_each_node_when_it_moves():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_run(first)
        count = await fill_quota(first, 0)
        for _ in range(4):
            await move_run(first)
            count += await fill_quota(first, count)
        archive_bytes = max(machine.get_status().archive_bytes for machine in cluster.machines)
        assert archive_bytes <= 2 * QUOTA_BYTES, f"{archive_bytes=}, {count=}"

    simulate(steps, node_count=4, run_quota_bytes=QUOTA_BYTES)


def test_evicted_late_records_count_toward_the_quota():
    async def steps(cluster):
        first, count = cluster.machines[0], 0
        await create_sealed_run(first)
        for _ in range(3):
            count += await fill_quota(first, 1 + count, "run_sealed")
            await asyncio.sleep(5)
            assert first.get_status().archive_count == 0
        assert count <= 2000

    simulate(steps, run_quota_bytes=QUOTA_BYTES, archive_cache_bytes=0)


def test_no_creation_is_refused_below_max_open_runs():
    async def steps(cluster):
        async def list_active_runs():
            await asyncio.sleep(0.5)
            return list(runs), 1

        async def create_runs(count, delay_seconds):
            await asyncio.sleep(delay_seconds)
            for run_id in itertools.islice(run_ids, count):
                outcome = await get_outcome(limit.admit_run(run_id))
                assert outcome == "ok", f"with {len(runs)} open runs: {outcome}"
                runs.append(build_open_run(run_id))

        runs, run_ids = [], map(str, itertools.count())
        registry = SimpleNamespace(
            count_active_runs=mock.AsyncMock(side_effect=lambda: len(runs)),
            find_runs=mock.AsyncMock(side_effect=lambda ids: [r for r in runs if r.run_id in ids]),
            list_active_runs=list_active_runs,
        )
        settings = replace(cluster.machines[0].settings, max_open_runs=100)
        limit = OpenRunLimit(SimpleNamespace(registry=registry, settings=settings))
        # The creation at 1.05 s begins a listing, and that at 1.1 s a count that follows it.
        schedule = [(30, 0), (20, 0.3), (20, 0.9), (1, 1.05), (1, 1.1), (28, 2)]
        await asyncio.gather(*itertools.starmap(create_runs, schedule))

    simulate(steps)


def test_creation_succeeds_right_after_a_seal_at_max_open_runs():
    async def steps(cluster):
        async def list_active_runs():
            await asyncio.sleep(0.5)
            return [run], 1

        run = build_open_run("first")
        registry = SimpleNamespace(
            count_active_runs=mock.AsyncMock(return_value=1),
            find_runs=mock.AsyncMock(side_effect=lambda _: []),
            list_active_runs=list_active_runs,
        )
        settings = replace(cluster.machines[0].settings, max_open_runs=1)
        limit = OpenRunLimit(SimpleNamespace(registry=registry, settings=settings))
        assert (await get_outcome(limit.admit_run("second"))).startswith("limit_exceeded")
        run.state = "sealed"
        assert await get_outcome(limit.admit_run("second")) == "ok"

    simulate(steps)


def test_late_streams_share_one_whole_quota():
    async def steps(cluster):
        first, numbers = cluster.machines[0], itertools.count(1)
        await create_sealed_run(first)
        for lifetime_seconds in (30, 60):
            await get_outcome(submit_records(first, list(itertools.islice(numbers, 200))))
            await asyncio.sleep(lifetime_seconds + 5)
        outcomes = [
            await get_outcome(submit_records(first, list(itertools.islice(numbers, 100))))
            for _ in range(8)
        ]
        assert outcomes[4].startswith("run_sealed")
        assert outcomes[7].startswith("limit_exceeded")

    simulate(steps, run_quota_bytes=QUOTA_BYTES)


def test_active_runs_are_listed_in_pages():
    async def steps(cluster):
        first, run_ids = cluster.machines[0], [f"run-{number:02}" for number in range(40)]
        for run_id in run_ids:
            await create_run(first, run_id)
        store = SimpleNamespace(
            list_prefix=mock.AsyncMock(side_effect=cluster.metadata.list_prefix)
        )
        runs, _ = await Registry(store).list_active_runs()
        assert [run.run_id for run in runs] == run_ids
        assert store.list_prefix.await_count > 1

    simulate(steps)


def test_listing_does_not_count_both_a_run_and_its_successor():
    async def steps(cluster):
        # The first run was sealed, and the second created, between two pages.
        runs = [build_open_run("first"), build_open_run("second", revision=3)]
        registry = SimpleNamespace(
            count_active_runs=mock.AsyncMock(return_value=2),
            find_runs=mock.AsyncMock(side_effect=lambda _: []),
            list_active_runs=mock.AsyncMock(side_effect=[(runs, 1), (runs[1:], 3)]),
        )
        settings = replace(cluster.machines[0].settings, max_open_runs=2)
        limit = OpenRunLimit(SimpleNamespace(registry=registry, settings=settings))
        assert await get_outcome(limit.admit_run("third")) == "ok"

    simulate(steps)
