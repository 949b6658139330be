"""Request IDs, cluster IDs and closed connections at the HTTP layer."""

import asyncio
import socket
import threading

import httpx
import pytest

from forkline import AsyncClient
from forkline.schema import CLUSTER_ID_HEADER, REQUEST_ID_HEADER
from forkline.server.routes import ROUTES
from tests.server.harness import TIMEOUT_SECONDS, encode_get, encode_submission, make_record

COMMUTING_NAMES = (
    "submit_records",
    "stage_part",
    "commit_parts",
    "create_run",
    "start_scrub",
    "initialize_cluster",
    "promote_cluster",
    "restore_records",
    "begin_restore",
    "upload_archive",  # a copy writes the same bytes at the same offset
    # Like `create_run`, these two only create absent runs, and an ID is never free again.
    "restore_archived_run",
    "restore_segment",
    *("rank_named_runs", "find_named_regressions"),  # They only read.
)
CHANGE_ROUTES = [r for r in ROUTES if r.method != "GET" and r.name not in COMMUTING_NAMES]
SERVICE_METHODS = (
    *("edit_labels", "delete_run", "set_pinned", "restore_run", "finish_restore"),
    *("seal", "set_draining", "remove_node", "accept_losses"),
)
BODIES = {
    "finish_restore": b'{"labels": {}, "is_pinned": false}',
    "restore_run": b'{"created_at": 1}',
    "accept_losses": b'{"all_runs": true}',
}


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("route", CHANGE_ROUTES, ids=lambda route: route.name)
def test_service_receives_the_id_and_sees_an_unread_hangup(server, route, is_closed):
    observations, has_started, may_continue = [], threading.Event(), threading.Event()

    async def observe_change(*arguments):
        has_started.set()
        may_continue.wait(TIMEOUT_SECONDS)  # blocks the event loop, as a pause does
        observations.append((arguments[-1].request_id, arguments[-1].has_client_left()))
        return b"{}"

    for name in SERVICE_METHODS:
        setattr(server.services, name, observe_change)
    client, body = server.connect(), BODIES.get(route.name, b"")
    path = route.path.format(run_id="r1", node_name="n1").encode()
    headers = f"{REQUEST_ID_HEADER}: abc\r\nContent-Length: {len(body)}\r\n".encode()
    client.send(encode_get(path, headers, route.method.encode()) + body)
    assert has_started.wait(TIMEOUT_SECONDS)
    if is_closed:
        client.socket.shutdown(socket.SHUT_WR)
    may_continue.set()
    client.read_response()
    assert observations == [("abc", is_closed)]


def test_fast_path_refuses_a_submission_for_another_cluster(server):
    client = server.connect()
    client.send(encode_submission(make_record()))
    own_id = client.read_response()[1][CLUSTER_ID_HEADER.lower()]
    for cluster_id, status in ((own_id, 200), (own_id, 200), ("0" * len(own_id), 421)):
        header = f"{CLUSTER_ID_HEADER}: {cluster_id}\r\n".encode()
        client.send(encode_submission(make_record(), header))
        actual_status, headers, _ = client.read_response()
        assert (actual_status, headers[CLUSTER_ID_HEADER.lower()]) == (status, own_id)
    assert server.converted_count > 0
    assert len(server.services.submissions) == 3


def test_request_ids_on_the_wire(cluster, run_id):
    with httpx.Client(base_url=f"{cluster.urls[0]}/v1", timeout=120) as http:

        def set_owner(owner, request_id):
            headers = {REQUEST_ID_HEADER: request_id}
            return http.patch(path, json={"labels": {"owner": owner}}, headers=headers).json()

        def get_request_id(resource_path):
            return http.get(f"{resource_path}/request_id").json()["request_id"]

        path = f"/runs/{run_id}"
        assert http.get(f"{path}/request_id").json()["code"] == "run_not_found"
        http.put(path)
        first_id, unused_id = get_request_id(path), get_request_id(path)
        assert set_owner("a", first_id)["labels"] == {"owner": "a"}
        assert set_owner("b", get_request_id(path))["labels"] == {"owner": "b"}
        assert set_owner("a", first_id)["labels"] == {"owner": "b"}
        assert set_owner("c", first_id)["code"] == "request_superseded"
        assert set_owner("c", unused_id)["code"] == "request_superseded"
        assert set_owner("c", get_request_id("/cluster"))["code"] == "request_expired"
        assert set_owner("c", "invented")["code"] == "invalid_request"
        assert http.get(path).json()["labels"] == {"owner": "b"}


def test_concurrent_changes_of_one_run_all_take_effect(cluster, run_id):
    labels = {f"label-{index}": "set" for index in range(20)}

    async def edit_concurrently():
        async with AsyncClient(cluster.urls, timeout_seconds=120) as client:
            await client.create_run(run_id)
            await asyncio.gather(*(client.edit_labels(run_id, {k: v}) for k, v in labels.items()))
            return (await client.get_run(run_id)).labels

    assert asyncio.run(edit_concurrently()) == labels
