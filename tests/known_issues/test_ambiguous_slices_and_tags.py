"""Tags and slices whose records allow two readings."""

from forkline import pool
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores
from tests.pooling.scores.test_outcome_tags import draw_failure_counts


@xfail_with_trigger("outcomes under an unknown name look like clusters that pass or fail whole")
def test_tag_of_outcomes_adds_no_width(has_trigger):
    result = pool(draw_failure_counts("mistakes" if has_trigger else "failed_tests"))
    assert_correct(result.interval == result.floor_interval, result.interval)


@xfail_with_trigger("clusters under an outcome's name are dropped if only the largest has failures")
def test_failure_in_the_largest_cluster_does_not_raise_the_lower_bound(has_trigger):
    tag = "error_type" if has_trigger else "bug_type"
    tags = name_scores([{tag: str(max(0, index - 10) // 20)} for index in range(610)])

    def compute_lower_bound(failure_count):
        scores = name_scores([int(index >= failure_count) for index in range(610)])
        return pool([build_record(0, scores, tags=tags)]).interval.lower

    bounds = compute_lower_bound(10), compute_lower_bound(9)
    assert_correct(bounds[0] <= bounds[1], bounds)
