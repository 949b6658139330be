"""The trials that may be reruns of failures, and so must not count as planned.

Each log has trials of its own, and the method counts every declared trial. So the importer applies
the method's rule for lists of repeats to whole logs: of a log that adds no new test, only the
scores among each test's first k count, where k is the fewest logs that any test has.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from forkline.importers.imported_log import DiagnosticHandler, ImportedLog


class TrialCounter:
    """Collects the declared trials of one task. A source is a file or a worker."""

    def __init__(self) -> None:
        self._tests: dict[tuple[str, str], set[str]] = defaultdict(set)  # by source and trial
        self._start_times: dict[str, int] = {}  # by source: its lowest retry

    def add_trial(self, source: str, trial: str, retry: int, test_ids: Iterable[str]) -> None:
        """Add the tests of one record."""
        self._tests[source, trial].update(test_ids)
        self._start_times[source] = min(retry, self._start_times.get(source, retry))

    def _list_trials(self) -> list[tuple[str, frozenset[str]]]:
        """Return the source and tests of each trial, in order, without their retries."""
        items = sorted(
            self._tests.items(),
            key=lambda item: (self._start_times[item[0][0]], -len(item[1]), item[0]),
        )
        trials, earlier_tests = [], defaultdict[str, set[str]](set)
        for (source, trial), test_ids in items:
            trials.append((source, frozenset(test_ids - earlier_tests[trial])))
            earlier_tests[trial] |= test_ids
        return trials

    def get_count_range(self) -> tuple[int, int]:
        """Return the lowest and the highest number of trials that a test has."""
        counts = Counter(key for _, test_ids in self._list_trials() for key in test_ids).values()
        return min(counts, default=0), max(counts, default=0)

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


def remove_possible_reruns(all_logs: Sequence[ImportedLog], on_notice: DiagnosticHandler) -> None:
    """Remove the scores of possible reruns from the eval logs among `all_logs`."""
    counters: dict[str | None, TrialCounter] = defaultdict(TrialCounter)
    logs = [log for log in all_logs if log.kind != "table" and log.executions]
    for log in logs:
        for test_id, executions in log.executions.items():
            for trial, retry in executions:
                counters[log.task].add_trial(log.file_name, str(trial), retry, [test_id])
    reruns_by_task = {task: counter.find_possible_reruns() for task, counter in counters.items()}
    for log in logs:
        if test_ids := reruns_by_task[log.task].get(log.file_name):
            log.scores = {
                metric: {key: repeats for key, repeats in scores.items() if key not in test_ids}
                for metric, scores in log.scores.items()
            }
            on_notice(
                f"{log.file_name} repeats only some tests of earlier logs, as a rerun of failures "
                f"does, so its scores of {len(test_ids):,} tests are left out; pass --repeats "
                "planned if no score chose these tests"
            )
