"""`forkline compile`."""

import os
from typing import Annotated

import typer

from forkline.errors import ConfigurationError


def compile_all_kernels(
    is_portable: Annotated[
        bool,
        typer.Option(
            "--portable",
            help="For an image: compile for other processors too, into the package's directory.",
        ),
    ] = False,
) -> None:
    """Compile the numerical code now, so that no later start has to."""
    from forkline.compiled import kernel_cache, kernel_list, parallel_compile

    kernels, environments = kernel_list.read_kernel_list(), [dict(os.environ)]
    if is_portable:
        if not os.access(directory := os.path.dirname(kernel_cache.__file__), os.W_OK):
            raise ConfigurationError(f"--portable writes to {directory}, which is read-only")
        common = {"NUMBA_CACHE_DIR": "", "NUMBA_CPU_FEATURES": ""}
        environments = [
            environments[0] | common | {"NUMBA_CPU_NAME": name}
            for name in kernel_cache.PORTABLE_CPUS
        ]
    if not all(parallel_compile.compile_kernels(kernels, item) for item in environments):
        raise ConfigurationError("not all kernels compiled; each process needs about 500 MB")
