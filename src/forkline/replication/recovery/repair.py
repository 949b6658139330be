"""Recovery after a restart, and background repair of the batches that a replica missed."""

import asyncio
import functools
import logging

from msgspec.structs import replace

from forkline.metadata.model import Run, Stream
from forkline.replication.blockers import describe_blocker, group_blockers
from forkline.replication.lost_streams import get_acceptance_epoch
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    Blocker,
    ListChangedStreams,
    ListStreams,
    StreamChanges,
    StreamListing,
    StreamListings,
)
from forkline.rpc.transport import Endpoint, call_replicas
from forkline.storage.batch_sets import BatchSet, unite_batches
from forkline.utils.concurrency import Jobs

LISTING_TIMEOUT_SECONDS = 2.0
MAX_CHANGES_WAIT_SECONDS = 0.02
MAX_CONCURRENT_PULLS = 4

logger = logging.getLogger(__name__)


def find_blocker(
    stream: Stream, items: dict[str, StreamListing], peers: set[str], lost_nodes: dict[str, bool]
) -> Blocker | None:
    """Return None if the peers' `items` contain every batch that a quorum with this node confirmed.

    Such a quorum has majority - 1 other members, so R - majority + 1 caught-up peers include one.
    So do all `peers` together, even if they all restarted, unless a majority is damaged.
    `peers` omits removed nodes. `lost_nodes` holds those, and this node if it is damaged, each with
    whether an operator has accepted that loss.

    A disk counts as damaged until it has recovered, even if its loss is accepted. Otherwise the
    acceptance would also cover the loss of the remaining copies, which would look like a minority.
    """
    if sum(item.is_caught_up for item in items.values()) > len(stream.replicas) - stream.majority:
        return None
    is_accepted_by_node = {name: lost_nodes[name] for name in lost_nodes.keys() - items.keys()} | {
        peer: item.has_accepted_damage
        for peer, item in items.items()
        if item.is_damaged or item.has_accepted_damage
    }
    if len(is_accepted_by_node) >= stream.majority and not all(is_accepted_by_node.values()):
        return Blocker(damaged_nodes=tuple(sorted(is_accepted_by_node)))
    awaited_nodes = peers - items.keys()
    return Blocker(awaited_nodes=tuple(sorted(awaited_nodes))) if awaited_nodes else None


class Repairer:
    """Compares a stream until it is recovered, and afterwards only when a peer's copy has grown."""

    def __init__(self, replica: Replica, jobs: Jobs[str]) -> None:
        self._replica = replica
        self._jobs = jobs
        self._pull_slots = asyncio.Semaphore(MAX_CONCURRENT_PULLS)
        self._previously_missing: dict[str, BatchSet] = {}
        self._streams: dict[str, Stream] = {}  # this node's open and fenced ones
        self._recovering_ids: dict[str, None] = {}  # includes all that are not caught up
        # By peer: the streams of which it may have further batches, and its version as of those.
        self._unlisted_ids: dict[str, dict[str, None]] = {}
        self._peer_versions: dict[str, int] = {}
        # By stream ID: batches that this node has missed. None: not compared since the start.
        self._missed_batches: dict[str, BatchSet | None] = {}

    def track_run(self, run: Run) -> None:
        name = self._replica.name
        for stream in run.streams:
            stream_id = stream.stream_id
            if stream.is_final or run.is_deleted or name not in stream.replicas:
                if self._streams.pop(stream_id, None):
                    self._recovering_ids.pop(stream_id, None)
                    self._missed_batches.pop(stream_id, None)
                    for stream_ids in self._unlisted_ids.values():
                        stream_ids.pop(stream_id, None)
                continue
            if stream_id not in self._streams:
                self._recovering_ids[stream_id] = None
                if stream.epochs[name] < self._replica.epoch:
                    self._missed_batches[stream_id] = None
                for peer in stream.replicas:
                    if peer != name:
                        self._unlisted_ids.setdefault(peer, {})[stream_id] = None
            self._streams[stream_id] = stream

    def list_recovering_streams(self) -> list[Stream]:
        streams = map(self._streams.__getitem__, self._recovering_ids)
        recovering = [s for s in streams if not self._replica.streams.is_caught_up(s)]
        self._recovering_ids = dict.fromkeys(stream.stream_id for stream in recovering)
        return recovering

    def list_streams(self) -> list[Stream]:
        """Return this node's open and fenced streams."""
        return list(self._streams.values())

    def list_missed_batches(self) -> list[tuple[Stream, BatchSet | None]]:
        """Return the batches that peers have and this node has missed. None: not yet compared."""
        find_missing = self._replica.store.find_missing
        self._missed_batches = {
            stream_id: batches
            for stream_id, batches in self._missed_batches.items()
            if self._list_peers(self._streams[stream_id])
            and (batches is None or find_missing(stream_id, batches))
        }
        return [(self._streams[key], batches) for key, batches in self._missed_batches.items()]

    def has_shared_streams(self, peer: str) -> bool:
        """Whether `peer` is or was a replica of one of this process's open streams."""
        return peer in self._unlisted_ids

    def has_stream(self, stream_id: str) -> bool:
        """Whether `list_streams` has that stream."""
        return stream_id in self._streams

    def has_listed_peer(self, peer: str) -> bool:
        """Whether `peer` has ever sent this process its changed streams."""
        return peer in self._peer_versions

    def start_pull(self, stream_id: str, batches: BatchSet) -> None:
        """Pull `batches` now and not at the next repair, if their stream is open or fenced."""
        if stream := self._streams.get(stream_id):
            self._jobs.start(stream_id, functools.partial(self._pull_missing, stream, batches, {}))

    async def find_uncompared_streams(self, peer: str) -> list[Stream]:
        """Return the open and fenced streams of which `peer` may have further batches by now."""
        stream_ids = self._unlisted_ids.get(peer, {}).copy()
        request = ListChangedStreams(self._peer_versions.get(peer, 0))
        changes = await self._replica.context.transport.call(
            Endpoint(peer), request, StreamChanges, LISTING_TIMEOUT_SECONDS
        )
        stream_ids |= dict.fromkeys(changes.stream_ids)
        return list(filter(None, map(self._streams.get, stream_ids)))

    async def repair_changes(self) -> bool:
        """List the peers once, and start pulling what this node lacks. Return whether any answered.

        A batch that this node has missed counts as lagging after two such calls.
        """
        changes = asyncio.ensure_future(self._find_changes())
        if self.list_recovering_streams():  # a recovery does not wait for a silent peer twice
            await asyncio.wait([changes], timeout=MAX_CHANGES_WAIT_SECONDS)
        else:
            await changes
        changed_streams = changes.result() if changes.done() else None
        streams = [*self.list_recovering_streams(), *(changed_streams or ())]
        await self._repair_streams(list({s.stream_id: s for s in streams}.values()))
        return changed_streams is not None

    async def _find_changes(self) -> list[Stream] | None:
        """Return None if the node has peers to ask, and none answers."""
        replica = self._replica
        for name in replica.context.directory.list_removed_names():
            self._unlisted_ids.pop(name, None)
        requests = {
            peer: ListChangedStreams(self._peer_versions.get(peer, 0))
            for peer in self._unlisted_ids
            if self._streams
        }
        transport = replica.context.transport
        replies = await call_replicas(transport, requests, StreamChanges, LISTING_TIMEOUT_SECONDS)
        if requests and not replies:
            return None
        stream_ids: dict[str, None] = {}
        for peer, changes in replies.items():
            self._peer_versions[peer] = changes.version
            unlisted_ids = self._unlisted_ids.setdefault(peer, {})
            unlisted_ids |= dict.fromkeys(filter(self._streams.__contains__, changes.stream_ids))
            stream_ids |= unlisted_ids
        return [self._streams[stream_id] for stream_id in stream_ids]

    async def _repair_streams(self, streams: list[Stream]) -> None:
        streams = [stream for stream in streams if stream.stream_id not in self._jobs]
        listings = await self._list_peer_streams(streams)
        previously_missing, self._previously_missing = self._previously_missing, {}
        blockers: dict[str, Blocker] = {}
        for stream in streams:
            stream_id = stream.stream_id
            items = {
                peer: listing[stream_id]
                for peer, listing in listings.items()
                if stream_id in listing
            }
            for item in items.values():
                if item.accepted_losses:
                    self._replica.streams.observe(
                        replace(stream, accepted_losses=item.accepted_losses)
                    )
            missing = unite_batches(
                self._replica.store.find_missing(stream_id, item.batches) for item in items.values()
            )
            for peer in () if missing else items:
                self._unlisted_ids.get(peer, {}).pop(stream_id, None)
            overdue = previously_missing.get(stream_id, {})
            is_first = self._missed_batches.get(stream_id, {}) is None
            if items and (is_first or overdue) and stream_id in self._streams:
                self._missed_batches[stream_id] = missing if is_first else overdue
            if not missing and items.keys() >= self._list_peers(stream):
                # No replica has them. If a majority had, those replicas report their damage.
                self._missed_batches.pop(stream_id, None)
            is_caught_up = self._replica.streams.is_caught_up(stream)
            if not is_caught_up and any(item.is_fenced for item in items.values()):
                # This disk and a restored store may both have lost the fence.
                self._replica.streams.observe(replace(stream, state="fenced"))
            if not is_caught_up and (blocker := self._find_blocker(stream, items)):
                blockers[stream_id] = blocker
            if not is_caught_up and stream_id not in blockers:
                self._jobs.start(
                    stream_id, functools.partial(self._recover_stream, stream, missing, items)
                )
            elif missing:
                # A batch that is missing for the first time is probably still in flight.
                self._previously_missing[stream_id] = missing
                self._jobs.start(
                    stream_id, functools.partial(self._pull_missing, stream, overdue, items)
                )
                await asyncio.sleep(0)
        self._publish_blockers(blockers, streams)

    def _find_blocker(self, stream: Stream, items: dict[str, StreamListing]) -> Blocker | None:
        replica, peers = self._replica, self._list_peers(stream)
        table, nodes = replica.streams, replica.context.directory.nodes
        state = table.states.get(stream.stream_id)
        accepted_losses = state.accepted_losses if state else stream.accepted_losses
        lost_nodes = {
            name: accepted_losses.get(name, 0) >= get_acceptance_epoch(nodes[name])
            for name in set(stream.replicas) - peers - {replica.name}
        }
        if (is_accepted := table.has_accepted_damage(stream)) or table.is_damaged(stream):
            lost_nodes[replica.name] = is_accepted
        return find_blocker(stream, items, peers, lost_nodes)

    def _publish_blockers(self, blockers: dict[str, Blocker], listed: list[Stream]) -> None:
        previous = self._replica.blockers
        changed = {key: value for key, value in blockers.items() if previous.get(key) != value}
        for blocker, stream_ids in group_blockers(changed.items()).items():
            level = logging.ERROR if blocker.damaged_nodes else logging.INFO
            logger.log(level, "%s", describe_blocker(blocker, stream_ids))
        # A stream with a running job was not listed, so its blocker stands.
        pulling_ids = {stream_id for stream_id in previous if stream_id in self._jobs}
        pulling_ids -= {stream.stream_id for stream in listed}
        self._replica.blockers = {key: previous[key] for key in sorted(pulling_ids)} | blockers

    def _list_peers(self, stream: Stream) -> set[str]:
        removed_names = self._replica.context.directory.list_removed_names()
        return set(stream.replicas).difference(removed_names, [self._replica.name])

    async def _list_peer_streams(
        self, streams: list[Stream]
    ) -> dict[str, dict[str, StreamListing]]:
        replica = self._replica
        streams_by_peer: dict[str, list[Stream]] = {}
        for stream in streams:
            for peer in stream.replicas:
                if peer != replica.name:
                    streams_by_peer.setdefault(peer, []).append(stream)
        requests = {
            peer: ListStreams(replica.epochs, shared_streams)
            for peer, shared_streams in streams_by_peer.items()
        }
        transport = replica.context.transport
        replies = await call_replicas(transport, requests, StreamListings, LISTING_TIMEOUT_SECONDS)
        for reply in replies.values():
            replica.epochs.observe(reply.epochs)
        return {
            peer: reply.items
            for peer, reply in replies.items()
            if replica.epochs.is_current(peer, reply)
        }

    async def _recover_stream(
        self, stream: Stream, missing: BatchSet, items: dict[str, StreamListing]
    ) -> None:
        await self._pull_missing(stream, missing, items)
        await self._replica.store.log.flush()
        self._replica.streams.add_recovery(stream.stream_id)

    async def _pull_missing(
        self, stream: Stream, batches: BatchSet, items: dict[str, StreamListing]
    ) -> None:
        if self._replica.store.find_missing(stream.stream_id, batches):
            async with self._pull_slots:
                await self._replica.pull_batches(stream, batches, items)
