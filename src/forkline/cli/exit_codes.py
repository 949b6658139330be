"""Exit codes of the `forkline` command. docs/cli.md lists them for users."""

from enum import IntEnum

from forkline import errors


class ExitCode(IntEnum):
    SUCCESS = 0
    CHECK_FAILED = 1
    INVALID_INPUT = 2  # also Typer's code for a usage error
    INCONCLUSIVE = 3
    WRONG_STATE = 4
    ACCESS_DENIED = 5
    UNAVAILABLE = 6
    SUPERSEDED = 69  # of `forkline node`; deploy/forkline.service does not restart after it
    UNEXPECTED = 70  # not Python's 1, which a CI job would read as a failed check
    INTERRUPTED = 130
    BROKEN_PIPE = 141  # as a shell reports SIGPIPE


_CODES_BY_ERROR: list[tuple[tuple[type[Exception], ...], ExitCode]] = [
    ((errors.NotFoundError, errors.RunDeletedError, errors.ConflictError), ExitCode.WRONG_STATE),
    ((errors.UnauthenticatedError, errors.ForbiddenError), ExitCode.ACCESS_DENIED),
    (
        (
            errors.UnavailableError,
            errors.UnreachableError,
            errors.OverloadedError,
            errors.StorageFullError,
        ),
        ExitCode.UNAVAILABLE,
    ),
    (
        (ValueError, OSError, errors.ConfigurationError, errors.HeadersTooLargeError),
        ExitCode.INVALID_INPUT,
    ),
]


def get_exit_code(error: errors.ForklineError | OSError) -> ExitCode:
    """Return the exit code that reports `error`."""
    codes = (code for types, code in _CODES_BY_ERROR if isinstance(error, types))
    return next(codes, ExitCode.UNEXPECTED)
