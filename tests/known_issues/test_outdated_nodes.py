"""An old host or an earlier release harms the cluster, and an upgrade starts without space."""

import asyncio
import contextlib
import os

import pytest
from msgspec.structs import replace

from forkline.errors import ConfigurationError
from forkline.metadata.registry import LAYOUT_KEY, RUNS_PREFIX
from forkline.migrations.preconditions import WITNESS_FILE_NAME, require_upgradable
from forkline.schema import RunConfig
from forkline.settings import GIB
from forkline.storage.disk import LocalDisk
from tests.cluster.release_fixtures import extract_cluster
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.faults import list_process_names
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    start_machines,
)
from tests.simulator.unchecked_steps import block_messages, simulate

LAST_FORMAT_VERSION_OF_0_4_0 = 2


@xfail_with_trigger("a holder of the name that cannot be probed is taken for dead")
@pytest.mark.parametrize("cause", ["same_dns_name", "revoked_secret"])
def test_old_host_that_boots_does_not_evict_its_replacement(cause, has_trigger):
    async def steps(cluster):
        old = cluster.machines[0]
        old.lose_power()
        successor = cluster.add_machine(old.node_name)
        await start_machines([successor])
        replica_loop = successor.replica_loop
        assert successor.has_recovered()
        if has_trigger and cause == "same_dns_name":
            old._node = replace(old._node, addresses=successor._node.addresses)
        elif has_trigger:  # It still reaches etcd, and no peer accepts it.
            block_messages(cluster, [old.replica_name], list_process_names(cluster.nodes.values()))
        old.start_processes()
        await asyncio.sleep(5)
        assert_correct(successor.replica_loop is replica_loop, "the replacement has exited")

    simulate(steps)


@xfail_with_trigger("0.4.0 takes an unknown field for damage, and marks the store as stale")
def test_run_with_a_new_option_is_in_a_format_that_0_4_0_refuses(has_trigger):
    async def steps(cluster):
        config = RunConfig(repeats="planned") if has_trigger else RunConfig()
        await call_ingress(cluster.machines[0], lambda i: i.runs.create_run(RUN_ID, config))
        values = [cluster.metadata.entries[key].value for key in (RUNS_PREFIX + RUN_ID, LAYOUT_KEY)]
        is_refused = max(value[0] for value in values) > LAST_FORMAT_VERSION_OF_0_4_0
        assert_correct(is_refused or b"repeats" not in values[0], values[0])

    simulate(steps)


@xfail_with_trigger("the space for the index of unsettled runs is not checked before the upgrade")
def test_upgrade_of_many_runs_on_a_full_disk_is_refused_before_it_writes(
    tmp_path, monkeypatch, has_trigger
):
    extract_cluster("release-0.4.0-six-nodes", tmp_path)
    os.truncate(tmp_path / "node-0" / WITNESS_FILE_NAME, GIB)  # sparse; the size of many runs
    monkeypatch.setattr(LocalDisk, "get_free_bytes", lambda _: 0 if has_trigger else 10 * GIB)
    is_accepted = False
    with contextlib.suppress(ConfigurationError):
        require_upgradable(LocalDisk(str(tmp_path / "node-0")), allows_unclean_stop=False)
        is_accepted = True
    assert_correct(is_accepted != has_trigger, f"{is_accepted=}")
