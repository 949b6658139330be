"""Uploads, evictions and deletions of the summary files on a node's disk."""

import asyncio

import pytest

from forkline.archives import summary_keeper
from forkline.records.formats import summary_format
from forkline.service.cluster_service import ClusterService
from tests.archives.tier.test_archive_tier import (
    LARGE_CACHE_BYTES,
    get_stream,
    restart_nodes,
    seal_and_upload,
    wait_until,
)
from tests.simulator import progress
from tests.simulator.cluster import RESERVED_DISK_BYTES
from tests.simulator.disk import CAPACITY_BYTES
from tests.simulator.object_store import LAYOUT
from tests.simulator.script import run_script

FILE_COUNT, PAYLOAD_BYTES = 4, 1000
SETTLING_SECONDS = 3 * summary_keeper.EVICTION_INTERVAL_SECONDS


async def restart_with_summaries(script):
    """Give the first node `FILE_COUNT` files, and return their contents by object key."""
    stream_id, file_system = get_stream(script).stream_id, script.cluster.machines[0].file_system
    script.cluster.machines[0].kill_node()
    files, objects = file_system.take_snapshot(), {}
    for index in range(FILE_COUNT):
        key = summary_format.compute_summary_key(bytes([index]))
        name = summary_format.format_summary_name(key)
        content = summary_format.pack_summary(stream_id, key, bytes(PAYLOAD_BYTES))
        files[f"{summary_format.SUMMARY_DIRECTORY}/{name}"] = content
        objects[LAYOUT.format_summary_key(stream_id, name)] = content
    file_system.restore_snapshot(files)
    await restart_nodes(script)
    return objects


def count_summary_files(script):
    paths = script.cluster.machines[0].file_system.files
    return sum(path.endswith(summary_format.SUMMARY_SUFFIX) for path in paths)


def read_summary_objects(script):
    objects = script.cluster.bucket.objects
    return {key: objects[key] for key in objects if key.endswith(summary_format.SUMMARY_SUFFIX)}


def test_files_that_exist_at_a_start_are_uploaded_and_are_deleted_with_their_run():
    async def steps(script):
        await seal_and_upload(script)
        expected = await restart_with_summaries(script)
        await wait_until(lambda: read_summary_objects(script) == expected)
        assert count_summary_files(script) == FILE_COUNT
        assert await script.client.delete_run(script.cluster.machines[0]) == "ok"
        await wait_until(lambda: not (count_summary_files(script) or read_summary_objects(script)))

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)


def test_files_above_their_fraction_of_the_cache_are_evicted_only_after_their_upload():
    async def steps(script):
        await seal_and_upload(script)
        script.cluster.bucket.refused_operations = {"write"}
        expected = await restart_with_summaries(script)
        await asyncio.sleep(SETTLING_SECONDS)
        assert count_summary_files(script) == FILE_COUNT
        script.cluster.bucket.refused_operations = set()
        await wait_until(lambda: read_summary_objects(script) == expected)
        await asyncio.sleep(SETTLING_SECONDS)
        assert count_summary_files(script) == 1

    cache_bytes = int(1.5 * PAYLOAD_BYTES / summary_keeper.MAX_CACHE_FRACTION)
    run_script(steps, archive_cache_bytes=cache_bytes)


@pytest.mark.parametrize(
    ("limit_name", "limit"), [("MAX_FILE_COUNT", 2), ("MAX_TOTAL_BYTES", 2.5 * PAYLOAD_BYTES)]
)
def test_node_without_a_bucket_evicts_above_a_limit_and_on_a_full_disk(
    monkeypatch, limit_name, limit
):
    async def steps(script):
        await seal_and_upload(script)
        await restart_with_summaries(script)
        await asyncio.sleep(SETTLING_SECONDS)
        assert count_summary_files(script) == 2
        script.cluster.machines[0].file_system.free_bytes = RESERVED_DISK_BYTES
        await wait_until(lambda: not count_summary_files(script))
        script.cluster.machines[0].file_system.free_bytes = CAPACITY_BYTES

    monkeypatch.setattr(summary_keeper, limit_name, limit)
    run_script(steps)


@pytest.mark.parametrize("is_scrubbed", [False, True])
def test_damaged_file_is_removed_and_never_uploaded(is_scrubbed):
    async def steps(script):
        await seal_and_upload(script)
        script.cluster.bucket.refused_operations = set() if is_scrubbed else {"write"}
        expected = await restart_with_summaries(script)
        if is_scrubbed:
            await wait_until(lambda: read_summary_objects(script) == expected)
        machine = script.cluster.machines[0]
        name = min(expected).rpartition("/")[2]
        file = machine.file_system.files[f"{summary_format.SUMMARY_DIRECTORY}/{name}"]
        file.cached = file.durable = file.cached[:-1] + b"?"
        if is_scrubbed:
            await progress.run_operation(script.cluster, ClusterService.start_scrub)
        else:
            script.cluster.bucket.refused_operations = set()
            del expected[min(expected)]
        await wait_until(lambda: count_summary_files(script) == FILE_COUNT - 1)
        await wait_until(lambda: read_summary_objects(script) == expected)

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)
