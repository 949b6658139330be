"""Sends records from a thread of its own, so that no outage delays or fails the caller."""

import functools
import logging
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from forkline.client import Client
from forkline.errors import (
    ForklineError,
    OverloadedError,
    RunNotFoundError,
    UnauthenticatedError,
    UnreachableError,
)

T = TypeVar("T")

RETRY_INTERVAL_SECONDS = 1.0
_MAX_BATCH_RECORD_COUNT = 1000
_MAX_LISTED_WARNING_COUNT = 10

logger = logging.getLogger(__name__)


def _is_transient(error: Exception) -> bool:
    """Whether the cluster has failed, and not refused the request for its content or its token."""
    is_unsent = isinstance(error, OverloadedError | UnreachableError)
    return is_unsent or (isinstance(error, ForklineError) and error.status >= 500)


def _blocks_task(error: Exception) -> bool:
    """Whether a producer must be repeated, because its task would otherwise leave no mark."""
    is_from_proxy = isinstance(error, ForklineError) and "http_status" in error.details
    may_end = isinstance(error, UnauthenticatedError | RunNotFoundError)
    return is_from_proxy or may_end or _is_transient(error)


class _Group(NamedTuple):
    records: list[bytes]
    is_required: bool


class RecordSender:
    """Calls each added function in order, and submits the records that it returns.

    A call or a submission that finds the cluster unavailable is repeated until it succeeds.
    """

    def __init__(self, client: Client, run_id: str) -> None:
        self._client, self._run_id = client, run_id
        self._producers: deque[tuple[Callable[[], list[bytes]], bool]] = deque()
        self._groups: deque[_Group] = deque()  # of each producer, until acknowledged
        self._refused_groups: list[_Group] = []  # the required ones
        self._condition = threading.Condition()
        self._is_running = self._is_unavailable = self._has_logged_refusal = False
        self._last_error = ""  # of an attempt that is repeated
        self._warnings: dict[str, None] = {}  # in the order of their first occurrence

    def add_producer(self, producer: Callable[[], list[bytes]], is_required: bool = False) -> None:
        """Queue `producer`, and return at once.

        With `is_required`, records that the run refuses are sent again with each later batch.
        """
        with self._condition:
            self._producers.append((producer, is_required))
            if not self._is_running:
                self._is_running = True
                threading.Thread(target=self._send_all, name="forkline-live", daemon=True).start()

    def wait_until_sent(self) -> bool:
        """Return whether every record is stored. The wait ends when an attempt times out."""
        self.add_producer(list)  # one more batch, for the refused groups
        with self._condition:
            self._is_unavailable = False
            self._condition.wait_for(lambda: self._is_unavailable or not self._is_running)
            return not (self._is_running or self._warnings)

    def list_warnings(self) -> list[str]:
        """Return the first reasons for which records were dropped, and why others still wait."""
        delay = f"Forkline run {self._run_id} lacks scores: {self._last_error}"
        warnings = list(self._warnings)[:_MAX_LISTED_WARNING_COUNT]
        return [*warnings, delay] if self._is_running else warnings

    def _send_all(self) -> None:
        while True:
            with self._condition:
                if not (self._producers or self._groups):
                    self._is_running = False
                    self._condition.notify_all()
                    return
            try:
                self._produce_groups()
                self._submit_groups()
            except ForklineError as error:  # a transient one
                self._last_error = str(error)
                if not (_is_transient(error) or self._has_logged_refusal):
                    self._has_logged_refusal = True
                    logger.warning("Forkline retries run %s after %s", self._run_id, error)
                with self._condition:
                    self._is_unavailable = True
                    self._condition.notify_all()
                time.sleep(RETRY_INTERVAL_SECONDS)

    def _produce_groups(self) -> None:
        record_count = sum(len(group.records) for group in self._groups)
        while self._producers and record_count < _MAX_BATCH_RECORD_COUNT:
            producer, is_required = self._producers[0]
            if records := self._call_or_warn(producer, _blocks_task):
                self._groups.append(_Group(records, is_required))
                record_count += len(records)
            self._producers.popleft()

    def _submit_groups(self) -> None:
        """Submit all groups. One that the run refuses must not take the others with it."""
        submit = functools.partial(self._client.submit_many, self._run_id)
        while self._refused_groups:
            self._groups.appendleft(self._refused_groups.pop())
        records = [record for group in self._groups for record in group.records]
        if len(self._groups) > 1 and self._call_or_warn(lambda: submit(records)) is not None:
            self._groups.clear()
        while self._groups:
            is_refused = self._call_or_warn(lambda: submit(self._groups[0].records)) is None
            if (group := self._groups.popleft()).is_required and is_refused:
                self._refused_groups.append(group)

    def _call_or_warn(
        self, function: Callable[[], T], is_retried: Callable[[Exception], bool] = _is_transient
    ) -> T | None:
        """Return None after a failure that a repetition would not end."""
        try:
            return function()
        except Exception as error:  # The evaluation must continue whatever fails here.
            if is_retried(error):
                raise
            message = f"Forkline run {self._run_id} lacks scores: {error}"
            if message not in self._warnings:
                self._warnings[message] = None
                logger.warning("%s", message, exc_info=not isinstance(error, ForklineError))
            return None
