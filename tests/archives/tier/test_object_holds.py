"""A wrongly promoted copy deletes no archive of a running original. No hold outlasts its use."""

import asyncio

import pytest
from msgspec.structs import replace

from forkline.archives.tier.object_holds import Hold
from forkline.archives.tier.object_ownership import TAKEOVER_STEP, Claim
from forkline.errors import ObjectStoreError, UnavailableError
from forkline.metadata.model import decode_value, encode_value
from tests.archives.tier.test_saved_pins import promote_cluster
from tests.simulator.metadata import SimulatedStore
from tests.simulator.object_store import LAYOUT
from tests.simulator.steps import RUN_ID, start_machines
from tests.simulator.unchecked_steps import create_sealed_run, delete_run, simulate


def list_holds(cluster):
    return [key for key in cluster.bucket.objects if key.startswith("holds/")]


async def start_as_copy(cluster):
    """Nodes that have all rebooted are indistinguishable from copies of their block devices."""
    for machine in cluster.machines:
        machine.lose_power()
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
            for machine in cluster.machines:
                machine.kill_node()
            await start_machines(cluster.machines)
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
