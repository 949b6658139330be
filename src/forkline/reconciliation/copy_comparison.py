"""The evidence that a replica lacks no records of which only one peer has a copy."""

import asyncio
import itertools
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from forkline.archives.archive_placement import get_membership
from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Names
from forkline.metadata.model import Stream
from forkline.reconciliation.catch_up import (
    INSPECTION_PAGE_SIZE,
    INSPECTION_TIMEOUT_SECONDS,
    CatchUp,
    MissingCopy,
    build_report_requests,
)
from forkline.reconciliation.redundancy_messages import ListRecentStreams, RecentStreams
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import CopyReport, CopyState
from forkline.rpc.transport import Endpoint
from forkline.storage.batch_sets import unite_batches

RECHECK_INTERVAL_SECONDS = 0.04


class PeerStates(NamedTuple):
    """The other nodes by name, as one probe has found them."""

    answering: Collection[str]
    # Those that do not answer, except for any that may not have started yet after a cold start.
    silent: set[str]
    lost: set[str]  # removed or recovering, so they may lack batches that they have confirmed
    failed: set[str]  # all that have not reported a disk that has caught up, and the removed ones


class CopyComparison:
    """Compares the replica's disk with its peers', using only replies that follow the probe.

    An acknowledged batch is on a majority of its stream. If this replica lacks it and none of the
    others has failed, two of them therefore hold it, and the open stream needs no comparison. No
    such argument applies to an archive, whose replicas change, so its holders must report it.

    Args:
        start_poll: Starts a poll of the metadata store unless one is running.
    """

    def __init__(
        self,
        replica: Replica,
        catch_up: CatchUp,
        repairer: Repairer,
        start_poll: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._transport = replica.context.transport
        self._catch_up = catch_up
        self._repairer = repairer
        self._start_poll = start_poll
        self._loop = asyncio.get_running_loop()

    async def require_two_holders(
        self, peers: PeerStates, groups: Iterable[Names], has_polled: bool, deadline: float
    ) -> None:
        """Raise `UnavailableError` unless wiping any one peer would lose no stream of this node.

        Args:
            groups: The replicas of this node's unarchived streams.
            has_polled: Whether the replica has read the metadata store since the probe began.
            deadline: The event loop time until which it waits for missing batches.
        """
        recent = [] if has_polled else await self._fetch_recent_streams(peers)
        logged_groups = [stream.replicas for stream in recent if stream.state != "archived"]
        for names in itertools.chain(groups, logged_groups):
            unknown_count = len(peers.silent.union(peers.lost).intersection(names))
            if unknown_count > len(names) // 2 and not peers.silent.isdisjoint(names):
                raise _build_silence_error()
        open_streams = [stream for stream in recent if not stream.is_final]
        if peers.failed:
            shared_names = filter(self._repairer.has_shared_streams, peers.answering)
            calls = map(self._repairer.find_uncompared_streams, shared_names)
            open_streams += itertools.chain(*await asyncio.gather(*calls))
        copies = {
            stream.stream_id: MissingCopy(stream.replicas, "open", None, is_required=False)
            for stream in open_streams
            if len(peers.failed.intersection(stream.replicas)) >= max(len(stream.replicas) // 2, 1)
        } | self._catch_up.list_missing_copies(peers.failed)
        for stream in recent:
            known = copies.get(stream.stream_id)
            if stream.is_final and not (known and known.state == stream.state):
                copies[stream.stream_id] = self._catch_up.build_missing_copy(stream)
        items = iter(copies.items())
        recent_ids = {stream.stream_id for stream in recent}
        needs_flush = bool(peers.failed)
        while page := dict(itertools.islice(items, INSPECTION_PAGE_SIZE)):
            states = await self._inspect_page(page, peers)
            needs_flush |= any(s.mismatched_batches for s in itertools.chain(*states.values()))
            await self._obtain_last_copies(page, states, recent_ids, deadline)
        if needs_flush:
            await self._require_durable_log()

    async def _require_durable_log(self) -> None:
        """The store lists a batch before it is written, and until then it is no second copy."""
        try:
            await asyncio.wait_for(self._replica.store.log.flush(), INSPECTION_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                "the node has yet to write records that only one other node may hold",
                is_catching_up=True,
            ) from None

    async def _fetch_recent_streams(self, peers: PeerStates) -> list[Stream]:
        """Return this node's streams that have changed since its last poll, as peers know them.

        A majority of a stream stores its run's value before it accepts a batch.
        """
        replica = self._replica
        request = ListRecentStreams(replica.name, replica.streams.applied_revision)
        calls = [
            self._transport.call(Endpoint(name), request, RecentStreams, INSPECTION_TIMEOUT_SECONDS)
            for name in peers.answering
        ]
        listings = dict(zip(peers.answering, await asyncio.gather(*calls), strict=True))
        failed_names = peers.silent | peers.lost.intersection(peers.answering)
        unknown_names = failed_names | {n for n, item in listings.items() if not item.is_complete}
        majority = get_membership(replica.context).replication_factor // 2 + 1
        if failed_names and len(unknown_names) >= majority:
            raise UnavailableError("other nodes have failed, and this one cannot read the metadata")
        streams = (stream for listing in listings.values() for stream in listing.streams)
        newest = {s.stream_id: s for s in sorted(streams, key=lambda stream: stream.revision)}
        return list(newest.values())

    async def _inspect_page(
        self, page: dict[str, MissingCopy], peers: PeerStates
    ) -> dict[str, list[CopyState]]:
        """Return what the answering peers hold, by stream ID. Raises if one of them fails."""
        calls = {
            name: self._transport.call(
                Endpoint(name), request, CopyReport, INSPECTION_TIMEOUT_SECONDS
            )
            for name, request in build_report_requests(page).items()
            if name in peers.answering
        }
        reports = dict(zip(calls, await asyncio.gather(*calls.values()), strict=True))
        states = {}
        for stream_id, copy in page.items():
            found = {n: r.copies[stream_id] for n, r in reports.items() if stream_id in r.copies}
            states[stream_id] = list(found.values())
            self._catch_up.record_holders(stream_id, copy, found)
            if copy.state == "open":
                copy.batches = unite_batches(state.batches for state in found.values())
                # A peer drops its batches once the stream is archived, as it may be by now.
                if any(state.has_archive and not state.batches for state in found.values()):
                    copy.state, copy.batches = "archived", None
            elif (
                peers.silent.intersection(copy.replicas).difference(copy.lacking_names)
                and not self._catch_up.has_records(stream_id, copy)
                and not self._has_holder(stream_id, copy, states[stream_id])
            ):
                raise _build_silence_error()
        return states

    def _has_holder(self, stream_id: str, copy: MissingCopy, states: list[CopyState]) -> bool:
        """The batches of an archived stream may be only a part of it."""
        if copy.state == "archived":
            return any(state.has_archive for state in states)
        return self._catch_up.count_holders(stream_id, copy, states) > 0

    async def _obtain_last_copies(
        self,
        page: dict[str, MissingCopy],
        states: dict[str, list[CopyState]],
        recent_ids: set[str],
        deadline: float,
    ) -> None:
        """Wait until the disk lacks nothing of `page` that exactly one of `states` holds.

        A stream also stops counting once a poll shows it as deleted or uploaded. No poll has shown
        the streams of `recent_ids`.
        """
        for attempt in itertools.count():
            page = {
                stream_id: copy
                for stream_id, copy in page.items()
                if not self._catch_up.has_records(stream_id, copy)
                and self._catch_up.count_holders(stream_id, copy, states[stream_id]) == 1
                and (stream_id in recent_ids or self._catch_up.is_tracked(stream_id))
            }
            if not page:
                return
            if self._loop.time() >= deadline:
                raise UnavailableError(
                    f"the node lacks records of {len(page)} streams that only one other node holds",
                    is_catching_up=True,
                )
            if attempt == 1:  # most batches were in flight
                self._start_poll()
                for stream_id, copy in page.items():
                    self._repairer.start_pull(stream_id, copy.batches or {})
            await asyncio.sleep(RECHECK_INTERVAL_SECONDS)


def _build_silence_error() -> UnavailableError:
    return UnavailableError(
        "the node may lack records that only a node holds which does not answer",
        is_catching_up=True,
    )
