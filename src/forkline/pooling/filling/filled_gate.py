"""The second stage of a gate: its interval must contain that of every filled run.

It reads records, and loads NumPy, only if an input may lack something that no record names.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TYPE_CHECKING

from forkline.errors import (
    ConflictError,
    InvalidRecordError,
    InvalidRequestError,
    LimitExceededError,
    RunIncompleteError,
)
from forkline.pooling.gate_intervals import (
    Assumptions,
    GateInput,
    GateInterval,
    MissingPart,
    build_range_error,
)
from forkline.pooling.repeated_looks import compute_sequential_interval
from forkline.results import FilledEstimate, Interval
from forkline.schema import PoolingOptions

if TYPE_CHECKING:
    from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun

# The `distinct_evidence` of means also counts prompts and other IDs.
_MAX_IDS_PER_SUITE_TEST = 4


def _include_bounds(gated: GateInterval, bounds: Sequence[float]) -> GateInterval:
    old = gated.interval
    lower, upper = min(old.lower, *bounds), max(old.upper, *bounds)
    return replace(gated, interval=Interval(lower=lower, upper=upper, confidence=old.confidence))


def _has_same_worker_count(run: GateInput, other: GateInput) -> bool:
    return (run.result.expected_workers or run.result.worker_count) == other.result.worker_count


def _may_omit_suite_attempts(run: GateInput, other: GateInput) -> bool:
    """Return whether all workers of `other` hold one suite, and those of `run` most of its size."""
    worker_count, suite_size = run.result.worker_count, other.survey.min_worker_test_count
    has_same_count = _has_same_worker_count(run, other)
    has_suite = other.survey.has_equal_tests
    if not has_suite and other.result.distinct_evidence:  # Its workers may send several records.
        id_count = other.result.distinct_evidence.count
        suite_size = min(id_count, other.survey.total_test_count // other.result.worker_count)
        has_other_ids = has_same_count and not other.result.metrics
        has_suite = id_count <= suite_size * (_MAX_IDS_PER_SUITE_TEST if has_other_ids else 1)
    # A re-executed worker names its tests again, which can outweigh the omissions of others.
    may_have_fewer_attempts = (
        run.survey.total_test_count < worker_count * suite_size
        or not run.survey.has_equal_worker_totals
    )
    return (
        has_suite
        and (may_have_fewer_attempts or (has_same_count and other.survey.has_equal_tests))
        and not run.survey.has_equal_tests
        and (run.result.expected_workers or worker_count) > 1
        and run.survey.min_worker_test_count < suite_size
        and 2 * run.survey.total_test_count > worker_count * suite_size
    )


def _check_sample_counts(run: GateInput, other: GateInput) -> None:
    """Refuse means that have fewer samples than `other`, in a design that is otherwise equal.

    A flat list's IDs beyond its `sample_count` may be observations, but here some are tests.
    """
    own, expected = run.survey, other.survey
    if (
        own.has_unscored_ids
        and run.result.worker_count == other.result.worker_count
        and own.min_worker_test_count == expected.min_worker_test_count
        and own.total_sample_count < expected.total_sample_count
        and own.unscored_id_count > expected.unscored_id_count
    ):
        raise RunIncompleteError(
            f"the means of {run.name} name more IDs than their {own.total_sample_count:,} samples, "
            f"and as many workers of {other.name} have {expected.total_sample_count:,} samples; "
            "pass --expected-worker-tests, or --allow-different-tests if that is by design"
        )


@dataclass
class FilledGate:
    """Fills one run, or both sides of a comparison, which were pooled with `options`."""

    inputs: Sequence[GateInput]
    options: PoolingOptions
    assumptions: Assumptions
    read_records: Callable[[int], Iterable[bytes]]  # takes an index into `inputs`
    admit_fill: Callable[[int], object] = lambda _: None  # as in `pool_filled_runs`
    stops_at_zero: bool = False  # for a verdict alone: a bound past 0 need not be the worst
    has_one_sliced_input: bool = False  # its import has dropped the tests outside `where`
    _estimates: dict[int, list[FilledEstimate]] = field(default_factory=dict)  # by end
    _amended_stages: "tuple[GateInterval, FilledGate] | None" = None

    @cached_property
    def _runs(self) -> "list[ReportedRun]":
        from forkline.pooling.filling.reported_run import ReportedRun

        return [ReportedRun(self.read_records(side)) for side in range(len(self.inputs))]

    @cached_property
    def _omitted_attempts(self) -> "list[dict[int, list[AbsentTest]]]":
        try:
            return list(map(self._list_omitted_attempts, range(len(self.inputs))))
        except LimitExceededError as error:
            raise RunIncompleteError(
                f"workers omit attempts, which cannot be filled in ({error}); pass "
                f"{self._attempt_option} if that is unrelated to the scores"
            ) from None

    @property
    def _attempt_option(self) -> str:
        is_declared = self.assumptions.expected_worker_tests
        return "--allow-incomplete" if is_declared else "--allow-different-tests"

    def _list_omitted_attempts(self, side: int) -> "dict[int, list[AbsentTest]]":
        run, other, assumptions = self.inputs[side], self.inputs[-1 - side], self.assumptions
        if expected_count := assumptions.expected_worker_tests:
            survey = run.survey
            may_omit = survey.min_worker_test_count < expected_count or survey.has_unscored_ids
        else:
            if not (assumptions.allow_different_tests or assumptions.allow_incomplete):
                _check_sample_counts(run, other)
            may_omit = self.has_one_sliced_input or _may_omit_suite_attempts(run, other)
            may_omit &= not assumptions.allow_different_tests
        if assumptions.allow_incomplete or not may_omit:
            return {}
        from forkline.pooling.filling import omitted_attempts

        if expected_count:
            return omitted_attempts.list_omitted_attempts(
                self._runs[side],
                self._runs[-1 - side],
                expected_count,
                self.options,
                assumptions.assume_same_overlap,
                self._runs[side].scored_sizes,
            )
        if self.has_one_sliced_input:
            runs = self._runs[side], self._runs[-1 - side]
            return omitted_attempts.list_slice_omissions(*runs, self.options)
        return omitted_attempts.list_suite_omissions(
            self._runs[side],
            self._runs[-1 - side],
            self.options,
            _has_same_worker_count(run, other),
        )

    def _list_attempt_parts(self) -> list[MissingPart]:
        parts = []
        for side, omitted in enumerate(self._omitted_attempts):
            if count := sum(map(len, omitted.values())):
                run, index = self._runs[side], min(omitted)
                description = (
                    f"{self.inputs[side].name} lacks {count:,} attempt{'s' * (count > 1)}, such as "
                    f"{len(omitted[index]):,} of worker {run.workers[index].worker_id!r}"
                )
                sizes = run.scored_sizes if self.assumptions.expected_worker_tests else run.sizes
                total, option = count + sum(sizes), self._attempt_option
                parts.append(MissingPart(description, count / total, total, option, side=side))
        return parts

    def widen_interval(self, gated: GateInterval, ends: Sequence[int] = (0, 1)) -> GateInterval:
        """Return `gated`, whose lower (0) and upper (1) `ends` then cover the filled runs.

        Raises:
            RunIncompleteError: The range is unknown, or too much is missing to fill it in.
        """
        gated = self._cover_reweighting(self._cover_filled_runs(gated, ends))
        return self._cover_late_records(gated, ends)

    def _cover_reweighting(self, gated: GateInterval) -> GateInterval:
        lower, upper = gated.interval.lower, gated.interval.upper
        for side, shift in self._reweighting_shifts.items():
            lower, upper = lower + min(0, shift), upper + max(0, shift)
            note = f"{self.inputs[side].name} is compared as means, and by test it differs by "
            gated = replace(
                gated, other_readings=[*gated.other_readings, f"{note}{abs(shift):.2g}"]
            )
        lowest, highest = gated.value_range or (lower, upper)
        return _include_bounds(gated, [max(lower, lowest), min(upper, highest)])

    @cached_property
    def _reweighting_shifts(self) -> dict[int, float]:
        """By side: how the difference moves if scores that face means count each test once."""
        shifts = {}
        for side, run in enumerate(self.inputs):
            if not (run.result.metrics or run.result.unscored_record_count):
                from forkline.pooling.filling.other_readings import measure_reweighting

                records, options = self._runs[side].records, self.options.select_side(side)
                shift = measure_reweighting(records, run.result, options)
                assert run.result.interval
                if abs(shift) > 1e-6 * (run.result.interval.upper - run.result.interval.lower):
                    shifts[side] = -shift if side else shift
        return shifts

    def _build_amended_stages(self, gated: GateInterval) -> "tuple[GateInterval, FilledGate]":
        """Both stages of the gate on the inputs with their late records."""
        from forkline.pooling.filling.other_readings import (
            adds_tests_to_reported_workers,
            gate_amended_runs,
        )

        pairs = zip(self._runs, self.inputs, strict=True)
        records = [[*run.records, *item.late_records] for run, item in pairs]
        assumptions = self.assumptions
        adds_tests = any(map(adds_tests_to_reported_workers, self._runs, self.inputs))
        if not (adds_tests or any(part.test_count for part in gated.missing_parts)):
            # A test that only a surplus worker names is not missing from the other side.
            assumptions = replace(assumptions, allow_different_tests=True)
        try:
            gated, inputs = gate_amended_runs(self.inputs, records, self.options, assumptions)
        except (ConflictError, InvalidRecordError, InvalidRequestError) as error:
            raise RunIncompleteError(
                f"late records cannot be pooled with their run ({error}); pass --allow-incomplete "
                "to ignore them"
            ) from None
        return gated, replace(self, inputs=inputs, read_records=records.__getitem__, _estimates={})

    def _cover_late_records(self, gated: GateInterval, ends: Sequence[int]) -> GateInterval:
        notes = [f"{run.name} has late records" for run in self.inputs if run.late_records]
        if self.assumptions.allow_incomplete or not notes:
            return gated
        self._amended_stages = self._amended_stages or self._build_amended_stages(gated)
        first_stage, second_stage = self._amended_stages
        interval = second_stage.widen_interval(first_stage, ends).interval
        gated = replace(gated, other_readings=[*notes, *gated.other_readings])
        return _include_bounds(gated, [interval.lower, interval.upper])

    def _cover_filled_runs(self, gated: GateInterval, ends: Iterable[int]) -> GateInterval:
        gated = replace(gated, missing_parts=[*gated.missing_parts, *self._list_attempt_parts()])
        if not (parts := [part for part in gated.missing_parts if not part.is_filled]):
            return gated
        if gated.value_range is None:
            raise build_range_error(parts[0].description, parts[0].option)
        lower, upper = gated.interval.lower, gated.interval.upper
        results = [run.result for run in self.inputs]
        for end in ends:
            if (lower, upper)[end] == gated.value_range[end]:
                continue
            for item in self._pool_filled_runs(parts, end):
                interval = item.interval
                if gated.is_sequential:
                    arguments = item.estimate, interval, gated.value_range, results
                    interval = compute_sequential_interval(*arguments) or interval
                if end:
                    upper = max(upper, min(interval.upper, gated.value_range[1]))
                else:
                    lower = min(lower, max(interval.lower, gated.value_range[0]))
        return _include_bounds(gated, [lower, upper])

    def _pool_filled_runs(self, parts: Sequence[MissingPart], end: int) -> list[FilledEstimate]:
        from forkline.pooling.filling.filled_runs import IncompleteRun, pool_filled_runs

        if end in self._estimates:
            return self._estimates[end]
        try:
            runs = [
                IncompleteRun(
                    (self._runs[side], self._runs[-1 - side]),
                    run.result,
                    [part for part in parts if part.side in (side, None)],
                    self._omitted_attempts[side],
                    self.options.select_side(side),
                    self.assumptions.expected_worker_tests or 0,
                )
                for side, run in enumerate(self.inputs)
            ]
            estimates = pool_filled_runs(
                runs, end, self.options, self.assumptions, self.admit_fill, self.stops_at_zero
            )
        except (InvalidRecordError, LimitExceededError) as error:
            raise RunIncompleteError(
                f"{parts[0].description}, which cannot be filled in ({error}); pass "
                f"{parts[0].option} if that is unrelated to the scores"
            ) from None
        return self._estimates.setdefault(end, estimates)
