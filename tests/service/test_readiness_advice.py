"""A node that is only starting does not advise a recovery of the metadata store."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from forkline.errors import UnavailableError
from forkline.metadata.group_layout import Layout
from forkline.service.cluster_service import ClusterService


@pytest.mark.parametrize("layout_version", [0, 1])
def test_only_a_forming_cluster_advises_a_recovery(layout_version):
    service = ClusterService.__new__(ClusterService)
    service._context = context = AsyncMock()
    service._quota_probe = Mock(get_value=AsyncMock(return_value=False))
    context.directory.nodes = {}
    context.registry.read_layout.return_value = Layout(version=layout_version), 1
    context.transport.call.return_value = Mock(
        metadata_error=None, has_metadata_copy=False, damaged_run_count=0
    )
    with pytest.raises(UnavailableError, match="votes once") as raised:
        asyncio.run(service.check_ready())
    assert ("--recover-metadata" in str(raised.value)) == (layout_version == 0)
