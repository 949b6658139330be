"""Replies with the wrong error, without a documented header, or with another team's run ID."""

import asyncio
import contextlib
import socket
import time
from pathlib import Path

import httpx

from forkline.replication.witness.metadata_recovery import WAIT_REASON_PATH
from forkline.schema import CLUSTER_ID_HEADER
from forkline.server.recovery_responder import respond_until_open
from forkline.settings import NodeSettings
from forkline.tokens import create_token
from tests.cluster.helpers import send_request
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.server.conftest import _load_kernels
from tests.server.harness import encode_get, run_server
from tests.server.test_access import SECRET, format_authorization
from tests.simulator.reducers import create_record
from tests.simulator.steps import RUN_ID, call_ingress, create_run
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    delete_run,
    get_outcome,
    get_run,
    simulate,
)

__all__ = ["_load_kernels"]


@xfail_with_trigger("the refusal of a request's head is cached, whatever the time is")
def test_token_works_again_after_the_clock_is_corrected(monkeypatch, has_trigger):
    expires_at = time.time() + 1000
    token = create_token(SECRET, "read", "r1", expires_at)
    request = encode_get(b"/v1/runs/r1/result", format_authorization(token))
    with run_server(secret=SECRET) as server:

        def get_status():
            client = server.connect()
            client.send(request)
            return client.read_response()[0]

        if not has_trigger:
            assert get_status() == 200
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: expires_at)
            assert get_status() == 401
        status = get_status()
    assert_correct(status == 200, status)


@xfail_with_trigger("a commit that lacks a part does not read the run again")
def test_commit_to_a_deleted_run_gets_410(has_trigger):
    async def steps(cluster):
        first, second, _ = cluster.machines
        await create_run(first)
        records = [create_record(RUN_ID, 0)]
        stager = second if has_trigger else first  # It then has the run cached as open.
        part_id = await call_ingress(stager, lambda i: i.runs.stage_part(RUN_ID, records))
        await delete_run(first)
        await asyncio.sleep(3)
        commit = call_ingress(second, lambda ingress: ingress.runs.commit_parts(RUN_ID, [part_id]))
        outcome = await get_outcome(commit)
        assert_correct(outcome.startswith("run_deleted"), outcome)

    simulate(steps)


@xfail_with_trigger("the reason why a disk refuses the store reaches every client")
def test_error_on_a_restored_store_names_no_other_run(has_trigger):
    async def steps(cluster):
        machine, image = cluster.machines[0], cluster.metadata.take_image()
        await create_sealed_run(machine, "other-team")
        if has_trigger:
            cluster.replace_store(image)
        await asyncio.sleep(3)
        outcome = await get_outcome(get_run(machine))
        assert outcome != "ok"
        assert_correct("other-team" not in outcome, outcome)

    simulate(steps)


@xfail_with_trigger("the responder of a waiting recovery sends no common headers")
def test_reply_during_a_recovery_names_the_cluster(start_cluster, has_trigger):
    @contextlib.asynccontextmanager
    async def request_status(port):
        async with httpx.AsyncClient(timeout=60) as client:
            yield await client.get(f"http://127.0.0.1:{port}/v1/cluster")

    async def get_reply_of_responder(directory):
        settings = NodeSettings(name="node-0", data_directory=str(directory), metadata_urls=())
        with socket.create_server(("127.0.0.1", 0)) as listener:
            opening = request_status(listener.getsockname()[1])
            async with respond_until_open(settings, listener, opening) as response:
                return response

    cluster = start_cluster(1)
    response = send_request(cluster.nodes[0], "GET", "/v1/cluster")
    expected = response.headers[CLUSTER_ID_HEADER]
    if has_trigger:
        cluster.stop()
        directory = Path(cluster.data_directory, "node-0")
        (directory / WAIT_REASON_PATH).write_text("waits for node-1")
        response = asyncio.run(get_reply_of_responder(directory))
    assert response.status_code == 200
    assert_correct(response.headers.get(CLUSTER_ID_HEADER) == expected, response.headers)
