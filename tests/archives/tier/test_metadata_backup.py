"""The order of the segments that a cluster writes."""

import asyncio
from unittest import mock

import pytest

from forkline.archives.tier.backup_segments import FIRST_PASS_NUMBER, SegmentName, list_segments
from forkline.metadata.change_log import SERIES_KEY
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import call_ingress
from tests.simulator.unchecked_steps import create_sealed_run, simulate


def test_pass_outranks_the_changes_of_its_revision():
    """The pass reads a run later, so it can have an upload that the other segment lacks."""

    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        for index in range(10):
            writes = {SERIES_KEY: bytes([index])}  # begins a pass
            await call_ingress(machine, lambda i, w=writes: i.runs._context.registry.commit({}, w))
            await asyncio.sleep(3)
            segments = await list_segments(bucket, LAYOUT.segment_directory)
            [(name, newer_key), (other_name, older_key)] = segments
            written_keys = [key for key in bucket.objects if key in (older_key, newer_key)]
            assert (name, written_keys) == (other_name, [older_key, newer_key])

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize(
    "written_names",
    [
        pytest.param([(0, 90, 1), (1, 10, 2), (1, 20, 2)], id="recovery"),
        pytest.param([(0, 10, 2), (0, 20, 1), (1, 5, 3)], id="stray pass, then a recovery"),
        pytest.param([(1, 30, 2), (0, 10, 3), (0, 20, 3)], id="return from a recovery"),
        pytest.param([(1, 30, 2), (0, 10, 4), (0, 20, 3)], id="return, then a stray pass"),
        pytest.param([(2, 30, 3), (0, 40, 4), (1, 10, 5)], id="return, then a recovery"),
        pytest.param([(1, 30, 2), (0, 20, 3), (1, 5, FIRST_PASS_NUMBER)], id="upgrade"),
    ],
)
def test_segments_of_0_5_0_are_listed_newest_first(written_names):
    keys = [f"runs/{SegmentName(*name).format_name(b'0')}" for name in written_names]
    store = mock.Mock(list_keys=mock.AsyncMock(return_value=sorted(keys)))
    assert [key for _, key in asyncio.run(list_segments(store, "runs"))] == keys[::-1]
