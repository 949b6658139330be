"""Calls of a parser that are too long for an event loop, and a process that makes one.

Pure Python can take seconds on a large record, and a thread would hold the GIL for as long. The
process loads no compiled code, and exits after its one call.
"""

import gc
import pickle
import subprocess
import sys
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any

from forkline.errors import ForklineError, build_error
from forkline.memory_files import create_memory_file

MAX_INLINE_SIZE = 128 * 2**10


@dataclass
class SlowCall:
    """A call that a parser yields before it needs the result. Its consumer may ignore it."""

    function: Callable[[bytes], Any]
    argument: bytes
    outcome: tuple[Any, Any] | None = None  # the result, or the arguments of `build_error`

    def run_in_subprocess(self) -> None:
        """Set `outcome`. This blocks, but without the GIL."""
        with (
            open(create_memory_file("forkline-request"), "w+b") as request,
            open(create_memory_file("forkline-reply"), "w+b") as reply,
        ):
            pickle.dump((self.function, self.argument), request)
            request.seek(0)
            subprocess.run(
                [sys.executable, "-P", "-c", _COMMAND], stdin=request, stdout=reply, check=True
            )
            reply.seek(0)
            self.outcome = pickle.load(reply)

    def get_result(self) -> Any:
        """Return the subprocess's result or raise its error. Without one, make the call here."""
        if self.outcome is None:
            return self.function(self.argument)
        result, error = self.outcome
        if error is not None:
            raise build_error(*error)
        return result


_COMMAND = f"import {__name__} as module; module.serve_call()"


def make_call(function: Callable[[bytes], Any], argument: bytes) -> Generator[SlowCall, None, Any]:
    """Return `function(argument)`, after offering the call to the consumer if it may be slow."""
    call = SlowCall(function, argument)
    if len(argument) > MAX_INLINE_SIZE:
        yield call
    return call.get_result()


def serve_call() -> None:
    """Make the call of `SlowCall.run_in_subprocess`."""
    gc.disable()  # A parser creates millions of objects and no cycles.
    function, argument = pickle.load(sys.stdin.buffer)
    outcome: tuple[Any, Any]
    try:
        outcome = function(argument), None
    except ForklineError as error:
        outcome = None, (error.code, str(error), error.details)
    pickle.dump(outcome, sys.stdout.buffer)
