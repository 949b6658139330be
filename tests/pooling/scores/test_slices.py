"""Slices by tag: their counts of missing attempts, and the memory and time that they take."""

import cProfile
import random
import tracemalloc
from dataclasses import replace

import pytest

import forkline
from forkline import compare, pool
from forkline.pooling.answers.pair_snapshot import PairSnapshot
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.comparison import compare_stored
from forkline.pooling.methods import compute_comparison, compute_explanation
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records, run_rounds
from forkline.pooling.queries.evidence_queries import RoundsCache
from forkline.pooling.scores import covered_fits
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, name_scores

WHERE = {"language": "go"}
OTHER_SCORES = [[1, 0, 1, 1]] * 9 + [[1, None, 0, 0]]


def build_run(scores, other_scores=OTHER_SCORES):
    tags = name_scores([WHERE] * len(scores) + [{"language": "c"}] * len(other_scores))
    return [build_record(0, name_scores([*scores, *other_scores]), tags=tags)]


@pytest.mark.parametrize(
    "scores",
    [
        [1, 0, 1],
        [1, 0, None],
        [[1, 0], [1, 1]],
        [[1, 0], [None, 1], None],
        [[1, None], [0, None]],
        [[1, 0, None, None], [1, 1, None, None]],
    ],
)
def test_slice_with_equal_attempt_counts_lacks_only_its_nulls(scores):
    result, expected = pool(build_run(scores * 20), where=WHERE), pool(build_run(scores * 20, []))

    assert result.missing_scores == expected.missing_scores
    assert result.filled_estimates == expected.filled_estimates
    assert result.repeated_pass_rates == expected.repeated_pass_rates


@pytest.mark.parametrize(("scores", "count"), [([[1], [1, 1]] * 20, 100), ([[1]] * 19, 57)])
def test_uneven_or_small_slice_lacks_the_repeats_of_its_record(scores, count):
    assert pool(build_run(scores), where=WHERE).missing_scores.count == count


def test_whole_run_lacks_the_repeats_that_a_slice_omits():
    assert pool(build_run([[1, 1]] * 20)).missing_scores.count == 41


@pytest.mark.parametrize("partition_count", [1, 7])
def test_compared_slices_are_filled_to_their_own_attempt_counts(partition_count):
    sides = [[1, 1]] * 40 + [[1, None]], [0] * 40 + [None]
    stored = (list(encode_records(build_run(scores))) for scores in sides)

    comparison = compare_stored(*stored, PoolingOptions(where=WHERE), partition_count)

    expected = compare(*(build_run(scores, []) for scores in sides))
    assert len(expected.filled_estimates) == 2
    assert comparison.filled_estimates == expected.filled_estimates
    assert compare(*map(build_run, sides), where=WHERE).verdict == "a_higher"


def test_compared_slice_ignores_indexed_records_outside_the_record_set():
    def build_tagged(worker, scores):
        return {"worker_id": worker, "scores": scores, "tags": {x: {"tag": "a"} for x in scores}}

    common = {f"t{n}": [1, 0] for n in range(4)}
    a = LocalReduction(encode_records([build_tagged("w", common | {"extra": [1]})]))
    stored = [
        *encode_records(
            [build_tagged("w", dict.fromkeys(common, 0)), build_tagged("x", {"extra": 0})]
        )
    ]
    differences = []
    for indexed in stored[:1], stored:
        index = RunIndex(0)
        order = index.sort_records(index.add_records(b"".join(indexed))[:1])
        rounds = compute_comparison(a.columns, index.build_columns(order), None, PoolingOptions())
        snapshot = PairSnapshot(
            a.partitions[0][0].take_snapshot(a.partitions[0][1]), index.take_snapshot(order)
        )
        [compared] = run_rounds(rounds, [snapshot]).slices
        differences.append((compared.difference, compared.test_count))
    # As under `where`, the extra test limits all tests of the slice to their first repeat.
    assert differences == [(1.0, 4), (1.0, 4)]


WORKER_COUNT = 10_000


def measure_explanation_bytes(tag_count):
    rng = random.Random(0)
    tags = [{f"g{n}": rng.choice("ny") for n in range(tag_count)} for _ in range(100)]
    records = (
        {"worker_id": f"w{i}", "scores": {f"t{n}": rng.getrandbits(1)}, "tags": {f"t{n}": tags[n]}}
        | {"lineage": ["snapshot"]}
        for i, n in enumerate(rng.choices(range(100), k=WORKER_COUNT))
    )
    reduction = LocalReduction(encode_records(records))
    columns = replace(reduction.columns, cache=RoundsCache())
    reduction.run_rounds(compute_explanation(columns, DEFAULT_OPTIONS))  # loads kernels
    tracemalloc.start()
    try:
        reduction.run_rounds(compute_explanation(reduction.columns, DEFAULT_OPTIONS))
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_32_slices_take_less_than_twice_the_memory_of_4(monkeypatch):
    monkeypatch.setattr(covered_fits, "_MAX_FITTED_RECORD_COUNT", 4 * WORKER_COUNT)
    assert measure_explanation_bytes(16) < 2 * measure_explanation_bytes(2)


def build_tagged_record(test_count):
    return {
        "worker_id": "w",
        "scores": {f"t{n}": n % 2 for n in range(test_count)},
        "tags": {f"t{n}": {"source": str(n)} for n in range(test_count)},
    }


@pytest.mark.parametrize("compute", [forkline.pool, lambda run: forkline.compare(run, run)])
def test_result_does_not_decode_each_value_of_an_undeclared_tag(compute):
    records = [build_tagged_record(20_000)]
    compute(records)  # loads the kernels
    with cProfile.Profile() as profile:
        compute(records)

    assert sum(item.callcount for item in profile.getstats() if "'decode'" in str(item.code)) < 5000


def test_small_slice_counts_the_repeats_with_which_a_retry_continues_a_list():
    tags = {f"t{n}": {"language": "go" if n < 19 else "py"} for n in range(50)}
    records = [
        {"worker_id": "w", "retry": retry, "scores": dict.fromkeys(tags, scores), "tags": tags}
        for retry, scores in enumerate(([1, 1, 1], [None, None, None, 0, 0]))
    ]
    assert pool(records, where={"language": "go"}).estimate == pytest.approx(0.6)
