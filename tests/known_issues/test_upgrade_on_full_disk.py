"""The first start after an upgrade, on a disk where the witness has no space for a write."""

import asyncio
from contextlib import closing

import msgspec

from forkline.errors import StorageFullError
from forkline.metadata.model import Generation
from forkline.replication.reconciler import Reconciler
from forkline.replication.witness.witness_store import HEADER_KEY, WitnessHeader, WitnessStore
from forkline.storage.disk import LocalDisk
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.simulator.test_metadata_damage import populate_as_release_0_3_0, populate_cluster
from tests.simulator.test_recovery_faults import call_ingress, start_machines
from tests.simulator.unchecked_steps import get_outcome, simulate, stop_cleanly


@xfail_with_trigger("a table of version 1 must store its listing index before it is read")
def test_witness_of_version_1_loads_on_a_full_disk(tmp_path, monkeypatch, has_trigger):
    def refuse_write(_):
        raise StorageFullError("database or disk is full")

    header = WitnessHeader(format_version=1, cluster_id=b"cluster", generation=Generation())
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({HEADER_KEY: msgspec.msgpack.encode(header)})
        if has_trigger:
            monkeypatch.setattr(table, "write", refuse_write)
        with expect_no_error(StorageFullError):
            assert asyncio.run(WitnessStore(LocalDisk(str(tmp_path)), table, header).load())


@xfail_with_trigger("the upgrade stores each run again with a checksum, which needs disk space")
def test_open_run_of_release_0_3_0_is_read_on_full_disks(monkeypatch, has_trigger):
    async def steps(cluster):
        await (populate_as_release_0_3_0 if has_trigger else populate_cluster)(cluster)
        await stop_cleanly(cluster.machines)
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        monkeypatch.setattr(Reconciler, "_needs_checksum", needs_checksum)
        await start_machines(cluster.machines)
        await asyncio.sleep(5)
        read = call_ingress(cluster.machines[1], lambda i: i.runs.get_result("open", False))
        outcome = await get_outcome(read)
        assert_correct(outcome == "ok", outcome)

    needs_checksum = Reconciler._needs_checksum
    monkeypatch.setattr(Reconciler, "_needs_checksum", lambda *_: False)  # as in 0.3.0
    simulate(steps)
