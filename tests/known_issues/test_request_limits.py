"""Input within the documented limits fails in every attempt."""

import asyncio

import pytest

import forkline
from tests.cluster.helpers import send_request
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.reducers import create_record
from tests.simulator.steps import RUN_ID, call_ingress, create_run
from tests.simulator.unchecked_steps import get_outcome, simulate


@xfail_with_trigger("parts are fetched four at a time, and the deadline runs meanwhile")
def test_commit_of_many_small_parts_succeeds(has_trigger):
    async def stage_parts(ingress):
        records = (create_record(RUN_ID, number) for number in range(400 if has_trigger else 20))
        return await asyncio.gather(*(ingress.runs.stage_part(RUN_ID, [item]) for item in records))

    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        part_ids = await call_ingress(machine, stage_parts)
        for item in cluster.machines:  # as busy as beside the submissions of another run
            item.file_system.latency_seconds = 0.03
        commit = call_ingress(machine, lambda ingress: ingress.runs.commit_parts(RUN_ID, part_ids))
        outcome = await get_outcome(commit)
        assert_correct(outcome == "ok", outcome)

    simulate(steps, request_timeout_seconds=2)


@xfail_with_trigger("options are limited in characters, and etcd's requests in bytes")
def test_options_that_etcd_cannot_store_get_a_client_error(start_cluster, has_trigger):
    character = "\N{GRINNING FACE}" if has_trigger else "x"
    names = [f"{index:04}" + character * 1020 for index in range(256)]
    options = {
        "stratify_by": "domain",
        "stratum_weights": dict.fromkeys(names, 1),
        "score_range": dict.fromkeys(names[:64], (0, 1)),
        "labels": {f"l{index}": character * 1024 for index in range(64)},
    }
    [node] = start_cluster(1, metadata="etcd").nodes
    response = send_request(node, "PUT", "/v1/runs/run", json=options)
    assert has_trigger or response.status_code == 201
    assert_correct(response.status_code < 500, response.text)


@xfail_with_trigger("all run IDs are sent in the request line, which may have 16 KiB")
def test_trend_takes_a_thousand_named_runs(client, has_trigger):
    run_ids = [f"{index:040}" for index in range(1000 if has_trigger else 10)]
    with pytest.raises(forkline.ForklineError) as raised:
        client.find_regressions(run_ids)
    assert_correct(isinstance(raised.value, forkline.NotFoundError), repr(raised.value))
