"""Answers the concurrent provisional reads (*polls*) of a run from few record sets."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.pooling.queries.evidence_queries import Query, Rounds, map_queries
from forkline.reduce.coordinator.reductions import store_temporarily
from forkline.reduce.scheduling import POLL_ARRIVAL_TIME, RefusingQueue
from forkline.replication.reducers import Selection
from forkline.rpc.waiting_callers import SharedCallers, require_waiting_caller
from forkline.storage.batch_sets import subtract_batches

T = TypeVar("T")

# A seal follows its `PrepareSeal` within milliseconds, unless it is refused.
PREPARATION_EXPIRY_SECONDS = 10


@dataclass
class _Polls:
    """The polls of one run, or those among them that ask for the same document."""

    queue: RefusingQueue = field(default_factory=lambda: RefusingQueue(1))
    # The selection of each poll that holds or awaits the queue, by the timeout that interrupts it.
    selections: dict[asyncio.Timeout, Selection] = field(default_factory=dict)
    last_selection: Selection | None = None
    callers: SharedCallers = field(default_factory=SharedCallers)


class PollMerger:
    """Computes one poll of a run at a time, on as few different record sets as possible.

    A poll may get the records of a concurrent poll or seal, if those include its own. That
    selection is durable on a majority too, so every later read and the seal contain it. Polls for
    the same document then share one reduce, and the others share what it has cached in its
    `IndexedSet`. However often a run is polled, it takes one position in a queue.
    """

    def __init__(self) -> None:
        self._polls: defaultdict[Hashable, _Polls] = defaultdict(_Polls)
        self.prepared_selections: dict[str, Selection] = {}  # of the seals, by stream ID

    def has_polls_or_seal(self, stream_id: str) -> bool:
        return stream_id in self._polls or stream_id in self.prepared_selections

    async def answer_poll(
        self, key: Hashable, selection: Selection, compute: Callable[[Selection], Awaitable[T]]
    ) -> tuple[T, Selection]:
        """Return `compute` of a superset of `selection`, and that superset.

        `key` names the document. `set_prepared_selection` can cancel a call of `compute`.
        """
        if not (prepared := self._find_prepared_superset(selection)):
            try:
                async with (
                    asyncio.timeout(None) as timeout,
                    self._acquire_slot(key, selection, timeout) as superset,
                ):
                    return await compute(superset), superset
            except TimeoutError:
                if not (prepared := self._find_prepared_superset(selection)):
                    raise
        return await compute(prepared), prepared

    def set_prepared_selection(self, selection: Selection) -> None:
        """Move the run's polls to the `selection` of its seal, as far as that includes theirs.

        A poll on other records would wait for the seal and the gate, and then move the kept sums
        back, while all later polls wait behind it.
        """
        stream_id = selection.stream.stream_id
        store_temporarily(
            self.prepared_selections, stream_id, selection, PREPARATION_EXPIRY_SECONDS
        )
        for timeout, own in self._polls.get(stream_id, _Polls()).selections.items():
            if _includes_selection(selection, own):
                timeout.reschedule(0)

    def stop_when_superseded(self, selection: Selection, rounds: Rounds[T]) -> Rounds[T]:
        """Run `rounds` on `selection` until a seal has more records. Their polls have moved."""

        def require_current(query: Query) -> Query:
            prepared = self._find_prepared_superset(selection)
            if prepared and not _includes_selection(selection, prepared):
                raise UnavailableError(f"the seal of run {selection.run_id!r} has more records")
            return query

        return map_queries(require_current, rounds)

    def _find_prepared_superset(self, selection: Selection) -> Selection | None:
        prepared = self.prepared_selections.get(selection.stream.stream_id)
        return prepared if prepared and _includes_selection(prepared, selection) else None

    @contextlib.asynccontextmanager
    async def _acquire_slot(
        self, key: Hashable, selection: Selection, timeout: asyncio.Timeout
    ) -> AsyncIterator[Selection]:
        """Yield the last selection of the document, or else that of the run, or else the newest."""
        stream_id = selection.stream.stream_id
        with (
            self._join_polls(stream_id, selection, timeout) as run,
            self._join_polls((stream_id, key), selection, timeout) as document,
            document.callers.add_current_caller(),
        ):
            async with contextlib.AsyncExitStack() as stack:
                stack.callback(POLL_ARRIVAL_TIME.reset, POLL_ARRIVAL_TIME.set(time.monotonic()))
                await stack.enter_async_context(document.queue.acquire_slot(may_refuse=False))
                require_waiting_caller()
                stack.enter_context(document.callers.replace_current_caller())
                superset = document.last_selection
                if not (superset and _includes_selection(superset, selection)):
                    await stack.enter_async_context(run.queue.acquire_slot(may_refuse=True))
                    superset = document.last_selection = run.last_selection = next(
                        candidate
                        for candidate in (run.last_selection, *reversed(run.selections.values()))
                        if candidate and _includes_selection(candidate, selection)
                    )
                yield superset

    @contextlib.contextmanager
    def _join_polls(
        self, key: Hashable, selection: Selection, timeout: asyncio.Timeout
    ) -> Iterator[_Polls]:
        polls = self._polls[key]
        polls.selections[timeout] = selection
        try:
            yield polls
        finally:
            del polls.selections[timeout]
            if not polls.selections:
                del self._polls[key]


def _includes_selection(outer: Selection, inner: Selection) -> bool:
    """Return whether both have the same streams, and `outer` has every batch of `inner`."""
    return len(outer.parts) == len(inner.parts) and all(
        replace(a.stream, revision=b.stream.revision) == b.stream
        and not subtract_batches(b.batches, a.batches)
        for a, b in zip(outer.parts, inner.parts, strict=True)
    )
