"""Shards that run again under another worker ID, without a declared `trial`."""

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.design.test_worker_shares import build_worker, draw_effects


@xfail_with_trigger("Three executions of unequal lengths do not count as one worker")
def test_three_unequal_executions_are_one_worker(has_trigger: bool) -> None:
    records = [
        build_worker(shard, effect, 20 + 5 * effect - 4 * execution * has_trigger, 180, execution)
        | {"lineage": ["root", f"fork-{shard % 40}"]}
        for shard, effect in enumerate(draw_effects(400))
        for execution in range(3 if effect > 0.7 else 1)
    ]

    lower = forkline.pool(records).interval.lower

    # The shards' mean is 0, and Student's margin for it is 0.098.
    assert_correct(lower < -0.09, lower)
