"""The explanation and `limiting_factor` name the cause that a design was built with."""

import numpy as np
import pytest

import forkline
from calibration.designs import add_shared_ids, build_independent
from calibration.model import Scenario
from calibration.scenarios import SCENARIOS
from calibration.trials import build_records
from forkline import Record, pool
from forkline.cli.views.result_views import list_warnings
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    build_tree,
    flatten_evidence,
    get_half_width,
    summarize_private_scores,
)
from tests.pooling.scores.score_builders import get_width


def draw_records(scenario: Scenario) -> list[RecordDict]:
    return build_records(scenario, *scenario.draw_records(np.random.default_rng(0)))


@pytest.mark.parametrize(
    ("name", "expected_factor", "expected_action"),
    [
        ("independent", "sample_size", "add_workers"),
        ("shared_50_percent", "shared_evidence", "add_test_cases"),
        ("diluted_prompts", "shared_evidence", "fix_kinds"),
        ("undeclared_90_percent", "undeclared_sharing", "declare_evidence"),
        ("strong_effect", "fork_effects", "add_branches"),
        ("two_branches", "few_branches", "add_branches"),
        ("one_large_worker_noisy", "worker_disagreement", "add_workers"),
    ],
)
def test_main_cause_is_named(name: str, expected_factor: str, expected_action: str) -> None:
    records = draw_records(SCENARIOS[name]())

    explanation = forkline.explain(records)

    assert explanation.result == forkline.pool(records)
    assert explanation.result.limiting_factor == expected_factor
    assert explanation.recommendations[0].action == expected_action


@pytest.mark.parametrize("kind", ["base_model", "prompt"])
def test_id_that_every_record_holds_is_part_of_the_estimand(kind: str) -> None:
    records = draw_records(Scenario(add_shared_ids(build_independent(500, 10), kind, 1)))

    explanation, fixed = forkline.explain(records), forkline.pool(records, fixed_kinds=[kind])

    assert explanation.recommendations[0].action == "add_workers"
    assert get_half_width(explanation.result) == pytest.approx(get_half_width(fixed), rel=0.05)
    assert explanation.shared_evidence_count == 1


def test_prompts_that_differ_recommend_the_fixed_kind() -> None:
    records = [
        record | {"estimate": record["estimate"] + index % 5, "evidence": evidence}
        for index, record in enumerate(build_tree(1, 100))
        for evidence in [{"test_case": record["evidence"], "prompt": [f"prompt-{index % 5}"]}]
    ]

    recommendation = forkline.explain(records).recommendations[0]

    assert (recommendation.action, "prompt" in recommendation.message) == ("fix_kinds", True)


@pytest.mark.parametrize("branch_count", [40, 400])
def test_light_branch_that_disagrees_is_listed(branch_count: int) -> None:
    odd = [build_record(f"odd{index}", 0.9, lineage=["root", "odd"]) for index in range(2)]

    explanation = forkline.explain(build_tree(branch_count, 5) + odd)

    assert explanation.deviating_branches[0].path == ["root", "odd"]
    assert len(explanation.deviating_branches) == 10


def test_branches_reproduce_the_estimate() -> None:
    records = build_tree(7, 10, fork_stddev=0.2)[3:]

    explanation = forkline.explain(records)

    branches = explanation.branches
    assert [branch.record_count for branch in branches] == [10] * 6 + [7]
    assert branches[-1].estimate == pytest.approx(np.mean([r["estimate"] for r in records[:7]]))
    pooled = sum(branch.weight * branch.estimate for branch in branches)
    assert pooled == pytest.approx(explanation.result.estimate)


def test_outlier_is_the_most_influential_record() -> None:
    records, outlier = build_tree(1, 200), build_record("outlier", 9, lineage=["root", "b0"])

    explanation = forkline.explain([*records, outlier])

    first = explanation.influential_records[0]
    assert first.record_id == forkline.Record.from_dict(outlier).record_id
    assert first.worker_id == "outlier"
    expected = explanation.result.estimate - forkline.pool(records).estimate
    assert first.influence == pytest.approx(expected)
    assert (explanation.branch_count, len(explanation.branches)) == (201, 100)


def draw_flat_list_records(lacking_count, has_kinds=False):
    rng, records = np.random.default_rng(0), []
    for index in range(40):
        ids = [f"{index}-{n}" for n in range(rng.integers(21, 26))]
        ids += ["cache"] * (index >= lacking_count)
        evidence = {"test_case": ids[:20], "observation": ids[20:]} if has_kinds else ids
        scores = (rng.random(20) < 0.7).astype(float).tolist()
        records.append(Record.from_scores(scores, evidence, worker_id=str(index)))
    return records


@pytest.mark.parametrize("confidence", [0.5, 0.95])
def test_result_names_the_option_that_narrows_unequal_flat_lists(confidence):
    result = pool(draw_flat_list_records(1), confidence)
    narrowed = pool(draw_flat_list_records(1, has_kinds=True), confidence, ["observation"])

    assert "evidence by kind" in result.width_advice
    assert "fixed_kinds" in result.width_advice
    assert list_warnings(result) == [result.width_advice]
    assert 1.25 * get_width(narrowed.interval) < get_width(result.interval)
    assert narrowed.width_advice is None


def test_flat_lists_that_add_no_width_have_no_advice():
    assert pool(draw_flat_list_records(0)).width_advice is None


@pytest.mark.parametrize("has_kinds", [False, True])
def test_worker_that_lacks_a_common_id_adds_width_only_to_flat_lists(has_kinds: bool) -> None:
    """In unequal flat lists, a private ID may be a setting that replaces the common one."""

    def draw_record(index: int) -> dict:
        observations = [f"{index}-{n}" for n in range(rng.integers(1, 6))] + ["cache"] * (index > 0)
        record = summarize_private_scores(index, rng.random(20) < 0.7, [], observation=observations)
        return record if has_kinds else flatten_evidence(record)

    rng = np.random.default_rng(0)
    results = [forkline.pool(map(draw_record, range(40))) for _ in range(20)]

    assert (2 * np.median(list(map(get_half_width, results))) < 0.131) == has_kinds
    assert sum(item.interval.lower < 0.7 < item.interval.upper for item in results) >= 17
    assert any(item.width_advice for item in results) != has_kinds


def test_unequal_precisions_widen_the_interval_unless_they_are_declared_independent():
    errors = np.geomspace(0.01, 0.16, 400)
    estimates = np.random.default_rng(0).normal(-1, errors)
    records = [
        build_record(f"w{n}", estimates[n], errors[n] ** -2, sample_count=10) for n in range(400)
    ]

    undeclared, declared = pool(records), pool(records, precisions="independent")

    assert undeclared.estimate == declared.estimate
    assert get_half_width(declared) < 1.15 * 1.96 * declared.naive.standard_error
    assert get_half_width(undeclared) > 2.5 * get_half_width(declared)
    assert "precisions" in undeclared.width_advice
    assert declared.width_advice is None
