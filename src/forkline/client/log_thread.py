"""Runs the application's log handlers outside the loop thread of the blocking clients.

A handler can block, and the holder of its lock can be waiting for a `Client`.
"""

import logging
import queue
import threading
import traceback

# Every logger that the loop thread uses. A logger's filters do not apply to its children.
LOGGER_NAMES = ("asyncio", "concurrent.futures", "forkline.client.delivery", "py.warnings")


class LogThread(threading.Thread):
    """Handles the log records of `source_thread`, in order."""

    def __init__(self, source_thread: threading.Thread) -> None:
        super().__init__(name="forkline-log", daemon=True)
        self._source_thread = source_thread
        self._queue: queue.SimpleQueue[logging.LogRecord | threading.Event] = queue.SimpleQueue()
        for name in LOGGER_NAMES:
            logging.getLogger(name).filters.insert(0, self._filter_record)

    def run(self) -> None:
        while True:
            item = self._queue.get()
            if isinstance(item, threading.Event):
                item.set()
                continue
            try:
                logging.getLogger(item.name).handle(item)
            except Exception:
                traceback.print_exc()

    def flush_records(self, timeout_seconds: float) -> None:
        """Wait up to `timeout_seconds` until the queued records have been handled."""
        self._queue.put(is_flushed := threading.Event())
        is_flushed.wait(timeout_seconds)

    def _filter_record(self, record: logging.LogRecord) -> bool:
        if threading.current_thread() is not self._source_thread:
            return True
        self._queue.put(record)
        return False
