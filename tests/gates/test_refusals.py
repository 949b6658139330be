"""The refusals that need both sides of a comparison, or the marks of an export."""

import json

import pytest

import forkline
from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from tests.cli.gate_inputs import BASELINE, BETTER, build_records, convert_to_mean


def add_tags(records, get_value):
    return [x | {"tags": {test: {"tag": get_value(test)} for test in x["scores"]}} for x in records]


def add_marks(records, **marks):
    return [record | {"metadata": marks} for record in records]


@pytest.mark.parametrize("option", ["weight_by", "stratify_by", "cluster_by"])
def test_sides_must_agree_on_a_tag_that_an_option_uses(option):
    candidate = add_tags(build_records(BETTER), lambda test: str(1 + int(test[-1])))
    baseline = add_tags(build_records(BASELINE), lambda test: str(1 + min(8, int(test[-1]))))
    arguments = {option: "tag", "at_least": 0}
    with pytest.raises(ConflictError, match=r"in 100 cases.*--allow-tag-conflicts"):
        forkline.evaluate_gate(candidate, baseline, **arguments)
    with pytest.raises(ConflictError, match="in 100 cases"):
        forkline.evaluate_gate(baseline, candidate, allow_different_tests=True, **arguments)
    report = forkline.evaluate_gate(candidate, baseline, allow_tag_conflicts=True, **arguments)
    assert report.decision == "pass"


def test_equal_weights_may_be_spelled_differently():
    candidate = add_tags(build_records(BETTER), lambda test: f"{1 + int(test[-1])}.0")
    baseline = add_tags(build_records(BASELINE), lambda test: str(1 + int(test[-1])))
    report = forkline.evaluate_gate(candidate, baseline, weight_by="tag", at_least=0)
    assert report.decision == "pass"


def test_allow_incomplete_does_not_waive_the_options_of_an_export():
    export = add_marks(build_records(BETTER), forkline_options=json.dumps({"confidence": 0.99}))
    with pytest.raises(InvalidRequestError, match=r"pass --confidence 0\.99"):
        forkline.evaluate_gate(export, at_least=0.5, allow_incomplete=True)
    assert forkline.evaluate_gate(export, at_least=0.5, confidence=0.95).decision == "pass"


def test_option_of_one_export_does_not_apply_to_the_other_in_a_ranking():
    runs = {
        "a": [x | {"scores": x["scores"] | {"t0": None}} for x in build_records(BETTER, 1)],
        "b": add_marks(build_records(BASELINE, 1), forkline_options='{"missing_score":0}'),
    }
    assert [run.name for run in forkline.rank_runs(runs).entries] == ["a", "b"]
    assert forkline.evaluate_gate(*runs.values(), at_least=0).missing.lower_shift < 0


def test_means_of_an_export_have_the_metric_of_its_run():
    means = map(convert_to_mean, build_records(BETTER))
    export = add_marks(means, forkline_options='{"metric":"accuracy"}')
    assert forkline.evaluate_gate(export, at_least=0.5, metric="accuracy").decision == "pass"
    with pytest.raises(InvalidRequestError, match="metric must be the run's own, 'accuracy'"):
        forkline.evaluate_gate(export, at_least=0.5, metric="score")


def test_late_export_needs_other_records():
    first, *others = build_records(BETTER)
    late_export = add_marks(others, forkline_late_records="run")
    with pytest.raises(RunIncompleteError, match="main export is absent"):
        forkline.evaluate_gate(late_export, at_least=0.5)
    assert forkline.evaluate_gate([first, *late_export], at_least=0.5).decision == "pass"
