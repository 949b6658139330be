"""Recovery after a restart, and background repair of the batches that a replica missed."""

import asyncio
import functools
import logging

from msgspec.structs import replace

from forkline.batch_sets import BatchSet, unite_batches
from forkline.concurrency import Jobs
from forkline.metadata.model import Run, Stream
from forkline.replication.recovery.blockers import describe_obstacle, group_obstacles
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    ListChangedStreams,
    Obstacle,
    StreamChanges,
    Survey,
    SurveyItem,
    SurveyReply,
)
from forkline.rpc.transport import call_replicas

SURVEY_TIMEOUT_SECONDS = 2.0
MAX_CHANGES_WAIT_SECONDS = 0.02
MAX_CONCURRENT_PULLS = 4

logger = logging.getLogger(__name__)


def find_obstacle(
    stream: Stream, items: dict[str, SurveyItem], peers: set[str], lost_nodes: set[str]
) -> Obstacle | None:
    """Return None if the peers' `items` contain every batch that a quorum with this node confirmed.

    Such a quorum has majority - 1 other members, so R - majority + 1 caught-up peers include one.
    So do all `peers` together, even if they all restarted, unless a majority is damaged.
    `peers` omits removed nodes. `lost_nodes` holds those, and this node if it is damaged.
    """
    if sum(item.is_caught_up for item in items.values()) > len(stream.replicas) - stream.majority:
        return None
    damaged_nodes = {peer for peer, item in items.items() if item.is_damaged}
    damaged_nodes |= lost_nodes - items.keys()
    if len(damaged_nodes) >= stream.majority:
        return Obstacle(damaged_nodes=tuple(sorted(damaged_nodes)))
    awaited_nodes = peers - items.keys()
    return Obstacle(awaited_nodes=tuple(sorted(awaited_nodes))) if awaited_nodes else None


class Repairer:
    """Surveys a stream until it is recovered, and afterwards only when a peer's copy has grown."""

    def __init__(self, replica: Replica, jobs: Jobs[str]) -> None:
        self._replica = replica
        self._jobs = jobs
        self._pull_slots = asyncio.Semaphore(MAX_CONCURRENT_PULLS)
        self._previously_missing: dict[str, BatchSet] = {}
        self._streams: dict[str, Stream] = {}  # this node's open and fenced ones
        self._recovering_ids: dict[str, None] = {}  # includes all that are not caught up
        # By peer: the streams of which it may have further batches, and its version as of those.
        self._unsurveyed_ids: dict[str, dict[str, None]] = {}
        self._peer_versions: dict[str, int] = {}

    def track_run(self, run: Run) -> None:
        name = self._replica.name
        for stream in run.streams:
            stream_id = stream.stream_id
            if stream.is_final or run.is_deleted or name not in stream.replicas:
                if self._streams.pop(stream_id, None):
                    self._recovering_ids.pop(stream_id, None)
                    for stream_ids in self._unsurveyed_ids.values():
                        stream_ids.pop(stream_id, None)
                continue
            if stream_id not in self._streams:
                self._recovering_ids[stream_id] = None
                for peer in stream.replicas:
                    if peer != name:
                        self._unsurveyed_ids.setdefault(peer, {})[stream_id] = None
            self._streams[stream_id] = stream

    def list_recovering_streams(self) -> list[Stream]:
        streams = map(self._streams.__getitem__, self._recovering_ids)
        recovering = [s for s in streams if not self._replica.streams.is_caught_up(s)]
        self._recovering_ids = dict.fromkeys(stream.stream_id for stream in recovering)
        return recovering

    async def repair_changes(self) -> None:
        """Survey the peers once, and start pulling what this node lacks."""
        changes = asyncio.ensure_future(self._find_changes())
        if self.list_recovering_streams():  # a recovery does not wait for a silent peer twice
            await asyncio.wait([changes], timeout=MAX_CHANGES_WAIT_SECONDS)
        else:
            await changes
        streams = [*self.list_recovering_streams(), *(changes.result() if changes.done() else ())]
        await self._repair_streams(list({s.stream_id: s for s in streams}.values()))

    async def _find_changes(self) -> list[Stream]:
        replica = self._replica
        for name in replica.context.directory.list_removed_names():
            self._unsurveyed_ids.pop(name, None)
        requests = {
            peer: ListChangedStreams(self._peer_versions.get(peer, 0))
            for peer in self._unsurveyed_ids
            if self._streams
        }
        transport = replica.context.transport
        replies = await call_replicas(transport, requests, StreamChanges, SURVEY_TIMEOUT_SECONDS)
        stream_ids: dict[str, None] = {}
        for peer, changes in replies.items():
            self._peer_versions[peer] = changes.version
            unsurveyed_ids = self._unsurveyed_ids.setdefault(peer, {})
            unsurveyed_ids |= dict.fromkeys(filter(self._streams.__contains__, changes.stream_ids))
            stream_ids |= unsurveyed_ids
        return [self._streams[stream_id] for stream_id in stream_ids]

    async def _repair_streams(self, streams: list[Stream]) -> None:
        streams = [stream for stream in streams if stream.stream_id not in self._jobs]
        surveys = await self._survey_peers(streams)
        previously_missing, self._previously_missing = self._previously_missing, {}
        obstacles: dict[str, Obstacle] = {}
        for stream in streams:
            stream_id = stream.stream_id
            items = {
                peer: survey[stream_id] for peer, survey in surveys.items() if stream_id in survey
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
                self._unsurveyed_ids.get(peer, {}).pop(stream_id, None)
            is_caught_up = self._replica.streams.is_caught_up(stream)
            if not is_caught_up and (obstacle := self._find_obstacle(stream, items)):
                obstacles[stream_id] = obstacle
            if not is_caught_up and stream_id not in obstacles:
                self._jobs.start(
                    stream_id, functools.partial(self._recover, stream, missing, items)
                )
            elif missing:
                # A batch that is missing for the first time is probably still in flight.
                self._previously_missing[stream_id] = missing
                overdue = previously_missing.get(stream_id, {})
                self._jobs.start(stream_id, functools.partial(self._pull, stream, overdue, items))
                await asyncio.sleep(0)
        self._publish_obstacles(obstacles, streams)

    def _find_obstacle(self, stream: Stream, items: dict[str, SurveyItem]) -> Obstacle | None:
        replica, peers = self._replica, self._list_peers(stream)
        lost_nodes = set(stream.replicas) - peers
        if not replica.streams.is_damaged(stream):
            lost_nodes.discard(replica.name)
        return find_obstacle(stream, items, peers, lost_nodes)

    def _publish_obstacles(self, obstacles: dict[str, Obstacle], surveyed: list[Stream]) -> None:
        previous = self._replica.obstacles
        changed = {key: value for key, value in obstacles.items() if previous.get(key) != value}
        for obstacle, stream_ids in group_obstacles(changed.items()).items():
            level = logging.ERROR if obstacle.damaged_nodes else logging.INFO
            logger.log(level, "%s", describe_obstacle(obstacle, stream_ids))
        # A stream with a running job was not surveyed, so its obstacle stands.
        pulling_ids = {stream_id for stream_id in previous if stream_id in self._jobs}
        pulling_ids -= {stream.stream_id for stream in surveyed}
        self._replica.obstacles = {key: previous[key] for key in sorted(pulling_ids)} | obstacles

    def _list_peers(self, stream: Stream) -> set[str]:
        removed_names = self._replica.context.directory.list_removed_names()
        return set(stream.replicas).difference(removed_names, [self._replica.name])

    async def _survey_peers(self, streams: list[Stream]) -> dict[str, dict[str, SurveyItem]]:
        replica = self._replica
        streams_by_peer: dict[str, list[Stream]] = {}
        for stream in streams:
            for peer in stream.replicas:
                if peer != replica.name:
                    streams_by_peer.setdefault(peer, []).append(stream)
        requests = {
            peer: Survey(replica.epochs, shared_streams)
            for peer, shared_streams in streams_by_peer.items()
        }
        transport = replica.context.transport
        replies = await call_replicas(transport, requests, SurveyReply, SURVEY_TIMEOUT_SECONDS)
        for reply in replies.values():
            replica.epochs.observe(reply.epochs)
        return {
            peer: reply.items
            for peer, reply in replies.items()
            if replica.epochs.is_current(peer, reply)
        }

    async def _recover(
        self, stream: Stream, missing: BatchSet, items: dict[str, SurveyItem]
    ) -> None:
        await self._pull(stream, missing, items)
        await self._replica.store.log.flush()
        self._replica.streams.add_recovery(stream.stream_id)

    async def _pull(self, stream: Stream, batches: BatchSet, items: dict[str, SurveyItem]) -> None:
        if self._replica.store.find_missing(stream.stream_id, batches):
            async with self._pull_slots:
                await self._replica.pull_batches(stream, batches, items)
