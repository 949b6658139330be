"""Faults of the bucket, or beside it, that block work or pass the status."""

import asyncio

from forkline.errors import ObjectStoreError
from tests.archives.tier.test_object_holds import start_as_copy
from tests.archives.tier.test_saved_pins import lose_history, promote_cluster, unpin_run
from tests.archives.tier.test_unreadable_objects import list_errors, refuse_reads
from tests.known_issues.expected_failures import (
    assert_correct,
    xfail_with_trigger,
)
from tests.simulator.client import read_export
from tests.simulator.object_store import LAYOUT, OPERATIONS
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    start_machines,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_stored_run,
    pin_run,
    simulate,
)


async def export_run(machine):
    await call_ingress(machine, lambda ingress: read_export(ingress.runs, RUN_ID, late=False))


@xfail_with_trigger("an export needs space for a file of the evicted archive")
def test_evicted_run_is_exported_from_disks_without_a_free_byte(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        await asyncio.sleep(3)
        outcome = await get_outcome(export_run(cluster.machines[0]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps, archive_cache_bytes=0 if has_trigger else None)


@xfail_with_trigger("nothing tells a reboot of all nodes from copies of their block devices")
def test_uploads_continue_after_all_nodes_have_rebooted(has_trigger):
    async def steps(cluster):
        for machine in cluster.machines:
            (machine.lose_power if has_trigger else machine.kill_node)()
        await start_machines(cluster.machines)
        await create_sealed_run(cluster.machines[0])
        await asyncio.sleep(5)
        assert_correct(get_stored_run(cluster).streams[0].stored_object, "nothing is uploaded")

    simulate(steps, archive_cache_bytes=2**30)


@xfail_with_trigger("a stopped original leaves the bucket as one that is gone does")
def test_promoted_copy_leaves_the_archives_of_a_stopped_original(has_trigger):
    """The rebooted nodes stand for the copy. The original is their earlier state."""

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        await start_as_copy(cluster)
        if has_trigger:
            await promote_cluster(machine)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert_correct(cluster.bucket.list_archive_keys(), "the original's only archive is deleted")

    simulate(steps, archive_cache_bytes=0)


@xfail_with_trigger("only the bucket has the version that the unpin must exceed")
def test_unpin_in_an_outage_of_the_bucket_outranks_a_lost_pin(has_trigger):
    async def steps(cluster):
        [machine] = cluster.machines
        await create_sealed_run(machine)
        async with lose_history(cluster):
            await pin_run(machine)
        cluster.bucket.refused_operations = set(OPERATIONS if has_trigger else ())
        await unpin_run(machine)
        cluster.bucket.refused_operations = set()
        await promote_cluster(machine)
        assert_correct(not get_stored_run(cluster).is_pinned, "the run is pinned again")

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@xfail_with_trigger("a failed read of the marker is the sign of an outage")
def test_evicted_run_is_exported_beside_an_unreadable_marker(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        await asyncio.sleep(5)
        keys = {key for key in cluster.bucket.objects if has_trigger and "/markers/" in key}
        refuse_reads(cluster.bucket, keys.__contains__)
        await create_sealed_run(cluster.machines[0], "later")
        await asyncio.sleep(150)
        outcome = await get_outcome(export_run(cluster.machines[0]))
        errors = list_errors(cluster)
        assert_correct(outcome == "ok" and not errors, (outcome, errors))

    simulate(steps, archive_cache_bytes=0)


@xfail_with_trigger("an upload that has not been verified is only read again")
def test_only_node_repeats_an_upload_that_is_unreadable_from_the_start(has_trigger):
    async def steps(cluster):
        keys = []

        def is_first_archive(key):
            keys.extend([key] * key.endswith(".archive"))
            return has_trigger and [key] == keys[:1]

        refuse_reads(cluster.bucket, is_first_archive)
        await create_sealed_run(cluster.machines[0])
        await asyncio.sleep(300)
        assert_correct(get_stored_run(cluster).streams[0].stored_object, list_errors(cluster))

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=2**30)


@xfail_with_trigger("a failed write of the claim may have taken effect, so the node repeats it")
def test_failed_promotion_leaves_the_claim_of_the_original(has_trigger):
    async def steps(cluster):
        machine, bucket = cluster.machines[0], cluster.bucket
        await start_as_copy(cluster)
        former_claim, write_object = bucket.objects[LAYOUT.claim_key], bucket.write_object

        async def refuse_write(key, *arguments):
            if key == LAYOUT.claim_key or not has_trigger:  # the control fails at its marker
                raise ObjectStoreError("the bucket is full")
            await write_object(key, *arguments)

        bucket.write_object = refuse_write
        assert "the bucket is full" in await get_outcome(promote_cluster(machine))
        bucket.write_object = write_object
        await asyncio.sleep(5)
        assert_correct(bucket.objects[LAYOUT.claim_key] == former_claim, "the copy is the owner")

    simulate(steps, archive_cache_bytes=0)
