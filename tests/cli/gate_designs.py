"""Seeded random inputs of a gate: one run or two, with their options, rosters and late records."""

import random
import zlib
from dataclasses import dataclass, replace
from typing import Any

STRATA = "<=100", "long, slow"  # with the separators of the flags
SHARED_OPTIONS = [
    {},
    {},
    {"score_range": (0, 1)},
    {"confidence": 0.9},
    {"fixed_kinds": ["base_model"]},
    {"metric": "pass=1", "score_range": {"pass=1": (0, 1)}},
]
TAG_OPTIONS = [
    {"stratify_by": "length"},
    {"stratify_by": "length", "stratum_weights": dict(zip(STRATA, (1, 3), strict=True))},
    {"weight_by": "weight"},
    {"cluster_by": "repo"},
]
SIDE_OPTIONS = {
    "branch_depth": [0, 1],
    "missing_score": [0, 0, "random"],
    "max_missing_share": [0.3],
    "repeats": ["planned"],
    "precisions": ["independent"],
}
WAIVERS = "allow_incomplete", "allow_tag_conflicts", "allow_informative_branch_size"


@dataclass(frozen=True)
class RunDesign:
    records: list[dict[str, Any]]
    late_records: list[dict[str, Any]]
    options: dict[str, Any]  # of the method
    size: dict[str, Any]  # `expected_workers`, `roster` or neither
    lacks_records: bool  # whether it has fewer workers or tests than its `size`


@dataclass(frozen=True)
class GateDesign:
    runs: list[RunDesign]
    gate: dict[str, Any]  # also overrides of the method's options


def generate_design(seed: int) -> GateDesign:
    rng = random.Random(seed)
    shared_count, private_count = rng.choice([(0, 12), (0, 12), (0, 1), (30, 0), (40, 4), (40, 4)])
    plan = {
        f"w{worker}": [f"s{n}" for n in range(shared_count)]
        + [f"p{worker}-{n}" for n in range(private_count)]
        for worker in range(rng.randint(6, 10) * (3 if private_count == 1 else 1))
    }
    are_scored = [rng.random() < 0.75 for _ in range(rng.choice([1, 2, 2]))]
    options = dict(rng.choice(SHARED_OPTIONS))
    if all(are_scored) and rng.random() < 0.5:
        options |= rng.choice(TAG_OPTIONS)
    runs = [_generate_run(rng, plan, is_scored, options) for is_scored in are_scored]
    if runs[1:] and rng.random() < 0.2:  # An option of the estimand then applies to both runs.
        kept = {k: v for k, v in runs[1].options.items() if k not in ("score_range", "weight_by")}
        runs = rng.sample([runs[0], replace(runs[1], options=kept)], 2)
    gate = {name: True for name in WAIVERS if rng.random() < 0.2}
    if runs[1:] and rng.random() < 0.2:
        gate["allow_different_tests"] = True
    test_count = len({test for tests in plan.values() for test in tests})
    extras = [{}] * 4 + [{"confidence": 0.8}, {"branch_depth": 0}, {"missing_score": "unknown"}]
    extras += [{"expected_worker_tests": shared_count + private_count}]
    if all(are_scored):
        extras += [{"expected_tests": test_count + 1}, {"where": {"repo": "r1"}}, {"pass_at_k": 1}]
        extras += [{"distribution_free": True}, {"cluster_by": "none"}]
    gate |= rng.choice(extras)
    return GateDesign(runs, gate | {"at_least": 0.0 if runs[1:] else 0.5})


def _generate_run(
    rng: random.Random, plan: dict[str, list[str]], is_scored: bool, options: dict[str, Any]
) -> RunDesign:
    metric, has_trials, has_forks = options.get("metric"), rng.random() < 0.3, rng.random() < 0.5
    null_share, max_repeat_count = rng.choice([0, 0, 0.05]), rng.choice([1, 1, 2])
    shared_rate, private_rate = rng.uniform(0.5, 0.95), rng.uniform(0.2, 0.9)

    def build_record(worker: str, tests: list[str], tag_shift: int = 0) -> dict[str, Any]:
        effect = rng.uniform(-0.15, 0.15)

        def draw_score(test: str) -> int:
            return int(rng.random() < effect + (shared_rate if test[0] == "s" else private_rate))

        record: dict[str, Any] = {"worker_id": worker} | ({"trial": worker} if has_trials else {})
        record |= {"lineage": ["root", f"f{int(worker[1:]) % 5}"]} if has_forks else {}
        if not is_scored:
            mean = sum(map(draw_score, tests)) / len(tests)
            fields = {"estimate": mean, "precision": 4 * len(tests), "sample_count": len(tests)}
            return record | fields | {"evidence": {"test_case": tests, "base_model": ["model"]}}
        scores = {
            test: [None if rng.random() < null_share else draw_score(test) for _ in repeats]
            for test in tests
            for repeats in [range(rng.randint(1, max_repeat_count))]
        }
        scores = {test: {metric: item} if metric else item for test, item in scores.items()}
        return record | {"scores": scores, "tags": {x: _build_tags(x, tag_shift) for x in tests}}

    reported = dict(plan)
    size = rng.choice(
        [
            {},
            {"expected_workers": len(plan)},
            {"roster": list(plan)},
            {"roster": [_build_entry(*item) for item in plan.items()]},
        ]
    )
    absence = rng.choice([None, None, None, "worker", "tests" if plan["w0"][2:] else None])
    if absence == "worker":
        del reported["w1"]
    elif absence == "tests":
        reported = {worker: tests[:-2] for worker, tests in plan.items()}
    records = [build_record(*item) for item in reported.items()]
    late_records = rng.choice(
        [
            *[[]] * 6,
            [build_record("w1", plan["w1"])],
            [build_record("w20", [f"p20-{n}" for n in range(12)])],
            [build_record("w0", plan["w0"], tag_shift=1)],
            [build_record("w21", plan["w0"]) | {"trial": "w0", "retry": 1}],
        ]
    )
    late_records = [item for item in late_records if item not in records]
    own = {name: rng.choice(items) for name, items in SIDE_OPTIONS.items() if rng.random() < 0.25}
    return RunDesign(records, late_records, options | own, size, bool(absence and size))


def _build_tags(test: str, shift: int = 0) -> dict[str, str]:
    number = sum(test.encode()) + shift
    return {
        "length": STRATA[number % 2],
        "weight": str(1 + number % 3),
        "repo": f"r{number % 7}",
        "topic": f"topic-{zlib.crc32(test.encode()) % 24}",  # about as many as make clusters
    }


def _build_entry(worker: str, tests: list[str]) -> dict[str, Any]:
    return {"worker_id": worker, "tests": tests, "tags": {x: _build_tags(x) for x in tests}}
