"""Keeps a seal from taking a part of one call's records of a worker for all of them.

A run with expected workers counts a worker from its first stored record. For such a run, a worker's
records are therefore sent in one request, or else between two marks that refuse the seal.
"""

import asyncio
import itertools
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Literal

from forkline.client.batches import (
    BatchWindow,
    RecordLike,
    RequestBatch,
    fits_one_request,
    get_worker_id,
    join_batches,
    read_worker_id,
)
from forkline.client.worker_spool import WorkerSpool
from forkline.errors import (
    InvalidRecordError,
    LimitExceededError,
    OverloadedError,
    UnavailableError,
)
from forkline.schema import Acknowledgement, SubmissionMarks

MAX_SPOOL_MEMORY_BYTES = 2**26
# grouped: each worker's records are consecutive. scattered: they are not, and all are in memory.
RecordOrder = Literal["grouped", "scattered", "unknown"]
_NO_RECORDS = RequestBatch(b"[]", 0)


def find_record_order(records: Iterable[RecordLike]) -> RecordOrder:
    """Return what is known of the order of `records` without consuming them."""
    if not isinstance(records, list | tuple):
        return "unknown"
    worker_ids = [worker_id for worker_id, _ in itertools.groupby(map(get_worker_id, records))]
    return "grouped" if len(worker_ids) == len(set(worker_ids)) else "scattered"


class WorkerWindow(BatchWindow):
    """The batches of one call. Pass each batch of `arrange_batches` to `add`."""

    def __init__(
        self,
        run_id: str,
        send: Callable[[RequestBatch, int], Awaitable[list[str]]],
        concurrency: int,
        submit_nothing: Callable[[], Awaitable[Acknowledgement]],
        add_marks: Callable[[SubmissionMarks], Awaitable[None]],
    ) -> None:
        super().__init__(run_id, send, concurrency)
        self._submit_nothing = submit_nothing
        self._add_marks = add_marks
        self._run_summary: Acknowledgement | None = None  # until the call needs it
        self._spool: WorkerSpool | None = None
        self._unsent_batches: list[RequestBatch] = []
        self._split_worker_ids: set[str] = set()  # marked as started, by this call

    def arrange_batches(
        self, batches: Iterable[RequestBatch], order: RecordOrder
    ) -> Iterator[RequestBatch]:
        """Yield the records of `batches`, grouped by worker if the run needs that.

        Only `auto_seal` delays records of an unknown order, whose source may be slow.
        """
        remaining = iter(batches)
        if (first := next(remaining, None)) is None:
            return
        remaining = itertools.chain([first], remaining)
        if first.has_successor and order != "grouped":
            yield _NO_RECORDS
            summary = self._run_summary
            assert summary is not None
            if order == "scattered" and summary.has_expected_workers:
                remaining = self._group_by_worker(remaining, max_memory_bytes=0)
            elif summary.auto_seal:
                remaining = self._group_by_worker(remaining, MAX_SPOOL_MEMORY_BYTES)
        yield from remaining

    async def add(self, batch: RequestBatch) -> int:
        if self._run_summary is None and (batch is _NO_RECORDS or batch.continued_worker_id):
            self._run_summary = await self._submit_nothing()
        if batch is _NO_RECORDS:
            await asyncio.sleep(0)
        elif self._run_summary and self._run_summary.has_expected_workers:
            await self._add_counted(batch, self._run_summary.started_workers)
        else:
            await super().add(batch)
        return self._count_acknowledged()

    def get_record_ids(self) -> list[str]:
        if self._spool is not None:
            self._record_ids, self._spool = self._spool.restore_order(self._record_ids), None
        return super().get_record_ids()

    def _group_by_worker(
        self, batches: Iterator[RequestBatch], max_memory_bytes: int
    ) -> Iterator[RequestBatch]:
        """`max_memory_bytes` of 0 is no limit."""
        with tempfile.SpooledTemporaryFile(max_memory_bytes) as file:
            self._spool = spool = WorkerSpool(file)
            for batch in batches:
                for encoded in batch.list_records():
                    worker_id = read_worker_id(encoded, is_json=batch.is_json)
                    spool.add_record(encoded, worker_id, is_json=batch.is_json)
                yield _NO_RECORDS  # lets the caller's event loop run
            yield from spool.build_batches()

    async def _add_counted(self, batch: RequestBatch, earlier_ids: Iterable[str]) -> None:
        """`earlier_ids` are the workers that another call has started, and may have abandoned."""
        self._unsent_batches.append(batch)
        may_join = not self._split_worker_ids and fits_one_request(self._unsent_batches)
        if may_join and batch.continued_worker_id:
            await asyncio.sleep(0)
            return
        unsent, self._unsent_batches = self._unsent_batches, []
        worker_ids = {item.continued_worker_id for item in unsent if item.continued_worker_id}
        if may_join and worker_ids and await self._try_one_request(unsent):
            await self._finish_workers(worker_ids.intersection(earlier_ids))
            return
        if new_ids := worker_ids - self._split_worker_ids:
            await self.drain()  # An earlier batch's error must not leave a mark behind.
            await self._add_marks(SubmissionMarks(started_workers=tuple(new_ids)))
            self._split_worker_ids |= new_ids
        for item in unsent:
            await super().add(item)
        if not batch.continued_worker_id:
            await self._finish_workers(self._split_worker_ids)
            self._split_worker_ids.clear()

    async def _try_one_request(self, batches: list[RequestBatch]) -> bool:
        """Return False after a failure that smaller requests may avoid."""
        await self.drain()
        try:
            await super().add(join_batches(batches))
            await self.drain()
        except (UnavailableError, OverloadedError):
            return False
        except LimitExceededError as error:
            if "http_status" in error.details or error.details.get("field") == "body":
                return False
            raise
        return True

    async def _finish_workers(self, worker_ids: set[str]) -> None:
        if worker_ids:
            await self.drain()
            await self._add_marks(SubmissionMarks(finished_workers=tuple(worker_ids)))

    def _count_acknowledged(self) -> int:
        """A caller may resume after this many of its records, so none of them may be unsent."""
        count = super()._count_acknowledged()
        return count if self._spool is None else self._spool.count_leading_records(count)

    async def _collect_oldest(self) -> None:
        try:
            await super()._collect_oldest()
        except InvalidRecordError as error:
            raise (error if self._spool is None else self._spool.restore_index(error)) from None
