"""Functions that only kernels call.

Numba optimizes and emits machine code for every function that it compiles, together with everything
that the function calls, so the time multiplies with the depth of the calls. A helper is only
translated to LLVM IR, and is optimized once, as part of each kernel that uses it.
"""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import numba
from numba.core.codegen import JITCodeLibrary
from numba.core.registry import cpu_target
from numba.core.typing.templates import AbstractTemplate

Function = TypeVar("Function", bound=Callable[..., Any])
_core: Any = numba.core  # Its functions have no annotations.
types = _core.types


class _UnoptimizedLibrary(JITCodeLibrary):
    """If Numba renames these methods, kernels only take longer to compile."""

    def _optimize_functions(self, _: Any) -> None:
        pass

    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalized = True


def _widen_integer(argument_type: Any) -> Any:
    argument_type = types.unliteral(argument_type)
    is_narrow = isinstance(argument_type, types.Integer) and argument_type.bitwidth < 64
    return types.int64 if is_narrow else argument_type


def _erase_shapes(argument_types: tuple[Any, ...]) -> tuple[Any, ...]:
    """An array in a structure is passed as any other, and needs no separate translation."""
    return tuple(
        types.Array(item.dtype, item.ndim, "C") if isinstance(item, types.NestedArray) else item
        for item in argument_types
    )


@functools.cache
def _translate_function(function: Any, is_inlined: bool, argument_types: tuple[Any, ...]) -> Any:
    flags = _core.compiler.Flags()
    flags.no_compile = flags.no_cpython_wrapper = flags.no_cfunc_wrapper = True
    flags.nrt, flags.error_model, flags.forceinline = False, "numpy", is_inlined
    contexts = cpu_target.typing_context, cpu_target.target_context
    library_type: Any = _UnoptimizedLibrary
    library = library_type(contexts[1].codegen(), function.__name__)
    return _core.compiler.compile_extra(
        *contexts, function, argument_types, None, flags, {}, library
    )


def _register_helper(function: Function, is_inlined: bool) -> Function:
    class Template(AbstractTemplate):
        key = function

        def generic(self, arguments: Any, _: Any) -> Any:
            argument_types = tuple(map(_widen_integer, arguments))
            result = _translate_function(function, is_inlined, _erase_shapes(argument_types))
            return _core.typing.signature(result.signature.return_type, *argument_types)

    def generate(context: Any, builder: Any, call_signature: Any, arguments: Any) -> Any:
        result = _translate_function(function, is_inlined, _erase_shapes(call_signature.args))
        context.add_linking_libs([result.library])
        return context.call_internal(builder, result.fndesc, result.signature, arguments)

    _core.typing.templates.infer_global(function, types.Function(Template))
    _core.imputils.lower_builtin(function, types.VarArg(types.Any))(generate)
    return function


def compile_helper(function: Function) -> Function:
    """Let kernels call `function`. It cannot allocate or return an array."""
    return _register_helper(function, is_inlined=False)


def compile_inline_helper(function: Function) -> Function:
    """Let kernels call `function`, and inline it."""
    return _register_helper(function, is_inlined=True)
