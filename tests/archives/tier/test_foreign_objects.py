"""A restored cluster gets objects of its own, and its original deletes none before that."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

import forkline
from forkline.archives.tier import foreign_objects
from forkline.archives.tier.object_holds import Hold
from forkline.backup import restore_from_bucket
from forkline.metadata.model import encode_value
from tests.archives.s3_server import run_s3_server
from tests.backup.helpers import RECORDS, create_run
from tests.cluster.helpers import export_raw, send_request, wait_until
from tests.service.test_bucket_restore import SEALED

RUN_IDS = [f"run-{index}" for index in range(6)]  # each of three nodes ranks first for some


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


@pytest.fixture
def source(open_client, bucket):
    client = open_client(f"--object-store-url={bucket.url}")
    for run_id in RUN_IDS:
        create_run(client, run_id)
    client.cluster_id = client.get_cluster_status().cluster_id
    wait_until(lambda: count_saved_uploads(bucket, client.cluster_id) == len(RUN_IDS))
    return client


def count_saved_uploads(bucket, cluster_id):
    return len({run.run_id for run in bucket.read_saved_runs(cluster_id) if run.has_stored_objects})


@pytest.fixture
def target(start_cluster, bucket, source):
    cluster = start_cluster(3, node_arguments=[f"--object-store-url={bucket.url}"])
    with forkline.Client(cluster.urls) as client:
        assert restore_from_bucket(client, source.cluster_id).run_counts == {"sealed": len(RUN_IDS)}
        client.cluster, client.cluster_id = cluster, client.get_cluster_status().cluster_id
        yield client


def list_archives(bucket, client):
    return [key for key in bucket.list_archive_keys() if key.startswith(client.cluster_id)]


def count_uploaded_streams(bucket, client):
    """Two nodes can upload one stream if a `CheckCopier` request times out."""
    return len({key.rpartition("/")[0] for key in list_archives(bucket, client)})


def test_further_sights_of_restored_runs_do_not_postpone_the_copy(monkeypatch):
    async def run_steps():
        run, loop = replace(SEALED, version=1, has_foreign_objects=True), asyncio.get_running_loop()
        witness = mock.AsyncMock()
        witness.list_foreign_runs.side_effect = lambda after, _: [] if after else [run]
        replica, monitor = SimpleNamespace(context=None), mock.AsyncMock(is_usable=False)
        holds = mock.Mock(release_holds=mock.AsyncMock())
        copier = foreign_objects.ForeignObjectCopier(replica, witness, monitor, None, holds, None)
        monkeypatch.setattr(copier, "_select_own_runs", mock.AsyncMock(return_value=[]))
        with mock.patch.object(loop, "time") as get_time:
            for seconds in 0, 0.6, 1.2:
                assert not monitor.wait_until_usable.called
                get_time.return_value = 10**9 + seconds * foreign_objects.QUIET_SECONDS
                copier.track_run(run)
                await copier.copy_objects()
        assert monitor.wait_until_usable.called

    asyncio.run(run_steps())


def test_pass_that_precedes_the_report_of_a_restored_run_copies_nothing(monkeypatch):
    async def run_steps():
        run, loop = replace(SEALED, version=1, has_foreign_objects=True), asyncio.get_running_loop()
        witness, runs = mock.AsyncMock(), []
        witness.list_foreign_runs.side_effect = lambda after, _: [] if after else runs
        replica, monitor = SimpleNamespace(context=None), mock.AsyncMock(is_usable=False)
        holds = mock.Mock(release_holds=mock.AsyncMock())
        copier = foreign_objects.ForeignObjectCopier(replica, witness, monitor, None, holds, None)
        monkeypatch.setattr(copier, "_select_own_runs", mock.AsyncMock(return_value=[]))
        with mock.patch.object(loop, "time") as get_time:
            for fraction in 0, 0.1, 1.2:
                assert not monitor.wait_until_usable.called
                get_time.return_value = 10**9 + fraction * foreign_objects.QUIET_SECONDS
                await copier.copy_objects()
                runs[:] = [run]
        assert monitor.wait_until_usable.called

    asyncio.run(run_steps())


def test_lost_objects_are_uploaded_from_the_cache_of_any_node(bucket, source, target):
    source.cluster.stop()
    for run_id in RUN_IDS:
        assert send_request(target.cluster.nodes[0], "GET", f"/v1/runs/{run_id}/archive").is_success
    bucket.store.delete(list_archives(bucket, source))
    wait_until(lambda: count_uploaded_streams(bucket, target) == len(RUN_IDS))


def test_status_fails_until_the_objects_are_copied(bucket, target):
    bucket.refused_methods = {"PUT"}
    wait_until(lambda: "objects of their original" in str(target.get_cluster_status().problems))
    bucket.refused_methods = set()
    wait_until(lambda: target.get_cluster_status().is_healthy)
    assert len(list_archives(bucket, target)) >= len(RUN_IDS)


def test_objects_are_copied_while_a_node_is_down(bucket, target):
    target.cluster.kill_node(2)
    wait_until(lambda: count_uploaded_streams(bucket, target) == len(RUN_IDS))


def test_original_deletes_objects_only_after_the_copy_has_its_own(bucket, source, target):
    for run_id in RUN_IDS:
        source.delete_run(run_id)
    wait_until(lambda: count_uploaded_streams(bucket, target) == len(RUN_IDS))
    assert len(export_raw(target, RUN_IDS[0])) == len(RECORDS)
    wait_until(lambda: not bucket.store.list("holds").collect())
    wait_until(lambda: not list_archives(bucket, source))


def test_restore_holds_objects_before_the_new_cluster_has_its_claim(bucket, source, open_client):
    """A new node accepts a restore once it has its marker, and writes its claim after that."""
    bucket.refused_write_suffixes = ("/claim",)
    target = open_client(f"--object-store-url={bucket.url}")
    restore_from_bucket(target, source.cluster_id)
    assert bucket.store.list(f"holds/{source.cluster_id}").collect()


def test_restore_creates_no_run_without_a_hold(bucket, source, open_client):
    target = open_client(f"--object-store-url={bucket.url}")
    segment = target.list_segments(source.cluster_id)[0]
    bucket.refused_methods = {"PUT"}
    body = {"cluster_id": source.cluster_id, "segment": segment}
    reply = send_request(target.node, "POST", "/v1/cluster/restore", json=body)
    assert reply.status_code == 503
    assert not list(target.list_runs())
    bucket.refused_methods = set()
    assert restore_from_bucket(target, source.cluster_id).run_counts == {"sealed": len(RUN_IDS)}


def test_expired_hold_delays_no_deletion(bucket, source):
    bucket.store.put(f"holds/{source.cluster_id}/copy-node", encode_value(Hold(expires_at=1.0)))
    source.delete_run(RUN_IDS[0])
    wait_until(lambda: len(list_archives(bucket, source)) == len(RUN_IDS) - 1)
    assert bucket.store.list("holds").collect() == []


@pytest.mark.parametrize("is_missing", [False, True])
def test_missing_or_damaged_object_keeps_no_hold(bucket, source, open_client, is_missing):
    key = list_archives(bucket, source)[0]
    bucket.store.delete(key) if is_missing else bucket.store.put(key, b"damaged")
    target = open_client(f"--object-store-url={bucket.url}")
    assert restore_from_bucket(target, source.cluster_id).run_counts == {"sealed": len(RUN_IDS)}
    target.cluster_id = target.get_cluster_status().cluster_id
    for run_id in RUN_IDS:
        source.delete_run(run_id)
    wait_until(lambda: len(list_archives(bucket, target)) == len(RUN_IDS) - 1)
    wait_until(lambda: not list_archives(bucket, source))
    assert "cannot copy" in str(target.get_cluster_status().problems)
