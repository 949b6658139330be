"""The scores of exported records as a table, with one row for each score."""

import csv
import gzip
import hashlib
import io
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, BinaryIO

import msgspec

from forkline.errors import ConflictError, InvalidRequestError
from forkline.importers.definition_checks import check_pooled_scores
from forkline.importers.import_options import ImportOptions
from forkline.importers.score_definition import ImportedRecords, read_import_description
from forkline.importers.tables.cells import FORMULA_PATTERN
from forkline.importers.tables.columns import EXPORT_COLUMNS, has_conventional_role
from forkline.importers.tables.export_details import DETAILS_COLUMN, ExportDetails
from forkline.records.export_ids import ExportCounter, format_export_id
from forkline.records.export_mark import (
    EXPORT_FIELDS,
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    can_cancel_gap,
    list_marked_gaps,
)
from forkline.records.record_layout import DEFAULT_METRIC

TABLE_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz", ".parquet")
ROWS_PER_BATCH = 2**16
_DECLARATION_COLUMNS = ("trial", "retry")  # only if some record declares either


class _ScoredFields(msgspec.Struct):
    worker_id: str
    lineage: list[str] = []
    trial: str | None = None
    retry: int = 0
    scores: dict[str, Any] = {}
    tags: dict[str, dict[str, str]] = {}
    metadata: dict[str, Any] = {}
    evidence: dict[str, list[str]] | list[str] = {}


_DECODER = msgspec.json.Decoder(_ScoredFields)


def _format_lineage(lineage: list[str]) -> str | None:
    if any("/" in name or name.startswith("[") or name != name.strip() for name in lineage):
        return msgspec.json.encode(lineage).decode()
    return "/".join(lineage) or None


def _list_other_evidence(record: _ScoredFields) -> dict[str, list[str]] | list[str]:
    if isinstance(record.evidence, list):
        return [item for item in record.evidence if item not in record.scores]
    return {kind: ids for kind, ids in record.evidence.items() if kind != "test_case"}


def _iterate_repeats(record: _ScoredFields) -> Iterator[tuple[str, str, list[Any]]]:
    """Yield each test ID and metric of a record that has scores, with the score of each row."""
    # A test that is only evidence has a missing score, in any metric of its record.
    first = next(iter(record.scores.values()))
    missing = {min(first): None} if isinstance(first, dict) else None
    named = record.evidence.get("test_case", []) if isinstance(record.evidence, dict) else []
    unscored = {test_id: missing for test_id in named if test_id not in record.scores}
    for test_id, value in (record.scores | unscored).items():
        for metric, item in (value if isinstance(value, dict) else {DEFAULT_METRIC: value}).items():
            yield test_id, metric, item if isinstance(item, list) else [item]


def _iterate_rows(
    lines: Iterable[bytes],
    has_declarations: bool,
    tag_names: list[str],
    declared_tags: dict[str, str] | None,
) -> Iterator[tuple[object, ...]]:
    """Unless `declared_tags` is None, the last column is `DETAILS_COLUMN`."""
    execution_counts: Counter[str] = Counter()
    for record in map(_DECODER.decode, lines):
        worker = (
            record.worker_id,
            _format_lineage(record.lineage),
            execution_counts[record.worker_id],
        )
        execution_counts[record.worker_id] += 1
        if not record.scores:
            continue
        declaration = (record.trial, record.retry) if has_declarations else ()
        details: list[str | None] = []
        if declared_tags is not None:
            description = read_import_description(record.metadata, record.scores)
            fields = ExportDetails(_list_other_evidence(record), declared_tags, description)
            details = [msgspec.json.encode(fields).decode()]
        for test_id, metric, scores in _iterate_repeats(record):
            tags = list(map(record.tags.get(test_id, {}).get, tag_names))
            for repeat, score in enumerate(scores):
                cell = None if score is None else float(score)
                yield *worker, test_id, metric, repeat, cell, *declaration, *tags, *details
                details = [None] * len(details)


def _guard_formula(cell: object) -> object:
    return f"'{cell}" if isinstance(cell, str) and FORMULA_PATTERN.match(cell) else cell


def _write_text(rows: Iterable[Iterable[object]], stream: Any, delimiter: str) -> None:
    text = io.TextIOWrapper(stream, "utf-8", newline="")
    csv.writer(text, delimiter=delimiter).writerows(map(_guard_formula, row) for row in rows)
    text.detach()


def _write_parquet(header: list[str], rows: Iterator[tuple[object, ...]], stream: BinaryIO) -> None:
    from arro3.core import Array, DataType, Field, RecordBatch, RecordBatchReader, Schema
    from arro3.io import write_parquet

    types = dict.fromkeys(("execution", "repeat", "retry"), DataType.int64())
    types["score"] = DataType.float64()
    schema = Schema([Field(name, types.get(name, DataType.string())) for name in header])
    batches = []
    while batch := list(islice(rows, ROWS_PER_BATCH)):
        columns = zip(zip(*batch, strict=True), schema.types, strict=True)
        arrays = [Array(list(cells), data_type) for cells, data_type in columns]
        batches.append(RecordBatch.from_arrays(arrays, schema=schema))
    write_parquet(RecordBatchReader.from_batches(schema, batches), stream, compression="zstd(3)")


class _ExportSummary:
    """What the header of a table depends on, from one pass over the records."""

    def __init__(self, lines: Iterable[bytes]) -> None:
        self.tag_values: dict[str, dict[str, str]] = defaultdict(dict)  # by name and test
        self.conflicting_tags: set[str] = set()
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
        record = _DECODER.decode(line)
        self._hash.update(line)
        if record.scores:
            self._row_count += sum(len(scores) for _, _, scores in _iterate_repeats(record))
        metadata, texts = record.metadata, [record.worker_id, *record.scores]
        texts += filter(None, [record.trial])
        self.has_declarations |= bool(record.trial or record.retry)
        for test_id, tags in record.tags.items():
            for name, value in tags.items():
                texts += name, value
                if self.tag_values[name].setdefault(test_id, value) != value:
                    self.conflicting_tags.add(name)
        self.counts[bool(record.scores)] += 1
        marks = {name: str(mark) for name in EXPORT_FIELDS if (mark := metadata.get(name))}
        self._exports.add_item(marks.get(ID_EXPORT_FIELD, ""), self.counts.total())
        self._late_run_ids.add(marks.get(LATE_EXPORT_FIELD))
        if OPTIONS_EXPORT_FIELD in marks:
            self.marks[OPTIONS_EXPORT_FIELD] = marks[OPTIONS_EXPORT_FIELD]
        self.has_other_evidence |= bool(record.scores and _list_other_evidence(record))
        self._has_altered_text |= any(not text or text != text.strip() for text in texts)
        self.imports.add_record(
            record.worker_id, record.scores, metadata, record.trial, record.retry
        )
        return marks

    def list_omissions(self) -> list[str]:
        """Return a sentence for each thing that a gate would see in the run, and not in a table."""
        omissions = self.imports.build_summary().list_gaps(self.imports.name)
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


def write_score_table(
    export: BinaryIO, stream: BinaryIO, file_name: str, on_notice: Callable[[str], None]
) -> None:
    """Write the scores in the JSON Lines file `export` in the format that `file_name` implies."""
    export.seek(0)
    summary = _ExportSummary(export)
    marks, tag_names = summary.marks, sorted(summary.tag_values)
    if not summary.counts[True]:
        raise InvalidRequestError("no record has scores, so export the run to a .jsonl file")
    for omission in (omissions := summary.list_omissions()):
        on_notice(omission)
    if gaps := summary.gaps + omissions:
        # Late records or a roster can cancel a gap, which therefore must not stand for others.
        gap = f"{gaps[1]}; {gaps[0]}" if len(gaps) > 1 and can_cancel_gap(gaps[0]) else gaps[0]
        marks = {INCOMPLETE_EXPORT_FIELD: gap} | marks
    header, declared_tags = list(EXPORT_COLUMNS), {}
    header += _DECLARATION_COLUMNS * summary.has_declarations
    for name in tag_names:
        column, used_names = name, (*header, *_DECLARATION_COLUMNS, *EXPORT_FIELDS, DETAILS_COLUMN)
        while column in used_names or (column != name and column in tag_names):
            column = f"tag_{column}"
        header.append(column)
        if column != name or name in summary.conflicting_tags or has_conventional_role(name):
            declared_tags[column] = name
    has_details = bool(declared_tags or summary.imports) or summary.has_other_evidence
    header += [DETAILS_COLUMN] * has_details
    export.seek(0)
    rows = _iterate_rows(
        export, summary.has_declarations, tag_names, declared_tags if has_details else None
    )
    if marks:
        header += marks
        rows = ((*row, *marks.values()) for row in rows)
    file_name = file_name.lower()
    if file_name.endswith(".parquet"):
        _write_parquet(header, rows, stream)
        return
    all_rows = (row for part in ([header], rows) for row in part)
    delimiter = "\t" if file_name.removesuffix(".gz").endswith(".tsv") else ","
    if file_name.endswith(".gz"):
        with gzip.GzipFile("", "wb", compresslevel=3, fileobj=stream, mtime=0) as compressed:
            _write_text(all_rows, compressed, delimiter)
    else:
        _write_text(all_rows, stream, delimiter)
