"""White space that delimits an export, so that a file which was cut between lines shows it.

JSON ignores it, so each line remains the same record. No JSON string holds a raw tab.
"""

import hashlib
import itertools
from collections.abc import Iterable, Iterator

_START, _END = b",\t  \t", b"\t   \t}"
_SECOND_KEY = b'"estimate":'
_MAX_DIGEST_COUNT = 4096  # far more than a run stores


def count_delimiters(body: bytes) -> tuple[int, int]:
    """Return the numbers of exports that start in `body`, and that end in it."""
    return (body.count(_START + _SECOND_KEY), body.count(_END)) if b"\t" in body else (0, 0)


def hash_delimiters(body: bytes) -> tuple[tuple[str, ...], ...]:
    """Return a digest of the line of each start, and of each end. A retry has the same ones."""
    return tuple(
        tuple(itertools.islice(_iterate_digests(body, delimiter), _MAX_DIGEST_COUNT))
        for delimiter in (_START + _SECOND_KEY, _END)
    )


def _iterate_digests(body: bytes, delimiter: bytes) -> Iterator[str]:
    end = 0
    while (offset := body.find(delimiter, end)) >= 0:
        start, end = body.rfind(b"\n", 0, offset) + 1, body.find(b"\n", offset) + 1 or len(body)
        digest = hashlib.sha256(body[start:end].strip()).hexdigest()[:12]
        for index in range(body.count(delimiter, start, end)):
            yield f"{digest}{index:x}"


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
