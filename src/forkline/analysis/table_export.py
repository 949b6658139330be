"""The scores of exported records as a table, with one row for each score."""

import contextlib
import functools
import hashlib
import io
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, repeat, starmap
from operator import itemgetter
from typing import IO, Any, BinaryIO, TypeAlias

import msgspec

from forkline.analysis.analysis_schema import RUNS_COLUMN
from forkline.analysis.score_rows import ScoredFields, decode_scored_fields, list_row_columns
from forkline.analysis.table_files import RowBlock, ScoreTable, write_table
from forkline.errors import ConflictError, InvalidRequestError
from forkline.gates.completeness import Completeness
from forkline.importers.checks.definition_checks import check_pooled_scores
from forkline.importers.checks.score_definition import ImportedRecords, read_import_description
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.tables.cells import normalize_column_name
from forkline.importers.tables.columns import (
    DETAILS_COLUMN,
    EXPORT_COLUMNS,
    METADATA_COLUMN,
    RUN_ID_COLUMN,
    ExportDetails,
    has_conventional_role,
)
from forkline.records.export_ids import ExportCounter, format_export_id
from forkline.records.export_mark import (
    EXPORT_FIELDS,
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
    can_cancel_gap,
    list_marked_gaps,
)
from forkline.records.gate_metadata import IMPORT_FIELD
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.schema import MethodOptions, RunInfo

LineReader: TypeAlias = Callable[[], Iterable[bytes]]  # Each call starts at the first record.

_DECLARATION_COLUMNS = ("trial", "retry")  # only if some record declares either


def _format_lineage(lineage: list[str]) -> str | None:
    if any("/" in name or name.startswith("[") or name != name.strip() for name in lineage):
        return msgspec.json.encode(lineage).decode()
    return "/".join(lineage) or None


def _list_other_evidence(record: ScoredFields) -> dict[str, list[str]] | list[str]:
    if isinstance(record.evidence, list):
        return [item for item in record.evidence if item not in record.scores]
    return {kind: ids for kind, ids in record.evidence.items() if kind != "test_case"}


def _iterate_blocks(
    lines: Iterable[bytes],
    has_declarations: bool,
    has_metadata: bool,
    tag_names: list[str],
    declared_tags: dict[str, str] | None,
) -> Iterator[RowBlock]:
    """Yield the table rows of the records in `lines`.

    Unless `declared_tags` is None, the last column is `DETAILS_COLUMN`.
    """
    execution_counts: Counter[str] = Counter()
    for record in map(decode_scored_fields, lines):
        worker = (
            record.worker_id,
            _format_lineage(record.lineage),
            execution_counts[record.worker_id],
        )
        execution_counts[record.worker_id] += 1
        if not record.scores:
            continue
        shared_cells: list[object] = [record.trial, record.retry] if has_declarations else []
        if has_metadata:
            own_names = *EXPORT_FIELDS, IMPORT_FIELD
            metadata = {key: x for key, x in record.metadata.items() if key not in own_names}
            shared_cells.append(msgspec.json.encode(metadata).decode())
        test_ids, metrics, repeats, scores = list_row_columns(record)
        scores = [None if score is None else float(score) for score in scores]
        tags: list[Any] = list(map(record.tags.get, test_ids, repeat({}))) if tag_names else []
        columns = [*worker, test_ids, metrics, repeats, scores, *shared_cells]
        columns += (list(map(dict.get, tags, repeat(name))) for name in tag_names)
        if declared_tags is not None:
            description = read_import_description(record.metadata, record.scores)
            fields = ExportDetails(_list_other_evidence(record), declared_tags, description)
            columns.append([msgspec.json.encode(fields).decode(), *repeat(None, len(scores) - 1)])
        yield RowBlock(len(scores), columns)


class _ExportSummary:
    """What the header of a table depends on, from one pass over the records."""

    def __init__(self, lines: Iterable[bytes]) -> None:
        self.tag_values: dict[str, dict[str, str]] = defaultdict(dict)  # by name and test
        self.conflicting_tags: set[str] = set()
        self._last_tags: dict[str, dict[str, str]] = {}  # by test
        self.counts: Counter[bool] = Counter()  # of the records with and without scores
        self.marks: dict[str, str] = {}
        self.has_declarations = self.has_other_evidence = self._has_altered_text = False
        self.imports = ImportedRecords("the run")
        self._late_run_ids: set[str | None] = set()  # None: of a record that is not late
        self._exports, self._row_count = ExportCounter(), 0
        self._hash = hashlib.sha256()  # of the lines, whose order decides each `execution`
        marked_gaps = list_marked_gaps(map(self._add_record, lines))
        self.gaps = self._exports.describe_partial_exports() + marked_gaps
        if len(self._late_run_ids) == 1 and (run_id := self._late_run_ids.pop()):
            self.marks[LATE_EXPORT_FIELD] = run_id
        # It is the last column, so that a row which is cut at any byte does not count.
        self.marks[ID_EXPORT_FIELD] = format_export_id(self._row_count, self._hash.hexdigest())

    def _add_record(self, line: bytes) -> dict[str, str]:
        """Return the export marks of the record in `line`."""
        record = decode_scored_fields(line)
        self._hash.update(line)
        if record.scores:
            self._row_count += len(list_row_columns(record)[0])
        metadata, texts = record.metadata, [record.worker_id, *record.scores]
        texts += filter(None, [record.trial])
        self.has_declarations |= bool(record.trial or record.retry)
        for test_id, tags in record.tags.items():
            if self._last_tags.get(test_id) == tags:
                continue
            self._last_tags[test_id] = tags
            for name, value in tags.items():
                texts += name, value
                if self.tag_values[name].setdefault(test_id, value) != value:
                    self.conflicting_tags.add(name)
        self.counts[bool(record.scores)] += 1
        marks = {name: str(mark) for name in EXPORT_FIELDS if (mark := metadata.get(name))}
        self._exports.add_item(marks.get(ID_EXPORT_FIELD, ""), self.counts.total())
        self._late_run_ids.add(marks.get(LATE_EXPORT_FIELD))
        self.marks |= {
            x: marks[x] for x in (OPTIONS_EXPORT_FIELD, WORKERS_EXPORT_FIELD) if x in marks
        }
        self.has_other_evidence |= bool(record.scores and _list_other_evidence(record))
        self._has_altered_text |= not all(texts) or list(map(str.strip, texts)) != texts
        self.imports.add_record(
            record.worker_id, record.scores, metadata, record.trial, record.retry
        )
        return marks

    def _get_cluster_by(self) -> str | None:
        """Return the `cluster_by` of the exported run."""
        text = self.marks.get(OPTIONS_EXPORT_FIELD, "{}")
        try:
            return msgspec.json.decode(text, type=MethodOptions).cluster_by
        except msgspec.DecodeError:  # A record's metadata can have any text under that name.
            return None

    def list_omissions(self) -> list[str]:
        """Return a sentence for each thing that a gate would see in the run, and not in a table."""
        imports = self.imports.build_summary()
        omissions = imports.list_gaps(self.imports.name)
        if problem := imports.describe_lost_tags(self._get_cluster_by()):
            omissions.append(problem)
        if count := self.counts[False]:
            omissions.append(f"{count:,} records have no scores, and have no row in the table")
        if self._has_altered_text:
            omissions.append(
                "an ID or tag is empty or has outer spaces, which a table does not keep"
            )
        try:
            check_pooled_scores(self.imports.list_scores(DEFAULT_METRIC), ImportOptions())
        except (ConflictError, InvalidRequestError) as error:
            omissions.append(f"the table does not say what its scores mean: {error}")
        return omissions


def _build_run_table(
    read_lines: LineReader, on_notice: Callable[[str], None], is_among_runs: bool = False
) -> ScoreTable | None:
    """Return None if no record has scores. With `is_among_runs`, `METADATA_COLUMN` is added."""
    summary = _ExportSummary(read_lines())
    marks, tag_names = summary.marks, sorted(summary.tag_values)
    if not summary.counts[True]:
        return None
    for omission in (omissions := summary.list_omissions()):
        on_notice(omission)
    if gaps := summary.gaps + omissions:
        # Late records or a roster can cancel a gap, which therefore must not stand for others.
        gap = f"{gaps[1]}; {gaps[0]}" if len(gaps) > 1 and can_cancel_gap(gaps[0]) else gaps[0]
        marks = {INCOMPLETE_EXPORT_FIELD: gap} | marks
    header, declared_tags = list(EXPORT_COLUMNS), {}
    header += _DECLARATION_COLUMNS * summary.has_declarations
    header += [METADATA_COLUMN] * is_among_runs
    for name in tag_names:
        column, used_names = name, (*header, *_DECLARATION_COLUMNS, *EXPORT_FIELDS, DETAILS_COLUMN)
        used_names += (RUN_ID_COLUMN,) * is_among_runs
        while column in used_names or (column != name and column in tag_names):
            column = f"tag_{column}"
        header.append(column)
        if column != name or name in summary.conflicting_tags or has_conventional_role(name):
            declared_tags[column] = name
    has_details = bool(declared_tags or summary.imports) or summary.has_other_evidence
    header += [DETAILS_COLUMN] * has_details
    blocks = _iterate_blocks(
        read_lines(),
        summary.has_declarations,
        is_among_runs,
        tag_names,
        declared_tags if has_details else None,
    )
    blocks = (RowBlock(count, [*columns, *marks.values()]) for count, columns in blocks)
    return ScoreTable([*header, *marks], blocks)


def write_score_table(
    export: BinaryIO, stream: BinaryIO, file_name: str, on_notice: Callable[[str], None]
) -> None:
    """Write the scores in the JSON Lines file `export` in the format that `file_name` implies."""

    def read_lines() -> BinaryIO:
        export.seek(0)
        return export

    if not (table := _build_run_table(read_lines, on_notice)):
        raise InvalidRequestError("no record has scores, so export the run to a .jsonl file")
    write_table(table, stream, file_name)


def join_run_tables(
    exports: Sequence[tuple[RunInfo, LineReader]], on_notice: Callable[[str], None]
) -> ScoreTable:
    """Return the rows of each run's own table, with its ID, its labels and the records' metadata.

    Raises:
        InvalidRequestError: No run has scores.
    """
    tables = []
    for run, read_lines in exports:
        notices: list[str] = []
        if table := _build_run_table(read_lines, notices.append, is_among_runs=True):
            tables.append((run, table))
        if gap := Completeness.from_run(run).describe_run(includes_late_records=True):
            on_notice(f"{gap}, so its rows are marked as incomplete")
        for notice in notices if table else ["no record has scores, so it has no row"]:
            on_notice(f"run {run.run_id}: {notice}")
    if not tables:
        raise InvalidRequestError("no run has scores, so export each to a .jsonl file")
    # The marks stay last, so that a row which is cut at any byte does not count.
    last_names = [DETAILS_COLUMN, *sorted(EXPORT_FIELDS, key=ID_EXPORT_FIELD.__eq__)]
    names = list(dict.fromkeys(name for _, table in tables for name in table.header))
    names.sort(key=lambda name: last_names.index(name) if name in last_names else -1)
    labels = sorted({name for run, _ in tables for name in run.labels})
    header = [RUN_ID_COLUMN]
    for column in labels:
        # DuckDB and the importer ignore the case of a column's name.
        used_names = {*map(normalize_column_name, [*header, *names, *last_names]), "trial", "retry"}
        used_names.add(RUNS_COLUMN)
        while normalize_column_name(column) in used_names:
            column = f"label_{column}"
        header.append(column)
    # The importer ignores the columns before `worker_id` when it reads one run.
    header.append(RUNS_COLUMN)
    run_ids = sorted({run.run_id for run, _ in exports})
    runs_id = format_export_id(len(run_ids), hashlib.sha256(repr(run_ids).encode()).hexdigest())

    def iterate_blocks(run: RunInfo, table: ScoreTable) -> Iterator[RowBlock]:
        start = run.run_id, *map(run.labels.get, labels), runs_id
        indexes = (table.header.index(name) if name in table.header else -1 for name in names)
        select_cells = itemgetter(*indexes)
        return (RowBlock(count, start + select_cells((*x, None))) for count, x in table.blocks)

    return ScoreTable(header + names, chain.from_iterable(starmap(iterate_blocks, tables)))


class ExportSpool:
    """Holds the JSON Lines exports of many runs in one temporary file, to read each twice."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.exports: list[tuple[RunInfo, LineReader]] = []

    @contextlib.contextmanager
    def add_run(self, run: RunInfo) -> Iterator[Callable[[bytes], object]]:
        """Yield a function that appends lines to the export of `run`. An error discards them."""
        start = self._file.seek(0, io.SEEK_END)
        yield self._file.write
        self.exports.append((run, functools.partial(self._read_lines, start, self._file.tell())))

    def _read_lines(self, start: int, end: int) -> Iterator[bytes]:
        self._file.seek(start)
        while start < end:
            start += len(line := self._file.readline())
            yield line
