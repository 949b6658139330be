"""One request causes a bounded number of further requests, and replies of a bounded size."""

import asyncio
import contextlib
import multiprocessing
from types import SimpleNamespace

from forkline.errors import UnavailableError
from forkline.pooling.pool import encode_records
from forkline.reduce import dispatch
from forkline.reduce.archive_builder import iterate_pages
from forkline.reduce.tree import TreeNode
from forkline.settings import MIB
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.reduce.harness import NODES, ReduceCluster, generate_records


@xfail_with_trigger("every level of the reduce tree repeats a failed subtree on all replicas")
def test_failed_partition_is_not_retried_by_every_level(tmp_path, monkeypatch, has_trigger):
    partition_count, answer_partition = 5, TreeNode._answer_own_partition
    failure_count = multiprocessing.Value("q")

    async def fail_last_partition(tree, request):
        if request.partitions[0] < partition_count - 1:
            return await answer_partition(tree, request)
        with failure_count.get_lock():
            failure_count.value += 1
        raise UnavailableError("the run was deleted")

    monkeypatch.setattr(TreeNode, "_answer_own_partition", fail_last_partition)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)
    cluster = ReduceCluster(tmp_path, generate_records(20), reduce_fan_in=1 if has_trigger else 4)

    async def read_result():
        async with cluster.start() as client:
            with contextlib.suppress(UnavailableError):
                selection = cluster.select(partition_count=partition_count)
                await client.compute_result(selection, "provisional")

    asyncio.run(read_result())
    assert failure_count.value
    assert_correct(failure_count.value <= len(NODES) ** 2, failure_count.value)


@xfail_with_trigger("an export page ends by its stored size, and a metric's name is stored once")
def test_export_page_has_a_bounded_rendered_size(has_trigger):
    metrics = {str(index).ljust(400 if has_trigger else 2, "m"): 1 for index in range(16)}
    scores = {f"test-{index}": metrics for index in range(100)}
    records = [{"worker_id": str(index), "scores": scores} for index in range(40)]
    buffer = memoryview(b"".join(encode_records(records)))
    files = SimpleNamespace(archive_path=None, iterate_buffers=lambda: [buffer])
    size = max(len(page.ndjson) for page in iterate_pages([files], b""))
    assert_correct(size <= 8 * MIB, size)
