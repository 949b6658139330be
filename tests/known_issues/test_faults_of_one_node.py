"""A drain fails what a majority could serve."""

import asyncio

from forkline.service import archive_files
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
from tests.simulator.reducers import count_records, decode_archive
from tests.simulator.steps import RUN_ID, call_ingress, list_paths
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_run,
    simulate,
)


class SimulatedArchiveVerifier(bytearray):
    """`StreamVerifier` for the simulator's archive format."""

    add_bytes = bytearray.extend

    def get_digest(self):
        return count_records(decode_archive(bytes(self))).record_set_digest


@xfail_with_trigger("a download reads one node's file by its path, which the drain deletes")
def test_download_of_an_archive_continues_during_a_drain(monkeypatch, has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        machine = cluster.nodes[(await get_run(cluster.machines[0])).nodes[0]]
        [path] = list_paths(machine, ".archive")
        expected = machine.file_system.files[path].durable

        async def download(ingress):
            chunks = await ingress.runs.open_archive(RUN_ID, "records")
            content = await anext(chunks)
            await ingress.cluster.set_draining(machine.node_name, has_trigger)
            await asyncio.sleep(10)
            return content + b"".join([chunk async for chunk in chunks])

        with expect_no_error():
            content = await call_ingress(machine, download)
        assert_correct(content == expected, f"{len(content)} of {len(expected)} bytes")

    monkeypatch.setattr(archive_files, "CHUNK_BYTES", 16)
    monkeypatch.setattr(archive_files, "StreamVerifier", SimulatedArchiveVerifier)
    simulate(steps, 4)
