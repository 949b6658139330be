"""Several teams on one cluster: tokens and retention by prefix, and the rotation of the secret."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkline
from forkline.tokens import create_token
from tests.cluster.helpers import assert_pools, create_sealed_run, generate_records, wait_until

SECRET, NEW_SECRET = "a secret that only this test uses", "the secret that replaces it"


def test_team_sees_and_keeps_only_its_own_runs(start_cluster):
    rules = ["--retention-by-prefix", "b.=1", "--retention-by-prefix", "b.kept=never"]
    cluster = start_cluster(secret=SECRET, node_arguments=rules)
    tokens = [create_token(SECRET, "admin", run_prefix=f"{x}.", subject=f"team {x}") for x in "ab"]
    with (
        forkline.Client(cluster.urls, token=tokens[0]) as a,
        forkline.Client(cluster.urls, token=tokens[1]) as b,
    ):

        def list_ids(client, **options):
            return [run.run_id for run in client.list_runs(**options)]

        for client, run_id in (a, "a.1"), (a, "a.2"), (b, "b.kept-1"), (b, "b.1"):
            create_sealed_run(client, run_id, generate_records(8))
        assert list_ids(a) == list_ids(a, prefix="a") == ["a.1", "a.2"]
        assert list_ids(a, prefix="a.2") == ["a.2"]
        assert a.compare("a.1", "a.2").difference == 0
        for call in (
            lambda: list_ids(a, prefix="b"),
            lambda: a.compare("a.1", "b.kept-1"),
            lambda: list(a.export_records("b.kept-1")),
            lambda: a.delete_run("b.kept-1"),
        ):
            with pytest.raises(forkline.ForbiddenError, match=r"starts with 'a\.'"):
                call()
        wait_until(lambda: list_ids(b) == ["b.kept-1"])
        assert list_ids(a) == ["a.1", "a.2"]
        assert list_ids(a, state="deleted") == []
    lines = [line for node in cluster.nodes for line in node.log_path.read_text().splitlines()]
    assert any("seal_run" in line and "b.1" in line and "team b" in line for line in lines)


def test_secret_rotates_under_load_without_a_failed_request(start_cluster, tmp_path):
    cluster, is_done = start_cluster(metadata="etcd", secret=SECRET), threading.Event()
    (tmp_path / "old").write_text(SECRET)
    (tmp_path / "new").write_text(NEW_SECRET)
    old, new = (
        forkline.Client(cluster.urls, token=create_token(x, "operate"))
        for x in (SECRET, NEW_SECRET)
    )
    clients, records = [old], []

    def submit_records():
        for seed in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            records.extend(generate_records(1, seed))
            clients[-1].submit("run", records[-1])
            clients[-1].get_run("run")
            is_done.wait(0.02)

    def restart_nodes(arguments):
        for index, node in enumerate(cluster.nodes):
            node.command = [*commands[index], "--secret-file", str(tmp_path / "new"), *arguments]
            cluster.restart_node(index)

    commands = [node.command for node in cluster.nodes]
    with old, new, ThreadPoolExecutor() as executor:
        old.create_run("run")
        load = executor.submit(submit_records)
        try:
            restart_nodes(["--previous-secret-file", str(tmp_path / "old")])
            clients.append(new)
            restart_nodes([])
        finally:
            is_done.set()
        load.result()
        assert_pools(new.seal("run"), records)
        with pytest.raises(forkline.UnauthenticatedError):
            old.get_run("run")
