"""Enforcing `max_open_runs` without listing the runs at each creation."""

import asyncio
import itertools
import math

from forkline.errors import LimitExceededError
from forkline.rpc.node_context import NodeContext
from forkline.utils.concurrency import Coalescer

COUNT_INTERVAL_SECONDS = 1.0
COMMIT_SECONDS = 1.0  # an admitted run counts for this long even if the store lacks it
# While the cluster is at its limit, creations wait so that listings take this share of the time.
MAX_LISTING_SHARE = 0.1
MIN_LISTING_DELAY_SECONDS = 0.1  # a shorter delay is dropped
MAX_LISTING_DELAY_SECONDS = 2.0


class OpenRunLimit:
    """Keeps an upper bound of the open runs, and lists them only when that reaches the limit.

    Only a listing that began after a request refuses it.
    Runs that another replica has admitted since the last count can exceed the limit.
    """

    def __init__(self, context: NodeContext) -> None:
        self._registry = context.registry
        self._limit = context.settings.max_open_runs
        self._loop = asyncio.get_running_loop()
        self._open_count = 0
        self._admitted_at: dict[str, float] = {}  # by run ID, ascending
        self._counted_at = self._listed_until = -math.inf
        self._counts = Coalescer(self._count_open_runs)

    async def admit_run(self, run_id: str) -> None:
        is_full = False
        if self._loop.time() > self._counted_at + COUNT_INTERVAL_SECONDS:
            is_full = await self._counts.get(None)
        while self._open_count >= self._limit and not (is_full or run_id in self._admitted_at):
            is_full = await self._counts.get(None)
        if run_id in self._admitted_at:
            return
        if self._open_count >= self._limit:
            raise LimitExceededError(
                f"the cluster has {self._open_count} open runs, and max_open_runs is "
                f"{self._limit}; seal or delete some"
            )
        self._open_count += 1
        self._admitted_at[run_id] = self._loop.time()

    async def _count_open_runs(self, _: None) -> bool:
        """Update the bound. Return whether a listing has shown the limit reached at its start."""
        started_at, admitted_at = self._loop.time(), self._admitted_at
        cutoff = started_at - COMMIT_SECONDS
        for run_id in list(itertools.takewhile(lambda i: admitted_at[i] < cutoff, admitted_at)):
            del admitted_at[run_id]
        count = await self._registry.count_active_runs() + len(admitted_at)
        if is_full := count >= self._limit:
            await asyncio.sleep(max(self._listed_until - self._loop.time(), 0))
            started_at = self._loop.time()
            earlier_ids = list(admitted_at)
            listed, revision = await self._registry.list_active_runs()
            runs = listed + await self._registry.find_runs(earlier_ids)
            states = dict.fromkeys(admitted_at, "open") | {run.run_id: run.state for run in runs}
            open_ids = {key for key, state in states.items() if state in ("open", "sealing")}
            count = len(open_ids)
            # A later run may have succeeded one that an earlier page showed as open.
            earlier_ids += (
                run.run_id
                for run in listed
                if min((run.revision, *run.earlier_revisions)) <= revision
            )
            is_full = len(open_ids.intersection(earlier_ids)) >= self._limit
            delay_seconds = (self._loop.time() - started_at) / MAX_LISTING_SHARE
            delay_seconds = min(
                delay_seconds - MIN_LISTING_DELAY_SECONDS, MAX_LISTING_DELAY_SECONDS
            )
            self._listed_until = self._loop.time() + delay_seconds
        self._open_count, self._counted_at = count, max(started_at, self._listed_until)
        return is_full
