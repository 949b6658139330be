"""The balancer's choices, for given rates."""

import random
from collections import Counter

import pytest

from forkline.service.balancing_plan import (
    MAX_OPEN_STREAM_COUNT,
    BusyRun,
    forecast_loads,
    forecast_new_run_rate,
    plan_routes,
)

SKEWED_SHARES = (0.5, 0.3, *[0.2 / 6] * 6)


def create_groups(count):
    return [tuple(f"n{index}-{member}" for member in range(3)) for index in range(count)]


def create_run(run_id, rate, group, **fields):
    return BusyRun(run_id, rate, group, (group,), (group,), **fields)


def apply_routes(runs, routes):
    return [run._replace(routed_groups=routes.get(run.run_id, run.routed_groups)) for run in runs]


def get_highest_load(runs):
    return max(sum((run.compute_loads(run.routed_groups) for run in runs), Counter()).values())


@pytest.mark.parametrize("group_count", [4, 10, 33])
@pytest.mark.parametrize("seed", range(5))
def test_skewed_runs_reach_85_percent_of_linear_and_then_stay(group_count, seed):
    groups, rates = create_groups(group_count), [10_000 * s for s in SKEWED_SHARES] * group_count
    random.Random(seed).shuffle(rates)
    runs = [create_run(f"run{i}", rate, groups[i % group_count]) for i, rate in enumerate(rates)]
    for _ in range(3):
        runs = apply_routes(runs, plan_routes(groups, Counter(), runs, 4000, 8, {}))
    assert get_highest_load(runs) <= 10_000 / 0.85
    assert plan_routes(groups, Counter(), runs, 4000, 8, {}) == {}


def test_one_run_takes_every_group_within_its_limits():
    groups = create_groups(4)
    run = create_run("run", 60_000, groups[0])
    assert set(plan_routes(groups, Counter(), [run], 4000, 8, {})["run"]) == set(groups[1:])
    assert len(plan_routes(groups, Counter(), [run], 4000, 2, {})["run"]) == 2
    many_groups = create_groups(2 * MAX_OPEN_STREAM_COUNT)
    run = run._replace(open_groups=tuple(many_groups[:MAX_OPEN_STREAM_COUNT]))
    route = plan_routes(many_groups[::-1], Counter(), [run], 4000, 8, {})["run"]
    assert set(route) <= set(run.open_groups)


@pytest.mark.parametrize(
    ("rate", "fields"), [(3999, {}), (60_000, {"is_movable": False})], ids=["slow", "settling"]
)
def test_run_is_left_alone(rate, fields):
    groups = create_groups(4)
    assert not plan_routes(
        groups, Counter(), [create_run("run", rate, groups[0], **fields)], 4000, 8, {}
    )


def test_run_leaves_the_group_that_its_clients_favor():
    groups = create_groups(2)
    run = create_run("run", 60_000, groups[0], favored_group=groups[0])
    assert plan_routes(groups, Counter(), [run], 4000, 8, {}) == {"run": (groups[1],)}


def test_group_with_one_slow_node_hands_over_runs():
    groups = create_groups(2)
    runs = [create_run(f"run{index}", 2000, groups[index % 2]) for index in range(8)]
    assert plan_routes(groups, Counter(), runs, 4000, 8, {}) == {}
    routes = plan_routes(groups, Counter(), runs, 4000, 8, {groups[0][2]: 2.0})
    assert list(routes.values()) == [(groups[1],)]


def test_forecast_omits_the_runs_that_are_ending():
    groups = create_groups(2)
    runs = [
        create_run("ending", 5000, groups[0], remaining_seconds=1),
        create_run("lasting", 3000, groups[1], remaining_seconds=60),
    ]
    expected = {groups[0][0]: 100} | dict.fromkeys(groups[1], 3000)
    assert forecast_loads(Counter({groups[0][0]: 100}), runs) == pytest.approx(expected)
    assert forecast_new_run_rate(runs) == pytest.approx(5000)
    assert forecast_new_run_rate(runs[1:]) == pytest.approx(3000)
