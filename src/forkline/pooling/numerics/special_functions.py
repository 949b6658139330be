"""SciPy's distribution functions of scalars. Python and kernels call the same machine code."""

import re
from collections.abc import Callable
from typing import Any

from llvmlite import binding, ir
from numba import core, extending
from numba.core.typing.templates import AbstractTemplate
from scipy.special import cython_special

_extending: Any = extending  # These have no annotations.
_core: Any = core
types = _core.types
_cython_special: Any = cython_special


def _register_function(name: str) -> Callable[..., float]:
    """Return the function `name` of `cython_special`, in a form that kernels can call too."""
    [exported_name] = (
        key
        for key, capsule in _cython_special.__pyx_capi__.items()
        if re.fullmatch(rf"(__pyx_fuse_\d)?{name}", key) and '"double (double' in repr(capsule)
    )
    address = _extending.get_cython_function_address(cython_special.__name__, exported_name)
    symbol, scalar_function = f"forkline_{name}", getattr(cython_special, name)
    binding.add_symbol(symbol, address)

    def call_function(*arguments: float) -> float:
        return float(scalar_function(*map(float, arguments)))

    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        arguments = [*arguments, ir.IntType(32)(0)]  # Cython's `skip_dispatch`
        function_type = ir.FunctionType(ir.DoubleType(), [item.type for item in arguments])
        return builder.call(
            _core.cgutils.get_or_insert_function(builder.module, function_type, symbol), arguments
        )

    class Template(AbstractTemplate):
        key = call_function

        def generic(self, arguments: Any, _: Any) -> Any:
            return types.float64(*[types.float64] * len(arguments))

    _core.typing.templates.infer_global(call_function, types.Function(Template))
    _extending.lower_builtin(call_function, types.VarArg(types.float64))(generate)
    return call_function


betaincinv, ndtr, ndtri, stdtrit = map(
    _register_function, ("betaincinv", "ndtr", "ndtri", "stdtrit")
)
