"""The JSON values of a file that may hold several."""

import json
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError

_NON_SPACE = re.compile(r"[^\s\ufeff]")  # Concatenated files repeat the byte-order mark.


def build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Return a JSON object. Raise ValueError if it has a key twice."""
    if len(members := dict(pairs)) < len(pairs):
        names = [name for name, _ in pairs]
        name = next(x for x, y in zip(names, [*members, None], strict=False) if x != y)
        raise ValueError(f"an object has the key {name!r:.100} twice")
    return members


def iterate_json_values(data: bytes) -> Iterator[tuple[int, Any]]:
    """Yield the line number of each JSON value in `data`, and the value."""
    decoder, line_number, start, end = json.JSONDecoder(object_pairs_hook=build_object), 1, 0, 0
    try:
        text = data.decode()
        while match := _NON_SPACE.search(text, end):
            line_number += text.count("\n", start, match.start())
            value, end = decoder.raw_decode(text, start := match.start())
            yield line_number, value
    except UnicodeDecodeError as error:
        line_number, reason = data.count(b"\n", 0, error.start) + 1, error.reason
        raise InvalidRecordError(f"line {line_number}: not valid JSON in UTF-8: {reason}") from None
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"line {line_number}: not valid JSON in UTF-8: {error}") from None


def iterate_line_blocks(chunks: Iterable[bytes]) -> Iterator[tuple[int, bytes]]:
    """Yield blocks of whole lines, each after the number of lines that precede it."""
    pending, line_count = list[bytes](), 0
    for chunk in chunks:
        if end := chunk.rfind(b"\n") + 1:
            yield line_count, (block := b"".join([*pending, chunk[:end]]))
            pending, line_count = [], line_count + block.count(b"\n")
        pending.append(chunk[end:])
    yield line_count, b"".join(pending)


def _decode_lines(block: bytes) -> list[Any] | None:
    """Return the value of each line, or None unless that is certainly `iterate_json_values`."""
    try:
        values = list(map(msgspec.json.decode, block.removesuffix(b"\n").split(b"\n")))
        # A key that an object repeats is lost with its colon.
        is_whole = msgspec.json.encode(values).count(b":") == block.count(b":")
    except (ValueError, RecursionError):
        return None
    return values if is_whole and b"\\u003" not in block else None


def iterate_json_batches(chunks: Iterable[bytes]) -> Iterator[tuple[Sequence[int], list[Any]]]:
    """Yield the line numbers and the values of `iterate_json_values`, in batches."""
    blocks, length = iterate_line_blocks(chunks), 0
    for line_count, block in blocks:
        if values := _decode_lines(block):
            yield range(line_count + 1, line_count + 1 + len(values)), values
        else:
            try:
                pairs = [(line_count + line, value) for line, value in iterate_json_values(block)]
            except InvalidRecordError:  # A value may continue in the next block.
                start = (b"\n" * line_count).rjust(length)  # keeps the positions in an error
                pairs = list(iterate_json_values(b"".join([start, block, *(x for _, x in blocks)])))
            if pairs:
                yield [line for line, _ in pairs], [value for _, value in pairs]
        length += len(block.decode(errors="replace"))
