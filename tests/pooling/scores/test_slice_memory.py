"""The fits of a run's slices are not in memory at once."""

import random
import tracemalloc
from dataclasses import replace

from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from forkline.pooling.queries import RoundsCache
from forkline.pooling.scores import covered_fits

WORKER_COUNT = 10_000


def measure_explanation_bytes(tag_count):
    rng = random.Random(0)
    tags = [{f"g{n}": rng.choice("ny") for n in range(tag_count)} for _ in range(100)]
    records = (
        {"worker_id": f"w{i}", "scores": {f"t{n}": rng.getrandbits(1)}, "tags": {f"t{n}": tags[n]}}
        | {"lineage": ["snapshot"]}
        for i, n in enumerate(rng.choices(range(100), k=WORKER_COUNT))
    )
    reduction = LocalReduction(encode_records(records))
    columns = replace(reduction.columns, cache=RoundsCache())
    reduction.run_rounds(compute_explanation(columns, DEFAULT_OPTIONS))  # loads kernels
    tracemalloc.start()
    try:
        reduction.run_rounds(compute_explanation(reduction.columns, DEFAULT_OPTIONS))
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_32_slices_take_less_than_twice_the_memory_of_4(monkeypatch):
    monkeypatch.setattr(covered_fits, "_MAX_FITTED_RECORD_COUNT", 4 * WORKER_COUNT)
    assert measure_explanation_bytes(16) < 2 * measure_explanation_bytes(2)
