"""Counts the outcomes of each test in many runs, and lists the tests that measure little."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import get_args

from forkline.analysis.analysis_schema import TestHealth, TestProblem, TestReport
from forkline.analysis.score_rows import ScoredFields, decode_scored_fields, iterate_repeats
from forkline.errors import InvalidRequestError
from forkline.importers.model.import_description import PROVISIONAL_RETRY
from forkline.importers.model.import_options import format_names
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD
from forkline.records.gate_metadata import IMPORT_FIELD
from forkline.records.record_layout import DEFAULT_METRIC, RECORD_ID_SIZE

_MIN_FLAKY_FLIP_COUNT = 2  # One change between runs is a fix or a regression.
_ANY_METRIC = ""  # of a null that stands in place of an object of metrics


@dataclass(slots=True)
class _Outcomes:
    """The attempts at one test, summed over runs."""

    pass_count: int = 0
    fail_count: int = 0
    error_count: int = 0
    run_count: int = 0
    flaky_run_count: int = 0
    flip_count: int = 0  # between consecutive runs that have a score
    has_repeats: bool = False
    has_passed_last: bool | None = None

    def add_run(self, pass_count: int, fail_count: int, error_count: int) -> None:
        self.pass_count += pass_count
        self.fail_count += fail_count
        self.error_count += error_count
        self.run_count += 1
        self.flaky_run_count += bool(pass_count and fail_count)
        self.has_repeats |= pass_count + fail_count > 1
        if pass_count or fail_count:
            self.flip_count += self.has_passed_last == (not pass_count)
            self.has_passed_last = bool(pass_count)

    def measure_problems(self) -> dict[TestProblem, tuple[float, int]]:
        """Return each problem that the test has, with a key that is larger if it is worse."""
        score_count = self.pass_count + self.fail_count
        flaky_count = self.flaky_run_count if self.has_repeats else self.flip_count
        problems: dict[TestProblem, tuple[float, int]] = {}
        if self.error_count > score_count:
            error_share = self.error_count / (self.error_count + score_count)
            problems["mostly_errors"] = error_share, self.error_count
        if self.fail_count and not self.pass_count:
            problems["never_passes"] = 1.0, self.fail_count
        if flaky_count >= (1 if self.has_repeats else _MIN_FLAKY_FLIP_COUNT):
            problems["flaky"] = flaky_count / self.run_count, min(self.pass_count, self.fail_count)
        return problems


class OutcomeCounter:
    """Takes the exports of runs in order. Every attempt counts, also a retry.

    Args:
        metric: By default that of the first run with a score.
        pass_score: The lowest score that passes. Without it, every score must be 0 or 1.
        where: Count only the tests with these tags.
    """

    def __init__(
        self, metric: str | None, pass_score: float | None, where: Mapping[str, str] | None
    ) -> None:
        if not (pass_score is None or math.isfinite(pass_score)):
            raise InvalidRequestError(f"pass_score must be finite, got {pass_score}")
        self._metric, self._pass_score, self._where = metric, pass_score, dict(where or {})
        self._outcomes: dict[str, _Outcomes] = defaultdict(_Outcomes)
        self._matching_ids = set[str]()  # A crashed attempt may lack the tags of its test.
        # A score other than 0 and 1, with its run. Only a later run may show that its test matches.
        self._graded_scores: dict[str, tuple[str, float]] = {}
        self._names: list[str] = []
        self._notes: list[str] = []

    def add_run(self, name: str, lines: Iterable[bytes], declared_metric: str | None) -> None:
        """Count the distinct records in `lines`, which are JSON."""
        self._metric = self._metric or declared_metric
        by_metric: dict[str, dict[str, list[float | None]]] = defaultdict(lambda: defaultdict(list))
        gaps = set[str]()
        for record in _omit_replaced_scores(map(decode_scored_fields, lines)):
            gaps.update(filter(None, [record.metadata.get(INCOMPLETE_EXPORT_FIELD)]))
            for test_id, metric, scores in iterate_repeats(record) if record.scores else ():
                # An export writes a null beside objects of metrics as {"score": null}.
                value = record.scores.get(test_id)
                has_other_metrics = isinstance(value, dict) and len(value) > 1
                is_null = metric == DEFAULT_METRIC and scores.count(None) == len(scores)
                is_bare_null = is_null and not has_other_metrics
                tests = by_metric[_ANY_METRIC if is_bare_null else metric]
                if is_bare_null or self._metric in (None, metric):
                    tests[test_id] += scores
            for test_id, tags in record.tags.items() if self._where else ():
                if self._where.items() <= tags.items():
                    self._matching_ids.add(test_id)
        self._names.append(name)
        self._notes += sorted(gaps)[:1] if by_metric else [f"{name} has no per-test scores"]
        tests = by_metric.pop(_ANY_METRIC, defaultdict(list))
        if by_metric:
            self._metric = self._metric or (
                DEFAULT_METRIC if len(by_metric) > 1 else min(by_metric)
            )
            if self._metric not in by_metric:
                raise InvalidRequestError(
                    f"metric (--metric) must be one of {format_names(sorted(by_metric))} in "
                    f"{name}, got {self._metric!r}",
                    field="metric",
                )
            for test_id, scores in by_metric[self._metric].items():
                tests[test_id] += scores
        for test_id, scores in tests.items():
            self._add_scores(name, test_id, scores)

    def _add_scores(self, name: str, test_id: str, scores: list[float | None]) -> None:
        present = [score for score in scores if score is not None]
        if self._pass_score is None and (others := set(present) - {0, 1}):
            self._graded_scores.setdefault(test_id, (name, min(others)))
        pass_score = 1 if self._pass_score is None else self._pass_score
        pass_count = sum(score >= pass_score for score in present)
        counts = pass_count, len(present) - pass_count, len(scores) - len(present)
        self._outcomes[test_id].add_run(*counts)

    def build_report(self) -> TestReport:
        """Return the tests that have a problem.

        Raises:
            InvalidRequestError: No test matches, or a score of one needs `pass_score`.
        """
        test_ids = self._matching_ids & self._outcomes.keys() if self._where else self._outcomes
        if not test_ids:
            condition = f" that match where={self._where}" if self._where else ""
            raise InvalidRequestError(f"{format_names(self._names)}: no per-test scores{condition}")
        for test_id, (name, score) in self._graded_scores.items():
            if test_id in test_ids:
                raise InvalidRequestError(
                    f"test {test_id!r} of {name} has the score {score!r}, so pass_score "
                    "(--pass-score) must give the lowest score that passes",
                    field="pass_score",
                )
        all_problems, rows = get_args(TestProblem), []
        for test_id in test_ids:
            item = self._outcomes[test_id]
            if problems := item.measure_problems():
                first, (share, count) = next(iter(problems.items()))
                health = TestHealth(
                    id=test_id,
                    problems=list(problems),
                    run_count=item.run_count,
                    attempt_count=item.pass_count + item.fail_count + item.error_count,
                    error_count=item.error_count,
                    pass_count=item.pass_count,
                    flaky_run_count=item.flaky_run_count,
                    flip_count=item.flip_count,
                )
                rows.append((all_problems.index(first), -share, -count, test_id, health))
        tests = [row[-1] for row in sorted(rows)]
        counts = Counter(problem for test in tests for problem in test.problems)
        return TestReport(
            metric=self._metric or DEFAULT_METRIC,
            pass_score=1.0 if self._pass_score is None else self._pass_score,
            runs=self._names,
            test_count=len(test_ids),
            problem_counts={problem: counts[problem] for problem in all_problems},
            tests=tests,
            notes=self._notes,
        )


def _omit_replaced_scores(records: Iterable[ScoredFields]) -> Iterator[ScoredFields]:
    """Omit the plan and the samples of a live evaluation where a lower retry has replaced them."""
    provisional, tests_by_trial = [], defaultdict[str | None, set[str]](set)
    for record in records:
        if IMPORT_FIELD not in record.metadata:
            yield record
        elif record.retry >= PROVISIONAL_RETRY:
            provisional.append(record)
        else:
            tests_by_trial[record.trial].update(record.scores)
            yield record
    for record in sorted(provisional, key=lambda item: item.retry):
        reported = tests_by_trial[record.trial]
        record.scores = {name: x for name, x in record.scores.items() if name not in reported}
        reported.update(record.scores)
        yield record


def render_distinct_records(records: Iterable[bytes]) -> Iterator[bytes]:
    """Yield a line of JSON for each of the stored `records`, without copies."""
    from forkline.records.export import render_ndjson  # loads Numba, which a client may lack

    record_ids = set[bytes]()
    for stored in records:
        if stored[:RECORD_ID_SIZE] not in record_ids:
            record_ids.add(stored[:RECORD_ID_SIZE])
            yield render_ndjson(stored)
