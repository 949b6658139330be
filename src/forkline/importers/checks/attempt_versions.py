"""Finds the attempts of which a run has two versions.

Inspect AI writes one task several times: as streamed samples, as a log, and as the log of each
retry. Among files, the last log replaces the others. A run cannot take a record back and counts
the lowest retry, so it has the result of the files only if all versions agree.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from forkline.importers.model.import_description import (
    MIN_PLACEHOLDER_RETRY,
    PROVISIONAL_RETRY,
    ImportDescription,
)
from forkline.records.record_layout import DEFAULT_METRIC


class _Version(NamedTuple):
    retry: int
    scores: bytes  # of one test, as JSON


def _decode_scores(text: bytes) -> dict[str, list[float | None]]:
    value = msgspec.json.decode(text)
    metrics = value if isinstance(value, dict) else {DEFAULT_METRIC: value}
    return {name: item if isinstance(item, list) else [item] for name, item in metrics.items()}


class AttemptVersions:
    """Collects the records of Inspect AI logs."""

    def __init__(self) -> None:
        # By the key of the task ID, and the trial. Other task IDs of a trial are declared retries.
        self._tests: dict[tuple[str, str], set[str]] = defaultdict(set)
        self._versions: dict[tuple[str, str], dict[str, list[_Version]]] = defaultdict(dict)
        self._streamed_tests: dict[tuple[str, str], set[str]] = defaultdict(set)
        self._logged_tests: dict[tuple[str, str], set[str]] = defaultdict(set)  # by worker, trial
        self.needs_scores = False  # whether some attempt is in two records of logs
        self.revised_worker_id: str | None = None  # it has two scores of one attempt
        self.retried_worker_id: str | None = None  # it has a null, and a score of a later retry

    def add_record(
        self,
        worker_id: str,
        scores: Collection[str],
        description: ImportDescription,
        trial: str | None,
        retry: int,
    ) -> None:
        """Add one imported record, as for `ImportedRecords.add_record`."""
        if description.definition.kind != "Inspect AI log" or trial is None:
            return
        if PROVISIONAL_RETRY <= retry < MIN_PLACEHOLDER_RETRY:
            self._streamed_tests[worker_id, trial].update(scores)
        if retry >= PROVISIONAL_RETRY or not description.manifest_keys:
            return
        self._logged_tests[worker_id, trial].update(scores)
        test_ids = self._tests[key := (description.manifest_keys[0], trial)]
        expected_count = len(test_ids) + len(scores)
        test_ids.update(scores)
        self.needs_scores |= len(test_ids) < expected_count
        for test_id, value in scores.items() if isinstance(scores, Mapping) else ():
            version = _Version(retry, msgspec.json.encode(value))
            versions = self._versions[key].setdefault(test_id, [])
            if version not in versions:
                for other in versions:
                    self._compare_versions(worker_id, *sorted([other, version]))
                versions.append(version)

    def _compare_versions(self, worker_id: str, earlier: _Version, later: _Version) -> None:
        if earlier.scores == later.scores:
            return
        first, second = _decode_scores(earlier.scores), _decode_scores(later.scores)
        for name in first.keys() & second.keys():
            if first[name] == second[name]:
                continue
            if first[name] == [None] and earlier.retry < later.retry:
                self.retried_worker_id = min(worker_id, self.retried_worker_id or worker_id)
            else:
                self.revised_worker_id = min(worker_id, self.revised_worker_id or worker_id)

    def list_gaps(self) -> list[str]:
        """Return a predicate of the run if it has streamed scores that their log has removed."""
        logged_worker_ids = {worker_id for worker_id, _ in self._logged_tests}
        worker_ids = {
            worker_id
            for (worker_id, trial), test_ids in self._streamed_tests.items()
            if worker_id in logged_worker_ids
            if not test_ids <= self._logged_tests.get((worker_id, trial), set())
        }
        return [
            f"has live scores of worker {worker_id!r} that its log lacks; submit the logs to a new "
            "run"
            for worker_id in sorted(worker_ids)[:1]
        ]
