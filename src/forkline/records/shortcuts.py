"""What `ingest` asks of the kernels. Each function can decline, but reports no error."""

from forkline.records.export import render_ordinary_records
from forkline.records.intrinsics import view_bytes
from forkline.records.json_parser import RecordParser, parse_ordinary_records
from forkline.records.plain_json import encode_plain_json
from forkline.records.structure import is_record_buffer

__all__ = ["RecordParser", "encode_ordinary_fields", "is_ordinary_record", "parse_ordinary_records"]


def encode_ordinary_fields(fields: object) -> bytes | None:
    """Return what `canonical.encode_fields` returns, or None."""
    records, _ = parse_ordinary_records(encode_plain_json(fields) or b"", 0, is_in_array=False)
    return records[0] if records else None


def is_ordinary_record(stored: bytes) -> bool:
    """Return whether `stored` certainly passes `verification.verify_record`."""
    data = view_bytes(stored)
    lines = render_ordinary_records(data, 0)[0] if is_record_buffer(data) else b""
    return parse_ordinary_records(lines, 0, is_in_array=False)[0] == [stored]
