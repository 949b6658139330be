"""Blocking work outside the event loop, without an executor.

Python shuts asyncio's executor down when the main thread returns, and waits for its threads at the
exit. A client must work in an `atexit` handler, and a call that hangs must not delay the exit.
"""

import asyncio
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


async def run_in_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Like `asyncio.to_thread`, on a new daemon thread."""
    return await asyncio.wrap_future(start_in_thread(functools.partial(function, *args, **kwargs)))


def start_in_thread(function: Callable[[], T]) -> Future[T]:
    """Call `function` on a new daemon thread. The returned future cannot be cancelled."""

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    future: Future[T] = Future()
    future.set_running_or_notify_cancel()
    try:
        threading.Thread(target=run_function, name="forkline-worker", daemon=True).start()
    except RuntimeError:  # The interpreter is exiting, or at its limit of threads.
        run_function()
    return future
