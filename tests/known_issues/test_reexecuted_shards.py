"""Shards that run again under another worker ID, without a declared `trial`."""

import numpy as np
import pytest

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.design.test_worker_shares import build_worker, draw_effects
from tests.pooling.means.builders import list_ids
from tests.pooling.means.test_worker_weights import EFFECTS, build_shard


@xfail_with_trigger("A shard has no test of its own if its tests are sampled from a pool")
def test_shard_of_sampled_tests_has_one_weight(has_trigger: bool) -> None:
    rng, records = np.random.default_rng(0), []
    for shard, effect in enumerate(EFFECTS):
        tests = list_ids("shared", 180) + [f"pool/{n}" for n in rng.choice(200, 20, replace=False)]
        records += [
            build_shard(shard, execution=execution) | {"evidence": {"test_case": tests}}
            for execution in range(4 if has_trigger and effect > 0.7 else 1)
        ]

    estimate = forkline.pool(records).estimate

    assert_correct(abs(estimate) < 0.02, estimate)


@xfail_with_trigger("Only siblings count as executions of one shard")
def test_reexecution_in_another_fork_is_no_further_worker(has_trigger: bool) -> None:
    records = [
        build_worker(shard, effect, 20 + 5 * effect, 180, execution)
        | {"lineage": ["root", f"fork-{(shard + execution * has_trigger) % 40}"]}
        for shard, effect in enumerate(draw_effects(400))
        for execution in range(1 + (effect > 0.7))
    ]

    lower = forkline.pool(records).interval.lower

    assert_correct(lower < -0.08, lower)


@xfail_with_trigger("A sum of hashes is divisible by the number of rare tests by chance")
def test_names_do_not_decide_which_executions_are_linked(has_trigger: bool) -> None:
    """Pairs of shards share a test, so the rare tests of a shard have two sets of holders."""

    def compute_upper_bound(prefix: str) -> float:
        records = []
        for shard, effect in enumerate(draw_effects(64)):
            for execution in range(1 + (has_trigger and effect > 0)):
                record = build_worker(shard, effect, 4 + round(effect) - execution, 20, execution)
                scores = record["scores"] | {f"pair-{shard // 2}": float(effect)}
                records.append(record | {"scores": {prefix + k: v for k, v in scores.items()}})
        return forkline.pool(records).interval.upper

    bounds = [compute_upper_bound(prefix) for prefix in "abcd"]

    assert_correct(bounds == pytest.approx([bounds[0]] * 4), bounds)
