"""Bounds the weight of the scores that are known only by count: workers, tests and attempts.

A null score has an exact position, so the method imputes it; see `Result.filled_estimates`. The
scores here have no position. They may be on tests that no record names, which adds to the weight of
the run, or on reported tests, where they replace a part of each test's mean.
"""

import math
from dataclasses import dataclass, replace

from forkline.gates.completeness import count_missing_workers
from forkline.gates.evidence import GateEvidence
from forkline.gates.expected_attempts import AbsentAttempts, count_absent_attempts
from forkline.gates.gate_schema import GateOptions
from forkline.results import Comparison, DesignSummary, Result


@dataclass(frozen=True)
class MissingPart:
    """Scores that one cause withholds.

    `added_weight` and `replaced_share` are alternatives. The estimate is monotone in the fraction
    of the scores that takes either form, so the worse alternative bounds every mixture.
    """

    description: str
    option: str  # declares that these scores are like the others
    side: int | None  # the run that lacks them; None if no run names their tests
    nominal_share: float  # of the planned scores, if each has the same weight
    score_count: float  # of the run that includes them
    added_weight: float = 0.0  # on new tests, relative to the weight of the present scores
    # The lowest and the highest mean that the other run can have on the new tests, if it has them.
    other_means: tuple[float, float] | None = None
    common_weight: float = 0.0  # of `added_weight`: on tests that the other run lacks too
    replaced_share: float = 0.0  # on reported tests, as a share of the completed estimate
    replaced_mean: float | None = None  # of the scores whose weight they take; None if unknown
    is_spread_evenly: bool = False  # they take the same share of every reported test
    unit_weight: float = 0.0  # of the scores that are missing together, relative as `added_weight`
    may_add_tests: bool = True  # False for further attempts at reported tests
    may_arrive: bool = True  # if the run is open

    @property
    def share(self) -> float:
        """The largest share of the completed estimate."""
        return max(self.replaced_share, self.added_weight / (1 + self.added_weight))


def list_missing_parts(evidence: GateEvidence, options: GateOptions) -> list[MissingPart]:
    """Return every part that is known only by count, whether or not `options` waive it."""
    runs = [_RunCounts(evidence, options, side) for side in range(len(evidence.inputs))]
    parts = []
    for run, other in zip(runs, runs[::-1], strict=True):
        parts += [
            run.bound_attempts(),
            *run.bound_declared_attempts(),
            run.bound_workers(other),
            *run.bound_one_sided_tests(),
            run.bound_untagged_tests(),
        ]
    expected_count, named_count = options.expected_tests or 0, runs[0].named_test_count
    if (count := expected_count - named_count) > 0:
        description = f"no record names {count:,} of the {expected_count:,} expected tests"
        part = runs[0].build_test_part(description, "--allow-incomplete", count)
        parts.append(replace(part, side=None))
    return [_mark_pending(part, evidence, options) for part in parts if part]


def _mark_pending(part: MissingPart, evidence: GateEvidence, options: GateOptions) -> MissingPart:
    """The scores that an open run lacks may still arrive, so only a random order waives them."""
    sides = range(len(evidence.inputs)) if part.side is None else [part.side]
    is_open = any(evidence.get_completeness(side).is_open for side in sides)
    if not is_open or options.assume_random_order or not part.may_arrive:
        return part
    return replace(part, option="--assume-random-order")


def merge_common_tests(parts: list[MissingPart]) -> list[MissingPart]:
    """Return `parts`, in which the tests that both runs lack count once."""
    merged, counted_weight = [], 0.0
    for part in parts:
        repeated_weight = min(counted_weight, part.common_weight)
        merged.append(replace(part, added_weight=part.added_weight - repeated_weight))
        counted_weight += part.common_weight
    return merged


def get_design(result: Result) -> DesignSummary:
    """Return the design of a result that has an estimate."""
    assert result.design is not None
    return result.design


class _RunCounts:
    """The counts of one side of a gate. With one run, that run is its own `other` side."""

    def __init__(self, evidence: GateEvidence, options: GateOptions, side: int) -> None:
        self._options, self._side, self._input = options, side, evidence.inputs[side]
        self._result = result = evidence.results[side]
        self._design = get_design(result)
        self._is_scored = bool(result.metrics)
        self._absent = count_absent_attempts(evidence, options, side)
        self._has_planned_repeats = evidence.options.select_side(side).repeats == "planned"
        imputed_count = result.planned_missing_worker_count
        self._missing_count = max(0, count_missing_workers(result) - imputed_count)
        # This run's tests, those of either run, and those over which the estimate is a mean.
        self._test_count = self.named_test_count = self._gated_test_count = self._design.test_count
        self._omitted_count, self._omitted_share, self._has_own_tests = 0, 0.0, False
        self._is_paired, self._other_result = False, evidence.results[-1 - side]
        self._other_mean: float | None = None  # on the omitted tests
        if isinstance(evidence.document, Comparison):
            self._count_compared_tests(evidence.document)

    def _count_compared_tests(self, comparison: Comparison) -> None:
        counts, side = comparison.test_counts, self._side
        assert counts is not None
        omitted = comparison.omitted_by_a, comparison.omitted_by_b
        if own := omitted[side]:
            self._omitted_count, self._omitted_share = own.count, own.share
            self._other_mean = own.other_mean
        own_count = other.count if (other := omitted[1 - side]) else 0
        if not self._is_scored:  # the design of means counts IDs of every kind
            # Without a common test, all count, also those that the other side's roster plans.
            self._test_count = counts.common + own_count or (counts.only_a, counts.only_b)[side]
        self.named_test_count = self._test_count + self._omitted_count
        self._gated_test_count = self._test_count - (own_count if counts.common else 0)
        self._has_own_tests, self._is_paired = own_count > 0, counts.common > 0

    @property
    def _overlap(self) -> float:
        """The number of workers on the average test."""
        return max(1.0, self._design.pair_count / self._test_count)

    @property
    def _has_one_suite(self) -> bool:
        return self._overlap >= self._result.worker_count

    def _weigh_workers(self, has_same_overlap: bool) -> float:
        """Return the most weight of the missing workers, relative to that of the gated tests."""
        if not self._missing_count:
            return 0.0
        largest_size = max(self._input.survey.worker_counts_by_size, default=math.inf)
        if layout := self._result.worker_layout:
            weight = layout.largest_share if has_same_overlap else layout.largest_weight
        else:
            weight = largest_size / self._test_count / (self._overlap if has_same_overlap else 1)
        size_ratio = max(1.0, (self._options.expected_worker_tests or 0) / largest_size)
        return self._missing_count * weight * size_ratio * self._test_count / self._gated_test_count

    def _count_tests_of_missing_workers(self) -> int:
        """Return how many of the other side's own tests the missing workers account for.

        By the Good-Turing estimate, workers add tests at the rate of those that only one holds.
        """
        if (private_count := self._design.private_test_count) is None:
            private_count = round(self._test_count * max(0.0, 2 - self._overlap))  # a lower bound
        count = round(private_count * self._missing_count / self._result.worker_count)
        return min(count, self._omitted_count)

    def _bound_other_mean(self, count: int) -> tuple[float, float] | None:
        """Return `MissingPart.other_means` for any `count` of the omitted tests."""
        other, mean = self._other_result, self._other_mean
        if mean is None or not (other.score_range and count and self._is_paired):
            return None
        lowest, highest = other.score_range
        # All null scores of the other run may be on these tests.
        null_share = (other.missing_scores and other.missing_scores.share) or 0.0
        slack = (highest - lowest) * null_share * get_design(other).test_count
        return (
            max(lowest, highest - ((highest - mean) * self._omitted_count + slack) / count),
            min(highest, lowest + ((mean - lowest) * self._omitted_count + slack) / count),
        )

    def bound_workers(self, other: "_RunCounts") -> MissingPart | None:
        """Give each missing worker the weight of the heaviest one that has reported."""
        if not (count := self._missing_count):
            return None
        expected_count = self._result.expected_workers
        assert expected_count
        overlapping = self._weigh_workers(has_same_overlap=True)
        added = self._weigh_workers(self._options.assume_same_overlap)
        common, new_weight = 0.0, added  # of the tests that may be new to this run
        if self._is_scored and self._is_paired:
            # A test enters the difference only if the other run holds it too, or would hold it.
            known = self._count_tests_of_missing_workers() / self._gated_test_count
            new_weight = known + other._weigh_workers(has_same_overlap=True)
            added = min(overlapping, new_weight)
            common = max(0.0, added - known)
        elif self._test_count <= (expected_tests := self._options.expected_tests or 0):
            # Another part counts the expected tests that no record names.
            added, new_weight = 0.0, expected_tests / self._test_count - 1
        replaced = overlapping / (1 + overlapping)
        if self._is_scored and self._overlap == 1:
            # Shards bring new tests as long as there are any. A second attempt at a reported test
            # has half of its weight.
            has_new_tests = new_weight * (1 + 1e-9) >= count / self._result.worker_count
            replaced = 0.0 if has_new_tests else min(replaced, overlapping / 2)
        is_even = not self._is_scored or (self._has_one_suite and not self._has_own_tests)
        return MissingPart(
            f"{self._input.name} lacks {count:,} of {expected_count:,} workers",
            "--allow-incomplete" if self._is_closed else "--assume-random-order",
            self._side,
            count / expected_count,
            self._design.pair_count * expected_count / self._result.worker_count,
            added_weight=added,
            other_means=None
            if common
            else self._bound_other_mean(self._count_tests_of_missing_workers()),
            common_weight=common,
            replaced_share=replaced,
            replaced_mean=self._result.estimate if is_even else None,
            is_spread_evenly=is_even,
            unit_weight=overlapping / count,
        )

    @property
    def _is_closed(self) -> bool:
        return self._input.completeness.run_id is None or self._result.state == "sealed"

    def bound_one_sided_tests(self) -> list[MissingPart]:
        """Count the tests that only the other side names, beyond those of missing workers."""
        count = pending_count = self._omitted_count - self._count_tests_of_missing_workers()
        options = self._options
        if self._is_closed or not options.allow_different_tests:
            return [self._build_one_sided_part(count)] if count else []
        # Some of these tests are absent by design, and the others are still to come.
        if self._result.has_planned_tests or options.expected_worker_tests:
            pending_count = 0  # The roster or another part counts them.
        elif options.expected_tests:
            pending_count = min(count, max(0, options.expected_tests - self._test_count))
        counts = {True: pending_count, False: count - pending_count}
        return [
            replace(self._build_one_sided_part(n), may_arrive=x) for x, n in counts.items() if n
        ]

    def _build_one_sided_part(self, count: int) -> MissingPart:
        description = f"{self._input.name} lacks {count:,} of the {self.named_test_count:,} tests"
        part = self.build_test_part(description, "--allow-different-tests", count)
        if self._is_scored:
            return replace(part, other_means=self._bound_other_mean(count))
        # In means, a test has the weight of all of its holders.
        share = max(part.nominal_share, self._omitted_share)
        return replace(part, added_weight=0.0, replaced_share=share)

    def bound_untagged_tests(self) -> MissingPart | None:
        """Count the tests that may have lost the slice's tag, unless the other side shows them."""
        if (count := self._design.untagged_test_count - self._omitted_count) <= 0:
            return None
        description = (
            f"{self._input.name} has {count:,} equally scored tests without a tag of --where"
        )
        return self.build_test_part(description, "--allow-incomplete", count)

    def build_test_part(self, description: str, option: str, count: int) -> MissingPart:
        """Return `count` further tests."""
        test_count = self._gated_test_count
        return MissingPart(
            description,
            option,
            self._side,
            count / (test_count + count),
            test_count + count,
            added_weight=count / test_count,
            unit_weight=1 / test_count,
        )

    def bound_attempts(self) -> MissingPart | None:
        """Return the attempts that the run's own tests lack."""
        is_pending = self._has_planned_repeats and not self._is_paired
        option = "--assume-random-order" if is_pending else "--repeats planned"
        return self._build_absent_part(self._absent, option)

    def bound_declared_attempts(self) -> list[MissingPart | None]:
        """Count the tests by which reported workers fall short of `expected_worker_tests`.

        It omits those that `bound_attempts` has counted, so that the option lowers no count.
        """
        result, design, option = self._result, self._design, "--allow-incomplete"
        if result.has_planned_tests or not (expected_size := self._options.expected_worker_tests):
            return []
        sizes = self._input.survey.worker_counts_by_size
        count = sum(workers * max(0, expected_size - size) for size, workers in sizes.items())
        planned_count = expected_size * sum(sizes.values())
        if result.reexecuted_worker_count and not (result.where or self._input.survey.has_trials):
            # A worker's size counts a test once for each different record that names it.
            count = max(count, planned_count - design.pair_count)
        counted = self._count_short_worker_attempts(expected_size)
        is_counted = count and not self._input.survey.has_trials
        if (
            is_counted
            and (unnamed_count := expected_size - (design.unsliced_test_count or math.inf)) >= 0
        ):
            # The run is one suite, so every worker should hold every test of the slice.
            count = result.worker_count * self._test_count - design.pair_count - counted
            description = f"no record of {self._input.name} names {unnamed_count:,} tests"
            tests = self.build_test_part(description, option, int(unnamed_count))
            return [self._build_attempt_part(count, option), tests if unnamed_count else None]
        count -= counted
        max_count, parts = design.max_worker_count or result.worker_count, []
        if self._overlap > 1 and not result.where:
            if max_count <= planned_count / max(self._test_count, expected_size):
                return [self._build_attempt_part(count, option)]  # The design can be balanced.
            # Otherwise its shared tests can be, if enough attempts are missing for that.
            private_count = design.private_test_count or 0
            shared_count = (self._test_count - private_count) * max_count
            shared_count -= design.pair_count - private_count + counted
            part = self._build_attempt_part(shared_count, option)
            if part and self._is_scored and shared_count <= count:
                share, count = (
                    shared_count / (max_count * self._gated_test_count),
                    count - shared_count,
                )
                parts.append(replace(part, replaced_share=min(1.0, share), replaced_mean=None))
        if not self._options.allow_different_tests:  # Another part counts these tests.
            count -= self._omitted_count - self._count_tests_of_missing_workers()
        if not (part := self._build_attempt_part(count, option)):
            return [*parts]
        added = count / min(self._gated_test_count, design.pair_count)
        # The first further attempt at a reported test has at most half of that test's weight.
        replaced = 0.0 if self._overlap == 1 else min(added / 2, added / (1 + added))
        return [
            *parts,
            replace(
                part,
                added_weight=added,
                replaced_share=replaced,
                replaced_mean=None,
                may_add_tests=True,
            ),
        ]

    def _count_short_worker_attempts(self, expected_size: int) -> int:
        """Return the attempts of `bound_attempts` that are not in trials without any record."""
        attempts, survey = self._design.attempts, self._input.survey
        assert attempts
        count = self._absent.count / attempts.repeat_count
        if attempts.max_worker_trial_count > 1:
            lost_count = attempts.max_worker_trial_count * self._result.worker_count
            count -= expected_size * max(0, lost_count - sum(survey.worker_counts_by_size.values()))
        return max(0, round(count))

    def _build_attempt_part(self, count: int, option: str) -> MissingPart | None:
        """Return `count` attempts, with which all tests would have equally many."""
        share = count / (self._design.pair_count + count) if count > 0 else 0.0
        return self._build_absent_part(AbsentAttempts(count, share), option)

    def _build_absent_part(self, absent: AbsentAttempts, option: str) -> MissingPart | None:
        if (count := round(absent.count)) <= 0:
            return None
        description = f"{self._input.name} lacks {count:,} attempt{'s' * (count > 1)}"
        result, share = self._result, absent.share
        part = MissingPart(
            description,
            option,
            self._side,
            share,
            count / share,
            replaced_share=share,
            may_add_tests=False,
        )
        assert self._design.attempts
        present_mean = self._design.attempts.attempt_mean
        if self._is_scored and result.naive:
            present_mean = result.naive.estimate
        if result.missing_scores or self._has_own_tests or not absent.is_uniform:
            return part
        if present_mean is None or not result.score_range:
            return part
        # The completed tests have equally many attempts, so the present ones count equally.
        assert result.estimate is not None
        mean, (lowest, highest) = (
            present_mean + (result.estimate - present_mean) / share,
            result.score_range,
        )
        return replace(part, replaced_mean=min(max(mean, lowest), highest))
