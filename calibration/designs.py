"""Builders of worker lists: who holds which evidence, and under which lineage."""

import itertools
from collections.abc import Hashable, Sequence
from dataclasses import replace

import numpy as np

from calibration.model import Worker, allocate_items

Path = tuple[Hashable, ...]
ROOT: Path = ("snapshot",)
REPOSITORY_SIZES = (231, 75, 44, 34, 32, 22, 22, 19, 10, 8, 2, 1)
UNEVEN_SIZES = (150, 50, 30, 20, 12, 8, 5, 3, 1, 1)


def build_group(count: int, shared: int, private: int, path: Path = ROOT) -> list[Worker]:
    """Return `count` workers with `shared` items in common and `private` items each."""
    items = allocate_items(shared)
    return [Worker(np.r_[items, allocate_items(private)], path) for _ in range(count)]


def build_branches(sizes: Sequence[int], shared: int, private: int) -> list[Worker]:
    """Return one group for each top-level branch."""
    groups = (build_group(size, shared, private, (*ROOT, i)) for i, size in enumerate(sizes))
    return list(itertools.chain.from_iterable(groups))


def assign_tree(workers: list[Worker], *fanouts: int, root: Path = ROOT) -> list[Worker]:
    """Spread `workers` evenly over the leaves of a tree."""
    paths = itertools.cycle(path[::-1] for path in itertools.product(*map(range, fanouts[::-1])))
    return [replace(worker, path=(*root, *next(paths))) for worker in workers]


def flatten_lineage(workers: list[Worker]) -> list[Worker]:
    return [replace(worker, path=ROOT) for worker in workers]


def report_as(workers: list[Worker], kind: str, **padding: int) -> list[Worker]:
    """Report the items as `kind`, with unique IDs of other kinds that carry no variance."""
    return [
        replace(w, evidence={kind: w.items} | {k: allocate_items(n) for k, n in padding.items()})
        for w in workers
    ]


def add_shared_ids(workers: list[Worker], kind: str, count: int) -> list[Worker]:
    """Add IDs that all workers report and that carry no variance."""
    ids = allocate_items(count)
    return [replace(worker, evidence=worker.get_evidence() | {kind: ids}) for worker in workers]


def hide_sharing(workers: list[Worker]) -> list[Worker]:
    return [replace(w, evidence={"test_case": allocate_items(len(w.items))}) for w in workers]


def vary_stddev(workers: list[Worker], ratio: float) -> list[Worker]:
    stddevs = np.random.default_rng(0).permutation(np.geomspace(1, ratio, len(workers))) * 0.4
    return [replace(w, item_stddev=stddev) for w, stddev in zip(workers, stddevs, strict=True)]


def sample_pool(count: int, pool_size: int, sizes: Sequence[int], skew: float) -> list[Worker]:
    """Return workers that sample one pool, with popularity proportional to rank ** -skew."""
    rng, pool = np.random.default_rng(0), allocate_items(pool_size)
    popularity = np.arange(1.0, pool_size + 1) ** -skew
    popularity /= popularity.sum()
    return [
        Worker(rng.choice(pool, rng.choice(sizes), replace=False, p=popularity))
        for _ in range(count)
    ]


def build_windows(count: int) -> list[Worker]:
    """Return workers on windows of 50 items that each start 5 items after the last."""
    items = allocate_items(5 * count + 50)
    return [Worker(items[5 * index : 5 * index + 50]) for index in range(count)]


def build_prefixes(count: int) -> list[Worker]:
    """Return workers on the first 10, 11, 12, ... items of one list."""
    items = allocate_items(10 + count)
    return [Worker(items[: 10 + index]) for index in range(count)]


def inherit_items(workers: list[Worker], count: int) -> list[Worker]:
    """Give every worker `count` more items from each of its ancestors."""
    prefixes = {w.path[:depth] for w in workers for depth in range(1, len(w.path) + 1)}
    items = {prefix: allocate_items(count) for prefix in sorted(prefixes, key=str)}
    return [
        replace(w, items=np.concatenate([w.items, *(items[w.path[:d]] for d in depths)]))
        for w in workers
        for depths in [range(1, len(w.path) + 1)]
    ]


def add_clones(workers: list[Worker], count: int, fresh_id_count: int = 0) -> list[Worker]:
    """Add `count` clones of the first worker, each with its own `fresh_id_count` observations."""
    clones = [replace(workers[0], clone_of=0)] * count
    return workers + report_as(clones, "test_case", observation=fresh_id_count)


def add_near_clones(workers: list[Worker], count: int) -> list[Worker]:
    """Add `count` clones of the first worker that each report one test case under a new ID."""
    items = workers[0].items
    return workers + [
        replace(workers[0], clone_of=0, evidence={"test_case": np.r_[items[1:], new_item]})
        for new_item in allocate_items(count)
    ]


def add_reexecutions(workers: list[Worker], counts: Sequence[int], is_copy: bool) -> list[Worker]:
    """Re-execute worker i `counts[i]` times with fresh IDs, and the same or a new outcome."""
    named = [replace(worker, name=f"worker-{i}") for i, worker in enumerate(workers)]
    return named + [
        replace(
            named[i], items=allocate_items(len(named[i].items)), clone_of=i if is_copy else None
        )
        for i, count in enumerate(counts)
        for _ in range(count)
    ]


def build_shards(sizes: Sequence[int], stddev: float, stddev_slope: float = 0.0) -> list[Worker]:
    """Return disjoint shards whose means differ by `stddev`, the largest shard's being lowest.

    The mean over all items is the true value. `stddev_slope` is the change of the logarithm of an
    item's standard deviation per unit of its mean.
    """
    ranks = np.argsort(np.argsort(-np.array(sizes), kind="stable"))
    offsets = (ranks - np.average(ranks, weights=sizes)) / ranks.std() * stddev
    return [
        Worker(allocate_items(size), offset=offset, item_stddev=0.4 * np.exp(stddev_slope * offset))
        for size, offset in zip(sizes, offsets, strict=True)
    ]


def split_shards(shards: list[Worker], size: int) -> list[Worker]:
    """Make each shard a branch of workers with about `size` items each."""
    return [
        replace(shard, items=items, path=(*ROOT, index))
        for index, shard in enumerate(shards)
        for items in np.array_split(shard.items, max(1, len(shard.items) // size))
    ]


def repeat_workers(workers: list[Worker], count: int) -> list[Worker]:
    """Let `count` workers in a row hold the items of each worker, as one group."""
    return [replace(w, group=index) for index, w in enumerate(workers) for _ in range(count)]


def assign_prompts(workers: list[Worker], count: int) -> list[Worker]:
    """Give all workers a system prompt, and each of `count` groups one more prompt."""
    system_prompt, *prompts = allocate_items(count + 1)
    groups = np.random.default_rng(0).permutation(len(workers)) % count
    return [
        replace(
            w, evidence=w.get_evidence() | {"prompt": np.r_[system_prompt, prompts[g]]}, group=g
        )
        for w, g in zip(workers, groups.tolist(), strict=True)
    ]


def add_forgery(workers: list[Worker], offset: float) -> list[Worker]:
    return [*workers, replace(workers[0], items=allocate_items(50), forged_offset=offset)]


def build_trunk() -> list[Worker]:
    """Return a worker that reports and is the only ancestor of a tree."""
    ancestor = Worker(allocate_items(30), ROOT, name="trunk")
    return [ancestor, *assign_tree(build_group(240, 0, 30), 8, root=(*ROOT, "trunk", "next"))]


def build_full_size(shared: int, private: int) -> list[Worker]:
    return assign_tree(build_group(40_000, shared, private), 10, 5, 5, 4, 4, 2)


def build_independent(count: int, size: int = 50) -> list[Worker]:
    return build_group(count, 0, size)
