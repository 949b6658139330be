"""The health of tests across runs."""

import pytest

import forkline
from tests.analysis.score_series import build_record


def summarize_scores(runs, **options):
    records = {str(index): [build_record(scores)] * 2 for index, scores in enumerate(runs)}
    return forkline.summarize_tests(records, **options)


def get_problems(report):
    return {test.id: test.problems for test in report.tests}


def test_repeats_show_flaky_tests_and_a_copy_counts_once():
    first = [[1, 1], [1, 0], [0, 0], [None, None], [1, 1], [None, 1]]
    second = [[1, 1], [1, 1], [0, 0], [None, 1], [0, 0], [1, 1]]
    report = summarize_scores([first, second])
    assert get_problems(report) == {
        "t3": ["mostly_errors"],
        "t2": ["never_passes"],
        "t1": ["flaky"],
    }
    counts = [(x.attempt_count, x.error_count, x.pass_count, x.run_count) for x in report.tests]
    assert (counts, report.test_count) == ([(4, 3, 1, 2), (4, 0, 0, 2), (4, 0, 3, 2)], 6)
    assert list(get_problems(summarize_scores([first], where={"language": "rust"}))) == ["t2"]


def test_without_repeats_one_change_is_not_flaky():
    report = summarize_scores([[1, 1], [0, 0], [None, 0], [1, 0]])
    assert [(test.id, test.flip_count) for test in report.tests] == [("t0", 2)]


def test_null_in_place_of_metrics_is_an_error_in_each():
    runs = [[None, None], [None, {"grade": 0.4, "cost": 9}], [{"grade": 1}, {"grade": 0.2}]]
    report = summarize_scores(runs, metric="grade", pass_score=0.5)
    assert get_problems(report) == {"t0": ["mostly_errors"], "t1": ["never_passes"]}
    with pytest.raises(forkline.InvalidRequestError, match=r"score 0\.4, so pass_score"):
        summarize_scores(runs, metric="grade")
    with pytest.raises(forkline.InvalidRequestError, match="one of cost, grade in 1"):
        summarize_scores(runs)


def test_nulls_of_a_metric_named_score_are_no_errors_of_another():
    scores = [{"resolved": 1, "score": [None, None]}, {"resolved": 1, "score": [0.5, 0.7]}]
    assert summarize_scores([scores], metric="resolved").tests == []


def test_graded_score_needs_a_pass_score_only_within_the_slice():
    assert get_problems(summarize_scores([[0, 0.5]], where={"language": "go"})) == {
        "t0": ["never_passes"]
    }
    with pytest.raises(forkline.InvalidRequestError, match="pass_score"):
        summarize_scores([[0, 0.5]], where={"language": "python"})
