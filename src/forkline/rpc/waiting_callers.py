"""Whether any caller still waits for the value that the current task computes."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from forkline.errors import UnavailableError

IS_CALLER_WAITING: ContextVar[Callable[[], bool]] = ContextVar(
    "is_caller_waiting", default=lambda: True
)


def require_waiting_caller() -> None:
    """Raise `UnavailableError` if every caller has timed out, cancelled or disconnected."""
    if not IS_CALLER_WAITING.get()():
        raise UnavailableError("the call was abandoned before its computation began")


class SharedCallers:
    """The callers of a computation that several requests share."""

    def __init__(self) -> None:
        self._checks: list[Callable[[], bool]] = []

    @contextlib.contextmanager
    def add_current_caller(self) -> Iterator[None]:
        self._checks.append(check := IS_CALLER_WAITING.get())
        try:
            yield
        finally:
            self._checks.remove(check)

    @contextlib.contextmanager
    def replace_current_caller(self) -> Iterator[None]:
        """Let `require_waiting_caller` pass in the block while any added caller waits."""
        token = IS_CALLER_WAITING.set(lambda: any(check() for check in self._checks))
        try:
            yield
        finally:
            IS_CALLER_WAITING.reset(token)
