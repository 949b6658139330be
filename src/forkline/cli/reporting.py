"""Runs a command, and translates its errors into messages and exit codes. Does not load Typer."""

import atexit
import contextlib
import gc
import io
import os
import sys
from collections.abc import Callable

from forkline.cli.exit_codes import ExitCode, get_exit_code
from forkline.cli.views.text import print_diagnostic
from forkline.errors import ForklineError, SupersededError, UnauthenticatedError, UnreachableError

HINTS: dict[type[Exception], str] = {
    UnreachableError: "set --url or FORKLINE_URL, or start nodes with `forkline cluster up`",
    UnauthenticatedError: "set --token or FORKLINE_TOKEN to the output of `forkline token create`",
}


def run_command(command: Callable[[], object]) -> None:
    """Call `command`, and exit if it fails. Only a defect prints a traceback."""
    # Collecting every module at exit is a quarter of a short command's time, and frees nothing
    # that the end of the process would not.
    atexit.register(gc.freeze)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # for a locale that is not UTF-8
    try:
        _report_errors(command)
    except SystemExit:
        raise
    except KeyboardInterrupt:
        sys.exit(ExitCode.INTERRUPTED)
    except BrokenPipeError:
        # Otherwise the interpreter's final flush fails too, and replaces the exit code.
        null_descriptor = os.open(os.devnull, os.O_WRONLY)
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(AttributeError, OSError):
                os.dup2(null_descriptor, stream.fileno())
        sys.exit(ExitCode.BROKEN_PIPE)
    except BaseException:  # A panic in a Rust extension is no `Exception`.
        try:
            sys.excepthook(*sys.exc_info())
        finally:
            sys.exit(ExitCode.UNEXPECTED)


def _report_errors(command: Callable[[], object]) -> None:
    try:
        command()
    except BrokenPipeError:
        raise
    except (ForklineError, OSError) as error:
        print_diagnostic(_describe_error(error), "error")
        for note in getattr(error, "__notes__", ()):
            print_diagnostic(note)
        if hint := HINTS.get(type(error)):
            print_diagnostic(hint, "hint")
        sys.exit(get_exit_code(error))
    except SupersededError as error:
        print_diagnostic(str(error), "error")
        sys.exit(ExitCode.SUPERSEDED)


def _describe_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename:
        return f"{error.filename}: {error.strerror}"
    return str(error)
