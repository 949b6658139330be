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
from forkline.service.balancer import INTERVAL_SECONDS, SETTLING_SECONDS
from forkline.service.balancing_plan import BusyRun, plan_routes

GROUP_RATE = 10_000
WORKER_COUNT = 40_000
SHARES = (0.5, 0.3, *[0.2 / 6] * 6)
STEP_COUNT = 300
POLICIES = {"static": (math.inf, 1), "move": (4000, 1), "spread": (4000, 8)}


def simulate_policy(group_count: int, min_rate: float, max_group_count: int) -> str:
    """Return a table row: mean over busiest load, changes, and the planner's time."""
    rng, run_ids = random.Random(0), map(str, itertools.count())
    groups = [tuple(f"{index}{member}" for member in "abc") for index in range(group_count)]
    runs: dict[str, BusyRun] = {}
    ends_at: dict[str, float] = {}
    settled_at: dict[str, float] = {}
    routes: dict[str, tuple[Names, ...]] = {}

    def create_run(rate: float, now: float) -> None:
        counts = Counter(group for run in runs.values() for group in run.open_groups)
        group, run_id = min(rng.sample(groups, group_count), key=counts.__getitem__), next(run_ids)
        runs[run_id] = BusyRun(run_id, rate, group, (group,), (group,))
        ends_at[run_id] = now + WORKER_COUNT / rate * (1 if now else rng.random())

    for share in rng.sample(SHARES * group_count, len(SHARES) * group_count):
        create_run(GROUP_RATE * share, 0)
    efficiencies, plan_seconds, change_count = [], 0.0, 0
    for now in (step * INTERVAL_SECONDS for step in range(1, STEP_COUNT + 1)):
        for run_id, route in routes.items():
            open_groups = tuple(dict.fromkeys(runs[run_id].open_groups + route))
            runs[run_id] = runs[run_id]._replace(routed_groups=route, open_groups=open_groups)
            settled_at[run_id] = now + SETTLING_SECONDS
        for run_id in [run_id for run_id in runs if ends_at[run_id] <= now]:
            create_run(runs[run_id].rate, now)  # the benchmark creates it before the seal
            del runs[run_id]
        loads: Counter[str] = Counter()
        for run in runs.values():
            loads.update(run.compute_loads(run.routed_groups))
        efficiencies.append(GROUP_RATE / max(loads.values()))
        busy = [r._replace(is_movable=now >= settled_at.get(r.run_id, 0)) for r in runs.values()]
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
