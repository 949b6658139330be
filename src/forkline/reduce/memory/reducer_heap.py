"""Keeps touched, free pages in a reducer's heap, so that a seal waits for no page fault."""

import asyncio
import ctypes

from forkline.pooling.numerics.arrays import prefault_heap
from forkline.reduce.memory.index_cache import IndexCache

M_TOP_PAD = -2  # parameters of glibc's `mallopt`
M_ARENA_MAX = -8
MIN_RETAINED_BYTES = 192 * 2**20
# For three reduces of 40,000 workers. On a virtual machine, a first touch takes up to 3 ms a MiB.
PREFAULTED_BYTES = 160 * 2**20
# The root of a larger open run prefaults what its seal will allocate; see journal/large-seals.md.
ROOT_BYTES_PER_RECORD = 700
ROOT_BUDGET_FRACTION = 0.25  # of the indexes' budget, and in addition to it
MAX_ROOT_BYTES = 2**30
STEP_BYTES = 2**26
CHECK_INTERVAL_SECONDS = 0.2
CHECK_SECONDS_PER_INDEX = 0.0005  # a check visits every index, so many lengthen the interval

_libc = ctypes.CDLL(None)


def share_heap_among_threads() -> None:
    """Have glibc serve all later threads from one heap, in which they reuse each other's pages.

    Trimming that heap leaves it MIN_RETAINED_BYTES of free pages, instead of none.
    """
    _libc.mallopt(M_TOP_PAD, MIN_RETAINED_BYTES)
    _libc.mallopt(M_ARENA_MAX, 1)


async def maintain_heap(cache: IndexCache, pool_bytes: int) -> None:
    """Once `cache` shows that this process has large runs, keep the heap ready for their seals."""
    min_bytes, previous_bytes = min(PREFAULTED_BYTES, pool_bytes), 0
    max_bytes = min(MAX_ROOT_BYTES, int(ROOT_BUDGET_FRACTION * cache.budget_bytes))
    while True:
        index_seconds = len(cache.indexes) * CHECK_SECONDS_PER_INDEX
        await asyncio.sleep(max(CHECK_INTERVAL_SECONDS, index_seconds))
        if not previous_bytes and cache.size_bytes < min_bytes // 16:
            continue
        root_bytes = min(cache.count_largest_open_table() * ROOT_BYTES_PER_RECORD, max_bytes)
        size_bytes = max(min_bytes, root_bytes - root_bytes % STEP_BYTES)
        _libc.mallopt(M_TOP_PAD, max(size_bytes, MIN_RETAINED_BYTES))
        if size_bytes > previous_bytes:
            await asyncio.to_thread(prefault_heap, size_bytes)
        previous_bytes = size_bytes
