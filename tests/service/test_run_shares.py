"""Commits stay within the memory budget, and those of one run leave room for others."""

import asyncio
from unittest.mock import AsyncMock, Mock

from forkline.errors import OverloadedError
from forkline.metadata.model import Stream
from forkline.service import transactions
from forkline.service.submissions import PENDING_BUDGET_FRACTION
from forkline.settings import MIB, NodeSettings
from forkline.storage.batch_sets import iterate_batches
from forkline.storage.segment import Batch, compute_checksum

BUDGET_BYTES = 512 * MIB


class HeldCommits:
    """`Transactions` on a replica whose every batch has `records`. No append ever ends."""

    def __init__(self, records):
        self._data = b"".join(records)
        self._tasks = []  # The event loop has only weak references to them.
        settings = NodeSettings(
            name="a", data_directory="", metadata_urls=(), memory_budget_bytes=BUDGET_BYTES
        )
        context = Mock(settings=settings, transport=Mock(call=self._fetch_batch))
        context.liveness.get_silence_seconds.return_value = 0
        streams = [
            Stream(stream_id=f"{run_id}#0", replicas=("a",), epochs={}, opened_at=0)
            for run_id in ("r1", "r2")
        ]
        submissions = Mock(find_run=AsyncMock(return_value=Mock(streams=streams)))
        submissions.submit_references = lambda *_: asyncio.Event().wait()
        self._transactions = transactions.Transactions(context, submissions, lambda _: records)

    async def _fetch_batch(self, endpoint, request, *_):
        origin, sequence = next(iterate_batches(request.batches))
        return [
            Batch(request.stream_id, origin, sequence, 1, compute_checksum(self._data), self._data)
        ]

    async def start_commit(self, run_id, batch_count):
        """Return whether the commit is accepted."""
        part_id = f"0-{'0' * 16}-0-{batch_count}"
        task = asyncio.create_task(self._transactions.commit_parts(run_id, [part_id]))
        self._tasks.append(task)
        for _ in range(100):
            await asyncio.sleep(0)
        assert not task.done() or isinstance(task.exception(), OverloadedError)
        return not task.done()


def test_batches_that_commits_hold_stay_within_the_memory_budget():
    async def start_commits():
        commits = HeldCommits([bytes(15 * MIB)])
        accepted_count = sum([await commits.start_commit("r1", 4) for _ in range(16)])
        assert 0 < accepted_count * 15 * MIB <= BUDGET_BYTES * PENDING_BUDGET_FRACTION
        assert await commits.start_commit("r2", 1)

    asyncio.run(start_commits())


def test_large_commits_of_one_run_leave_room_for_another_run(monkeypatch):
    async def start_commits():
        commits = HeldCommits([bytes(64)])
        assert [await commits.start_commit("r1", 8) for _ in range(2)] == [True, False]
        assert await commits.start_commit("r2", 1)

    monkeypatch.setattr(transactions, "MAX_TRANSACTION_RECORDS", 8)
    monkeypatch.setattr(transactions, "MAX_REFERENCE_COUNT", 16)
    asyncio.run(start_commits())
