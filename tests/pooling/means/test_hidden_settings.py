"""A prompt's effect counts however many other sets of workers share a test or an example."""

from collections.abc import Callable, Sequence

import numpy as np
import pytest
from scipy import stats

import forkline
from calibration.shared_tests import DESIGNS, MAX_MISS_RATE, measure_design
from forkline.pooling.means import sampled_sets, setting_factors
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    flatten_evidence,
    get_half_width,
    list_ids,
)

EFFECTS = 0.3 * stats.norm.ppf((np.arange(12) + 0.5) / 12)


def build_run(
    worker_count: int,
    pool_size: int,
    choose_prompt: Callable[[int], int | None],
    effects: Sequence[float] | np.ndarray = EFFECTS,
    test_count: int = 100,
    example_count: int = 0,
) -> list[RecordDict]:
    """Each worker draws its tests from one pool, and its examples from 24."""
    rng = np.random.default_rng(0)
    scores, names, records = rng.normal(size=pool_size), np.array(list_ids("t", pool_size)), []
    for index in range(worker_count):
        tests, prompt = rng.choice(pool_size, test_count, replace=False), choose_prompt(index)
        prompts = [f"example-{n}" for n in rng.choice(24, example_count, replace=False)]
        prompts += [] if prompt is None else [f"prompt-{prompt}"]
        evidence = {"test_case": names[tests].tolist(), "prompt": prompts, "base_model": ["model"]}
        estimate = scores[tests].mean() + (0 if prompt is None else effects[prompt])
        fields = {"evidence": evidence, "lineage": ["root", f"fork-{index % 17}"]}
        records.append(
            build_record(f"w{index}", estimate, test_count, sample_count=test_count, **fields)
        )
    return records


def compute_flat_ratio(records: list[RecordDict]) -> float:
    """Return the width as flat lists over that by kind."""
    flat = forkline.pool(map(flatten_evidence, records))
    return get_half_width(flat) / get_half_width(forkline.pool(records))


@pytest.mark.parametrize(("worker_count", "pool_size"), [(96, 400), (500, 1500), (300, 3000)])
def test_prompts_among_sampled_tests(worker_count: int, pool_size: int) -> None:
    assert 0.95 < compute_flat_ratio(build_run(worker_count, pool_size, lambda n: n % 12)) < 1.2


def test_prompt_of_nearly_all_workers() -> None:
    records = build_run(256, 600, lambda n: 0 if n % 13 else 7 + n % 5)

    assert 0.95 < compute_flat_ratio(records) < 1.2


def test_main_prompt_beside_rare_ones_and_rare_tests() -> None:
    records = build_run(100, 1200, lambda n: 0 if n > 5 else 1 + n % 2, effects=[0, 0.1, 0.05])

    assert 0.5 < compute_flat_ratio(records) < 2


def test_prompt_of_some_workers() -> None:
    records = build_run(200, 300, lambda n: 0 if n % 5 < 2 else None, effects=[0.5])

    # The prompt moves the estimate by 0.2, and the tests alone have the margin 0.11.
    assert get_half_width(forkline.pool(map(flatten_evidence, records))) > 0.31


def test_many_prompts_with_as_few_holders_as_a_test() -> None:
    """No search finds these, and the estimate of their variance is noisy."""
    lower, _, upper = measure_design(DESIGNS["list_many_prompts"], 50, seed=0).T

    miss_count = np.count_nonzero((lower > 0) | (upper < 0))
    assert miss_count <= stats.binom.ppf(0.99, 50, 2 * MAX_MISS_RATE)


def test_prompts_of_the_briefs_size() -> None:
    records = build_run(40_000, 40, lambda n: n % 12, effects=4 * EFFECTS, test_count=36)

    assert 0.95 < compute_flat_ratio(records) < 1.1


@pytest.mark.parametrize("member_count", [2**12, 2**14])
def test_limit_on_memberships_hides_no_prompt(
    monkeypatch: pytest.MonkeyPatch, member_count: int
) -> None:
    records = build_run(1000, 110, lambda n: n % 12, effects=4 * EFFECTS)
    expected = get_half_width(forkline.pool(records))
    for module in (sampled_sets, setting_factors):
        monkeypatch.setattr(module, "MAX_MEMBER_COUNT", member_count)

    assert get_half_width(forkline.pool(map(flatten_evidence, records))) > 0.85 * expected


def test_examples_do_not_displace_two_system_prompts() -> None:
    records = build_run(3000, 100, lambda n: n % 2, effects=[0.2, 1.0], example_count=16)

    assert get_half_width(forkline.pool(records)) > stats.t.ppf(0.975, 1) * 0.4


def test_examples_do_not_displace_randomly_assigned_system_prompts() -> None:
    """Each example has two thirds of the workers, so 24 sets are larger than a system prompt's."""
    prompts = np.random.default_rng(1).integers(2, size=3000).tolist()
    records = build_run(3000, 180, prompts.__getitem__, [0.2, 1.0], 180, example_count=16)
    for record in records:
        record["evidence"]["test_case"] += list_ids(record["worker_id"], 20)
        record |= {"sample_count": 200, "precision": 200.0}
        del record["evidence"]["base_model"]

    # Student's margin for the two prompts is 5.1.
    assert get_half_width(forkline.pool(records)) > 4


@pytest.mark.parametrize("pool_size", [110, 600, 5000])
def test_sampled_tests_alone_add_little_width(pool_size: int) -> None:
    records = build_run(300, pool_size, lambda _: None)
    for record in records:
        del record["evidence"]["base_model"]
        record["evidence"]["observation"] = [f"log-{record['worker_id']}"]

    assert compute_flat_ratio(records) < 1.15


def test_search_depends_on_neither_partitions_nor_names(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sampled_sets, "MAX_MEMBER_COUNT", 2**14)
    records = list(map(flatten_evidence, build_run(400, 4000, lambda n: n % 12)))
    renamed = [
        item | {"worker_id": f"other-{n}", "evidence": [f"x{id_}" for id_ in item["evidence"]]}
        for n, item in enumerate(records[::-1])
    ]

    reduction, expected = (
        LocalReduction(encode_records(records[::-1]), partition_count=3),
        forkline.pool(records),
    )

    assert reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS)) == expected
    assert get_half_width(forkline.pool(renamed)) == pytest.approx(get_half_width(expected))


@pytest.mark.parametrize(
    "name",
    ["list_overlapping_prompts", "list_overlapping_weak_prompts", "list_two_optional_prompts"],
)
def test_prompts_that_do_not_divide_the_workers_are_covered(name: str) -> None:
    lower, _, upper = measure_design(DESIGNS[name], 200, seed=0).T

    miss_count = np.count_nonzero((lower > 0) | (upper < 0))
    assert miss_count <= stats.binom.ppf(0.9, 200, 2 * MAX_MISS_RATE)


def test_two_disjoint_prompts_of_some_workers_are_a_factor() -> None:
    records = build_run(192, 300, lambda n: n % 3 if n % 3 < 2 else None, effects=[0.05, 0.05])

    assert 0.9 < compute_flat_ratio(records) < 1.2
