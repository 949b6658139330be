"""Reads that arrive during a reduce of their run share the next reduce."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from forkline.metadata.model import Run
from forkline.pooling.answers.run_index import RunIndex
from forkline.records.set_digest import hash_sorted_ids
from forkline.reduce import dispatch
from forkline.reduce.coordinator.reductions import Reductions
from forkline.reduce.coordinator.root import Root
from forkline.reduce.memory import index_cache
from forkline.service import run_service
from forkline.service.run_service import RunService
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
    wait_until,
)

READ_COUNT = 3


def block_reduces(monkeypatch, directory) -> SimpleNamespace:
    """Log each request and reduce as a line, and block the reduces until `release` exists."""
    paths = SimpleNamespace(**{key: directory / key for key in ("requests", "reduces", "release")})
    paths.requests.touch()
    compute_document, run_method = Root.compute_document, Reductions.run_method

    async def compute_logged_document(root, request):
        with paths.requests.open("a") as file:
            print(file=file)
        return await compute_document(root, request)

    async def run_blocked_method(root, reduction, method):
        with paths.reduces.open("a") as file:
            print(file=file)
        await wait_until(paths.release.exists)
        return await run_method(root, reduction, method)

    monkeypatch.setattr(Root, "compute_document", compute_logged_document)
    monkeypatch.setattr(Reductions, "run_method", run_blocked_method)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 60)  # a hedge would reduce again
    return paths


def build_service(monkeypatch, client, selections) -> RunService:
    """Return a service whose reads of an open run select `selections` in order."""
    run, remaining = Mock(Run, result=None, config=selections[0].config), iter(selections)

    async def read_selection(*_):
        return run, next(remaining)

    for name in ("Lifecycle", "Submissions", "require_all_streams"):
        monkeypatch.setattr(run_service, name, Mock())
    monkeypatch.setattr(RunService, "_read_selection", read_selection)
    return RunService(client._context, client)


async def read_result(service: RunService) -> dict:
    return json.loads(await service.get_result("run", False))


async def read_result_with_ids(service: RunService) -> dict:
    result = json.loads(await service.get_result("run", True))
    record_ids = bytes.fromhex("".join(result.pop("record_ids")))
    assert hash_sorted_ids(record_ids) == result["record_set_digest"]
    return result


async def read_explained_result(service: RunService) -> dict:
    return json.loads(await service.get_explanation("run"))["result"]


@pytest.mark.parametrize("read", [read_result, read_result_with_ids, read_explained_result])
def test_reads_during_a_reduce_share_the_next_reduce(tmp_path, monkeypatch, read):
    paths = block_reduces(monkeypatch, tmp_path)
    cluster = ReduceCluster(tmp_path, generate_records())
    selections = [cluster.select({ORIGINS[0]: [0, index + 1]}) for index in range(READ_COUNT)]

    async def read_concurrently():
        async with cluster.start() as client:
            service, reads = build_service(monkeypatch, client, selections), []
            for _ in selections:
                reads.append(asyncio.create_task(read(service)))
                await wait_until(lambda: len(paths.requests.read_text()) == len(reads))
            paths.release.touch()
            return await asyncio.gather(*reads)

    first, _, last = (json.loads(cluster.pool_offline(selection)) for selection in selections)
    assert asyncio.run(read_concurrently()) == [first, last, last]
    assert len(paths.reduces.read_text()) == 2


def test_read_during_a_seal_shares_its_reduce(tmp_path, monkeypatch):
    paths = block_reduces(monkeypatch, tmp_path)
    cluster = ReduceCluster(tmp_path, generate_records())
    earlier, prepared = cluster.select({ORIGINS[0]: [0, 1]}), cluster.select()
    paths.reduces.touch()

    async def read_during_seal():
        async with cluster.start() as client:
            await client.prepare_seal(prepared, 0)
            await wait_until(paths.reduces.read_text)
            read = asyncio.create_task(client.poll_result(earlier, "provisional"))
            await wait_until(paths.requests.read_text)
            paths.release.touch()
            return await read

    assert asyncio.run(read_during_seal()) == (cluster.pool_offline(prepared), prepared)
    assert len(paths.reduces.read_text()) == 1


def test_reads_and_the_seal_share_one_record_set_until_after_archiving(tmp_path, monkeypatch):
    monkeypatch.setattr(index_cache, "SMALL_RECORD_COUNT", 0)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 60)
    build_columns, log_path = RunIndex.build_columns, tmp_path / "builds"

    def build_logged_columns(index, order):
        with log_path.open("a") as file:
            print(file=file)
        return build_columns(index, order)

    records = generate_records(score_type="pass-fail")
    cluster = ReduceCluster(
        tmp_path, records, lambda _: setattr(RunIndex, "build_columns", build_logged_columns)
    )
    selection = cluster.select()
    options = replace(selection.config.get_pooling_options(), confidence=0.9)
    expected = json.loads(cluster.pool_offline(selection, confidence=0.9))
    archive = replace(STREAM, state="archived", record_set_digest=expected["record_set_digest"])

    async def count_records(*_):
        return len(records)

    monkeypatch.setattr(Reductions, "count_stored", count_records)  # the archive has no file

    async def run():
        async with cluster.start() as client:
            result = await client.compute_result(selection, "provisional", options)
            assert json.loads(result) == expected
            result = json.loads(await client.compute_result(selection, "sealed"))
            assert result == json.loads(cluster.pool_offline(selection)) | {"state": "sealed"}
            result = await client.compute_result(cluster.select({}, archive), "sealed", options)
            assert json.loads(result) == expected | {"state": "sealed"}

    asyncio.run(run())
    assert len(log_path.read_text()) == 1
    assert cluster.replicas[ROOT_NODE].located_batch_count == len(cluster.batches)
