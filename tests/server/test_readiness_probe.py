"""The query of `/readyz`."""

import asyncio
import re
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from forkline.server.handlers import check_readiness

CHART_PATH = Path(__file__).parents[2] / "deploy/helm/forkline/templates/node.yaml"
[CHART_QUERY] = re.findall(r'path: "/readyz\?(.*?)"', CHART_PATH.read_text())


@pytest.mark.parametrize(
    ("query", "is_expected"),
    [("", False), ("keep_endpoints=false", False), (CHART_QUERY, True), (f"x&{CHART_QUERY}", True)],
)
def test_only_the_parameter_of_the_chart_keeps_endpoints(query, is_expected):
    backend = AsyncMock()
    asyncio.run(check_readiness(backend, Mock(head=Mock(query=query)), b""))
    backend.cluster.check_ready.assert_awaited_once_with(keeps_endpoints=is_expected)
