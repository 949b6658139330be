"""Data that earlier releases wrote, with fixtures/write_data_directory.py, opens whole."""

import asyncio
import contextlib
import functools
import json
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_digest

import forkline
from forkline.backup import restore_backup, write_backup
from forkline.cli import main
from forkline.cli.exit_codes import ExitCode
from forkline.cli.views.result_views import summarize_result
from forkline.metadata import open_store
from forkline.metadata.model import FORMAT_VERSION, format_stream_id
from forkline.metadata.registry import GENERATION_KEY, Registry
from forkline.node.local_cluster import LocalCluster
from forkline.pooling.numerics.reference_intervals import compute_reference_intervals
from forkline.records.formats.archive import read_description
from forkline.records.formats.archive_description import decode_description
from tests.cluster.helpers import (
    are_results_abridged,
    assert_pools,
    count_archives,
    export_raw,
    generate_records,
    get_statistics,
    list_archives,
    send_request,
    wait_until,
)
from tests.cluster.release_fixtures import extract_cluster

OPTIONS = {"confidence": 0.9, "fixed_kinds": ["base_model"]}
SEALED_RUN_IDS = ("archived", "just-sealed")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release-0.1.0")
    extract_cluster("release-0.1.0", directory)
    with LocalCluster(directory, processes=1) as upgraded_cluster:
        yield upgraded_cluster


@pytest.fixture(scope="module")
def runs(cluster):
    """By run ID: `records` and `late_records` by record ID, and the sealed `result`."""
    return json.loads((cluster.data_directory / "runs.json").read_text())


@pytest.fixture
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        yield client


def export_by_id(client, run_id, **options):
    return {item.record_id: item.to_dict() for item in export_raw(client, run_id, **options)}


def normalize_records(records_by_id):
    return {key: forkline.Record.from_dict(item).to_dict() for key, item in records_by_id.items()}


@pytest.mark.parametrize("sealed_id", SEALED_RUN_IDS)
def test_a_sealed_run_keeps_its_result_and_records(cluster, client, runs, sealed_id):
    run = runs[sealed_id]
    assert export_by_id(client, sealed_id) == normalize_records(run["records"])
    assert export_by_id(client, sealed_id, late=True) == normalize_records(run["late_records"])
    assert client.submit_many(sealed_id, run["records"].values()) == list(run["records"])
    assert client.get_result(sealed_id, include_record_ids=True).record_ids == sorted(
        run["records"]
    )
    assert client.get_run(sealed_id).worker_count == len(run["records"])
    for node in cluster.nodes:
        for method, route in ("GET", "result"), ("POST", "seal"):
            assert send_request(node, method, f"/v1/runs/{sealed_id}/{route}").text == run["result"]


def test_recomputed_documents_name_the_current_method(client, runs):
    a, b = (list(runs[sealed_id]["records"].values()) for sealed_id in SEALED_RUN_IDS)
    assert_pools(client.get_explanation("archived").result, a, **OPTIONS)
    assert_pools(client.get_result("archived", confidence=0.5), a, **OPTIONS | {"confidence": 0.5})
    comparison, expected = client.compare(*SEALED_RUN_IDS), forkline.compare(a, b, **OPTIONS)
    assert (comparison.difference, comparison.interval) == (expected.difference, expected.interval)
    assert get_statistics(comparison.a) == get_statistics(expected.a)
    sealed, explanation = client.get_result("archived"), client.get_explanation("archived")
    assert sealed.method == "forkline/1"
    assert explanation.sealed_result == sealed
    assert explanation.reference_intervals == compute_reference_intervals(sealed)


@pytest.mark.parametrize("command", ["show", "explain"])
def test_commands_name_the_method_of_the_sealed_result(cluster, client, capsys, command):
    with contextlib.suppress(SystemExit):
        main(["runs", command, "archived", "--url", cluster.urls[0]])
    output = " ".join(capsys.readouterr().out.split())
    assert "by forkline/1" in output
    assert summarize_result(client.get_result("archived")) in output


def test_an_open_run_continues(client, runs):
    old_records = runs["open"]["records"]
    run = client.create_run(
        "open", expected_workers=16, auto_seal=True, labels={"model": "m"}, **OPTIONS
    )
    assert (run.state, client.get_run("open").missing_worker_count) == ("open", 4)
    assert client.submit_many("open", old_records.values()) == list(old_records)
    new_records = generate_records(4)
    client.submit_many("open", new_records)
    wait_until(lambda: client.get_run("open").state == "sealed")
    assert_pools(client.get_result("open"), [*old_records.values(), *new_records], **OPTIONS)


def test_old_archives_gain_their_run_description(cluster, runs):
    def list_results(node):
        descriptions = [decode_description(read_description(p)) for p in list_archives(node)]
        return all(descriptions) and [bytes(item.result).decode() for item in descriptions]

    for node in cluster.nodes:
        assert runs["archived"]["result"] in wait_until(lambda node=node: list_results(node))


def test_a_deleted_run_stays_deleted(client):
    with pytest.raises(forkline.RunDeletedError):
        client.create_run("deleted")


async def read_group_names(cluster):
    store = open_store(cluster.metadata.urls, login=cluster.metadata.login, timeout_seconds=10)
    layout, _ = await Registry(store).read_layout()
    await store.close()
    return layout.group_names


@pytest.mark.parametrize(
    ("fixture_name", "arguments"),
    [
        ("0.1.0-six-nodes", []),
        ("0.2.0-stopped", []),
        ("0.2.0-six-nodes", ["--allow-unclean-upgrade"]),
        ("0.3.0-stopped", []),
        ("0.3.0-six-nodes", ["--allow-unclean-upgrade"]),
        ("0.4.0-six-nodes", []),
        ("0.5.0-six-nodes", []),
    ],
)
def test_runs_of_six_nodes_move_to_their_home_groups(
    start_cluster, tmp_path, fixture_name, arguments
):
    """The nodes were killed, unless the fixture's name says that they were stopped."""
    extract_cluster(f"release-{fixture_name}", tmp_path)
    runs = json.loads((tmp_path / "runs.json").read_text())
    options = {"data_directory": tmp_path, "node_arguments": ["--replication-factor=3", *arguments]}
    for is_recovery in False, True:
        cluster = start_cluster(6, recover_metadata=is_recovery, **options)
        with forkline.Client(cluster.urls) as client:
            sealed_ids = [run_id for run_id in runs if not run_id.startswith("open")]
            wait_until(functools.partial(are_results_abridged, cluster, sealed_ids))
            assert {run.run_id for run in client.list_runs()} == runs.keys()
            assert [run.run_id for run in client.list_runs("deleted")] == ["deleted"]
            for run_id, run in runs.items():
                for is_late, kind in enumerate(("records", "late_records")):
                    exported = export_by_id(client, run_id, late=bool(is_late))
                    assert exported == normalize_records(run[kind])
                if not run_id.startswith("open"):
                    assert client.export_result(run_id).decode() == run["result"]
            wait_until(lambda client=client: not client.get_cluster_status().problems)
        groups = asyncio.run(read_group_names(cluster))
        assert sorted(map(len, groups)) == [3, 3]
        cluster.stop()
        shutil.rmtree(tmp_path / "metadata")
        # Each group keeps a majority, but more disks are gone than a run's replicas could spare.
        for name in () if is_recovery else map(min, groups):
            (tmp_path / name / "witness.sqlite3").unlink()


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_scored_runs_keep_their_rosters_and_continue(start_cluster, tmp_path, release):
    extract_cluster(f"release-{release}-six-nodes", tmp_path)
    runs = json.loads((tmp_path / "runs.json").read_text())
    records = [*runs["open-scores"]["records"].values()]
    new_records = [records[i] | {"worker_id": f"worker-{12 + i}"} for i in range(4)]
    cluster = start_cluster(6, data_directory=tmp_path, node_arguments=["--replication-factor=3"])
    with forkline.Client(cluster.urls) as client:
        sealed_reply = send_request(cluster.nodes[0], "GET", "/v1/runs/sealed-scores/result")
        assert sealed_reply.text == runs["sealed-scores"]["result"]
        assert client.get_explanation("sealed-scores").result.worker_count == 12
        with pytest.raises(forkline.RunIncompleteError):
            client.seal("open-scores")
        client.submit_many("open-scores", new_records)
        assert client.seal("open-scores").worker_count == 16
        assert client.compare("open-scores", "sealed-scores").b.worker_count == 12


def test_upgraded_runs_survive_the_loss_of_the_metadata(start_cluster, tmp_path):
    extract_cluster("release-0.1.0", tmp_path)
    runs = json.loads((tmp_path / "runs.json").read_text())
    start_cluster(data_directory=tmp_path).stop()
    shutil.rmtree(tmp_path / "metadata")
    cluster = start_cluster(data_directory=tmp_path, recover_metadata=True)
    with forkline.Client(cluster.urls) as client:
        for run_id in (*SEALED_RUN_IDS, "open"):
            assert export_by_id(client, run_id) == normalize_records(runs[run_id]["records"])
        for run_id in SEALED_RUN_IDS:
            assert client.export_result(run_id).decode() == runs[run_id]["result"]
        assert [run.run_id for run in client.list_runs("deleted")] == ["deleted"]


def test_peers_find_the_run_that_a_node_of_0_1_0_created_beside_them(start_cluster, monkeypatch):
    """In a rolling upgrade, the last node of 0.1.0 still creates runs, without notifications."""

    async def create_run_as_0_1_0():
        store = open_store(cluster.metadata.urls, login=cluster.metadata.login, timeout_seconds=10)
        registry = Registry(store)
        await registry.load_generation(None)
        await registry.modify_node("node-2", lambda node: replace(node, protocol_version=1))
        _, cursor_revision = await registry.read_notification_cursor("node-2")
        await registry.commit_notification_cursor("node-2", None, cursor_revision)
        run = await registry.get_run("template")
        stream_id = format_stream_id("unnoticed", 0, registry.generation)
        streams = (replace(run.streams[0], stream_id=stream_id, revision=0),)
        monkeypatch.setattr(Registry, "_build_notifications", lambda *_: {})
        await registry.create_run(replace(run, run_id="unnoticed", streams=streams))
        await store.close()

    cluster, records = start_cluster(), generate_records(5)
    with forkline.Client(cluster.urls) as client:
        client.create_run("template")
        cluster.nodes[2].stop()
        asyncio.run(create_run_as_0_1_0())
        cluster.restart_node(2)
        client.submit_many("unnoticed", records)
        assert_pools(client.get_result("unnoticed"), records)
        assert [run.run_id for run in client.list_runs()] == ["template", "unnoticed"]
        assert_pools(client.seal("unnoticed"), records)


def test_running_node_exits_once_a_later_release_upgrades_the_store(start_cluster):
    async def upgrade_store():
        store = open_store(cluster.metadata.urls, login=cluster.metadata.login, timeout_seconds=10)
        version = FORMAT_VERSION + 1
        value = bytes([version]) + xxh3_64_digest(b"\x80", seed=version) + b"\x80"
        await store.commit({}, {GENERATION_KEY: value})
        await store.close()

    cluster = start_cluster(1)
    asyncio.run(upgrade_store())
    assert cluster.nodes[0].wait_for_exit()
    assert f"this release reads up to {FORMAT_VERSION}" in cluster.nodes[0].log_path.read_text()


def check_runs(cluster, client, runs):
    wait_until(lambda: set(count_archives(cluster)) == {len(runs)})
    wait_until(lambda: client.get_cluster_status().is_healthy)
    for run_id, run in runs.items():
        assert client.export_result(run_id).decode() == run["result"]
        assert_pools(client.get_explanation(run_id).result, run["records"])
        assert_pools(forkline.pool(export_raw(client, run_id)), run["records"])
        client.submit_many(run_id, run["records"])  # none is late


def test_miscounted_runs_keep_their_bytes_and_are_archived_and_restored(start_cluster, tmp_path):
    extract_cluster("release-0.3.0-miscounted", tmp_path / "old")
    runs = json.loads((tmp_path / "old/runs.json").read_text())
    assert json.loads(runs["wrong-digest"]["result"])["record_count"] == 13
    assert json.loads(runs["right-digest"]["result"])["distinct_evidence"]["count"] == 20
    cluster, target = start_cluster(data_directory=tmp_path / "old"), start_cluster(1)
    with forkline.Client(cluster.urls) as client:
        check_runs(cluster, client, runs)
        assert not write_backup(client, tmp_path / "backup").failures
    with forkline.Client(target.urls) as client:
        for _ in range(2):
            assert restore_backup(client, tmp_path / "backup").run_counts == {"sealed": 2}
        check_runs(target, client, runs)

    # The sealed bytes would pass this gate.
    threshold = json.loads(runs["right-digest"]["result"])["interval"]["lower"] - 1e-6
    command = [sys.executable, "-m", "forkline", "check", "right-digest", "--url", cluster.urls[0]]
    gate = subprocess.run([*command, "--at-least", str(threshold)], capture_output=True)
    assert gate.returncode == ExitCode.INCONCLUSIVE
