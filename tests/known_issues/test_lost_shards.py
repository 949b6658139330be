"""Further epochs hide a run's lost shards if every worker also has some common tests."""

import random

from tests.gates.test_known_suites import draw_shuffled_shards, measure_missing_share
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("whole workers beside common tests count as having drawn their other tests")
def test_further_epochs_hide_no_lost_shards_beside_common_tests(has_trigger):
    rng, common_count = random.Random(0), 20 * has_trigger
    candidate = rng.sample(draw_shuffled_shards(rng, 6, common_count), 72)
    share = measure_missing_share(candidate, draw_shuffled_shards(rng, 2, common_count))
    assert_correct(share > 0.3, share)  # of the 0.4 that are lost
