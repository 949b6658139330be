"""Rendering of stored records as NDJSON that can be submitted again."""

from collections.abc import Iterator

import msgspec

from forkline.compiled.intrinsics import Bytes, view_bytes
from forkline.errors import CorruptDataError
from forkline.records import canonical
from forkline.records.encoding import Buffer, split_records
from forkline.records.kernels.record_renderer import insert_floats, render_records
from forkline.records.kernels.structure import is_record_buffer
from forkline.records.kernels.workspace import thread_memory


def render_ordinary_records(buffer: Bytes, start: int) -> tuple[bytes, int]:
    """Return the lines of the next records that the kernel accepts, and the end of the last.

    `buffer` must pass `is_record_buffer`.
    """
    memory = thread_memory
    end, size, float_count = render_records(buffer, start, memory.workspace, memory.output)
    if end == start:
        return b"", end
    floats_json = msgspec.json.encode(memory.floats[:float_count].tolist())
    text_end = insert_floats(floats_json, size, memory.workspace, memory.output)
    return bytes(memory.output_view[size:text_end]), end


def render_ndjson(buffer: Buffer) -> bytes:
    """Return one line of JSON for each stored record of a record buffer.

    Raises:
        CorruptDataError: A record is structurally invalid.
    """
    return b"".join(iterate_ndjson(buffer))


def iterate_ndjson(buffer: Buffer) -> Iterator[bytes]:
    """Yield the lines of `render_ndjson` in parts, of at most 1 MiB and one further line."""
    data, offset = view_bytes(buffer), 0
    if not is_record_buffer(data):
        raise CorruptDataError("a record buffer holds a malformed stored record")
    while offset < len(data):
        lines, offset = render_ordinary_records(data, offset)
        if not lines:
            stored = next(split_records(data.data[offset:]))
            lines = msgspec.json.encode(canonical.decode_fields(stored)) + b"\n"
            offset += len(stored)
        yield canonical.escape_line_breaks(lines)
