"""Decompression of a request body in bounded steps, free of I/O."""

import zlib
from collections.abc import Iterator
from typing import Any

import zstandard

from forkline.errors import BadRequestError, LimitExceededError

# The input of one call, by Content-Encoding. It expands to at most 2 MiB (gzip) or 8 MiB (zstd).
_SLICE_SIZES = {"gzip": 2048, "x-gzip": 2048, "zstd": 256}
CONTENT_ENCODINGS = frozenset(_SLICE_SIZES)
MAX_MEMBER_COUNT = 10_000  # gzip members or zstd frames, such as concatenated files
_MAX_ZSTD_WINDOW_SIZE = 8 * 2**20  # as for the HTTP content coding in RFC 9659
_STEP_SIZE, _STEP_CALL_COUNT = 2**18, 256


def iterate_decompressed(body: bytes, encoding: str, max_size: int) -> Iterator[bytes]:
    """Yield the content of `body` in pieces, between which an event loop can run.

    Raises:
        BadRequestError: `body` is malformed or truncated.
        LimitExceededError: The content is larger than `max_size`, or has too many members.
    """
    pieces: list[bytes] = []
    size = step_start = 0
    try:
        for piece in _iterate_calls(memoryview(body), encoding):
            size += len(piece)
            if size > max_size:
                raise LimitExceededError(
                    f"the decompressed body exceeds the limit of {max_size} bytes", field="body"
                )
            pieces.append(piece)
            if size - step_start >= _STEP_SIZE or len(pieces) == _STEP_CALL_COUNT:
                yield b"".join(pieces)
                pieces, step_start = [], size
    except (zlib.error, zstandard.ZstdError, EOFError) as error:
        raise BadRequestError(f"the body is not valid {encoding}: {error}") from None
    yield b"".join(pieces)


def _iterate_calls(body: memoryview, encoding: str) -> Iterator[bytes]:
    offset, slice_size = 0, _SLICE_SIZES[encoding]
    context = (
        zstandard.ZstdDecompressor(max_window_size=_MAX_ZSTD_WINDOW_SIZE)
        if encoding == "zstd"
        else None
    )
    for _ in range(MAX_MEMBER_COUNT):
        member: Any = context.decompressobj() if context else zlib.decompressobj(wbits=31)
        while not member.eof:
            data = body[offset : offset + slice_size]
            if not data:
                raise EOFError("it is truncated")
            yield member.decompress(data)
            offset += len(data)
        offset -= len(member.unused_data)
        if offset == len(body):
            return
    raise LimitExceededError(
        f"the body has more than {MAX_MEMBER_COUNT} {encoding} members", field="body"
    )
