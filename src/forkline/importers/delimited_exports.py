"""Finds the exports of release 0.4.0 that were cut between two lines.

That release marked the first and the last record of an export with tabs, and the first and the last
row of a table with quotes. Later releases state the size in every record.
"""

import re
from collections.abc import Iterator
from dataclasses import replace

from forkline.importers.tables.cells import Table
from forkline.records.encoding import decode_record, encode_record
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD
from forkline.records.record_files import parse_record_chunks

_GAP = "an export of release 0.4.0 lacks its end, so it was truncated or filtered"
_RECORD_START, _RECORD_END = b',\t  \t"estimate":', b"\t   \t}"
_HEADER = re.compile(rb"worker_id([,\t])lineage\1execution\1test_id\1metric\1repeat\1score")
# Two cells and a number. The numbers are `execution`, which the first row quotes, and `repeat`.
_CELLS = rb'(?:(?:(?:"[^"]*")+|[^"\n%b]*)%b){2}("?)\d+"?%b'


def parse_records(head: bytes, chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Return the stored records in `chunks`, which start with `head`. The last may mark a gap."""
    return _mark_last_record(chunks) if _RECORD_START in head else parse_record_chunks(chunks)


def _mark_last_record(chunks: Iterator[bytes]) -> Iterator[bytes]:
    open_count = 0

    def count_delimiters() -> Iterator[bytes]:
        nonlocal open_count
        tail = b""
        for chunk in chunks:
            text = tail + chunk
            for delimiter, sign in (_RECORD_START, 1), (_RECORD_END, -1):
                open_count += sign * (text.count(delimiter) - tail.count(delimiter))
            tail = text[-len(_RECORD_START) :]
            yield chunk

    last = None
    for stored in parse_record_chunks(count_delimiters()):
        yield from [last] if last else ()
        last = stored
    if last and open_count > 0:
        fields = decode_record(last).to_dict()
        metadata = (fields.get("metadata") or {}) | {INCOMPLETE_EXPORT_FIELD: _GAP}
        last = encode_record(fields | {"metadata": metadata})
    yield from [last] if last else ()


def count_open_tables(text: bytes) -> int:
    """Return the number of table exports that start in `text`, less those that end in it."""
    if not (header := _HEADER.match(text)):
        return 0
    pattern = re.compile(b"\n" + 2 * (_CELLS % ((header[1],) * 3)) + rb"(?=[^\n]*\n)")
    return sum(len(row[1]) - len(row[2]) for row in pattern.finditer(text))


def starts_table(head: bytes) -> bool:
    """Return whether `head` has the header of an export, and a first row with its delimiter."""
    return count_open_tables(b"\n".join(head.split(b"\n", 2)[:2]) + b"\n") > 0


def mark_table(table: Table) -> Table:
    """Return `table` with the mark of an incomplete export."""
    from forkline.importers.tables.coded_columns import Column  # loads NumPy

    columns = dict(zip(table.header, table.columns, strict=True))
    columns[INCOMPLETE_EXPORT_FIELD] = Column.from_constant(_GAP, len(table))
    return replace(table, header=list(columns), columns=list(columns.values()))
