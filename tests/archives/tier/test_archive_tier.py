"""Uploads, evictions and deletions of archives under crashes and faults of the object store."""

import asyncio
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from forkline.archives import run_queue
from forkline.archives.tier import metadata_backup, object_ownership
from forkline.archives.tier.backup_segments import (
    FIRST_PASS_NUMBER,
    SegmentName,
    decode_segment,
    encode_segment,
    parse_segment_name,
)
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import ForklineError, ObjectStoreError
from forkline.metadata import change_log
from forkline.metadata.cluster_flags import RESTORED_COPY_KEY
from forkline.metadata.model import decode_value, encode_value
from forkline.schema import RunConfig
from forkline.service.background import maintenance
from forkline.service.cluster_identity import mark_restored_copy
from forkline.service.cluster_service import ClusterService
from tests.simulator import progress, simulation
from tests.simulator.client import RunClient, read_export
from tests.simulator.cluster import RESERVED_DISK_BYTES
from tests.simulator.disk import CAPACITY_BYTES
from tests.simulator.object_store import LAYOUT, OPERATIONS, ObjectServer
from tests.simulator.reducers import create_record
from tests.simulator.rolling_replacement import wait_until_ready, wipe_disk
from tests.simulator.script import run_script
from tests.simulator.steps import call_ingress

LARGE_CACHE_BYTES = 2**30


def get_stream(script):
    return script.checker.stored.streams[0]


def count_files(script):
    volumes = [machine.file_system.files for machine in script.cluster.nodes.values()]
    return [sum(path.endswith(".archive") for path in files) for files in volumes]


async def wait_until(condition):
    await progress.wait_until_resolved(lambda: None if condition() else "the test's condition")


async def wait_until_idle(script):
    await progress.wait_until_resolved(lambda: progress.find_unfinished_work(script.cluster))


async def seal_run(script):
    assert await script.client.seal(script.cluster.machines[0], True) == "ok"


async def seal_and_upload(script):
    await seal_run(script)
    await wait_until_idle(script)


async def restart_nodes(script, **settings):
    for machine in script.cluster.machines:
        machine.settings = replace(machine.settings, **settings)
        await script.restart(machine)
        await wait_until_ready(script.cluster, [machine])


@pytest.mark.parametrize("event", ["write object", "read object"])
@pytest.mark.parametrize("delay_seconds", [0, 0.002, 0.005, 0.01])
def test_upload_survives_the_loss_of_its_disk_and_leaves_one_object(event, delay_seconds):
    async def steps(script):
        cluster = script.cluster
        cluster.triggers[event] = lambda machine: cluster.controller.call_later(
            delay_seconds, wipe_disk, cluster, machine
        )
        await seal_and_upload(script)
        assert not cluster.triggers
        assert cluster.bucket.list_archive_keys() == [get_stream(script).stored_object.key]
        assert count_files(script) == [0, 0, 0]

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize(
    ("attribute", "value"),
    [
        *(("refused_operations", {name}) for name in ("write", "read", "list")),
        ("corruption_probability", 1),
    ],
)
def test_failing_bucket_keeps_all_copies_and_is_reported(attribute, value):
    async def steps(script):
        cluster, healthy_value = script.cluster, getattr(script.cluster.bucket, attribute)
        setattr(cluster.bucket, attribute, value)
        await seal_run(script)
        await asyncio.sleep(2)
        assert (count_files(script), get_stream(script).stored_object) == ([1, 1, 1], None)
        assert all(machine.get_status().object_store.error for machine in cluster.machines)
        await wait_until_ready(cluster, cluster.machines)
        setattr(cluster.bucket, attribute, healthy_value)

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("is_removal", [False, True])
@pytest.mark.parametrize("trigger", ["scrub", "eviction"])
def test_damaged_object_is_replaced_from_the_last_cached_copy(is_removal, trigger):
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        for machine in cluster.machines[1:]:
            wipe_disk(cluster, machine)
            await wait_until_ready(cluster, [machine])
        assert count_files(script) == [1, 0, 0]
        damaged = get_stream(script).stored_object
        cluster.bucket.damage_object(damaged.key, is_removal=is_removal)
        if trigger == "scrub":
            await progress.run_operation(cluster, ClusterService.start_scrub)
        else:
            await restart_nodes(script, archive_cache_bytes=0)
        await wait_until(lambda: get_stream(script).stored_object not in (None, damaged))

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)


def test_unreadable_object_is_retried_with_backoff_and_its_file_stays(monkeypatch):
    async def steps(script):
        async def refuse_archives(key):
            if key.endswith(".archive"):
                refused_keys.append(key)
                raise ObjectStoreError("injected refusal")
            yield b""

        await seal_and_upload(script)
        with monkeypatch.context() as patch:
            refused_keys = []
            patch.setattr(script.cluster.bucket, "read_object", refuse_archives)
            await restart_nodes(script, archive_cache_bytes=0)
            await asyncio.sleep(2)
            refused_keys.clear()
            await asyncio.sleep(10 * run_queue.MAX_RETRY_SECONDS)
            assert count_files(script) == [1, 1, 1]
            assert len(refused_keys) <= 3 * 11

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)


@pytest.mark.parametrize("state", ["closed", "archived"])
def test_upload_that_the_metadata_has_forgotten_is_found(state):
    """A recovery of the metadata keeps a stream's digest, but can choose a value from before."""

    async def steps(script):
        await seal_run(script)
        manifest = get_stream(script).manifest if state == "closed" else None
        await wait_until_idle(script)
        stream = get_stream(script)
        script.checker.stored = script.checker.stored.replace_stream(stream.stream_id, state=state)

        async def forget_upload(service):
            await service._context.registry.modify_run(
                script.client.run_id,
                lambda run: run.replace_stream(
                    stream.stream_id, state=state, manifest=manifest, stored_object=None
                ),
            )

        assert await progress.run_operation(script.cluster, forget_upload) == "ok"
        await wait_until_idle(script)
        assert get_stream(script).stored_object == stream.stored_object

    run_script(steps, archive_cache_bytes=0)


def test_objects_stay_until_the_tombstone_is_confirmed():
    async def steps(script):
        bucket = script.cluster.bucket
        await seal_and_upload(script)
        blockage = script.block("WitnessRuns")
        assert await script.client.delete_run(script.cluster.machines[0]) == "unavailable"
        await asyncio.sleep(5)
        assert script.checker.stored.is_deleted
        assert len(bucket.list_archive_keys()) == 1
        bucket.refused_operations = {"delete"}
        script.unblock(blockage)
        await restart_nodes(script)
        bucket.refused_operations = set()
        await wait_until(lambda: not bucket.list_archive_keys())

    run_script(steps, archive_cache_bytes=0)


def test_scrub_deletes_an_upload_that_arrived_after_the_deletion():
    async def steps(script):
        bucket = script.cluster.bucket
        await seal_and_upload(script)
        objects = bucket.objects.copy()
        assert await script.client.delete_run(script.cluster.machines[0]) == "ok"
        await wait_until_idle(script)
        bucket.objects.update(objects)
        await progress.run_operation(script.cluster, ClusterService.start_scrub)
        await wait_until(lambda: not bucket.list_archive_keys())

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("has_other_bucket", [False, True])
def test_node_without_the_clusters_bucket_reports_it_and_changes_no_object(has_other_bucket):
    async def steps(script):
        cluster, other_bucket = script.cluster, ObjectServer(script.cluster, script.cluster.rng)
        await seal_and_upload(script)
        stored = get_stream(script).stored_object
        for machine in cluster.machines:
            machine.bucket = other_bucket if has_other_bucket else None
        await restart_nodes(script)
        await progress.run_operation(cluster, ClusterService.start_scrub)
        assert await script.client.export_records(machine) == "unavailable"
        await asyncio.sleep(2)
        assert "--object-store-url" in machine.get_status().object_store.error
        assert (get_stream(script).stored_object, other_bucket.objects) == (stored, {})
        for machine in cluster.machines:
            machine.bucket = cluster.bucket
        await restart_nodes(script)

    run_script(steps, archive_cache_bytes=0)


def test_uploaded_run_survives_the_removal_of_all_its_replicas():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        home_names = cluster.list_homes(script.client.run_id)[0].names
        names = tuple(sorted(cluster.nodes.keys() - {*home_names}))
        stream_id = get_stream(script).stream_id

        async def move_stream(service):
            await service._context.registry.modify_run(
                script.client.run_id, lambda run: run.replace_stream(stream_id, replicas=names)
            )

        await progress.run_operation(cluster, move_stream)
        await wait_until_idle(script)
        for name in names:
            cluster.nodes.pop(name).lose_power()
        await progress.complete_membership_changes(cluster, list(names))
        version = script.checker.stored.version
        assert await script.client.export_records(progress.choose_machine(cluster)) == "ok"
        await wait_until_idle(script)
        assert (script.checker.stored.version, count_files(script)) == (version, [0, 0, 0])

    run_script(steps, 6, archive_cache_bytes=0)


def test_silent_node_is_replaced_without_a_copy_while_the_bucket_is_down():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        cluster.bucket.refused_operations = {"read"}
        name = get_stream(script).replicas[0]
        cluster.nodes.pop(name).lose_power()
        await wait_until(lambda: progress.list_nodes(cluster, "removed") == [name])
        assert name in get_stream(script).replicas
        cluster.bucket.refused_operations = set()

    run_script(steps, 4, archive_cache_bytes=0, replace_after_seconds=1)


def test_open_late_stream_does_not_delay_the_removal_of_a_node_of_an_uploaded_stream():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        name = get_stream(script).replicas[0]
        cluster.nodes.pop(name).lose_power()
        async with asyncio.timeout(10):
            for index in itertools.count(1):
                record = create_record(script.client.run_id, index)
                await script.client.submit(progress.choose_machine(cluster), [record])
                await asyncio.sleep(0.05)
                if progress.list_nodes(cluster, "removed") == [name]:
                    break

    with pytest.MonkeyPatch.context() as patch:
        for name in "LATE_STREAM_SECONDS", "MAX_LATE_STREAM_SECONDS":
            patch.setitem(simulation.REDUCED_CONSTANTS, (maintenance, name), 15)
        run_script(steps, 4, archive_cache_bytes=0, replace_after_seconds=1)


def test_disk_that_is_short_of_space_evicts_below_the_cache_size():
    async def steps(script):
        await seal_and_upload(script)
        file_system = script.cluster.machines[0].file_system
        file_system.free_bytes = RESERVED_DISK_BYTES
        await wait_until(lambda: count_files(script) == [0, 1, 1])
        file_system.free_bytes = CAPACITY_BYTES

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)


def test_fetch_that_outlasts_the_timeout_of_a_replica_succeeds_on_one_node():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        cluster.bucket.min_latency_seconds = cluster.bucket.max_latency_seconds = 1
        assert await script.client.export_records(cluster.machines[0]) == "ok"
        assert sum(m.get_status().object_store.fetch_count for m in cluster.machines) == 1

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("original", ["running", "stopped after a renewal", "stopped"])
def test_cluster_on_copied_block_devices_changes_no_object_until_it_is_promoted(original):
    """After a reboot of all nodes, the test renews the claim as their original would."""

    async def steps(script):
        cluster, objects = script.cluster, script.cluster.bucket.objects

        async def renew_claim():
            while original != "stopped":
                claim = decode_value(objects[LAYOUT.claim_key], object_ownership.Claim)
                objects[LAYOUT.claim_key] = encode_value(
                    replace(claim, sequence=claim.sequence + 1)
                )
                await asyncio.sleep(object_ownership.RENEWAL_SECONDS)

        await seal_and_upload(script)
        await progress.stop_machines(cluster.machines)
        for machine in cluster.machines:
            machine.is_offline = False
            machine.start()
        if original == "running":
            await wait_until_ready(cluster, cluster.machines)
        renewals = cluster.start_task(renew_claim())
        await wait_until_ready(cluster, cluster.machines)
        assert await script.client.export_records(machine) == "ok"
        if original != "running":
            renewals.cancel()
        expected_keys = sorted(objects)
        assert await script.client.delete_run(machine) == "ok"
        await asyncio.sleep(20 * object_ownership.RENEWAL_SECONDS)
        assert sorted(objects) == expected_keys
        assert machine.get_status().object_store.error == object_ownership.FOREIGN_OWNER_MESSAGE
        renewals.cancel()
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"
        await wait_until(lambda: not cluster.bucket.list_archive_keys())

    run_script(steps, archive_cache_bytes=0)


def test_emptied_bucket_is_an_outage_and_no_damaged_object(monkeypatch):
    """The read of the object fails before the next periodic probe misses the marker."""

    async def steps(script):
        cluster, objects = script.cluster, script.cluster.bucket.objects
        await seal_and_upload(script)
        stored, contents = get_stream(script).stored_object, objects.copy()
        with monkeypatch.context() as patch:
            patch.setattr(ObjectStoreMonitor, "require_no_error", lambda _: None)
            patch.setattr(ObjectStoreMonitor, "wait_until_usable", lambda _: asyncio.sleep(0))
            objects.clear()
            assert await script.client.export_records(cluster.machines[0]) == "unavailable"
            await asyncio.sleep(2)
        assert get_stream(script).stored_object == stored
        objects.update(contents)

    run_script(steps, archive_cache_bytes=0)


def test_lag_of_the_metadata_outlasts_a_restart_and_another_node_ends_it():
    async def steps(script):
        cluster, (first, second, _) = script.cluster, script.cluster.machines
        await seal_and_upload(script)
        cluster.bucket.refused_operations = {"write"}
        assert await script.client.delete_run(first) == "ok"
        await asyncio.sleep(20)
        await restart_nodes(script)
        await asyncio.sleep(1)
        assert second.get_status().object_store.backup_lag_seconds > 20
        assert not cluster.bucket.read_backup()[script.client.run_id].is_deleted
        first.kill_node()
        cluster.bucket.refused_operations = set()
        await wait_until(lambda: second.get_status().object_store.backup_lag_seconds < 1)
        assert cluster.bucket.read_backup()[script.client.run_id].is_deleted
        first.start()

    run_script(steps, archive_cache_bytes=0)


def test_changes_that_fill_several_segments_leave_no_old_value_in_the_newest():
    async def steps(script):
        cluster, machine = script.cluster, script.cluster.machines[0]
        await seal_and_upload(script)
        for index in range(8):  # the order of those segments is random
            clients = [RunClient(cluster, f"{name}-{index}", RunConfig()) for name in "abc"]
            assert await clients[2].create_run(machine) == "ok"
            while clients[2].run_id not in cluster.bucket.read_backup():
                await asyncio.sleep(0.1)
            for client in clients[:2]:
                assert await client.create_run(machine) == "ok"
            for client in clients:
                assert await client.delete_run(machine) == "ok"
            await wait_until_idle(script)

    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(simulation.REDUCED_CONSTANTS, (change_log, "MAX_CHANGE_COUNT"), 100)
        patch.setitem(simulation.REDUCED_CONSTANTS, (metadata_backup, "MAX_TAIL_RUN_COUNT"), 100)
        patch.setitem(simulation.REDUCED_CONSTANTS, (metadata_backup, "INTERVAL_SECONDS"), 1)
        patch.setitem(simulation.REDUCED_CONSTANTS, (metadata_backup, "TAKEOVER_SECONDS"), 5)
        run_script(steps, archive_cache_bytes=0)


def test_cluster_that_is_behind_its_claim_replaces_the_segments_of_the_later_state():
    async def steps(script):
        bucket = script.cluster.bucket
        await seal_and_upload(script)
        abandoned = replace(script.checker.stored, version=99, edited_labels={"stage": "lost"})
        name = SegmentName(0, 10**6, FIRST_PASS_NUMBER + 4).format_name(b"0")
        key = f"{LAYOUT.segment_directory}/{name}"
        bucket.objects[key] = encode_segment([abandoned])
        claim = decode_value(bucket.objects[LAYOUT.claim_key], object_ownership.Claim)
        bucket.objects[LAYOUT.claim_key] = encode_value(replace(claim, sequence=10**6))
        await wait_until(lambda: not bucket.read_backup()[script.client.run_id].labels)

    run_script(steps, archive_cache_bytes=0)


def copy_bucket(cluster):
    bucket = ObjectServer(cluster, cluster.rng)
    bucket.objects.update(cluster.bucket.objects)
    return bucket


async def stop_and_start_nodes(script, change, *, is_reboot=False):
    cluster = script.cluster
    if is_reboot:
        await progress.stop_machines(cluster.machines)
    for machine in cluster.machines:
        machine.kill_node()
    await asyncio.sleep(1)
    change()
    for machine in cluster.machines:
        machine.is_offline = False
        machine.start()
    await wait_until_ready(cluster, cluster.machines)


def test_node_with_the_url_from_before_a_move_writes_nothing_and_fails_the_status():
    async def steps(script):
        cluster, first = script.cluster, script.cluster.machines[0]
        settings, expected_objects = first.settings, {}

        def keep_old_url():
            first.bucket = copy_bucket(cluster)
            first.settings = replace(settings, object_store_url="s3://old")
            expected_objects.update(first.bucket.objects)

        await stop_and_start_nodes(script, keep_old_url)
        await seal_run(script)
        await wait_until(lambda: get_stream(script).stored_object)
        await wait_until(lambda: cluster.bucket.read_backup()[script.client.run_id].result)
        assert first.bucket.objects == expected_objects
        assert "--object-store-url" in first.get_status().object_store.error
        first.bucket, first.settings = cluster.bucket, settings
        await script.restart(first)

    run_script(steps, archive_cache_bytes=0)


def test_node_that_restarts_with_the_endpoint_of_a_current_copy_displaces_no_peer():
    async def steps(script):
        cluster, (first, *others) = script.cluster, script.cluster.machines
        first.bucket = copy_bucket(cluster)
        expected_objects = first.bucket.objects.copy()
        await script.restart(first)
        await asyncio.sleep(3)
        assert [machine.get_status().object_store.error for machine in others] == [None, None]
        await seal_run(script)
        await wait_until(lambda: get_stream(script).stored_object)
        assert {key: value for key, value in first.bucket.objects.items() if value} == {
            key: value for key, value in expected_objects.items() if value
        }
        assert "endpoint" in first.get_status().object_store.error
        first.bucket = cluster.bucket
        await script.restart(first)

    run_script(steps, archive_cache_bytes=0)


def test_cluster_that_returns_to_an_outdated_copy_of_its_prefix_writes_nothing():
    async def steps(script):
        cluster, outdated = script.cluster, copy_bucket(script.cluster)
        expected_objects = outdated.objects.copy()

        def use_bucket(bucket):
            for machine in cluster.machines:
                machine.bucket = bucket

        await restart_nodes(script)
        await seal_and_upload(script)
        await stop_and_start_nodes(script, lambda: use_bucket(outdated))
        await asyncio.sleep(3)
        assert outdated.objects == expected_objects
        assert all("marker" in m.get_status().object_store.error for m in cluster.machines)
        await stop_and_start_nodes(script, lambda: use_bucket(cluster.bucket))

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("next_event", ["restart", "change", "none"])
def test_objects_that_a_copy_from_the_last_start_lacks_are_uploaded_again(next_event):
    async def steps(script):
        cluster = script.cluster
        await wait_until(lambda: cluster.bucket.read_backup())
        copied_objects = cluster.bucket.objects.copy()
        await seal_and_upload(script)
        await wait_until(
            lambda: cluster.bucket.read_backup()[script.client.run_id].has_stored_objects
        )
        await asyncio.sleep(3)

        def use_copy():
            for key in cluster.bucket.list_archive_keys():
                cluster.bucket.damage_object(key, is_removal=True)
            cluster.bucket.objects.clear()
            cluster.bucket.objects.update(copied_objects)

        if next_event == "restart":
            await stop_and_start_nodes(script, use_copy)
        else:
            use_copy()
        if next_event == "change":
            client = RunClient(cluster, "other", RunConfig())
            for request in client.create_run, client.delete_run:
                assert await request(cluster.machines[0]) == "ok"
        elif next_event == "none":
            await asyncio.sleep(metadata_backup.IDLE_VERIFICATION_SECONDS)
        await wait_until(lambda: cluster.bucket.find_intact_keys(get_stream(script)))

    run_script(steps, archive_cache_bytes=LARGE_CACHE_BYTES)


@pytest.mark.parametrize("stale_count", [1, 2])
def test_promotion_is_refused_while_a_node_has_the_originals_endpoint(stale_count):
    async def steps(script):
        cluster, stale_machines = script.cluster, script.cluster.machines[:stale_count]
        await seal_and_upload(script)
        original = copy_bucket(cluster)
        expected_claim = original.objects[LAYOUT.claim_key]

        def use_bucket(bucket):
            for machine in stale_machines:
                machine.bucket = bucket

        await stop_and_start_nodes(script, lambda: use_bucket(original), is_reboot=True)
        for machine in cluster.machines:
            with mock.patch.object(progress, "choose_machine", return_value=machine):
                assert await progress.run_operation(cluster, ClusterService.promote) == "conflict"
        assert await script.client.delete_run(machine) == "ok"
        await asyncio.sleep(3)
        assert original.objects[LAYOUT.claim_key] == expected_claim
        assert len(original.list_archive_keys()) == 1
        await stop_and_start_nodes(script, lambda: use_bucket(cluster.bucket))
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("expected_outcome", ["conflict", "unavailable"])
def test_failed_promotion_keeps_the_mark_of_a_restored_copy(expected_outcome):
    async def steps(script):
        cluster, (machine, peer, _) = script.cluster, script.cluster.machines
        await seal_and_upload(script)
        await call_ingress(machine, lambda i: mark_restored_copy(i.runs._context, ["restored"]))
        if expected_outcome == "conflict":
            await stop_and_start_nodes(
                script, lambda: setattr(peer, "bucket", copy_bucket(cluster))
            )
        else:
            cluster.bucket.refused_operations = {"write"}
        with pytest.raises(ForklineError) as failure:
            await call_ingress(machine, lambda ingress: ingress.cluster.promote())
        assert failure.value.code == expected_outcome
        assert RESTORED_COPY_KEY in cluster.metadata.entries
        cluster.bucket.refused_operations = set()
        await stop_and_start_nodes(script, lambda: setattr(peer, "bucket", cluster.bucket))
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"
        assert RESTORED_COPY_KEY not in cluster.metadata.entries

    run_script(steps, archive_cache_bytes=0)


def test_node_that_is_down_at_a_promotion_leaves_the_originals_prefix_alone():
    async def steps(script):
        cluster, stale = script.cluster, script.cluster.machines[0]
        await seal_and_upload(script)
        former_claim = decode_value(
            cluster.bucket.objects[LAYOUT.claim_key], object_ownership.Claim
        )
        await progress.stop_machines(cluster.machines)
        stale.bucket = copy_bucket(cluster)
        expected_objects = stale.bucket.objects.copy()
        for machine in cluster.machines[1:]:
            machine.is_offline = False
            machine.start()
        await asyncio.sleep(3)
        with mock.patch.dict(cluster.nodes):
            del cluster.nodes[stale.settings.name]
            assert await progress.run_operation(cluster, ClusterService.promote) == "ok"
        await asyncio.sleep(3)
        claim = decode_value(cluster.bucket.objects[LAYOUT.claim_key], object_ownership.Claim)
        assert not {*claim.directories} & {*former_claim.directories}
        stale.is_offline = False
        stale.start()
        await wait_until_ready(cluster, [stale])
        assert await script.client.delete_run(stale) == "ok"
        await asyncio.sleep(3)
        assert stale.bucket.objects == expected_objects
        stale.bucket = cluster.bucket
        await script.restart(stale)

    run_script(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("generation_number", [0, 1])
def test_abandoned_segment_keeps_its_lost_runs_and_hides_no_change(generation_number):
    """The claim is unchanged, as after a return to disks from less than one renewal ago."""

    async def steps(script):
        bucket, run_id = script.cluster.bucket, script.client.run_id
        await seal_and_upload(script)
        runs = [script.checker.stored, replace(script.checker.stored, run_id="later")]
        name = SegmentName(generation_number, 10**6, FIRST_PASS_NUMBER).format_name(b"0")
        segment = {f"{LAYOUT.segment_directory}/{name}": encode_segment(runs)}
        bucket.refused_operations = {"delete"}
        await stop_and_start_nodes(script, lambda: bucket.objects.update(segment))
        assert await script.client.delete_run(script.cluster.machines[0]) == "ok"
        await wait_until(lambda: bucket.read_backup()[run_id].is_deleted)
        await asyncio.sleep(3)
        bucket.refused_operations = set()
        await wait_until(lambda: not segment.keys() & bucket.objects.keys())
        await progress.run_operation(script.cluster, ClusterService.start_scrub)
        await asyncio.sleep(3)
        keys = [key for key in bucket.objects if key.startswith(LAYOUT.segment_directory)]
        saved = [run for key in keys for run in decode_segment(bucket.objects[key])]
        assert [run for run in saved if not run.is_deleted] == runs[1:]

    run_script(steps, archive_cache_bytes=0)


def test_first_writer_replaces_segments_that_the_bucket_lacks():
    async def steps(script):
        objects = script.cluster.bucket.objects
        await seal_and_upload(script)

        def delete_segments():
            for key in [key for key in objects if key.startswith(LAYOUT.segment_directory)]:
                del objects[key]

        await stop_and_start_nodes(script, delete_segments)
        await wait_until(script.cluster.bucket.read_backup)

    run_script(steps, archive_cache_bytes=0)


def test_node_whose_probe_precedes_a_takeover_deletes_no_object(monkeypatch):
    async def steps(script):
        bucket = script.cluster.bucket
        await seal_and_upload(script)
        with monkeypatch.context() as patch:
            patch.setattr(ObjectStoreMonitor, "wait_until_usable", lambda _: asyncio.sleep(0))
            await stop_and_start_nodes(script, lambda: None, is_reboot=True)
            assert await script.client.delete_run(script.cluster.machines[0]) == "ok"
            await asyncio.sleep(3)
            assert len(bucket.list_archive_keys()) == 1
        assert await progress.run_operation(script.cluster, ClusterService.promote) == "ok"

    run_script(steps, archive_cache_bytes=0)


def test_segment_of_a_pass_whose_first_step_has_failed_hides_no_change(monkeypatch):
    async def steps(script):
        cluster, write_segment, keys = script.cluster, metadata_backup.write_segment, []

        async def write_and_fail(store, key, runs):
            await write_segment(store, key, runs)
            keys.append(key)
            raise ObjectStoreError("injected loss of the reply")

        with monkeypatch.context() as patch:
            patch.setattr(metadata_backup, "write_segment", write_and_fail)
            await seal_run(script)
            await progress.run_operation(cluster, ClusterService.start_scrub)
            await wait_until(lambda: len({parse_segment_name(k).pass_number for k in keys}) > 1)
        assert await script.client.delete_run(cluster.machines[0]) == "ok"
        await wait_until(lambda: cluster.bucket.read_backup()[script.client.run_id].is_deleted)

    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(simulation.REDUCED_CONSTANTS, (change_log, "MAX_CHANGE_COUNT"), 100)
        patch.setitem(simulation.REDUCED_CONSTANTS, (metadata_backup, "TAKEOVER_SECONDS"), 100)
        run_script(steps, archive_cache_bytes=0)


def test_drain_of_a_cluster_that_only_reads_evicts_nothing():
    async def steps(script):
        cluster = script.cluster
        await seal_and_upload(script)
        expected_counts = count_files(script)
        await stop_and_start_nodes(script, lambda: None, is_reboot=True)
        name = get_stream(script).replicas[0]
        assert (
            await progress.run_operation(cluster, ClusterService.set_draining, name, True) == "ok"
        )
        await asyncio.sleep(5)
        assert (sum(expected_counts), count_files(script)) == (3, [1, 1, 1, 1])
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"

    run_script(steps, 4, archive_cache_bytes=LARGE_CACHE_BYTES)


def test_cluster_that_only_reads_needs_no_object_after_a_drain():
    async def steps(script):
        cluster, run_id = script.cluster, script.client.run_id
        await seal_and_upload(script)
        await stop_and_start_nodes(script, lambda: None, is_reboot=True)
        [name] = get_stream(script).replicas
        assert (
            await progress.run_operation(cluster, ClusterService.set_draining, name, True) == "ok"
        )
        await asyncio.sleep(5)
        cluster.bucket.refused_operations = set(OPERATIONS)
        assert await call_ingress(
            cluster.machines[0], lambda ingress: read_export(ingress.runs, run_id, late=False)
        )
        cluster.bucket.refused_operations = set()
        assert await progress.run_operation(cluster, ClusterService.promote) == "ok"

    run_script(steps, 4, replication_factor=1, archive_cache_bytes=LARGE_CACHE_BYTES)
