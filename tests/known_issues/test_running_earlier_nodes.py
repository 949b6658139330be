"""An upgrade of the store beside running nodes of 0.5.0.

The suite cannot run that release. It exits only for a later epoch of its node, or for a later
generation in a format that it reads, and retries every other error of its polls.
"""

from contextlib import suppress

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.model import Node
from forkline.metadata.registry import GENERATION_KEY
from forkline.storage.identity import Identity
from tests.known_issues.expected_failures import (
    IncorrectBehaviorError,
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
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


@xfail_with_trigger("a copy has the directory ID of its original")
def test_copy_of_a_members_directory_leaves_the_earlier_cluster_running(
    run_steps, tmp_path, has_trigger
):
    """Node "a" still runs 0.5.0 on the directory "own"."""

    async def steps(earlier):
        member = Node(name="a", url="", protocol_version=5, directory_id="own")
        assert await earlier.commit_node(member, 0, {}, {})
        identity = Identity(5, CLUSTER_ID.hex(), "a", "own" if has_trigger else "replaced")
        with suppress(UnavailableError):
            await join_cluster(earlier.store, tmp_path, identity)
        with expect_no_error():
            assert await earlier.commit({}, {"key": b""})

    run_steps(steps)
