"""The effect of a shared prompt counts beside any other IDs, and under any `branch_depth`."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from scipy import stats

import forkline
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import Z_95, RecordDict, build_record, get_half_width, list_ids

PROMPT_EFFECTS = [-0.4, -0.2, 0.0, 0.1, 0.5]
PROMPT_MARGIN = stats.t.ppf(0.975, 4) * stats.sem(PROMPT_EFFECTS)
# From a worker's index, tests and prompt.
EvidenceBuilder = Callable[[int, list[str], str], Any]


def list_setup_ids(worker: int) -> list[str]:
    return [f"setup-{index}" for index in range(20) if index != worker]


LAYOUTS: dict[str, EvidenceBuilder] = {
    "by_kind": lambda _, tests, prompt: {"test_case": tests, "prompt": [prompt]},
    "test_prompts": lambda _, tests, prompt: {
        "test_case": tests,
        "prompt": [prompt, *(f"prompt-of-{test}" for test in tests)],
    },
    "crossed_templates": lambda i, tests, prompt: {
        "test_case": tests,
        "prompt": [prompt, f"template-{i % 7}", f"examples-{i % 11}"],
    },
    "observations": lambda i, tests, prompt: {
        "test_case": tests,
        "observation": [prompt, *list_setup_ids(i), *list_ids(f"log-{i}", 50)],
    },
    "only_prompts": lambda _, tests, prompt: {"prompt": [prompt, *tests]},
    "flat": lambda _, tests, prompt: [prompt, *tests],
    "flat_with_setup": lambda i, tests, prompt: [prompt, *tests, *list_setup_ids(i)],
}
OVERLAPS: dict[str, Callable[[int, np.random.Generator], Any]] = {
    "disjoint": lambda i, _: np.arange(50 * i, 50 * i + 50),
    "common": lambda i, _: np.r_[:45, 45 + 5 * i : 50 + 5 * i],
    "pool": lambda _, rng: rng.choice(200, 50, replace=False),
}


def build_run(layout: str, overlap: str, fork_count: int = 16) -> list[RecordDict]:
    rng = np.random.default_rng(0)
    scores, records = rng.normal(size=8000), []
    for index in range(160):
        tests, prompt = OVERLAPS[overlap](index, rng), index % 5
        evidence = LAYOUTS[layout](index, [f"t{test}" for test in tests], f"prompt-{prompt}")
        estimate = scores[tests].mean() + PROMPT_EFFECTS[prompt]
        fields = {"evidence": evidence, "lineage": ["root", f"fork-{index % fork_count}"]}
        records.append(build_record(f"w{index}", estimate, 50, sample_count=50, **fields))
    return records


@pytest.mark.parametrize("branch_depth", [None, 0])
@pytest.mark.parametrize("overlap", OVERLAPS)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_five_prompts_are_five_draws(layout: str, overlap: str, branch_depth: int | None) -> None:
    result = forkline.pool(build_run(layout, overlap), branch_depth=branch_depth)

    assert get_half_width(result) > 0.9 * PROMPT_MARGIN
    # There the setup IDs may be samples, whose own effect has one degree of freedom.
    if (layout, overlap, branch_depth) != ("flat_with_setup", "common", None):
        assert get_half_width(result) < 1.4 * PROMPT_MARGIN


@pytest.mark.parametrize("fork_count", [2, 3])
def test_few_forks_do_not_cancel_the_effect_of_crossed_prompts(fork_count: int) -> None:
    result = forkline.pool(build_run("by_kind", "disjoint", fork_count))

    assert get_half_width(result) > 0.9 * PROMPT_MARGIN


def test_fixed_kinds_removes_the_effect_of_prompts() -> None:
    result = forkline.pool(build_run("test_prompts", "disjoint"), fixed_kinds=["prompt"])

    assert get_half_width(result) < 0.1 * PROMPT_MARGIN


def test_shards_with_a_prompt_each_are_draws_of_prompts() -> None:
    records = build_run("by_kind", "disjoint")[:5]

    shards, draws = (forkline.pool(records, branch_depth=depth) for depth in (0, None))

    assert get_half_width(shards) == pytest.approx(get_half_width(draws), rel=0.05)


def test_prompts_of_tests_add_no_width() -> None:
    records = build_run("test_prompts", "pool")
    for index, record in enumerate(records):
        record["estimate"] -= PROMPT_EFFECTS[index % 5]
        del record["evidence"]["prompt"][0]

    fixed = forkline.pool(records, fixed_kinds=["prompt"], branch_depth=0)

    result = forkline.pool(records, branch_depth=0)
    assert get_half_width(result) == pytest.approx(get_half_width(fixed))


def test_private_ids_of_a_flat_list_do_not_dilute_its_shared_tests() -> None:
    rng = np.random.default_rng(0)
    records = [
        build_record(f"w{i}", rng.normal(0, 0.07), 100, evidence=ids, sample_count=100)
        for i in range(20)
        for ids in [list_ids("shared", 50) + list_ids(f"w{i}", 50)]
    ]
    diluted = [
        r | {"evidence": r["evidence"] + list_ids(f"log{i}", 500)} for i, r in enumerate(records)
    ]

    by_kind = [
        r | {"evidence": {"test_case": r["evidence"][:100], "observation": r["evidence"][100:]}}
        for r in diluted
    ]

    expected = get_half_width(forkline.pool(records))

    assert get_half_width(forkline.pool(by_kind)) == pytest.approx(expected, rel=0.01)
    # The flat lists are also those of the 50 shared tests alone, with two repeats each.
    assert get_half_width(forkline.pool(diluted)) == pytest.approx(Z_95 / 50**0.5, rel=0.01)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_factors_do_not_depend_on_partitions_or_arrival_order(layout: str) -> None:
    records = build_run(layout, "pool")

    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)

    result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))
    assert result == forkline.pool(records)
