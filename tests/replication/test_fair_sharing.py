"""One run cannot take the log, the memory or the disks from the others."""

import asyncio

import pytest

from forkline.replication import appender
from forkline.schema import RunConfig
from forkline.service import submissions
from tests.simulator import progress
from tests.simulator.client import RunClient
from tests.simulator.reducers import RECORD, create_record
from tests.simulator.script import RUN_ID, run_script, wait_one_step

QUOTA_RECORD_COUNT = 12


async def create_other_run(script, machine):
    other = RunClient(script.cluster, "other", RunConfig())
    assert await other.create_run(machine) == "ok"
    return other


async def submit_until_refused(script, machine, first_number):
    """Return how many records were stored, in the run or as late records."""
    for count in range(100):
        outcome = await script.client.submit(machine, [create_record(RUN_ID, first_number + count)])
        if outcome == "limit_exceeded":
            return count
        assert outcome in ("ok", "run_sealed")
    pytest.fail("the quota refused nothing")


def test_run_past_its_quota_is_refused_and_can_be_sealed():
    async def steps(script):
        a, b, _ = script.list_replicas()
        other = await create_other_run(script, a)
        # The run has one record already, and the one that crosses the quota is stored.
        assert await submit_until_refused(script, a, 100) == QUOTA_RECORD_COUNT
        assert await submit_until_refused(script, b, 200) == 1
        assert await other.submit(a, [create_record("other", 0)]) == "ok"
        assert await script.client.seal(b) == "ok"
        assert await script.client.submit(a, [create_record(RUN_ID, 100)]) == "ok"
        refused = create_record(RUN_ID, 100 + QUOTA_RECORD_COUNT)
        assert await script.client.submit(a, [refused]) == "run_sealed"
        await progress.finish_run(script.cluster, other)

    run_script(steps, run_quota_bytes=QUOTA_RECORD_COUNT * RECORD.size)


def test_late_records_have_a_quota():
    async def steps(script):
        a, _, _ = script.list_replicas()
        assert await script.client.seal(a) == "ok"
        assert await submit_until_refused(script, a, 100) == QUOTA_RECORD_COUNT + 1
        # The next late stream reports the excess with its first append.
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(script.cluster))
        assert await script.client.submit(a, [create_record(RUN_ID, 300)]) == "run_sealed"
        await progress.wait_until_resolved(lambda: progress.find_unfinished_work(script.cluster))

    run_script(steps, run_quota_bytes=QUOTA_RECORD_COUNT * RECORD.size)


def test_backlog_of_one_run_delays_and_refuses_only_that_run(monkeypatch):
    for name in ("MAX_BATCH_BYTES", "MAX_REQUEST_BYTES", "WRITER_WINDOW_BYTES"):
        monkeypatch.setattr(appender, name, RECORD.size)
    monkeypatch.setattr(submissions, "MAX_BACKLOG_BYTES", 10 * RECORD.size)
    monkeypatch.setattr(submissions, "MAX_BACKLOG_SECONDS", 0.1)

    async def steps(script):
        a, _, _ = script.list_replicas()
        other = await create_other_run(script, a)
        backlog = [script.client.submit(a, [create_record(RUN_ID, 10 + n)]) for n in range(200)]
        await asyncio.sleep(submissions.MAX_BACKLOG_SECONDS)
        await wait_one_step()
        assert await script.client.submit(a, [create_record(RUN_ID, 9)]) == "overloaded"
        assert await other.submit(a, [create_record("other", 0)]) == "ok"
        assert sum(not request.done() for request in backlog) > 100
        assert set(await asyncio.gather(*backlog)) == {"ok"}
        await progress.finish_run(script.cluster, other)

    run_script(steps)
