"""`forkline compile`."""

import os
import subprocess
import sys
from typing import Annotated

import typer

from forkline.errors import ConfigurationError

_LOAD_SCRIPT = "from forkline.node.kernels import load_kernels; load_kernels()"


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
    for environment in environments:
        parallel_compile.compile_kernels(kernels, environment)
        # The list can be outdated. This compiles whatever else a node needs.
        command = [sys.executable, "-P", "-c", _LOAD_SCRIPT]
        if exit_code := subprocess.run(command, env=environment).returncode:
            raise ConfigurationError(
                f"the compiler exited with {exit_code}; each of its processes needs about 500 MB"
            )
