"""A gate with `expected_worker_tests` covers the run in which no worker omits an attempt."""

import random

import pytest

import forkline
from tests.cli.test_gate_readings import client
from tests.cli.test_gate_rule import convert_to_mean
from tests.gates.builders import gate_difference, gate_records

__all__ = ["client"]

TEST_COUNT = 60
DESIGNS = {
    "shards": lambda w: [f"t{w}-{n}" for n in range(TEST_COUNT)],
    "pairs": lambda w: [f"t{w % 10}-{n}" for n in range(TEST_COUNT)],
    "replicated_shards": lambda w: [f"t{w % 4}-{n}" for n in range(TEST_COUNT)],
    "shared_core": lambda w: [f"t{w}-{n}" if n < 2 else f"core-{n}" for n in range(TEST_COUNT)],
}


def generate_records(design, rate, rng):
    return [
        {"worker_id": f"w{w}", "scores": {t: int(rng.random() < rate) for t in DESIGNS[design](w)}}
        for w in range(20)
    ]


def omit_attempts(records, score, fraction, rng):
    """The last ten workers omit `fraction` of their attempts that have `score`."""

    def select_scores(scores):
        return {t: x for t, x in scores.items() if x != score or rng.random() >= fraction}

    return records[:10] + [
        item | {"scores": select_scores(item["scores"])} for item in records[10:]
    ]


def gate_comparison(a, b, **options):
    return gate_difference(a, b, expected_worker_tests=TEST_COUNT, **options).interval


@pytest.mark.parametrize("convert", [dict, convert_to_mean])
@pytest.mark.parametrize("design", DESIGNS)
def test_comparison_covers_attempts_at_tests_of_other_workers(design, convert):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    reported, a, b = (list(map(convert, item)) for item in (omit_attempts(a, 0, 0.8, rng), a, b))
    complete = forkline.compare(a, b, score_range=(0, 1)).interval
    assert gate_comparison(reported, b).lower <= complete.lower + 1e-9
    assert gate_comparison(b, reported).upper >= -complete.lower - 1e-9


@pytest.mark.parametrize("design", DESIGNS)
def test_comparison_with_other_workers_covers_omitted_attempts(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    b = [item | {"worker_id": f"other-{item['worker_id']}"} for item in b]
    lower = forkline.compare(a, b).interval.lower
    assert gate_comparison(omit_attempts(a, 0, 0.8, rng), b).lower <= lower + 1e-9


@pytest.mark.parametrize("design", DESIGNS)
def test_few_omitted_attempts_leave_a_clear_winner(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.85, 0.55))
    assert gate_comparison(omit_attempts(a, 1, 0.01, rng), omit_attempts(b, 1, 0.01, rng)).lower > 0


def test_omitted_replica_weighs_more_than_a_new_test_below_a_mean_of_half():
    records = generate_records("pairs", 0.15, random.Random(0))
    complete = forkline.pool(records).interval
    passed = {test for item in records for test, score in item["scores"].items() if score}
    for item in records:
        item["scores"] = {t: x for t, x in item["scores"].items() if x or t not in passed}
    gated = gate_records(records, expected_worker_tests=TEST_COUNT)
    assert gated.interval.lower <= complete.lower + 0.005


def test_missing_worker_has_the_expected_tests(client, run_on_cluster, run_id):
    """If every unreported attempt fails, the score is 0.36."""
    client.create_run(run_id, expected_workers=100, score_range=(0, 1), branch_depth=0)
    scores = (dict.fromkeys(DESIGNS["shards"](w), 1) for w in range(60))
    client.submit_many(run_id, [{"worker_id": f"w{w}", "scores": x} for w, x in enumerate(scores)])
    gate = "check", run_id, "--expected-worker-tests=100", "--stop-early", "--max-wait=0"
    run_on_cluster(*gate, "--at-least=0.36", exit_code=3)
    run_on_cluster(*gate, "--at-least=0.3")


@pytest.mark.parametrize(("sample_count", "omitted_count"), [(40, 400), (60, 0), (120, 0), (1, 0)])
def test_flat_ids_beyond_the_sample_count_are_omitted_attempts(sample_count, omitted_count):
    records = [
        {"worker_id": f"w{w}", "estimate": 0.7 + w / 200, "precision": 200}
        | {"sample_count": sample_count, "evidence": [*DESIGNS["shards"](w), f"output-{w}"]}
        for w in range(20)
    ]
    gated = gate_records(records, expected_worker_tests=TEST_COUNT)
    assert bool(gated.parts) == bool(omitted_count)
    if omitted_count:
        assert f"lacks {omitted_count} attempts" in gated.parts[0].description
        assert gated.interval.lower < 0.5


@pytest.mark.parametrize("design", ["shards", "pairs"])
def test_allow_different_tests_waives_no_declared_attempt(design):
    rng = random.Random(0)
    a, b = (generate_records(design, rate, rng) for rate in (0.65, 0.7))
    reported = omit_attempts(omit_attempts(a, 0, 0.8, rng)[::-1], 0, 0.8, rng)
    b.append({"worker_id": "further", "scores": {f"further-{n}": n % 2 for n in range(TEST_COUNT)}})
    lower = forkline.compare(a, b).interval.lower
    assert gate_comparison(reported, b, allow_different_tests=True).lower <= lower + 1e-9


@pytest.mark.parametrize("execution_count", [1, 2])
def test_unscored_flat_ids_weigh_one_sample_each(execution_count):
    """If the 20 unscored attempts of each worker fail, the score is about 0.5."""
    rng = random.Random(0)
    records = [
        {"worker_id": f"w{w}", "estimate": (mean := rng.uniform(0.63, 0.87))}
        | {"precision": 40 / (mean * (1 - mean))}
        | {"sample_count": 40, "evidence": DESIGNS["shards"](w)}
        for w in range(40)
        for _ in range(execution_count)
    ]
    assert gate_records(records, expected_worker_tests=TEST_COUNT).interval.lower < 0.5
