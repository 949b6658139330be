"""Changing the groups that receive the records of an open run."""

import asyncio
from collections.abc import Collection

from msgspec.structs import replace

from forkline.archives.archive_placement import get_membership
from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Names, plan_interim_group
from forkline.metadata.model import Run, Stream, format_stream_id
from forkline.replication.replica_messages import GetLoad, ListBatches, Listing, NodeLoad
from forkline.service.cluster_service import broadcast
from forkline.service.lifecycle import Lifecycle, require_live
from forkline.service.scaling.placer import request_replicas


class UnfitGroupError(UnavailableError):
    """A group cannot take a stream now. The run is unchanged."""

    def __init__(self, group: Names) -> None:
        super().__init__(f"one of the nodes {', '.join(group)} is down, full or leaving")
        self.group = group


class RunMover:
    """Adds record streams to open runs, and routes submissions to them.

    1. Append the missing streams, unrouted. No process appends to them.
    2. Tell a majority of each unfinished record stream the new placement version, as a seal tells
       them of its fence. A read under an earlier version then fails on one of those replicas.
    3. Route the submissions, and fence the streams that must leave their nodes.

    Both commits require the placement version that was read. An interruption leaves at most empty
    streams, which the next change reuses and the seal closes.
    """

    def __init__(self, lifecycle: Lifecycle) -> None:
        self._lifecycle = lifecycle
        self._context = lifecycle.context

    async def route_run(
        self, run: Run, groups: Collection[Names], evacuated_ids: Collection[str] = ()
    ) -> Run:
        """Route the confirmed, open `run` to exactly `groups`, and fence `evacuated_ids`.

        Raises:
            UnavailableError: the run has changed meanwhile, or a step was interrupted.
        """
        streams = _index_open_streams(run, evacuated_ids)
        if missing_groups := [group for group in groups if group not in streams]:
            run = await self._add_streams(run, missing_groups)
            streams = _index_open_streams(run, evacuated_ids)
        routed_ids = {streams[group].stream_id for group in groups}
        if not all(streams[group].is_routed for group in groups):
            await self._announce_streams(run)
        changed = run
        for stream in run.record_streams:
            stream_id = stream.stream_id
            changed = changed.replace_stream(stream_id, is_routed=stream_id in routed_ids)
            if stream_id in evacuated_ids and stream.state == "open":
                changed = changed.replace_stream(stream_id, state="fenced", is_evacuated=True)
        return run if changed == run else await self._commit_placement(run, changed)

    async def evacuate_stream(self, run_id: str, stream_id: str) -> None:
        """Close a record stream of an open run. Its archive can then move to other nodes."""
        run = await self._lifecycle.read_run(run_id)
        if run.state == "open" and (stream := run.get_stream(stream_id)).state == "open":
            groups = [s.replicas for s in run.routed_streams if s is not stream]
            if stream.is_routed:
                interim_group = self._plan_interim_group(stream.replicas)
                groups.append(interim_group or await request_replicas(self._context, None))
            run = await self.route_run(run, dict.fromkeys(groups), [stream_id])
        if run.get_stream(stream_id).state == "fenced":
            await self._lifecycle.close_stream(run_id, stream_id)

    async def invalidate_caches(self, run: Run) -> None:
        """Make every read of the open `run` under an earlier placement version start again."""
        await self._announce_streams(run)

    def _plan_interim_group(self, names: Names) -> Names:
        nodes, replication_factor = get_membership(self._context)
        return plan_interim_group(names, nodes.values(), replication_factor)

    async def _add_streams(self, run: Run, groups: list[Names]) -> Run:
        """Commit `run` with a new, unrouted stream on each of `groups`.

        Every later read and the seal need each of these groups. So this raises `UnfitGroupError`
        unless all their nodes are members that answer, have disk space and are undamaged.
        """
        context = self._context
        nodes = await context.directory.refresh()
        names = list(dict.fromkeys(name for group in groups for name in group))
        loads = await broadcast(context, names, GetLoad(), NodeLoad)
        streams = list(run.streams)
        for group in groups:
            if not all(
                name in loads
                and name in nodes
                and not loads[name].is_storage_full
                and (nodes[name].membership, nodes[name].damaged_before_epoch) == ("member", 0)
                for name in group
            ):
                raise UnfitGroupError(group)
            stream_id = format_stream_id(run.run_id, len(streams), context.registry.generation)
            stream = Stream(
                stream_id=run.tag_stream_id(stream_id),
                replicas=group,
                epochs={name: nodes[name].epoch for name in group},
                opened_at=context.get_unix_time(),
                placement_version=run.placement_version + 1,
                is_routed=False,
            )
            is_interim = group == self._plan_interim_group(())
            # Otherwise the stream would be evacuated at once.
            if get_membership(context).lacks_replicas(stream) and not is_interim:
                raise UnavailableError(f"the group {', '.join(group)} has too few nodes")
            streams.append(stream)
        return await self._commit_placement(run, replace(run, streams=tuple(streams)))

    async def _announce_streams(self, run: Run) -> None:
        await self._lifecycle.read_epochs()
        timeout_seconds = self._context.settings.request_timeout_seconds
        await asyncio.gather(
            *(
                self._lifecycle.quorums.gather(s, ListBatches(s), Listing, timeout_seconds)
                for s in run.record_streams
                if not s.is_final
            )
        )

    async def _commit_placement(self, previous: Run, changed: Run) -> Run:
        """Store `changed` under the next placement version, if the store still has `previous`."""
        changed = changed.set_placement_version(previous.placement_version + 1)
        if (run := await self._context.registry.replace_run(changed, previous)) is None:
            raise UnavailableError(f"run {previous.run_id!r} changed while it was being moved")
        confirmed = require_live(await self._lifecycle.runs.confirm_run(run))
        if (confirmed.state, confirmed.placement_version) != ("open", run.placement_version):
            raise UnavailableError(f"run {previous.run_id!r} changed while it was being moved")
        return confirmed


def _index_open_streams(run: Run, excluded_ids: Collection[str]) -> dict[Names, Stream]:
    return {
        stream.replicas: stream
        for stream in run.record_streams
        if stream.state == "open" and stream.stream_id not in excluded_ids
    }
