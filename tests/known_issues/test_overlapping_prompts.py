"""Flat lists in which prompts do not divide the workers, beside tests sampled from a pool."""

import numpy as np

import forkline
from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.interval_coverage import assert_rare_misses
from tests.pooling.means.builders import build_record, flatten_evidence


@xfail_with_trigger("Overlapping prompts form no factor among sampled tests")
def test_interval_covers_three_of_six_prompts_for_each_worker(has_trigger: bool) -> None:
    def is_missed(rng: np.random.Generator) -> bool:
        scores, effects, records = rng.normal(size=300), rng.normal(0, 0.3, 6), []
        for index in range(96):
            tests, prompts = rng.choice(300, 100, replace=False), rng.choice(6, 3, replace=False)
            evidence = {"test_case": [f"t{n}" for n in tests], "prompt": [f"p{n}" for n in prompts]}
            estimate = scores[tests].mean() + effects[prompts].sum()
            records.append(
                build_record(f"w{index}", estimate, 100, evidence=evidence, sample_count=100)
            )
        interval = forkline.pool(map(flatten_evidence if has_trigger else dict, records)).interval
        return not interval.lower <= 0 <= interval.upper

    assert_rare_misses(is_missed, 300, max_rate=0.07)
