"""Bans the built-in `sum` of floats where results and decisions are computed.

From Python 3.12 on it is a compensated sum, so its bits depend on the interpreter. Types are known
only at run time, so every test runs those modules with a `sum` that checks its result.
"""

import builtins
import importlib
import pkgutil
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest

PACKAGE_NAMES = "forkline.pooling", "forkline.gates", "forkline.analysis"


def sum_without_floats(values: Iterable[Any], start: Any = 0) -> Any:
    total = builtins.sum(values, start)
    assert not isinstance(total, float), "add floats with math.fsum or sum_ordered, not with sum"
    return total


def list_summing_modules() -> Iterator[str]:
    for name in PACKAGE_NAMES:
        [directory] = importlib.import_module(name).__path__
        for module in pkgutil.walk_packages([directory], f"{name}."):
            path = Path(directory, *module.name.split(".")[2:]).with_suffix(".py")
            if not module.ispkg and re.search(r"(?<![.\w])sum\b", path.read_text()):
                yield module.name


@pytest.fixture(scope="session", autouse=True)
def ban_float_sums() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        for name in list_summing_modules():
            patch.setattr(importlib.import_module(name), "sum", sum_without_floats, raising=False)
        yield
