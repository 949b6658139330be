"""What the descriptions of archives say about their runs, and their records do not."""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from forkline.errors import CorruptDataError
from forkline.gates.completeness import Completeness
from forkline.gates.exports import format_run_options, format_worker_mark
from forkline.records.encoding import decode_record, encode_record
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
)
from forkline.records.formats.archive_description import ArchiveDescription, decode_description
from forkline.results import Result
from forkline.schema import RunConfig


@dataclass
class ArchivedRuns:
    """The configuration of each run, and sentences on what its archives lack."""

    configs: list[RunConfig] = field(default_factory=list)
    gaps: list[str] = field(default_factory=list)
    worker_marks: list[str] = field(default_factory=list)  # of the sealed runs that expect workers

    def mark_workers(self, records: Iterator[bytes]) -> Iterator[bytes]:
        """Yield `records`. If one archived run expects workers, the first has that mark."""
        has_mark = len(self.worker_marks) == 1
        return _add_marks(records, {WORKERS_EXPORT_FIELD: self.worker_marks[0]} if has_mark else {})

    def mark_first_record(self, records: Iterator[bytes]) -> Iterator[bytes]:
        """Yield the `records` of one archive, the first with the marks of an export."""
        marks = {INCOMPLETE_EXPORT_FIELD: self.gaps[0]} if self.gaps else {}
        for text in filter(None, map(format_run_options, self.configs)):
            marks[OPTIONS_EXPORT_FIELD] = text
        return _add_marks(records, marks)


def _add_marks(records: Iterator[bytes], marks: dict[str, str]) -> Iterator[bytes]:
    if marks and (stored := next(records, None)):
        fields = decode_record(stored).to_dict()
        yield encode_record(fields | {"metadata": (fields.get("metadata") or {}) | marks})
    yield from records


def read_archived_runs(paths: Sequence[Path], allow_unknown_gaps: bool) -> ArchivedRuns:
    """Return what the archives at `paths` say about their runs.

    An archive that cannot show whether its run has late records counts as incomplete, unless
    `allow_unknown_gaps` is set.
    """
    runs = ArchivedRuns()
    parts_by_run: dict[tuple[str, float], list[ArchiveDescription]] = {}
    late_run_keys: list[tuple[str, float]] = []
    for path in paths:
        from forkline.records.formats.archive import read_description  # loads Numba

        with contextlib.suppress(CorruptDataError):  # Reading its records reports the damage.
            part = decode_description(read_description(path))
            if part is not None and part.content == "records":
                parts_by_run.setdefault((part.run_id, part.created_at), []).append(part)
            elif part is not None and part.content == "late_records":
                runs.configs.append(part.config)
                late_run_keys.append((part.run_id, part.created_at))
    runs.gaps += (
        f"this archive has only the late records of run {key[0]!r}, and not the sealed ones"
        for key in dict.fromkeys(late_run_keys)
        if key not in parts_by_run
    )
    for (run_id, _), parts in parts_by_run.items():
        last = max(parts, key=lambda part: part.sealed_at is not None)
        runs.configs.append(last.config)
        result = msgspec.json.decode(last.result, type=Result | None)
        completeness = Completeness.from_labels(run_id, last.config.labels)
        completeness = completeness.add_result(result) if result else completeness
        if result and (mark := format_worker_mark(completeness, result.worker_count)):
            runs.worker_marks.append(mark)
        gaps = [gap] if (gap := completeness.describe_run(includes_late_records=False)) else []
        if (count := len({part.part_index for part in parts})) < last.part_count:
            gaps.append(
                f"run {run_id!r} has {last.part_count} archives of records, not only {count}"
            )
        if not (gaps or allow_unknown_gaps or last.shows_later_gaps):
            gaps.append(
                f"this archive of run {run_id!r} does not show whether the run has late records, "
                "unlike an export or the archive in a new backup directory"
            )
        runs.gaps += gaps
    return runs
