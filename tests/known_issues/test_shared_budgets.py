"""Commits and downloads exceed the memory budget, or take the share of other runs."""

import asyncio
import json
import select
import threading
from unittest.mock import AsyncMock, Mock

from forkline.errors import OverloadedError
from forkline.metadata.model import Stream
from forkline.records.slow_calls import SlowCall
from forkline.server.handlers import MAX_CONCURRENT_EXPORTS
from forkline.service import transactions
from forkline.settings import MIB, NodeSettings
from forkline.storage.segment import Batch, compute_checksum
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.server.conftest import _load_kernels
from tests.server.harness import TIMEOUT_SECONDS, encode_get, run_server

__all__ = ["_load_kernels"]

BUDGET_BYTES = 512 * MIB


class HeldCommits:
    """`Transactions` on a replica whose every batch has `records`. No append ever ends."""

    def __init__(self, records):
        self.fetched_bytes, self._data = 0, b"".join(records)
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
        self.fetched_bytes += len(self._data)
        return [Batch(request.stream_id, b"", 0, 1, compute_checksum(self._data), self._data)]

    async def start_commit(self, run_id, batch_count):
        """Return whether the commit is accepted."""
        part_id = f"0-{'0' * 16}-0-{batch_count}"
        task = asyncio.create_task(self._transactions.commit_parts(run_id, [part_id]))
        self._tasks.append(task)
        for _ in range(100):
            await asyncio.sleep(0)
        assert not task.done() or isinstance(task.exception(), OverloadedError)
        return not task.done()


@xfail_with_trigger("commits are limited in number and in records, but not in bytes")
def test_batches_that_commits_hold_stay_within_the_memory_budget(has_trigger):
    async def count_held_bytes():
        commits = HeldCommits([bytes(15 * MIB if has_trigger else MIB)])
        for _ in range(16):
            await commits.start_commit("r1", 4)
        return commits.fetched_bytes

    held_bytes = asyncio.run(count_held_bytes())
    assert_correct(0 < held_bytes <= BUDGET_BYTES, held_bytes)


@xfail_with_trigger("all runs share one limit on the records of running commits")
def test_large_commits_of_one_run_leave_room_for_another_run(monkeypatch, has_trigger):
    async def commit_beside_other_run():
        commits = HeldCommits([bytes(64)])
        for _ in range(2 if has_trigger else 1):
            await commits.start_commit("r1", 8)
        return await commits.start_commit("r2", 1)

    monkeypatch.setattr(transactions, "MAX_TRANSACTION_RECORDS", 8)
    monkeypatch.setattr(transactions, "MAX_REFERENCE_COUNT", 16)
    assert_correct(asyncio.run(commit_beside_other_run()), "the other run's commit gets 429")


@xfail_with_trigger("a download takes no slot of the exports, and no budget counts its chunks")
def test_unread_downloads_are_limited(has_trigger):
    async def iterate_chunks(*_):
        while True:
            yield b'{"a":1}\n' * 2**16

    with run_server(max_buffered_bytes=8 * MIB) as server:
        services, statuses = server.services, set()
        services.export_chunks, services.export_records = [], iterate_chunks
        services.open_archive = AsyncMock(side_effect=iterate_chunks)
        for _ in range(2 * MAX_CONCURRENT_EXPORTS + 8):
            client = server.connect()
            client.send(encode_get(b"/v1/runs/r1/" + (b"archive" if has_trigger else b"records")))
            statuses.add(int(client.socket.recv(12).split()[1]))
    assert 200 in statuses
    assert_correct(429 in statuses, statuses)


@xfail_with_trigger("the bodies of commits wait at one lock, before any limit of their run")
def test_bodies_of_one_runs_commits_are_limited_to_its_share(monkeypatch, has_trigger):
    """While one body is being decoded, others of its run must be refused, and not all queued."""
    may_continue = threading.Event()

    monkeypatch.setattr(SlowCall, "run_in_subprocess", lambda _: may_continue.wait())
    body = json.dumps({"part_ids": [""] * (10_000 if has_trigger else 1)}).encode()
    head = encode_get(b"/v1/runs/r1/commit", b"Content-Length: %d\r\n" % len(body), b"POST")
    with run_server(max_buffered_bytes=4 * MIB) as server:
        clients = [server.connect() for _ in range(80)]
        try:
            for client in clients:
                client.send(head + body)
            sockets = [client.socket for client in clients]
            answered, _, _ = select.select(sockets, [], [], 2 if has_trigger else TIMEOUT_SECONDS)
        finally:
            may_continue.set()
        for client in clients:
            client.read_response()
    assert_correct(answered, "all 80 bodies hold their buffers, which are 3/4 of the budget")
