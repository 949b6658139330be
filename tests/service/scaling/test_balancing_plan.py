"""The balancer's choices, for given rates."""

import itertools
import random
from collections import Counter

import pytest

from forkline.service.scaling import balancing_plan
from forkline.service.scaling.balancing_plan import (
    MAX_OPEN_STREAM_COUNT,
    BusyRun,
    plan_routes,
)
from forkline.service.scaling.load_forecast import FORECAST_SECONDS, ReservedLoads, build_forecast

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


def test_new_runs_replace_the_ending_runs_in_their_order_until_their_reservations_expire():
    groups = create_groups(3)
    runs = [
        create_run("lasting", 4000, groups[0]),
        create_run("later", 5000, groups[1], remaining_seconds=3),
        create_run("sooner", 3000, groups[2], remaining_seconds=1),
    ]
    forecast, reserved = build_forecast(Counter(), runs, {}), ReservedLoads()

    def predict_loads(now):
        reserved.adopt_forecast(forecast, now)
        return list(reserved.predict_loads({group[0]: 0 for group in groups}).values())

    assert predict_loads(0) == pytest.approx([7000, 8000, 3000])
    reserved.reserve_load("first", groups[2], 0)
    assert predict_loads(0) == pytest.approx([9000, 5000, 8000])
    reserved.reserve_load("second", groups[1], 0)
    assert predict_loads(0) == pytest.approx([run.rate + 50_000 / 12 for run in runs])
    assert predict_loads(FORECAST_SECONDS) == pytest.approx([7000, 8000, 3000])


def test_plan_ends_although_rounding_favors_each_of_several_equal_routes(monkeypatch):
    evaluate_route, call_counts = balancing_plan._evaluate_route, itertools.count()

    def count_evaluation(*arguments):
        assert next(call_counts) < 1000, "the plan does not end"
        return evaluate_route(*arguments)

    monkeypatch.setattr(balancing_plan, "_evaluate_route", count_evaluation)
    groups = [tuple(f"n{i}" for i in range(6) if i != omitted) for omitted in (5, 0, 1, 2, 3, 4)]
    route = groups[1], groups[3], groups[0]
    run = BusyRun("run", 9.893719806763285, groups[1], route, route, favored_group=groups[1])
    weights = {f"n{i}": 1.1051709180756477 if i in (3, 4) else 0.951229424500714 for i in range(6)}
    plan_routes(groups, Counter(), [run], 1, 8, weights)
    assert next(call_counts) > 0
