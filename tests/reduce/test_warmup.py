"""The warm-up covers every kernel, so no request and no forked process compiles."""

import pkgutil
from importlib import import_module

from numba.core.dispatcher import Dispatcher

from forkline import pooling
from forkline.pooling.pool import explain_stored
from forkline.reduce.reduce_warmup import load_kernels
from tests.reduce.harness import generate_records


def test_each_kernel_has_the_one_signature_that_the_warmup_loads():
    modules = pkgutil.walk_packages(pooling.__path__, "forkline.pooling.")
    kernels = {
        kernel
        for module in modules
        for kernel in vars(import_module(module.name)).values()
        if isinstance(kernel, Dispatcher) and kernel.targetoptions.get("nogil")
        if kernel.__module__.startswith("forkline.pooling.")
    }
    load_kernels()
    assert {len(kernel.signatures) for kernel in kernels} == {1}
    explain_stored([bytearray().join(generate_records(pattern="zipf", ids_per_record=200))] * 2)
    assert {len(kernel.signatures) for kernel in kernels} == {1}
