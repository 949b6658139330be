"""Pools the filled runs of a gate's inputs with the unchanged method."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from itertools import chain, cycle, islice
from typing import Any, NamedTuple

import numpy as np

from forkline.errors import LimitExceededError
from forkline.pooling.filling.attempt_placement import place_attempts
from forkline.pooling.filling.filled_records import RecordFiller, build_unknown_tags
from forkline.pooling.filling.other_readings import list_estimates
from forkline.pooling.filling.placements import Placements, Position
from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun, hash_keys
from forkline.pooling.gate_intervals import Assumptions, MissingPart, has_shared_tests
from forkline.pooling.pool import LocalReduction
from forkline.records.identifiers import resolve_id
from forkline.results import FilledEstimate, Result
from forkline.schema import PoolingOptions

MAX_FILLED_SCORE_COUNT = 10_000_000

_TestsByWorker = dict[int, list[AbsentTest]]


class _Fill(NamedTuple):
    """One way to complete a run."""

    tests_by_worker: _TestsByWorker
    positions: list[Position]  # among which the missing workers are divided
    has_same_overlap: bool
    has_shared_attempts: bool = False  # omitted attempts at unknown tests are at the run's tests


def check_filled_count(score_count: int) -> None:
    """Raise `LimitExceededError` if a gate cannot fill in `score_count` scores."""
    if score_count > MAX_FILLED_SCORE_COUNT:
        raise LimitExceededError(
            f"a gate fills in at most {MAX_FILLED_SCORE_COUNT:,} scores, got {score_count:,}"
        )


class IncompleteRun:
    """One input of a gate. `parts` are what its result, or the comparison, shows that it lacks."""

    def __init__(
        self,
        runs: tuple[ReportedRun, ReportedRun],  # its own, and the other side of a comparison
        result: Result,
        parts: Sequence[MissingPart],
        omitted_attempts: _TestsByWorker,
        options: PoolingOptions,
        expected_worker_tests: int,  # 0 if undeclared
    ) -> None:
        (self._run, self._other), self._result, self.options = runs, result, options
        self._omitted_attempts = omitted_attempts
        self._expected_worker_tests = expected_worker_tests
        self._worker_count = sum(part.worker_count for part in parts)
        self._unnamed_count = sum(part.test_count for part in parts if part.side is None)
        self._omitted_count = sum(part.test_count for part in parts) - self._unnamed_count
        if expected_worker_tests and not self._omitted_count:
            # `allow_different_tests` waives no declared attempt at a test of the other side.
            tests = chain.from_iterable(omitted_attempts.values())
            self._omitted_count = sum(test.is_unknown for test in tests)
        if self._worker_count or self._unnamed_count:
            check_filled_count(self._count_missing_worker_tests() + self._unnamed_count)
        if self._worker_count and self._do_missing_workers_hold_other_tests():
            self._omitted_count = 0

    def _count_missing_worker_tests(self) -> int:
        return self._worker_count * max(*self._run.sizes, self._expected_worker_tests)

    def _do_missing_workers_hold_other_tests(self) -> bool:
        """Return whether the sides have the same workers, and no reported one omits a test."""
        own, others = ({item.worker_id for item in run.workers} for run in (self._run, self._other))
        is_held = any(namesakes for _, namesakes in self._other_tests)
        capacity = self._count_missing_worker_tests()
        return own < others and not is_held and len(self._other_tests) <= capacity

    @property
    def is_small(self) -> bool:
        """Whether the run is small enough to try more than its extreme placements."""
        return self._placements.tried_count > 0

    @cached_property
    def _placements(self) -> Placements:
        return Placements(self._run, self.options.branch_depth)

    @cached_property
    def _other_tests(self) -> list[tuple[AbsentTest, list[int]]]:
        """The tests that only the other side names, and the namesakes of their holders there.

        Those with a namesake are first, because the rest are likelier to be a missing worker's.
        """
        run, other = self._run, self._other
        if run is other or not (self._worker_count or self._omitted_count):
            return []
        own, others = (np.sort(np.concatenate(item.test_hashes)) for item in (run, other))
        hashes = others[own.searchsorted(others) == own.searchsorted(others, "right")]
        indexes = {worker.worker_id: index for index, worker in enumerate(run.workers)}
        by_path = {worker[:2]: index for index, worker in enumerate(run.workers)}
        namesakes = [
            by_path.get(item[:2], indexes.get(item.worker_id, -1)) for item in other.workers
        ]
        described = other.describe_tests(hashes, self.options.where, range(len(other.workers)))
        tests = [
            (test, sorted({namesakes[index] for index in holders} - {-1}))
            for test, holders in described.values()
        ]
        return sorted(tests, key=lambda item: not item[1])

    @property
    def _has_shared_other_test(self) -> bool:
        """False if the other side shares some of its tests, and none of the omitted ones."""
        other, keys = self._other, (resolve_id(test.test_id)[0] for test, _ in self._other_tests)
        is_shared = other.find_shared(hash_keys(b"".join(keys))).any()
        return bool(is_shared or not other.find_shared(other.test_hashes[0]).any())

    def iterate_test_placements(self) -> Iterator[_TestsByWorker]:
        """Yield the ways to give the omitted tests to the workers that have reported."""
        omitted, tags = self._other_tests[: self._omitted_count], build_unknown_tags(self.options)
        tests = [test for test, _ in omitted]
        tests += [AbsentTest(f"missing test {n}", tags) for n in range(self._unnamed_count)]
        if not tests:
            yield {}
            return
        holder_lists = self._placements.list_test_holders(len(tests))
        for holders in dict.fromkeys(tuple(items[: len(tests)]) for items in holder_lists):
            yield {index: tests[n :: len(holders)] for n, index in enumerate(holders)}
        run, shared = self._run, {}
        may_be_shared = self._unnamed_count or self._has_shared_other_test
        if may_be_shared and self._result.distinct_evidence and has_shared_tests(self._result):
            # They have as many holders as the average test, or else all workers hold them.
            check_filled_count(len(tests) * sum(run.sizes) // self._result.distinct_evidence.count)
            if len(tests) * len(run.workers) <= MAX_FILLED_SCORE_COUNT:
                yield (shared := dict.fromkeys(range(len(run.workers)), tests))
        mirrored = defaultdict(list)
        for test, indexes in omitted:
            for index in indexes or holder_lists[0]:
                mirrored[index].append(test)
        if mirrored and mirrored != shared:
            mirrored[holder_lists[0][0]] += tests[len(omitted) :]
            yield {index: items for index, items in mirrored.items() if items}

    def list_worker_placements(self) -> list[list[Position]]:
        """Return the sets of positions among which the missing workers are divided."""
        count = self._worker_count
        return self._placements.list_worker_positions(count) if count else [[]]

    def list_overlaps(self, assume_same_overlap: bool) -> list[bool]:
        """Return the values of `has_same_overlap` to try."""
        does_matter = has_shared_tests(self._result) or self.options.cluster_by
        is_open = self._worker_count and does_matter and not assume_same_overlap
        return [False, True] if is_open else [True]

    @property
    def may_share_attempts(self) -> bool:
        """Whether workers omit attempts at unknown tests, and those of either side overlap."""
        tests = (test for items in self._omitted_attempts.values() for test in items)
        if not any(test.is_unknown for test in tests):
            return False
        return any(
            run.find_shared(np.concatenate(run.test_hashes)).any()
            for run in (self._run, self._other)
        )

    def _share_attempts(self, end: int) -> _TestsByWorker:
        """Return the omitted attempts, with the unknown tests replaced by tests of the run."""
        counts = Counter(
            {n: sum(t.is_unknown for t in tests) for n, tests in self._omitted_attempts.items()}
        )
        # The other side shows these attempts to be at tests that the whole run omits.
        counts -= Counter(index for _, indexes in self._other_tests for index in indexes)
        placed = place_attempts(self._run, self._result, counts, self.options.where, end)
        attempts = dict(self._omitted_attempts)
        for index, tests in placed.items():  # the unknown tests are the last
            attempts[index] = attempts[index][: len(attempts[index]) - len(tests)] + tests
        return attempts

    def _has_unscored_ids(self, worker_index: int) -> bool:
        """Return whether the worker's ratio of samples to IDs understates a declared attempt."""
        if not self._expected_worker_tests:
            return False
        return self._run.scored_sizes[worker_index] < self._run.sizes[worker_index]

    def count_added_tests(self, fill: _Fill) -> int:
        """Return how many IDs `fill` adds to the records of the workers that have reported."""
        return sum(map(len, [*self._omitted_attempts.values(), *fill.tests_by_worker.values()]))

    def build_records(self, fill: _Fill, end: int) -> list[bytes]:
        """Return the filled run, with every missing score at the lowest (0) or highest (1) end."""
        filler, records = RecordFiller(self._run, self._result, self.options, end), []
        attempts = self._share_attempts(end) if fill.has_shared_attempts else self._omitted_attempts
        for index, (_, _, (first, *others)) in enumerate(self._run.workers):
            tests = attempts.get(index, []) + fill.tests_by_worker.get(index, [])
            sample_count = len(attempts.get(index, [])) if self._has_unscored_ids(index) else 0
            records += [filler.add_tests(first, tests, sample_count) if tests else first, *others]
        if positions := list(islice(cycle(fill.positions), self._worker_count)):
            tests = [test for test, _ in self._other_tests[self._omitted_count :]]
            records += filler.build_workers(
                positions, tests, fill.has_same_overlap, self._expected_worker_tests
            )
        return records


def pool_filled_runs(
    runs: Sequence[IncompleteRun],
    end: int,
    options: PoolingOptions,
    assumptions: Assumptions,
    admit_fill: Callable[[int], object],
    stops_at_zero: bool = False,
) -> list[FilledEstimate]:
    """Return the score of one run, or the difference of two, under each fill toward `end`.

    If several things are missing, each is placed in turn, with the earlier ones at their worst.
    `admit_fill` gets the `count_added_tests` of all runs before each pooling, and may raise. With
    `stops_at_zero`, the last fill is the first whose bound reaches 0.
    """
    estimates: list[FilledEstimate] = []
    indexed: dict[int, tuple[_Fill, list[bytes], LocalReduction]] = {}  # the latest of each side

    def measure_bound(fills: Sequence[_Fill]) -> float:
        admit_fill(sum(map(IncompleteRun.count_added_tests, runs, fills)))
        for side, (run, fill) in enumerate(zip(runs, fills, strict=True)):
            if side not in indexed or indexed[side][0] is not fill:
                indexed.pop(side, None)
                records = run.build_records(fill, end ^ side)
                indexed[side] = fill, records, LocalReduction(records, run.options)
        _, all_records, reductions = zip(*(indexed[side] for side in range(len(runs))), strict=True)
        items = list_estimates(all_records, reductions, options)
        items = items[:1] if assumptions.allow_incomplete else items
        estimates.extend(items)
        return max(item.interval.upper if end else -item.interval.lower for item in items)

    tests = [run.iterate_test_placements() for run in runs]
    positions = [run.list_worker_placements() for run in runs]
    overlaps = [run.list_overlaps(assumptions.assume_same_overlap) for run in runs]
    worst = [_Fill(next(tests[n]), positions[n][0], overlaps[n][0]) for n in range(len(runs))]
    worst_bound = measure_bound(worst)
    for side in range(len(runs)):
        changes: list[dict[str, Any]] = [{"tests_by_worker": item} for item in tests[side]]
        changes += [{"positions": item} for item in positions[side][1:]]
        for flag in overlaps[side][1:]:  # on shared tests, the smallest fork has the most weight
            changes.append({"has_same_overlap": flag, "positions": positions[side][0]})
            others = positions[side][1:] if runs[side].is_small else []
            changes += [{"has_same_overlap": flag, "positions": item} for item in others]
        changes += [{"has_shared_attempts": True}] * runs[side].may_share_attempts
        for change in changes:
            if stops_at_zero and worst_bound >= 0:
                return estimates
            fills = [*worst[:side], worst[side]._replace(**change), *worst[side + 1 :]]
            if (bound := measure_bound(fills)) > worst_bound:
                worst, worst_bound = fills, bound
    return estimates
