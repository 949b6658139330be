"""Markers under which only the checks of this module count as the expected failure."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from forkline.errors import ForklineError


class IncorrectBehaviorError(AssertionError):
    """The product shows the bug that the test is about."""


def assert_correct(condition: object, observation: object) -> None:
    """Raise `IncorrectBehaviorError` with `observation` unless `condition` holds."""
    if not condition:
        raise IncorrectBehaviorError(observation)


@contextmanager
def expect_no_error(error_type: type[Exception] = ForklineError) -> Iterator[None]:
    """Raise `IncorrectBehaviorError` if the block raises `error_type`."""
    try:
        yield
    except error_type as error:
        raise IncorrectBehaviorError(repr(error)) from error


def xfail_with_trigger(reason: str, *, condition: bool = True) -> pytest.MarkDecorator:
    """Run a test twice: it must pass with `has_trigger` False, and is an xfail with True."""
    xfail = pytest.mark.xfail(condition, strict=True, raises=IncorrectBehaviorError, reason=reason)
    cases = [pytest.param(False, id="control"), pytest.param(True, id="trigger", marks=xfail)]
    return pytest.mark.parametrize("has_trigger", cases)
