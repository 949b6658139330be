"""White space that delimits an export, so that a file which was cut between lines shows it.

JSON ignores it, so each line remains the same record. No JSON string holds a raw tab.
"""

from collections.abc import Iterable, Iterator

_START, _END = b",\t  \t", b"\t   \t}"
_SECOND_KEY = b'"estimate":'


class ExportDelimiters:
    """Adds the delimiters to the first and the last record of one export."""

    def __init__(self) -> None:
        self._has_start = False

    def add_start(self, ndjson: bytes) -> bytes:
        """Return the next lines of the export, with the start delimiter if they are its first."""
        if self._has_start:
            return ndjson
        delimited = ndjson.replace(b"," + _SECOND_KEY, _START + _SECOND_KEY, 1)
        self._has_start = len(delimited) > len(ndjson)
        return delimited

    def add_end(self, record_end: bytes) -> bytes:
        """Return the last closing brace and newline of the export, with the end delimiter."""
        return record_end.replace(b"}", _END) if self._has_start else record_end


class DelimiterCounter:
    """Counts the exports that start in a file, less those that end in it."""

    def __init__(self) -> None:
        self.open_export_count = 0

    def scan_chunks(self, chunks: Iterable[bytes]) -> Iterator[bytes]:
        """Yield `chunks` unchanged."""
        tail = b""
        for chunk in chunks:
            text = tail + chunk
            if b"\t" in text:
                for delimiter, sign in (_START + _SECOND_KEY, 1), (_END, -1):
                    count = text.count(delimiter) - tail.count(delimiter)
                    self.open_export_count += sign * count
            tail = text[-len(_START + _SECOND_KEY) :]
            yield chunk
