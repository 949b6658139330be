"""Removes one part of the method for means at a time. See journal/smaller-method.md.

Run from the repository root: python -m experiments.method_ablations [TITLE...]
"""

import importlib
import inspect
import multiprocessing
import sys

from calibration.scenarios import SCENARIOS
from calibration.trials import measure_scenario

TRIAL_COUNT = 1500
PROCESS_COUNT = 8

# By title: the module of forkline.pooling.method, a piece of its source, the text that replaces
# it, and the scenarios to measure.
ABLATIONS: dict[str, tuple[str, str, str, str]] = {
    "Merging re-executions": (
        "units",
        "columns.worker_indexes[records]",
        "np.arange(len(records))",
        "reexecution_storm all_reexecuted_afresh",
    ),
    "Merging clones": (
        "copies",
        "if not len(rows):",
        "if True:",
        "clones_among_few rates_with_clones",
    ),
    "Pass/fail model": (
        "score_model",
        "if _are_pass_rates(columns)",
        "if False",
        "one_log_at_98 shared_at_98 400_workers_at_98",
    ),
    "Placeholders": (
        "score_model",
        "is_placeholder[units.records]",
        "units.records < 0",
        "one_single_score lognormal_one_test_each 400_workers_near_0",
    ),
    "Pooling beside equal scores": (
        "score_model",
        "(lacks_spread & (counts > 1)).any()",
        "False",
        "graded_400_workers",
    ),
    "Variance slope": (
        "score_model",
        "if len(weights) < 3 or",
        "if True or",
        "skewed_5_samples graded_shared lognormal_10_workers",
    ),
    "Views by kind": (
        "views",
        ", *single_kinds]",
        "]",
        "diluted_test_cases diluted_prompts_noisy",
    ),
    "Settings are not samples": (
        "views",
        'mask != KIND_MASKS["base_model"] and median >= _MIN_SAMPLE_ID_COUNT',
        "True",
        "one_base_model prompts_without_effect",
    ),
    "Discount": (
        "discount",
        "discounts = 1 / holder_counts",
        "return np.ones(len(holder_counts))",
        "uneven_flat_groups skewed_pool",
    ),
    "Line searches": (
        "discount",
        "range(_LINE_SEARCH_COUNT)",
        "range(0)",
        "skewed_pool nested_prefixes",
    ),
    "Second line search": (
        "discount",
        "range(_LINE_SEARCH_COUNT)",
        "range(1)",
        "skewed_pool nested_prefixes",
    ),
    "Precision weights": (
        "weighting",
        "if gain <=",
        "if True or gain <=",
        "precision_ratio_100 one_imprecise_worker weak_costs_by_length",
    ),
    "Noise allowance": (
        "weighting",
        "_NOISE_ALLOWANCE * noise",
        "0",
        "3_samples skewed_20_workers lognormal_10_workers",
    ),
    "Heterogeneity allowance": ("weighting", " + heterogeneity:", ":", "costs_by_repository"),
    "Second smallest variance": ("weighting", "len(counts) > 2", "False", "forged_near forged_far"),
    "Effect variance in weights": (
        "weighting",
        "+ effect_variance *",
        "+ 0 *",
        "noisy_400_unequal one_imprecise_worker costs_by_repository",
    ),
    "Hausman's test": (
        "weighting",
        "bias / math.sqrt(bias_variance)",
        "0.0",
        "costs_by_repository skewed_unequal weak_costs_by_length",
    ),
    "Rank test": (
        "weighting",
        "abs(rank_z_score)",
        "0.0",
        "lognormal_50_workers skewed_5_samples",
    ),
    "Suspected bias": (
        "weighting",
        "_MIN_SLOPE_Z_SCORE = 0.7",
        "_MIN_SLOPE_Z_SCORE = math.inf",
        "skewed_unequal lognormal_10_workers weak_costs_by_length",
    ),
    "Stray rule": ("branches", "<= other_count", "< 0", "stray_lineage"),
    "Leveling": (
        "leveling",
        "inflation <= _MIN_GAIN",
        "True",
        "uneven_strong_effect one_large_worker",
    ),
    "Leveling's exact check": (
        "leveling",
        "leveled.variance <= max_variance",
        "True",
        "uneven_flat_groups",
    ),
    "Far side of the shift": ("interval", "_SHIFT_FACTOR * shift", "0.0", "large_branch_differs"),
    "Branch effect": (
        "interval",
        "fit.branch_effect.compute_term(*values)",
        "0.0",
        "strong_effect no_effect",
    ),
    "Sample effect": (
        "interval",
        "if fit.sample_effect else",
        "if False else",
        "repeated_shards repeated_shards_and_forks noisy_clones_among_few",
    ),
    "Copies as one more replicate": (
        "fit",
        "and design.is_flat",
        "and False",
        "near_clones_among_few noisy_clones_among_few",
    ),
    "Kind effects": ("effects", "len(holders) < 3", "True", "prompt_effects"),
    "Leaving out common IDs": (
        "effects",
        "round(id_counts.min())",
        "0",
        "prompt_effects prompts_without_effect",
    ),
    "Undeclared sharing": ("undeclared", "len(weights) == 1", "True", "undeclared_90_percent"),
    "Probes": (
        "undeclared",
        "max(trace, 1 / (len(weights) - 1))",
        "(1 / (len(weights) - 1))",
        "uneven_flat_groups sliding_window_of_eight nested_prefixes",
    ),
    "Continuity correction": (
        "undeclared",
        "min(rounding_variance, expected_spread / 4)",
        "0.0",
        "three_workers_at_90",
    ),
    "Readings": ("fit", "tuple(readings)", "()", "sliding_window_of_eight nested_prefixes"),
    "Unseen zero": ("interval", "and mean > 0", "and False", "graded_one_log far_from_zero"),
    "Student's t for evidence": (
        "fit",
        "if not scale.bounds:",
        "if False:",
        "5_samples_one_worker",
    ),
}


def edit_module(module_name: str, old_text: str, new_text: str) -> None:
    """Give the functions of a loaded module the code of its edited source."""
    module = importlib.import_module(f"forkline.pooling.method.{module_name}")
    source = inspect.getsource(module)
    if old_text not in source:
        raise ValueError(f"the source of {module_name} does not contain {old_text!r}")
    namespace = dict(vars(module))
    exec(source.replace(old_text, new_text), namespace)
    for name, function in inspect.getmembers(module, inspect.isfunction):
        function.__code__ = namespace[name].__code__


def measure_ablation(title: str) -> str:
    """Return the table rows of one ablation. The process keeps the edited code."""
    module_name, old_text, new_text, names = ABLATIONS[title]
    scenarios = {name: SCENARIOS[name]() for name in names.split()}

    def measure_cells() -> list[str]:
        items = (measure_scenario(each, TRIAL_COUNT, seed=0)[0] for each in scenarios.values())
        return [f"{item.coverage:.1%}, {item.width_ratio:.2f}, {item.bias:+.1f}" for item in items]

    present = measure_cells()
    edit_module(module_name, old_text, new_text)
    rows = zip(scenarios, measure_cells(), present, strict=True)
    return "\n".join(f"| {title} | `{name}` | {absent} | {kept} |" for name, absent, kept in rows)


if __name__ == "__main__":
    print("| Part | Scenario | Without | With |\n|---|---|--:|--:|")
    with multiprocessing.Pool(PROCESS_COUNT, maxtasksperchild=1) as pool:
        print("\n".join(pool.map(measure_ablation, sys.argv[1:] or ABLATIONS, chunksize=1)))
