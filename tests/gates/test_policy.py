"""A policy passes only if each of its checks runs and passes."""

import random
from dataclasses import replace

import pytest

import forkline
from forkline.gates.bounds import compute_gate_interval
from forkline.gates.decision import evaluate_gate
from forkline.gates.policy import parse_policy
from forkline.gates.repeated_attempts import compute_pass_rate
from tests.cli.gate_inputs import create_run
from tests.gates.builders import build_gate


def draw_trials(rate, seed, test_count=200):
    """Return four trials. Each test has the pass rate `rate` - 0.1 or `rate` + 0.1."""
    rng = random.Random(seed)
    rates = {f"t{n}": rate + rng.choice([-0.1, 0.1]) for n in range(test_count)}
    return [
        {
            "worker_id": f"w{trial}",
            "trial": str(trial),
            "scores": {test: int(rng.random() < rate) for test, rate in rates.items()},
        }
        for trial in range(4)
    ]


RECORDS, BASELINE = draw_trials(0.8, 1), draw_trials(0.5, 2)


@pytest.mark.parametrize(
    ("bounds", "expected"),
    [([0.5, 0.6], "pass"), ([0.5, 0.8], "inconclusive"), ([0.5, 0.8, 0.95], "fail")],
)
def test_decision_is_that_of_the_worst_check(bounds, expected):
    policy = {"check": [{"name": str(bound), "at_least": bound} for bound in bounds]}
    assert forkline.evaluate_policy(policy, iter(RECORDS)).decision == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", r"tables \[\[check\]\]"),
        ("[[checks]]\nname = 'a'", "checks"),
        ("[check]\nname = 'a'", r"tables \[\[check\]\]"),
        ("[[check]]\nname = a", "not valid TOML.*line 2"),
        ("[[check]]\nat_least = 0", "check 1: name"),
        ("[[check]]\nname = 'a'", "check 'a': at_least or at_most"),
        ("[[check]]\nname = 'a'\nat_least = 0\n" * 2, "unique"),
        ("[[check]]\nname = 'a'\nat_least = 0\nat_mots = 1", "unknown key 'at_mots'"),
        ("metrik = 'a'\n[[check]]\nname = 'a'\nat_least = 0", "unknown key 'metrik'"),
        ("[[check]]\nname = 'a'\nat_least = 0\nmetric = 'cost'", "check 'a': .*cost"),
        ("[[check]]\nname = 'a'\nat_least = 0\npass_hat_k = 8", r"one of \[2, 3, 4\]"),
    ],
)
def test_error_names_its_cause(text, message):
    with pytest.raises(forkline.InvalidRequestError, match=message):
        forkline.evaluate_policy(text, RECORDS)


def test_cluster_and_records_have_equal_intervals(client, run_id):
    checks = [{"name": "mean"}, {"name": "all", "pass_hat_k": 4}, {"name": "any", "pass_at_k": 2}]
    policy, run_ids = {"at_least": 0.1, "check": checks}, [run_id, f"{run_id}-baseline"]
    for name, records in zip(run_ids, [RECORDS, BASELINE], strict=True):
        create_run(client, name, records)
    report = client.evaluate_policy(policy, *run_ids)
    expected = forkline.evaluate_policy(policy, RECORDS, BASELINE)
    assert report.decision == "pass"
    assert [x.gate_interval for x in report.checks] == [x.gate_interval for x in expected.checks]
    assert len({check.estimate for check in report.checks}) == 3


def test_gate_on_pass_hat_k_rarely_passes_at_its_bound():
    difference = (0.7**4 + 0.9**4 - 0.6**4 - 0.8**4) / 2
    decisions = [
        forkline.evaluate_gate(
            draw_trials(0.8, seed, 50),
            draw_trials(0.7, -seed - 0.5, 50),
            pass_hat_k=4,
            at_least=difference,
        ).decision
        for seed in range(200)
    ]
    assert decisions.count("pass") <= 10


def test_gate_on_pass_hat_k_refuses_missing_workers_and_short_tests():
    with pytest.raises(forkline.RunIncompleteError, match="lacks 1 of 5 workers"):
        evaluate_gate(*build_gate([RECORDS], [1], pass_hat_k=4, at_least=0.1))
    passed = {test: 1 for test, score in RECORDS[3]["scores"].items() if score}
    records = [*RECORDS[:3], RECORDS[3] | {"scores": passed}]
    with pytest.raises(forkline.RunIncompleteError, match="lacks 48 attempts"):
        forkline.evaluate_gate(records, pass_hat_k=4, at_least=0.1)
    with pytest.raises(forkline.RunIncompleteError, match="fewer than 4 attempts"):
        forkline.evaluate_gate(records, pass_hat_k=4, at_least=0.1, repeats="planned")


def test_where_of_a_check_adds_to_the_default():
    check = {"name": "a", "at_least": 0, "where": {"domain": "retail"}}
    [parsed] = parse_policy({"where": {"split": "test", "domain": "airline"}, "check": [check]})
    assert parsed.method_arguments["where"] == {"split": "test", "domain": "retail"}


def test_nulls_of_other_tests_do_not_hide_tests_with_too_few_attempts():
    records = draw_trials(0.8, 1)
    for index in range(10):
        del records[3]["scores"][f"t{index}"]
        for record in records:
            record["scores"][f"t{100 + index}"] = None
    policy = {"check": [{"name": "a", "at_least": 0.1, "pass_hat_k": 4, "repeats": "planned"}]}
    with pytest.raises(forkline.RunIncompleteError, match=r"10 tests of .* fewer than 4"):
        forkline.evaluate_policy(policy, records)


def test_gate_on_pass_hat_k_refuses_random_nulls_of_an_open_run():
    records = [*RECORDS[:3], RECORDS[3] | {"scores": RECORDS[3]["scores"] | {"t0": None}}]
    arguments = {"pass_hat_k": 4, "at_least": 0.1, "missing_score": "random", "score_range": (0, 1)}
    evidence, options = build_gate([records], **arguments)
    gated = compute_gate_interval(evidence, options)
    assert compute_pass_rate(evidence, options, gated)

    with pytest.raises(forkline.RunIncompleteError, match="of a do not count as random"):
        compute_pass_rate(evidence, options, replace(gated, random_sides=[]))


def test_roster_that_is_an_iterator_applies_to_every_check():
    records = [{"worker_id": "w", "scores": {f"t{n}": 1 for n in range(100)}}]
    policy = {"check": [{"name": name, "at_least": 0.8} for name in "ab"]}
    report = forkline.evaluate_policy(policy, records, roster=iter(["w", "lost"]))
    assert [check.decision for check in report.checks] == ["inconclusive"] * 2
