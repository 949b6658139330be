"""Decompression of a request body in bounded steps, free of I/O."""

import zlib
from collections.abc import Iterator
from typing import Any

import zstandard

from forkline.errors import BadRequestError, LimitExceededError

# The input of one call, by Content-Encoding. It expands to at most 2 MiB (gzip) or 8 MiB (zstd).
_SLICE_SIZES = {"gzip": 2048, "x-gzip": 2048, "zstd": 256}
CONTENT_ENCODINGS = tuple(_SLICE_SIZES)
MAX_MEMBER_COUNT = 10_000  # gzip members or zstd frames, such as concatenated files
_MAX_ZSTD_WINDOW_SIZE = 8 * 2**20  # as for the HTTP content coding in RFC 9659
_STEP_SIZE, _STEP_CALL_COUNT = 2**18, 256


class WholeBodyDecompressor:
    """Decompresses a small body of one member in one call."""

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._zstd = zstandard.ZstdDecompressor(max_window_size=_MAX_ZSTD_WINDOW_SIZE)

    def decompress_body(self, body: bytes, encoding: str) -> bytes | None:
        """Return the content of `body`, or None to leave it to `iterate_decompressed`."""
        try:
            if encoding == "zstd":
                return self._decompress_frame(body)
            member = zlib.decompressobj(wbits=31)
            content = member.decompress(body, self._max_size)
        except (zlib.error, zstandard.ZstdError):
            return None
        return content if member.eof and not member.unused_data else None

    def _decompress_frame(self, body: bytes) -> bytes | None:
        frame = zstandard.get_frame_parameters(body)
        if frame.window_size > _MAX_ZSTD_WINDOW_SIZE:
            return None
        if frame.content_size != zstandard.CONTENTSIZE_UNKNOWN:
            is_small = 0 < frame.content_size <= self._max_size
            return self._zstd.decompress(body, allow_extra_data=False) if is_small else None
        # `decompress` ignores data after a frame of unknown size, but `decompressobj` has no limit.
        self._zstd.decompress(body, self._max_size)
        member = self._zstd.decompressobj()
        content = member.decompress(body)
        return content if member.eof and not member.unused_data else None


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
