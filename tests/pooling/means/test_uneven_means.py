"""The interval covers uneven forks, and a setting that only one worker has."""

import numpy as np
import pytest

import forkline
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import (
    flatten_evidence,
    get_half_width,
    list_ids,
    summarize_private_scores,
)


@pytest.mark.parametrize(("stddev", "best_size"), [(0.05, 20), (0.07, 12)])
def test_selected_subforks_with_weak_effects_are_covered(stddev, best_size):
    def draw_records(rng):
        workers = [
            (effect, ["s", f"b{branch}", f"c{fork}"])
            for branch, effects in enumerate(rng.normal(0, stddev, (8, 8)))
            for fork, effect in enumerate(effects)
            for _ in range(best_size if fork == effects.argmax() else 1)
        ]
        return [
            summarize_private_scores(index, rng.normal(effect, 1, 20), lineage)
            for index, (effect, lineage) in enumerate(workers)
        ]

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize(
    ("kind", "input_count", "is_flat"),
    [
        ("prompt", 20, False),
        ("base_model", 0, False),
        ("observation", 1, False),
        ("prompt", 0, True),
    ],
)
def test_second_setting_of_one_worker_is_covered(kind, input_count, is_flat):
    settings = (np.arange(60) == 0).astype(int)

    def draw_records(rng):
        for index, effect in enumerate(rng.normal(0, 0.4, 2)[settings]):
            ids = [f"setting-{settings[index]}", *list_ids(f"input-{index}", input_count)]
            lineage = ["s", f"f{index % 10}"]
            record = summarize_private_scores(
                index, rng.normal(effect, 1, 20), lineage, **{kind: ids}
            )
            yield flatten_evidence(record) if is_flat else record

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("kind", ["prompt", "observation"])
def test_worker_that_only_lacks_a_common_id_adds_no_width(kind):
    rows = np.random.default_rng(0).normal(size=(60, 20))

    complete, lacking = (
        forkline.pool(
            summarize_private_scores(index, row, ["s"], **{kind: ["common"] * (index >= start)})
            for index, row in enumerate(rows)
        )
        for start in (0, 1)
    )

    assert get_half_width(lacking) == pytest.approx(get_half_width(complete), rel=0.01)


@pytest.mark.parametrize("is_uneven", [False, True])
def test_informative_branch_size_is_rare_without_selection(is_uneven):
    """A gate refuses every run with this warning, whose significance level is 2%."""
    sizes = np.arange(1, 13) if is_uneven else np.resize([6, 7], 12)
    branches, rng = np.repeat(np.arange(12), sizes), np.random.default_rng(0)

    results = [
        forkline.pool(
            summarize_private_scores(i, rng.normal(effect, 1, 10), ["s", f"f{branches[i]}"])
            for i, effect in enumerate(rng.normal(0, 0.1, 12)[branches])
        )
        for _ in range(300)
    ]

    warning_rate = np.mean(["informative_branch_size" in result.warnings for result in results])
    assert warning_rate <= 0.045  # three standard errors above 2%


def test_discounts_do_not_make_even_forks_uneven():
    rng = np.random.default_rng(0)
    suite, records = rng.random(200) < 0.9, []
    for index in range(512):
        lineage = ["s", f"f{index % 16}", f"g{index // 16 % 2}"]
        tests, passes = (index, rng.random(200) < 0.5) if index < 20 else (-1, suite)
        records.append(summarize_private_scores(tests, np.r_[passes, True], lineage))
        records[-1]["worker_id"] = records[-1]["evidence"]["test_case"][0] = f"worker-{index}"

    assert forkline.pool(records).interval.upper < 0.6
