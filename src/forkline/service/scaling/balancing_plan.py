"""Choosing the groups of busy runs so that no node carries much more than the mean. No I/O.

Load is in records a second. A run's primary group carries `REDUCE_SHARE` of its rate, and its
routed groups share the rest equally. journal/runs-on-several-groups.md has the measurements.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from forkline.metadata.group_layout import Names

REDUCE_SHARE = 0.15  # of a record's cost, the part that stays with the run's reducers
COPY_SHARE = 0.05  # the extra cost of reducing a record that another group stores
# A group is relieved above this multiple of the mean load.
MAX_IMBALANCE = 1.15
# A change must lower the highest load that it touches by this fraction, which exceeds the noise.
MIN_GAIN = 0.08
COST_TOLERANCE = 1e-9  # relative; rounding makes an exchange of equal loads look like a gain
MAX_OPEN_STREAM_COUNT = 16  # of a run; each is in its metadata, and in every read


class BusyRun(NamedTuple):
    run_id: str
    rate: float  # over all streams
    primary_group: Names
    routed_groups: tuple[Names, ...]
    open_groups: tuple[Names, ...]  # routed or not
    is_movable: bool = True
    # A group to which clients send far more than its share. Only leaving it moves any work.
    favored_group: Names | None = None
    remaining_seconds: float = math.inf  # until it has its expected workers

    def compute_loads(self, routed_groups: Sequence[Names]) -> Counter[str]:
        """Return the load on each node if the run were routed to `routed_groups`."""
        loads: Counter[str] = Counter()
        rate = self.rate / len(routed_groups)
        for group in routed_groups:
            reduce_share = REDUCE_SHARE + COPY_SHARE * (group != self.primary_group)
            loads.update(dict.fromkeys(group, rate * (1 - REDUCE_SHARE)))
            loads.update(dict.fromkeys(self.primary_group, rate * reduce_share))
        return loads


def plan_routes(
    groups: Sequence[Names],
    base_loads: Counter[str],
    runs: Collection[BusyRun],
    min_rate: float,
    max_group_count: int,
    weights: Mapping[str, float],
) -> dict[str, tuple[Names, ...]]:
    """Return the new routed groups of each run that should change.

    Args:
        groups: Those that can take a stream.
        base_loads: Each node's load besides `runs`.
        min_rate: A group with less load is left alone.
        max_group_count: Routed groups of one run. With 1, runs only move.
        weights: The factor of each node's load. The default is 1.
    """
    loads, routes = base_loads.copy(), {run.run_id: run.routed_groups for run in runs}
    runs_by_group: dict[Names, list[BusyRun]] = {}
    for run in runs:
        loads.update(run.compute_loads(run.routed_groups))
        for group in run.routed_groups if run.is_movable else ():
            runs_by_group.setdefault(group, []).append(run)
    # A group is limited by its slowest node.
    capacities = {n: 1 / max(weights.get(name, 1) for name in g) for g in groups for n in g}
    even_load = loads.total() / (sum(capacities.values()) or 1)
    weights = dict.fromkeys((*capacities, *loads), 1.0) | dict(weights)
    max_load = max(min_rate, MAX_IMBALANCE * even_load)

    def get_load(group: Names) -> float:
        return max(weights[name] * loads[name] for name in group)

    while runs_by_group and get_load(group := max(runs_by_group, key=get_load)) > max_load:
        targets = sorted(groups, key=get_load)
        changes = [
            change
            for run in runs_by_group[group]
            if group in routes[run.run_id]
            for route in _iterate_routes(run, routes[run.run_id], group, targets)
            if len(route) <= max_group_count
            and (change := _evaluate_route(run, routes[run.run_id], route, loads, weights))
            and change.highest_load <= (1 - MIN_GAIN) * get_load(group)
        ]
        if not changes:
            del runs_by_group[group]
            continue
        best = min(changes, key=lambda change: (change.added_count, change.cost))
        for target in best.route:
            if target not in routes[best.run.run_id]:
                runs_by_group.setdefault(target, []).append(best.run)
        routes[best.run.run_id] = best.route
        loads.update(best.differences)
    return {r.run_id: routes[r.run_id] for r in runs if {*routes[r.run_id]} != {*r.routed_groups}}


class _Change(NamedTuple):
    run: BusyRun
    route: tuple[Names, ...]
    differences: Counter[str]  # of the nodes' loads
    highest_load: float  # afterwards, among the nodes whose load changes
    added_count: int  # of groups. Each splits the run's batches, so it is the last resort
    cost: float  # the change of the sum of the loads' fourth powers, which the peaks dominate


def _iterate_routes(
    run: BusyRun, route: tuple[Names, ...], busy_group: Names, targets: list[Names]
) -> Iterator[tuple[Names, ...]]:
    """Yield `route` without `busy_group`, with a target instead, and with one or two more."""
    others = tuple(group for group in route if group != busy_group)
    if others:
        yield others
    open_groups, added = {*run.open_groups, *route}, list[Names]()
    for target in targets:
        has_room = target in open_groups or len(open_groups) < MAX_OPEN_STREAM_COUNT
        if has_room and target not in (*route, run.favored_group):
            if not added:
                yield (*others, target)
            open_groups.add(target)
            added.append(target)
            if busy_group != run.favored_group:
                yield (*route, *added)
            if len(added) == 2:
                return


def _evaluate_route(
    run: BusyRun,
    previous: tuple[Names, ...],
    route: tuple[Names, ...],
    loads: Counter[str],
    weights: Mapping[str, float],
) -> _Change | None:
    """Return None unless the cost is negative, which also ends every plan."""
    differences = run.compute_loads(route)
    differences.subtract(run.compute_loads(previous))
    changed = {
        name: loads[name] + value for name, value in differences.items() if abs(value) > 1e-6
    }
    cost = sum(weights[name] ** 3 * (load**4 - loads[name] ** 4) for name, load in changed.items())
    if cost >= -COST_TOLERANCE * sum(weights[name] ** 3 * loads[name] ** 4 for name in changed):
        return None
    highest_load = max(weights[name] * load for name, load in changed.items())
    return _Change(run, route, differences, highest_load, max(len(route) - len(previous), 0), cost)
