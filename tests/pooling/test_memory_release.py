"""A reduce leaves no reference cycle, which would keep an evicted index until a full collection."""

import gc

import msgspec
import pytest

import forkline
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload


@pytest.mark.parametrize("pattern", ["shared", "inherited", "zipf", "distinct"])
@pytest.mark.parametrize(
    ("score_type", "tag_count"), [("none", 0), ("pass-fail", 3), ("graded", 3)]
)
def test_reduce_leaves_no_cyclic_garbage(pattern, score_type, tag_count):
    workload = Workload(
        worker_count=60,
        ids_per_record=20,
        pattern=pattern,
        score_type=score_type,
        tag_count=tag_count,
    )
    generator = RecordGenerator(workload)
    records = list(map(msgspec.json.decode, generator.generate_lines(generator.plan_executions())))
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        forkline.explain(records)
        forkline.compare(records, records[:40])
        gc.collect()
        modules = {(type(item).__module__, type(item).__name__) for item in gc.garbage}
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert not {name for module, name in modules if module.startswith("forkline.pooling")}
