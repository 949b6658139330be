"""Workers that lack a few tests of a suite or of a shard are no clusters and no further shards."""

import numpy as np
import pytest
from scipy import stats

import forkline
from forkline.pooling.means.fit import fit_records
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.design.test_worker_shares import draw_effects
from tests.pooling.means.builders import Z_95, RecordDict, build_record, get_half_width


def build_mean(worker: int, fork: int, tests: np.ndarray, estimate: float) -> RecordDict:
    return build_record(
        f"w{worker}",
        estimate,
        len(tests),
        evidence={"test_case": [f"t{test}" for test in tests]},
        lineage=["root", f"fork-{fork}"],
        sample_count=len(tests),
    )


def measure_omissions(worker_count: int, omitted_share: float) -> float:
    """Return the largest margin of 12 runs of one suite, over that of its tests."""
    rng, half_widths = np.random.default_rng(0), []
    for _ in range(12):
        scores, records = rng.normal(size=200), []
        for worker in range(worker_count):
            tests = np.flatnonzero(rng.random(200) >= omitted_share)
            estimate = rng.normal(scores[tests].mean(), 0.1)
            records.append(build_mean(worker, worker % 16, tests, estimate))
        half_widths.append(get_half_width(forkline.pool(records)))
    return max(half_widths) / Z_95 * 200**0.5


@pytest.mark.parametrize(
    ("worker_count", "omitted_share"),
    [(32, 0.002), (32, 0.05), (128, 0.002), (128, 0.01), (128, 0.05)],
)
def test_random_omissions_keep_the_width(worker_count: int, omitted_share: float) -> None:
    assert measure_omissions(worker_count, omitted_share) < 1.5


@pytest.mark.parametrize(("min_effect", "omitted_count"), [(-0.7, 20), (0, 4), (2, 20)])
def test_forks_that_lack_tests_keep_their_weight(min_effect: float, omitted_count: int) -> None:
    rng, records = np.random.default_rng(0), list[RecordDict]()
    for fork, effect in enumerate(draw_effects(32)):
        tests = rng.permutation(400)[omitted_count * (effect < min_effect) :]
        for estimate in rng.normal(0.3 * effect, 0.05, 16):
            records.append(build_mean(len(records), fork, tests, estimate))

    result = forkline.pool(records)

    # The forks and the tests give the margin 0.15. A part of the suite may also be a partial copy.
    assert result.interval.lower < -0.13
    if min_effect <= 0:  # Otherwise one fork has the whole suite, and may be the only original.
        assert get_half_width(result) < 0.3
        assert result.estimate == pytest.approx(0, abs=0.02)


@pytest.mark.parametrize("execution_count", [2, 4])
def test_interrupted_executions_of_sampled_tests_are_one_worker(execution_count: int) -> None:
    rng, records = np.random.default_rng(0), list[RecordDict]()
    for shard, effect in enumerate(draw_effects(512)):
        tests = rng.choice(2000, 200, replace=False)
        for execution in range(execution_count if effect > 1.3 else 1):
            estimate = 0.3 * effect + 1e-4 * execution
            records.append(build_mean(len(records), shard % 16, tests[3 * execution :], estimate))

    # The shards' mean is 0, and the tests alone have the margin 0.044.
    assert forkline.pool(records).interval.lower < -0.044


def draw_reexecutions(
    rng: np.random.Generator, omitted_count: int, prefix: str, fork_count: int = 0
) -> list[forkline.Record]:
    """Each of 24 workers omits some of 400 tests. The better half runs again under `prefix`."""
    effects, difficulties = rng.normal(0, 0.5, 24), rng.normal(0, 0.3, 400)

    def build_execution(worker: int, prefix: str) -> forkline.Record:
        tests = np.delete(np.arange(400), slice(worker, worker + omitted_count))
        scores = (difficulties + effects[worker] + rng.normal(0, 0.3, 400))[tests]
        return forkline.Record.from_scores(
            scores.tolist(),
            {"test_case": [f"t{test}" for test in tests]},
            worker_id=f"{prefix}{worker}",
            lineage=["root", f"fork-{worker % fork_count}"] if fork_count else [],
        )

    records = [build_execution(worker, "w") for worker in range(24)]
    return records + [build_execution(worker, prefix) for worker in np.argsort(effects)[12:]]


@pytest.mark.parametrize("fork_count", [0, 8])
def test_reexecutions_of_nearly_one_suite_are_no_further_workers(fork_count: int) -> None:
    rng = np.random.default_rng(0)

    for _ in range(10):
        records = draw_reexecutions(rng, 1, "v", fork_count)
        originals = forkline.pool(records[:24])
        tolerance = 0.1 * get_half_width(originals)
        assert forkline.pool(records).interval.lower < originals.interval.lower + tolerance


def test_workers_that_omit_the_same_test_by_chance_stay_separate() -> None:
    rng, hypothesis_count = np.random.default_rng(0), 0
    for _ in range(40):
        records = [
            build_mean(worker, worker, np.delete(np.arange(400), rng.integers(30)), estimate)
            for worker, estimate in enumerate(rng.normal(size=64))
        ]
        reduction = LocalReduction(encode_records(records))
        fit = reduction.run_rounds(fit_records(reduction.columns, DEFAULT_OPTIONS))
        hypothesis_count += any(each.shard_shares.min() < 1 for each in (fit, *fit.hypotheses))

    assert hypothesis_count <= stats.binom.isf(0.001, 40, 0.05)
