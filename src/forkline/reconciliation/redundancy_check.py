"""The part of a readiness probe that uses only replies which are newer than the probe.

`CatchUp` lets a replica lag while two peers hold what it lacks, and takes seconds to notice that
one of them has died. So each probe asks the peers. If all answer and have caught up, every
acknowledged record is still on a majority, and nothing is compared. Otherwise the replica compares
the streams that it shares with the others, and must obtain whatever only one peer holds.
"""

import asyncio
import itertools
from collections.abc import Callable, Collection

from forkline.errors import UnavailableError
from forkline.reconciliation.catch_up import (
    INSPECTION_PAGE_SIZE,
    INSPECTION_TIMEOUT_SECONDS,
    CatchUp,
    MissingCopy,
    build_report_requests,
)
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    CheckRedundancy,
    CopyReport,
    CopyState,
    ReportCopies,
)
from forkline.rpc.transport import Endpoint
from forkline.storage.batch_sets import unite_batches
from forkline.utils.concurrency import Coalescer

# For one silent peer, and for a poll of the metadata store. The check then continues without it.
MAX_WAIT_SECONDS = 0.2
MAX_CHECK_SECONDS = 0.8  # Kubernetes' default timeout of a probe is 1 s
RECHECK_INTERVAL_SECONDS = 0.04


class RedundancyCheck:
    """Concurrent probes share one check that starts after all of them.

    Args:
        start_poll: Starts `poller.poll_notifications` unless it is running.
    """

    def __init__(
        self,
        replica: Replica,
        catch_up: CatchUp,
        repairer: Repairer,
        poller: MetadataPoller,
        start_poll: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._context = replica.context
        self._catch_up = catch_up
        self._repairer = repairer
        self._poller = poller
        self._start_poll = start_poll
        self._loop = asyncio.get_running_loop()
        self._checks = Coalescer(self._run_check, max_concurrency=4)

    async def check_redundancy(self, request: CheckRedundancy) -> None:
        await self._checks.get(None)

    async def _run_check(self, _: None) -> None:
        started_at = self._loop.time()
        peers = self._catch_up.list_peers(self._context.directory.nodes)
        reports = await self._collect_reports(peers)
        failed_names = set(peers).difference(
            name for name, r in reports.items() if r.is_caught_up and not r.is_recovering
        )
        if not (failed_names and reports):  # Without any peer, no node is left to be stopped.
            return

        def may_have_one_holder(replicas: Collection[str]) -> bool:
            return len(failed_names.intersection(replicas)) >= max(len(replicas) // 2, 1)

        await self._poll_store(started_at)
        shared_names = filter(self._repairer.has_shared_streams, reports)
        listings = await asyncio.gather(*map(self._repairer.find_uncompared_streams, shared_names))
        copies = {
            stream.stream_id: MissingCopy(stream.replicas, "open", None, is_required=False)
            for stream in itertools.chain(*listings)
        } | self._catch_up.list_missing_copies()
        items = (item for item in copies.items() if may_have_one_holder(item[1].replicas))
        while page := dict(itertools.islice(items, INSPECTION_PAGE_SIZE)):
            states = await self._fetch_copy_states(page, reports)
            await self._obtain_last_copies(page, states, started_at + MAX_CHECK_SECONDS)

    async def _collect_reports(self, peers: list[str]) -> dict[str, CopyReport]:
        """Return the replies by node. Only the last peer to answer gets the shorter timeout."""
        transport, liveness = self._context.transport, self._context.liveness
        unreachable, request = liveness.list_unreachable(peers), ReportCopies({})
        calls = {
            name: transport.call(Endpoint(name), request, CopyReport, INSPECTION_TIMEOUT_SECONDS)
            for name in peers
        }
        if pending := {call for name, call in calls.items() if name not in unreachable}:
            _, pending = await asyncio.wait(pending, timeout=MAX_WAIT_SECONDS)
        while len(pending) > (not unreachable and all(map(_may_succeed, calls.values()))):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        reports = {
            n: call.result() for n, call in calls.items() if call.done() and _may_succeed(call)
        }
        for name in peers:
            if name not in reports:
                liveness.probe_endpoint(Endpoint(name))
        return reports

    async def _poll_store(self, started_at: float) -> None:
        """Learn of every stream that existed at `started_at`, unless the store is down."""
        deadline = self._loop.time() + MAX_WAIT_SECONDS
        while self._poller.polled_at < started_at and self._loop.time() < deadline:
            self._start_poll()
            await asyncio.sleep(RECHECK_INTERVAL_SECONDS)
        if self._poller.polled_at < started_at and self._catch_up.is_poll_lagging:
            raise UnavailableError("another node has failed, and this one cannot read the metadata")

    async def _fetch_copy_states(
        self, page: dict[str, MissingCopy], names: Collection[str]
    ) -> dict[str, list[CopyState]]:
        """Return what the nodes `names` hold, by stream ID. Raises if one of them fails."""
        calls = [
            self._context.transport.call(
                Endpoint(name), request, CopyReport, INSPECTION_TIMEOUT_SECONDS
            )
            for name, request in build_report_requests(page).items()
            if name in names
        ]
        reports = await asyncio.gather(*calls)
        return {key: [r.copies[key] for r in reports if key in r.copies] for key in page}

    async def _obtain_last_copies(
        self, page: dict[str, MissingCopy], states: dict[str, list[CopyState]], deadline: float
    ) -> None:
        """Wait until the disk lacks nothing of `page` that exactly one of `states` holds."""
        for stream_id, copy in page.items():
            if copy.state == "open":
                copy.batches = unite_batches(state.batches for state in states[stream_id])
        for attempt in itertools.count():
            page = {
                stream_id: copy
                for stream_id, copy in page.items()
                if not self._catch_up.has_records(stream_id, copy)
                and self._catch_up.count_holders(stream_id, copy, states[stream_id]) == 1
            }
            if not page:
                return
            if self._loop.time() >= deadline:
                raise UnavailableError(
                    f"the node lacks records of {len(page)} streams that only one other node holds",
                    is_catching_up=True,
                )
            for stream_id, copy in page.items() if attempt == 1 else ():  # most were in flight
                self._repairer.start_pull(stream_id, copy.batches or {})
            await asyncio.sleep(RECHECK_INTERVAL_SECONDS)


def _may_succeed(call: asyncio.Future[CopyReport]) -> bool:
    return not (call.done() and call.exception())
