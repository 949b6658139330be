"""Where in the fork tree the workers and tests that a run lacks can be.

The spread of groups is convex in the filled weight that each gets, so it is largest if one group
gets all. A small fork's mean saturates, so the k smallest forks can be worse than any one.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import takewhile
from statistics import fmean
from typing import NamedTuple

from forkline.pooling.filling.reported_run import ReportedRun

# Beyond the extreme forks, single workers and forks are tried while these limits allow.
_MAX_TRIED_COUNT, _MAX_TRIED_SCORE_COUNT = 64, 2_000_000


class Position(NamedTuple):
    """A missing worker has this lineage, and the shared prompts and models of a reported worker."""

    lineage: tuple[str, ...]
    worker_index: int


class Placements:
    """The placements in one run. Every list of workers is of indexes into `run.workers`."""

    def __init__(self, run: ReportedRun, branch_depth: int | None) -> None:
        self._run, self._indexes = run, list(range(len(run.workers)))
        levels = zip(*(worker.lineage for worker in run.workers), strict=False)
        self._trunk = [
            names.pop() for names in takewhile(lambda names: len(names) == 1, map(set, levels))
        ]
        self._depth = branch_depth or len(self._trunk) + 1
        self._forks = self._split_workers(self._indexes, self._depth)
        self.tried_count = min(_MAX_TRIED_COUNT, _MAX_TRIED_SCORE_COUNT // sum(run.sizes))
        by_mean = sorted(self._forks, key=lambda fork: fmean(run.means[index] for index in fork))
        self._extreme_forks = [self._forks[0], self._forks[-1], by_mean[0], by_mean[-1]]

    def _split_workers(self, indexes: list[int], depth: int) -> list[list[int]]:
        """Return the subtrees at `depth`, the smallest first."""
        subtrees = defaultdict(list)
        for index in indexes:
            worker = self._run.workers[index]
            subtrees[(*worker.lineage, worker.worker_id)[:depth]].append(index)
        return sorted(subtrees.values(), key=lambda items: sum(self._run.sizes[i] for i in items))

    def _find_smallest_leaf(self, indexes: list[int]) -> int:
        """Return the worker with the most weight if sibling forks have equal weights."""
        depth = self._depth
        while len(indexes) > 1:
            depth += 1
            indexes = self._split_workers(indexes, depth)[0]
        return indexes[0]

    def _list_worker_sets(self, item_count: int) -> list[list[int]]:
        """Return single workers, and one worker in each of the 2, 4, 16... smallest forks."""
        leaves = list(map(self._find_smallest_leaf, self._forks[:item_count]))
        counts = sorted({min(count, len(leaves)) for count in (2, 4, 16, len(leaves))})
        forks = self._extreme_forks + self._forks[: self.tried_count]
        singles = list(map(self._find_smallest_leaf, forks))
        if len(self._indexes) <= self.tried_count:
            singles += self._indexes
        return [[index] for index in dict.fromkeys(singles)] + [leaves[:count] for count in counts]

    def list_test_holders(self, test_count: int) -> list[list[int]]:
        """Return the sets of workers among which `test_count` omitted tests are divided."""
        return [*self._list_worker_sets(test_count), *self._extreme_forks, self._indexes]

    def list_worker_positions(self, worker_count: int) -> list[list[Position]]:
        """Return the sets of positions among which `worker_count` missing workers are divided."""
        run, distinct = self._run, {}
        for indexes in self._list_worker_sets(worker_count):
            positions = [Position(run.workers[index].lineage, index) for index in indexes]
            contexts = (run.context_hashes[index] for index in indexes)
            shared = b"".join(hashes[run.find_shared(hashes)].tobytes() for hashes in contexts)
            distinct[shared, *(item.lineage for item in positions)] = positions
        return [*distinct.values(), *self._iterate_new_forks(worker_count)]

    def _iterate_new_forks(self, worker_count: int) -> Iterator[list[Position]]:
        """Yield one fork from which no worker has reported, and as many as the workers can form.

        Such a fork has at least half as many workers as its smallest sibling.
        """
        lineage = max((worker.lineage for worker in self._run.workers), key=len)
        # A first entry that all lineages have names the snapshot. Any later one may be a fork.
        for depth in range(bool(self._trunk), min(self._depth, len(lineage))):
            sibling_size = min(map(len, self._split_workers(self._indexes, depth + 1)))
            forks = [
                Position(
                    (*lineage[:depth], f"missing fork {n}", *lineage[depth + 1 :]),
                    self._forks[0][0],
                )
                for n in range(worker_count // math.ceil(sibling_size / 2))
            ]
            yield from [forks[:1], forks][: len(forks)]
