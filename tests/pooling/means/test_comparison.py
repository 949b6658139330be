"""`forkline.compare` on runs with a known relation."""

import numpy as np
import pytest

import forkline
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    flatten_evidence,
    get_half_width,
    list_ids,
)


def build_paired_runs(correlation: float) -> list[list[RecordDict]]:
    """Return two models, 0.02 apart, on the same 300 shards of test cases."""
    covariance = 0.01 * np.array([[1, correlation], [correlation, 1]])
    estimates = np.random.default_rng(0).multivariate_normal([0.52, 0.5], covariance, 300)
    return [
        [
            build_record(
                f"{model}-{shard}",
                estimate,
                evidence={"test_case": list_ids(f"shard{shard}", 3), "base_model": [model]},
            )
            for shard, estimate in enumerate(column)
        ]
        for model, column in zip("ab", estimates.T, strict=True)
    ]


def test_shared_ids_alone_cancel_nothing() -> None:
    evidence = list_ids("case", 50)
    a, b = build_record("a", 0.7, evidence=evidence), build_record("b", 0.6, evidence=evidence)

    comparison = forkline.compare([a], [b])

    assert comparison.difference == pytest.approx(0.1)
    assert get_half_width(comparison) == pytest.approx(2 * get_half_width(comparison.a))
    assert (comparison.shared_evidence_count, comparison.correlation) == (50, pytest.approx(-1))
    assert comparison.verdict == "inconclusive"


def test_test_counts_leave_out_other_kinds() -> None:
    a, b = (
        [build_record("w", 0.7, evidence={"test_case": list_ids("case", count), "prompt": ["p"]})]
        for count in (50, 30)
    )

    comparison = forkline.compare(a, b)

    counts = comparison.test_counts
    assert (counts.common, counts.only_a, counts.only_b) == (30, 20, 0)
    assert comparison.shared_evidence_count == 31


def test_measured_correlation_narrows_the_interval() -> None:
    independent = forkline.compare(*build_paired_runs(0), fixed_kinds=["base_model"])
    paired = forkline.compare(*build_paired_runs(0.9), fixed_kinds=["base_model"])

    assert independent.correlation == 0
    assert 0.7 < paired.correlation < 0.9
    assert get_half_width(paired) < 0.55 * get_half_width(independent)
    assert paired.verdict == "a_higher"


def test_swapping_the_runs_mirrors_the_interval() -> None:
    a, b = build_paired_runs(0.9)

    forward = forkline.compare(a, b, 0.9, iter(["base_model"]))
    backward = forkline.compare(iter(b), iter(a), 0.9, "base_model")

    assert backward.interval.lower == pytest.approx(-forward.interval.upper)
    assert backward.verdict == "b_higher"
    assert (forward.a, forward.b) == tuple(forkline.pool(x, 0.9, ["base_model"]) for x in (a, b))


def test_run_that_passed_everything_shows_no_correlation() -> None:
    runs = [
        [
            forkline.Record.from_scores({f"case{i}": i % modulus < 5}, worker_id=f"w{i}")
            for i in range(200)
        ]
        for modulus in (5, 6)
    ]

    assert forkline.compare(*runs).correlation == 0


def test_run_does_not_differ_from_itself() -> None:
    records, _ = build_paired_runs(0)

    comparison = forkline.compare(records, records)

    assert comparison.interval.lower < comparison.difference == 0 < comparison.interval.upper


def test_empty_run_is_an_error_that_names_it() -> None:
    with pytest.raises(forkline.InvalidRecordError, match="records_b must hold at least one"):
        forkline.compare([build_record("a", 0.5)], [])


@pytest.mark.parametrize(("has_kinds", "expected"), [(False, "inconclusive"), (True, "a_higher")])
def test_only_kinds_tell_observations_from_omitted_tests(has_kinds: bool, expected: str) -> None:
    def build_side(pass_count: int, last_size: int, last_observations: list[str]) -> list[dict]:
        shapes = [(40, []), *[(45, ["log"])] * 18, (last_size, last_observations)]
        records = [
            forkline.Record.from_scores(
                [offset < pass_count for offset in range(size)],
                {"test_case": tests, "observation": observations},
                worker_id=f"w{index}",
            ).to_dict()
            for index, (size, observations) in enumerate(shapes)
            for tests in [[f"t{(index * 10 + offset) % 200}" for offset in range(size)]]
        ]
        return records if has_kinds else list(map(flatten_evidence, records))

    comparison = forkline.compare(build_side(38, 44, ["log"]), build_side(10, 45, []))

    assert comparison.verdict == expected
    assert has_kinds or "--allow-different-tests" in comparison.verdict_reason
