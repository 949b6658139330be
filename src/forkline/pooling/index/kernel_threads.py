"""Extra threads for the kernels of one operation, which release the interpreter lock."""

import itertools
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

import numpy as np
from numba import types

from forkline.compiled.intrinsics import define_intrinsic
from forkline.pooling.numerics.arrays import Array

K = TypeVar("K")
T = TypeVar("T")

# The kernels are limited by the memory's bandwidth beyond this.
MAX_EXTRA_THREAD_COUNT = 3


class KernelThreads:
    """Threads that join a caller's kernel. A caller never waits for one that has not begun."""

    def __init__(self) -> None:
        self.extra_thread_count = 0  # a process that forks must keep 0
        self._executors = defaultdict[int, ThreadPoolExecutor](
            lambda: ThreadPoolExecutor(MAX_EXTRA_THREAD_COUNT)
        )

    @property
    def _executor(self) -> ThreadPoolExecutor:
        """That of the caller's niceness, which a thread inherits from the one that starts it."""
        return self._executors[os.getpriority(os.PRIO_PROCESS, 0)]

    def run_shared(self, function: Callable[[Array], T]) -> list[T]:
        """Return the value of `function(counter)` on each thread that took part.

        Each call must process chunks until `claim_chunk(counter)` exceeds the last one.
        """
        counter = np.zeros(1, np.int64)
        futures = [self._executor.submit(function, counter) for _ in range(self.extra_thread_count)]
        return [function(counter), *(item.result() for item in futures if not item.cancel())]

    def map_items(self, function: Callable[[K], T], items: Collection[K]) -> dict[K, T]:
        """Return `function` of each of `items`."""
        remaining = iter(list(items))  # whose `next` is atomic
        parts = self.run_shared(lambda _: {item: function(item) for item in remaining})
        return {item: value for part in parts for item, value in part.items()}

    def iterate_ahead(self, items: Iterator[T]) -> Iterator[T]:
        """Yield `items`, and compute the next one while the caller uses the current one."""
        if not self.extra_thread_count:
            yield from items
            return
        taken = list(itertools.islice(items, 1))
        while taken:
            future = self._executor.submit(list, itertools.islice(items, 1))
            try:
                yield taken[0]
            finally:  # no thread may read the caller's files after it has closed them
                if not future.cancel():
                    wait([future])
            taken = list(itertools.islice(items, 1)) if future.cancelled() else future.result()


KERNEL_THREADS = KernelThreads()


@define_intrinsic
def claim_chunk(_: Any, counter: Any) -> Any:
    """Increment `counter[0]` atomically, and return its previous value."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        return builder.atomic_rmw("add", data, context.get_constant(types.int64, 1), "monotonic")

    return types.int64(counter), generate
