"""The requests of one call that are in flight to a run, and the transactions among them."""

import asyncio
import numbers
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeVar

from forkline.client.batches import EMPTY_BATCH, RequestBatch, locate_invalid_record
from forkline.client.record_spool import ByteSpool
from forkline.errors import (
    ForklineError,
    InvalidRecordError,
    InvalidRequestError,
    PartsMissingError,
    RunDeletedError,
    RunSealedError,
    UnavailableError,
)
from forkline.request_validation import require_type
from forkline.schema import StagedPart

T = TypeVar("T")

DEFAULT_CONCURRENCY = 12
# A batch that takes longer halves the window, so a slow uplink or a busy cluster does not push
# batches past their deadline.
TARGET_LATENCY_SECONDS = 1.0
# Parts are lost when their stream is archived. Each late stream lasts twice as long as the last.
MAX_COMMIT_ATTEMPTS = 8


class RunRequests(NamedTuple):
    """The requests that store records in one run."""

    submit_batch: Callable[[RequestBatch], Awaitable[list[str]]]
    stage_part: Callable[[RequestBatch], Awaitable[StagedPart]]
    commit_parts: Callable[[list[str], int], Awaitable[None]]  # takes their IDs and total size


class _Outcome(NamedTuple):
    """What one request has acknowledged."""

    batches: list[tuple[RequestBatch, list[str]]]  # each with the record IDs of its body
    late_record_ids: Sequence[str] = ()


class _Request(NamedTuple):
    batch: RequestBatch
    first_index: int  # the number of records in earlier batches
    task: asyncio.Task[_Outcome]


@dataclass
class _Transaction:
    """The parts of one worker. Their bodies are kept until the commit, which may ask for them."""

    bodies: ByteSpool = field(default_factory=ByteSpool)
    batches: list[RequestBatch] = field(default_factory=list)  # without their bodies
    tasks: list[asyncio.Task[_Outcome]] = field(default_factory=list)
    replies: dict[int, StagedPart] = field(default_factory=dict)  # by index in `batches`


class BatchWindow:
    """Sends up to `concurrency` batches at once and collects their replies in order."""

    def __init__(self, run_id: str, requests: RunRequests, concurrency: int) -> None:
        require_type("concurrency", concurrency, numbers.Real, "a number")
        if concurrency < 1:
            raise InvalidRequestError(f"concurrency must be at least 1, got {concurrency!r}")
        self._run_id = run_id
        self._requests = requests
        self._concurrency = concurrency
        self._window_limit = 1
        self._window: deque[_Request] = deque()
        # By worker ID, until the last part is added. A worker that recurs gets a new transaction.
        self._open_transactions: dict[str, _Transaction] = {}
        self._spools: set[ByteSpool] = set()  # of the transactions whose commits have not ended
        self._added_count = 0
        self._record_ids: list[str] = []  # of the acknowledged prefix of the caller's records
        self._later_record_ids: dict[int, str] = {}  # of the other acknowledged ones, by index
        self._late_record_ids: list[str] = []

    async def add(self, batch: RequestBatch) -> int:
        """Start sending `batch` once the window has room. Return the acknowledged prefix length."""
        while self._window and (
            batch.is_barrier
            or len(self._window) >= self._window_limit
            or self._window[0].task.done()
        ):
            await self._collect_oldest()
        if (worker_id := batch.split_worker_id) is not None:
            self._start_part(worker_id, batch)
        elif batch is not EMPTY_BATCH:
            self._start_request(batch, self._submit_batch(batch))
        await asyncio.sleep(0)
        return len(self._record_ids)

    async def drain(self) -> int:
        """Wait for every batch in flight. Return the acknowledged prefix length."""
        while self._window:
            await self._collect_oldest()
        return len(self._record_ids)

    async def cancel(self) -> None:
        """Abandon the batches in flight, and the unfinished transactions."""
        tasks = self.list_tasks()
        self._window.clear()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._open_transactions.clear()
        while self._spools:
            self._spools.pop().close()

    def list_tasks(self) -> list[asyncio.Task[Any]]:
        """Return the task of each batch in flight."""
        return [request.task for request in self._window]

    def get_record_ids(self) -> list[str]:
        """Return all record IDs in order, or raise `RunSealedError` with all the late ones."""
        if late_record_ids := list(dict.fromkeys(self._late_record_ids)):
            raise RunSealedError(
                f"run {self._run_id!r} is sealed: {len(late_record_ids)} of "
                f"{len(self._record_ids)} records are stored as late records, outside its result",
                record_ids=self._record_ids,
                late_record_ids=late_record_ids,
            )
        return self._record_ids

    def _start_request(self, batch: RequestBatch, send: Coroutine[Any, Any, _Outcome]) -> None:
        self._window.append(_Request(batch, self._added_count, asyncio.create_task(send)))
        self._added_count += len(batch.body_indexes or ()) or batch.record_count or 0

    def _start_part(self, worker_id: str, batch: RequestBatch) -> None:
        transaction = self._open_transactions.pop(worker_id, None) or _Transaction()
        if not batch.is_last_part:
            self._open_transactions[worker_id] = transaction
        self._spools.add(transaction.bodies)
        transaction.bodies.append(batch.body)
        transaction.batches.append(replace(batch, body=b""))
        self._start_request(batch, self._send_part(transaction, len(transaction.tasks), batch))
        transaction.tasks.append(self._window[-1].task)

    async def _submit_batch(self, batch: RequestBatch) -> _Outcome:
        try:
            return _Outcome([(batch, await self._await_timed(self._requests.submit_batch(batch)))])
        except RunSealedError as error:
            # The remaining records are still sent, so that every late record is stored.
            return _Outcome([(batch, error.details["record_ids"])], error.late_record_ids)

    async def _send_part(
        self, transaction: _Transaction, index: int, batch: RequestBatch
    ) -> _Outcome:
        """Stage `batch`. The task of the last part then commits, and acknowledges all parts."""
        transaction.replies[index] = await self._await_timed(self._requests.stage_part(batch))
        if not batch.is_last_part:
            return _Outcome([])
        for task in transaction.tasks[:index]:
            await task
        self._spools.remove(transaction.bodies)
        with closing(transaction.bodies):
            late_record_ids = await self._commit_transaction(transaction)
        parts = enumerate(transaction.batches)
        return _Outcome([(x, transaction.replies[i].record_ids) for i, x in parts], late_record_ids)

    async def _commit_transaction(self, transaction: _Transaction) -> list[str]:
        """Return the IDs of the late records, once all records of `transaction` are stored."""
        for attempt in range(MAX_COMMIT_ATTEMPTS):
            try:
                for index, batch in enumerate(transaction.batches if attempt else ()):
                    part = replace(batch, body=transaction.bodies.read(index))
                    transaction.replies[index] = await self._requests.stage_part(part)
                part_ids = [transaction.replies[i].part_id for i in range(len(transaction.batches))]
                await self._requests.commit_parts(part_ids, transaction.bodies.size)
            except RunSealedError as error:
                return error.late_record_ids
            except PartsMissingError:
                continue
            except ForklineError as error:
                # `PartsMissingError` also answers the repetition of a commit that has succeeded.
                if not attempt or isinstance(error, UnavailableError | RunDeletedError):
                    raise
                raise UnavailableError(
                    f"the outcome of a commit to run {self._run_id!r} is unknown, and its "
                    f"repetition failed: {error}. A retry is safe"
                ) from error
            return []
        raise UnavailableError(
            f"run {self._run_id!r} lost the parts of a transaction before each of "
            f"{MAX_COMMIT_ATTEMPTS} commits. The outcome is unknown; a retry is safe"
        )

    async def _await_timed(self, reply: Awaitable[T]) -> T:
        """Adapt the window's size to the latency of `reply`."""
        started_at = time.monotonic()
        try:
            return await reply
        finally:
            is_within_target = time.monotonic() - started_at < TARGET_LATENCY_SECONDS
            limit = self._window_limit + 1 if is_within_target else self._window_limit // 2
            self._window_limit = min(max(1, limit), self._concurrency)

    async def _collect_oldest(self) -> None:
        batch, first_index, task = self._window.popleft()
        try:
            outcome = await task
        except Exception as error:
            await self.cancel()  # A later `drain` must not replace this error by a later batch's.
            if isinstance(error, InvalidRecordError):
                indexes = batch.input_indexes or range(first_index, sys.maxsize)
                raise locate_invalid_record(error, batch, indexes) from None
            raise
        self._late_record_ids += outcome.late_record_ids
        for part, body_ids in outcome.batches:
            record_ids = part.restore_order(body_ids)
            if part.input_indexes is None:
                self._record_ids += record_ids
            else:
                self._later_record_ids.update(zip(part.input_indexes, record_ids, strict=True))
        while record_id := self._later_record_ids.pop(len(self._record_ids), None):
            self._record_ids.append(record_id)
