"""What `ingest` asks of the kernels. Each function can decline, but reports no error."""

from itertools import takewhile
from operator import eq

from forkline.compiled.intrinsics import view_bytes
from forkline.records.export import render_ordinary_records
from forkline.records.json_parser import RecordParser, parse_ordinary_records
from forkline.records.kernels.structure import is_record_buffer
from forkline.records.plain_json import encode_plain_json

__all__ = [
    "RecordParser",
    "count_ordinary_records",
    "encode_ordinary_fields",
    "parse_ordinary_records",
]


def encode_ordinary_fields(fields: object) -> bytes | None:
    """Return what `canonical.encode_fields` returns, or None."""
    records, _ = parse_ordinary_records(encode_plain_json(fields) or b"", 0, is_in_array=False)
    return records[0] if records else None


def count_ordinary_records(records: list[bytes]) -> int:
    """Return how many of the first `records` certainly pass `verification.verify_record`."""
    data = view_bytes(b"".join(records))
    lines = render_ordinary_records(data, 0)[0] if is_record_buffer(data) else b""
    converted, _ = parse_ordinary_records(lines, 0, is_in_array=False)
    return len(list(takewhile(bool, map(eq, converted, records))))
