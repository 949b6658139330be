"""The list of kernels and their argument types, from which they compile without being called.

It is only a schedule: a kernel that it lacks or describes wrongly compiles on its first call.
`scripts/list-kernels` writes it.
"""

import ast
import pkgutil
from pathlib import Path
from typing import Any

import msgspec
import numba
import numpy as np

LIST_PATH = Path(__file__).with_name("kernel_list.jsonl")
_types: Any = numba.types
_numpy_support: Any = numba.np.numpy_support


class ListedKernel(msgspec.Struct, frozen=True):
    """One line of the list, which starts with the kernels that take longest to compile."""

    name: str  # MODULE:FUNCTION
    is_common: bool  # pooling a few ordinary records calls it
    argument_types: list[Any]  # values of `describe_type`

    def compile_and_cache(self) -> None:
        pkgutil.resolve_name(self.name).compile(tuple(map(build_type, self.argument_types)))


def read_kernel_list() -> list[ListedKernel]:
    return msgspec.json.Decoder(ListedKernel).decode_lines(LIST_PATH.read_bytes())


def describe_type(value_type: Any) -> Any:
    """Return a Numba type as JSON values."""
    if isinstance(value_type, _types.Buffer):
        kind, element = type(value_type).__name__, describe_type(value_type.dtype)
        return [kind, element, value_type.ndim, value_type.layout, not value_type.mutable]
    if isinstance(value_type, _types.Record):
        return ["Record", str(_numpy_support.as_dtype(value_type))]
    if isinstance(value_type, _types.BaseTuple):
        owner = getattr(value_type, "instance_class", tuple)
        return [f"{owner.__module__}:{owner.__name__}", *map(describe_type, value_type.types)]
    return str(value_type)


def build_type(description: Any) -> Any:
    """Invert `describe_type`."""
    if isinstance(description, str):
        return getattr(_types, description)
    kind, *items = description
    if kind == "Record":
        return _numpy_support.from_dtype(np.dtype(ast.literal_eval(items[0])))
    if ":" in kind:
        return _types.BaseTuple.from_types(list(map(build_type, items)), pkgutil.resolve_name(kind))
    return getattr(_types, kind)(build_type(items[0]), *items[1:])
