"""A download of an archive outlasts the loss of its source, and never joins different files."""

import asyncio

import pytest

from forkline.errors import UnavailableError
from forkline.records.formats.archive_format import find_description
from forkline.service import archive_files
from tests.simulator.reducers import count_records, decode_archive, encode_archive
from tests.simulator.steps import RUN_ID, call_ingress, list_paths
from tests.simulator.unchecked_steps import create_sealed_run, get_run, simulate

CHUNK_BYTES = 16


class SimulatedArchiveVerifier(bytearray):
    """`StreamVerifier` for the simulator's archive format."""

    add_bytes = bytearray.extend

    def get_digest(self):
        return count_records(decode_archive(bytes(self))).record_set_digest


def download_with_fault(monkeypatch, fault, different_count):
    """Inject `fault` near the end. `different_count` other replicas have built their own file."""

    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        machine, *others = (cluster.nodes[n] for n in (await get_run(cluster.machines[0])).nodes)
        [path] = list_paths(machine, ".archive")
        expected = machine.file_system.files[path].durable
        for other in others[:different_count]:
            records = b"".join(decode_archive(expected))
            file = other.file_system.files[path]
            file.cached = file.durable = encode_archive(records, find_description(expected) + b" ")

        async def download(ingress):
            chunks, content = await ingress.runs.open_archive(RUN_ID, "records"), b""
            while len(content) < len(expected) - 2 * CHUNK_BYTES:
                content += await anext(chunks)
            if fault == "drain":
                await ingress.cluster.set_draining(machine.node_name, True)
                await asyncio.sleep(10)
                assert not list_paths(machine, ".archive")
            else:
                machine.file_system.is_stalled = True
            return content + b"".join([chunk async for chunk in chunks])

        assert await call_ingress(machine, download) == expected

    monkeypatch.setattr(archive_files, "CHUNK_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(archive_files, "StreamVerifier", SimulatedArchiveVerifier)
    simulate(steps, 4)


@pytest.mark.parametrize("different_count", [0, 1])
@pytest.mark.parametrize("fault", ["drain", "stall"])
def test_download_continues_on_a_replica_with_the_same_bytes(monkeypatch, fault, different_count):
    download_with_fault(monkeypatch, fault, different_count)


def test_download_does_not_continue_with_another_file(monkeypatch):
    with pytest.raises(UnavailableError):
        download_with_fault(monkeypatch, "stall", 2)
