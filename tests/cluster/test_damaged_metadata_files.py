"""A local cluster whose files under `metadata/` are damaged while it is stopped."""

import pytest

import forkline
from forkline.errors import ConfigurationError
from forkline.node.local_metadata import run_metadata
from tests.cluster.helpers import create_sealed_run, generate_records, send_request, wait_until


@pytest.mark.parametrize(
    ("kind", "name", "damage"),
    [
        ("sqlite", "layout.json", lambda _: b""),
        ("sqlite", "metadata.sqlite3", lambda data: data.replace(b"TABLE", b"\xd4ABLE")),
        ("sqlite", "metadata.sqlite3", lambda data: data.replace(b"value BLOB", b"valud BLOB")),
        ("etcd", "etcd-0/member/snap/db", lambda data: bytes(len(data))),
    ],
)
def test_store_that_cannot_start_is_kept_and_replaced(tmp_path, kind, name, damage):
    with run_metadata(tmp_path, kind):
        path = tmp_path / "metadata" / name
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(ConfigurationError, match="add --recover"), run_metadata(tmp_path, kind):
        pass
    with run_metadata(tmp_path, kind, replace_damaged=True):
        [kept_directory] = tmp_path.glob("metadata.damaged-*")
    assert (kept_directory / name).read_bytes() != path.read_bytes()


def test_intact_store_stays_in_place_if_an_option_is_wrong(tmp_path):
    with run_metadata(tmp_path, "etcd"):
        pass
    with (
        pytest.raises(ConfigurationError),
        run_metadata(tmp_path, "etcd", etcd_arguments=["--unknown"], replace_damaged=True),
    ):
        pass
    assert [path.name for path in tmp_path.glob("metadata*")] == ["metadata"]
    assert (tmp_path / "metadata/etcd-0/member/snap/db").exists()


def test_recovery_repairs_the_value_on_whichever_etcd_member_has_the_damage(start_cluster):
    options = {"metadata": "etcd", "etcd_member_count": 3}
    cluster, results = start_cluster(**options), {}
    with forkline.Client(cluster.urls) as client:
        for member in cluster.metadata.etcd_members:
            create_sealed_run(client, member.name, generate_records(5))
            results[member.name] = client.export_result(member.name)
    for process in (*cluster.nodes, *cluster.metadata.etcd_members):
        process.stop()  # a killed member would apply its log to the damaged file again
    cluster.stop()
    for member in cluster.metadata.etcd_members:
        path, result = member.data_directory / "member/snap/db", results[member.name]
        assert result in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(result, result.replace(b":0.", b":1.", 1)))
    cluster = start_cluster(data_directory=cluster.data_directory, recover_metadata=True, **options)
    for node in cluster.nodes:
        for run_id, result in results.items():
            assert send_request(node, "PUT", f"/v1/runs/{run_id}/pin").status_code == 204
            assert send_request(node, "GET", f"/v1/runs/{run_id}/result").content == result


def test_node_with_a_damaged_cluster_id_exits_and_names_the_file(start_cluster):
    [node] = start_cluster(1).nodes
    node.stop()
    path = node.data_directory / "identity.json"
    path.write_bytes(path.read_bytes().replace(b'"cluster_id":"', b'"cluster_id":"00'))
    node.start()
    wait_until(lambda: not node.is_running(), "the node has exited")
    assert f"{path} has cluster_id 00" in node.log_path.read_text()
