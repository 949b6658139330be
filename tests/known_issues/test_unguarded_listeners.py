"""No listener executes a request that a foreign web page can cause."""

import json

from forkline.node.local_metadata import run_metadata
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a directory that 0.1.0 created keeps its plain HTTP peer URL")
def test_peer_port_of_a_local_etcd_requires_tls(tmp_path, has_trigger):
    if has_trigger:
        (tmp_path / "metadata").mkdir()
        layout = {"format_version": 1, "kind": "etcd", "member_count": 1, "ports": [0, 0]}
        (tmp_path / "metadata" / "layout.json").write_text(json.dumps(layout))
    with run_metadata(tmp_path, "etcd", requires_login=True) as metadata:
        [member] = metadata.etcd_members
        [option] = [word for word in member.command if word.startswith("--listen-peer-urls=")]
    assert_correct("http://" not in option, option)
