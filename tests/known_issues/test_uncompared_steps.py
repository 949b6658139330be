"""A trend passes although a gate refuses two of its checkpoints."""

import pytest

import forkline
from tests.analysis.score_series import build_runs
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a checkpoint is compared only with its neighbours and with the largest run")
def test_trend_refuses_checkpoints_with_different_scoring(has_trigger):
    runs = build_runs([0.6] * 5)
    names = "1", "3" if has_trigger else "2"
    for name in names:
        definition = {"kind": "table", "scoring": {"task.version": name}}
        runs[name][0]["metadata"] = {"imported_from": {"version": 1, "definition": definition}}
    with pytest.raises(forkline.ConflictError, match=r"differ in task\.version"):
        forkline.evaluate_gate(*map(runs.get, names), at_least=0)
    try:
        is_conclusive = forkline.find_regressions(runs).is_conclusive
    except forkline.ConflictError:
        return
    assert_correct(not is_conclusive, "the trend is conclusive")
