"""What a gate must know of a run's records, and no result holds. Needs no NumPy."""

import math
import struct
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import compress
from statistics import StatisticsError, correlation
from typing import NamedTuple

from forkline.errors import ConflictError, InvalidRecordError
from forkline.gates.bounds import get_metric
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.importers.definition_checks import check_compared_scores, check_pooled_scores
from forkline.importers.import_options import ImportOptions
from forkline.importers.score_definition import ImportedRecords, may_be_imported
from forkline.records import canonical
from forkline.records.encoding import rank_metadata
from forkline.records.export_ids import ExportCounter
from forkline.records.export_mark import ID_EXPORT_FIELD, list_marked_gaps, read_export_marks
from forkline.records.record_layout import KEY_SIZE, RECORD_ID_SIZE, TEST_CASE_MASK
from forkline.records.record_limits import MAX_IDS_PER_RECORD
from forkline.results import SurveySummary

_OTHER_MASKS = bytes(mask for mask in range(256) if not mask & TEST_CASE_MASK)
_IS_TEST_BY_MASK = bytes(mask & TEST_CASE_MASK for mask in range(256))


def _count_test_masks(masks: bytes) -> int:
    return len(masks.translate(None, _OTHER_MASKS)) or len(masks)


def _read_test_keys(keys: bytes, masks: bytes) -> set[tuple[bytes]]:
    """Return the keys of a record's tests, or else of all its IDs."""
    items = list(struct.iter_unpack(f"{KEY_SIZE}s", keys))
    return set(compress(items, masks.translate(_IS_TEST_BY_MASK))) or set(items)


def count_mean_samples(sections: canonical.Sections) -> int:
    """Return how many tests a record's mean can cover. Scores cover every test that they name."""
    return MAX_IDS_PER_RECORD if sections.scores else sections.sample_count


class _Row(NamedTuple):
    path: bytes
    trial: str | None
    retry: int
    key_hash: int
    has_unscored_flat_ids: bool
    test_count: int
    sample_count: int
    metadata_rank: tuple[int, bytes]
    marks: tuple[tuple[str, str], ...]
    imported_record: bytes | None


class RecordSurvey:
    """Reads stored records once. Of the copies of a record, it keeps the one that a run exports."""

    def __init__(self, records: Iterable[bytes] = (), *, is_stored_run: bool = False) -> None:
        self._is_stored_run = is_stored_run
        self._exports = ExportCounter()  # of all copies
        self._rows: dict[bytes, _Row] = {}
        self._estimates: dict[bytes, float] = {}  # of each worker's first record, in that order
        self._first_keys, self._has_equal_tests = b"", True
        self._first_tests: set[tuple[bytes]] = set()
        for stored in records:
            self.add_record(stored)

    def add_record(self, stored: bytes) -> None:
        """Add a stored record."""
        sections, record_id = canonical.split_sections(stored), stored[:RECORD_ID_SIZE]
        marks, is_imported = read_export_marks(stored), may_be_imported(sections.metadata)
        if ID_EXPORT_FIELD in marks:
            self._exports.add_item(marks[ID_EXPORT_FIELD], record_id)
        size, text = rank_metadata(sections.metadata)
        rank = size, text if marks or is_imported else b""
        self._estimates.setdefault(sections.path, sections.estimate)
        if not self._rows:
            self._first_keys = sections.keys
            self._first_tests = _read_test_keys(sections.keys, sections.masks)
        elif self._has_equal_tests and sections.keys != self._first_keys:
            tests = _read_test_keys(sections.keys, sections.masks)
            self._has_equal_tests = tests == self._first_tests
        if record_id not in self._rows or rank < self._rows[record_id].metadata_rank:
            self._rows[record_id] = _Row(
                sections.path,
                *canonical.decode_declaration(sections.declaration),
                hash(sections.keys),
                count_mean_samples(sections) < len(sections.masks)
                and not sections.masks.translate(None, _OTHER_MASKS),
                _count_test_masks(sections.masks),
                count_mean_samples(sections),
                rank,
                tuple(marks.items()),
                stored if is_imported else None,
            )

    def build_summary(self) -> SurveySummary:
        """Return what a gate needs of records that were not imported."""
        sizes: dict[bytes, int] = {}
        sample_counts: dict[bytes, int] = {}
        totals = Counter[bytes]()
        for row in (rows := self._rows.values()):
            totals[row.path] += row.test_count
            sizes[row.path] = max(sizes.get(row.path, 0), row.test_count)
            count = min(row.sample_count, row.test_count)
            sample_counts[row.path] = max(sample_counts.get(row.path, 0), count)
        trial_sizes = self._sum_trial_sizes()
        return SurveySummary(
            marked_gaps=self._describe_partial_exports()
            + list_marked_gaps(dict(row.marks) for row in rows if row.marks),
            has_imports=any(row.imported_record for row in rows),
            min_worker_test_count=min(sizes.values(), default=0),
            total_test_count=totals.total(),
            total_sample_count=sum(sample_counts.values()),
            unscored_id_count=sum(sizes.values()) - sum(sample_counts.values()),
            has_unscored_ids=any(row.has_unscored_flat_ids for row in rows)
            and any(row.sample_count > 1 for row in rows),
            has_equal_tests=bool(rows) and self._has_equal_tests,
            has_equal_worker_totals=len(set(totals.values())) == 1,
            has_trials=bool(rows) and all(row.trial for row in rows),
            worker_counts_by_size=dict(sorted(Counter(trial_sizes.values()).items())),
            retry_worker_count=len(sizes) - len({path for path, _ in trial_sizes}),
            order_z_score=self._compute_order_z_score(),
        )

    def _describe_partial_exports(self) -> list[str]:
        exports = self._exports
        if self._is_stored_run:
            # An archive has only the kept copies, and archiving must not change a gate's decision.
            exports = ExportCounter()
            for record_id, row in self._rows.items():
                if row.marks:
                    exports.add_item(dict(row.marks).get(ID_EXPORT_FIELD, ""), record_id)
        exports.accept_record_set(self._rows)
        return exports.describe_partial_exports()

    def _sum_trial_sizes(self) -> dict[tuple[bytes, str | None], int]:
        """Return the tests of each worker's path and trial, unless it has only retried them."""
        rows, first_retries = self._rows.values(), dict[str | None, int]()
        for row in rows:
            first_retries[row.trial] = min(row.retry, first_retries.get(row.trial, row.retry))
        # If every record is one sample, a sample is an episode that covers all of its tests.
        has_episodes = all(row.sample_count == 1 for row in rows)
        sizes, totals = dict[tuple[bytes, str | None, int], int](), {}
        for row in rows:
            size = row.test_count if has_episodes else min(row.test_count, row.sample_count)
            key = row.path, row.trial, row.key_hash
            sizes[key] = max(sizes.get(key, 0), size)
            # The retry of an imported log is its start time, which shows no second execution.
            if not row.trial or row.imported_record or row.retry == first_retries[row.trial]:
                totals[row.path, row.trial] = 0
        for (path, trial, _), size in sizes.items():
            if (path, trial) in totals:
                totals[path, trial] += size
        return totals

    def _compute_order_z_score(self) -> float:
        """Return, in standard errors, how well a worker's position predicts its score."""
        estimates = list(self._estimates.values())
        try:
            trend = correlation(range(len(estimates)), estimates)
            serial = correlation(estimates[:-1], estimates[1:])
        except StatisticsError:  # The estimates are too few, or equal.
            return 0.0
        return max(abs(trend), serial) * math.sqrt(len(estimates) - 1)

    def list_marks(self, field: str) -> list[str]:
        """Return the distinct values of the export mark `field`."""
        marks = {mark for row in self._rows.values() for mark in row.marks}
        return sorted(text for name, text in marks if name == field)

    def collect_imports(self, name: str, is_export: bool = False) -> ImportedRecords:
        """Return the descriptions of the imported records. `name` is that of their run."""
        imports = ImportedRecords(name, is_export)
        for stored in sorted(filter(None, (row.imported_record for row in self._rows.values()))):
            imports.add_stored_record(stored)
        return imports


def add_import_checks(
    evidence: GateEvidence, surveys: Sequence[RecordSurvey], gate: GateOptions, is_run_metric: bool
) -> GateEvidence:
    """Return `evidence` with what the definitions in its imported records lack or contradict."""
    options = ImportOptions(
        metric=evidence.options.metric,
        is_run_metric=is_run_metric,
        cluster_by=evidence.options.cluster_by,
        stratify_by=evidence.options.stratify_by,
        weight_by=evidence.options.weight_by,
        where=evidence.options.where,
        allow_mixed_models=gate.allow_mixed_models,
        allow_mixed_scoring=gate.allow_mixed_scoring,
        test_id=gate.test_id,
    )
    inputs, all_scores = [], []
    try:
        sides = zip(evidence.inputs, evidence.results, surveys, strict=True)
        for side, (run, result, survey) in enumerate(sides):
            name = f"run {run.name!r}" if run.name == result.run_id else run.name
            imports = survey.collect_imports(name, is_export=result.run_id is None)
            partial_inputs = imports.list_gaps(result.worker_count, result.expected_workers)
            completeness = run.completeness.add_partial_inputs(partial_inputs)
            inputs.append(replace(run, completeness=completeness))
            scores = imports.list_scores(get_metric(evidence))
            is_planned = evidence.options.select_side(side).repeats == "planned"
            check_pooled_scores(scores, replace(options, has_planned_repeats=is_planned))
            all_scores += scores
        check_compared_scores(all_scores, options)
    except (ConflictError, InvalidRecordError) as error:
        return replace(evidence, conflict=str(error))
    return replace(evidence, inputs=inputs)
