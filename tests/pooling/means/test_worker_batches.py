"""The interval covers workers that send several batches, take from a queue, or form a chain."""

import numpy as np
import pytest

import forkline
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import summarize_private_scores


@pytest.mark.parametrize("large_count", [2, 10])
def test_interval_covers_the_mean_of_all_batches(large_count):
    workers = np.repeat(np.arange(20), [19] * large_count + [1] * (20 - large_count))
    rates = np.where(workers < large_count, 0.4, 0.8)
    passes = np.random.default_rng(0).random((len(workers), 50)) < rates[:, None]
    records = [
        summarize_private_scores(index, passes[index], []) | {"worker_id": f"w{worker}"}
        for index, worker in enumerate(workers)
    ]

    result = forkline.pool(records, branch_depth=0)

    assert result.interval.lower < passes.mean() - 1.9 * passes.std() / passes.size**0.5
    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)
    rounds = compute_result(reduction.columns, DEFAULT_OPTIONS)
    assert reduction.run_rounds(rounds) == forkline.pool(records)


@pytest.mark.parametrize("kind", ["prompt", "observation"])
def test_settings_that_every_worker_runs_are_covered(kind):
    def draw_records(rng):
        for setting, effect in enumerate(rng.normal(0, 0.3, 4)):
            for worker, scores in enumerate(rng.normal(effect, 1, (12, 50))):
                yield summarize_private_scores(worker, scores, ["s"], **{kind: [f"p{setting}"]})

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("fork_count", [1, 10])
def test_work_queue_with_slow_failures_is_covered(fork_count):
    def draw_records(rng):
        for index, rate in enumerate(rng.uniform(0.3, 0.9, 40)):
            passes = rng.random(int(300 / (rate + 10 * (1 - rate)))) < rate
            yield summarize_private_scores(index, passes, ["s", f"f{index % fork_count}"])

    assert_coverage(draw_records, 0.6)


def test_chain_of_workers_is_covered():
    def draw_records(rng):
        for index, effect in enumerate(np.cumsum(rng.normal(0, 0.1, 48))):
            lineage = ["s", *(f"w{ancestor}" for ancestor in range(index))]
            yield summarize_private_scores(index, rng.normal(effect, 1, 20), lineage)

    assert_coverage(draw_records, 0)


def test_few_reruns_under_another_prompt_count_in_a_large_run():
    rows = np.random.default_rng(0).normal(size=(2500, 4))
    records, reruns = (
        [summarize_private_scores(i, rows[i] + effect, [], prompt=[name]) for i in range(count)]
        for name, effect, count in [("first", 0, 2500), ("second", 1, 50)]
    )

    assert forkline.pool(records + reruns).interval.upper > 0.5
