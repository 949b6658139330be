"""Archives yield the disk to a log whose commits take most of its time."""

import asyncio

import pytest

from forkline.archives import archive_schedule
from forkline.storage import log
from tests.simulator.script import RECORD, run_script


@pytest.fixture(autouse=True)
def congest_every_commit(monkeypatch):
    monkeypatch.setattr(archive_schedule, "MIN_DEFERRED_BYTES", 1)
    monkeypatch.setattr(log, "MAX_COMMITTING_FRACTION", -1)
    monkeypatch.setattr(log, "CONGESTION_WINDOW_SECONDS", 0)
    monkeypatch.setattr(log, "CONGESTION_SECONDS", 20)


async def seal_run(script):
    assert await script.client.submit(script.list_replicas()[0], [RECORD]) == "ok"
    assert await script.client.seal(script.list_replicas()[0]) == "ok"


async def get_state_after(script, seconds):
    await asyncio.sleep(seconds)
    return script.checker.stored.streams[0].state


def test_stream_is_archived_when_the_congestion_ends():
    async def steps(script):
        await seal_run(script)
        assert await get_state_after(script, 19) == "closed"
        assert await get_state_after(script, 4) == "archived"

    run_script(steps)


def test_long_congestion_defers_an_archive_for_a_bounded_time(monkeypatch):
    monkeypatch.setattr(archive_schedule, "MAX_DEFERRAL_SECONDS", 10)

    async def steps(script):
        await seal_run(script)
        assert await get_state_after(script, 9) == "closed"
        assert await get_state_after(script, 5) == "archived"

    run_script(steps)


def test_archive_is_not_deferred_when_the_log_needs_its_space(monkeypatch):
    monkeypatch.setattr(log.Log, "has_room_to_double", lambda _: False)

    async def steps(script):
        await seal_run(script)
        assert await get_state_after(script, 3) == "archived"

    run_script(steps)
