"""Temporary copies of standard input and of pipes, for a command that opens its inputs again."""

import contextlib
import io
import shutil
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from forkline.cli.sources.source_reader import FILE_SUFFIXES, is_file_argument


class BufferedInputs:
    """Copies each input that can be read only once. The copies last until `stack` is closed."""

    def __init__(self, stack: contextlib.ExitStack, arguments: Sequence[str]) -> None:
        self._stack = stack
        self._paths = {x: self._copy_input(x) for x in dict.fromkeys(arguments) if _is_stream(x)}

    def _copy_input(self, argument: str) -> Path:
        # The suffix of a pipe's name can decide its format.
        name = "stdin" if argument == "-" else Path(argument).name
        path = Path(self._stack.enter_context(tempfile.TemporaryDirectory()), name)
        with contextlib.ExitStack() as stack:
            source = (
                sys.stdin.buffer if argument == "-" else stack.enter_context(open(argument, "rb"))
            )
            copy = stack.enter_context(path.open("wb"))
            shutil.copyfileobj(source, copy)
        return path

    def get_argument(self, argument: str) -> str:
        """Return the path of a pipe's copy, or any other `argument` unchanged."""
        return argument if argument == "-" else str(self._paths.get(argument, argument))

    @contextlib.contextmanager
    def rewind_stdin(self) -> Iterator[None]:
        """Make `sys.stdin` read the copy from its start, so that messages still name `<stdin>`."""
        with contextlib.ExitStack() as stack:
            if path := self._paths.get("-"):
                stack.callback(setattr, sys, "stdin", sys.stdin)
                sys.stdin = stack.enter_context(io.TextIOWrapper(path.open("rb")))
            yield


def _is_stream(argument: str) -> bool:
    is_file = is_file_argument(argument) or argument.lower().endswith(FILE_SUFFIXES)
    return argument == "-" or (is_file and Path(argument).is_fifo())
