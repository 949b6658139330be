"""Gates take some complete inputs for incomplete ones."""

import random

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record


@xfail_with_trigger("a list that is shorter than another of its record counts as omitted attempts")
def test_attempts_from_a_work_queue_are_not_missing(has_trigger):
    rng, records = random.Random(0), [build_record(index, {}) for index in range(8)]
    for test in range(200):
        for record in (rng.choices if has_trigger else rng.sample)(records, k=3):
            record["scores"].setdefault(f"t{test}", []).append(rng.random() < 0.7)
    missing = forkline.pool(records).missing_scores
    assert_correct(missing is None, missing)
