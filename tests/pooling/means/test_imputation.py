"""Rosters, nulls and `missing_score` in runs that are pooled as means."""

import random

import msgspec
import numpy as np
import pytest

import forkline
from forkline.errors import InvalidRequestError, RunIncompleteError
from forkline.pooling.methods import compute_explanation, compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.records.placeholders import ValidRoster
from forkline.schema import PoolingOptions
from tests.pooling.means.builders import RecordDict, list_figures, summarize_shard
from tests.pooling.means.test_properties import list_numbers

PASSES = np.random.default_rng(0).random((20, 50)) < 0.8
PASSES[:2], PASSES[2:5, 30:] = False, False
OWNERS = [("worker_id",), ("trial",), ("trial", "worker_id")]


def build_shards(passes: np.ndarray = PASSES, owner: tuple[str, ...] = ()) -> list[RecordDict]:
    """A trial that the roster does not pair with workers has one shard."""
    trials = [None if "trial" not in owner else f"t{n * (len(owner) == 1)}" for n in range(20)]
    return [summarize_shard(n, row, trial=trials[n]) for n, row in enumerate(passes)]


def build_roster(records: list[RecordDict], owner: tuple[str, ...] = OWNERS[0]) -> list[dict]:
    return [
        {"tests": record["evidence"]["test_case"]} | {name: record[name] for name in owner}
        for record in records
    ]


def omit_failures(owner: tuple[str, ...] = ()) -> list[RecordDict]:
    """Two workers are missing, and three omit their last tests."""
    return build_shards(PASSES[:, :30], owner)[2:5] + build_shards(PASSES, owner)[5:]


@pytest.mark.parametrize("owner", OWNERS, ids="-".join)
def test_lowest_estimate_is_that_of_the_run_with_its_omitted_failures(owner: tuple) -> None:
    complete = build_shards(owner=owner)
    roster, expected = build_roster(complete, owner), list_figures(forkline.pool(complete))

    result = forkline.pool(omit_failures(owner), roster=roster)
    with_zeros = forkline.pool(omit_failures(owner), roster=roster, missing_score=0)

    assert list_figures(result.filled_estimates[0]) == pytest.approx(expected)
    assert (result.missing_scores.count, result.missing_scores.share) == (160, pytest.approx(0.16))
    assert list_figures(with_zeros) == pytest.approx(expected)
    assert (with_zeros.missing_scores, with_zeros.record_count) == (None, 18)
    assert list_figures(forkline.pool(complete, roster=roster)) == expected
    assert forkline.pool(complete, roster=roster).missing_scores is None


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"at_least": 0.5}, "pass"),
        ({"at_least": 0.72}, "inconclusive"),
        ({"at_least": 0.72, "missing_score": "random"}, "inconclusive"),
        ({"at_least": 0.72, "missing_score": "random", "max_missing_share": 0.2}, "pass"),
        ({"at_least": 0.82, "missing_score": 0}, "fail"),
    ],
    ids=str,
)
def test_gate_imputes_the_roster(options: dict, expected: str) -> None:
    report = forkline.evaluate_gate(omit_failures(), roster=build_roster(build_shards()), **options)

    assert report.decision == expected


@pytest.mark.parametrize("missing_score", ["unknown", 0])
@pytest.mark.parametrize(("baseline_rate", "expected"), [(0.7, "inconclusive"), (0.4, "a_higher")])
def test_comparison_imputes_the_roster(baseline_rate, expected, missing_score) -> None:
    baseline = build_shards(np.random.default_rng(1).random((20, 50)) < baseline_rate)
    options = {"roster": build_roster(baseline), "missing_score": missing_score}

    assert forkline.compare(omit_failures(), baseline, **options).verdict == expected


def test_omitted_private_tests_have_their_planned_weight() -> None:
    records = [summarize_shard(0, np.arange(50) > n % 5, worker_id=f"w{n}") for n in range(40)]
    roster = build_roster([summarize_shard(0, np.ones(500)), *records[1:]])

    assert forkline.pool(records, roster=roster).missing_scores.share > 0.8


@pytest.mark.parametrize("sample_count", [1, 400])
def test_missing_worker_has_the_sample_count_of_the_reported_ones(sample_count: int) -> None:
    records = [record | {"sample_count": sample_count} for record in build_shards()]

    result = forkline.pool(records[2:], roster=build_roster(records), score_range=(0, 1))

    assert result.missing_scores.share == pytest.approx(0.1)


def build_scored_shard(shard: int, scores: list, **fields: object) -> RecordDict:
    scores_by_test = {f"t{50 * shard + index}": score for index, score in enumerate(scores)}
    return {"worker_id": f"w{shard}", "scores": scores_by_test, **fields}


def test_nulls_and_unscored_tests_beside_means_are_imputed() -> None:
    records, expected = build_shards(), list_figures(forkline.pool(build_shards()))
    records[0] = build_scored_shard(0, [None] * 50)
    records[2] = build_scored_shard(2, PASSES[2, :30].tolist() + [None] * 20)
    records[3] = omit_failures()[1] | {"evidence": records[3]["evidence"]}

    result = forkline.pool(records)

    assert (result.missing_scores.count, result.missing_scores.share) == (90, pytest.approx(0.09))
    assert list_figures(result.filled_estimates[0]) == pytest.approx(expected)
    assert list_figures(forkline.explain(records, missing_score=0).result) == pytest.approx(
        expected
    )


@pytest.mark.parametrize("first_retry", [0, 17 * 10**8])
@pytest.mark.parametrize("missing_score", ["unknown", "random"])
def test_retry_replaces_only_random_nulls_which_stay_missing(missing_score, first_retry) -> None:
    null_record = build_scored_shard(0, [None] * 50)
    records = [item | {"retry": first_retry} for item in (null_record, *build_shards()[1:])]
    records.append(build_shards()[0] | {"retry": first_retry + 1})

    result = forkline.pool(records, missing_score=missing_score)

    assert result.estimate == pytest.approx(PASSES[missing_score == "unknown" :].mean())
    assert (result.missing_scores.count, result.missing_scores.share) == (50, pytest.approx(0.05))


def rerun_worst_shards(first_retry: int = 0) -> list[RecordDict]:
    """The first executions of five shards leave no record, and their reruns pass every test."""
    reruns = [summarize_shard(n, np.ones(50), retry=first_retry + 1) for n in range(5)]
    return reruns + [record | {"retry": first_retry} for record in build_shards()[5:]]


@pytest.mark.parametrize("first_retry", [0, 1])
@pytest.mark.parametrize("has_roster", [False, True])
@pytest.mark.parametrize("missing_score", ["unknown", "random", 0])
def test_mean_that_only_a_rerun_reports_is_missing(missing_score, has_roster, first_retry) -> None:
    roster = build_roster(build_shards()) if has_roster else None
    records, options = rerun_worst_shards(first_retry), {"missing_score": missing_score}

    result = forkline.pool(records, roster=roster, **options)

    assert result.interval.lower > 0.75 > PASSES.mean()
    assert (result.missing_scores.count, result.missing_scores.share) == (250, pytest.approx(0.25))
    assert [item.estimate for item in result.filled_estimates] == pytest.approx(
        [result.estimate - 0.25, result.estimate]
    )
    report = forkline.evaluate_gate(records, roster=roster, at_least=0.75, **options)
    assert report.decision == "inconclusive"


@pytest.mark.parametrize(("first_retry", "expected"), [(0, "inconclusive"), (10**9, "a_higher")])
def test_comparison_imputes_only_numbered_reruns(first_retry: int, expected: str) -> None:
    baseline = build_shards(np.random.default_rng(1).random((20, 50)) < PASSES.mean())

    assert forkline.compare(rerun_worst_shards(first_retry), baseline).verdict == expected


@pytest.mark.parametrize(("missing_score", "expected_count"), [("unknown", 250), (0, 150)])
def test_reruns_stay_missing_in_a_partly_reported_entry(missing_score, expected_count) -> None:
    records = [record | {"trial": "a"} for record in rerun_worst_shards()[2:]]
    roster = [{"trial": "a", "tests": [f"t{index}" for index in range(1000)]}]

    result = forkline.pool(records, roster=roster, missing_score=missing_score)

    missing, estimates = result.missing_scores, [item.estimate for item in result.filled_estimates]
    assert (missing.count, 1000 * missing.share) == pytest.approx([expected_count] * 2)
    assert estimates == pytest.approx((PASSES[5:].sum() + np.r_[0, expected_count]) / 1000)


@pytest.mark.parametrize(("repeats", "expected"), [("unknown", 0.25), ("planned", 0.375)])
def test_only_planned_repeats_all_count(repeats: str, expected: float) -> None:
    records = [build_scored_shard(0, [[0, 1], [0]]), summarize_shard(1, [0, 1])]

    result = forkline.pool(records, repeats=repeats)

    assert result.estimate == expected
    assert (result.missing_scores is None) == (repeats == "planned")


@pytest.mark.parametrize(
    ("sample_count", "trials", "expected"),
    [(50, "a", None), (200, "a", None), (150, "a", 0.25), (50, "abcd", None), (50, "abc", 0.25)],
)
def test_sample_counts_and_trials_show_missing_repeats(sample_count, trials, expected) -> None:
    roster = [entry | {"repeats": 4} for entry in build_roster(build_shards())]
    fields = [{"sample_count": sample_count, "trial": trial} for trial in trials]
    records = [record | item for record in build_shards() for item in fields]

    missing = forkline.pool(records, roster=roster, score_range=(0, 1)).missing_scores

    assert (missing and (missing.count, missing.share)) == (
        expected and pytest.approx((1000, expected))
    )


@pytest.mark.parametrize(
    ("records", "roster"),
    [
        ([build_scored_shard(0, [[1, None]] * 50), *build_shards()[5:]], None),
        (  # The parts overlap, so their sizes do not show what the trial lacks.
            [summarize_shard(0, PASSES[9, :n], worker_id=f"w{n}", trial="a") for n in (30, 40)],
            [{"trial": "a", "tests": [f"t{index}" for index in range(50)]}],
        ),
    ],
)
def test_missing_scores_of_unknown_weight_are_refused_and_sealable(records, roster) -> None:
    options = PoolingOptions(missing_score=0)
    reduction = LocalReduction(encode_records(records), roster=roster and ValidRoster(roster))

    with pytest.raises(RunIncompleteError, match="weight in the estimate is unknown"):
        forkline.evaluate_gate(records, roster=roster, at_least=0.1)
    with pytest.raises(InvalidRequestError, match=r"missing_score needs the weight .* got 0 "):
        forkline.pool(records, roster=roster, missing_score=0)
    result = reduction.run_rounds(compute_result(reduction.columns, options))
    assert (result.estimate, result.warnings) == (None, ("invalid_weights",))
    assert reduction.run_rounds(compute_explanation(reduction.columns, options)).result == result


def test_imputed_result_is_the_same_for_any_partition_count() -> None:
    roster, results = ValidRoster(build_roster(build_shards())), []
    for partition_count in 1, 4:
        buffers = encode_records(omit_failures()[:: 1 if partition_count > 1 else -1])
        reduction = LocalReduction(buffers, partition_count=partition_count, roster=roster)
        results.append(reduction.run_rounds(compute_result(reduction.columns, PoolingOptions())))

    assert results[0] == results[1]


@pytest.mark.parametrize("has_entry_per_worker", [False, True])
def test_records_that_all_lack_tests_keep_the_effects_of_their_forks(has_entry_per_worker) -> None:
    def build_forks(test_count: int) -> list[RecordDict]:
        return [
            summarize_shard(
                n, np.arange(test_count) < 10 + 8 * (n % 4), trial="a", lineage=[f"f{n % 4}"]
            )
            for n in range(20)
        ]

    roster = [{"trial": "a", "tests": [f"t{index}" for index in range(1000)]}]
    roster = build_roster(build_forks(50)) if has_entry_per_worker else roster

    result = forkline.pool(build_forks(45), roster=roster, missing_score=0)

    estimate, lower, upper = list_figures(forkline.pool(build_forks(50)))
    assert result.estimate == pytest.approx(estimate)
    assert lower - 0.05 < result.interval.lower < lower + 0.01
    assert upper - 0.01 < result.interval.upper < upper + 0.05


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_any_records_and_roster_give_a_finite_result() -> None:
    rng = random.Random(0)

    def draw_fields() -> dict:
        fields = {"worker_id": rng.choice("uvw"), "trial": rng.choice([None, "a", "b"])}
        return {name: value for name, value in fields.items() if value}

    def draw_record(is_scored: bool) -> RecordDict:
        fields = draw_fields() | {
            "retry": rng.randrange(2),
            "lineage": rng.sample("fg", rng.randrange(2)),
        }
        shard, count = rng.randrange(2), rng.randint(1, 3)
        if is_scored:
            return build_scored_shard(
                shard, rng.choices([0, 1, None, None, [0, 1]], k=count), **fields
            )
        record = summarize_shard(shard, rng.choices([0, 1, 1, 0.3], k=count), **fields)
        return record | {"sample_count": rng.choice([count, count, 1, 5])}

    for _ in range(150):
        records = [draw_record(n > 0 and rng.random() < 0.3) for n in range(rng.randint(1, 6))]
        entries = [draw_fields() | {"repeats": rng.choice([1, 1, 3])} for _ in range(3)]
        owners = {entry.get("trial", entry["worker_id"]): entry for entry in entries}
        tests = ["t0", "t1", "t2", "t50", "t51"]
        roster = [entry | {"tests": tests[: rng.randint(1, 5)]} for entry in owners.values()]
        options = PoolingOptions(
            missing_score=rng.choice(["unknown", "random", 0, 0.5]),
            score_range=rng.choice([None, (0, 1)]),
            repeats=rng.choice([None, "planned"]),
            branch_depth=rng.choice([None, 0, 1]),
        )
        reduction = LocalReduction(encode_records(records), roster=ValidRoster(roster))

        explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))

        assert np.isfinite(list_numbers(msgspec.to_builtins(explanation))).all()
        assert explanation.result.interval or explanation.result.weight_error


def test_comparison_imputes_the_tests_that_means_name_without_a_sample() -> None:
    baseline = build_shards(np.random.default_rng(1).random((20, 50)) < 0.2)
    pairs = zip(build_shards(PASSES[:, :45]), baseline, strict=True)

    comparison = forkline.compare([a | {"evidence": b["evidence"]} for a, b in pairs], baseline)

    assert (comparison.verdict, comparison.a.missing_scores.count) == ("a_higher", 100)
