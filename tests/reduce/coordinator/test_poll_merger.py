"""Concurrent provisional reads of a run get few different record sets."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from forkline.errors import OverloadedError, UnavailableError
from forkline.pooling.pool import run_rounds
from forkline.reduce import scheduling
from forkline.reduce.coordinator import poll_merger
from forkline.reduce.coordinator.poll_merger import PollMerger
from forkline.replication.reducers import Selection
from forkline.schema import RunConfig
from tests.reduce.harness import NODES, ORIGINS, STREAM


def select_batches(start: int, end: int) -> Selection:
    return Selection("run", RunConfig(), STREAM, {ORIGINS[0]: [start, end]}, NODES)


async def get_bounds(selection: Selection) -> list[int]:
    await asyncio.sleep(0)
    return selection.batches[ORIGINS[0]]


def test_waiting_polls_share_the_newest_selection_that_includes_their_own():
    bounds, merger = [[0, 1], [0, 2], [5, 6], [0, 3], [0, 4], [7, 8]], PollMerger()

    async def run():
        polls = (merger.answer_poll("run", select_batches(*item), get_bounds) for item in bounds)
        return [value for value, _ in await asyncio.gather(*polls)]

    assert asyncio.run(run()) == [[0, 1], [0, 4], [5, 6], [0, 4], [0, 4], [7, 8]]


def test_polls_for_different_documents_take_turns_on_one_selection():
    merger, events = PollMerger(), []

    async def compute(selection):
        events.append(selection.batches[ORIGINS[0]][1])
        await asyncio.sleep(0)
        events.append("done")

    async def run():
        ends = range(1, 5)
        await asyncio.gather(*(merger.answer_poll(n, select_batches(0, n), compute) for n in ends))

    asyncio.run(run())
    assert events == [1, "done", 4, "done", 4, "done", 4, "done"]


def test_poll_that_has_waited_for_its_document_joins_no_further_backlog(monkeypatch):
    clock, merger = SimpleNamespace(seconds=1.0), PollMerger()
    for module in (scheduling, poll_merger):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    async def compute(_):
        await asyncio.sleep(0)
        clock.seconds += 3

    async def run():
        documents = enumerate("aabcd", start=1)
        polls = (merger.answer_poll(key, select_batches(0, n), compute) for n, key in documents)
        return await asyncio.gather(*polls, return_exceptions=True)

    is_refused = [isinstance(outcome, OverloadedError) for outcome in asyncio.run(run())]
    assert is_refused == [False, True, False, False, False]


def test_polls_leave_a_blocked_queue_for_a_seal_that_includes_their_records():
    merger, prepared = PollMerger(), select_batches(0, 5)

    async def compute(selection):
        if selection.batches[ORIGINS[0]] == [0, 1]:
            await asyncio.Future()  # as a reduce that yields to the seal and its gate
        return await get_bounds(selection)

    async def run():
        def start_poll(key, end):
            return asyncio.create_task(merger.answer_poll(key, select_batches(0, end), compute))

        polls = [start_poll("a", 1), start_poll("a", 2), start_poll("b", 5), start_poll("b", 6)]
        await asyncio.sleep(0.01)
        merger.set_prepared_selection(prepared)
        polls.append(start_poll("c", 3))
        return [bounds[1] for bounds, _ in await asyncio.wait_for(asyncio.gather(*polls), 5)]

    assert asyncio.run(run()) == [5, 5, 5, 6, 5]


@pytest.mark.parametrize(("prepared_end", "is_stopped"), [(2, False), (3, False), (4, True)])
def test_reduce_stops_only_for_a_seal_with_more_records(prepared_end, is_stopped):
    merger, answered = PollMerger(), []

    def send_queries():
        yield ["first"]
        merger.set_prepared_selection(select_batches(0, prepared_end))
        yield ["second"]

    async def run():
        rounds = merger.stop_when_superseded(select_batches(0, 3), send_queries())
        with pytest.raises(UnavailableError) if is_stopped else contextlib.nullcontext():
            run_rounds(rounds, [SimpleNamespace(answer_query=answer_query)])

    def answer_query(query):
        answered.append(query)
        return 0

    asyncio.run(run())
    assert answered == (["first"] if is_stopped else ["first", "second"])
