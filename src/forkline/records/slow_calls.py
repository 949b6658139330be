"""Calls of a parser that are too long for an event loop, and a process that makes one.

Pure Python can take seconds on a large record, and a thread would hold the GIL for as long. The
process loads no compiled code. Its start costs more than most calls, so it waits for further ones.
"""

import contextlib
import gc
import mmap
import os
import pickle
import select
import subprocess
import sys
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import IO, Any

from forkline.errors import ForklineError, build_error

MAX_INLINE_SIZE = 128 * 2**10
# The process exits after this long without a call, and after a call that has made it this large.
IDLE_TIMEOUT_SECONDS = 30
MAX_RESIDENT_BYTES = 192 * 2**20
NICENESS = 5  # below submissions, seals and gates
_SIZE_BYTES = 8

_idle_processes: list[subprocess.Popen[bytes]] = []  # whose `append` and `pop` are atomic


@dataclass
class SlowCall:
    """A call that a parser yields before it needs the result. Its consumer may ignore it."""

    function: Callable[[bytes], Any]
    argument: bytes
    outcome: tuple[Any, Any] | None = None  # the result, or the arguments of `build_error`

    def run_in_subprocess(self) -> None:
        """Set `outcome`. This blocks, but without the GIL."""
        request = pickle.dumps((self.function, self.argument))
        while True:
            try:
                process, is_new = _idle_processes.pop(), False
            except IndexError:
                command, pipe = [sys.executable, "-P", "-c", _COMMAND], subprocess.PIPE
                process, is_new = subprocess.Popen(command, stdin=pipe, stdout=pipe), True
            assert process.stdin
            assert process.stdout
            try:
                _write_message(process.stdin, request)
                self.outcome = pickle.loads(_read_message(process.stdout))
            except (BrokenPipeError, EOFError):
                process.communicate()
                if is_new:  # an idle one may have exited
                    raise subprocess.CalledProcessError(process.returncode, process.args) from None
            else:
                _idle_processes.append(process)
                return

    def get_result(self) -> Any:
        """Return the subprocess's result or raise its error. Without one, make the call here."""
        if self.outcome is None:
            return self.function(self.argument)
        result, error = self.outcome
        if error is not None:
            raise build_error(*error)
        return result


_COMMAND = f"import {__name__} as module; module.serve_calls()"


def make_call(function: Callable[[bytes], Any], argument: bytes) -> Generator[SlowCall, None, Any]:
    """Return `function(argument)`, after offering the call to the consumer if it may be slow."""
    call = SlowCall(function, argument)
    if len(argument) > MAX_INLINE_SIZE:
        yield call
    return call.get_result()


def serve_calls() -> None:
    """Make the calls of `SlowCall.run_in_subprocess`."""
    os.nice(NICENESS)
    gc.disable()  # A parser creates millions of objects and no cycles.
    with contextlib.suppress(BrokenPipeError, EOFError):  # the parent has exited
        while True:
            _serve_call()
            is_large = _measure_resident_bytes() > MAX_RESIDENT_BYTES
            if is_large or not select.select([sys.stdin], [], [], IDLE_TIMEOUT_SECONDS)[0]:
                return


def _serve_call() -> None:
    function, argument = pickle.loads(_read_message(sys.stdin.buffer))
    outcome: tuple[Any, Any]
    try:
        outcome = function(argument), None
    except ForklineError as error:
        outcome = None, (error.code, str(error), error.details)
    _write_message(sys.stdout.buffer, pickle.dumps(outcome))


def _measure_resident_bytes() -> int:
    with open("/proc/self/statm") as file:
        return int(file.read().split()[1]) * mmap.PAGESIZE


def _write_message(file: IO[bytes], message: bytes) -> None:
    file.writelines([len(message).to_bytes(_SIZE_BYTES), message])
    file.flush()


def _read_message(file: IO[bytes]) -> bytes:
    size = int.from_bytes(file.read(_SIZE_BYTES))
    if not size or len(message := file.read(size)) < size:
        raise EOFError
    return message
