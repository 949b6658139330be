"""Sends records from a thread of its own, so that no outage delays or fails the caller."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable

from forkline.client import Client
from forkline.errors import ForklineError, OverloadedError, UnavailableError, UnreachableError

RETRY_INTERVAL_SECONDS = 1.0
_MAX_BATCH_RECORD_COUNT = 1000
_TRANSIENT_ERRORS = OverloadedError, UnavailableError, UnreachableError

logger = logging.getLogger(__name__)


class RecordSender:
    """Calls each added function in order, and submits the records that it returns.

    A call or a submission that finds the cluster unavailable is repeated until it succeeds.
    """

    def __init__(self, client: Client, run_id: str) -> None:
        self._client, self._run_id = client, run_id
        self._producers: deque[Callable[[], list[bytes]]] = deque()
        self._records: list[bytes] = []  # produced, and not yet acknowledged
        self._condition = threading.Condition()
        self._is_running = self._is_unavailable = False
        self._warnings: set[str] = set()

    def add_producer(self, producer: Callable[[], list[bytes]]) -> None:
        """Queue `producer`, and return at once."""
        with self._condition:
            self._producers.append(producer)
            if not self._is_running:
                self._is_running = True
                threading.Thread(target=self._send_all, name="forkline-live", daemon=True).start()

    def wait_until_sent(self) -> bool:
        """Return whether every record is stored. The wait ends when an attempt times out."""
        with self._condition:
            self._is_unavailable = False
            self._condition.wait_for(lambda: self._is_unavailable or not self._is_running)
            return not (self._is_running or self._warnings)

    def _send_all(self) -> None:
        while True:
            with self._condition:
                if not (self._producers or self._records):
                    self._is_running = False
                    self._condition.notify_all()
                    return
            try:
                while self._producers and len(self._records) < _MAX_BATCH_RECORD_COUNT:
                    self._call_or_warn(lambda: self._records.extend(self._producers[0]()))
                    self._producers.popleft()
                self._call_or_warn(lambda: self._client.submit_many(self._run_id, self._records))
                self._records = []
            except _TRANSIENT_ERRORS:
                with self._condition:
                    self._is_unavailable = True
                    self._condition.notify_all()
                time.sleep(RETRY_INTERVAL_SECONDS)

    def _call_or_warn(self, function: Callable[[], object]) -> None:
        try:
            function()
        except _TRANSIENT_ERRORS:
            raise
        except Exception as error:  # The evaluation must continue whatever fails here.
            if (message := str(error)) not in self._warnings:
                self._warnings.add(message)
                logger.warning(
                    "Forkline run %s lacks scores: %s",
                    self._run_id,
                    message,
                    exc_info=not isinstance(error, ForklineError),
                )
