import asyncio

from forkline.reduce.memo import Memo
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from tests.simulator.event_loop import ProcessLoop, Scheduler


def test_overlapping_tasks_leak_no_context_variable_into_later_tests():
    scheduler, memo = Scheduler(), Memo[None](expiry_seconds=1, max_value_count=2)
    loop = ProcessLoop(scheduler, "node")
    tasks = [loop.create_task(memo.get(key, lambda: asyncio.sleep(1))) for key in range(2)]
    scheduler.run_until(lambda: all(task.done() for task in tasks))
    assert IS_CALLER_WAITING.get()()
