"""A new disk's copy of the metadata, whose index by time is built after the runs are copied."""

import asyncio
from contextlib import suppress

import msgspec
import pytest

from forkline.errors import UnavailableError
from forkline.replication.witness import store_witness, witness_store
from forkline.replication.witness.listing_index import is_time_key, list_index_keys
from forkline.schema import RunConfig, RunFilter
from tests.simulator.client import RunClient
from tests.simulator.reducers import create_record
from tests.simulator.rolling_replacement import wipe_disk
from tests.simulator.script import run_script
from tests.simulator.steps import call_ingress

RUN_COUNT = 12


def read_table(machine):
    """Return whether the header lacks the index, its keys, and those that the copies need."""
    file = machine.file_system.files.get(witness_store.WITNESS_FILE_NAME)
    entries = msgspec.msgpack.decode(file.cached) if file else {}
    header = msgspec.msgpack.decode(entries.get(witness_store.HEADER_KEY, b"\x80"))
    values = (entries[key] for key in entries if key.startswith(witness_store.COPIES_PREFIX))
    runs = (msgspec.msgpack.decode(value, type=witness_store.RunCopy).run for value in values)
    expected_keys = {key for run in runs for key in list_index_keys(run) if is_time_key(key)}
    return header.get("lacks_time_index"), set(filter(is_time_key, entries)), expected_keys


@pytest.mark.parametrize("interruption", ["none", "power loss", "deletions"])
def test_new_disk_builds_its_time_index_before_it_lists_runs(monkeypatch, interruption):
    async def steps(script):
        cluster, (first, second, new) = script.cluster, script.cluster.machines
        clients = [
            RunClient(cluster, f"run-{index * 5 % RUN_COUNT}", RunConfig(labels={"n": str(index)}))
            for index in range(RUN_COUNT)
        ]
        for client in clients:
            assert await client.create_run(first) == "ok"
            assert await client.submit(first, [create_record(client.run_id, 0)]) == "ok"
            assert await client.seal(first, True) == "ok"
        await asyncio.sleep(3)  # until they are archived, so that only the sweep copies them
        new.file_system.latency_seconds = 0.01
        wipe_disk(cluster, new)
        async with asyncio.timeout(10):
            while not (table := read_table(new))[0]:
                await asyncio.sleep(0.001)
        assert table[1] < table[2]
        if interruption == "power loss":
            new.lose_power()
            new.start()
        elif interruption == "deletions":
            deletions = [clients.pop().delete_run(first) for _ in range(RUN_COUNT // 2)]
            assert set(await asyncio.gather(*deletions)) == {"ok"}
        script.block("SearchCopies", targets=[second])  # a list then needs the new disk
        run_filter = RunFilter(order="newest", prefix="run-")
        page = None
        async with asyncio.timeout(30):
            while page is None:
                with suppress(UnavailableError):
                    page = await call_ingress(
                        first, lambda i: i.runs.list_runs(run_filter, 99, None)
                    )
        assert [run.run_id for run in page.runs] == [client.run_id for client in clients[::-1]]
        lacks_time_index, keys, expected_keys = read_table(new)
        assert (lacks_time_index, keys) == (False, expected_keys)

    monkeypatch.setattr(store_witness, "MIN_BULK_RUN_COUNT", RUN_COUNT)
    monkeypatch.setattr(witness_store, "TIME_INDEX_PAGE_SIZE", 1)
    run_script(steps)
