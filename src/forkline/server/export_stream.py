"""The body of an export: its marks, its chunks and its size."""

import contextlib
from collections.abc import AsyncGenerator

from forkline.errors import UnavailableError
from forkline.records.export_delimiters import ExportDelimiters
from forkline.records.export_mark import add_export_marks

_CHUNK_BYTES = 2**20
_RECORD_END = b"}\n"


async def measure_export(chunks: AsyncGenerator[bytes, None]) -> int:
    """Return the total size of `chunks`."""
    async with contextlib.aclosing(chunks):
        return sum([len(chunk) async for chunk in chunks])


async def iterate_export_chunks(
    pages: AsyncGenerator[bytes, None], marks: dict[str, str], expected_size: int | None
) -> AsyncGenerator[bytes, None]:
    """Yield chunks of which only the last ends a record.

    An export that stops between two chunks is therefore invalid JSON, even if a proxy or a script
    discards the transfer's error.
    """
    size, withheld, delimiters = 0, b"", ExportDelimiters()
    size_error = UnavailableError(f"the export differs from its declared size of {expected_size}")
    async with contextlib.aclosing(pages):
        async for page in pages:
            parts = _split_page(page, marks)
            del page  # it can have 16 MiB, and a slow client needs only the marked copy
            while parts:
                lines = add_export_marks(parts.pop(0), marks)
                lines = delimiters.add_start(lines) if marks else lines  # none in a raw export
                size += len(lines)
                if expected_size is not None and size > expected_size:
                    raise size_error
                for start in range(0, len(lines), _CHUNK_BYTES):
                    chunk = withheld + lines[start : start + _CHUNK_BYTES]
                    end = len(chunk[: -len(_RECORD_END)].rstrip(_RECORD_END))
                    chunk, withheld = chunk[:end], chunk[end:]
                    yield chunk
    last_chunk = withheld[: -len(_RECORD_END)] + delimiters.add_end(withheld[-len(_RECORD_END) :])
    if expected_size not in (None, size + len(last_chunk) - len(withheld)):
        raise size_error
    yield last_chunk


def _split_page(page: bytes, marks: dict[str, str]) -> list[bytes]:
    """Return the lines in parts to which `marks` add about _CHUNK_BYTES at most."""
    line_count = 1 + _CHUNK_BYTES // (1 + sum(map(len, [*marks, *marks.values()])))
    if page.count(b"\n") <= line_count:
        return [page]
    lines = page.splitlines(keepends=True)
    return [b"".join(lines[i : i + line_count]) for i in range(0, len(lines), line_count)]
