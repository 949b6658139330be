"""Bounds how far retries that no field declares may have moved an estimate.

If low scores cause fresh attempts, the mean over tests is too high. The mean over attempts is not,
by Wald's identity, because it only gives hard tests more weight. So the expected score lies between
the two, and the *retry bound* is their distance. In a sound run that distance is noise. The
*carry-over bound* adds the distance to the mean without the records of `carried_scores.py`.
"""

import math
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.design.score_scale import compute_unit
from forkline.pooling.design.strata import weigh_strata
from forkline.pooling.index.metric_columns import MetricColumn, ScoreTraits
from forkline.pooling.numerics.arithmetic import round_quantile
from forkline.pooling.numerics.special_functions import betaincinv
from forkline.pooling.queries import bound_queries as queries
from forkline.pooling.queries.bound_queries import CarriedRecords, RetrySumsQuery
from forkline.pooling.queries.evidence_queries import KeyedSums, Rounds
from forkline.pooling.queries.moment_queries import Centering
from forkline.pooling.queries.score_queries import Sample, get_fixed_point_scale
from forkline.pooling.undeclared.carried_scores import find_carried_records

# A test with more slots than this times the fewest is in a shared suite, and was not retried.
_MAX_ATTEMPT_RATIO = 8
_RATE_TAIL_PROBABILITY = 0.001


class Shifts(NamedTuple):
    """How much lower and higher a run's mean on some tests may be without its retries."""

    below: float = 0.0
    above: float = 0.0
    standard_error: float = 0.0  # of that mean, if the tests are independent


@dataclass(frozen=True, eq=False)
class RetryBounds:
    """The two bounds for the reported `scores` of `records`."""

    records: RecordSet
    scores: MetricScores
    carried: CarriedRecords | None
    has_planned_slots: bool  # only the attempts within a slot may be retries
    run_shifts: Shifts | None = None  # on all tests, with equal weights

    def compute_shifts(self, sample: Sample) -> Rounds[Shifts]:
        """Return the shifts of this run on the tests of `sample`, which imputes no score."""
        is_subset = sample.where or sample.slice_tags or sample.sharing
        if self.run_shifts and not (is_subset or sample.weights):
            return self.run_shifts
        sample, traits = sample.regroup(self.records.branches.grouping), self.scores.traits
        return (
            yield from compute_retry_shifts(sample, traits, self.has_planned_slots, self.carried)
        )


def compute_retry_shifts(
    sample: Sample, traits: ScoreTraits, has_planned_slots: bool, carried: CarriedRecords | None
) -> Rounds[Shifts]:
    """Return the shifts on the tests of `sample`. See `RetryBounds` for the other arguments."""
    lowest, highest = traits.observed_range
    unit, scale = (
        compute_unit(lowest, highest),
        get_fixed_point_scale(traits.scored_test_count),
    )
    centering = Centering(lowest, lowest, unit, scale)
    if sample.weights:
        if not (strata := (yield from weigh_strata(sample, centering))):
            return Shifts()
        centering = strata.centering
    # Every threshold between a failure and a pass gives the same sums.
    query = RetrySumsQuery(sample, carried, (lowest + highest) / 2, lowest, unit, centering)
    answer: KeyedSums
    [answer] = yield [query]
    totals = answer.sums.sum(axis=0).tolist()
    if not (test_count := totals[queries.TEST_COUNT]):
        return Shifts()
    means = [float(total) / float(totals[queries.WEIGHT_SUM]) for total in totals]
    mean, attempt_counts, shifts = means[queries.VALUE_SUM], np.empty(len(answer.keys)), []
    is_uneven = _count_attempts(answer.keys.copy(), has_planned_slots, attempt_counts)
    if is_uneven and (not traits.is_pass_fail or traits.has_repeats):
        [answer] = yield [structs.replace(query, threshold=lowest + unit * mean)]
    for side in range(2):
        shift = max(0.0, means[queries.CARRIED_SUM + side])
        if is_uneven:
            shift += _compute_retry_shift(attempt_counts, answer.sums.astype(float, "C"), side)
        # A deterministic agent pays nothing: no retry hides more than the extreme scores.
        shifts.append(max(0.0, min(shift, means[queries.EXTREME_SUM + side])) * unit)
    variance = max(0.0, means[queries.VALUE_SQUARES] - mean * mean)
    return Shifts(shifts[0], shifts[1], math.sqrt(variance / test_count) * unit)


def bound_retries(
    subsets: list[RecordSet],
    scores: MetricScores,
    column: MetricColumn,
    is_declared: bool,
    has_planned_slots: bool,
) -> Rounds[tuple[list[RetryBounds], list[RecordSet]]]:
    """Return the bounds of a run and of its `subsets` without copies, and further subsets to cover.

    A copy can hide retries, so each subset has bounds of its own. Retries of good scores by a
    stronger agent escape the shifts, so once a shift exceeds the standard error, the interval also
    covers the records that may be the first attempts.
    """
    all_bounds, further = list[RetryBounds](), {}
    for records in subsets:
        carried = yield from find_carried_records(records, scores, column, is_declared)
        bounds = RetryBounds(records, scores, carried, has_planned_slots)
        shifts = yield from bounds.compute_shifts(scores.build_sample(records))
        bounds = replace(bounds, run_shifts=shifts)
        if max(shifts.below, shifts.above) > shifts.standard_error:
            firsts = yield from _find_first_records(records, scores)
            if all_bounds and _are_mostly_seeds(records, firsts):
                bounds = RetryBounds(records, scores, carried, has_planned_slots=True)
            else:
                further[firsts.positions.tobytes()] = firsts
        all_bounds.append(bounds)
    known = {records.positions.tobytes() for records in subsets}
    return all_bounds, [records for key, records in further.items() if key not in known]


def _find_first_records(records: RecordSet, scores: MetricScores) -> Rounds[RecordSet]:
    """Return the records whose set of tests has one of its own.

    The records with a test that none of those has are added, so that every test keeps a score.
    """
    labels = records.columns.test_set_indexes[records.positions]
    is_first = np.zeros(len(labels), np.bool_)
    if records.test_counts.max() == 1 or not np.ptp(labels):  # The sets are disjoint.
        return records
    for _ in range(2):
        grouping = scores.group_records(records.positions, labels)
        [counts] = yield [queries.OwnTestsQuery(scores.metric, grouping)]
        is_first |= counts[records.positions] > 0
        if is_first.all() or not is_first.any():
            return records
        labels = is_first.astype(np.int64)
    return records.select(is_first)


def _are_mostly_seeds(records: RecordSet, firsts: RecordSet) -> bool:
    """Return whether most repeated scores of `records` are in `firsts` that repeat a whole shard.

    A subset without copies keeps one seed of each deterministic shard, so the others look retried.
    """
    _, rows = np.unique(firsts.columns.test_set_indexes[firsts.positions], return_index=True)
    first_count = firsts.test_counts.sum()
    return bool(
        first_count - firsts.test_counts[rows].sum() >= records.test_counts.sum() - first_count
    )


@compile_kernel
def _count_attempts(keys: Any, has_planned_slots: bool, counts: Any) -> bool:
    """Write the attempts of each row's tests that may be retries. Return whether they differ."""
    min_count, is_uneven = keys[0] >> 32, False
    for row, key in enumerate(keys):
        slot_count, counts[row] = key >> 32, key & (2**32 - 1)
        if has_planned_slots or slot_count > _MAX_ATTEMPT_RATIO * min_count:
            counts[row] = counts[row] * min_count / slot_count
        is_uneven |= counts[row] != counts[0]
    return is_uneven


@compile_kernel
def _compute_retry_shift(attempt_counts: Any, sums: Any, side: int) -> float:
    """Return the retry bound of `side`. `sums` has a row for each of `attempt_counts`.

    Retries may also be stronger than first attempts. If a share p of the least repeated tests has
    no bad score, then by Jensen's inequality at least p**n of those with n times as many random
    attempts have none. The relative shortfall moves the bound toward the tests' extreme scores.
    A few lost attempts leave few least repeated tests, so p is a lower Clopper-Pearson bound.
    """
    min_attempts = math.inf
    for attempts in attempt_counts:
        min_attempts = min(min_attempts, attempts)
    weight = total = attempt_weight = attempt_total = hit_count = count = 0.0
    for index, attempts in enumerate(attempt_counts):
        row = sums[index]
        weight, total = weight + row[queries.WEIGHT_SUM], total + row[queries.VALUE_SUM]
        attempt_weight += attempts * row[queries.WEIGHT_SUM]
        attempt_total += attempts * row[queries.ATTEMPT_MEAN_SUM]
        if attempts == min_attempts:
            hit_count += row[queries.GOOD_COUNT + side]
            count += row[queries.TEST_COUNT]
    rate = expected_count = good_count = distance = 0.0
    if hit_count:
        rate = round_quantile(betaincinv(hit_count, count - hit_count + 1, _RATE_TAIL_PROBABILITY))
    for index, attempts in enumerate(attempt_counts):
        if attempts > min_attempts:
            row, power = sums[index], round_quantile(math.pow(rate, attempts / min_attempts))
            expected_count += row[queries.TEST_COUNT] * power
            good_count += row[queries.GOOD_COUNT + side]
            distance += row[queries.EXTREME_SUM + side]
    shortfall = max(0.0, expected_count - good_count) / max(1.0, expected_count)
    excess = (1 - 2 * side) * (total / weight - attempt_total / attempt_weight)
    return max(0.0, excess, shortfall * (distance / weight))
