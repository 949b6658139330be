"""`forkline runs amend`: a sealed run's records in a new run, with additions and exclusions."""

import functools
import hashlib
import itertools
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from forkline.cli.options import (
    AllowIncompleteFlag,
    ConnectionOptions,
    JsonFlag,
    Labels,
    RunId,
    parse_assignments,
)
from forkline.cli.views.output import print_result
from forkline.cli.views.text import format_count, print_diagnostic
from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from forkline.schema import (
    AMENDED_LABEL,
    CHANGES_LABEL,
    GAP_LABEL,
    LATE_COUNT_LABELS,
    MAX_LABEL_COUNT,
    MAX_LABEL_LENGTH,
    ORIGINAL_LABEL,
)

if TYPE_CHECKING:
    from forkline.client import Client
    from forkline.results import Result
    from forkline.schema import Roster

MAX_NAMED_WORKERS = 10


class _WorkerField(msgspec.Struct):
    worker_id: str
    metadata: dict[str, object] = {}


_WORKER_DECODER = msgspec.json.Decoder(_WorkerField)


class Amendment:
    """The records of a sealed run, plus its late ones if `add_late`, minus `excluded_workers`."""

    def __init__(
        self, client: "Client", run_id: str, add_late: bool, excluded_workers: frozenset[str]
    ) -> None:
        from forkline.cli.sources.run_source import get_sealed_run

        self._client, self._add_late = client, add_late
        self._source = get_sealed_run(client, run_id)
        self._excluded_workers = excluded_workers
        # Counted before they are read, so that the count has no record that the copy has not seen.
        self._late_count = client.count_late_records(run_id) if self._source.has_late_records else 0
        # Read once, because more may arrive while the sealed records are copied.
        self._late_lines = list(self._download_lines(late=True)) if add_late else []
        if add_late and not self._late_lines:
            print_diagnostic(f"run {run_id} has no late records")

    def apply(self, new_run_id: str, labels: dict[str, str], allow_incomplete: bool) -> "Result":
        """Create, fill and seal the new run, and return its result."""
        from forkline.client.batches import join_lines
        from forkline.client.exchange import build_run_path
        from forkline.gates.exports import get_run_arguments
        from forkline.records.set_digest import compute_record_set_digest

        build_run_path(new_run_id)
        source, client = self._source, self._client
        if self._excluded_workers:
            self._check_exclusions()
        expected_count = source.expected_workers
        expected_workers = expected_count and max(1, expected_count - self._count_excluded_jobs())
        roster = self._build_roster() if source.roster_digest else None
        inherited = {k: v for k, v in source.labels.items() if k not in LATE_COUNT_LABELS.values()}
        labels, count_labels = (
            inherited | labels | self._build_provenance(),
            self._build_late_count_labels(),
        )
        if (label_count := len(labels | count_labels)) > MAX_LABEL_COUNT:
            raise InvalidRequestError(
                f"the amendment would have {label_count} labels, and the limit is "
                f"{MAX_LABEL_COUNT}; remove some with `forkline runs label {source.run_id} "
                "--remove NAME`",
                field="labels",
            )
        client.create_run(
            new_run_id,
            **get_run_arguments(source),
            require_scores=source.require_scores,
            expected_workers=None if roster else expected_workers,
            roster=roster,
            labels=labels,
        )
        kept_lines = (line for line in self._iterate_lines() if not self._is_excluded(line))
        digest = compute_record_set_digest(
            client.submit_batches(new_run_id, join_lines(kept_lines))
        )
        # Not a label of the creation, because a resumed amendment may find more late records.
        client.edit_labels(new_run_id, count_labels)
        try:
            result = client.seal(new_run_id, allow_incomplete=allow_incomplete)
        except RunIncompleteError as error:
            raise RunIncompleteError(
                f"{error}; repeat with --allow-incomplete to seal it"
            ) from None
        if result.record_set_digest != digest:
            raise ConflictError(
                f"run {new_run_id!r} holds records that are not from this amendment"
            )
        return result

    def _count_excluded_jobs(self) -> int:
        """Count the excluded workers, as far as they count toward `expected_workers`.

        A declared retry or a possible rerun of another worker's job fills no slot of its own.
        """
        excluded = self._excluded_workers
        if self._source.roster_digest or not excluded:
            return len(excluded)
        survey = self._client.get_survey(self._source.run_id)  # of the sealed records
        if not (self._late_lines or survey.retry_worker_count or survey.has_imports):
            return len(excluded)
        from forkline.pooling.comparison import survey_reduction
        from forkline.pooling.pool import LocalReduction
        from forkline.records.record_files import parse_record_chunks

        def count_repeated_jobs(lines: Iterator[bytes]) -> int:
            item = survey_reduction(LocalReduction(parse_record_chunks(x + b"\n" for x in lines)))
            return item.summary.retry_worker_count + len(item.get_imports().possible_reruns)

        kept_lines = itertools.filterfalse(self._is_excluded, self._iterate_lines())
        removed_count = count_repeated_jobs(self._iterate_lines()) - count_repeated_jobs(kept_lines)
        return max(0, len(excluded) - max(0, removed_count))

    def _build_roster(self) -> "Roster | None":
        """Return the source's roster without the excluded workers, unless nothing remains."""
        roster, excluded = self._client.export_roster(self._source.run_id), self._excluded_workers
        worker_ids = [name for name in roster.worker_ids if name not in excluded]
        entries = [entry for entry in roster.entries if entry.worker_id not in excluded]
        roster = msgspec.structs.replace(roster, worker_ids=worker_ids, entries=entries)
        return roster if worker_ids or entries else None

    def _check_exclusions(self) -> None:
        """Refuse a misspelled worker before the new run ID is used up."""
        unseen, has_kept_record = set(self._excluded_workers), False
        for line in self._iterate_lines():
            worker_id = _WORKER_DECODER.decode(line).worker_id
            unseen.discard(worker_id)
            has_kept_record |= worker_id not in self._excluded_workers
            if has_kept_record and not unseen:
                return
        if unknown := sorted(unseen):
            raise InvalidRequestError(
                f"run {self._source.run_id!r} has no records of "
                f"{format_count(len(unknown), 'excluded worker')}: "
                f"{', '.join(map(repr, unknown[:MAX_NAMED_WORKERS]))}"
            )
        raise InvalidRequestError(f"every worker of run {self._source.run_id!r} is excluded")

    def _build_provenance(self) -> dict[str, str]:
        """Return labels that make `create_run` refuse a run from any different amendment."""
        changes = msgspec.json.encode([bool(self._late_lines), sorted(self._excluded_workers)])
        summary = ["late records added"] if self._late_lines else []
        summary.append(f"{format_count(len(self._excluded_workers), 'worker')} excluded")
        # Gates must refuse the copy for each gap that it has and that its records do not count.
        source, gaps = self._source, self._list_marked_gaps()
        if source.lost_disks:
            gaps.append("copied from a run with lost disks")
        omits_late_records = source.has_late_records and not self._add_late
        if omits_late_records and not all(map(self._is_excluded, self._download_lines(late=True))):
            gaps.append("copied from a run without its late records")
        gap = {GAP_LABEL: gaps[0][:MAX_LABEL_LENGTH]} if gaps else {}
        original_id = source.labels.get(ORIGINAL_LABEL) or source.labels.get(AMENDED_LABEL)
        labels = gap | ({ORIGINAL_LABEL: original_id} if original_id else {})
        return labels | {
            AMENDED_LABEL: source.run_id,
            CHANGES_LABEL: f"{', '.join(summary)} ({hashlib.sha256(changes).hexdigest()[:12]})",
        }

    def _build_late_count_labels(self) -> dict[str, str]:
        """Return the counts by which an analysis detects late records that arrive afterwards."""
        labels, source_labels = {}, self._source.labels
        name = ORIGINAL_LABEL if source_labels.get(ORIGINAL_LABEL) else AMENDED_LABEL
        if original_count := source_labels.get(LATE_COUNT_LABELS[name]):
            labels[LATE_COUNT_LABELS[ORIGINAL_LABEL]] = original_count
        return labels | {LATE_COUNT_LABELS[AMENDED_LABEL]: str(self._late_count)}

    def _list_marked_gaps(self) -> list[str]:
        """Return the gaps of partial logs that arrived after the seal, and so labeled no run."""
        from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD

        marks = (_WORKER_DECODER.decode(line).metadata for line in self._late_lines)
        return sorted({str(gap) for item in marks if (gap := item.get(INCOMPLETE_EXPORT_FIELD))})

    def _iterate_lines(self) -> Iterator[bytes]:
        from forkline.records.export_mark import ID_EXPORT_FIELD, add_export_marks

        for line in self._download_lines(late=False):
            # An exclusion is deliberate, and must not look like a cut in a whole export.
            if (
                self._excluded_workers
                and ID_EXPORT_FIELD.encode() in line
                and self._has_whole_exports
            ):
                yield add_export_marks(line + b"\n", {ID_EXPORT_FIELD: ""}).removesuffix(b"\n")
            else:
                yield line
        yield from self._late_lines

    @functools.cached_property
    def _has_whole_exports(self) -> bool:
        """Whether the source has all records of each export from which it was filled."""
        from forkline.records.export_mark import ID_EXPORT_FIELD

        sentences = self._client.get_survey(self._source.run_id).marked_gaps
        return not any(ID_EXPORT_FIELD in sentence for sentence in sentences)

    def _download_lines(self, *, late: bool) -> Iterator[bytes]:
        from forkline.cli.sources.run_source import download_ndjson

        for lines in download_ndjson(self._client, self._source, late=late):
            yield from (line.removesuffix(b"\n") for line in lines)

    def _is_excluded(self, line: bytes) -> bool:
        excluded = self._excluded_workers
        return bool(excluded) and _WORKER_DECODER.decode(line).worker_id in excluded


def amend_run(
    run_id: RunId,
    new_run_id: Annotated[str, typer.Argument(metavar="NEW_RUN", help="The run to create.")],
    connection: ConnectionOptions,
    add_late: Annotated[bool, typer.Option("--add-late", help="Add RUN's late records.")] = False,
    excluded_workers: Annotated[
        list[str] | None,
        typer.Option("--exclude-worker", metavar="WORKER", help="Leave it out. Repeatable."),
    ] = None,
    exclusion_file: Annotated[
        Path | None,
        typer.Option("--exclude-workers-file", dir_okay=False, help="One worker ID a line."),
    ] = None,
    labels: Labels = None,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Seal a copy of a sealed run with its late records or without some workers.

    RUN itself never changes. Repeating an interrupted command resumes it.
    """
    worker_ids = [*(excluded_workers or ()), *_read_worker_ids(exclusion_file)]
    # Records store worker IDs in this normal form.
    excluded = frozenset(unicodedata.normalize("NFC", worker_id) for worker_id in worker_ids)
    if not (add_late or excluded):
        raise InvalidRequestError("nothing to amend: pass --add-late or a worker to exclude")
    if new_run_id == run_id:
        raise InvalidRequestError(f"NEW_RUN must differ from RUN, got {run_id!r} for both")
    with connection.open_client() as client:
        amendment = Amendment(client, run_id, add_late, excluded)
        print_result(
            amendment.apply(new_run_id, parse_assignments("--label", labels), allow_incomplete),
            as_json,
        )


def _read_worker_ids(path: Path | None) -> list[str]:
    try:
        text = path.read_text(encoding="utf-8-sig") if path else ""
    except UnicodeDecodeError as error:
        raise InvalidRequestError(f"{path} is not UTF-8 text: {error}") from None
    return [line.strip() for line in text.split("\n") if line.strip()]
