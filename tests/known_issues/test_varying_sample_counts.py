"""A comparison of complete runs of means is refused, because their sample counts vary."""

import forkline
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.worker_designs import draw_tiered_run
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("samples that are observations look like uneven repeats of the tests")
def test_observations_among_repeated_samples_are_no_attempts(has_trigger):
    runs = [list(map(convert_to_mean, draw_tiered_run(rate))) for rate in (0.7, 0.5)]
    for limit, records in zip((3, 6), runs, strict=True):
        for index, record in enumerate(records):
            record["sample_count"] = 150 + 1 + index % limit * has_trigger
    parts = forkline.evaluate_gate(*runs, at_least=0, score_range=(0, 1)).missing.parts
    assert_correct(not parts, parts)
