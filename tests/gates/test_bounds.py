"""Each bound of a gate has the missing scores at its end of the range."""

import random

import pytest

import forkline
from tests.gates.attempt_layouts import convert_to_mean
from tests.gates.builders import RANGE, gate_difference, gate_records, pool_incomplete_run
from tests.gates.worker_designs import draw_scores

SEEDS = range(40)
FORK_SIZES = ([1] * 4, [1] * 30, [6] * 8, [10, 10], [20, 20, 2, 2, 2, 2], [30, 8, 4, 2], [2] * 20)


def draw_run(rng, repeat_count=1):
    """Return scored records on a random tree, with random sizes and overlaps."""
    sizes, rate = rng.choice(FORK_SIZES), rng.choice([0.3, 0.7, 0.95])
    shared_count, private_counts = rng.choice(
        [(0, [30]), (0, [5, 40]), (36, [4]), (40, [0, 0, 20])]
    )
    has_subforks, records = rng.random() < 0.3, []
    for fork, size in enumerate(sizes):
        for worker in range(size):
            name = f"w{fork}-{worker}"
            tests = [f"shared-{n}" for n in range(shared_count)]
            tests += [f"{name}-{n}" for n in range(rng.choice(private_counts))]
            lineage = ["snapshot", f"f{fork}", *[f"s{worker % 2}"] * has_subforks]
            records.append({"worker_id": name, "lineage": lineage * (size > 1), "scores": tests})
    return redraw_scores(records, rng, rate, repeat_count)


def redraw_scores(records, rng, rate, repeat_count=1):
    return map_scores(records, lambda *_: [int(rng.random() < rate) for _ in range(repeat_count)])


def map_scores(records, get_scores):
    return [
        item | {"scores": {test: get_scores(item, test) for test in item["scores"]}}
        for item in records
    ]


def hide_scores(records, rng):
    """Replace the first repeats of some tests by null, in some workers other than the first."""
    workers = {item["worker_id"] for item in records[-rng.randint(1, len(records) - 1) :]}
    probability = rng.choice([0.1, 0.5, 1])

    def hide_repeats(item, test):
        scores = item["scores"][test]
        is_hidden = item["worker_id"] in workers and rng.random() < probability
        count = rng.randint(1, len(scores)) * is_hidden
        return [None] * count + scores[count:]

    return map_scores(records, hide_repeats)


def fill_scores(records, value):
    return map_scores(
        records, lambda item, test: [value if x is None else x for x in item["scores"][test]]
    )


def convert_to_means(records):
    means = []
    for item in records:
        count, total = len(item["scores"]), sum(x for [x] in item["scores"].values())
        smoothed = (total + 1) / (count + 2)
        means.append(
            {key: item[key] for key in ("worker_id", "lineage")}
            | {"estimate": total / count, "precision": count / (smoothed * (1 - smoothed))}
            | {"sample_count": count, "evidence": {"test_case": list(item["scores"])}}
        )
    return means


def assert_decides_on_imputed_runs(gated, document):
    lowest, highest = document.filled_estimates or [document] * 2
    expected = (
        min(lowest.interval.lower, document.interval.lower),
        max(highest.interval.upper, document.interval.upper),
    )
    assert (gated.interval.lower, gated.interval.upper) == expected


def assert_covers_estimates(gated, lowest, highest):
    assert gated.interval.lower <= lowest
    assert gated.interval.upper >= highest


def assert_covers_intervals(gated, lowest, highest):
    assert_covers_estimates(gated, lowest.interval.lower + 1e-9, highest.interval.upper - 1e-9)


@pytest.mark.parametrize("seed", SEEDS)
def test_gate_covers_filled_null_scores(seed):
    rng = random.Random(seed)
    records = hide_scores(draw_run(rng, rng.choice([1, 3])), rng)
    where = rng.choice([{}, {"half": "0"}])
    scored = {test for item in records for test, x in item["scores"].items() if x[-1] is not None}

    def add_tags(items, unscored_tags):
        """A test without a score has no tag, and at worst is in the slice."""
        tags = {test: {"half": str(int(test[-1]) % 2)} for test in scored}
        return [
            item | {"tags": {test: tags.get(test, unscored_tags) for test in item["scores"]}}
            for item in items
        ]

    result = pool_incomplete_run(add_tags(records, {}), 0, where=where)

    filled = [
        forkline.pool(add_tags(fill_scores(records, value), where), where=where) for value in RANGE
    ]
    gated = gate_records(add_tags(records, {}), where=where)
    assert_decides_on_imputed_runs(gated, result)
    assert_covers_estimates(
        gated, filled[0].floor_interval.lower + 1e-9, filled[1].floor_interval.upper - 1e-9
    )
    share = result.missing_scores.share if result.missing_scores else 0
    if not any("unequal_repeats" in item.warnings for item in filled):
        assert share == pytest.approx(filled[1].estimate - filled[0].estimate)
    assert pool_incomplete_run(add_tags(records[::-1], {}), 0, 3, where=where) == result


@pytest.mark.parametrize("seed", SEEDS)
def test_comparison_covers_filled_null_scores(seed):
    rng = random.Random(seed)
    complete = draw_run(rng)
    a, b = (hide_scores(item, rng) for item in (complete, redraw_scores(complete, rng, 0.6)))

    filled = (forkline.compare(fill_scores(a, x), fill_scores(b, 1 - x)) for x in RANGE)

    gated = gate_difference(a, b)
    assert_decides_on_imputed_runs(gated, forkline.compare(a, b, score_range=RANGE))
    assert_covers_estimates(gated, *(item.difference for item in filled))


@pytest.mark.parametrize("convert", [list, convert_to_means])
@pytest.mark.parametrize("has_same_overlap", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_gate_covers_filled_workers(seed, has_same_overlap, convert):
    rng = random.Random(seed)
    records, missing_count = draw_run(rng), rng.choice([1, 1, 2, 5])
    tests = max((item["scores"] for item in records), key=len)
    lineages = [item["lineage"] for item in rng.choice([records, records[:1], records[-1:]])]
    missing = [
        {
            "worker_id": f"missing-{n}",
            "lineage": rng.choice(lineages),
            "scores": {
                test if has_same_overlap and "shared" in test else f"{n}-{test}": [None]
                for test in tests
            },
        }
        for n in range(missing_count)
    ]

    gated = gate_records(convert(records), missing_count, assume_same_overlap=has_same_overlap)

    filled = [convert(records + fill_scores(missing, value)) for value in RANGE]
    lowest, highest = (forkline.pool(item, score_range=RANGE) for item in filled)
    assert_covers_estimates(gated, lowest.estimate, highest.estimate)
    as_shards = (forkline.pool(item, score_range=RANGE, branch_depth=0) for item in filled)
    assert_covers_intervals(gated, *as_shards)


@pytest.mark.parametrize("convert", [list, convert_to_means])
@pytest.mark.parametrize("seed", SEEDS)
def test_comparison_covers_filled_omitted_tests(seed, convert):
    rng = random.Random(seed)
    complete = draw_run(rng)
    baseline = convert(redraw_scores(complete, rng, 0.6))
    tests = sorted({test for item in complete for test in item["scores"] if test[-2:] != "-0"})
    count = rng.choice([1, 5, 20])
    omitted = set(rng.choice([tests[:count], tests[-count:], rng.sample(tests, count)]))
    nulls = map_scores(
        complete, lambda item, test: [None] if test in omitted else item["scores"][test]
    )
    candidate = [
        item | {"scores": {test: x for test, x in item["scores"].items() if test not in omitted}}
        for item in complete
    ]

    gated = gate_difference(convert(candidate), baseline)

    filled = [convert(fill_scores(nulls, value)) for value in RANGE]
    lowest, highest = (forkline.compare(item, baseline, score_range=RANGE) for item in filled)
    assert_covers_estimates(gated, lowest.difference, highest.difference)
    as_shards = (forkline.compare(x, baseline, score_range=RANGE, branch_depth=0) for x in filled)
    assert_covers_intervals(gated, *as_shards)


@pytest.mark.parametrize("omitted_count", [3, 30, 100])
@pytest.mark.parametrize("baseline_rate", [0.1, 0.6])
def test_omitted_tests_of_a_log_cost_about_as_much_as_failures(omitted_count, baseline_rate):
    rng = random.Random(0)
    a, b = (
        {f"t{n}": int(rng.random() < rate) for n in range(500)} for rate in (0.7, baseline_rate)
    )
    kept = dict(list(a.items())[omitted_count:])
    partial, failed, baseline = (
        [{"worker_id": "w", "scores": scores}] for scores in (kept, dict.fromkeys(a, 0) | kept, b)
    )
    expected = forkline.compare(failed, baseline).interval.lower

    lower = gate_difference(partial, baseline).interval.lower

    assert lower == pytest.approx(expected, abs=0.005)
    assert gate_difference(baseline, partial).interval.upper == pytest.approx(-lower)


def test_nulls_that_hide_a_size_trend_raise_no_lower_bound():
    counts = [
        (5, 2, 0),
        (17, 9, 0),
        (15, 12, 0),
        (3, 0, 2),
        (1, 0, 0),
        (8, 3, 0),
        (4, 0, 2),
        (9, 4, 0),
        (2, 0, 1),
        (4, 0, 2),
        (12, 7, 0),
        (17, 8, 0),
    ]  # the passes, failures and nulls of each cluster
    scores, tags = {}, {}
    for cluster, (passes, failures, nulls) in enumerate(counts):
        for index, score in enumerate([1] * passes + [0] * failures + [None] * nulls):
            name = f"{cluster}-{index}"
            scores[name], tags[name] = score, {"repo": str(cluster)}
    records = [{"worker_id": "w", "scores": scores, "tags": tags}]
    report = forkline.evaluate_gate(records, at_least=0.5, cluster_by="repo")
    assert report.result.filled_estimates[0].interval.lower > 0.5 > report.result.interval.lower
    assert report.decision == "inconclusive"


def draw_shared_and_private_tests(seed, shared_rate, private_rate):
    rng = random.Random(seed)
    return [
        {
            "worker_id": f"w{worker}",
            "scores": draw_scores(rng, "shared", 180, shared_rate)
            | draw_scores(rng, worker, 20, private_rate),
        }
        for worker in range(100)
    ]


@pytest.mark.parametrize("rates", [(0.3, 0.9), (0.9, 0.3)])
@pytest.mark.parametrize("mean_count", [1, 60])
def test_record_with_only_a_mean_reverses_no_decision(rates, mean_count):
    records = draw_shared_and_private_tests(0, *rates)
    options = {"at_least": 0.6, "branch_depth": 0, "score_range": (0, 1)}
    assert forkline.evaluate_gate(records, **options).decision != "inconclusive"
    mixed = [*map(convert_to_mean, records[:mean_count]), *records[mean_count:]]
    assert forkline.evaluate_gate(mixed, **options).decision == "inconclusive"


@pytest.mark.parametrize("missing_score", [None, 0])
@pytest.mark.parametrize("has_trials", [False, True])
def test_omitted_private_tests_of_a_mixed_run_do_not_pass(has_trials, missing_score):
    records = draw_shared_and_private_tests(0, 0.8, 0.4)
    for record in records if has_trials else ():
        record["trial"] = record["worker_id"]
    roster = [x | {"tests": list(x["scores"])} for x in records]
    for entry in roster:
        del entry["scores"]
    for record in records[1:]:
        record["scores"] = {x: y for x, y in record["scores"].items() if y or "shared" in x}
    records[0] = convert_to_mean(records[0])
    options = {"score_range": (0, 1), "roster": roster, "missing_score": missing_score}
    assert forkline.evaluate_gate(records, at_least=0.6, **options).decision != "pass"


def build_rostered_run(private_rate, trial_count):
    """Return workers with shared and private tests in `trial_count` trials, and their roster."""
    records = draw_shared_and_private_tests(0, 0.8, private_rate)
    records = [x | {"trial": f"seed-{n % trial_count}"} for n, x in enumerate(records)]
    return records, [
        {"worker_id": x["worker_id"], "trial": x["trial"], "tests": list(x["scores"])}
        for x in records
    ]


@pytest.mark.parametrize("missing_score", [None, 0])
@pytest.mark.parametrize("trial_count", [1, 4])
def test_omitted_private_tests_of_a_trial_with_a_mean_do_not_pass(trial_count, missing_score):
    records, roster = build_rostered_run(0.4, trial_count)
    for record in records[1:]:
        record["scores"] = {x: y for x, y in record["scores"].items() if y or "shared" in x}
    records[0] = convert_to_mean(records[0])
    options = {"score_range": (0, 1), "roster": roster, "missing_score": missing_score}
    assert forkline.evaluate_gate(records, at_least=0.6, **options).decision != "pass"


def test_tests_of_means_are_not_missing_beside_an_omitted_test_of_their_trial():
    records, roster = build_rostered_run(0.8, 1)
    records[-1]["scores"].popitem()
    records[:60] = map(convert_to_mean, records[:60])
    report = forkline.evaluate_gate(records, at_least=0.6, score_range=(0, 1), roster=roster)
    assert report.decision == "pass"


def test_equal_shifts_to_the_estimates_by_test_cancel():
    sides = [draw_shared_and_private_tests(seed, 0.3, 0.9) for seed in (0, 1)]
    for records in sides:
        records[0] = convert_to_mean(records[0])
    assert forkline.evaluate_gate(*sides, at_least=-0.2, branch_depth=0).decision == "pass"


@pytest.mark.parametrize("missing_score", [None, 0])
def test_nulls_of_private_tests_do_not_narrow_the_gate_of_a_mixed_run(missing_score):
    records = draw_shared_and_private_tests(0, 0.8, 0.4)
    records[0] = convert_to_mean(records[0])
    for record in records[1:]:
        record["scores"] |= {
            x: None for x, y in record["scores"].items() if not (y or "shared" in x)
        }
    options = {"at_least": 0.6, "score_range": (0, 1), "missing_score": missing_score}
    assert forkline.evaluate_gate(records, **options).decision == "inconclusive"


def test_superseded_retries_do_not_move_the_estimate_by_test():
    records = [x | {"trial": x["worker_id"]} for x in draw_shared_and_private_tests(0, 0.8, 0.4)]
    retries = [
        item | {"retry": 1, "scores": {test: 0 for test, x in item["scores"].items() if not x}}
        for item in records[1:]
    ]
    records[0] = convert_to_mean(records[0])
    shifts = [forkline.pool(x).design.per_test_shift for x in (records, records + retries)]
    assert shifts[0] == shifts[1]
