"""The interval covers every order and number of the attempts that the records leave open."""

import msgspec
import numpy as np
import pytest

from calibration.audited_designs import draw_attempts
from forkline import compare, explain, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.results import Comparison, Explanation
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, name_scores
from tests.pooling.scores.test_carried_scores import draw_carried_scores


def build_one_test_attempts(scores, attempt_counts, has_new_ids=False):
    return [
        build_record(f"{test}-{attempt * has_new_ids}", {f"t{test}": score}, "s", f"f{test % 16}")
        for test, (row, count) in enumerate(zip(scores.tolist(), attempt_counts, strict=True))
        for attempt, score in enumerate(row[:count])
    ]


def draw_speculative_copies(rng):
    passes = rng.random((3000, 2)) < 0.8
    return build_one_test_attempts(passes, 1 + (rng.random(3000) < 0.3)), passes[:, 0].mean()


def draw_merged_attempts(rng):
    passes = rng.random((500, 8)) < rng.beta(1, 4, (500, 1))
    return build_one_test_attempts(passes, [8] * 500), passes.mean()


def draw_graded_attempts(rng):
    passes = rng.random((500, 4)) < rng.beta(0.6, 0.9, (500, 1))
    counts = np.where(passes.any(axis=1), passes.argmax(axis=1) + 1, 4)
    return rng.uniform(0, 0.2, passes.shape) + 0.8 * passes, counts


def draw_one_test_retries(rng):
    scores, counts = draw_graded_attempts(rng)
    return build_one_test_attempts(scores, counts, has_new_ids=True), scores[:, 0].mean()


def draw_retried_errors(rng):
    """A high score is the bad one."""
    scores, counts = draw_graded_attempts(rng)
    records = [
        build_record(f"{shard}-{n}", {f"t{t}": 1 - float(scores[t, n]) for t in tests}, "s")
        for shard, n in np.ndindex(10, 4)
        if (tests := [t for t in range(shard, 500, 10) if counts[t] > n])
    ]
    return records, 1 - scores[:, 0].mean()


def draw_retries_on_a_shared_suite(rng):
    records, firsts = [], []
    for worker in range(32):
        tests = [*name_scores([0] * 90), *name_scores([0] * 20, 90 + 20 * worker)]
        for attempt in range(3):
            scores = {test: int(rng.random() < 0.5) for test in tests}
            records.append(build_record(worker, scores, "s", f"f{worker % 16}"))
            firsts += records[-1:] if attempt == 0 else []
            tests = [test for test in tests if not scores[test]]
    return records, pool(firsts).estimate


def draw_best_scores_so_far(rng):
    scores = np.maximum.accumulate(rng.random((20, 2, 30)), axis=1)
    records = [
        build_record(worker, name_scores(scores[worker, attempt].tolist(), 20 * worker), "s")
        for worker, attempt in np.ndindex(20, 2)
    ]
    return records, pool(records[::2]).estimate


def draw_passes_carried_over_on_a_shared_suite(rng):
    passes, records = np.maximum.accumulate(rng.random((20, 2, 60)) < 0.5, axis=1).tolist(), []
    for shard, attempt in np.ndindex(20, 2):
        row = passes[shard][attempt]
        scores = name_scores(row[:30]) | name_scores(row[30:], 30 + 30 * shard)
        records.append(build_record(f"{shard}-{attempt}", scores, "s"))
    return records, pool(records[::2]).estimate


def draw_graded_passes_carried_over(rng):
    scores, counts = draw_graded_attempts(rng)
    records = [
        build_record(f"{start}-{attempt}", name_scores(row[start : start + 50], start), "s")
        for attempt in range(4)
        for row in [scores[range(500), np.minimum(attempt, counts - 1)].tolist()]
        for start in range(0, 500, 50)
    ]
    return records, scores[:, 0].mean()


def draw_scores_carried_over_by_many_workers(rng):
    records = draw_carried_scores(rng, (2, 6, 2, 80), "costs")
    return records, pool(records[::2]).estimate


ORDERED_DESIGNS = [draw_retried_errors, draw_retries_on_a_shared_suite]
DESIGNS = [
    draw_speculative_copies,
    draw_merged_attempts,
    draw_one_test_retries,
    draw_best_scores_so_far,
    draw_graded_passes_carried_over,
    draw_passes_carried_over_on_a_shared_suite,
    draw_scores_carried_over_by_many_workers,
    *ORDERED_DESIGNS,
]


@pytest.mark.parametrize("draw_run", DESIGNS)
def test_interval_contains_the_unbiased_estimate(draw_run):
    records, expected = draw_run(np.random.default_rng(0))
    zeros = [build_record(0, {test: 0 for item in records for test in item["scores"]})]

    result, difference = pool(records), compare(zeros, records).interval

    assert result.interval.lower < expected < result.interval.upper
    assert difference.lower < -expected < difference.upper
    assert "unequal_repeats" in result.warnings


@pytest.mark.parametrize("draw_run", DESIGNS)
def test_no_bit_of_a_run_with_separate_attempts_depends_on_the_partitions(draw_run):
    stored, documents = list(encode_records(draw_run(np.random.default_rng(0))[0])), set()
    for partition_count in (1, 7):
        reduction = LocalReduction(stored := stored[::-1], PoolingOptions(), partition_count)
        rounds = compute_explanation(reduction.columns, PoolingOptions())
        documents.add(msgspec.json.encode(reduction.run_rounds(rounds)))
    assert len(documents) == 1


def test_speculative_copies_do_not_bias_the_estimate():
    records, expected = draw_speculative_copies(np.random.default_rng(0))
    assert pool(records).estimate == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("draw_run", ORDERED_DESIGNS)
def test_estimate_is_that_of_the_first_attempts_if_record_sizes_show_them(draw_run):
    records, expected = draw_run(np.random.default_rng(0))
    assert pool(records).estimate == pytest.approx(expected)


def test_retries_in_forks_on_the_same_tests_do_not_bias_the_estimate():
    records, _ = draw_attempts("three_forks", np.random.default_rng(0))
    firsts = [item for item in records if item["worker_id"].endswith("-0")]
    assert pool(records).estimate == pytest.approx(pool(firsts).estimate)


def test_harder_suite_with_worker_effects_and_reexecutions_is_not_taken_for_retries():
    rng, warning_count = np.random.default_rng(0), 0
    for _ in range(20):
        records = []
        for worker, effect in enumerate(rng.normal(0, 0.5, 60)):
            for private_count in (30, 30, 10)[: 1 + 2 * (worker % 10 == 0)]:
                scores = name_scores(rng.normal(effect - 1, 1, 50).tolist())
                private_scores = rng.normal(effect, 1, private_count).tolist()
                scores |= name_scores(private_scores, 50 + 30 * worker)
                records.append(build_record(worker, scores, "s"))
        warning_count += "unequal_repeats" in pool(records).warnings
    assert warning_count <= 1


def test_slice_counts_the_repeats_that_all_of_its_tests_have():
    def build_task(name, scores):
        return build_record(name, scores, tags={test: {"task": name} for test in scores})

    four_epochs = build_task("a", {"a0": [1, 0, 0, 1], "a1": [1, 1, 0, 1]})
    records = [four_epochs, build_task("b", {"b0": 0, "b1": 1})]

    result = pool(records, where={"task": "a"})

    assert result.estimate == explain(records).slices[0].estimate == 0.625
    assert result.repeated_pass_rates == pool([four_epochs]).repeated_pass_rates
    assert compare(records, [four_epochs], where={"task": "a"}).difference == 0
    assert compare([four_epochs], records).slices[0].difference == 0


def test_copy_is_no_attempt_of_pass_at_k():
    passes = (np.random.default_rng(0).random((2, 400)) < 0.5).tolist()
    records = [build_record(n, name_scores(row), "s", f"f{n}") for n, row in enumerate(passes)]
    copies = [item | {"worker_id": f"c{n}", "lineage": []} for n, item in enumerate(records * 3)]

    [rate], [expected] = (pool(run).repeated_pass_rates for run in (records + copies, records))

    assert rate.pass_at_k.interval.upper > expected.pass_at_k.estimate


@pytest.mark.parametrize("tiny_score", [1e-200, 5e-324])
def test_scores_of_very_different_magnitudes_have_finite_intervals(tiny_score):
    prompt = {"prompt": ["p1"]}
    records = [
        build_record(0, {"t0": -1}, "n1", "n0"),
        build_record(1, {"t0": 1}, "n0", "n0", evidence=prompt),
        build_record(2, {"t0": tiny_score}),
        build_record(3, {"t0": 1}, "n1", "n1", evidence=prompt),
        build_record(4, {"t0": -1}, "n0", "n1"),
    ]
    tiny_records = [build_record(n, {"t0": n * tiny_score}, "s") for n in range(2)]

    documents = explain(records), compare(tiny_records, records), compare(records, tiny_records)

    document_types = tuple[Explanation, Comparison, Comparison]
    assert msgspec.json.decode(msgspec.json.encode(documents), type=document_types) == documents
