"""An upgrade of the store writes nothing for which a running node of 0.5.0 exits.

The suite cannot run that release. It retries every other error of its polls, and exits only for a
later epoch of its node, or for a later generation in a format that it reads.
"""

import pytest

from forkline.metadata.registry import GENERATION_KEY
from forkline.storage.identity import Identity
from tests.known_issues.expected_failures import IncorrectBehaviorError, assert_correct
from tests.metadata.test_store_upgrade import (
    CLUSTER_ID,
    LAST_FORMAT_VERSION_OF_0_5_0,
    join_cluster,
    run_steps,
)

__all__ = ["run_steps"]


@pytest.mark.xfail(
    strict=True, raises=IncorrectBehaviorError, reason="either value would change the node's disk"
)
def test_upgrade_ends_a_running_node_of_an_earlier_release(run_steps, tmp_path):
    async def steps(earlier):
        before, _ = await earlier.read_node("b")
        registry = await join_cluster(earlier.store, tmp_path, Identity(5, CLUSTER_ID.hex(), "a"))
        after, _ = await registry.read_node("b")
        version = (await earlier.store.get(GENERATION_KEY)).value[0]
        is_later = registry.generation.number > earlier.generation.number
        has_later_generation = is_later and version <= LAST_FORMAT_VERSION_OF_0_5_0
        assert_correct(after.epoch > before.epoch or has_later_generation, after)

    run_steps(steps)
