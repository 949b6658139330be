"""A node of 0.1.0 that starts on an empty disk does not stop an upgraded cluster."""

import asyncio

import msgspec

from forkline.metadata.registry import NODES_PREFIX, RUNS_PREFIX
from tests.simulator.test_recovery_faults import RUN_ID
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_run,
    simulate,
)

RUN_FIELDS_OF_0_1_0 = (
    "run_id",
    "config",
    "created_at",
    "streams",
    "is_deleted",
    "sealed_at",
    "record_count",
    "result",
)


def encode_as_0_1_0(fields):
    return b"\x01" + msgspec.msgpack.encode(fields)


def start_node_of_0_1_0(metadata):
    """It registers, reads all nodes, and then can rewrite a run without the later fields."""
    node = {"name": "old", "url": "old", "epoch": 1}
    metadata.commit({}, {NODES_PREFIX + "old": encode_as_0_1_0(node)})
    if any(entry.value[0] != 1 for entry in metadata.list_prefix(NODES_PREFIX).entries):
        return  # it refuses any other format version
    fields = msgspec.msgpack.decode(metadata.entries[RUNS_PREFIX + RUN_ID].value[1:])
    known_fields = {name: fields[name] for name in RUN_FIELDS_OF_0_1_0}
    metadata.commit({}, {RUNS_PREFIX + RUN_ID: encode_as_0_1_0(known_fields)})


def test_cluster_serves_after_the_start_of_a_node_of_0_1_0():
    async def steps(cluster):
        first = cluster.machines[0]
        await create_sealed_run(first)
        start_node_of_0_1_0(cluster.metadata)
        assert (await get_run(first)).state == "sealed"
        await asyncio.sleep(5)
        await create_sealed_run(first, "y")

    simulate(steps)
