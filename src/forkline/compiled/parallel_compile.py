"""Compiles the listed kernels into the disk cache on several cores.

Numba holds a global lock while it compiles, so that takes processes. They are forked from a new
interpreter, because the caller may have threads.
"""

import logging
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TypeVar

import numba

from forkline.compiled.kernel_list import ListedKernel, read_kernel_list
from forkline.utils.directory_lock import DirectoryLockedError, lock_directory

T = TypeVar("T")

MAX_PROCESS_COUNT = 8  # Each takes about 300 MB, and the longest kernel limits further gains.
# After this long the holder of the lock is presumed paused, and this process compiles too.
LOCK_TIMEOUT_SECONDS = 120.0

logger = logging.getLogger(__name__)


class FirstUseCompiler:
    """On a process's first miss in the cache, compiles the kernels that it will probably call."""

    def __init__(self) -> None:
        self.needs_all_kernels = False
        self.is_enabled = not vars(numba.config)["BOUNDSCHECK"]  # A fuzzer needs few kernels.

    def compile_and_load(self, name: str, load_kernel: Callable[[], T | None]) -> T | None:
        """Return the kernel `name`, which the cache lacks, or None if the caller must compile it.

        Of the processes that start together one compiles, and the others load its cache.
        """
        # Scores from a table or a log need no parser of records, which is the largest kernel.
        packages = "forkline.pooling.", name.rpartition(".")[0]
        kernels = [
            kernel
            for kernel in (read_kernel_list() if self.is_enabled else ())
            if self.needs_all_kernels or (kernel.is_common and kernel.name.startswith(packages))
        ]
        if name not in {kernel.name for kernel in kernels}:
            return None
        with ExitStack() as stack:
            with suppress(DirectoryLockedError):
                stack.enter_context(lock_directory(Path(__file__).parent, LOCK_TIMEOUT_SECONDS))
            if (kernel := load_kernel()) is None:
                self.is_enabled = False
                compile_kernels(kernels)
        return kernel or load_kernel()


FIRST_USE_COMPILER = FirstUseCompiler()


def compile_kernels(
    kernels: list[ListedKernel], environment: Mapping[str, str] = os.environ
) -> bool:
    """Compile `kernels`, with progress. Return whether all have compiled."""
    total, count = len(kernels), 0
    logger.info("compiling %d kernels; later starts load them from the cache", total)
    code = f"from {__name__} import _run_processes; _run_processes()"
    command = [sys.executable, "-P", "-c", code, *(kernel.name for kernel in kernels)]
    environment = {**environment, "PYTHONPATH": os.pathsep.join(sys.path)}
    shows_progress = sys.stderr is not None and sys.stderr.isatty()
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        assert process.stdout
        for count, _ in enumerate(process.stdout, start=1):
            if shows_progress:
                text = f"Compiling Forkline's kernels, once: {count} of {total}"
                print(text, end="\r", file=sys.stderr, flush=True)
            elif count % (total // 4 + 1) == 0:
                logger.info("compiled %d of %d kernels", count, total)
    if shows_progress:
        print(file=sys.stderr)
    return count == total


def _run_processes() -> None:
    """Print a line for each compiled kernel. Once nobody reads them, each process ends."""
    FIRST_USE_COMPILER.is_enabled = False
    kernels = [kernel for kernel in read_kernel_list() if kernel.name in sys.argv]
    for number in signal.SIGINT, signal.SIGPIPE:
        signal.signal(number, signal.SIG_DFL)
    for kernel in kernels:
        with suppress(ImportError):
            __import__(kernel.name.partition(":")[0])
    queue_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"".join(index.to_bytes(2) for index in range(len(kernels))))
    os.close(write_descriptor)
    for _ in range(min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT) - 1):
        if not os.fork():
            break
    while index := os.read(queue_descriptor, 2):
        with suppress(Exception):  # Unless the list is outdated, the first call raises it again.
            kernels[int.from_bytes(index)].compile_and_cache()
            print(flush=True)
    with suppress(ChildProcessError):
        while True:
            os.wait()
