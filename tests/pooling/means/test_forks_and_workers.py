"""The interval covers the forks, workers and attempts that the records leave open."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
import pytest

import forkline
from calibration.designs import build_branches
from calibration.scenarios import SCENARIOS
from calibration.trials import find_failure, measure_scenario
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    build_tree,
    get_half_width,
    list_ids,
)


@pytest.mark.parametrize("small_lineage", [["root", "small"], ["root"], ["other"]])
@pytest.mark.parametrize("sample_count", [1, 50])
def test_fork_of_one_worker_is_a_second_draw(small_lineage: list[str], sample_count: int) -> None:
    records = [r | {"sample_count": 50} for r in build_tree(1, 60)]
    records.append(build_record("small", 1.0, lineage=small_lineage, sample_count=sample_count))

    explanation = forkline.explain(records)

    assert (explanation.branch_count, explanation.result.limiting_factor) == (2, "few_branches")
    assert get_half_width(explanation.result) > 2


def test_interval_covers_equal_weights_if_good_subforks_get_more_workers() -> None:
    effects = np.linspace(-0.5, 0.5, 6)
    records = [
        build_record(f"w{branch}-{fork}-{i}", effect, lineage=["root", f"b{branch}", f"c{fork}"])
        for branch in range(10)
        for fork, effect in enumerate(effects)
        for i in range(6 if effect == effects.max() else 1)
    ]

    result = forkline.pool(records)

    assert result.interval.lower < 0 < 0.2 < result.estimate
    assert forkline.pool(records, branch_depth=0).interval.lower > 0.1


def build_two_forks(list_tests: Callable[[str], list[str]]) -> list[RecordDict]:
    return [
        record | {"evidence": {"test_case": list_tests(name), "observation": [f"log-{name}"]}}
        for record in build_tree(2, 64, fork_stddev=1)
        for name in [record["worker_id"]]
    ]


@pytest.mark.parametrize("test_count", [10, 5], ids=["whole", "part"])
def test_copies_with_an_observation_of_their_own_do_not_narrow(test_count: int) -> None:
    records = build_two_forks(lambda name: list_ids(name, 10))
    copies = [
        record | {"worker_id": f"c{i}", "lineage": ["root", f"new-{i}"], "evidence": evidence}
        for i, record in enumerate(records[::10])
        for tests in [record["evidence"]["test_case"][:test_count]]
        for evidence in [{"test_case": tests, "observation": [f"log-c{i}"]}]
    ]

    expected, result = forkline.pool(records), forkline.pool(records + copies)

    assert get_half_width(result) >= get_half_width(expected) * (1 - 1e-9)
    assert result.distinct_evidence.count == expected.distinct_evidence.count + len(copies)


@pytest.mark.parametrize("has_one_suite", [False, True])
def test_worker_ids_that_are_unique_only_within_a_fork_keep_the_forks(has_one_suite: bool) -> None:
    records = build_two_forks(lambda name: list_ids("suite" if has_one_suite else name, 10))
    renamed = [record | {"worker_id": record["worker_id"].split("-")[1]} for record in records]

    expected, result = forkline.pool(records), forkline.pool(renamed)

    assert result.estimate == pytest.approx(expected.estimate)
    assert get_half_width(result) == pytest.approx(get_half_width(expected))


def test_reexecutions_under_another_lineage_do_not_narrow() -> None:
    records = build_two_forks(lambda name: list_ids(name, 10))
    repeats = [r | {"lineage": ["root"], "estimate": r["estimate"] - 1e-3} for r in records[::10]]

    result = forkline.pool(records + repeats)

    assert get_half_width(result) >= 0.99 * get_half_width(forkline.pool(records))


@pytest.mark.parametrize("scale", [1, 100])
def test_interval_covers_any_number_of_equal_attempts(scale: int) -> None:
    rng = np.random.default_rng(0)
    outcomes = scale * (rng.random((500, 8)) < rng.beta(1, 4, (500, 1)))
    records = [
        forkline.Record.from_scores([float(score)], [f"t{test}"], worker_id=f"w{test}")
        for (test, _), score in np.ndenumerate(outcomes)
    ]

    interval = forkline.pool(records).interval

    assert interval.lower < outcomes.mean() < interval.upper


@pytest.mark.parametrize("has_new_worker_ids", [False, True])
def test_interval_contains_that_without_the_reruns_of_failures(has_new_worker_ids: bool) -> None:
    def build_attempt(worker_id: str, attempt: int, tests: np.ndarray) -> forkline.Record:
        log = f"log-{worker_id}-{attempt}"
        evidence = {"test_case": [f"t{test}" for test in tests], "observation": [log]}
        return forkline.Record.from_scores(passes[tests].tolist(), evidence, worker_id=worker_id)

    passes, shards = np.random.default_rng(0).random(3000) < 0.7, np.split(np.arange(3000), 60)
    records = [build_attempt(f"w{i}", 0, shard) for i, shard in enumerate(shards)]
    reruns = [
        build_attempt(f"rerun-{i}" if has_new_worker_ids else f"w{i}", 1, shard[~passes[shard]])
        for i, shard in enumerate(shards)
    ]

    expected, interval = forkline.pool(records).interval, forkline.pool(records + reruns).interval

    assert interval.lower <= expected.lower
    assert interval.upper >= expected.upper - 1e-12


@pytest.mark.parametrize("seed", range(8))
def test_names_do_not_choose_among_clones_in_different_forks(seed: int) -> None:
    rng, records = np.random.default_rng(seed), build_tree(3, 6, fork_stddev=0.3)
    records += [record | {"lineage": ["root", f"b{rng.integers(3)}"]} for record in records[::2]]

    def rename_records() -> list[RecordDict]:
        forks, workers = rng.permutation(3), rng.permutation(len(records))
        return [
            r
            | {"worker_id": str(worker), "lineage": ["root", f"f{forks[int(r['lineage'][1][1])]}"]}
            for r, worker in zip(records, workers, strict=True)
        ]

    widths = [get_half_width(forkline.pool(rename_records())) for _ in range(6)]

    assert max(widths) == pytest.approx(min(widths))


def test_even_forking_narrows_the_interval_of_a_large_branch_that_differs() -> None:
    uneven = SCENARIOS["large_branch_differs"]()
    pairs = zip(uneven.workers, build_branches([4] * 80, 0, 100), strict=True)
    workers = [replace(worker, path=even.path) for worker, even in pairs]
    scenario = replace(uneven, workers=workers, max_width_ratio=15)

    [measurement] = measure_scenario(scenario, 200, seed=0)

    assert find_failure(scenario, measurement) == ""
