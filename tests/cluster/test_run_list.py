"""Finding runs through HTTP, the client and the command line."""

import json
import subprocess
import sys
from datetime import UTC, datetime, timedelta, timezone

import httpx
import pytest

import forkline
from tests.cluster.helpers import generate_records

MODEL = "model 7+b=c&d"


@pytest.fixture(scope="module")
def client(cluster):
    with forkline.Client(cluster.urls) as client:
        for run_id, model in ("c", MODEL), ("a+1", "other"), ("a+2", MODEL), ("b", MODEL):
            client.create_run(run_id, labels={"model": model, "suite": run_id[0]})
        client.submit_many("c", generate_records(3))
        client.seal("c")
        yield client


def list_ids(client, *arguments, **filters):
    return [run.run_id for run in client.list_runs(*arguments, **filters)]


def test_filters_combine(client):
    assert list_ids(client) == ["a+1", "a+2", "b", "c"]
    assert list_ids(client, order="newest") == ["b", "a+2", "a+1", "c"]
    assert list_ids(client, "open", labels={"model": MODEL}, order="newest") == ["b", "a+2"]
    assert list_ids(client, labels={"model": MODEL, "suite": "a"}) == ["a+2"]
    assert list_ids(client, prefix="a+") == ["a+1", "a+2"]


def test_time_range_includes_its_start_and_excludes_its_end(client):
    start, end = (client.get_run(run_id).created_at for run_id in ("a+1", "b"))
    assert list_ids(client, created_after=start, created_before=end) == ["a+1", "a+2"]
    soon = datetime.now(timezone(timedelta(hours=-9))) + timedelta(minutes=30)
    assert list_ids(client, created_after=soon) == []
    tomorrow = datetime.now(UTC).date() + timedelta(days=1)
    for day in tomorrow, f"{tomorrow:%Y%m%d}":
        assert len(list_ids(client, created_before=day)) == 4
    with pytest.raises(forkline.InvalidRequestError, match="created_after='last week'"):
        list_ids(client, created_after="last week")


def test_pages_of_newest_runs_neither_skip_nor_repeat(cluster, client):
    query, run_ids = {"label": f"model={MODEL}", "order": "newest", "limit": 1, "cursor": ""}, []
    while query["cursor"] is not None:
        page = httpx.get(f"{cluster.urls[0]}/v1/runs", params=query, timeout=60).json()
        run_ids += [run["run_id"] for run in page["runs"]]
        query["cursor"] = page["next_cursor"]
    assert run_ids == ["b", "a+2", "c"]


def test_command_lists_newest_first_with_scores(cluster, client):
    command = [sys.executable, "-m", "forkline", "runs", "list", "--url", cluster.urls[0]]
    command += ["--label", f"model={MODEL}", "--since", "2020-01-01"]
    runs = json.loads(subprocess.check_output([*command, "--json"], timeout=120))
    expected = [("b", None), ("a+2", None), ("c", client.get_result("c").estimate)]
    assert [(run["run_id"], run["estimate"]) for run in runs] == expected
    assert " to " in subprocess.check_output(command, text=True, timeout=120)


def test_labels_of_a_sealed_run_are_edited(cluster, client):
    result, original = client.get_result("c"), client.get_run("c").labels
    command = [sys.executable, "-m", "forkline", "runs", "label", "c", "--url", cluster.urls[1]]
    command += ["release=9", "--remove", "suite"]
    output = subprocess.check_output(command, text=True, timeout=120)
    assert output == f"Labels of c: model={MODEL}, release=9\n"
    assert client.get_run("c").labels == {"model": MODEL, "release": "9"}
    assert list_ids(client, labels={"release": "9"}) == ["c"]
    assert list_ids(client, labels={"suite": "c"}) == []
    assert client.create_run("c", labels=original).state == "sealed"
    assert client.get_result("c") == result
    with pytest.raises(forkline.InvalidRequestError, match="labels"):
        client.edit_labels("c", {f"name-{index}": "" for index in range(63)})
    assert client.edit_labels("c", original | {"release": None}).labels == original
