"""A process has cached an epoch that a node began on a restored store, which was then put aside."""

import asyncio
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from forkline.metadata.directory import NodeDirectory
from forkline.metadata.model import Node
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("an entry below the cached epoch is ignored, so the status awaits the node")
def test_removal_of_a_node_with_an_abandoned_epoch_reaches_the_directory(has_trigger):
    cached = Node(name="a", url="", epoch=3 if has_trigger else 1)
    removed = replace(cached, epoch=1, membership="removed", membership_version=1)
    directory = NodeDirectory(Mock(list_nodes=AsyncMock(side_effect=[[cached], [removed]])))
    for _ in range(2):
        asyncio.run(directory.refresh())
    assert_correct(directory.list_removed_names() == ["a"], directory.nodes)
