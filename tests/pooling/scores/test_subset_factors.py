"""Records without a score in a slice or metric do not narrow its interval."""

import numpy as np
import pytest

from forkline import compare, explain, pool
from tests.pooling.scores.score_builders import build_record, get_width, name_scores

WHERE = {"benchmark": "0"}


def draw_benchmarks(seed, is_nested):
    """Return 40 records for each of six benchmarks, whose five prompts or subforks have effects."""
    rng, records = np.random.default_rng(seed), []
    effects = rng.normal(0, 0.5, (6, 5))
    for n, (benchmark, group, fork) in enumerate(np.ndindex(6, 5, 8)):
        scores = name_scores(rng.normal(effects[benchmark, group], 1, 10).tolist(), 10 * n)
        fields = {"tags": {test: {"benchmark": str(benchmark)} for test in scores}}
        fields |= {} if is_nested else {"evidence": {"prompt": [f"{benchmark}-{group}"]}}
        lineage = [f"b{benchmark}", f"f{group}"] if is_nested else [f"f{fork}"]
        records.append(build_record(n, scores, "s", *lineage, **fields))
    return records


@pytest.mark.parametrize("is_nested", [False, True], ids=["prompts", "subforks"])
def test_slice_is_as_wide_as_its_records_alone(is_nested):
    a, b = (draw_benchmarks(seed, is_nested) for seed in range(2))

    expected = get_width(pool(a[:40]).interval)

    assert get_width(pool(a, where=WHERE).interval) == pytest.approx(expected)
    assert get_width(explain(a).slices[0].interval) == pytest.approx(expected)
    assert get_width(compare(a, b, where=WHERE).interval) == pytest.approx(
        get_width(compare(a[:40], b[:40]).interval)
    )


def test_null_records_without_a_lineage_keep_the_forks():
    records = draw_benchmarks(0, is_nested=True)[:40]
    null_records = [build_record(n, name_scores([None] * 10, 10 * n)) for n in range(40, 46)]

    width = get_width(pool(records + null_records).interval)

    assert width == pytest.approx(get_width(pool(records).interval))
