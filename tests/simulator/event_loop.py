"""Virtual time. Each simulated process has an event loop of its own, and one scheduler runs all."""

import asyncio
import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

# Events of one tick reach a loop in the same iteration, as the sockets of one poll do.
TICKS_PER_SECOND = 2048
MAX_CALLBACKS_PER_TICK = 100_000
MIN_PRUNED_TASK_COUNT = 32


class Handle:
    __slots__ = ("arguments", "callback", "loop")

    def __init__(
        self, loop: "ProcessLoop", callback: Callable[..., object], arguments: tuple[Any, ...]
    ) -> None:
        self.loop = loop
        self.callback: Callable[..., object] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.callback, self.arguments = None, ()


class Scheduler:
    def __init__(self) -> None:
        self.now = 0.0
        self.failures: list[BaseException] = []
        self.task_numbers = itertools.count()
        self.ready_loops: deque[ProcessLoop] = deque()
        self._tick = 0
        self._ticks: list[int] = []
        self._handles: dict[int, list[Handle]] = {}

    def add_timer(self, when: float, handle: Handle) -> None:
        if when == math.inf:
            return
        tick = max(math.ceil(when * TICKS_PER_SECOND), self._tick)
        if tick in self._handles:
            self._handles[tick].append(handle)
        else:
            self._handles[tick] = [handle]
            heapq.heappush(self._ticks, tick)

    def run_until(self, is_done: Callable[[], bool]) -> None:
        """Run all loops. Raises the first exception that any of them left unhandled."""
        callback_count = 0
        while not (self.failures or is_done()):
            if not self.ready_loops:
                tick = heapq.heappop(self._ticks)
                callback_count *= tick == self._tick
                self._tick, self.now = tick, tick / TICKS_PER_SECOND
                for handle in self._handles.pop(tick):
                    if handle.callback is not None:
                        handle.loop.enqueue(handle)
            while self.ready_loops:
                callback_count += self.ready_loops.popleft().run_iteration()
                assert callback_count < MAX_CALLBACKS_PER_TICK, f"busy loop at {self.now} s"
        if self.failures:
            raise self.failures[0]


class _NumberedTask(asyncio.Task[Any]):
    """`TaskGroup` cancels a set of tasks, whose order would otherwise depend on addresses."""

    def __init__(self, coroutine: Coroutine[Any, Any, Any], loop: "ProcessLoop") -> None:
        self._number = next(loop.scheduler.task_numbers)
        super().__init__(coroutine, loop=loop)

    def __hash__(self) -> int:
        return self._number


class ProcessLoop(asyncio.AbstractEventLoop):
    """The part of an event loop that tasks, futures, locks and timeouts use."""

    def __init__(self, scheduler: Scheduler, name: str, clock_offset: int = 0) -> None:
        self.scheduler = scheduler
        self.name = name
        self.is_alive = True
        self.draw_thread_seconds: Callable[[], float] = lambda: 0
        self._clock_offset = clock_offset
        self._paused_until = 0.0
        self._ready: list[Handle] = []
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._max_task_count = MIN_PRUNED_TASK_COUNT

    def time(self) -> float:
        return self.scheduler.now + self._clock_offset

    def call_soon(self, callback: Any, *arguments: Any, context: Any = None) -> Any:
        if context is not None:  # each task has its own context variables
            callback, arguments = context.run, (callback, *arguments)
        handle = Handle(self, callback, arguments)
        if not self._ready:
            self.scheduler.ready_loops.append(self)
        self._ready.append(handle)
        return handle

    def call_later(self, delay: float, callback: Any, *arguments: Any, context: Any = None) -> Any:
        handle = Handle(self, callback, arguments)
        self.scheduler.add_timer(self.scheduler.now + delay, handle)
        return handle

    def call_at(self, when: float, callback: Any, *arguments: Any, context: Any = None) -> Any:
        return self.call_later(when - self.time(), callback, *arguments)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, *, name: Any = None, context: Any = None) -> asyncio.Task[Any]:
        if len(self._tasks) > self._max_task_count:  # spares the garbage collector most of its work
            self._tasks = {t: None for t in self._tasks if not t.done() or t._log_traceback}
            self._max_task_count = 2 * len(self._tasks) + MIN_PRUNED_TASK_COUNT
        task = _NumberedTask(coro, self)
        self._tasks[task] = None
        return task

    def run_in_executor(self, executor: Any, func: Any, *arguments: Any) -> asyncio.Future[Any]:
        async def run_later() -> Any:
            await asyncio.sleep(self.draw_thread_seconds())
            return func(*arguments)

        return self.create_task(run_later())

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore reports from finalizers, whose time is not deterministic. See `check_tasks`."""

    def enqueue(self, handle: Handle) -> None:
        if self.is_alive:
            if not self._ready:
                self.scheduler.ready_loops.append(self)
            self._ready.append(handle)

    def run_iteration(self) -> int:
        """Run the callbacks that are ready now, and return their number."""
        if self.scheduler.now < self._paused_until:
            return 0
        handles, self._ready = self._ready, []
        asyncio._set_running_loop(self)
        try:
            for handle in handles:
                if handle.callback is not None:
                    handle.callback(*handle.arguments)
        finally:
            asyncio._set_running_loop(None)
        return len(handles)

    def pause(self, duration_seconds: float, controller: "ProcessLoop") -> None:
        """Stop running callbacks, as SIGSTOP does. The clock goes on."""
        self._paused_until = max(self._paused_until, self.scheduler.now + duration_seconds)
        controller.call_later(duration_seconds, self.scheduler.ready_loops.append, self)

    def check_tasks(self) -> None:
        """After `kill`, raise any earlier exception of a task that nothing has retrieved."""
        for task in self._tasks:
            if task._log_traceback:
                task.result()

    def kill(self) -> None:
        """Unwind all tasks. Simulated devices ignore a dead process, so that has no effect."""
        self.is_alive = False
        self._paused_until = 0.0
        finished_tasks = [task for task in self._tasks if task.done()]
        running_loop = asyncio._get_running_loop()
        assert running_loop is not self, f"{self.name} cannot kill itself"
        while (tasks := [task for task in self._tasks if not task.done()]) or self._ready:
            for task in tasks:
                task.cancel()
            while self._ready:
                self.run_iteration()
        self._tasks = dict.fromkeys(finished_tasks)
        asyncio._set_running_loop(running_loop)
