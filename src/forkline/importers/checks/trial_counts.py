"""The trials that may be reruns of failures, and so must not count as planned.

Each log has trials of its own, and the method counts every declared trial. So the importer applies
the method's rule for lists of repeats to whole logs: of a log that adds no new test, only the
scores among each test's first k count, where k is the fewest logs that any test has.

A rerun that also adds tests has the IDs of an overlapping shard, all of whose scores count. Only
the scores tell the two apart. They may not choose which trials count, so such a rerun is refused.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from statistics import fmean, median, pstdev

import msgspec

from forkline.errors import ConflictError
from forkline.importers.model.imported_log import (
    DiagnosticHandler,
    ImportedLog,
    list_present_scores,
)

# By chance, all of n repeated tests are below the median of the others in about 1 of 2**n runs.
_MIN_COMPARED_TEST_COUNT = 10
# Shared tests that are merely harder exceed the first z score, and the second in 2% of runs.
_MIN_DEFICIT_Z_SCORE, _MIN_GAIN_Z_SCORE = 3.0, 2.0


def _compute_metric_means(texts: list[bytes]) -> dict[str, float]:
    """Return the mean of each metric. Each of `texts` is the value of one test in a record."""
    scores: dict[str, list[float]] = defaultdict(list)
    for value in map(msgspec.json.decode, texts):
        for metric, item in value.items() if isinstance(value, dict) else [("", value)]:
            scores[metric] += list_present_scores(item if isinstance(item, list) else [item])
    return {metric: fmean(numbers) for metric, numbers in scores.items() if numbers}


def _is_separated_by_count(scores_by_count: Mapping[int, list[float]]) -> bool:
    """Return whether the median score of some trial count exceeds all scores of higher counts."""
    repeated: list[float] = []
    for _, scores in sorted(scores_by_count.items(), reverse=True):
        is_large = min(len(scores), len(repeated)) >= _MIN_COMPARED_TEST_COUNT
        if is_large and max(repeated) < median(scores):
            return True
        repeated += scores
    return False


def _has_recovered_failures(scores_by_test: Sequence[Sequence[float]]) -> bool:
    """Return whether the tests with two scores first scored below the others, and then gained."""
    pairs = [scores for scores in scores_by_test if len(scores) > 1]
    gains = [second - first for first, second in pairs]
    if not any(gains) or sum(gains) < _MIN_GAIN_Z_SCORE * math.hypot(*gains):
        return False
    first_scores = [scores[0] for scores in scores_by_test]
    deficit = fmean(first_scores) - fmean(first for first, _ in pairs)
    error = pstdev(first_scores) * math.sqrt(1 / len(pairs) - 1 / len(first_scores))
    return deficit > _MIN_DEFICIT_Z_SCORE * error > 0


class TrialCounter:
    """Collects the declared trials of one task. A source is a file or a worker."""

    def __init__(self) -> None:
        self._tests: dict[tuple[str, str], set[str]] = defaultdict(set)  # by source and trial
        self._start_times: dict[str, int] = {}  # by source: its lowest retry
        # By test ID and by the sort key of its first two logs or table trials: the scores as JSON.
        self._first_scores: dict[str, dict[tuple[int, str], list[bytes]]] = defaultdict(dict)
        self._counts: Counter[str] | None = None  # of `_count_trials`

    def add_trial(self, source: str, trial: str, retry: int, scores: Collection[str]) -> None:
        """Add the scores of one record by test ID, or only the IDs if all counts will be equal."""
        self._tests[source, trial].update(scores)
        self._start_times[source] = min(retry, self._start_times.get(source, retry))
        rank = retry, "" if retry else trial  # The retry of each epoch is its log's start time.
        self._counts = None
        for test_id, value in scores.items() if isinstance(scores, Mapping) else ():
            texts = self._first_scores[test_id]
            if len(texts) < 2 or rank <= max(texts):
                texts.setdefault(rank, []).append(msgspec.json.encode(value))
                if len(texts) > 2:
                    del texts[max(texts)]

    def _list_trials(self) -> list[tuple[str, frozenset[str]]]:
        """Return the source and tests of each trial, in order, without their retries."""
        counts = Counter(key for test_ids in self._tests.values() for key in test_ids)

        def get_order(key: tuple[str, str]) -> tuple[object, ...]:
            """Without start times, a trial that has a test of its own is no mere rerun."""
            has_own_test = any(counts[test_id] == 1 for test_id in self._tests[key])
            return self._start_times[key[0]], not has_own_test, -len(self._tests[key]), key

        items = [(key, self._tests[key]) for key in sorted(self._tests, key=get_order)]
        trials, earlier_tests = [], defaultdict[str, set[str]](set)
        for (source, trial), test_ids in items:
            trials.append((source, frozenset(test_ids - earlier_tests[trial])))
            earlier_tests[trial] |= test_ids
        return trials

    def _count_trials(self) -> Counter[str]:
        if self._counts is None:
            self._counts = Counter(key for _, tests in self._list_trials() for key in tests)
        return self._counts

    @property
    def has_start_times(self) -> bool:
        return all(self._start_times.values())

    def get_count_range(self) -> tuple[int, int]:
        """Return the lowest and the highest number of trials that a test has."""
        counts = self._count_trials().values()
        return min(counts, default=0), max(counts, default=0)

    def has_repeated_failures(self) -> bool:
        """Return whether the first scores of some metric decided which tests got more trials."""
        counts = self._count_trials()
        if len(set(counts.values())) == 1:
            return False
        min_count = min(counts.values(), default=0)
        means: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
        sequences: dict[str, list[list[float]]] = defaultdict(list)
        for test_id, texts in self._first_scores.items():
            ranks = sorted(texts)[: 1 + (counts[test_id] > min_count)]
            trials = [_compute_metric_means(texts[rank]) for rank in ranks]
            for metric, mean in trials[0].items():
                means[metric][counts[test_id]].append(mean)
                sequences[metric].append([trial[metric] for trial in trials if metric in trial])
        return any(map(_is_separated_by_count, means.values())) or any(
            map(_has_recovered_failures, sequences.values())
        )

    def find_possible_reruns(self) -> dict[str, set[str]]:
        """Return the tests whose scores do not count, by source."""
        reruns: dict[str, set[str]] = defaultdict(set)
        if len(set(self.get_count_range())) == 1:
            return reruns
        groups = dict.fromkeys(self._list_trials())  # The epochs of one log were planned together.
        first_count = min(Counter(key for _, test_ids in groups for key in test_ids).values())
        counts = Counter[str]()
        for source, test_ids in groups:
            counts.update(test_ids)
            is_repetition = all(counts[key] > 1 for key in test_ids)
            if is_repetition and (
                surplus := {key for key in test_ids if counts[key] > first_count}
            ):
                reruns[source] |= surplus
        return reruns


def build_rerun_error(subject: str, count_range: tuple[int, int]) -> ConflictError:
    """Return the refusal of the files or records `subject`, whose trials may include reruns."""
    return ConflictError(
        f"the tests of {subject} have {count_range[0]} to {count_range[1]} trials, so failures may "
        "have been rerun or omitted. Submit the files to a new run in one command with a "
        "--worker-id, leave the reruns out, or pass --repeats planned if no score chose these "
        "numbers"
    )


def qualify_trial(trial: str, job_hash: str | None) -> str:
    """Return the name of a trial for `TrialCounter`.

    Jobs of one worker share their trials. Without start times the method averages them, so a rerun
    of failures adds to the estimate as a further trial does.
    """
    return f"{trial}/{job_hash}" if job_hash else trial


def _count_trials_by_task(logs: Sequence[ImportedLog]) -> dict[str | None, TrialCounter]:
    counters: dict[str | None, TrialCounter] = defaultdict(TrialCounter)
    for log in logs:
        counter = counters[log.task]
        for test_id, executions in log.executions.items():
            scores = {test_id: log.selected_scores.get(test_id)}
            for trial, retry in executions:
                counter.add_trial(
                    log.file_name, qualify_trial(str(trial), log.job_hash), retry, scores
                )
                scores = {test_id: None}  # The first execution has added all repeats.
    return counters


def remove_possible_reruns(all_logs: Sequence[ImportedLog], on_notice: DiagnosticHandler) -> None:
    """Remove the scores of possible reruns from the eval logs among `all_logs`.

    Raises:
        ConflictError: A log that adds tests repeats only the failures of earlier ones.
    """
    logs = [
        log
        for log in all_logs
        if log.kind != "table" and log.executions and not log.has_planned_repeats
    ]
    if len({log.task for log in logs}) == len(logs):
        return
    counters = _count_trials_by_task(logs)
    reruns_by_task = {task: counter.find_possible_reruns() for task, counter in counters.items()}
    for log in logs:
        if test_ids := reruns_by_task[log.task].get(log.file_name):
            log.scores = {
                metric: {key: repeats for key, repeats in scores.items() if key not in test_ids}
                for metric, scores in log.scores.items()
            }
            log.executions = {
                key: item for key, item in log.executions.items() if key not in test_ids
            }
            on_notice(
                f"{log.file_name} repeats only some tests of earlier logs, as a rerun of failures "
                f"does, so its scores of {len(test_ids):,} tests are left out; pass --repeats "
                "planned if no score chose these tests"
            )
    for task, counter in _count_trials_by_task(logs).items():
        # Without start times, the scores cannot show which of two overlapping logs came first.
        is_unordered = len(set(counter.get_count_range())) > 1 and not counter.has_start_times
        if is_unordered or counter.has_repeated_failures():
            raise build_rerun_error(f"task {task!r}", counter.get_count_range())
