"""Retries of failed tests do not bias a result, even if each attempt is in a record of its own."""

import msgspec
import numpy as np
import pytest

from calibration.audited_designs import RETRY_DESIGNS, draw_attempts
from forkline import compare, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores

TEST_COUNT = 200
RETRY_RULES = {
    "until_a_pass": lambda passes: np.where(passes.any(axis=1), passes.argmax(axis=1) + 1, 4),
    "once": lambda passes: np.where(passes[:, 0], 1, 2),
    "three_times": lambda passes: np.where(passes[:, 0], 1, 4),
}
# The worker ID and the lineage of a shard's attempt.
SENDERS = {
    "new_worker": lambda shard, attempt: (f"{shard}-{attempt}",),
    "same_worker": lambda shard, _: (shard, "s", f"f{shard % 5}"),
    "same_branch": lambda shard, attempt: (f"{shard}-{attempt}", "s", f"f{shard % 5}"),
    "retry_fork": lambda shard, attempt: (
        f"{shard}-{attempt}",
        "s",
        "retry" if attempt else f"f{shard % 5}",
    ),
}


def draw_passes(rng):
    return rng.random((TEST_COUNT, 4)) < rng.beta(0.6, 0.9, (TEST_COUNT, 1))


def build_attempts(passes, attempt_counts, sender="new_worker", shard_count=10):
    records = []
    for shard, tests in enumerate(np.array_split(np.arange(TEST_COUNT), shard_count)):
        for attempt in range(attempt_counts[tests].max()):
            scores = {
                f"t{t}": int(passes[t, attempt]) for t in tests if attempt < attempt_counts[t]
            }
            worker, *lineage = SENDERS[sender](shard, attempt)
            records.append(build_record(worker, scores, *lineage))
    return records


@pytest.mark.parametrize("rule", RETRY_RULES)
@pytest.mark.parametrize("sender", SENDERS)
def test_retried_run_has_the_result_of_its_first_attempts(rule, sender):
    passes = draw_passes(np.random.default_rng(0))
    first = pool(build_attempts(passes, np.ones(TEST_COUNT, int), sender))

    result = pool(build_attempts(passes, RETRY_RULES[rule](passes), sender))

    assert result.estimate == first.estimate == passes[:, 0].mean()
    assert get_bounds(result.interval) == pytest.approx(get_bounds(first.interval))
    assert "unequal_repeats" in result.warnings
    assert result.repeated_pass_rates == ()


def test_records_of_one_attempt_each_have_the_interval_of_the_first_attempts():
    passes = draw_passes(np.random.default_rng(0))
    counts = RETRY_RULES["until_a_pass"](passes)
    result, first = (
        pool(build_attempts(passes, item, shard_count=TEST_COUNT)) for item in (counts, counts**0)
    )
    assert get_bounds(result.interval) == pytest.approx(get_bounds(first.interval))


def test_retries_show_no_difference_to_a_run_without_them():
    passes = draw_passes(np.random.default_rng(0))
    retried = build_attempts(passes, RETRY_RULES["until_a_pass"](passes))
    first = build_attempts(passes, np.ones(TEST_COUNT, int))
    assert compare(retried, first).difference == compare(first, retried).difference == 0


@pytest.mark.parametrize("is_core_harder", [False, True])
def test_attempts_that_do_not_depend_on_their_scores_all_count(is_core_harder):
    rng = np.random.default_rng(0)
    for _ in range(30):
        passes, counts = draw_passes(rng), rng.choice([1, 1, 2, 4], TEST_COUNT)
        passes[counts > 1] &= rng.random((np.sum(counts > 1), 4)) >= 0.6 * is_core_harder
        expected = np.mean([row[:count].mean() for row, count in zip(passes, counts, strict=True)])
        assert pool(build_attempts(passes, counts)).estimate == pytest.approx(expected)


def test_no_bit_of_a_retried_run_depends_on_the_partitions():
    passes, options = draw_passes(np.random.default_rng(0)), PoolingOptions()
    records = build_attempts(passes, RETRY_RULES["until_a_pass"](passes), "retry_fork")
    stored, documents = list(encode_records(records)), set()
    for partition_count in (1, 3, 40):
        reduction = LocalReduction(stored := stored[::-1], options, partition_count)
        explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))
        documents.add(msgspec.json.encode(explanation))
    assert len(documents) == 1


@pytest.mark.parametrize("name", RETRY_DESIGNS)
def test_interval_covers_whether_or_not_the_attempts_are_retries(name):
    rng = np.random.default_rng(1)
    runs = [draw_attempts(name, rng) for _ in range(20)]
    bounds = [(*get_bounds(pool(records).interval), rate) for records, rate in runs]
    assert sum(lower <= rate <= upper for lower, upper, rate in bounds) >= 17


def test_repeated_flaky_tests_keep_their_passes_and_let_no_equal_candidate_win():
    baseline, _ = draw_attempts("sound_flaky_repeated", np.random.default_rng(0))
    first_attempts = [item for item in baseline if item["worker_id"].endswith("-0")]
    comparison = compare(first_attempts, baseline)
    assert comparison.difference == pytest.approx(0, abs=0.03)
    assert comparison.verdict == "inconclusive"


def test_flaky_core_beside_private_tests_that_all_pass_keeps_its_passes():
    core = np.random.default_rng(0).random((40, 10)) < 0.8
    records = [
        build_record(n, name_scores(row) | name_scores([1] * 12, 10 + 12 * n))
        for n, row in enumerate(core.tolist())
    ]
    assert pool(records).estimate == pytest.approx((480 + 10 * core.mean()) / 490)
