"""The comparison of two record sets that are indexed in this process."""

from collections.abc import Iterable, Sequence
from dataclasses import replace

from forkline.pooling.index.pair_snapshot import PairSnapshot
from forkline.pooling.methods import compute_comparison, needs_union
from forkline.pooling.pool import LocalReduction, run_rounds
from forkline.records.encoding import Buffer
from forkline.results import Comparison
from forkline.schema import PoolingOptions


def compare_reductions(
    sides: Sequence[LocalReduction],
    all_buffers: Iterable[Buffer],
    options: PoolingOptions,
    needs_worker_layout: bool = False,
) -> Comparison:
    """Compare two `sides`, without the rule of gates. `all_buffers` has the records of both."""
    a, b = (replace(side.columns, needs_worker_layout=needs_worker_layout) for side in sides)
    union = None
    if needs_union(a, b):
        sides = [*sides, LocalReduction(all_buffers, options, len(sides[0].snapshots))]
        union = sides[2].columns
    partitions = zip(*(side.snapshots for side in sides), strict=True)
    snapshots = [PairSnapshot(*partition) for partition in partitions]
    return run_rounds(compute_comparison(a, b, union, options), snapshots)
