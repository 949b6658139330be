"""The metadata store keeps only the digest of an archived result, and a start skips such runs."""

import asyncio

import pytest

from forkline.archives.result_archiver import ResultArchiver
from forkline.reconciliation.run_reconciler import RunReconciler
from tests.archives.tier.test_archive_tier import (
    LARGE_CACHE_BYTES,
    count_files,
    restart_nodes,
    seal_and_upload,
    seal_run,
    wait_until,
)
from tests.simulator.rolling_replacement import wait_until_ready, wipe_disk
from tests.simulator.script import run_script


@pytest.mark.parametrize("options", [{}, {"archive_cache_bytes": 0}])
def test_result_is_read_from_the_archive_after_all_disks_were_replaced(options):
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        assert b"record_set_digest" not in script.checker.stored.result
        for machine in cluster.machines:
            wipe_disk(cluster, machine)
            await wait_until_ready(cluster, cluster.machines)
        assert await script.client.get_result(machine, include_record_ids=False) == "ok"

    run_script(steps, **options)


def test_home_group_serves_the_result_while_the_bucket_is_down():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        await restart_nodes(script)
        cluster.bucket.refused_operations = {"read"}
        for machine in cluster.machines:
            assert await script.client.get_result(machine, include_record_ids=False) == "ok"
        cluster.bucket.refused_operations = set()

    run_script(steps, archive_cache_bytes=0)


def test_result_stays_whole_until_every_archive_has_it(monkeypatch):
    async def steps(script):
        async def read_other_result(archiver, run):
            is_first = archiver._context.settings.name == script.cluster.machines[0].node_name
            return b"{}" if is_first else run.result

        with monkeypatch.context() as patch:
            patch.setattr(ResultArchiver, "_read_file", read_other_result)
            await seal_run(script)
            await asyncio.sleep(5)
        run = script.checker.stored
        assert (run.is_active, run.result_digest) == (False, None)
        await restart_nodes(script)

    run_script(steps)


def test_start_reads_no_uploaded_run_without_a_file(monkeypatch):
    async def steps(script):
        await seal_and_upload(script)
        with monkeypatch.context() as patch:
            patch.setattr(RunReconciler, "mark_if_pending", lambda _, run: swept_runs.append(run))
            await restart_nodes(script)

    swept_runs = []
    run_script(steps, archive_cache_bytes=0)
    assert swept_runs == []


def test_cached_files_of_uploaded_runs_are_evicted_after_a_start():
    async def steps(script):
        await seal_and_upload(script)
        assert count_files(script) == [1, 1, 1]
        await restart_nodes(script, archive_cache_bytes=0)
        await wait_until(lambda: count_files(script) == [0, 0, 0])

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)
