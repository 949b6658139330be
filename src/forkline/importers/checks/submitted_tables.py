"""The checks of table rows that one command applies to its files, for separate submissions."""

from array import array
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import msgspec

from forkline.importers.model.import_description import ImportDescription
from forkline.records.record_layout import DEFAULT_METRIC

MAX_SUMMARY_TEST_COUNT = 8  # of a file


def _decode_values(scores: Mapping[str, object]) -> dict[str, Any]:
    """Return `scores`, whose values may be raw JSON, as numbers, lists and objects."""
    return msgspec.json.decode(msgspec.json.encode(scores), type=dict[str, Any])


def _iterate_numbers(scores: Mapping[str, object]) -> Iterator[float]:
    """Yield the scores of the default metric, or of a test's only metric."""
    for value in _decode_values(scores).values():
        if isinstance(value, dict):
            value = next(iter(value.values())) if len(value) == 1 else value.get(DEFAULT_METRIC)
        yield from (x for x in (value if isinstance(value, list) else [value]) if x is not None)


class SubmittedTables:
    """Collects the records of score tables."""

    def __init__(self) -> None:
        # Its retry may precede or follow another submission's, which has the same number.
        self.unordered_worker_id: str | None = None
        # By test ID, trial and retry: the scores, by the `first_retry_time` of their submission.
        self._timed_cells: dict[tuple[str, str | None, int], dict[float, object]] = {}
        self._has_shared_cells = self._has_other_tables = False
        self._possible_summaries: dict[str, list[float]] = {}  # the scores, by worker
        self._other_scores = array("d")

    @property
    def needs_scores(self) -> bool:
        """Whether a check depends on the scores, and not only on the test IDs."""
        has_summary = 0 < len(self._possible_summaries) <= MAX_SUMMARY_TEST_COUNT
        return self._has_shared_cells or (has_summary and self._has_other_tables)

    def add_record(
        self,
        worker_id: str,
        scores: Collection[str],
        description: ImportDescription,
        trial: str | None,
        retry: int,
    ) -> None:
        """Add one imported record, as for `ImportedRecords.add_record`."""
        if description.definition.kind != "table":
            return
        numbers = _iterate_numbers(scores) if isinstance(scores, Mapping) else ()
        if description.may_be_summary:
            self._possible_summaries.setdefault(worker_id, []).extend(numbers)
        else:
            self._has_other_tables = True
            self._other_scores.extend(numbers)
        if (time := description.first_retry_time) is None:
            return
        values = _decode_values(scores) if isinstance(scores, Mapping) else dict.fromkeys(scores)
        for test_id, value in values.items():
            cell = self._timed_cells.setdefault((test_id, trial, retry), {})
            cell.setdefault(time, value)
            self._has_shared_cells |= len(cell) > 1
            if any(other != value for key, other in cell.items() if key != time):
                self.unordered_worker_id = min(worker_id, self.unordered_worker_id or worker_id)

    def _find_summary(self) -> str | None:
        """Return a worker with a score that is the total or the mean of the other tables."""
        if not (self.needs_scores and len(self._possible_summaries) <= MAX_SUMMARY_TEST_COUNT):
            return None
        from forkline.importers.checks.summary_scores import has_summary_score  # loads NumPy

        for worker_id, numbers in sorted(self._possible_summaries.items()):
            if has_summary_score(numbers, self._other_scores):
                return worker_id
        return None

    def describe_conflict(self) -> str | None:
        """Return a predicate of the run if one command would not have pooled its tables so."""
        if worker_id := self.unordered_worker_id:
            return (
                f"has executions of one test in several submissions (worker {worker_id!r}), and "
                "--retry-column orders times only within one; submit the tables to a new run in "
                "one command, or number the retries"
            )
        if worker_id := self._find_summary():
            return (
                f"has a small table (worker {worker_id!r}) that looks like a summary of its other "
                "tables; exclude that worker, or submit it with --no-summary-rows if it has tests"
            )
        return None
