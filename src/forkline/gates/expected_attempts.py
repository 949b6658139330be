"""The one count of the attempts that a run should have at the tests that it names.

Each source gives a lower bound on that count, and the largest applies: the run's other tests, the
other side of a comparison, and the sizes of workers that replicate a suite. A roster that lists
every attempt replaces them. The method has already imputed the short lists of scores.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import NamedTuple

from forkline.gates.completeness import count_missing_workers
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.gates.sampled_tests import (
    has_binomial_counts,
    has_collisions_of_samples,
    varies_from_other_run,
    varies_like_samples,
)
from forkline.gates.size_distribution import (
    MIN_WHOLE_SHARE,
    WorkerSizes,
    find_median,
    find_quantile,
)
from forkline.results import MIN_MEAN_REPEAT_COUNT, Comparison

# From so many workers on the average test, workers replicate tests and are not overlapping shards.
_MIN_REPLICATED_OVERLAP = 1.5
# In an open run, a smaller overlap may be the first records of replicates. Speculative executions
# stay below this one.
_MIN_PENDING_OVERLAP = 1.1
_MIN_TIER_SHORTFALL_SHARE = 0.9
_MAX_CHANCE_TIE_COUNT = 3  # So many tests may have omitted equally many attempts.


@dataclass(frozen=True)
class AbsentAttempts:
    """Attempts that no record has, at tests that the run names."""

    count: float = 0.0
    share: float = 0.0  # of the completed estimate
    is_uniform: bool = True  # with them, all tests would have equally many attempts

    def add(self, other: "AbsentAttempts") -> "AbsentAttempts":
        """Return these attempts and `other`, whose share is of the run that includes these."""
        share = 1 - (1 - self.share) * (1 - other.share)
        return AbsentAttempts(self.count + other.count, share, self.is_uniform and other.is_uniform)


class _Tests(NamedTuple):
    """So many tests have these numbers of trials in one run and in the other."""

    trial_count: int
    other_trial_count: int
    test_count: int


def _count_pairs(tests: Iterable[_Tests]) -> int:
    return sum(x.trial_count * x.test_count for x in tests)


def _count_tests_by_trials(tests: Iterable[_Tests]) -> Counter[int]:
    counts = Counter[int]()
    for x in tests:
        counts[x.trial_count] += x.test_count
    return counts


def count_absent_attempts(
    evidence: GateEvidence, options: GateOptions, side: int
) -> AbsentAttempts:
    """Return what the run `side` lacks beyond its null scores and its missing workers."""
    run, other = (
        _RunAttempts(evidence, options, n) for n in (side, len(evidence.inputs) - 1 - side)
    )
    if run.counts.is_planned or (run.has_planned_repeats and not run.is_open):
        return AbsentAttempts()
    trials = run.count_absent_trials(other)
    if run.has_planned_repeats:  # No later record can extend a list or a mean.
        return trials
    absent = trials.add(run.count_absent_repeats(other, trials))
    absent = absent.add(run.count_further_attempts(other, trials, absent))
    trials = run.count_short_workers(other)
    return max(absent, trials.add(run.count_absent_repeats(other, trials)), key=lambda x: x.share)


class _RunAttempts:
    """One side of a gate. With one run, that run is its own `other` side."""

    def __init__(self, evidence: GateEvidence, options: GateOptions, side: int) -> None:
        self._options, self._survey = options, evidence.inputs[side].survey
        self._sizes = WorkerSizes(self._survey.worker_counts_by_size)
        self._result = result = evidence.results[side]
        assert result.design
        self._design, self.counts = result.design, evidence.get_attempts(side)
        self.is_open = evidence.get_completeness(side).is_open
        self.has_planned_repeats = evidence.options.select_side(side).repeats == "planned"
        self._has_any_order = self.is_open and not options.assume_random_order
        self._is_declared = self.counts.declared_trial_count > 0
        missing_count = count_missing_workers(result)
        if result.metrics:  # Their counts include the workers whose tests the roster lists.
            missing_count -= result.planned_missing_worker_count
        self._missing_worker_ratio = max(0, missing_count) / result.worker_count
        own = [
            _Tests(self._limit_trials(trial_count), 0, count)
            for trial_count, count in self.counts.trial_counts
        ]
        self._has_suite = sum(x.test_count for x in own) <= (options.expected_tests or 0)
        document, common = evidence.document, []
        if isinstance(document, Comparison):
            limit = evidence.get_attempts(1 - side).declared_trial_count or math.inf
            common = [
                _Tests(self._limit_trials(row[side]), int(min(limit, row[1 - side])), row[2])
                for row in document.trial_counts
            ]
        self._is_paired = bool(common)
        self._has_own_tests = sum(x.test_count for x in own) > sum(x.test_count for x in common)
        if self.counts.has_flat_lists and self._survey.unscored_id_count and self._is_declared:
            own = [x for x in own if x.trial_count > 1] or own  # Those IDs may be observations.
        self._own_tests, self._tests = own, common or own
        self._test_count = sum(x.test_count for x in self._tests)
        self._pair_count, self._own_pair_count = _count_pairs(self._tests), _count_pairs(own)
        self._max_count = max(x.trial_count for x in self._tests)
        self._has_suite = self._has_suite and not self._samples_known_suite()

    def _samples_known_suite(self) -> bool:
        """Return whether whole workers have sampled `expected_tests`, and so lack none of them."""
        sizes, suite_size = self._sizes, self._options.expected_tests or 0
        # `expected_worker_tests` counts what a few short workers lack.
        is_size_stated = sizes.largest == self._options.expected_worker_tests
        is_whole = sizes.are_whole or (is_size_stated and sizes.are_mostly_largest)
        has_samples = self._has_counted_sizes and self._survey.has_distinct_tests
        # Shuffled shards whose losses follow the scores can have the counts of samples.
        if self.is_open or not (is_whole and has_samples and self._shows_lost_workers(self)):
            return False
        counts = _count_tests_by_trials(self._own_tests)
        counts[0] = suite_size - counts.total()
        shared_count = counts.pop(sizes.worker_count, 0)
        # Without a stated size, workers with most of the suite may all have been cut short.
        is_planned = is_size_stated or 2 * sizes.largest - shared_count <= suite_size
        holder_count = self.counts.declared_trial_count or sizes.worker_count
        return is_planned and has_binomial_counts(counts, holder_count)

    @property
    def _samples_within_trials(self) -> bool:
        """Whether the workers that share a trial each sample their tests, and are no shards."""
        if self.is_open or not (self._has_counted_sizes and self._has_shared_trials):
            return False
        trial_count = self.counts.declared_trial_count
        if not self._result.metrics:  # Means count a trial once for each of its sets of tests.
            counts = {row[0]: row[1] for row in self.counts.trial_counts}
            test_count = sum(counts.values())
            if self._is_paired and 2 * self._own_pair_count <= trial_count * test_count:
                return self._survey.has_distinct_tests
            return max(counts) > trial_count and 2 * counts.get(trial_count, 0) < test_count
        holder_ratio = self._unsliced_holder_ratio if self._result.where else self._holder_ratio
        return self._survey.has_distinct_tests and has_collisions_of_samples(
            _count_tests_by_trials(self._own_tests),
            trial_count,
            self._sizes.worker_count,
            holder_ratio,
        )

    def _limit_trials(self, count: int) -> int:
        """The method counts a trial again in each fork, and in each set of tests of a mean."""
        return min(count, self.counts.declared_trial_count or count)

    @property
    def _overlap(self) -> float:
        """The number of trials of the average test."""
        return self._pair_count / self._test_count

    @property
    def _is_balanced(self) -> bool:
        return len({x.trial_count for x in self._own_tests}) == 1

    @property
    def _has_common_tests(self) -> bool:
        """Whether some tests are in the only trial of every worker, so workers are no shards."""
        counts, worker_count = self.counts, self._result.worker_count
        if self._has_any_order or counts.max_worker_trial_count > 1:
            return False
        max_count, common_count = max(counts.trial_counts)
        if max_count >= worker_count or self._result.where:
            return max_count >= worker_count
        # Scores count a trial once, however many workers have it. Their sizes count each.
        repeated_count = self._sizes.total - self._own_pair_count
        return self._is_declared and (
            repeated_count >= MIN_WHOLE_SHARE * (worker_count - max_count) * common_count
        )

    @property
    def _has_equal_replicates(self) -> bool:
        """Whether most workers also have the largest size, which omitted failures would vary."""
        return self._has_common_tests and self._sizes.are_mostly_largest

    @property
    def _has_tiers(self) -> bool:
        """Whether a test has all trials or few of them, as shared and private tests do."""
        max_count = max(x.trial_count for x in self._own_tests)
        near = [x for x in self._own_tests if 2 * x.trial_count > max_count]
        near_shortfall, shortfall = (
            sum((max_count - x.trial_count) * x.test_count for x in tests)
            for tests in (near, self._own_tests)
        )
        # Of two holders, one omitted attempt leaves what looks like a private test.
        has_many_holders = self._has_common_tests and self._result.worker_count > 2
        return (
            (
                max_count > 2
                or (self._is_declared and (has_many_holders or self._has_equal_replicates))
            )
            and shortfall - near_shortfall >= _MIN_TIER_SHORTFALL_SHARE * shortfall > 0
            and 2 * sum(x.test_count for x in near if x.trial_count == max_count)
            > sum(x.test_count for x in near)
        )

    @property
    def _samples_tests(self) -> bool:
        """Whether trials only name workers, which may each have drawn their tests by design."""
        counts, tests = self.counts, self._own_tests
        pair_count = sum(x.trial_count * x.test_count for x in tests)
        cell_count = counts.declared_trial_count * sum(x.test_count for x in tests)
        return (
            (counts.has_private_trials or self._has_common_tests)
            and max(x.trial_count for x in tests) > counts.max_worker_trial_count
            and pair_count >= 2 * counts.declared_trial_count
            and (2 * pair_count <= cell_count or self._has_tiers)
        )

    @property
    def _has_one_record_each(self) -> bool:
        """Whether most workers have one record, so that further ones are re-executions.

        In flat lists, those have new observation IDs, and so count as trials on other tests.
        """
        return 2 * self._result.reexecuted_worker_count < self._result.worker_count

    @property
    def _may_have_partial_workers(self) -> bool:
        """Whether an open run may so far have only some of the tests of a reported worker."""
        has_equal_sizes = len(self._survey.worker_counts_by_size) == 1
        return self._has_any_order and not (self._options.expected_worker_tests or has_equal_sizes)

    def count_absent_trials(self, other: "_RunAttempts") -> AbsentAttempts:
        """Return the trials that tests lack, declared or not, other than a missing worker's."""
        if self._is_declared:
            candidates = [self._count_declared_trials(other), self._count_skipped_trials(other)]
        else:
            candidates = [self._spread_trials(self._count_absent_workers(other))]
            if self._may_have_partial_workers and self._overlap >= _MIN_PENDING_OVERLAP:
                candidates.append(self._count_lacking_trials(self._max_count))
        if self._is_paired and self.is_open:
            # A worker that has reported may send further trials of every test.
            ratio = other.counts.repeat_count / self.counts.repeat_count
            overlap = other._overlap * (ratio if self._is_declared else 1)
            count = min(overlap, round(overlap)) * self._test_count - self._pair_count
            candidates.append(self._spread_trials(count - self._count_missing_trials()))
        return max(candidates, key=lambda item: item.share)

    def _count_missing_trials(self) -> float:
        """Return the trials of the missing workers, which the gate bounds with those workers.

        A worker with several trials may have its own tests, and then supplies none of the others'.
        """
        is_random = self.is_open and not self._has_any_order
        may_own_tests = self.counts.max_worker_trial_count > 1 and not is_random
        return 0.0 if may_own_tests else self._pair_count * self._missing_worker_ratio

    def _spread_trials(self, count: float) -> AbsentAttempts:
        """Return `count` trials with the weight of the average one."""
        count = max(0, round(count))
        return AbsentAttempts(count * self.counts.repeat_count, count / (self._pair_count + count))

    def _count_declared_trials(self, other: "_RunAttempts") -> AbsentAttempts:
        counts, max_count = self.counts, self._max_count
        if self._has_any_order and not counts.has_private_trials:
            # The first records of a run may have one passed trial of each test, and not the same.
            max_count = counts.declared_trial_count
        lack_limit = (
            math.inf if self._may_lack_workers(other) else self._bound_lack_of_workers(other)
        )
        # Whole workers omit nothing, so only their draws explain the difference from `other`.
        has_own_draws = not lack_limit and all(
            run._shares_trials and run._sizes.are_whole for run in (self, other)
        )
        if has_own_draws and not other._is_balanced:
            return AbsentAttempts()
        is_sampled = self._samples_tests
        if self._samples_within_trials:
            is_sampled |= other._samples_within_trials if self._is_paired else self._sizes.are_whole
        is_other_suite = self._is_paired and other._is_balanced and not other._samples_within_trials
        if not is_sampled or is_other_suite:
            return self._count_lacking_trials(max_count)
        if self._is_paired:  # Each side has drawn its own tests, so only the totals compare.
            total = sum(min(max_count, x.other_trial_count) * x.test_count for x in self._tests)
            count: float = total - self._pair_count
            if (
                other.counts.has_flat_lists
                and self._has_one_record_each
                and other._has_one_record_each
            ):
                lack = other._survey.largest_sample_total - self._survey.largest_sample_total
                count = min(count, lack)
            # Such totals differ by chance, and `count_short_workers` compares the sizes instead.
            count = max(min(count, lack_limit), self._count_lack_of_balance(other))
            absent = self._spread_trials(count - self._count_missing_trials())
            # In a known suite, uneven workers lack what the totals of further ones would offset.
            is_even = self._sizes.are_even or (
                self._sizes.nearly_match(other._sizes) and self._are_both_sampled(other)
            )
            if self._has_suite and not is_even:
                absent = replace(absent, is_uniform=False)
                return max(absent, self._count_lacking_trials(max_count), key=lambda x: x.share)
            if other._samples_tests or other._samples_within_trials or not other._is_declared:
                return AbsentAttempts(absent.count, absent.share, is_uniform=False)
        elif not (self._has_suite or self._may_have_partial_workers):
            return AbsentAttempts()
        return self._count_lacking_trials(max_count)

    def _count_lack_of_balance(self, other: "_RunAttempts") -> float:
        """Return the trials that would raise its ratio of mean to largest count to `other`'s."""
        is_complete = self._sizes.are_whole and self._shows_lost_workers(other)
        has_tiers = any(run._has_tiers or run._has_common_tests for run in (self, other))
        if is_complete or has_tiers or self._are_both_sampled(other):
            return 0.0
        other_share = other._overlap / other._max_count
        return other_share * self._max_count * self._test_count - self._pair_count

    def _count_skipped_trials(self, other: "_RunAttempts") -> AbsentAttempts:
        """Return an average trial for each gap in the trials' numbers, beyond `other`'s share.

        Arbitrary numbers have gaps too. So a run lacks none if `other` has gaps and equally many
        trials, or if its tests, apart from those of every trial, have equally many. Beside tests of
        every trial, only further trials could hide lost ones.
        """
        trial_count, other_count = (x.counts.declared_trial_count for x in (self, other))
        other_ratio = other._survey.absent_trial_count / max(1, other_count)
        tests = [x for x in self._tests if x.trial_count < trial_count]
        is_planned = self._result.expected_workers or (other_ratio and trial_count == other_count)
        has_tiers = self._has_common_tests or self._has_tiers
        if is_planned or not tests or (has_tiers and trial_count <= other_count):
            return AbsentAttempts()
        full_count = max(x.trial_count for x in tests) * sum(x.test_count for x in tests)
        ratio = min(
            (1 + self._survey.absent_trial_count / trial_count) / (1 + other_ratio) - 1,
            full_count / _count_pairs(tests) - 1,
        )
        return replace(self._spread_trials(ratio * self._pair_count), is_uniform=False)

    def _bound_lack_of_workers(self, other: "_RunAttempts") -> float:
        """Return the most attempts by which its workers are short, or inf if some may be lost."""
        sizes, other_sizes = self._sizes, other._sizes
        if self.is_open or not self._can_compare_sizes(other):
            return math.inf
        is_smaller = sizes.are_smaller_than(other_sizes)
        if self._result.worker_count >= other._result.worker_count:
            return math.inf if is_smaller else 0.0
        if not self._shows_lost_workers(other):
            return math.inf
        count = is_smaller * sizes.count_deficit(other_sizes)
        if sizes.are_whole or (self._varies_from(other) and other._varies_from(self)):
            return count
        # Fewer workers that divide the same tests are larger, even with omitted attempts.
        is_size_known = sizes.are_mostly_largest
        return max(count, sizes.count_shortfall(sizes.largest, 0)) if is_size_known else math.inf

    def _may_lack_workers(self, other: "_RunAttempts") -> bool:
        """Return whether it has fewer workers than `other`, and losses may explain a difference.

        Further workers of `other` offset its own losses, so those must be counted too.
        """
        if self._result.worker_count >= other._result.worker_count:
            return False
        # The loss of the last numbers leaves no gap, so numbers alone show no smaller plan.
        is_planned = self._result.expected_workers or self._options.allow_different_tests
        shows_workers = other._shows_lost_workers(self) or other._survey.absent_trial_count
        shows_attempts = (
            other._sizes.are_whole and self._sizes.are_even
        ) or self._are_both_sampled(other)
        return not (is_planned and shows_workers and shows_attempts)

    def _shows_lost_workers(self, other: "_RunAttempts") -> bool:
        """Return whether a lost worker would be missing, or leave a gap in the trials' numbers."""
        first_number, other_number = (x._survey.first_trial_number for x in (self, other))
        max_first_number = 1 if other is self or other_number is None else other_number
        is_numbered = first_number is not None and first_number <= max_first_number
        return bool(self._result.expected_workers) or is_numbered

    def _count_lacking_trials(
        self, full_count: int, has_private_tier: bool = False
    ) -> AbsentAttempts:
        """Expect `full_count` trials of each test, less the share that the other run lacks too."""
        other_count = find_median(
            [
                (x.other_trial_count, x.test_count)
                for x in self._tests
                if x.trial_count == self._max_count
            ]
        )
        count, share, is_uniform = 0, 0.0, True
        has_private_tier |= self._has_private_tier
        for trial_count, other_trial_count, test_count in self._tests:
            expected_count = full_count
            if self._is_paired:
                scaled_count = full_count * other_trial_count // other_count
                expected_count = min(full_count, max(scaled_count, other_trial_count))
            if has_private_tier and 2 * trial_count <= full_count:
                expected_count = trial_count
            is_uniform &= expected_count == full_count
            if (lack := expected_count - trial_count) > 0:
                count += lack * test_count
                share += lack / expected_count * test_count / self._test_count
        if (remaining := round(count - self._count_missing_trials())) <= 0:
            return AbsentAttempts()
        if not self._result.metrics:  # In means, a test has the weight of all of its trials.
            share = max(share, count / (self._pair_count + count))
        if remaining < count:  # The share is that of the run without the missing workers.
            share = remaining / (self._pair_count + remaining) if is_uniform else share
        return AbsentAttempts(remaining * self.counts.repeat_count, share, is_uniform)

    @property
    def _has_private_tier(self) -> bool:
        """Whether tests with few workers lack none, because each worker's size is known."""
        is_sampled = self._samples_tests or not self._is_declared
        return bool(self._options.expected_worker_tests) and is_sampled and self._has_tiers

    def count_short_workers(self, other: "_RunAttempts") -> AbsentAttempts:
        """Return the attempts by which uneven workers fall short of the other side's.

        Smaller workers alone show no lack, because more workers may divide the same attempts.
        """
        if (
            not self._can_compare_sizes(other)
            or self._sizes.are_whole
            or self._has_whole_shards(other)
        ):
            return AbsentAttempts()
        share = max(
            self._measure_lack_of_samples(other),
            self._measure_lack_of_shared_tests(other),
            self._measure_lack_of_replicas(other),
            self._measure_lack_of_total(other),
            self._measure_lack_of_suite(other),
        )
        if (count := round(self._pair_count * self._holder_ratio * share / (1 - share))) <= 0:
            return AbsentAttempts()
        return AbsentAttempts(count * self.counts.repeat_count, share, is_uniform=False)

    def _has_whole_shards(self, other: "_RunAttempts") -> bool:
        """Return whether each test of `other` has every trial here, from one worker each."""
        trial_counts = self.counts.declared_trial_count, self._survey.repeat_name_count
        return (
            self._is_balanced
            and self._is_declared
            and self._max_count in trial_counts
            and other._holder_ratio <= _MIN_REPLICATED_OVERLAP
            and self._sizes.total == self._own_pair_count
            and self._test_count == sum(x.test_count for x in other._own_tests)
        )

    def _can_compare_sizes(self, other: "_RunAttempts") -> bool:
        return self._is_paired and self._has_counted_sizes and other._has_counted_sizes

    def _count_max_reruns(self, other: "_RunAttempts") -> int:
        """With as many workers as `other`, none is a rerun. Nor is one that adds to a trial."""
        return abs(self._sizes.worker_count - other._sizes.worker_count) * (not self._is_declared)

    def _has_equal_samples(self, other: "_RunAttempts") -> bool:
        """Return whether the workers may have those of `other`, so that no lack is by chance."""
        return (
            self._sizes.worker_count == other._sizes.worker_count
            and not (self._has_own_tests or self._has_shared_trials)
            and all(x.trial_count <= x.other_trial_count for x in self._tests)
        )

    @property
    def _has_shared_trials(self) -> bool:
        """Whether a test's number of trials may be less than its number of workers."""
        return self._is_declared and self.counts.declared_trial_count < self._sizes.worker_count

    def _varies_from(self, other: "_RunAttempts") -> bool:
        """Return whether its tests look sampled, apart from those of every worker of `other`."""
        other_counts = _count_tests_by_trials(other._own_tests)
        other_counts.pop(other._sizes.worker_count, None)
        holder_count = self.counts.declared_trial_count or self._sizes.worker_count
        return varies_from_other_run(self._tests, other_counts, holder_count)

    def _are_both_sampled(self, other: "_RunAttempts") -> bool:
        """Return whether this run and `other` each have the counts of samples."""
        return self._has_sampled_counts(other) and other._has_sampled_counts(self)

    def _has_sampled_counts(self, other: "_RunAttempts") -> bool:
        """Return whether its tests vary in their trials too much for shards with some losses."""
        counts = _count_tests_by_trials(self._own_tests)
        counts.pop(self._sizes.worker_count, None)
        counts[0] = sum(x.test_count for x in other._own_tests) - self._test_count
        return varies_like_samples(
            counts, self.counts.declared_trial_count or self._sizes.worker_count
        )

    def _has_samples_like(self, other: "_RunAttempts") -> bool:
        """Return whether each worker brings its own tests, so that sizes compare in any number."""
        if not self._has_shared_trials:
            return self._varies_from(other) and other._varies_from(self)
        if not (other._shares_trials or other._samples_within_trials):
            return False
        # The trials of a test show no omission, so only the sizes can.
        further_share = 1 - other._result.worker_count / self._result.worker_count
        counts = _count_tests_by_trials(self._own_tests)
        own_count = counts.total() - self._test_count
        return (
            further_share <= 0
            or 2 * own_count > further_share * max(1, counts.total() - counts[max(counts)])
            or (other._varies_from(self) and other._samples_within_trials)
        )

    def _measure_lack_of_samples(self, other: "_RunAttempts") -> float:
        """Return the missing share by the average size of workers that sample their tests."""
        other_sizes = other._sizes
        sizes = self._sizes.omit_reruns(other_sizes, self._count_max_reruns(other))
        # Without a range, any lack is a refusal, so it must be beyond chance.
        is_certain = self._has_equal_samples(other) or sizes.are_smaller_than(other_sizes)
        if not (self._has_samples_like(other) and (is_certain or self._result.score_range)):
            return 0.0
        chance_count = 0.0 if is_certain else sizes.compute_chance_deficit(other_sizes)
        full_size = sizes.largest if sizes.are_mostly_largest else other_sizes.largest
        count = min(
            sizes.count_deficit(other_sizes) - chance_count, sizes.count_shortfall(full_size, 0)
        )
        if count <= 0:
            return 0.0
        share = count / (sizes.total + count)
        if self._result.where:  # The sizes count other tests too, and all may be in the slice.
            if not self._has_shared_trials:
                ratio = sizes.worker_count / other_sizes.worker_count
                count = min(count, ratio * other._own_pair_count - self._own_pair_count)
            elif not is_certain:
                return share
            holder_ratio = self._has_shared_trials and self._unsliced_holder_ratio
            share = max(share, count / (self._own_pair_count * max(1, holder_ratio) + count))
        return share

    @property
    def _unsliced_holder_ratio(self) -> float:
        """`_holder_ratio` under `where`, if the slice's tests are like the others."""
        test_count = sum(x.test_count for x in self._own_tests)
        slice_share = test_count / (self._design.unsliced_test_count or test_count)
        return max(1.0, self._sizes.total * slice_share / self._own_pair_count)

    def _measure_lack_of_shared_tests(self, other: "_RunAttempts") -> float:
        """Return the missing share by the tests that every worker of `other` has.

        Only those have a known number of attempts. The other tests lack the same share, as far as
        the sizes allow.
        """
        sizes, other_count = self._sizes, other._sizes.worker_count
        shared = [x for x in self._tests if x.other_trial_count >= other_count > 2]
        if not shared or self._has_shared_trials:
            return 0.0
        counts = _count_tests_by_trials(shared)
        if 2 * max(counts) <= sizes.worker_count:  # They are sharded.
            return 0.0
        full_size = max(sizes.largest, other._sizes.largest)
        max_rerun_count = self._count_max_reruns(other)
        max_count = sizes.count_shortfall(full_size, max_rerun_count)
        worker_count = sizes.worker_count - sizes.count_reruns(full_size, max_rerun_count)
        if counts[max(counts)] > max(counts.total() / 2, _MAX_CHANCE_TIE_COUNT):
            worker_count = min(worker_count, max(counts))  # Omissions would vary their counts.
        count = sum(max(0, worker_count - x.trial_count) * x.test_count for x in shared)
        count, shared_pairs = min(count, max_count), _count_pairs(shared)
        share = count / (shared_pairs + count)
        rest_pairs, rest_count = self._own_pair_count - shared_pairs, max_count - count
        if not self._options.allow_different_tests:  # Another part counts the absent tests.
            rest_count -= sum(x.test_count for x in other._own_tests) - self._test_count
            rest_count = min(rest_count, self._count_repeated_pairs() - shared_pairs)
        rest_share = min(share, rest_count / (rest_pairs + rest_count)) if rest_count > 0 else 0.0
        weight = shared_pairs / self._own_pair_count
        if self._result.metrics:  # Each common test counts once.
            weight = sum(x.test_count for x in shared) / self._test_count
        return weight * share + (1 - weight) * rest_share

    def _measure_lack_of_replicas(self, other: "_RunAttempts") -> float:
        """Return the missing share of the tests at which `other` plans equally many attempts.

        The run then plans equally many too, however many those are. Speculative copies give some
        tests more than the median, and omissions give some fewer.
        """
        other_counts = _count_tests_by_trials(other._own_tests)
        if len(other_counts) > 1:
            other_counts.pop(other._sizes.worker_count, None)
        [(planned_count, test_count)] = other_counts.most_common(1)
        min_share = 0.5 if 1 < planned_count == max(other_counts) else MIN_WHOLE_SHARE
        if test_count < min_share * other_counts.total() or other._varies_from(self):
            return 0.0
        tests = [x for x in self._tests if x.other_trial_count == planned_count]
        has_other_ids = self.counts.has_flat_lists and self._survey.unscored_id_count
        if not tests or self._has_shared_trials or has_other_ids:
            return 0.0
        counts = _count_tests_by_trials(tests).items()
        full_count = find_median(counts)
        if find_quantile(counts, 1 - MIN_WHOLE_SHARE) < max(full_count, planned_count):
            full_count = find_quantile(counts, MIN_WHOLE_SHARE)
        full_size = max(self._sizes.largest, other._sizes.largest)
        count = min(
            sum(max(0, full_count - x.trial_count) * x.test_count for x in tests),
            self._sizes.count_shortfall(full_size, self._count_max_reruns(other)),
        )
        return count / (self._pair_count + count)

    def _count_repeated_pairs(self) -> int:
        return _count_pairs([x for x in self._tests if x.other_trial_count > 1])

    def _measure_lack_of_total(self, other: "_RunAttempts") -> float:
        """Return the missing share if further workers only divide the attempts of `other`.

        Each side may have drawn its own tests, so a lack must show on the common tests and on all.
        """
        sizes, other_sizes = self._sizes, other._sizes
        if self._is_declared:  # Workers may share a trial, whose tests then show no omission.
            may_lack_tests = self._samples_tests or other._shares_trials
        else:
            may_lack_tests = not self._is_balanced and self._overlap >= _MIN_PENDING_OVERLAP
        is_replicated = other._overlap * other._holder_ratio > _MIN_REPLICATED_OVERLAP
        if not (may_lack_tests and is_replicated):
            return 0.0
        # A difference that chance explains counts only where that costs a little width.
        is_cheap = other_sizes.are_nearly_even and self._result.score_range
        if not (is_cheap or self._has_equal_samples(other) or sizes.are_smaller_than(other_sizes)):
            return 0.0
        ratio = min(1.0, sizes.worker_count / other_sizes.worker_count)
        further_count = max(0, sizes.worker_count - other_sizes.worker_count)
        # Further workers may divide all tests among themselves, except those that every worker has.
        is_sharded = 2 * self._max_count * self._holder_ratio <= sizes.worker_count
        common_count = sum(x.test_count for x in other._tests if x.trial_count == other._max_count)
        further_pairs = further_count * common_count * (other._has_common_tests and not is_sharded)
        present_count = self._pair_count * self._holder_ratio
        count = min(
            ratio * other._pair_count * other._holder_ratio + further_pairs - present_count,
            ratio * other_sizes.total + further_pairs - sizes.total,
            sizes.count_shortfall(other_sizes.largest, self._count_max_reruns(other)),
        )
        return count / (present_count + count) if count > 0 else 0.0

    def _measure_lack_of_suite(self, other: "_RunAttempts") -> float:
        """Return the missing share of workers that share a trial, and each run most of the suite.

        Each worker of `other` has the whole suite, so its sizes count one worker for each trial.
        """
        sizes, suite_size = self._sizes, other._sizes.largest
        has_suite = other._sizes.are_even and suite_size == sum(
            x.test_count for x in other._own_tests
        )
        are_replicas = (
            self._holder_ratio > _MIN_REPLICATED_OVERLAP
            and other._result.worker_count > 1
            and 2 * sizes.total > sizes.worker_count * suite_size
        )
        count = sizes.count_shortfall(suite_size, 0) if has_suite and are_replicas else 0
        return count / (sizes.total + count)

    @property
    def _has_counted_sizes(self) -> bool:
        """Whether each worker has one size, in tests. That of a flat list may count other IDs."""
        survey, counts = self._survey, self.counts
        has_other_ids = counts.has_flat_lists and (
            survey.largest_sample_total > survey.total_sample_count
        )
        return bool(self._sizes.total) and counts.max_worker_trial_count <= 1 and not has_other_ids

    @property
    def _holder_ratio(self) -> float:
        """The average number of workers that have one test in one trial."""
        is_measured = self._is_declared and not self._result.where
        return max(1.0, self._sizes.total / self._own_pair_count * is_measured)

    @property
    def _shares_trials(self) -> bool:
        """Whether the workers of one trial overlap in their tests, and so are not its shards."""
        return self._holder_ratio > _MIN_REPLICATED_OVERLAP or self._has_common_tests

    def _count_absent_workers(self, other: "_RunAttempts") -> float:
        """Return the (worker, test) pairs that a run without declared trials lacks.

        Copies under other IDs raise the most workers on a test, and a design that samples its tests
        gives the same records. So only a known suite shows a lack.
        """
        result = self._result
        if self._own_pair_count >= 2 * result.worker_count:
            is_other_suite = self._is_paired and other._is_balanced and not self._has_own_tests
            return self._count_absent_pairs(other) if self._has_suite or is_other_suite else 0
        if result.expected_workers or not (self._is_paired or self._has_suite):
            return 0
        overlap = min(other._overlap, round(other._overlap)) if self._is_paired else self._max_count
        return overlap * self._test_count - self._pair_count if overlap <= self._max_count else 0

    def _count_absent_pairs(self, other: "_RunAttempts") -> float:
        """Return the pairs that overlapping workers lack, given that all tests are one suite."""
        result, survey, test_count = self._result, self._survey, self._test_count
        suite_size: float = test_count
        if result.where:  # The survey counts the tests outside the slice too.
            whole = other._survey
            suite_size = whole.min_worker_test_count if whole.has_equal_tests else math.inf
            suite_size = max(suite_size, self._design.unsliced_test_count or 0)
        other_count = other._result.worker_count
        has_same_workers = other._overlap >= other_count and other_count == (
            result.expected_workers or result.worker_count
        )
        has_same_workers &= not other._is_declared or other.counts.max_worker_trial_count == 1
        if self._overlap <= _MIN_REPLICATED_OVERLAP and not has_same_workers:
            return 0
        # Workers that each hold over half of the suite cannot be complementary shards.
        is_replicated = 2 * survey.min_worker_test_count > suite_size or (
            has_same_workers and 2 * self._overlap > result.worker_count
        )
        has_same_tiers = self._is_paired and all(
            run._has_tiers and run._has_equal_replicates for run in (self, other)
        )
        if self._has_private_tier or has_same_tiers:
            absent = self._count_lacking_trials(self._max_count, has_private_tier=True)
            return absent.count / self.counts.repeat_count
        if is_replicated:
            return result.worker_count * test_count - self._pair_count
        if self._is_balanced:
            return 0
        sizes = {} if result.where else survey.worker_counts_by_size
        replicates = [(size, count) for size, count in sizes.items() if 2 * size > suite_size]
        if 2 * sum(size * count for size, count in replicates) > self._pair_count:
            # The short workers beside them are shards or reruns.
            return sum(max(0, test_count - size) * count for size, count in replicates)
        full_count = self._count_planned_workers(other)
        count = sum(max(0, full_count - x.trial_count) * x.test_count for x in self._tests)
        return count - self._count_missing_trials()

    def _count_planned_workers(self, other: "_RunAttempts") -> int:
        """Return the workers that a test should have, without speculative copies of whole shards.

        Those look like the survivors of lost workers, unless another source gives the plan.
        """
        expected_count = self._result.expected_workers
        if self._has_any_order or not self._sizes.are_whole:
            return self._max_count
        if expected_count:
            count = self._overlap * expected_count / self._result.worker_count
        else:  # More than one further worker on a test suggests a larger plan.
            is_planned = self._is_paired and other._is_balanced
            count = (
                other._overlap
                if is_planned and self._max_count <= other._overlap + 1
                else self._max_count
            )
        median = find_median([(x.trial_count, x.test_count) for x in self._tests])
        return min(self._max_count, max(median, round(count)))

    def count_absent_repeats(self, other: "_RunAttempts", trials: AbsentAttempts) -> AbsentAttempts:
        """Return the samples that means lack, less the share that `other` lacks too."""
        counts, others = self.counts, other.counts
        expected_count = full_count = counts.complete_repeat_count
        if self._is_paired:
            scaled_count = full_count * others.repeat_count / others.complete_repeat_count
            expected_count = max(scaled_count, min(full_count, others.repeat_count))
        if self._result.metrics or (lack := expected_count - counts.repeat_count) < 1e-6:
            return AbsentAttempts()
        count = lack * (self._pair_count + trials.count / counts.repeat_count)
        return AbsentAttempts(count, lack / expected_count, expected_count == full_count)

    def count_further_attempts(
        self, other: "_RunAttempts", trials: AbsentAttempts, absent: AbsentAttempts
    ) -> AbsentAttempts:
        """Return what `other` has beyond the `absent` attempts, if no test may have all of them.

        A run in which most tests have the largest number of attempts has planned that number.
        """
        counts, others = self.counts, other.counts
        full_count = sum(x.test_count for x in self._tests if x.trial_count == self._max_count)
        has_uneven_trials = trials.count and 2 * full_count <= self._test_count
        if self._samples_tests or self._samples_within_trials:  # Its workers show what it lacks.
            has_uneven_trials = has_uneven_trials and self._bound_lack_of_workers(other) == math.inf
        has_repeats = (
            bool(self._result.metrics)
            or counts.has_flat_lists
            or max(counts.repeat_count, others.repeat_count) >= MIN_MEAN_REPEAT_COUNT
        )
        has_uneven_repeats = counts.has_uneven_repeats and has_repeats
        if not (self._is_paired and (has_uneven_repeats or has_uneven_trials)):
            return AbsentAttempts()
        own_count = self._pair_count + trials.count / counts.repeat_count
        own_count = own_count * counts.complete_repeat_count * (1 + self._missing_worker_ratio)
        mean_count = other._overlap * others.repeat_count
        expected_count = min(mean_count, round(mean_count)) * self._test_count
        if counts.has_flat_lists or others.has_flat_lists:
            # Other IDs lower the samples for each ID, so only the totals of equal designs compare.
            if other._result.worker_count != self._result.worker_count:
                return AbsentAttempts()
            own_count, expected_count = (
                sum(x.trial_count * x.test_count for x in run._own_tests) * run.counts.repeat_count
                for run in (self, other)
            )
            own_count += absent.count
            if self._has_one_record_each and other._has_one_record_each:
                lack = other._survey.largest_sample_total - self._survey.largest_sample_total
                expected_count = min(expected_count, own_count + lack - absent.count)
        if (count := round(expected_count - own_count)) <= 0:
            return AbsentAttempts()
        # The mean of the attempts that the method has imputed is unknown.
        is_uniform = not (self._result.metrics and counts.has_uneven_repeats)
        return AbsentAttempts(count, count / expected_count, is_uniform)
