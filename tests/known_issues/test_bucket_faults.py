"""A full, slow or absent bucket, or a full disk beside it, blocks seals, reads and backups."""

import asyncio
import threading
import time
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from forkline.backup.bucket_store import BucketStore
from forkline.errors import ObjectStoreError
from forkline.settings import MIB
from forkline.utils import buckets
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
from tests.simulator.client import read_export
from tests.simulator.cluster import RESERVED_DISK_BYTES
from tests.simulator.object_store import OPERATIONS
from tests.simulator.rolling_replacement import wait_until_ready, wipe_disk
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    create_run,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_stored_run,
    move_run,
    simulate,
)


async def export_run(machine):
    await call_ingress(machine, lambda ingress: read_export(ingress.runs, RUN_ID, late=False))


@xfail_with_trigger("a new disk copies no uploaded archive, also of a run that is still open")
def test_open_run_with_an_archive_is_sealed_while_the_bucket_is_down(has_trigger):
    """The archive has the records from before a move. That of a roster is treated alike."""

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        await submit_records(machine, [0])
        await move_run(machine)
        stream = get_stored_run(cluster).streams[0]
        assert stream.stored_object
        for name in stream.replicas if has_trigger else ():
            wipe_disk(cluster, cluster.nodes[name])
            await wait_until_ready(cluster, cluster.machines)
        await asyncio.sleep(3)
        cluster.bucket.refused_operations = set(OPERATIONS)
        outcome = await get_outcome(seal_run(machine))
        assert_correct(outcome == "ok", outcome)

    simulate(steps, 4, archive_cache_bytes=2**30, request_timeout_seconds=2)


@xfail_with_trigger("a node that cannot renew its claim deletes no object")
def test_deletion_frees_a_bucket_that_refuses_writes(has_trigger):
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        assert cluster.bucket.list_archive_keys()
        cluster.bucket.refused_operations = {"write"} if has_trigger else set()
        await asyncio.sleep(3)
        cluster.checker.runs[RUN_ID].stored_states.add("deleted")  # permits the objects' deletion
        await delete_run(machine)
        await asyncio.sleep(10)
        assert_correct(not cluster.bucket.list_archive_keys(), "the run's object remains")

    simulate(steps, 1, replication_factor=1, archive_cache_bytes=0)


@xfail_with_trigger("a node that is short of space evicts every archive, and then fetches none")
def test_sealed_run_is_exported_from_full_disks_beside_a_bucket(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            machine.file_system.free_bytes = RESERVED_DISK_BYTES // 16
        await asyncio.sleep(3)
        outcome = await get_outcome(export_run(cluster.machines[0]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps, archive_cache_bytes=2**30 if has_trigger else None)


class SlowUploadHandler(BaseHTTPRequestHandler):
    def do_PUT(self):
        remaining_bytes = int(self.headers["Content-Length"])
        while remaining_bytes and (data := self.rfile.read(min(remaining_bytes, MIB // 16))):
            remaining_bytes -= len(data)
            time.sleep(0.02)
        self.send_response(200)
        self.send_header("ETag", "1")
        self.send_header("Content-Length", "0")
        self.end_headers()


@xfail_with_trigger("the idle timeout also runs while a body is being sent")
def test_upload_of_a_backup_may_take_longer_than_the_idle_timeout(
    tmp_path, monkeypatch, has_trigger
):
    path = tmp_path / "archive"
    path.write_bytes(bytes(4 * MIB))  # takes at least 1.28 s
    monkeypatch.setattr(buckets, "IDLE_TIMEOUT", timedelta(seconds=0.5 if has_trigger else 60))
    monkeypatch.setattr(buckets, "MAX_RETRY_COUNT", 0)
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowUploadHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
            monkeypatch.setenv(name, "dummy")
        try:
            with expect_no_error(ObjectStoreError):
                BucketStore("s3://bucket/backup").add_file(path, "archive")
        finally:
            server.shutdown()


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
