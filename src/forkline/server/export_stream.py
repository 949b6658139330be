"""The body of an export: its marks and its chunks."""

import contextlib
from collections.abc import AsyncGenerator

from forkline.records.export_mark import add_export_marks

_CHUNK_BYTES = 2**20
_RECORD_END = b"}\n"


async def iterate_export_chunks(
    pages: AsyncGenerator[bytes, None], marks: dict[str, str]
) -> AsyncGenerator[bytes, None]:
    """Yield chunks of which only the last ends a record.

    An export that stops between two chunks is therefore invalid JSON, even if a proxy or a script
    discards the transfer's error.
    """
    withheld = b""
    async with contextlib.aclosing(pages):
        async for page in pages:
            parts = _split_page(page, marks)
            del page  # it can have 16 MiB, and a slow client needs only the marked copy
            while parts:
                lines = add_export_marks(parts.pop(0), marks)
                for start in range(0, len(lines), _CHUNK_BYTES):
                    chunk = withheld + lines[start : start + _CHUNK_BYTES]
                    end = len(chunk[: -len(_RECORD_END)].rstrip(_RECORD_END))
                    chunk, withheld = chunk[:end], chunk[end:]
                    yield chunk
    yield withheld


def _split_page(page: bytes, marks: dict[str, str]) -> list[bytes]:
    """Return the lines in parts to which `marks` add about _CHUNK_BYTES at most."""
    line_count = 1 + _CHUNK_BYTES // (1 + sum(map(len, [*marks, *marks.values()])))
    if page.count(b"\n") <= line_count:
        return [page]
    lines = page.splitlines(keepends=True)
    return [b"".join(lines[i : i + line_count]) for i in range(0, len(lines), line_count)]
