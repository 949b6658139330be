"""Decides whether a tag with few values may count as clusters once no score is missing.

Missing tests lower the effective number of a tag's values. A gate that took such a tag for fixed
would decide on a narrower interval than that of the complete run.
"""

import math

from forkline.results import MIN_EFFECTIVE_VALUE_COUNT, FixedTagSizes

_Z_SCORE = 3.0  # A gate looks often.


def may_become_clusters(
    sizes: FixedTagSizes | None, missing_test_count: float, sampled_worker_count: int = 0
) -> bool:
    """Return whether a fixed tag may have enough values with `missing_test_count` further tests.

    `sampled_worker_count` is the number of reported workers if they are a random sample of all.
    """
    if not sizes or missing_test_count < sizes.min_further_test_count:
        return False
    if (count := sampled_worker_count) < 2:
        return True
    # The inverse of the effective count is the chance p that two tests have the same value. Its
    # estimate is highest if each worker has one value, and is then a U-statistic of the workers.
    # The sum of the cubes of the values' shares is at most p**1.5.
    chance = 1 / MIN_EFFECTIVE_VALUE_COUNT
    variance = 4 * (count - 2) * (chance * math.sqrt(chance) - chance * chance)
    variance = (variance + 2 * chance * (1 - chance)) / (count * (count - 1))
    max_chance = 1 / count + (1 - 1 / count) * (chance + _Z_SCORE * math.sqrt(variance))
    return max_chance * sizes.max_effective_count >= 1
