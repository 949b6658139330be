"""Finds the checkpoints that are worse than earlier ones, and controls false alarms.

A contrast tests a block of consecutive checkpoints against an earlier block of the same size.
Blocks of one find a sudden fall, and larger ones a small or gradual fall. The sizes share the error
rate equally, and so do the contrasts of a size, by Bonferroni's correction. Only a contrast that
the comparisons of neighbours predict to be significant is computed, which can remove alarms but
adds none. See journal/ranks-and-trends.md.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, combinations
from statistics import NormalDist, fmean
from typing import Any, NamedTuple

import msgspec

from forkline.analysis.analysis_schema import (
    AnalysisOptions,
    SliceChange,
    TestChange,
    Trend,
    TrendCheckpoint,
    TrendRegression,
)
from forkline.analysis.block_differences import Pair, combine_differences, list_block_pairs
from forkline.analysis.compared_runs import (
    MISSING_SCORE_ADVICE,
    ComparedRuns,
    PairDifference,
    prepare_runs,
)
from forkline.analysis.gate_queries import Analysis, AnalyzedRun
from forkline.analysis.step_order import parse_step
from forkline.errors import InvalidRequestError
from forkline.gates.gate_schema import GateReport
from forkline.results import Comparison, Interval

_MAX_DETAILED_BLOCK_SIZE = 8  # Slices and tests are compared for so many checkpoints of a block.
_MAX_LISTED_TEST_COUNT, _CHANGED_TEST_LIMIT = 20, 1000
# If a fall is predicted to be this multiple of its margin, the smaller blocks are tested first.
_CLEAR_FALL_RATIO = 1.5
# Below so many forks or clusters, Student's t at a contrast's level can hide a fall of any size.
_MIN_GROUP_COUNT = 12


class _Contrast(NamedTuple):
    baseline: range
    compared: range
    confidence: float  # two-sided, and only one side raises an alarm


def compute_trend(
    runs: Sequence[AnalyzedRun], options: AnalysisOptions, order_by: str | None = None
) -> Analysis[Trend]:
    """Return the trend of `runs`, which are in order. One that a gate refuses has a `problem`."""
    compared = yield from prepare_runs(runs, options, allows_refusals=True)
    pooled = compared.pooled.values()
    reports = {run: item.report for run, item in zip(runs, pooled, strict=True) if item.report}
    for first, second in zip(reports, list(reports)[1:], strict=False):
        if first.step and second.step and parse_step(first.step) == parse_step(second.step):
            raise InvalidRequestError(
                f"{first.name} and {second.name} both have {order_by}={first.step}; "
                "select the checkpoints of one model on one benchmark"
            )
    search = _RegressionSearch(list(reports), list(reports.values()), compared)
    yield from search.measure_neighbours()
    # A fall that is only possible must not split the checkpoints of one that is certain.
    found = yield from search.find_regressions(bounds_missing_scores=True)
    found |= yield from search.find_regressions(bounds_missing_scores=False)
    regressions, possible = list[TrendRegression](), list[TrendRegression]()
    for _, item in sorted(found.items()):
        (regressions if search.get_best_case(item.interval) < 0 else possible).append(item)
    note = f"missing scores could explain the possible regressions; {MISSING_SCORE_ADVICE}"
    notes = [note] if possible else []
    if not found and (unconfirmed_note := search.describe_unconfirmed_fall()):
        notes.append(unconfirmed_note)
    return Trend(
        metric=compared.metric,
        confidence=compared.confidence,
        lower_is_better=options.lower_is_better,
        order_by=order_by,
        checkpoints=[
            TrendCheckpoint(**msgspec.structs.asdict(item.summary), step=run.step)
            for run, item in zip(runs, pooled, strict=True)
        ],
        regressions=regressions,
        possible_regressions=possible,
        is_conclusive=not (notes or search.lacks_scores)
        and all(x.report and not (x.report.missing and x.report.missing.parts) for x in pooled),
        notes=[*notes, *compared.notes],
    )


def list_block_sizes(count: int) -> list[int]:
    """Return a third of `count`, but at least 2 if two such blocks fit, and its halves."""
    largest = max(count // 3, 2 if count >= 4 else 1)
    return [largest >> shift for shift in range(largest.bit_length())]


def _list_contrasts(count: int, confidence: float) -> list[_Contrast]:
    sizes, contrasts = list_block_sizes(count), []
    for size in sizes if count > 1 else ():
        gap_count = count // size - 1
        starts = [index * (count - size) // gap_count for index in range(gap_count + 1)]
        pairs = list(combinations([range(start, start + size) for start in starts], 2))
        # A gate's error rate on one side is half of 1 - confidence, and no contrast exceeds that.
        level = 1 - (1 - confidence) * min(1, 2 / (len(sizes) * len(pairs)))
        contrasts += [_Contrast(*pair, max(confidence, level)) for pair in pairs]
    return contrasts


def _compute_z(confidence: float) -> float:
    """Return a positive quantile, also if 1 - `confidence` rounds to 1."""
    return max(sys.float_info.epsilon, -NormalDist().inv_cdf((1 - confidence) / 2))


class _RegressionSearch:
    """A recursive search for the regressions in a series of checkpoints.

    Each regression splits the checkpoints at its first one, and both parts are searched again.

    `_levels` and the values that derive from them are higher if better.
    """

    def __init__(
        self, runs: list[AnalyzedRun], reports: list[GateReport], compared: ComparedRuns
    ) -> None:
        self._runs, self._reports, self._compared = runs, reports, compared
        self._options, self._confidence = compared.options, compared.confidence
        self._contrasts = _list_contrasts(len(runs), self._confidence)
        self._differences: dict[tuple[Pair, float], PairDifference] = {}
        self._levels: list[float] = []
        self._variances: list[float] = []  # of the noise of each level

    @property
    def lacks_scores(self) -> bool:
        """Whether a pair that was compared lacks scores. Two whole runs can have other tests."""
        return any(item.lacks_scores for item in self._differences.values())

    def measure_neighbours(self) -> Analysis[None]:
        """Sum the differences of neighbours, so that a change of the tests moves no level."""
        pairs = [(index + 1, index) for index in range(len(self._runs) - 1)]
        items = [x.comparison for x in (yield from self._compare_pairs(pairs, self._confidence))]
        sign, z = self._options.sign, _compute_z(self._confidence)
        self._levels = list(accumulate((sign * item.difference for item in items), initial=0.0))
        errors = [(self.get_best_case(x.interval) - sign * x.difference) / z for x in items]
        # The smaller error of two, because the other pair may span a change.
        self._variances = [
            min(errors[max(0, index - 1) : index + 1], default=0.0) ** 2 / 2
            for index in range(len(self._runs))
        ]

    def find_regressions(
        self, *, bounds_missing_scores: bool
    ) -> Analysis[dict[int, TrendRegression]]:
        """Return the regressions in the parts that earlier calls have left, by their start."""
        priorities = {}
        for item in self._contrasts:
            if (ratio := self._predict_ratio(item, bounds_missing_scores)) > 1:
                priorities[item] = min(ratio, _CLEAR_FALL_RATIO), -len(item.compared), ratio
        regressions, tested_blocks = {}, set[range]()
        for contrast in sorted(priorities, key=priorities.__getitem__, reverse=True):
            if contrast.compared in tested_blocks or contrast not in self._contrasts:
                continue
            difference, present, bounded = yield from self._compare_blocks(contrast)
            if self.get_best_case(bounded if bounds_missing_scores else present) >= 0:
                tested_blocks.add(contrast.compared)
                continue
            start, end = self._locate_fall(contrast)
            self._contrasts = [
                x for x in self._contrasts if not x.baseline.start < start < x.compared.stop
            ]
            slices, tests = yield from self._find_changes(contrast, start, end)
            regressions[start] = TrendRegression(
                name=self._runs[start].name,
                step=self._runs[start].step,
                recovered_at=self._runs[end].name if end < len(self._runs) else None,
                baseline=[self._runs[index].name for index in contrast.baseline],
                compared=[self._runs[index].name for index in contrast.compared],
                difference=difference,
                interval=bounded,
                slices=slices,
                tests=tests,
            )
        return regressions

    def describe_unconfirmed_fall(self) -> str | None:
        """Return a note if a fall is clear against its standard error, but few groups hide it.

        A margin is Student's t times the standard error, but the prediction divides it by z.
        """
        designs = [x.result.design for x in self._reports if x.result and x.result.design]
        design = min(designs, key=lambda x: x.group_count or math.inf, default=None)
        if not (design and self._contrasts) or (design.group_count or math.inf) >= _MIN_GROUP_COUNT:
            return None
        ratios = {item: self._predict_ratio(item, False) for item in self._contrasts}
        contrast = max(ratios, key=ratios.__getitem__)
        error_ratio = design.critical_value / _compute_z(self._confidence)
        if ratios[contrast] * error_ratio <= _CLEAR_FALL_RATIO:
            return None
        return (
            f"the score worsens at {self._runs[self._locate_fall(contrast)[0]].name}, but "
            f"{design.group_count:.0f} forks or clusters are too few to confirm that; use more, or "
            "pass --branch-depth 0 if the workers are only shards"
        )

    def get_best_case(self, interval: Interval) -> float:
        """Return the bound of a difference that is most favourable to the later checkpoints."""
        return -interval.lower if self._options.lower_is_better else interval.upper

    def _predict_ratio(self, contrast: _Contrast, bounds_missing_scores: bool) -> float:
        """Return the fall of `contrast` over its margin, if it has only noise."""
        baseline, compared = contrast.baseline, contrast.compared
        fall = math.fsum(self._levels[x] for x in baseline) - math.fsum(
            self._levels[x] for x in compared
        )
        if fall > 0 and bounds_missing_scores:
            for block, sign in (baseline, -self._options.sign), (compared, self._options.sign):
                shifts = filter(None, (self._reports[index].missing for index in block))
                fall -= math.fsum(x.upper_shift if sign > 0 else -x.lower_shift for x in shifts)
        if fall <= 0:
            return 0.0
        error = math.sqrt(math.fsum(self._variances[index] for index in (*baseline, *compared)))
        return fall / (_compute_z(contrast.confidence) * error) if error else math.inf

    def _compare_pairs(
        self, pairs: list[Pair], confidence: float
    ) -> Analysis[list[PairDifference]]:
        new_pairs = [pair for pair in pairs if (pair, confidence) not in self._differences]
        items = yield from self._query_pairs(new_pairs, confidence=confidence, headline_only=True)
        self._differences.update(zip([(x, confidence) for x in new_pairs], items, strict=True))
        return [self._differences[pair, confidence] for pair in pairs]

    def _query_pairs(self, pairs: list[Pair], **overrides: Any) -> Analysis[list[PairDifference]]:
        names = [(self._runs[later].name, self._runs[earlier].name) for later, earlier in pairs]
        return self._compared.compare_pairs(names, **overrides)

    def _compare_blocks(self, contrast: _Contrast) -> Analysis[tuple[float, Interval, Interval]]:
        """Return the difference, and its interval without and with the missing scores."""
        across, within = list_block_pairs(contrast.baseline, contrast.compared)
        items = yield from self._compare_pairs(across + within, contrast.confidence)
        comparisons, count = [item.comparison for item in items], len(across)
        difference, present = combine_differences(
            comparisons[:count],
            comparisons[count:],
            len(contrast.compared),
            _get_range_width(comparisons[0]),
        )
        # Missing scores may be biased alike in every checkpoint, so their shifts count in full.
        below = fmean(x.comparison.interval.lower - x.gate_interval.lower for x in items[:count])
        above = fmean(x.gate_interval.upper - x.comparison.interval.upper for x in items[:count])
        lower, upper = present.lower - max(0.0, below), present.upper + max(0.0, above)
        return difference, present, msgspec.structs.replace(present, lower=lower, upper=upper)

    def _locate_fall(self, contrast: _Contrast) -> tuple[int, int]:
        """Return the start and the end of the checkpoints at the worse level, by least squares."""
        levels, first = self._levels, contrast.baseline.start
        middle = fmean(levels[index] for index in (*contrast.baseline, *contrast.compared))
        sums = list(accumulate((level - middle for level in levels), initial=0.0))
        worst = min(contrast.compared, key=levels.__getitem__)
        end = min(range(worst + 1, len(sums)), key=sums.__getitem__)

        def compute_cusum(start: int) -> float:
            before, after = start - first, end - start
            fall = (sums[start] - sums[first]) / before - (sums[end] - sums[start]) / after
            return fall * math.sqrt(before * after)

        return max(range(first + 1, min(end, contrast.compared.stop)), key=compute_cusum), end

    def _find_changes(
        self, contrast: _Contrast, start: int, end: int
    ) -> Analysis[tuple[list[SliceChange], list[TestChange]]]:
        """Return the slices and the tests that are worse. Both omit missing scores.

        A single test is noisy, so the blocks grow as far as the two levels last.
        """
        size, sign = min(start, end - start, _MAX_DETAILED_BLOCK_SIZE), self._options.sign
        first = min(contrast.baseline.start, start - size)
        stop = max(min(contrast.compared.stop, end), start + size)
        across, within = list_block_pairs(range(first, first + size), range(stop - size, stop))
        items = yield from self._query_pairs(
            across + within, confidence=self._confidence, changed_test_limit=_CHANGED_TEST_LIMIT
        )
        comparisons, count, slices = [item.comparison for item in items], len(across), []
        tables = [
            {(x.tag, x.value): x for x in item.slices if not x.has_tag_conflicts}
            for item in comparisons
        ]
        # A comparison lists its most changed slices, so one that is absent from a pair is biased.
        for key in sorted(set(tables[0]).intersection(*tables[:count])):
            rows = [table[key] for table in tables if key in table]
            noise_rows = rows[count:] if len(rows) == len(tables) else []
            difference, interval = combine_differences(
                rows[:count], noise_rows, size, _get_range_width(comparisons[0])
            )
            if sign * difference < 0:
                slices.append(
                    SliceChange(
                        tag=key[0],
                        value=key[1],
                        difference=difference,
                        interval=interval,
                        test_count=rows[0].test_count,
                    )
                )
        slices.sort(key=lambda item: self.get_best_case(item.interval))
        totals = defaultdict[str, float](float)
        for item in comparisons[:count]:
            for test in *item.a_higher_tests, *item.b_higher_tests:
                totals[test.id] += test.a - test.b
        worst = sorted((sign * total, test_id) for test_id, total in totals.items())
        tests = [
            TestChange(id=test_id, difference=sign * total / count)
            for total, test_id in worst[:_MAX_LISTED_TEST_COUNT]
            if total < 0
        ]
        return [x for x in slices if self.get_best_case(x.interval) < 0] or slices[:1], tests


def _get_range_width(comparison: Comparison) -> float:
    lowest, highest = comparison.a.score_range or (0.0, 0.0)
    return highest - lowest
