"""Whether a score is the sum or the mean of other scores."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

MIN_SUMMARIZED_ROW_COUNT = 5
_MAX_CHANCE_OF_MEAN = 0.05
HALF_CREDIT = 0.5  # a common score, which the mean of pass/fail rows often equals by chance


def _sum_scores(scores: NDArray[Any]) -> float:
    """Add from left to right, as the tool that wrote an unrounded summary probably did."""
    return float(scores.cumsum()[-1])


def compute_rounding_tolerance(score: float) -> float:
    return 0.51 * 10.0 ** -len(repr(score).partition(".")[2].rstrip("0"))


def is_summary(score: float, others: NDArray[Any], has_unusual_id: bool, offset: int) -> bool:
    """Return whether `score`, `offset` rows from the table's edge, is an aggregate of `others`."""
    if score in (0, 1) or math.isnan(score) or score in others:
        return False
    if len(others := others[~np.isnan(others)]) < MIN_SUMMARIZED_ROW_COUNT:
        return False
    total, lowest, highest = _sum_scores(others), others.min(), others.max()
    are_binary = bool(((others == 0) | (others == 1)).all())
    is_pass_fail = are_binary and score != HALF_CREDIT
    tolerance = compute_rounding_tolerance(score)
    if abs(score - total) < tolerance and score > highest + 2 * tolerance and lowest >= 0:
        return True
    mean = total / len(others)
    is_mean = abs(score - mean) < min(tolerance, 0.051) or abs(score - 100 * mean) < tolerance
    # Each sign also occurs by chance. The more rows are tried, the closer a lone match must be.
    is_exact_mean = is_mean and 1000 * tolerance * (1 + offset) ** 2 < highest - lowest
    # A graded test has the mean score by chance if few values of its precision lie in the range.
    if is_mean and not are_binary and lowest < score < highest:
        is_mean = 2 * tolerance < _MAX_CHANCE_OF_MEAN * (highest - lowest)
    return bool(is_exact_mean or int(is_mean) + is_pass_fail + has_unusual_id >= 2)


def has_summary_score(scores: Sequence[float], others: Sequence[float]) -> bool:
    """Return whether one of `scores` is an aggregate of `others`, whatever the ID of its row."""
    numbers, offset = np.array(others), len(scores) - 1  # More candidates need a closer match.
    return any(is_summary(float(score), numbers, False, offset) for score in scores)
