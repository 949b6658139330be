"""A wrongly promoted copy deletes no archive of a running original. No hold outlasts its use."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.archives.tier.backup_segments import FIRST_PASS_NUMBER, SegmentName, encode_segment
from forkline.archives.tier.object_holds import Hold
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_ownership import TAKEOVER_STEP, Claim
from forkline.backup_schema import SegmentRestoration
from forkline.errors import ObjectStoreError, UnavailableError
from forkline.metadata.model import StoredObject, decode_value, encode_value
from forkline.service import bucket_restore
from tests.archives.tier.test_saved_pins import promote_cluster
from tests.service.test_bucket_restore import SEALED, STREAM
from tests.simulator.metadata import SimulatedStore
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import RUN_ID, call_ingress, start_machines
from tests.simulator.unchecked_steps import create_sealed_run, delete_run, simulate


def list_holds(cluster):
    return [key for key in cluster.bucket.objects if key.startswith("holds/")]


async def start_as_copy(cluster):
    """Nodes that have all rebooted are indistinguishable from copies of their block devices."""
    for machine in cluster.machines:
        machine.lose_power()
    await start_machines(cluster.machines)


async def restart_nodes(cluster):
    for machine in cluster.machines:
        machine.kill_node()
    await start_machines(cluster.machines)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_former_owner_holds_its_objects_until_it_is_promoted_again(is_restarted):
    async def steps(cluster):
        objects = cluster.bucket.objects
        await create_sealed_run(cluster.machines[0])
        claim = decode_value(objects[LAYOUT.claim_key], Claim)
        takeover = replace(claim, sequence=claim.sequence + TAKEOVER_STEP, directories=[])
        objects[LAYOUT.claim_key] = encode_value(takeover)
        await asyncio.sleep(1)
        [key] = list_holds(cluster)
        assert key.startswith(f"{LAYOUT.hold_directory}/")
        if is_restarted:
            await restart_nodes(cluster)
            await asyncio.sleep(1)
        await promote_cluster(cluster.machines[0])
        assert not list_holds(cluster)

    simulate(steps, archive_cache_bytes=0)


def test_copy_that_is_not_promoted_holds_nothing():
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await start_as_copy(cluster)
        await asyncio.sleep(5)
        assert not list_holds(cluster)

    simulate(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("is_original_running", [False, True])
def test_promoted_copy_waits_for_the_hold_of_its_original(is_original_running):
    """The test writes the hold as an original does whose probe has just missed the takeover."""

    async def steps(cluster):
        machine, objects = cluster.machines[0], cluster.bucket.objects
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(3)
        former_claim = objects[LAYOUT.claim_key]
        promotion = asyncio.create_task(promote_cluster(machine))
        while objects[LAYOUT.claim_key] == former_claim:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.5)
        if is_original_running:
            objects[f"{LAYOUT.hold_directory}/former-owner-1"] = encode_value(Hold(10.0**11))
        await promotion
        assert len(cluster.bucket.list_archive_keys()) == is_original_running

    simulate(steps, archive_cache_bytes=0)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_original_running", [False, True])
def test_wait_for_the_hold_counts_only_while_writes_succeed(is_original_running, is_restarted):
    """The test writes the hold as an original does whose earlier attempts the bucket refused."""

    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        former_claim = bucket.objects[LAYOUT.claim_key]
        promotion = asyncio.create_task(promote_cluster(machine))
        while bucket.objects[LAYOUT.claim_key] == former_claim:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.5)
        bucket.refused_operations = {"write"}
        await promotion
        await delete_run(machine)
        if is_restarted:
            await restart_nodes(cluster)
        await asyncio.sleep(30)
        assert bucket.list_archive_keys()
        bucket.refused_operations = set()
        await asyncio.sleep(0.9)
        assert bucket.list_archive_keys()
        if is_original_running:
            key = f"{LAYOUT.hold_directory}/former-owner-1"
            await bucket.write_object(key, encode_value(Hold(10.0**11)))
        await asyncio.sleep(5)
        assert len(bucket.list_archive_keys()) == len(list_holds(cluster)) == is_original_running

    simulate(steps, archive_cache_bytes=0)


def test_cluster_that_was_promoted_earlier_frees_a_full_bucket_after_a_restart():
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        await promote_cluster(machine)
        bucket.refused_operations = {"write"}
        await restart_nodes(cluster)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(5)
        assert not bucket.list_archive_keys()

    simulate(steps, archive_cache_bytes=0)


def test_restarted_node_releases_only_its_own_unneeded_hold():
    async def steps(cluster):
        [machine], hold = cluster.machines, encode_value(Hold(10.0**11))
        prefix = f"holds/{'a' * 32}/{LAYOUT.cluster_id}"
        machine.kill_node()
        cluster.bucket.objects |= {f"{prefix}-{x}": hold for x in (machine.settings.name, "other")}
        await start_machines([machine])
        await asyncio.sleep(3)
        assert list_holds(cluster) == [f"{prefix}-other"]

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("step", [1, TAKEOVER_STEP], ids=["renewal", "takeover"])
def test_former_owner_holds_its_objects_while_etcd_is_down(monkeypatch, step):
    async def steps(cluster):
        objects = cluster.bucket.objects
        await create_sealed_run(cluster.machines[0])
        monkeypatch.setattr(SimulatedStore, "_execute", lambda *_: None)
        await asyncio.sleep(1)
        claim = decode_value(objects[LAYOUT.claim_key], Claim)
        later_claim = replace(claim, sequence=claim.sequence + step + 9, directories=[])
        objects[LAYOUT.claim_key] = encode_value(later_claim)
        await asyncio.sleep(1)
        assert bool(list_holds(cluster)) == (step == TAKEOVER_STEP)

    simulate(steps, archive_cache_bytes=0)


def test_copy_deletes_nothing_until_the_bucket_has_its_claim():
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        write_object = bucket.write_object

        async def refuse_claim(key, *arguments):
            if key == LAYOUT.claim_key:
                raise ObjectStoreError("the bucket is full")
            await write_object(key, *arguments)

        bucket.write_object = refuse_claim
        with pytest.raises(UnavailableError, match="the bucket is full"):
            await promote_cluster(machine)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert bucket.list_archive_keys()
        bucket.write_object = write_object
        await asyncio.sleep(30)
        assert not bucket.list_archive_keys()

    simulate(steps, archive_cache_bytes=0)


async def restore_segment(cluster, runs=()):
    name = SegmentName(0, 1, FIRST_PASS_NUMBER).format_name(b"0")
    original = ObjectLayout("a" * 32)
    cluster.bucket.objects[f"{original.segment_directory}/{name}"] = encode_segment(list(runs))
    request = SegmentRestoration(cluster_id=original.cluster_id, segment=name)
    await call_ingress(cluster.machines[0], lambda ingress: ingress.runs.restore_segment(request))


def test_slow_restore_returns_with_a_hold(monkeypatch):
    async def steps(cluster):
        create_runs = bucket_restore._create_runs

        async def create_runs_after_release(*arguments):
            while list_holds(cluster):
                await asyncio.sleep(0.01)
            return await create_runs(*arguments)

        monkeypatch.setattr(bucket_restore, "_create_runs", create_runs_after_release)
        await restore_segment(cluster)
        assert list_holds(cluster)
        await asyncio.sleep(3)
        assert not list_holds(cluster)

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@pytest.mark.parametrize("is_reply_lost", [False, True])
def test_restore_during_the_release_of_a_hold_writes_it_again(is_reply_lost):
    async def steps(cluster):
        bucket, deleted_keys = cluster.bucket, []
        delete_object = bucket.delete_object

        async def delete_with_fault(key):
            await delete_object(key)
            deleted_keys.append(key)
            if is_reply_lost:
                raise ObjectStoreError("the reply is lost")
            await asyncio.sleep(0.2)

        await restore_segment(cluster)
        [key] = list_holds(cluster)
        bucket.delete_object = delete_with_fault
        while key not in deleted_keys:
            await asyncio.sleep(0.01)
        await restore_segment(cluster)
        assert list_holds(cluster) == [key]

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


def test_restore_requires_a_hold_of_each_home_group():
    """The node that takes the restore releases its hold once its own group needs none."""

    def build_run(run_id):
        stored = StoredObject(f"{'a' * 32}/archives/{run_id}", 1, b"")
        stream = replace(STREAM, stream_id=f"{run_id}#0", stored_object=stored)
        return replace(SEALED, run_id=run_id, streams=(stream,))

    async def steps(cluster):
        bucket, runs = cluster.bucket, [build_run(f"run-{index}") for index in range(12)]
        bucket.check_metadata_writes = lambda writes: None  # another cluster has uploaded them
        write_object, own_suffix = bucket.write_object, f"-{cluster.machines[0].settings.name}"

        async def refuse_other_holds(key, content):
            if key.startswith("holds/") and not key.endswith(own_suffix):
                raise ObjectStoreError("the node cannot reach the bucket")
            await write_object(key, content)

        bucket.write_object = refuse_other_holds
        for _ in range(2):  # the second request finds the runs
            with pytest.raises(UnavailableError, match="hold"):
                await restore_segment(cluster, runs)
        bucket.write_object = write_object
        await restore_segment(cluster, runs)
        assert not all(key.endswith(own_suffix) for key in list_holds(cluster))

    simulate(steps, 6, archive_cache_bytes=0)
