"""The Numba decorators of the pooling kernels, and a multiplication that Numba lacks."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from forkline.kernel_cache import compile_cached

F = TypeVar("F", bound=Callable[..., Any])

# Kernels allocate nothing, so they need no reference counting, which also halves compile time.
_OPTIONS: dict[str, Any] = {"_nrt": False, "no_cfunc_wrapper": True, "error_model": "numpy"}


def compile_kernel(function: F) -> F:
    """Compile `function` on first use. It releases the GIL and does not check bounds."""
    return compile_cached(function, nogil=True, **_OPTIONS)


def compile_inline(function: F) -> F:
    """Compile `function` as a part of each kernel that calls it."""
    options: dict[str, Any] = _OPTIONS | {"no_cpython_wrapper": True}
    return cast(F, numba.njit(forceinline=True, **options)(function))


def _type_multiply_fold(_context: Any, _left_type: Any, _right_type: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word, wide = ir.IntType(64), ir.IntType(128)
        product = builder.mul(builder.zext(arguments[0], wide), builder.zext(arguments[1], wide))
        high = builder.trunc(builder.lshr(product, wide(64)), word)
        return builder.xor(high, builder.trunc(product, word))

    return types.uint64(types.uint64, types.uint64), generate


# multiply_fold(a, b) is the XOR of the two halves of the 128-bit product.
multiply_fold: Any = intrinsic(_type_multiply_fold)
