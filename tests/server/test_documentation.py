"""The reference pages name everything that the server exposes."""

import re
from pathlib import Path

import httpx

from forkline.server.openapi import build_openapi_document
from forkline.server.routes import ROUTES

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def test_every_route_and_error_code_is_documented():
    text = (DOCS_DIRECTORY / "api.md").read_text()
    for route in ROUTES:
        if route.path.startswith("/v1"):
            request = re.escape(f"{route.method} {route.path}")
            assert re.search(rf"`{request}(\?\S*)?` \| {route.permission} \|", text)
    for path_item in build_openapi_document(ROUTES)["paths"].values():
        for operation in path_item.values():
            for status, response in operation["responses"].items():
                for code in response["description"].split(", ") if int(status) >= 400 else ():
                    assert re.search(rf"\| {status} \|[^|]*`{code}`", text)


def test_documented_metrics_are_the_exposed_ones(start_cluster):
    cluster = start_cluster(metadata="etcd")  # SQLite has no quota, and so lacks its metrics
    exposition = httpx.get(f"{cluster.urls[0]}/metrics", timeout=120).text
    table = (DOCS_DIRECTORY / "monitoring.md").read_text().partition("## Alerts")[0]
    assert set(re.findall(r"forkline_\w+", table)) == set(re.findall(r"# TYPE (\w+)", exposition))
