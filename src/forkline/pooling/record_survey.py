"""What a gate must know of a run's records, and no result holds. Needs no NumPy."""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from statistics import StatisticsError, correlation, median_high
from typing import NamedTuple

from forkline.importers.score_definition import ImportedRecords, may_be_imported
from forkline.records import canonical
from forkline.records.encoding import rank_metadata
from forkline.records.export_mark import read_export_marks
from forkline.records.record_layout import RECORD_ID_SIZE, TEST_CASE_MASK
from forkline.records.record_limits import INCOMPLETE_EXPORT_FIELD, LATE_EXPORT_FIELD

_OTHER_MASKS = bytes(mask for mask in range(256) if not mask & TEST_CASE_MASK)


def _count_test_masks(masks: bytes) -> int:
    return len(masks.translate(None, _OTHER_MASKS)) or len(masks)


def count_tests(stored: bytes) -> int:
    """Return the number of tests of a stored record, or else of all its IDs."""
    return _count_test_masks(canonical.split_sections(stored).masks)


def are_workers_uneven(worker_sizes: Collection[int], record_sizes: Iterable[int]) -> bool:
    """Return whether a worker has fewer tests than others, even without their re-executions."""
    return min(worker_sizes) < max(median_high(worker_sizes), *set(record_sizes))


class _Row(NamedTuple):
    path: bytes
    test_count: int
    metadata_rank: tuple[int, bytes]
    marks: tuple[tuple[str, str], ...]
    imported_record: bytes | None


class RecordSurvey:
    """Reads stored records once. Of the copies of a record, it keeps the one that a run exports."""

    def __init__(self, records: Iterable[bytes] = ()) -> None:
        self._rows: dict[bytes, _Row] = {}
        self._estimates: dict[bytes, float] = {}  # of each worker's first record, in that order
        self.size_bytes = 0  # copies included
        for stored in records:
            self.add_record(stored)

    def add_record(self, stored: bytes) -> None:
        """Add a stored record."""
        sections, record_id = canonical.split_sections(stored), stored[:RECORD_ID_SIZE]
        marks, is_imported = read_export_marks(stored), may_be_imported(sections.metadata)
        size, text = rank_metadata(sections.metadata)
        rank = size, text if marks or is_imported else b""
        self.size_bytes += len(stored)
        self._estimates.setdefault(sections.path, sections.estimate)
        if record_id not in self._rows or rank < self._rows[record_id].metadata_rank:
            self._rows[record_id] = _Row(
                sections.path,
                _count_test_masks(sections.masks),
                rank,
                tuple(marks.items()),
                stored if is_imported else None,
            )

    @property
    def has_uneven_workers(self) -> bool:
        """Whether a worker may have omitted an attempt."""
        sizes = Counter[bytes]()
        for row in self._rows.values():
            sizes[row.path] += row.test_count
        record_sizes = (row.test_count for row in self._rows.values())
        return bool(sizes) and are_workers_uneven(sizes.values(), record_sizes)

    def compute_order_z_score(self) -> float:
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

    def list_marked_gaps(self) -> list[str]:
        """Return sentences on what the runs lack from which the records were exported."""
        return self.list_marks(INCOMPLETE_EXPORT_FIELD) + self.list_marks(LATE_EXPORT_FIELD)

    def collect_imports(self, name: str, is_export: bool = False) -> ImportedRecords:
        """Return the descriptions of the imported records. `name` is that of their run."""
        imports = ImportedRecords(name, is_export)
        for stored in sorted(filter(None, (row.imported_record for row in self._rows.values()))):
            imports.add_stored_record(stored)
        return imports
