"""The checks of imported workers that need the records of all submissions to a run."""

import sys
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

import msgspec

from forkline.importers.checks.trial_counts import TrialCounter, qualify_trial
from forkline.importers.model.import_description import ImportDescription
from forkline.importers.model.import_options import InputKind


@dataclass
class _DerivedWorker:
    """A worker whose ID comes from its file, so that each execution of its job has another."""

    worker_id: str
    test_ids: set[str] = field(default_factory=set)
    trial_hashes: set[str] = field(default_factory=set)

    def may_be_part_of(self, other: "_DerivedWorker") -> bool:
        """Return whether this may be a whole or interrupted execution of the job of `other`."""
        trials, other_trials = self.trial_hashes, other.trial_hashes
        is_other_job = trials and other_trials and trials.isdisjoint(other_trials)
        return not is_other_job and self.test_ids <= other.test_ids


class SubmittedWorkers:
    """Collects the tests and trials of imported records."""

    def __init__(self) -> None:
        # Two tables that score one test differently, without a column that tells the rows apart.
        self.unnumbered_worker_ids: list[str] = []
        self._derived_workers: dict[str, _DerivedWorker] = {}
        self._trial_counters: dict[tuple[InputKind, str | None], TrialCounter] = {}
        # The first worker and the hash of its scores, by test ID, trial and retry.
        self._table_cells: dict[tuple[str, str | None, int], tuple[str, int]] = {}
        self._table_worker_ids: set[str] = set()

    @property
    def needs_scores(self) -> bool:
        """Whether tables may share cells, or the tests of a task differ in their trial counts."""
        ranges = (counter.get_count_range() for counter in self._trial_counters.values())
        return len(self._table_worker_ids) > 1 or any(low < high for low, high in ranges)

    def add_record(
        self,
        worker_id: str,
        scores: Collection[str],
        description: ImportDescription,
        trial: str | None,
        retry: int,
    ) -> None:
        """Add one imported record, as for `ImportedRecords.add_record`."""
        definition = description.definition
        if isinstance(scores, Mapping):
            scores = dict(zip(map(sys.intern, scores), scores.values(), strict=True))
        if trial is not None and not description.has_planned_repeats:
            task = definition.kind, definition.task
            counter = self._trial_counters.setdefault(task, TrialCounter())
            counter.add_trial(worker_id, qualify_trial(trial, definition.job_hash), retry, scores)
        if not description.shard_hash:
            return
        worker = self._derived_workers.setdefault(worker_id, _DerivedWorker(worker_id))
        worker.test_ids.update(scores)
        worker.trial_hashes.update(description.trial_hashes)
        has_undeclared_numbers = description.trial_hashes and trial is None
        if definition.kind != "table" or has_undeclared_numbers or description.table_count > 1:
            return
        self._table_worker_ids.add(worker_id)
        for test_id, value in scores.items() if isinstance(scores, Mapping) else ():
            cell = worker_id, hash(msgspec.json.encode(value))
            first_cell = self._table_cells.setdefault((test_id, trial, retry), cell)
            if first_cell[0] != cell[0] and first_cell[1] != cell[1]:
                self.unnumbered_worker_ids = sorted([first_cell[0], worker_id])

    def find_unequal_trial_counts(self) -> tuple[int, int] | None:
        """Return the range of the trial counts of a task in which some may be reruns."""
        for counter in self._trial_counters.values():
            if counter.find_possible_reruns() or counter.has_repeated_failures():
                return counter.get_count_range()
        return None

    def list_possible_reruns(self) -> list[tuple[str, str]]:
        """Return each derived worker ID that may be surplus, with one that has all of its tests."""
        pairs = []
        holders: dict[str, list[_DerivedWorker]] = defaultdict(list)
        workers = self._derived_workers.values() if len(self._derived_workers) > 1 else ()
        for worker in sorted(workers, key=lambda item: (-len(item.test_ids), item.worker_id)):
            candidates = min(map(holders.__getitem__, worker.test_ids), key=len, default=[])
            if other := next(filter(worker.may_be_part_of, candidates), None):
                pairs.append((worker.worker_id, other.worker_id))
            for test_id in worker.test_ids:
                holders[test_id].append(worker)
        return pairs
