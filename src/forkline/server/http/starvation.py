"""Detects that other processes take CPU time from an ingress process while its requests queue."""

import time
from collections.abc import Callable

WINDOW_SECONDS = 0.015
MIN_CPU_FRACTION = 0.9


class StarvationDetector:
    """Calls `on_starvation` after each window in which this thread had work and too little CPU."""

    def __init__(self, on_starvation: Callable[[], None]) -> None:
        self._on_starvation = on_starvation
        self._window_start: tuple[float, float] | None = None  # monotonic time and CPU time

    def record_poll(self, has_backlog: bool) -> None:
        if not has_backlog:
            self._window_start = None
            return
        now, cpu_seconds = time.monotonic(), time.thread_time()
        started_at, start_cpu_seconds = self._window_start = self._window_start or (
            now,
            cpu_seconds,
        )
        if now - started_at >= WINDOW_SECONDS:
            self._window_start = now, cpu_seconds
            if cpu_seconds - start_cpu_seconds < MIN_CPU_FRACTION * (now - started_at):
                self._on_starvation()
