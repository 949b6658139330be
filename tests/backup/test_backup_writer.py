"""A backup of one cluster, restored into another, gives clients the same answers."""

import contextlib
import json

import msgspec
import pytest

import forkline
from forkline.backup import write_backup
from forkline.backup_schema import RunRestoration
from forkline.errors import ConflictError, InvalidRequestError
from tests.cluster.helpers import assert_pools, generate_records

RECORDS, LATE_RECORDS = generate_records(30), generate_records(3, seed=1)
WORKER_IDS = [record["worker_id"] for record in RECORDS]
SEALED_IDS = ("baseline:1", "roster", "short")


@pytest.fixture(scope="module")
def source(cluster):
    with forkline.Client(cluster.urls) as client:
        client.create_run("baseline:1", confidence=0.9, labels={"model": "m"})
        client.create_run("roster", roster=WORKER_IDS, auto_seal=True)
        client.create_run("short", expected_workers=31)
        client.create_run("open", expected_workers=31, auto_seal=True)
        for run_id in (*SEALED_IDS, "open"):
            client.submit_many(run_id, RECORDS)
        for run_id in SEALED_IDS:
            client.seal(run_id, allow_incomplete=True)
        with contextlib.suppress(forkline.RunSealedError):
            client.submit_many("baseline:1", LATE_RECORDS)
        client.pin_run("baseline:1")
        for run_id in "empty", "deleted":
            client.create_run(run_id)
        client.delete_run("deleted")
        yield client


def describe_cluster(client):
    """Return everything that a client can learn about the runs, except where they are."""
    runs = {}
    for run in client.list_runs():
        exports = [
            sorted(b"".join(client.export_ndjson(run.run_id, late=late, raw=True)).splitlines())
            for late in (False, True)
        ]
        info = msgspec.structs.replace(run, nodes=[], urls=[])
        runs[run.run_id] = (info, client.export_result(run.run_id), exports)
    return runs, [run.run_id for run in client.list_runs("deleted")], client.get_roster("roster")


def test_restored_cluster_equals_the_original(source, run_on_cluster, start_cluster, tmp_path):
    counts = {"sealed": 3, "open": 2, "deleted": 1}
    assert run_on_cluster("cluster", "backup", "b", "--json").parse_json()["run_counts"] == counts
    sealed_paths = list((tmp_path / "b" / "archives").glob("roster-*"))
    inodes = [path.stat().st_ino for path in sealed_paths]
    assert "manifest-000002" in run_on_cluster("cluster", "backup", "b", "--full").stdout
    assert [path.stat().st_ino for path in sealed_paths] == inodes != []

    url = start_cluster(1).urls[0]
    for _ in range(2):
        outcome = run_on_cluster("cluster", "restore", "b", "--url", url, "--json")
        assert outcome.parse_json()["run_counts"] == counts
    with forkline.Client(url) as target:
        assert describe_cluster(target) == describe_cluster(source)
        with pytest.raises(forkline.RunDeletedError):
            target.create_run("deleted")
        target.submit_many("open", LATE_RECORDS[:1])
        assert_pools(target.seal("open"), [*RECORDS, LATE_RECORDS[0]])

    paths = (tmp_path / "b" / "archives").glob("baseline_1-*")
    results = [run_on_cluster("pool", path, "--json").parse_json() for path in paths]
    assert_pools(max(results, key=lambda item: item["record_count"]), RECORDS, confidence=0.9)


@pytest.mark.parametrize("pattern", ["archives/short-*", "manifest-*"])
def test_damaged_backup_is_refused(source, run_on_cluster, tmp_path, pattern):
    write_backup(source, tmp_path)
    [path] = tmp_path.glob(pattern)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    assert path.name in run_on_cluster("cluster", "restore", ".", exit_code=2).stderr


def test_restore_keeps_the_bytes_of_a_result_and_needs_its_records(source, start_cluster, tmp_path):
    # As if another version of the method had sealed it.
    result = json.dumps(json.loads(source.export_result("short")) | {"estimate": 0.125})
    restoration = RunRestoration(created_at=1.0, sealed_at=2.0, result=result)
    with forkline.Client(start_cluster(1).urls) as target:
        for run_id in "short", "open":
            target.create_run(run_id)
            target.submit_many(run_id, RECORDS[1:])
        with pytest.raises(InvalidRequestError, match="of run 'short'"):
            target.restore_run("open", restoration)
        with pytest.raises(ConflictError, match="record set digest"):
            target.restore_run("short", restoration)
        target.submit("short", RECORDS[0])
        target.restore_run("short", restoration)
        assert target.export_result("short") == result.encode()

        target.restore_run("open", RunRestoration(created_at=1.0, lost_disks=["a", "b"]))
        assert target.seal("open").lost_disks == ("a", "b")
        write_backup(source, tmp_path)
        errors = forkline.backup.restore_backup(target, tmp_path).restore_errors
        assert isinstance(errors["open"], ConflictError)
        assert "another run 'open'" in str(errors["open"])


def test_pin_commands(source, run_on_cluster):
    run_on_cluster("runs", "pin", "short")
    assert "Pinned" in run_on_cluster("runs", "show", "short").stdout
    run_on_cluster("runs", "unpin", "short")
    assert not source.get_run("short").is_pinned
    run_on_cluster("runs", "pin", "deleted", exit_code=4)
