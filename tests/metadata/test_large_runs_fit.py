"""The largest labels, options and result that a run can have fit one request to the store."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

import forkline
from forkline.metadata import open_store
from forkline.metadata.model import Run, Stream
from forkline.metadata.registry import Registry
from forkline.node.local_metadata import run_metadata
from forkline.schema import RunConfig

STREAM = Stream(stream_id="large#0", replicas=("a",), epochs={"a": 1}, opened_at=0)


def generate_names(length: int, character: str = "\U0001f600") -> list[str]:
    return [str(index).ljust(length, character) for index in range(64)]


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
def test_largest_run_is_sealed_and_listed_as_active(tmp_path, kind):
    labels = dict(zip(generate_names(128), generate_names(1024), strict=True))
    config = RunConfig(labels=labels, score_range=dict.fromkeys(generate_names(1024), (0.0, 1.0)))
    scores = dict.fromkeys(generate_names(1024, "\x01"), 1)  # 6 bytes each in JSON
    result = msgspec.json.encode(forkline.pool([{"worker_id": "w", "scores": {"t": scores}}]))

    async def seal_run(registry: Registry) -> None:
        run = Run(run_id="small", config=RunConfig(), created_at=0, streams=(STREAM,))
        small = await registry.create_run(run)
        await registry.create_run(replace(run, run_id="large", config=config))
        large = await registry.modify_run(
            "large", lambda run: replace(run, edited_labels=labels, result=result)
        )
        assert (await registry.list_active_runs())[0] == [small, large]
        assert await registry.count_active_runs() == 2

    async def run_with_store(urls: list[str]) -> None:
        store = open_store(urls, timeout_seconds=60)
        try:
            await seal_run(Registry(store))
        finally:
            await store.close()

    with run_metadata(tmp_path, kind) as metadata:
        asyncio.run(run_with_store(metadata.urls))
