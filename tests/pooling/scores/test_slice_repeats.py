"""A slice whose tests have equally many attempts lacks none of other tests' further repeats."""

import pytest

from forkline import compare, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.index.pair_snapshot import PairSnapshot
from forkline.pooling.index.run_index import RunIndex
from forkline.pooling.methods import compute_comparison
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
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
