"""A slice whose tests have equally many attempts lacks none of other tests' further repeats."""

import pytest

from forkline import compare, pool
from forkline.pooling.comparison import compare_stored
from forkline.pooling.pool import encode_records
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
