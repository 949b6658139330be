"""The JSON values of a file that may hold several."""

import json
import re
from collections.abc import Iterator
from typing import Any

from forkline.errors import InvalidRecordError

_NON_SPACE = re.compile(r"[^\s\ufeff]")  # Concatenated files repeat the byte-order mark.


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(members := dict(pairs)) < len(pairs):
        names = [name for name, _ in pairs]
        name = next(x for x, y in zip(names, [*members, None], strict=False) if x != y)
        raise ValueError(f"an object has the key {name!r:.100} twice")
    return members


def iterate_json_values(data: bytes) -> Iterator[tuple[str, Any]]:
    """Yield each JSON value in `data`, with a position such as "line 7"."""
    decoder, line_number, start, end = json.JSONDecoder(object_pairs_hook=_build_object), 1, 0, 0
    try:
        text = data.decode()
        while match := _NON_SPACE.search(text, end):
            line_number += text.count("\n", start, match.start())
            value, end = decoder.raw_decode(text, start := match.start())
            yield f"line {line_number}", value
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"line {line_number}: not valid JSON in UTF-8: {error}") from None
