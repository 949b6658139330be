"""Gates that end in an internal error, or whose report lacks a documented field."""

import contextlib

import forkline
from tests.cli.gate_inputs import BASELINE, BETTER, build_records, convert_to_mean
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores


@contextlib.contextmanager
def allow_only_documented_errors():
    try:
        yield
    except forkline.ForklineError:
        pass
    except Exception as error:
        assert_correct(False, repr(error))


def add_domains(records):
    return [
        item | {"tags": {test: {"domain": str(int(test[1:]) % 3)} for test in item["scores"]}}
        for item in records
    ]


@xfail_with_trigger("a null without the tag of the strata has no stratum")
def test_stratified_comparison_with_an_untagged_null_does_not_crash(has_trigger):
    candidate, baseline = (add_domains(build_records(run, 8)) for run in (BETTER, BASELINE))
    first, tags = candidate[0], {} if has_trigger else {"crashed": {"domain": "0"}}
    copy = build_record("copy", first["scores"] | {"crashed": None}, tags=first["tags"] | tags)
    options = {"stratify_by": "domain", "allow_incomplete": True, "at_least": -0.3}
    with allow_only_documented_errors() if has_trigger else contextlib.nullcontext():
        forkline.evaluate_gate([*candidate, copy], baseline, **options)


@xfail_with_trigger("the imputed comparison assumes that the sides have a common test")
def test_comparison_of_disjoint_means_with_a_roster_does_not_crash(has_trigger):
    records = build_records(BASELINE, 2)
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in records]
    sides = ([convert_to_mean(record)] for record in records)
    with allow_only_documented_errors():
        forkline.evaluate_gate(
            *sides, at_least=0, allow_different_tests=True, roster=roster if has_trigger else None
        )


@xfail_with_trigger("a gate on pass@k or pass^k computes no next step")
def test_inconclusive_gate_on_a_pass_rate_names_a_next_step(has_trigger):
    records = [build_record(0, name_scores([[index % 2] * 2 for index in range(100)]))]
    options = {"pass_hat_k": 2} if has_trigger else {}
    report = forkline.evaluate_gate(records, at_least=0.45, **options)
    assert report.decision == "inconclusive"
    assert_correct(report.next_step, report.next_step)
