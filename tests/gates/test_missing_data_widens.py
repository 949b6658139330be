"""Property: missing data only widens a gate, and turns off no cluster of the complete run."""

import random

import pytest

import forkline
from tests.gates.attempt_layouts import SEEDS, convert_to_mean

RANGE = {"score_range": (0, 1)}


def split_scores(rng, scores, **fields):
    """Return `scores` in one record, in shards, or in a record for each test."""
    items, count = list(scores.items()), rng.choice([1, 5, len(scores)])
    return [{"worker_id": f"w{n}", "scores": dict(items[n::count])} | fields for n in range(count)]


def compute_gate_interval(*runs, **options):
    return forkline.evaluate_gate(*runs, at_least=0.5, **RANGE, **options).gate_interval


@pytest.mark.parametrize("seed", SEEDS)
def test_gate_covers_the_first_attempts_whatever_their_retries_score(seed):
    rng = random.Random(seed)
    retried_score, null_share = rng.choice([0, 1]), rng.choice([0, 0.3])
    first_attempts, lists = {}, {}
    for index in range(300):
        score = None if rng.random() < null_share else retried_score ^ (rng.random() < 0.15)
        retry = [retried_score ^ (rng.random() < 0.8)] * (score != 1 - retried_score)
        first_attempts[f"t{index}"], lists[f"t{index}"] = score, [score, *retry]
    baseline = [split_scores(rng, {test: rng.random() < 0.5 for test in lists}, trial="a")]
    baseline, records = baseline * rng.choice([0, 1]), split_scores(rng, lists, trial="a")
    first_records = [{"worker_id": "w", "trial": "a", "scores": first_attempts}]

    report = forkline.evaluate_gate(records, *baseline, at_least=0.5, **RANGE)
    gated, pooled = report.gate_interval, (report.result or report.comparison).interval
    assert gated.lower <= pooled.lower <= pooled.upper <= gated.upper
    first = (forkline.compare if baseline else forkline.pool)(first_records, *baseline)
    lowest, highest = first.filled_estimates or (first, first)
    assert gated.lower <= lowest.interval.lower + 0.01
    assert gated.upper >= highest.interval.upper - 0.01


def build_repository_records(rng, repository_count):
    """Return one worker for each repository. Their pass rates are about 0.4 and 0.9."""
    records, rates = [], [(0.4, 0.9)[index % 2] for index in range(repository_count)]
    rng.shuffle(rates)
    for index, rate in enumerate(rates):
        scores = {f"t{index}-{n}": int(rng.random() < rate) for n in range(50)}
        tags = {test: {"repo": f"r{index}"} for test in scores}
        records.append({"worker_id": f"w{index}", "trial": "a", "scores": scores, "tags": tags})
    return records


def replace_score_by_null(record):
    return record | {"scores": record["scores"] | {min(record["scores"]): None}}


def omit_first_test(record, field):
    return record | {field: dict(sorted(record[field].items())[1:])}


LOSSES = {
    "null": lambda x: [replace_score_by_null(x)],
    "untagged_null": lambda x: [omit_first_test(replace_score_by_null(x), "tags")],
    "omitted_test": lambda x: [omit_first_test(omit_first_test(x, "scores"), "tags")],
    "lost_worker": lambda x: [],
    "mean": lambda x: [convert_to_mean(x)],
}


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 4])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("baseline_kind", [None, "scores", "means"])
def test_missing_score_turns_off_no_clusters(seed, loss, baseline_kind):
    rng = random.Random(f"{seed}-{loss}-{baseline_kind}")
    complete, baseline = (build_repository_records(rng, 20) for _ in range(2))
    expected = compute_gate_interval(complete, *[baseline] * bool(baseline_kind))
    options = rng.choice([{}, {"missing_score": "random"}, {"allow_incomplete": True}])
    if loss in ("omitted_test", "lost_worker") and not baseline_kind:
        fields = rng.choice([["worker_id"], ["worker_id", "tags"]])
        entries = [{x: item[x] for x in fields} | {"tests": [*item["scores"]]} for item in complete]
        options |= rng.choice([{"expected_tests": 1000}, {"roster": entries}])
    if baseline_kind == "means":
        baseline = list(map(convert_to_mean, baseline))
    reported = LOSSES[loss](complete[0]) + complete[1:]

    gated = compute_gate_interval(reported, *[baseline] * bool(baseline_kind), **options)
    # Without the clusters, the interval has a quarter of this width.
    assert gated.upper - gated.lower >= 0.75 * (expected.upper - expected.lower)


@pytest.mark.parametrize("repository_count", [3, 12, 19])
def test_tagged_null_leaves_a_small_tag_fixed(repository_count):
    first, *others = build_repository_records(random.Random(0), repository_count)
    expected = compute_gate_interval([first, *others])
    gated = compute_gate_interval([replace_score_by_null(first), *others])
    assert gated.upper - gated.lower < 1.1 * (expected.upper - expected.lower)
