"""Scenario families. Each entry builds its design on demand."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from typing import Any

from calibration.designs import (
    REPOSITORY_SIZES,
    UNEVEN_SIZES,
    add_clones,
    add_forgery,
    add_near_clones,
    add_reexecutions,
    add_shared_ids,
    assign_prompts,
    assign_tree,
    build_branches,
    build_full_size,
    build_group,
    build_independent,
    build_prefixes,
    build_shards,
    build_trunk,
    build_windows,
    flatten_lineage,
    hide_sharing,
    inherit_items,
    repeat_workers,
    report_as,
    sample_pool,
    split_shards,
    vary_stddev,
)
from calibration.model import Scenario

_BASE_FAMILIES: dict[str, dict[str, Callable[[], Scenario]]] = {
    "overlap": {
        "independent": lambda: Scenario(build_independent(200)),
        "shared_50_percent": lambda: Scenario(build_group(200, 25, 25)),
        "shared_90_percent": lambda: Scenario(build_group(500, 180, 20)),
        "uneven_groups": lambda: Scenario(build_branches(UNEVEN_SIZES, 45, 5)),
        "uneven_flat_groups": lambda: Scenario(
            flatten_lineage(build_branches(UNEVEN_SIZES, 45, 5))
        ),
        "uniform_pool": lambda: Scenario(sample_pool(300, 1000, [50], 0)),
        "skewed_pool": lambda: Scenario(sample_pool(300, 3000, [50], 1.2)),
        "uneven_sample_counts": lambda: Scenario(sample_pool(300, 20_000, [5, 20, 400], 0.5)),
        "inherited": lambda: Scenario(
            inherit_items(assign_tree(build_independent(256, 8), 8, 4, 4), 8)
        ),
        "shared_core_and_outsiders": lambda: Scenario(
            build_group(300, 45, 5) + build_independent(20)
        ),
        "sliding_window_of_eight": lambda: Scenario(
            assign_tree(build_windows(8), 4), max_width_ratio=4.2
        ),
        "nested_prefixes": lambda: Scenario(build_prefixes(150)),
        "few_tests_missing": lambda: Scenario(
            [
                replace(w, items=w.items[: 200 - i % 13 // 12 * i])
                for i, w in enumerate(build_group(40, 200, 0))
            ],
            worker_stddev=0.03,
        ),
        "noisy_flat_groups": lambda: Scenario(
            flatten_lineage(build_branches(UNEVEN_SIZES, 45, 5)), worker_stddev=0.03
        ),
        "partial_sharing": lambda: Scenario(
            build_group(200, 50, 0), shared_fraction=0.5, max_width_ratio=1.5
        ),
    },
    "kinds": {
        "diluted_test_cases": lambda: Scenario(
            report_as(build_group(30, 25, 25), "test_case", observation=200)
        ),
        "diluted_uneven_groups": lambda: Scenario(
            report_as(build_branches(UNEVEN_SIZES, 45, 5), "test_case", observation=200)
        ),
        "diluted_prompts": lambda: Scenario(
            report_as(build_group(30, 25, 25), "prompt", observation=200)
        ),
        "diluted_prompts_and_forks": lambda: Scenario(
            report_as(assign_tree(build_group(200, 45, 5), 20), "prompt", observation=200),
            fork_stddevs=(0.05,),
        ),
        "diluted_prompts_noisy": lambda: Scenario(
            report_as(build_group(30, 45, 5), "prompt", observation=100), worker_stddev=0.05
        ),
        "diluted_observations": lambda: Scenario(
            report_as(build_group(30, 20, 30), "observation", test_case=100)
        ),
        "one_system_prompt": lambda: Scenario(
            add_shared_ids(build_independent(60, 200), "prompt", 1)
        ),
        "one_base_model": lambda: Scenario(
            add_shared_ids(build_independent(500, 1), "base_model", 1),
            "pass_fail",
            0.7,
            max_width_ratio=1.4,
        ),
        "prompt_effects": lambda: Scenario(
            assign_prompts(assign_tree(build_independent(240), 12), 8),
            fork_stddevs=(0.02,),
            group_stddev=0.02,
        ),
        "prompts_without_effect": lambda: Scenario(assign_prompts(build_independent(240), 8)),
        "inert_shared_prompts": lambda: Scenario(
            add_shared_ids(build_independent(12, 200), "prompt", 5)
        ),
    },
    "forks": {
        "no_effect": lambda: Scenario(assign_tree(build_independent(320), 8, 4)),
        "weak_effect": lambda: Scenario(
            assign_tree(build_independent(320), 8, 4), fork_stddevs=(0.008,)
        ),
        "strong_effect": lambda: Scenario(
            assign_tree(build_independent(320), 8, 4), fork_stddevs=(0.1,)
        ),
        "deep_effect": lambda: Scenario(
            assign_tree(build_independent(384), 6, 4, 4), fork_stddevs=(0, 0, 0.08)
        ),
        "effect_and_sharing": lambda: Scenario(
            assign_tree(build_group(300, 25, 25), 6), fork_stddevs=(0.1,)
        ),
        "uneven_no_effect": lambda: Scenario(
            build_branches(UNEVEN_SIZES, 0, 30), max_width_ratio=2.2
        ),
        "uneven_weak_effect": lambda: Scenario(
            build_branches(UNEVEN_SIZES, 0, 30), fork_stddevs=(0.01,), max_width_ratio=1.8
        ),
        "uneven_strong_effect": lambda: Scenario(
            build_branches(UNEVEN_SIZES, 0, 30), fork_stddevs=(0.1,), max_width_ratio=1.8
        ),
        "dominant_no_effect": lambda: Scenario(
            build_branches([300] + [3] * 10, 0, 30), max_width_ratio=4.5
        ),
        "dominant_weak_effect": lambda: Scenario(
            build_branches([300] + [3] * 10, 0, 30), fork_stddevs=(0.015,), max_width_ratio=2
        ),
        "two_branches": lambda: Scenario(
            build_branches([50, 50], 0, 30), fork_stddevs=(0.05,), max_width_ratio=5
        ),
        "two_uneven_branches": lambda: Scenario(
            build_branches([190, 10], 0, 30), fork_stddevs=(0.05,), max_width_ratio=7
        ),
        "three_branches": lambda: Scenario(
            build_branches([60, 30, 10], 0, 30), fork_stddevs=(0.02,), max_width_ratio=2.5
        ),
        "stray_lineage": lambda: Scenario(
            assign_tree(build_independent(999, 20), 10) + build_group(1, 0, 20, ("other",)),
            fork_stddevs=(0.02,),
            max_width_ratio=55,
        ),
        "reporting_ancestor": lambda: Scenario(build_trunk(), fork_stddevs=(0, 0, 0.03)),
    },
    "workers": {
        "one_worker": lambda: Scenario(build_independent(1)),
        "five_noisy_workers": lambda: Scenario(
            build_independent(5), worker_stddev=0.1, max_width_ratio=1.5
        ),
        "two_without_lineage": lambda: Scenario(
            build_group(2, 0, 50, ()), worker_stddev=0.2, max_width_ratio=5
        ),
        "four_without_lineage": lambda: Scenario(
            build_group(4, 0, 50, ()), worker_stddev=0.1, max_width_ratio=1.6
        ),
        "five_without_lineage": lambda: Scenario(
            build_group(5, 0, 50, ()), worker_stddev=0.1, max_width_ratio=1.5
        ),
        "two_shards": lambda: Scenario(build_group(2, 0, 50, ()), max_width_ratio=5),
        "noisy_unequal_workers": lambda: Scenario(
            vary_stddev(build_independent(12), 10), worker_stddev=0.1, max_width_ratio=1.6
        ),
        "one_large_worker": lambda: Scenario(
            build_independent(1, 5000) + build_independent(20, 10), max_width_ratio=7
        ),
        "one_medium_worker": lambda: Scenario(
            build_independent(1, 500) + build_independent(20, 10), max_width_ratio=2.5
        ),
        "one_large_worker_noisy": lambda: Scenario(
            build_independent(1, 5000) + build_independent(20, 10),
            worker_stddev=0.2,
            max_width_ratio=2.3,
        ),
        "one_large_worker_weak_noise": lambda: Scenario(
            build_independent(1, 5000) + build_independent(20, 10),
            worker_stddev=0.05,
            max_width_ratio=1.9,
        ),
        "precision_ratio_1e6": lambda: Scenario(
            vary_stddev(build_independent(2), 1e3), max_width_ratio=4000
        ),
        "precision_ratio_1e18": lambda: Scenario(
            vary_stddev(build_independent(100), 1e9), max_width_ratio=4
        ),
        "one_imprecise_worker": lambda: Scenario(
            [*build_independent(30), replace(build_independent(1)[0], item_stddev=400)],
            worker_stddev=0.1,
            max_width_ratio=1.8,
        ),
        "noisy_400_unequal": lambda: Scenario(
            vary_stddev(build_independent(400), 16), worker_stddev=0.15
        ),
        "precision_ratio_4": lambda: Scenario(vary_stddev(build_independent(100), 2)),
        "precision_ratio_100": lambda: Scenario(
            vary_stddev(build_independent(30), 10), max_width_ratio=1.5
        ),
    },
    "shards": {
        "shards_by_repository": lambda: Scenario(
            build_shards(REPOSITORY_SIZES, 0.1),
            "pass_fail",
            0.5,
            max_bias=0.25,
            max_width_ratio=5.3,
        ),
        "branches_by_repository": lambda: Scenario(
            split_shards(build_shards(REPOSITORY_SIZES, 0.1), 5), max_bias=0.25, max_width_ratio=5.5
        ),
        "shards_by_length": lambda: Scenario(
            build_shards(range(5, 205, 5), 0.1), "gaussian", max_bias=0.25, max_width_ratio=5.6
        ),
        "costs_by_length": lambda: Scenario(
            build_shards([20] * 50, 0.1, 5), "gaussian", max_bias=0.25, max_width_ratio=2.5
        ),
        "weak_costs_by_length": lambda: Scenario(
            build_shards([20] * 50, 0.03, 20),
            "gaussian",
            max_width_ratio=2.5,
        ),
        "weak_costs_400_workers": lambda: Scenario(
            build_shards([20] * 400, 0.01, 100), "gaussian", max_width_ratio=5.5
        ),
        "weak_costs_in_range": lambda: Scenario(
            build_shards([20] * 50, 0.03, 20),
            "gaussian",
            score_range=(-10, 10),
            max_bias=0.25,
            max_width_ratio=4,
        ),
        "costs_by_repository": lambda: Scenario(
            build_shards([200, 150, 100, 80, 60], 0.1, 6),
            "gaussian",
            max_bias=0.25,
            max_width_ratio=11,
        ),
        "large_branch_differs": lambda: Scenario(
            [
                replace(w, offset=0.1 if w.path[1] else -0.1)
                for w in build_branches([160] + [4] * 40, 0, 100)
            ],
            fork_stddevs=(0.03,),
            max_bias=0.25,
            max_width_ratio=17,
        ),
        "size_and_effects": lambda: Scenario(
            split_shards(build_shards([10 * size for size in UNEVEN_SIZES], 0.02), 30),
            fork_stddevs=(0.05,),
            max_bias=0.25,
            max_width_ratio=2,
        ),
        "repeated_shards": lambda: Scenario(
            repeat_workers(build_independent(8), 30), worker_stddev=0.02, group_stddev=0.1
        ),
        "repeated_shards_and_forks": lambda: Scenario(
            assign_tree(repeat_workers(build_independent(12), 10), 10),
            fork_stddevs=(0.1,),
            group_stddev=0.1,
        ),
    },
    "adversarial": {
        "clones": lambda: Scenario(add_clones(build_group(100, 45, 5), 500), worker_stddev=0.06),
        "clones_among_few": lambda: Scenario(
            add_clones(build_independent(8), 500), worker_stddev=0.1
        ),
        "clones_with_observations": lambda: Scenario(
            add_clones(build_group(100, 45, 5), 500, 10), worker_stddev=0.06
        ),
        "near_clones": lambda: Scenario(
            add_near_clones(build_group(100, 45, 5), 500), worker_stddev=0.06
        ),
        "near_clones_among_few": lambda: Scenario(
            add_near_clones(build_independent(8), 500), worker_stddev=0.1
        ),
        "jittered_clones": lambda: Scenario(
            add_clones(build_independent(8), 500), worker_stddev=0.1, clone_jitter=5e-4
        ),
        "jittered_near_clones": lambda: Scenario(
            add_near_clones(build_group(100, 45, 5), 500),
            worker_stddev=0.06,
            clone_jitter=5e-4,
        ),
        "jittered_near_clones_among_few": lambda: Scenario(
            add_near_clones(build_independent(8), 500),
            worker_stddev=0.1,
            clone_jitter=5e-4,
        ),
        "noisy_clones_among_few": lambda: Scenario(
            add_clones(build_independent(8), 500), worker_stddev=0.1, clone_jitter=0.02
        ),
        "reexecution_storm": lambda: Scenario(add_reexecutions(build_independent(20), [100], True)),
        "all_reexecuted": lambda: Scenario(
            add_reexecutions(build_independent(100), [1] * 100, True)
        ),
        "all_reexecuted_afresh": lambda: Scenario(
            add_reexecutions(build_independent(100), [1] * 100, False), max_width_ratio=1.5
        ),
        "forged_far": lambda: Scenario(add_forgery(assign_tree(build_independent(200), 10), 0.15)),
        "forged_near": lambda: Scenario(add_forgery(build_independent(30), 0.02)),
        "forged_outlier": lambda: Scenario(
            add_forgery(build_independent(30), 5), max_width_ratio=18
        ),
        "forged_beside_shared": lambda: Scenario(
            add_forgery(build_group(200, 45, 5), 0.15), max_width_ratio=2.3
        ),
        "undeclared_90_percent": lambda: Scenario(hide_sharing(build_group(50, 45, 5))),
        "undeclared_30_percent": lambda: Scenario(hide_sharing(build_group(1000, 15, 35))),
        "undeclared_in_branches": lambda: Scenario(
            hide_sharing(build_branches([30] * 10, 45, 5)), max_width_ratio=1.7
        ),
        "undeclared_10_percent": lambda: Scenario(
            hide_sharing(build_group(200, 5, 45)),
            expected_failure="independent workers with smaller precisions give the same records",
        ),
    },
    "estimated_precision": {
        "5_samples_one_worker": lambda: Scenario(
            build_independent(1, 5), "gaussian", max_width_ratio=1.5
        ),
        "5_samples_shared": lambda: Scenario(
            build_group(100, 4, 1), "gaussian", max_width_ratio=1.6
        ),
        "5_samples": lambda: Scenario(build_independent(200, 5), "gaussian"),
        "3_samples": lambda: Scenario(build_independent(200, 3), "gaussian"),
        "10_samples_unequal": lambda: Scenario(
            vary_stddev(build_independent(200, 10), 8), "gaussian", max_width_ratio=2
        ),
        "skewed_20_workers": lambda: Scenario(build_independent(20, 20), "exponential"),
        "skewed_400_workers": lambda: Scenario(build_independent(400, 20), "exponential"),
        "lognormal_10_workers": lambda: Scenario(build_independent(10, 50), "lognormal"),
        "skewed_unequal": lambda: Scenario(
            vary_stddev(build_independent(100, 30), 3), "exponential", max_width_ratio=1.4
        ),
        "graded_30_workers": lambda: Scenario(build_independent(30, 20), "graded", 0.97),
        "graded_400_workers": lambda: Scenario(build_independent(400, 20), "graded", 0.99),
        "graded_shared": lambda: Scenario(build_group(50, 180, 20), "graded", 0.95),
        "graded_one_log": lambda: Scenario(
            build_independent(1, 100), "graded", 0.97, max_width_ratio=1.5
        ),
        "far_from_zero": lambda: Scenario(
            build_independent(50, 20), "gaussian", 100, max_width_ratio=9
        ),
        "graded_one_log_in_range": lambda: Scenario(
            build_independent(1, 100), "graded", 0.97, score_range=(0, 1), max_width_ratio=1.6
        ),
        "graded_shared_in_range": lambda: Scenario(
            build_group(50, 180, 20), "graded", 0.95, score_range=(0, 1)
        ),
        "lognormal_50_workers": lambda: Scenario(build_independent(50, 20), "lognormal"),
        "lognormal_one_test_each": lambda: Scenario(build_independent(300, 1), "lognormal"),
        "one_single_score": lambda: Scenario(
            build_independent(50, 20) + build_independent(1, 1), "gaussian", -100
        ),
        "skewed_shared": lambda: Scenario(build_group(100, 90, 10), "exponential"),
        "skewed_half_shared": lambda: Scenario(build_group(100, 10, 10), "exponential"),
        "skewed_5_samples": lambda: Scenario(
            build_group(100, 3, 2), "exponential", max_width_ratio=1.7
        ),
    },
    "pass_rates": {
        "one_log": lambda: Scenario(build_independent(1), "pass_fail", 0.42),
        "one_log_at_98": lambda: Scenario(
            build_independent(1), "pass_fail", 0.98, max_width_ratio=1.6
        ),
        "20_workers_at_98": lambda: Scenario(build_independent(20), "pass_fail", 0.98),
        "400_workers_at_98": lambda: Scenario(build_independent(400), "pass_fail", 0.98),
        "400_workers_near_0": lambda: Scenario(
            build_independent(400), "pass_fail", 0.001, max_width_ratio=3.3
        ),
        "shared_at_98": lambda: Scenario(build_group(100, 180, 20), "pass_fail", 0.98),
        "groups_at_95": lambda: Scenario(build_branches(UNEVEN_SIZES, 45, 5), "pass_fail", 0.95),
        "one_test_each": lambda: Scenario(
            build_independent(300, 1), "pass_fail", 0.9, max_width_ratio=1.5
        ),
        "three_workers_at_90": lambda: Scenario(
            build_independent(3, 10), "pass_fail", 0.9, max_width_ratio=3
        ),
        "rates_with_forks": lambda: Scenario(
            assign_tree(build_independent(200), 8), "pass_fail", 0.85, fork_stddevs=(0.04,)
        ),
        "rates_undeclared": lambda: Scenario(
            hide_sharing(build_group(200, 90, 10)), "pass_fail", 0.9
        ),
        "rates_with_clones": lambda: Scenario(add_clones(build_independent(10), 500), "pass_fail"),
    },
    "full_size": {
        "40000_shared": lambda: Scenario(build_full_size(180, 20)),
        "40000_six_level_effects": lambda: Scenario(
            build_full_size(0, 20), fork_stddevs=(0.01,) * 6
        ),
        "40000_inherited": lambda: Scenario(
            inherit_items(build_full_size(0, 25), 25), fork_stddevs=(0.02,) * 6
        ),
        "40000_pass_rates": lambda: Scenario(build_full_size(0, 20), "pass_fail", 0.95),
        "40000_reexecuted": lambda: Scenario(
            add_reexecutions(build_full_size(0, 20), [1] * 2000, False)
        ),
    },
}
# These scenarios meet their width bounds only with a declaration. The number applies without it.
_INDEPENDENT, _SHARDS = {"precisions": "independent"}, {"branch_depth": 0}
_DECLARATIONS: dict[str, tuple[dict[str, Any], float]] = {
    "noisy_unequal_workers": (_INDEPENDENT, 2.8),
    "precision_ratio_1e18": (_INDEPENDENT, 4e7),
    "one_imprecise_worker": (_INDEPENDENT, 200),
    "noisy_400_unequal": (_INDEPENDENT, 1.9),
    "precision_ratio_100": (_INDEPENDENT, 2.9),
    "lognormal_10_workers": (_INDEPENDENT, 1.35),
    "groups_at_95": (_SHARDS, 2.1),
    "40000_pass_rates": (_SHARDS, 2),
}


def _build_variant(build: Callable[[], Scenario], **changes: Any) -> Scenario:
    return replace(build(), **changes)


def _iterate_variants(
    family: dict[str, Callable[[], Scenario]],
) -> Iterator[tuple[str, Callable[[], Scenario]]]:
    for name, build in family.items():
        if name in _DECLARATIONS:
            declarations, max_width_ratio = _DECLARATIONS[name]
            yield name, partial(_build_variant, build, max_width_ratio=max_width_ratio)
            yield f"{name}_declared", partial(_build_variant, build, declarations=declarations)
        else:
            yield name, build


FAMILIES = {title: dict(_iterate_variants(family)) for title, family in _BASE_FAMILIES.items()}
SCENARIOS = {name: build for family in FAMILIES.values() for name, build in family.items()}
