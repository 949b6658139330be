"""Spreading busy runs over the groups, by the rates that the replicas measure."""

import asyncio
import functools
import logging
import math
from collections import Counter

import msgspec

from forkline.concurrency import Jobs, repeat_forever
from forkline.errors import ForklineError
from forkline.metadata.layout import Names
from forkline.metadata.model import Node, Stream, get_replication_factor, get_run_id
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.rpc.transport import Endpoint, Handlers, Request
from forkline.service.balancing_plan import BusyRun, plan_routes
from forkline.service.lifecycle import Lifecycle
from forkline.service.placement import list_replica_groups
from forkline.service.run_mover import RunMover, UnfitGroupError

INTERVAL_SECONDS = 0.2
CANDIDATE_COUNT = 3  # the members with the last names; the last one that answers balances
MAX_SILENCE_SECONDS = 1.0
REPORT_TIMEOUT_SECONDS = 1.0
# After a change, the run's clients and rates need this long to follow it.
SETTLING_SECONDS = 0.8
# A run's rate falls by at most this factor an interval, or a stalled group would look idle.
RATE_DECAY = 0.9
EXCLUSION_SECONDS = 5.0  # of a group that could not take a stream
MIN_REPORTED_SHARE = 1 / 64  # of a node's rate; a quieter stream is not worth moving
MAX_GROUP_SHARE = 1.6  # times an equal share; more means that the run's clients ignore its URLs

logger = logging.getLogger(__name__)


class GetRates(Request, frozen=True):
    """Reply: `NodeRates`, in records a second since the previous request."""


class StreamRate(msgspec.Struct, frozen=True, array_like=True):
    stream_id: str
    rate: float
    record_streams: list[Stream]  # of its run, without the evacuated ones


class NodeRates(msgspec.Struct, frozen=True):
    busy_streams: list[StreamRate]
    other_rates: list[tuple[Names, float]]  # of the other streams, by replicas


class RateMeter:
    def __init__(self, replica: Replica, poller: MetadataPoller) -> None:
        self._store = store = replica.store
        self._poller = poller
        self._record_counts = {key: item.record_count for key, item in store.streams.items()}
        self._version = store.version
        self._measured_at = asyncio.get_running_loop().time()

    def get_handlers(self) -> Handlers:
        return {GetRates: self.get_rates}

    async def get_rates(self, request: GetRates) -> NodeRates:
        rates = self._measure_rates()
        min_rate = MIN_REPORTED_SHARE * sum(rates.values())
        busy_streams, other_rates = [], dict[Names, float]()
        for stream_id, rate in rates.items():
            run = self._poller.active_runs.get(get_run_id(stream_id))
            streams = [s for s in run.record_streams if s.state == "open"] if run else []
            for stream in (stream for stream in streams if stream.stream_id == stream_id):
                if rate >= min_rate:
                    busy_streams.append(StreamRate(stream_id, rate, streams))
                else:
                    other_rates[stream.replicas] = other_rates.get(stream.replicas, 0) + rate
        return NodeRates(busy_streams, list(other_rates.items()))

    def _measure_rates(self) -> dict[str, float]:
        store, counts, now = self._store, self._record_counts, asyncio.get_running_loop().time()
        seconds, rates = max(now - self._measured_at, INTERVAL_SECONDS / 2), {}
        for stream_id in store.list_changed_streams(self._version):
            count = store.get_record_count(stream_id)
            rates[stream_id] = (count - counts.get(stream_id, 0)) / seconds
            counts[stream_id] = count
        if len(counts) > 2 * len(store.streams):
            self._record_counts = {key: counts[key] for key in counts if key in store.streams}
        self._version, self._measured_at = store.version, now
        return rates


class Balancer:
    """One replica asks one node of each group for its rates, and moves runs off the busiest.

    No guarantee depends on there being exactly one: `RunMover` refuses an outdated decision.
    """

    def __init__(self, lifecycle: Lifecycle, jobs: Jobs[str]) -> None:
        self._lifecycle = lifecycle
        self._context = lifecycle.context
        self._mover = RunMover(lifecycle)
        self._jobs = jobs
        self._loop = asyncio.get_running_loop()
        self._nodes: dict[str, Node] = {}
        self._members: list[Node] = []
        self._reporter_indexes: Counter[Names] = Counter()  # which node of a group is asked
        self._reports: dict[Names, NodeRates] = {}
        self._calls: dict[Names, asyncio.Future[NodeRates]] = {}
        self._run_rates: dict[str, float] = {}
        self._excluded_until: dict[Names, float] = {}
        # The runs that are being moved or are settling, with their new routed groups.
        self._routes: dict[str, tuple[Names, ...]] = {}

    async def run(self) -> None:
        await repeat_forever(self._balance_runs, INTERVAL_SECONDS)

    async def _balance_runs(self) -> None:
        settings = self._context.settings
        if not self._is_responsible():
            return
        layout = await self._lifecycle.runs.homes.get_layout()
        zone_counts = {
            tuple(sorted(node.name for node in nodes)): len({node.zone for node in nodes})
            for nodes in list_replica_groups(self._members, settings, layout)
        }
        await self._collect_reports(list(zone_counts))
        now, max_zone_count = self._loop.time(), max(zone_counts.values())
        groups = [
            group
            for group in self._reports
            if zone_counts[group] == max_zone_count
            and now > self._excluded_until.get(group, -math.inf)
        ]
        base_loads, runs, versions = self._summarize_reports()
        routes = plan_routes(
            groups, base_loads, runs, settings.balance_above_rate, settings.max_run_groups
        )
        for run_id, route in routes.items():
            self._routes[run_id] = route
            self._jobs.start(run_id, functools.partial(self._move_run, run_id, versions[run_id]))

    def _is_responsible(self) -> bool:
        context, name = self._context, self._context.settings.name
        if context.directory.nodes is not self._nodes:
            self._nodes = context.directory.nodes
            nodes = sorted(self._nodes.values(), key=lambda node: node.name, reverse=True)
            self._members = [node for node in nodes if node.membership == "member"]
        members = self._members
        names = [node.name for node in members[:CANDIDATE_COUNT]]
        if name not in names or len(members) <= get_replication_factor(context.settings, members):
            return False
        predecessors = list(map(Endpoint, names[: names.index(name)]))
        for endpoint in predecessors:
            context.liveness.probe_endpoint(endpoint)
        silences = map(context.liveness.get_silence_seconds, predecessors)
        return min(silences, default=math.inf) > MAX_SILENCE_SECONDS

    async def _collect_reports(self, groups: list[Names]) -> None:
        """A node that is slow to answer keeps its previous report, and delays no other's."""
        for group in groups:
            if group not in self._calls:
                endpoint = Endpoint(group[self._reporter_indexes[group] % len(group)])
                self._calls[group] = self._context.transport.call(
                    endpoint, GetRates(), NodeRates, REPORT_TIMEOUT_SECONDS
                )
        await asyncio.wait(self._calls.values(), timeout=INTERVAL_SECONDS / 4)
        for group in [group for group, call in self._calls.items() if call.done()]:
            try:
                self._reports[group] = self._calls.pop(group).result()
            except ForklineError:
                self._reports.pop(group, None)
                self._reporter_indexes[group] += 1
        self._reports = {group: self._reports[group] for group in groups if group in self._reports}

    def _summarize_reports(self) -> tuple[Counter[str], list[BusyRun], dict[str, int]]:
        """Return the nodes' other loads, the busy runs, and their placement versions."""
        reports = self._reports.values()
        base_loads: Counter[str] = Counter()
        for group, rate in dict(item for r in reports for item in r.other_rates).items():
            base_loads.update(dict.fromkeys(group, rate))
        items_by_run: dict[str, dict[str, StreamRate]] = {}
        for item in (item for report in reports for item in report.busy_streams):
            items_by_run.setdefault(get_run_id(item.stream_id), {})[item.stream_id] = item
        runs, versions = [], {}
        for run_id, items in items_by_run.items():
            copies = (item.record_streams for item in items.values())
            streams = max(copies, key=lambda streams: streams[0].placement_version)
            routed = {stream.stream_id: stream.replicas for stream in streams if stream.is_routed}
            rate = sum(item.rate for item in items.values())
            busiest = max(items.values(), key=lambda item: item.rate)
            is_favored = busiest.rate * len(routed) > MAX_GROUP_SHARE * rate
            run = BusyRun(
                run_id,
                max(rate, RATE_DECAY * self._run_rates.get(run_id, 0)),
                primary_group=streams[0].replicas,
                routed_groups=self._routes.get(run_id) or tuple(routed.values()),
                open_groups=tuple(stream.replicas for stream in streams),
                is_movable=run_id not in self._routes,
                favored_group=routed.get(busiest.stream_id) if is_favored else None,
            )
            runs.append(run)
            versions[run_id] = streams[0].placement_version
        self._run_rates = {run.run_id: run.rate for run in runs}
        return base_loads, runs, versions

    async def _move_run(self, run_id: str, placement_version: int) -> None:
        try:
            started_at = self._loop.time()
            run = await self._lifecycle.read_run(run_id)
            if (run.state, run.placement_version) == ("open", placement_version):
                await self._mover.route_run(run, self._routes[run_id])
                groups = "; ".join(map(", ".join, self._routes[run_id]))
                seconds = self._loop.time() - started_at
                logger.info("routed run %s to %s in %.3f s", run_id, groups, seconds)
                await asyncio.sleep(SETTLING_SECONDS)
        except UnfitGroupError as error:
            self._excluded_until[error.group] = self._loop.time() + EXCLUSION_SECONDS
        finally:
            del self._routes[run_id]
