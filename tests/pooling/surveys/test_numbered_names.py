"""Consecutive numbers in names show that no trial or worker is lost."""

from types import SimpleNamespace

import numpy as np
import pytest

from forkline.pooling.surveys.numbered_names import (
    count_absent_numbers,
    count_repeat_names,
    find_first_number,
    parse_numbers,
)


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["2", "0", "1"], 0),
        (["m4-seed-10.json", "m4-seed-11.json", "m4-seed-12.json"], 10),
        (["w008", "w009", "w010"], 8),
        (["seed-0", "seed-2"], None),
        (["seed-10", "seed-20"], None),
        (["seed-1", "seed-01"], None),
        (["a-0", "b-1"], None),
        (["seed", "seed1"], None),
        (["9" * 20, "9" * 19 + "8"], None),
    ],
)
def test_first_number_is_that_of_names_without_a_gap(names, expected):
    assert find_first_number(parse_numbers(names)) == expected


@pytest.mark.parametrize(
    ("numbers", "expected"),
    [
        (set(), 0),
        ({7}, 0),
        ({0, 1, 2}, 0),
        ({3, 4, 8}, 3),
        ({0, 10, 20}, 0),
        ({0, 10, 30}, 1),
        ({42, 123, 1337}, 0),
    ],
)
def test_absent_numbers_are_the_gaps_of_a_dense_sequence(numbers, expected):
    assert count_absent_numbers(numbers) == expected


def test_repeat_names_are_only_those_of_records():
    """The last entry of the table of names is unset if every record has a trial."""
    names = np.array(["w0/seed=0", "w1/seed=0", "w1/seed=1", "unset"], object)
    columns = SimpleNamespace(trial_names=names, trial_indexes=np.array([0, 1, 2, 2, -1]))
    assert count_repeat_names(columns) == 2
