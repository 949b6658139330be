"""Reads of runs that an earlier release sealed, and exports while a run is archived."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

import forkline
from forkline.client.connection_pool import ApiReply
from forkline.errors import ConflictError
from forkline.metadata.model import Node, Run, Stream
from forkline.schema import RunConfig
from forkline.service.progress import describe_runs
from forkline.service.run_service import complete_explanation
from tests.simulator.reducers import split_records
from tests.simulator.steps import RUN_ID, call_ingress, create_run, seal_run, submit_records
from tests.simulator.unchecked_steps import move_run, simulate

RECORDS = [{"worker_id": "w", "scores": {"t0": 0, "t1": 1}}]
STREAM = Stream(stream_id="r#0", replicas=("a",), epochs={"a": 1}, opened_at=0, state="archived")


def build_sealed_run(result: forkline.Result, upper: float) -> Run:
    encoded = msgspec.json.encode(replace(result, interval=replace(result.interval, upper=upper)))
    return Run(run_id="r", config=RunConfig(), created_at=0, streams=(STREAM,), result=encoded)


def test_null_bound_fails_no_description():
    result = forkline.pool(RECORDS)
    runs = [build_sealed_run(result, upper) for upper in (float("inf"), result.interval.upper)]
    context, reducers = mock.Mock(), mock.Mock(count_progress=mock.AsyncMock(return_value=[]))
    context.directory.get_node = mock.AsyncMock(return_value=Node(name="a", url="http://a"))
    context.directory.reassign_streams = lambda run: run
    lifecycle = mock.Mock(context=context, reducers=reducers)
    lifecycle.runs.homes.list_lost_disks.return_value = [[], []]
    infos = asyncio.run(describe_runs(lifecycle, runs))
    assert [info.interval for info in infos] == [None, result.interval]
    assert [info.estimate for info in infos] == [0.5, 0.5]


def test_null_bound_fails_no_explanation():
    explanation = forkline.explain(RECORDS)
    run, body = build_sealed_run(explanation.result, float("inf")), msgspec.json.encode(explanation)
    assert complete_explanation(body, run.result) == body


def test_client_refuses_a_null_bound_and_names_the_remedy():
    reply = ApiReply("http://a", build_sealed_run(forkline.pool(RECORDS), float("inf")).result)
    with pytest.raises(ConflictError, match="forkline runs export"):
        reply.decode_document("/v1/runs/r/result", forkline.Result)


@pytest.mark.parametrize("close_stream", [seal_run, move_run])
def test_export_continues_after_its_records_were_archived(close_stream):
    async def steps(cluster):
        async def read_remaining_pages(_):
            return b"".join([page async for page in pages])

        first, record_count = cluster.machines[0], 1000
        await create_run(first)
        await submit_records(first, range(record_count))
        selections = await call_ingress(first, lambda i: i.runs.select_export(RUN_ID, False))
        pages = first.ingress.runs.export_records(selections)
        body = await call_ingress(first, lambda _: anext(pages))
        await close_stream(first)
        await asyncio.sleep(10)
        for machine in cluster.machines:  # a simulated archiver holds all records in memory
            machine.kill_reducer()
            machine.start()
        body += await call_ingress(first, read_remaining_pages)
        assert len(split_records(body)) == len(set(split_records(body))) == record_count

    simulate(steps, node_count=4)
