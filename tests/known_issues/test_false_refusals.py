"""Gates and comparisons refuse sound input."""

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("fewer samples and more observations by chance look like omitted failures")
def test_flat_means_with_unequal_tests_and_observations_are_compared(has_trigger):
    def build_side(pass_count, last_size, last_observations):
        shapes = [(40, []), *[(45, ["log"])] * 18, (last_size, last_observations)]
        return [
            forkline.Record.from_scores(
                [offset < pass_count for offset in range(size)],
                [*(f"t{(index * 10 + offset) % 200}" for offset in range(size)), *observations],
                worker_id=f"w{index}",
            )
            for index, (size, observations) in enumerate(shapes)
        ]

    better = build_side(38, 44, ["log"] if has_trigger else [])
    comparison = forkline.compare(better, build_side(10, 45, []))
    assert_correct(comparison.verdict == "a_higher", comparison.verdict_reason)
