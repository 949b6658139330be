"""The weights of tests under `stratify_by`, `stratum_weights` and `weight_by`."""

import math
import reprlib
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from forkline.pooling.numerics.arithmetic import normalize_weights, sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.numerics.margins import TestTerm
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.moment_queries import Centering, TagValues, WeightSurvey
from forkline.pooling.queries.score_queries import Sample, WeightOptions

_MAX_WEIGHT_RATIO = 1e9  # the lightest test must keep significant bits in fixed point


@dataclass(frozen=True)
class Strata:
    """The strata of a sample. Without `stratify_by`, all tests are one stratum."""

    centering: Centering
    tag: TagValues | None
    weights: Floats  # they sum to 1
    test_counts: Floats
    offsets: Floats  # what the centering subtracts from a stratum's residuals


def find_weight_error(sample: Sample) -> Rounds[str | None]:
    """Return why the tests of `sample` cannot have their weights. The first word is the field.

    A slice omits the strata that it lacks. Any other sample must have all of `stratum_weights`.
    """
    if not (options := sample.weights):
        return None
    survey: WeightSurvey
    [survey] = yield [queries.WeightSurveyQuery(sample)]
    absent_values = sorted(set(options.stratum_weights or ()) - set(survey.strata))
    if (error := _check_survey(options, survey)) or sample.where or not absent_values:
        return error
    return (
        f"stratum_weights must name only values of the tag {options.stratify_by!r} that a test with"
        f" a score has, got {reprlib.repr(absent_values)}"
    )


def measure_stratum_distance(distances: Floats, test_weights: Floats, test_count: float) -> float:
    """Return `Bound.stratum_distance`, given each stratum's distance to the end of the range.

    A stratum near the other end can lack its rare failures, although the mean is in the middle.
    """
    return float((distances * test_weights).max()) * test_count


def restore_absorbed_moments(
    tests: TestTerm, absorbed_share: float, deviations: Floats, sign: float
) -> TestTerm:
    """Return `tests` with the higher moments that residuals within small strata lack.

    Two tests are symmetric about their mean, so their skewness shows only between the strata.

    Args:
        absorbed_share: The part of a test's deviation that its stratum's mean takes from it.
        deviations: What each stratum adds to the estimate, less its share of the estimate.
        sign: 1 for the lower bound, and -1 for the upper one.
    """
    if not (absorbed_share > 0 and tests.variance):
        return tests
    rest, third_moment = 1 - absorbed_share, 0.0
    if square_sum := sum_ordered(np.square(deviations)):
        error, spread = math.sqrt(tests.variance), math.sqrt(square_sum)
        deviations = deviations * (error / spread)
        third_moment = sum_ordered(np.square(deviations) * deviations)
        # Strata that differ beyond their noise may be skewed themselves. So the moment fades with
        # their spread, and never narrows a bound.
        third_moment *= min(1.0, error / spread) * (sign * third_moment < 0)
        third_moment *= 1 - rest * (rest - absorbed_share)
    # One test that differs from its stratum leaves this share of its fourth power.
    share = rest * (rest * rest * rest + absorbed_share * absorbed_share * absorbed_share)
    return tests._replace(
        third_moment=tests.third_moment + third_moment,
        fourth_power_sum=tests.fourth_power_sum / share,
    )


def weigh_strata(sample: Sample, centering: Centering) -> Rounds[Strata | None]:
    """Replace the unweighted `centering` of `sample`. Return None if a test has no valid weight."""
    options = sample.weights
    assert options
    survey: WeightSurvey
    [survey] = yield [queries.WeightSurveyQuery(sample)]
    if _check_survey(options, survey):
        return None
    names = sorted(survey.strata, key=survey.strata.__getitem__)
    hashes = np.array([survey.strata[name] for name in names], np.int64)
    tag, ones = TagValues(options.stratify_by or "", hashes), np.ones(len(names) or 1)
    centering = replace(
        centering,
        stratum_hashes=hashes,
        stratum_factors=ones / survey.max_weight,
        stratum_means=ones * centering.mean,
    )
    answers = yield [
        queries.TagSumsQuery(item, centering, tag)
        for item in (sample, replace(sample, weights=None))
    ]
    sums, unweighted_sums = (answer[:, : len(ones)] / centering.scale for answer in answers)
    totals = np.maximum(sums[queries.WEIGHT], 1 / _MAX_WEIGHT_RATIO)
    means, own_means = sums[[queries.RESIDUAL_SUM, queries.OWN_RESIDUAL_SUM]] / totals
    declared = options.stratum_weights
    weights = normalize_weights(np.array([declared[name] for name in names]) if declared else ones)
    mean, test_counts = sum_ordered(weights * means), unweighted_sums[queries.WEIGHT]
    # One test does not show the spread of its stratum, so its distance from the mean stands in.
    offsets = np.where(test_counts > 1, means - mean, 0.0)
    max_test_weight = (weights / np.maximum(1, totals)).max()
    centering = replace(
        centering,
        mean=centering.mean + mean * centering.unit,
        own_mean=centering.own_mean + sum_ordered(weights * own_means) * centering.unit,
        stratum_factors=weights / (totals * max_test_weight * survey.max_weight),
        stratum_means=centering.mean + (mean + offsets) * centering.unit,
    )
    return Strata(centering, tag if len(names) > 1 else None, weights, test_counts, offsets)


def _check_survey(options: WeightOptions, survey: WeightSurvey) -> str | None:
    tags = {"stratify_by": options.stratify_by, "weight_by": options.weight_by}
    for (field, tag), count in zip(tags.items(), survey.untagged_counts, strict=True):
        if count:
            return f"{field} must name a tag of every test, got {tag!r}, which {count} tests lack"
    if len(survey.strata) > queries.MAX_STRATUM_COUNT:
        field = "stratify_by"
        requirement = f"name a tag with at most {queries.MAX_STRATUM_COUNT} values"
        value = repr(options.stratify_by)
    elif options.stratum_weights and (names := survey.strata.keys() - options.stratum_weights):
        field = "stratum_weights"
        requirement = f"have every value of the tag {options.stratify_by!r}"
        value = f"no weight for {reprlib.repr(sorted(names))}"
    elif survey.invalid_weights:
        field = "weight_by"
        limits = f"{queries.MIN_TEST_WEIGHT} to {queries.MAX_TEST_WEIGHT}"
        requirement = f"name a tag whose values are positive numbers from {limits}"
        value = f"{options.weight_by}={reprlib.repr(survey.invalid_weights[0])}"
    elif survey.max_weight > _MAX_WEIGHT_RATIO * survey.min_weight:
        field = "weight_by"
        requirement = f"name a tag whose values are within a factor of {_MAX_WEIGHT_RATIO:g}"
        value = f"{options.weight_by} from {survey.min_weight} to {survey.max_weight}"
    else:
        return None
    return f"{field} must {requirement}, got {value}"
