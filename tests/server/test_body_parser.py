"""The budget of parsed records bounds memory, and makes parallel bodies wait instead of failing."""

import asyncio
import threading

import pytest

from forkline.errors import OverloadedError
from forkline.records.slow_calls import SlowCall
from forkline.server import body_parser
from forkline.settings import MIB

SLICE_BYTES = 100
BUDGET_BYTES = 10 * SLICE_BYTES


class BlockedCall(SlowCall):
    def __init__(self):
        self.has_started, self.may_finish = threading.Event(), threading.Event()

    def run_in_subprocess(self):
        self.has_started.set()
        assert self.may_finish.wait(60)


class ScriptedParser:
    """In a body, each `r` yields a slice of `SLICE_BYTES` and each `s` yields `slow_call`."""

    def __init__(self):
        self.parser, self.slow_call = body_parser.BodyParser(BUDGET_BYTES), BlockedCall()
        self.held_bytes = self.peak_bytes = 0

    def iterate_body(self, body):
        return ([bytes(SLICE_BYTES)] if code == "r" else self.slow_call for code in body.decode())

    async def count_slices(self, run_id, body):
        slice_count = 0
        try:
            async for _ in self.parser.iterate_slices(run_id, body):
                slice_count += 1
                self.held_bytes += SLICE_BYTES
                self.peak_bytes = max(self.peak_bytes, self.held_bytes)
            return slice_count
        finally:
            self.held_bytes -= slice_count * SLICE_BYTES


@pytest.fixture
def parser(monkeypatch):
    parser = ScriptedParser()
    monkeypatch.setattr(body_parser, "iterate_body", parser.iterate_body)
    return parser


def test_parallel_bodies_past_the_budget_wait(parser):
    async def parse_bodies():
        return await asyncio.gather(*(parser.count_slices(f"r{i}", b"r" * 5) for i in range(40)))

    assert asyncio.run(parse_bodies()) == [5] * 40
    assert parser.peak_bytes <= BUDGET_BYTES + 5 * SLICE_BYTES


def test_slow_body_that_holds_the_budget_blocks_no_other_run(parser):
    async def parse_bodies():
        slow_task = asyncio.create_task(parser.count_slices("r1", b"r" * 10 + b"s"))
        assert await asyncio.to_thread(parser.slow_call.has_started.wait, 60)
        try:
            with pytest.raises(OverloadedError, match="parsed records"):
                await parser.count_slices("r2", b"rs")
            assert await parser.count_slices("r2", b"r" * 10) == 10
        finally:
            parser.slow_call.may_finish.set()
        assert await slow_task == 10

    asyncio.run(parse_bodies())
    assert parser.peak_bytes <= 2 * BUDGET_BYTES


@pytest.mark.parametrize(("budget_mib", "expected_refusal_count"), [(128, 6), (512, 0)])
def test_queue_of_one_run_follows_the_budget(budget_mib, expected_refusal_count, monkeypatch):
    async def parse_body():
        return [records async for records in parser.iterate_slices("r1", body)]

    async def parse_bodies():
        return await asyncio.gather(*(parse_body() for _ in range(8)), return_exceptions=True)

    monkeypatch.setattr(body_parser, "iterate_body", lambda body: iter([[b"record"]]))
    parser, body = body_parser.BodyParser(budget_mib * MIB), bytes(40 * MIB)
    outcomes = asyncio.run(parse_bodies())
    assert sum(isinstance(item, OverloadedError) for item in outcomes) == expected_refusal_count
    assert outcomes.count([[b"record"]]) == 8 - expected_refusal_count
