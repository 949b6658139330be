"""The busiest node's load under the skewed mix, with the balancer's planner and no noise.

Runs end and are replaced as in the benchmark, and a route takes effect one interval after it is
planned. See journal/runs-on-several-groups.md. Run: python -m experiments.balancing_policies
"""

import itertools
import math
import random
import statistics
import time
from collections import Counter

from forkline.metadata.layout import Names
from forkline.service.balancer import INTERVAL_SECONDS, MIN_REMAINING_SECONDS, SETTLING_SECONDS
from forkline.service.balancing_plan import BusyRun, plan_routes
from forkline.service.load_forecast import ReservedLoads, build_forecast

GROUP_RATE = 10_000
WORKER_COUNT = 40_000
SHARES = (0.5, 0.3, *[0.2 / 6] * 6)
STEP_COUNT = 300
LEAD_SECONDS = 2.0  # a run is created this long before its predecessor ends
# The balancer's least rate, the groups of one run, and whether the placer has a forecast.
POLICIES = {
    "static": (math.inf, 1, False),
    "move": (4000, 1, False),
    "move and spread": (4000, 8, False),
    "forecast": (math.inf, 1, True),
    "forecast and move": (4000, 1, True),
    "all three": (4000, 8, True),
}


def simulate_policy(
    group_count: int, min_rate: float, max_group_count: int, has_forecast: bool
) -> str:
    """Return a table row: mean over busiest load, changes, and the planner's time."""
    rng, run_ids = random.Random(0), map(str, itertools.count())
    groups = [tuple(f"{index}{member}" for member in "abc") for index in range(group_count)]
    runs: dict[str, BusyRun] = {}
    ends_at: dict[str, float] = {}
    settled_at: dict[str, float] = {}
    routes: dict[str, tuple[Names, ...]] = {}

    successors: dict[str, tuple[str, Names]] = {}  # ID and group, by the ID of an ending run
    reserved = ReservedLoads()

    def start_run(run_id: str, group: Names, rate: float, end_time: float) -> None:
        runs[run_id], ends_at[run_id] = BusyRun(run_id, rate, group, (group,), (group,)), end_time

    def place_run(now: float) -> tuple[str, Names]:
        counts = Counter(group for run in runs.values() for group in run.open_groups)
        counts.update(group for _, group in successors.values())
        loads = reserved.predict_loads({group[0]: counts[group] for group in groups})
        group = min(rng.sample(groups, group_count), key=lambda g: (loads[g[0]], counts[g]))
        reserved.reserve_load(run_id := next(run_ids), group, now)
        return run_id, group

    for share in rng.sample(SHARES * group_count, len(SHARES) * group_count):
        rate = GROUP_RATE * share
        start_run(*place_run(0), rate, WORKER_COUNT / rate * rng.random())
    efficiencies, plan_seconds, change_count = [], 0.0, 0
    for now in (step * INTERVAL_SECONDS for step in range(1, STEP_COUNT + 1)):
        for run_id, route in routes.items():
            open_groups = tuple(dict.fromkeys(runs[run_id].open_groups + route))
            runs[run_id] = runs[run_id]._replace(routed_groups=route, open_groups=open_groups)
            settled_at[run_id] = now + SETTLING_SECONDS
        for run_id in sorted(runs, key=ends_at.__getitem__):
            if ends_at[run_id] <= now + LEAD_SECONDS and run_id not in successors:
                successors[run_id] = place_run(now)
            if ends_at[run_id] <= now:
                rate = runs.pop(run_id).rate
                start_run(*successors.pop(run_id), rate, now + WORKER_COUNT / rate)
        loads: Counter[str] = Counter()
        for run in runs.values():
            loads.update(run.compute_loads(run.routed_groups))
        efficiencies.append(GROUP_RATE / max(loads.values()))
        busy = [
            run._replace(
                is_movable=settled_at.get(run_id, 0)
                <= now
                < ends_at[run_id] - MIN_REMAINING_SECONDS,
                remaining_seconds=ends_at[run_id] - now,
            )
            for run_id, run in runs.items()
        ]
        if has_forecast:
            reserved.adopt_forecast(build_forecast(Counter(), busy, {}), now)
        started_at = time.process_time()
        routes = plan_routes(groups, Counter(), busy, min_rate, max_group_count, {})
        plan_seconds += time.process_time() - started_at
        change_count += len(routes)
    deciles = statistics.quantiles(efficiencies, n=10)
    change_rate, plan_ms = change_count / now, 1000 * plan_seconds / STEP_COUNT
    return f"{deciles[4]:.0%} | {deciles[0]:.0%} | {change_rate:.1f} | {plan_ms:.1f}"


def main() -> None:
    print("| Groups | Policy | Median | Worst tenth | Changes a second | ms a plan |")
    for group_count, (name, policy) in itertools.product((4, 10, 33, 333), POLICIES.items()):
        print(f"| {group_count} | {name} | {simulate_policy(group_count, *policy)} |", flush=True)


if __name__ == "__main__":
    main()
