"""The order of the segments that a cluster writes."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.archives.tier.backup_segments import (
    FIRST_PASS_NUMBER,
    SegmentName,
    decode_segment,
    encode_segment,
    list_segments,
)
from forkline.metadata.change_log import SERIES_KEY
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import call_ingress
from tests.simulator.unchecked_steps import create_sealed_run, get_stored_run, simulate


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


@pytest.mark.parametrize("rewritten_kinds", [{0}, {1}, {0, 1}], ids=["changes", "pass", "both"])
def test_pruning_keeps_the_order_of_an_abandoned_pass_and_its_changes(rewritten_kinds):
    """The pruner rewrites a segment that has both a lost run and a run that the cluster has."""

    async def steps(cluster):
        [machine], bucket = cluster.machines, cluster.bucket
        await create_sealed_run(machine)
        run, lost_ids = get_stored_run(cluster), [f"lost-{index}" for index in range(20)]
        for revision, run_id in enumerate(lost_ids):
            name = SegmentName(0, 10**6 + revision, FIRST_PASS_NUMBER)
            for is_pass in 0, 1:
                runs = [replace(run, run_id=run_id, version=is_pass)]
                runs += [run] if is_pass in rewritten_kinds else []
                key = f"{LAYOUT.segment_directory}/{name.format_name(bytes([is_pass] * 8))}"
                bucket.objects[key] = encode_segment(runs)
        await call_ingress(machine, lambda ingress: ingress.cluster.start_scrub())
        await asyncio.sleep(10)
        versions = {run_id: [] for run_id in lost_ids}
        for name, key in await list_segments(bucket, LAYOUT.segment_directory):
            if name.pass_number == FIRST_PASS_NUMBER:
                [lost_run] = decode_segment(bucket.objects[key])
                versions[lost_run.run_id].append(lost_run.version)
        assert versions == {run_id: [1, 0] for run_id in lost_ids}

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
