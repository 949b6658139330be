"""A process's cache of the nodes, after a restore of the store."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from forkline.metadata.directory import NodeDirectory
from forkline.metadata.model import Node

MEMBER = Node(name="a", url="", epoch=2)
DRAINING = replace(MEMBER, membership="draining", membership_version=1)


@pytest.mark.parametrize(("epoch", "is_adopted"), [(1, False), (2, True), (3, True)])
def test_drain_that_the_store_has_lost_hides_no_current_entry(epoch, is_adopted):
    stored = replace(MEMBER, epoch=epoch)
    directory = NodeDirectory(Mock(list_nodes=AsyncMock(side_effect=[[DRAINING], [stored]])))
    asyncio.run(directory.refresh())
    assert asyncio.run(directory.refresh()) == {"a": stored if is_adopted else DRAINING}


@pytest.mark.parametrize(("membership_version", "is_adopted"), [(1, False), (2, True)])
def test_epoch_of_an_abandoned_store_hides_no_later_removal(membership_version, is_adopted):
    """A removal that the cached entry follows, as after a rejoin, is that of a restored store."""
    cached = replace(MEMBER, epoch=3, membership_version=1)
    removed = replace(MEMBER, membership="removed", membership_version=membership_version)
    directory = NodeDirectory(Mock(list_nodes=AsyncMock(side_effect=[[cached], [removed]])))
    for _ in range(2):
        asyncio.run(directory.refresh())
    assert directory.list_removed_names() == ["a"] * is_adopted
    assert directory.nodes["a"].epoch == 3
