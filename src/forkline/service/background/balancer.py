"""Spreading busy runs over the groups, by the rates that the replicas measure."""

import asyncio
import functools
import logging
import math
from collections import Counter

from forkline.errors import ForklineError
from forkline.metadata.group_layout import Names
from forkline.metadata.model import Node, get_replication_factor, get_run_id
from forkline.rpc.transport import Endpoint
from forkline.service.background.run_mover import RunMover, UnfitGroupError
from forkline.service.cluster_service import broadcast
from forkline.service.lifecycle import Lifecycle
from forkline.service.scaling.balancing_plan import BusyRun, plan_routes
from forkline.service.scaling.load_estimates import (
    RunEstimate,
    average_utilizations,
    compute_weights,
)
from forkline.service.scaling.load_forecast import build_forecast
from forkline.service.scaling.load_meter import GetRates, GetUtilization, NodeRates, StreamRate
from forkline.service.scaling.placement import list_replica_groups
from forkline.service.scaling.placer import list_placer_names
from forkline.utils.concurrency import Jobs, repeat_forever

INTERVAL_SECONDS = 0.2
UTILIZATION_INTERVAL_SECONDS = 1.0
CANDIDATE_COUNT = 3  # the members with the last names; the last one that answers balances
MAX_SILENCE_SECONDS = 1.0
REPORT_TIMEOUT_SECONDS = 1.0
# After a change, the run's clients and rates need this long to follow it.
COOLDOWN_SECONDS = 0.8
MIN_REMAINING_SECONDS = 1.5  # a run that ends sooner is not worth moving
MIN_TRACKED_RATE = 10.0  # a quieter run is forgotten as soon as no node reports it
EXCLUSION_SECONDS = 5.0  # of a group that could not take a stream

logger = logging.getLogger(__name__)


class Balancer:
    """One replica asks one node of each group for its rates, and moves runs off the busiest.

    It also sends the placers a forecast of the loads, so that most new runs need no move.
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
        self._estimates: dict[str, RunEstimate] = {}  # by run ID
        self._utilizations: dict[str, float] = {}  # by node
        self._excluded_until: dict[Names, float] = {}
        # The runs that are being moved or are in their cooldown, with their new routed groups.
        self._routes: dict[str, tuple[Names, ...]] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self._balance_runs, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._measure_nodes, UTILIZATION_INTERVAL_SECONDS))

    async def _measure_nodes(self) -> None:
        if not self._estimates:  # an idle node shows nothing of its speed
            return
        names = [node.name for node in self._members]
        samples = await broadcast(self._context, names, GetUtilization(), float)
        # A node that is too busy to answer must not look like an average one.
        samples = dict.fromkeys(names, 1.0) | samples
        self._utilizations = average_utilizations(self._utilizations, samples)

    async def _balance_runs(self) -> None:
        settings = self._context.settings
        if not self._is_responsible():
            self._estimates.clear()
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
        base_loads, runs = self._summarize_reports()
        weights = compute_weights(self._utilizations)
        limits = settings.balance_above_rate, settings.max_run_groups
        for run_id, route in plan_routes(groups, base_loads, runs, *limits, weights).items():
            self._routes[run_id] = route
            version = self._estimates[run_id].streams[0].placement_version
            self._jobs.start(run_id, functools.partial(self._move_run, run_id, version))
        if any(run.rate for run in runs):
            runs = [
                r._replace(routed_groups=self._routes.get(r.run_id, r.routed_groups)) for r in runs
            ]
            forecast = build_forecast(base_loads, runs, weights)
            for name in list_placer_names(self._members):
                self._context.transport.call(Endpoint(name), forecast, object, INTERVAL_SECONDS)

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
        """Ask one node of each group for its rates. A slow node's previous report stays in use."""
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

    def _summarize_reports(self) -> tuple[Counter[str], list[BusyRun]]:
        """Update the estimates. Return the nodes' other loads, and the busy runs."""
        reports = self._reports.values()
        base_loads: Counter[str] = Counter()
        for group, rate in dict(item for r in reports for item in r.other_rates).items():
            base_loads.update(dict.fromkeys(group, rate))
        items_by_run: dict[str, dict[str, StreamRate]] = {run_id: {} for run_id in self._estimates}
        for item in (item for report in reports for item in report.busy_streams):
            run_id = get_run_id(item.stream_id)
            items_by_run.setdefault(run_id, {})[item.stream_id] = item
            if run_id not in self._estimates:
                self._estimates[run_id] = RunEstimate(item.record_streams)
        runs = []
        for run_id, items in items_by_run.items():
            estimate = self._estimates[run_id]
            estimate.add_sample(items.values())
            if not items and estimate.rate < MIN_TRACKED_RATE:
                del self._estimates[run_id]
                continue
            streams, remaining_seconds = estimate.streams, estimate.remaining_seconds
            run = BusyRun(
                run_id,
                estimate.rate,
                primary_group=streams[0].replicas,
                routed_groups=self._routes.get(run_id)
                or tuple(stream.replicas for stream in streams if stream.is_routed),
                open_groups=tuple(stream.replicas for stream in streams),
                is_movable=bool(items)
                and run_id not in self._routes
                and remaining_seconds > MIN_REMAINING_SECONDS,
                favored_group=estimate.favored_group,
                remaining_seconds=remaining_seconds,
            )
            runs.append(run)
        return base_loads, runs

    async def _move_run(self, run_id: str, placement_version: int) -> None:
        try:
            started_at = self._loop.time()
            run = await self._lifecycle.read_run(run_id)
            if (run.state, run.placement_version) == ("open", placement_version):
                await self._mover.route_run(run, self._routes[run_id])
                groups = "; ".join(map(", ".join, self._routes[run_id]))
                seconds = self._loop.time() - started_at
                logger.info("routed run %s to %s in %.3f s", run_id, groups, seconds)
                await asyncio.sleep(COOLDOWN_SECONDS)
        except UnfitGroupError as error:
            self._excluded_until[error.group] = self._loop.time() + EXCLUSION_SECONDS
        finally:
            del self._routes[run_id]
