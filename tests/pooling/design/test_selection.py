"""Trials, retries, rosters and the options for missing scores decide which scores count."""

import random
from collections import defaultdict
from statistics import fmean

import msgspec
import numpy as np
import pytest
from scipy import stats

from forkline import InvalidRequestError, compare, explain, pool
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.scores import metric_design
from forkline.records.placeholders import ValidRoster
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, get_bounds, name_scores


def draw_rows(test_count=60, trial_count=4, null_rate=0.0, seed=0):
    """Return each test's list of pass/fail scores."""
    rng = random.Random(seed)
    return [
        [None if rng.random() < null_rate else int(rng.random() < rate) for _ in range(trial_count)]
        for rate in [rng.random() for _ in range(test_count)]
    ]


def build_log(rows):
    return [build_record("log", name_scores(rows))]


def build_sandboxes(rows):
    """Return a declared record for each score, forked from the snapshot of its test."""
    return [
        build_record(f"{test}-{trial}", {f"t{test}": score}, "root", f"s{test}", trial=str(trial))
        for test, row in enumerate(rows)
        for trial, score in enumerate(row)
    ]


def replace_nulls(rows, score):
    return [[score if value is None else value for value in row] for row in rows]


def list_figures(*summaries):
    return [x for item in summaries for x in (item.estimate, *get_bounds(item.interval))]


def list_all_figures(result):
    rates = [x for rate in result.repeated_pass_rates for x in (rate.pass_at_k, rate.pass_hat_k)]
    return list_figures(result, *result.filled_estimates, *rates)


def draw_declared_run(rng):
    """Return records and a roster with ties, retries, nulls, unequal lists and two metrics."""

    def draw_list():
        return rng.choices([0, 1, 1, None], k=rng.randint(1, max_length))

    def draw_tests():
        return [f"t{index}" for index in rng.choice(test_sets)]

    test_sets = [rng.sample(range(8), rng.randint(1, 6)) for _ in range(rng.choice([1, 2, 12]))]
    max_length, records = rng.randint(1, 3), [build_record("first", {"t0": {"score": 1}})]
    for index in range(rng.randint(1, 12)):
        scores = {test: {"score": draw_list(), "cost": rng.random()} for test in draw_tests()}
        fields = {"retry": rng.randint(0, 2)} | ({"trial": rng.choice("ab")} if index % 3 else {})
        records.append(build_record(rng.randrange(5), scores, **fields))
    owners = [{"trial": "a"}, {"trial": "c"}, {"worker_id": "w1"}, {"worker_id": "w9"}]
    roster = [
        owner | {"tests": draw_tests(), "repeats": rng.randint(1, max_length)}
        for owner in rng.sample(owners, rng.randint(0, 4))
    ]
    return records, roster


def select_by_definition(records, roster, is_random, replace_lost=lambda score: score):
    """Return the (score, weight) pairs of each test. Slots without retry 0 get `replace_lost`."""
    slots, worker_slots, pairs = defaultdict(list), defaultdict(set), defaultdict(list)
    for record in records:
        trial = record.get("trial", record["worker_id"])
        for test, value in record["scores"].items():
            scores = value["score"] if isinstance(value["score"], list) else [value["score"]]
            for index, score in enumerate(scores):
                rank = is_random and score is None, record.get("retry", 0)
                slots[test, trial, index].append((rank, score))
                worker_slots[test, record["worker_id"]].add((trial, index))
    for (test, *_), attempts in slots.items():
        ties = [score for rank, score in attempts if rank == min(x for x, _ in attempts)]
        ties = [*map(replace_lost, ties)] if min(rank[1] for rank, _ in attempts) else ties
        pairs[test] += [(score, 1 / len(ties)) for score in ties]
    for entry in roster:
        for test in entry["tests"]:
            met_count = len(worker_slots[test, entry.get("worker_id")])
            met_count += sum(
                (test, entry.get("trial"), n) in slots for n in range(entry["repeats"])
            )
            pairs[test] += [(None, 1)] * (entry["repeats"] - met_count)
    return pairs.values()


def average_tests(tests, null_score):
    means = []
    for pairs in tests:
        pairs = [(null_score if score is None else score, weight) for score, weight in pairs]
        if pairs := [pair for pair in pairs if pair[0] is not None]:
            means.append(fmean(*zip(*pairs, strict=True)))
    return fmean(means)


@pytest.mark.parametrize("missing_score", ["unknown", "random", 0])
def test_estimates_follow_the_definition_of_slots(missing_score):
    rng = random.Random(0)
    for _ in range(100):
        records, roster = draw_declared_run(rng)
        options = {"missing_score": missing_score, "repeats": "planned", "branch_depth": 0}

        result = pool(records, roster=roster or None, **options)

        tests = select_by_definition(records, roster, missing_score == "random")
        null_score = 0 if missing_score == 0 else None
        assert result.estimate == pytest.approx(average_tests(tests, null_score))
        expected = [
            average_tests(
                select_by_definition(records, roster, False, lambda _, end=end: end),
                end if null_score is None else null_score,
            )
            for end in (0, 1)
        ]
        if not (share := expected[1] - expected[0]):
            assert (result.missing_scores, result.filled_estimates) == (None, ())
            continue
        assert result.missing_scores.share == pytest.approx(share)
        assert [item.estimate for item in result.filled_estimates] == pytest.approx(expected)


@pytest.mark.parametrize("seed", range(24))
def test_no_bit_depends_on_the_order_the_duplicates_or_the_partitions(seed):
    rng, documents = random.Random(seed), set()
    records, roster = draw_declared_run(rng)
    for record in records * (seed % 2):
        record["lineage"] = ["root", str(int(record["worker_id"] > "w1"))]
    records += [x | {"lineage": ["root", "copies"]} for x in records if seed % 4 == 1]
    options = PoolingOptions(missing_score=["unknown", "random", 0.0][seed % 3])
    stored = list(encode_records(records))
    for partition_count in 1, 2, 11:
        stored = rng.sample(stored, len(stored)) + rng.choices(stored, k=3)
        reduction = LocalReduction(stored, options, partition_count, ValidRoster(roster or ["w0"]))
        explanation = reduction.run_rounds(compute_explanation(reduction.columns, options))
        documents.add(msgspec.json.encode(explanation))
    assert len(documents) == 1


@pytest.mark.parametrize("null_rate", [0, 0.2])
@pytest.mark.parametrize("tests_per_record", [1, 60])
def test_streamed_trials_equal_their_log(null_rate, tests_per_record):
    rows = draw_rows(null_rate=null_rate)
    records = [
        build_record(start % 3, name_scores(scores[start:][:tests_per_record], start), trial=str(n))
        for n, scores in enumerate(zip(*rows, strict=True))
        for start in range(0, 60, tests_per_record)
    ]

    result, expected = pool(records), pool(build_log(rows))

    assert len(expected.repeated_pass_rates) >= 2
    assert list_all_figures(result) == list_all_figures(expected)
    assert result.missing_scores == expected.missing_scores


@pytest.mark.parametrize("copy_count", [1, 2, 6])
@pytest.mark.parametrize("is_graded", [False, True])
def test_declared_copy_changes_nothing(copy_count, is_graded):
    scores = np.random.default_rng(0).random((3, 8, 20))
    scores = scores if is_graded else scores < 0.6
    records = [
        build_record(f"{n}-{trial}", name_scores(row, 20 * n), "s", f"f{n % 4}", trial=str(trial))
        for trial, rows in enumerate(scores.tolist())
        for n, row in enumerate(rows)
    ]
    copies = [x | {"worker_id": f"copy-{n}"} for x in records[::4] for n in range(copy_count)]

    expected = pytest.approx(list_all_figures(pool(records)), rel=1e-12)
    assert list_all_figures(pool(records + copies)) == expected


def test_replaced_retry_changes_nothing_in_forks_of_clones():
    records = [
        build_record(n, name_scores(row, 10 * n), "s", fork)
        for n, row in enumerate(draw_rows(6, 10))
        for fork in "ab"
    ]
    assert pool([*records, records[0] | {"retry": 1}]).interval == pool(records).interval


def test_declared_run_executes_no_undeclared_bound(monkeypatch):
    for name in "find_copy_hypotheses", "bound_retries":
        monkeypatch.delattr(metric_design, name)
    records = build_sandboxes([row[: 1 + n % 4] for n, row in enumerate(draw_rows())])
    retries = [record | {"worker_id": "again", "retry": 1} for record in records[::7]]
    planned = [build_record(n, record["scores"]) for n, record in enumerate(records)]
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in planned]

    assert pool(records + retries).estimate == pool(planned, roster=roster).estimate
    with pytest.raises(NameError):
        pool(planned, roster=[item["worker_id"] for item in planned])


@pytest.mark.parametrize("has_roster", [False, True])
def test_retries_that_no_plan_lists_keep_their_bounds(has_roster):
    records = [
        build_record(f"{test}-{retry}", {f"t{test}": score}, retry=retry)
        for test, row in enumerate(draw_rows(400, 3))
        for retry, score in enumerate(row)
        if not any(row[:retry])
    ]
    firsts = [record for record in records if not record["retry"]]
    roster = [{"worker_id": item["worker_id"], "tests": [*item["scores"]]} for item in firsts]

    result = pool(records, roster=roster) if has_roster else pool(records, repeats="planned")

    assert result.interval.lower < pool(firsts).estimate
    assert "undeclared_trials" in result.warnings


@pytest.mark.parametrize(("first_retry", "is_counter"), [(0, True), (1, True), (17 * 10**8, False)])
def test_failures_that_kill_their_sandbox_are_missing_if_retries_are_numbered(
    first_retry, is_counter
):
    rows = draw_rows(400, 2)
    records = [
        build_record(test, {f"t{test}": first or second}, trial="0", retry=first_retry + 1 - first)
        for test, (first, second) in enumerate(rows)
    ]

    comparison = compare(records, build_log([row[0] for row in rows]))

    assert comparison.a.estimate == fmean(map(max, rows))
    assert comparison.verdict == ("inconclusive" if is_counter else "a_higher")
    assert bool(comparison.a.missing_scores) == is_counter


def test_declared_reruns_of_the_worst_shards_do_not_bias_the_estimate():
    rng, errors = np.random.default_rng(0), []
    for _ in range(200):
        passes = rng.normal(rng.normal(size=(20, 20)) + rng.normal(0, 0.3, (2, 20, 1))) > 0
        shards = np.argsort(passes[0].sum(axis=1), kind="stable")[:5].tolist()
        records = [
            build_record(n, name_scores(passes[retry, n].tolist(), 20 * n), retry=retry)
            for retry, indexes in enumerate([range(20), shards])
            for n in indexes
        ]
        errors.append(pool(records).estimate - 0.5)

    assert abs(np.mean(errors)) < 3 * stats.sem(errors)


def test_trial_may_report_its_metrics_in_separate_records():
    records = [
        build_record(0, name_scores([{metric: 1}] * 5), trial="0") for metric in ("score", "safe")
    ]
    assert pool(records).missing_scores is None
    assert [item.estimate for item in pool(records, missing_score=0).metrics.values()] == [1, 1]


def test_explanation_names_the_workers_and_forks_of_declared_trials():
    records = build_sandboxes(draw_rows())
    explanation = explain([*records, records[0] | {"worker_id": "again", "retry": 1}])

    worker_ids = {item.worker_id for item in explanation.influential_records}
    assert len(worker_ids & {record["worker_id"] for record in records}) == 10
    assert all(len(branch.path) == 2 for branch in explanation.branches)


@pytest.mark.parametrize("owner", ["trial", "worker", "worker_and_lineage"])
def test_unreported_trials_of_a_roster_equal_reported_nulls(owner):
    rows = draw_rows(null_rate=0.1)
    records = build_sandboxes(rows)
    roster = [
        {"worker_id": record["worker_id"], "tests": [*record["scores"]]}
        | ({"lineage": record["lineage"]} if owner == "worker_and_lineage" else {})
        for record in records
    ]
    if owner == "trial":
        roster = [{"trial": str(trial), "tests": [*name_scores(rows)]} for trial in range(4)]
    records = [record | {"evidence": {"base_model": ["model"]}} for record in records]
    reported = [record for record in records if None not in record["scores"].values()]

    result, expected = pool(reported, roster=roster), pool(records)

    assert result.record_count == result.worker_count == len(reported) < len(records)
    assert result.missing_scores.count == expected.missing_scores.count
    assert list_all_figures(result) == pytest.approx(list_all_figures(expected))


def test_placeholder_is_null_in_every_metric_and_adds_none():
    records = [build_record(0, {"a": {"solved": 1, "cost": 3}})]
    result = pool(records, roster=[{"worker_id": "w0", "tests": ["a", "b"]}], metric="solved")
    assert {name: item.missing_share for name, item in result.metrics.items()} == {
        "cost": 0.5,
        "solved": 0.5,
    }


def test_pruned_forks_of_a_roster_are_missing_scores():
    rng = np.random.default_rng(0)
    rows = (rng.normal(rng.normal(0, 0.5, (16, 1)), 1, (16, 50)) > 0).tolist()
    records = [
        build_record(n, name_scores(row, 50 * n), "s", f"f{n}") for n, row in enumerate(rows)
    ]
    roster = [
        {"worker_id": item["worker_id"], "lineage": item["lineage"], "tests": [*item["scores"]]}
        for item in records
    ]
    kept = [record for record in records if sum(record["scores"].values()) > 25]

    result = pool(kept, roster=roster)

    assert result.missing_scores.share == 1 - len(kept) / 16
    assert result.filled_estimates[0].interval.lower < 0.5 < result.floor_interval.lower


@pytest.mark.parametrize("build_records", [build_log, build_sandboxes])
@pytest.mark.parametrize("score", [0, 1, 0.5])
def test_declared_missing_score_equals_that_score_in_each_null(build_records, score):
    rows = [*draw_rows(null_rate=0.2), [None] * 4]

    result = pool(build_records(rows), missing_score=score)

    expected = pool(build_records(replace_nulls(rows, score)))
    assert (result.missing_scores, result.score_model) == (None, expected.score_model)
    assert list_all_figures(result) == pytest.approx(list_all_figures(expected), rel=1e-12)


def test_one_null_stands_for_every_repeat_of_a_crashed_worker():
    records = [build_record(0, {"a": [1] * 4}), build_record(1, {"a": None})]
    assert pool(records, missing_score=0, branch_depth=0).estimate == 0.5
    assert pool(records, branch_depth=0).missing_scores.count == 4


@pytest.mark.parametrize(("error_count", "verdict"), [(36, "a_higher"), (200, "inconclusive")])
def test_replaced_nulls_count_toward_max_missing_share(error_count, verdict):
    others = [1, 0] * (200 - error_count // 2)
    retry = build_record("log", name_scores([1] * error_count), retry=1)
    a, b = (build_log([score] * error_count + others) for score in (None, 0))
    assert compare([*a, retry], b, missing_score="random").verdict == verdict


def test_missing_score_applies_by_metric():
    records = [build_record(0, {"a": {"score": 1, "cost": 4}, "b": None})]
    metrics = pool(records, missing_score={"score": 0}).metrics
    assert (metrics["score"].estimate, metrics["score"].missing_share) == (0.5, None)
    assert (metrics["cost"].estimate, metrics["cost"].missing_share) == (4, 0.5)


def test_run_of_only_nulls_has_the_declared_missing_score():
    assert pool(build_log([None] * 3), missing_score=0).estimate == 0


@pytest.mark.parametrize("metric", ["misspelled", "score"])
def test_missing_score_does_not_create_a_metric_that_no_record_names(metric):
    with pytest.raises(InvalidRequestError, match="metric must be one of"):
        pool(build_log([{"solved": 1}, None]), metric=metric, missing_score=0)


def test_pass_rates_cover_the_imputed_scores_above_max_missing_share():
    records = build_log(draw_rows(null_rate=0.2))
    rates, tolerant_rates = (
        pool(records, missing_score="random", max_missing_share=share).repeated_pass_rates
        for share in (0.1, 0.5)
    )
    assert rates == pool(records).repeated_pass_rates != tolerant_rates


def test_missing_score_that_no_null_takes_changes_nothing():
    records = build_log(draw_rows())
    assert pool(records, missing_score=0.5) == pool(records)


@pytest.mark.parametrize("build_records", [build_log, build_sandboxes])
def test_filled_estimates_equal_the_runs_with_imputed_nulls(build_records):
    a, b = (draw_rows(null_rate=0.1, seed=seed) for seed in range(2))

    comparison = compare(build_records(a), build_records(b))

    for end in 0, 1:
        expected = compare(*map(build_records, [replace_nulls(a, end), replace_nulls(b, 1 - end)]))
        figures = [expected.difference, *get_bounds(expected.interval), *list_figures(expected.a)]
        filled = comparison.filled_estimates[end], comparison.a.filled_estimates[end]
        assert list_figures(*filled) == pytest.approx(figures)


def test_timeouts_of_single_task_workers_widen_no_further_than_their_imputations():
    rng = random.Random(0)
    rows = [
        [None if not x and rng.random() < 0.18 else x for x in row] for row in draw_rows(240, 8)
    ]
    result = pool([record | {"trial": None} for record in build_sandboxes(rows)])

    lowest, highest = (item.interval for item in result.filled_estimates)
    assert lowest.lower <= result.interval.lower < result.interval.upper <= highest.upper
    assert result.warnings == ()


def test_planned_repeats_all_count_and_none_is_missing():
    records = build_log([[1], [0, 1], [0, 0, 0, 1]])
    assert pool(records).estimate == 1 / 3

    result = pool(records, repeats="planned")

    assert result.estimate == pytest.approx(1.75 / 3)
    assert (result.missing_scores, result.warnings) == (None, ())


def test_repeats_that_both_sides_lack_are_not_missing():
    a, b = (
        [row[: 4 + 2 * (n % 3 == 0)] for n, row in enumerate(draw_rows(60, 6, 0, seed))]
        for seed in range(2)
    )
    comparison = compare(build_log(a), build_log(b))
    assert comparison.a.missing_scores is comparison.b.missing_scores is None
    assert comparison.filled_estimates == []

    a[0], a[1] = a[0][:5], a[1][:2]
    comparison = compare(build_log(a), build_log(b))
    assert (comparison.a.missing_scores.count, comparison.b.missing_scores) == (3, None)


@pytest.mark.parametrize("lost_count", [0, 5])
def test_work_queue_lacks_only_the_attempts_that_its_totals_lack(lost_count):
    rng, records = random.Random(0), [build_record(index, {}) for index in range(8)]
    for test in range(200):
        for record in rng.choices(records, k=3 - (test < lost_count)):
            record["scores"].setdefault(f"t{test}", []).append(rng.random() < 0.7)

    missing = pool(records).missing_scores

    assert lost_count / 2 <= (missing.count if missing else 0) <= lost_count


def test_failures_that_many_workers_omit_from_their_lists_are_all_missing():
    rng = random.Random(0)
    rows = [[[1, *rng.choices([1], k=rng.randint(1, 3))] for _ in range(30)] for _ in range(10)]
    records = [build_record(worker, name_scores(row)) for worker, row in enumerate(rows)]
    assert pool(records).missing_scores.count == sum(4 - len(x) for row in rows for x in row)


def test_metrics_in_separate_records_of_a_trial_keep_their_own_slots():
    def build_records(metrics):
        rng = random.Random(0)
        rows = [
            [{"score": rng.randrange(2), "cost": rng.random()} for _ in range(30)] for _ in "ab"
        ]
        return [
            build_record(
                trial,
                name_scores([{name: x[name] for name in metrics} for x in row]),
                trial=str(trial),
            )
            for trial, row in enumerate(rows)
        ]

    expected = pool(build_records(["score", "cost"]), missing_score="random")
    result = pool(build_records(["score"]) + build_records(["cost"]), missing_score="random")
    assert result.missing_scores is None
    for name, summary in expected.metrics.items():
        assert result.metrics[name].estimate == pytest.approx(summary.estimate)
