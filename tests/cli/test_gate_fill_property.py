"""A gate's interval contains that of the run with its missing scores at either end of the range."""

import dataclasses
import random

import pytest
from msgspec.structs import replace

import forkline
from forkline.cli.gate_rule import (
    Assumptions,
    GateInput,
    compute_difference_interval,
    compute_result_interval,
)
from forkline.pooling.comparison import compare_stored
from forkline.pooling.filling.filled_gate import FilledGate
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.record_survey import RecordSurvey
from forkline.schema import PoolingOptions

SEEDS = range(40)
RANGE = (0, 1)
ASSUMPTIONS = Assumptions(allow_informative_branch_size=True)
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


def pool_incomplete_run(records, missing_count, partition_count=1, **options):
    options = PoolingOptions(score_range=RANGE, **options)
    reduction = LocalReduction(encode_records(records), options, partition_count)
    columns = dataclasses.replace(reduction.columns, needs_worker_layout=True)
    result = reduction.run_rounds(compute_result(columns, options))
    expected_count = len(records) + missing_count
    return replace(
        result, state="sealed", is_incomplete=missing_count > 0, expected_workers=expected_count
    )


def cover_filled_runs(gated, runs, results, assumptions):
    stored = [list(encode_records(records)) for records in runs]
    inputs = [
        GateInput("run", result, survey=RecordSurvey(records).build_summary())
        for result, records in zip(results, stored, strict=True)
    ]
    gate = FilledGate(inputs, PoolingOptions(score_range=RANGE), assumptions, stored.__getitem__)
    return gate.widen_interval(gated)


def gate_records(records, missing_count=0, **options):
    result = pool_incomplete_run(records, missing_count)
    assumptions = dataclasses.replace(ASSUMPTIONS, **options)
    gated = compute_result_interval(GateInput("a", result), assumptions)
    return cover_filled_runs(gated, [records], [result], assumptions)


def gate_difference(records_a, records_b):
    runs = [records_a, records_b]
    item = compare_stored(*map(encode_records, runs), PoolingOptions(score_range=RANGE))
    sides = GateInput("a", item.a), GateInput("b", item.b)
    gated = compute_difference_interval(item, *sides, ASSUMPTIONS)
    return cover_filled_runs(gated, runs, [item.a, item.b], ASSUMPTIONS)


def assert_covers(gated, lowest, highest):
    assert gated.interval.lower <= max(gated.value_range[0], lowest.interval.lower) + 1e-9
    assert gated.interval.upper >= min(gated.value_range[1], highest.interval.upper) - 1e-9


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
    assert_covers(compute_result_interval(GateInput("a", result), ASSUMPTIONS), *filled)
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

    assert_covers(gate_difference(a, b), *filled)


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

    filled = (convert(records + fill_scores(missing, value)) for value in RANGE)
    assert_covers(gated, *(forkline.pool(item, score_range=RANGE) for item in filled))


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

    filled = (convert(fill_scores(nulls, value)) for value in RANGE)
    assert_covers(gated, *(forkline.compare(item, baseline, score_range=RANGE) for item in filled))
