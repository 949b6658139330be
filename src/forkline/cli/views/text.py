"""Plain-text output. This module does not load Rich."""

import json
import sys

import msgspec


def escape_text(text: str) -> str:
    """Replace control, bidirectional and other unprintable characters with Python escapes."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def print_json(document: object, *, indent: int | None = 2) -> None:
    """Print `document` as ASCII JSON, which is safe on a terminal and keeps every float's bits."""
    print(json.dumps(msgspec.to_builtins(document), indent=indent), flush=True)


def print_diagnostic(message: str, prefix: str = "note") -> None:
    """Print one line on standard error."""
    print(f"{prefix}: {escape_text(message)}", file=sys.stderr, flush=True)


def format_count(count: int, noun: str) -> str:
    """Return, for example, "1 record" or "2,000 records"."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
