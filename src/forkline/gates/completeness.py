"""What a run or a set of files lacks, as far as its scores do not show it."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from forkline.errors import RunIncompleteError
from forkline.records.export_mark import parse_roster_gap
from forkline.results import Result
from forkline.schema import GAP_LABEL, RunInfo


class Completeness(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The causes for which records may be absent. The default value has none."""

    run_id: str | None = None  # None for files and for records in memory
    is_open: bool = False
    expected_workers: int | None = None
    missing_worker_count: int = 0
    missing_cell_count: int | None = None  # None unless a roster lists tests
    # The run expects nothing itself. The three fields above may be from its baseline's roster.
    lacks_own_size: bool = False
    has_late_records: bool = False
    lost_disks: tuple[str, ...] = ()
    # The value of GAP_LABEL: "" without that label, and None if the labels could not be read.
    partial_label: str | None = ""
    # What importers and the marks of exports say about partial inputs. Those are stored as text.
    partial_inputs: tuple[str, ...] = ()

    @classmethod
    def from_run(cls, run: RunInfo) -> "Completeness":
        """Return what the description of a run shows."""
        return cls(
            run_id=run.run_id,
            is_open=run.state != "sealed",
            expected_workers=run.expected_workers,
            missing_worker_count=run.missing_worker_count or 0,
            missing_cell_count=(run.missing_cell_count or 0) if run.planned_entry_count else None,
            lacks_own_size=not (run.expected_workers or run.planned_entry_count),
            has_late_records=run.has_late_records,
            lost_disks=tuple(run.lost_disks),
            partial_label=run.labels.get(GAP_LABEL, ""),
        )

    @classmethod
    def from_labels(cls, run_id: str, labels: Mapping[str, str]) -> "Completeness":
        """Return what the labels of a run show. It is open until `add_result` says otherwise."""
        return cls(run_id=run_id, is_open=True, partial_label=labels.get(GAP_LABEL, ""))

    def add_result(self, result: Result) -> "Completeness":
        """Return a copy with the state, the worker counts and the lost disks of `result`."""
        return msgspec.structs.replace(
            self,
            is_open=self.run_id is not None and result.state != "sealed",
            expected_workers=result.expected_workers,
            missing_worker_count=count_missing_workers(result),
            missing_cell_count=result.missing_cell_count,
            lost_disks=tuple(sorted({*self.lost_disks, *result.lost_disks})),
        )

    def add_partial_inputs(self, descriptions: Iterable[str]) -> "Completeness":
        """Return a copy with further `partial_inputs`.

        The mark of an export is omitted if it is pooled with a roster that shows the same counts.
        """
        distinct = dict.fromkeys([*self.partial_inputs, *descriptions])
        counts = self._format_worker_counts(), str(self.missing_cell_count or "")
        kept = (text for text in distinct if self.run_id or parse_roster_gap(text) != counts)
        return msgspec.structs.replace(self, partial_inputs=tuple(kept))

    def _format_worker_counts(self) -> str:
        """Return "N of M" if only N of M expected workers have reported, and otherwise ""."""
        if not (self.missing_worker_count and self.expected_workers):
            return ""
        return f"{self.expected_workers - self.missing_worker_count} of {self.expected_workers}"

    @property
    def has_known_size(self) -> bool:
        """Whether the run says what it expects, by a number of workers or by a roster."""
        sizes = self.expected_workers, self.missing_cell_count
        return not self.lacks_own_size and sizes != (None, None)

    def check_bounded(self, allow_incomplete: bool) -> None:
        """Raise `RunIncompleteError` if the amount that is absent has no bound.

        If the run `has_known_size`, a gate bounds the missing workers and pools the late records.
        """
        is_unbounded = not self.has_known_size
        predicates = self.list_predicates(includes_late_records=is_unbounded)
        if self.is_open and is_unbounded:
            predicates.append("is open, and has no expected workers")
        sentences = [f"run {self.run_id!r} {predicate}" for predicate in predicates]
        check_complete([*sentences, *self.partial_inputs], allow_incomplete)

    def check_whole(self, allow_incomplete: bool) -> None:
        """Raise `RunIncompleteError` if any record is absent, other than a late one."""
        sentence = self.describe_run(includes_late_records=False)
        check_complete([sentence] if sentence else self.partial_inputs, allow_incomplete)

    def describe_run(self, includes_late_records: bool) -> str | None:
        """Return a sentence on what the run lacks, if anything. An export stores it as its mark."""
        if self.is_open:
            return f"run {self.run_id!r} was not sealed"
        predicates = self.list_predicates(includes_late_records)
        if worker_counts := self._format_worker_counts():
            verb = "was sealed with" if self.run_id else "has"
            predicates.append(f"{verb} {worker_counts} workers")
        if self.missing_cell_count:
            predicates.append(f"lacks {self.missing_cell_count} scores of its roster")
        subject = f"run {self.run_id!r}" if self.run_id else "an input"
        return f"{subject} {' and '.join(predicates)}" if predicates else None

    def list_predicates(self, includes_late_records: bool) -> list[str]:
        """Return the causes that no worker count measures, as predicates of the run."""
        conditions = {
            f"may lack records from the lost disks of {', '.join(self.lost_disks)}": (
                self.lost_disks
            ),
            f"is marked as partial ({self.partial_label})": self.partial_label,
            "may be marked as partial, because its labels are unavailable": (
                self.partial_label is None
            ),
            "omits late records, which `forkline runs amend --add-late` adds": (
                self.has_late_records and includes_late_records
            ),
        }
        return [predicate for predicate, applies in conditions.items() if applies]


def count_missing_workers(result: Result) -> int:
    """Return how many expected workers have no record. A worker outside a roster replaces none."""
    if not (result.is_incomplete and result.expected_workers):
        return 0
    if result.missing_worker_count is not None:
        return result.missing_worker_count
    return max(0, result.expected_workers - result.worker_count)


def check_complete(descriptions: Sequence[str], allow_incomplete: bool) -> None:
    """Raise `RunIncompleteError` for `descriptions` of missing data, unless `allow_incomplete`."""
    if descriptions and not allow_incomplete:
        others = f" (and {len(descriptions) - 1:,} more gaps)" if len(descriptions) > 1 else ""
        raise RunIncompleteError(
            f"{descriptions[0]}{others}. What is missing may bias the score; "
            "pass --allow-incomplete to use the rest"
        )
