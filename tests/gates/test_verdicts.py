"""Every difference of a comparison has the verdict of its own gate, and says why it has none."""

import pytest

import forkline
from forkline.cli.views.result_views import describe_verdict
from tests.cli.gate_inputs import BASELINE, BETTER

TAGS = {test: {"half": str(int(test[1:]) % 2)} for test in BETTER}
EVEN_TESTS = list(BETTER)[::2]


def build_log(scores, other_scores):
    metrics = {test: {"score": scores[test], "other": other_scores[test]} for test in scores}
    return [{"worker_id": "w", "scores": metrics, "tags": {test: TAGS[test] for test in scores}}]


def compare_logs(scores, other_scores, **options):
    baseline = build_log(BASELINE, BASELINE)
    return forkline.compare(build_log(scores, other_scores), baseline, **options)


@pytest.mark.parametrize("options", [{}, {"missing_score": "random"}])
@pytest.mark.parametrize("null_count", [10, 99, 300])
def test_verdict_of_another_metric_is_that_of_its_gate(null_count, options):
    scores = BETTER, BETTER | dict.fromkeys(EVEN_TESTS[:null_count])
    item = compare_logs(*scores, **options).metrics["other"]
    assert item.verdict == compare_logs(*scores, metric="other", **options).verdict
    assert str(item.verdict_reason).startswith("A lacks scores") == (item.verdict == "inconclusive")


def test_nulls_withhold_only_the_verdict_of_their_slice():
    comparison = compare_logs(BETTER | dict.fromkeys(EVEN_TESTS[:100]), BETTER)
    assert list(map(describe_verdict, comparison.slices)) == [
        "inconclusive: this slice lacks scores",
        "A is higher",
    ]


@pytest.mark.parametrize("is_omitted", [False, True])
@pytest.mark.parametrize(("missing_count", "expected"), [(20, "a_higher"), (90, "inconclusive")])
def test_scores_are_random_within_the_share_of_each_slice(is_omitted, missing_count, expected):
    scores = BETTER | dict.fromkeys(EVEN_TESTS[:missing_count])
    scores = {test: x for test, x in scores.items() if x is not None or not is_omitted}
    comparison = compare_logs(scores, BETTER, missing_score="random")
    assert (comparison.verdict, comparison.slices[0].verdict) == ("a_higher", expected)


def test_omitted_tests_withhold_the_verdict_of_every_slice():
    comparison = compare_logs(dict(list(BETTER.items())[3:]), BETTER)
    assert comparison.verdict == "a_higher"
    assert ["A lacks 3 of" in item.verdict_reason for item in comparison.slices] == [True] * 2


@pytest.mark.parametrize("null_count", [0, 300])
def test_headline_and_its_row_have_one_text(null_count):
    comparison = compare_logs(BASELINE | dict.fromkeys(EVEN_TESTS[:null_count]), BETTER)
    items = comparison, comparison.metrics["score"], comparison.all_tests
    reason = "A lacks 300 scores" if null_count else "the interval includes 0"
    assert set(map(describe_verdict, items)) == {f"inconclusive: {reason}"}
