"""Who may call which route."""

import json
import re
import time
from unittest.mock import AsyncMock, Mock

import pytest

from forkline.errors import UnavailableError
from forkline.server.routes import ROUTES
from forkline.tokens import create_token
from tests.server.harness import encode_get, encode_submission, make_record, run_server

SECRET = "0123456789abcdef0123456789abcdef"
PUBLIC = {"check_health", "check_readiness", "get_page", "get_asset"}
READ_RUN = {
    "get_run",
    "get_roster",
    "get_missing_workers",
    "get_result",
    "get_explanation",
    "get_survey",
    "compare_runs",
    "evaluate_gate",
    "evaluate_difference_gate",
    "export_records",
    "export_late_records",
    "download_archive",
    "count_late_records",
    "get_run_versions",
    "issue_run_request_id",
}
NAMED_ANALYSES = {"rank_named_runs", "find_named_regressions"}  # The body's runs are checked later.
LISTS = {"list_runs", "rank_runs", "find_regressions", *NAMED_ANALYSES}
READ = READ_RUN | {
    *LISTS,
    "get_cluster",
    "list_changes",
    "get_metrics",
    "get_openapi",
    "issue_cluster_request_id",
}
SUBMIT = {"submit_records", "stage_part", "commit_parts", "get_submission_options"}
OPERATE_RUN = READ_RUN | SUBMIT | {"create_run", "edit_run", "seal_run", "pin_run"}


@pytest.fixture(scope="module")
def secured_server():
    with run_server(secret=SECRET) as server:
        yield server


def get_statuses(server, headers):
    client = server.connect()
    statuses = {}
    for route in ROUTES:
        path = re.sub(r"{\w+}", "r1", route.path).encode()
        client.send(encode_get(path, headers, route.method.encode()))
        statuses[route.name] = client.read_response()[0]
    return statuses


def format_authorization(token):
    return f"Authorization: Bearer {token}\r\n".encode()


@pytest.mark.parametrize(
    ("role", "run_id", "expected_routes"),
    [
        ("submit", "r1", SUBMIT),
        ("submit", "r2", set()),
        ("read", None, READ),
        ("read", "r1", READ_RUN | NAMED_ANALYSES),
        ("operate", None, READ | OPERATE_RUN),
        ("operate", "r1", OPERATE_RUN | NAMED_ANALYSES),
        ("operate", "r2", NAMED_ANALYSES),
        ("admin", None, {route.name for route in ROUTES}),
    ],
)
def test_role_permits_exactly_its_routes(secured_server, role, run_id, expected_routes):
    statuses = get_statuses(
        secured_server, format_authorization(create_token(SECRET, role, run_id))
    )
    assert 401 not in statuses.values()
    assert {name for name, status in statuses.items() if status != 403} == expected_routes | PUBLIC


@pytest.mark.parametrize(
    ("role", "prefix", "expected_routes"),
    [
        ("submit", "r", SUBMIT),
        ("read", "r", READ_RUN | LISTS),
        ("operate", "r1", OPERATE_RUN | LISTS),
        ("admin", "r", OPERATE_RUN | LISTS | {"delete_run", "unpin_run"}),
        ("admin", "r10", LISTS),
    ],
)
def test_prefix_permits_exactly_its_routes(secured_server, role, prefix, expected_routes):
    token = create_token(SECRET, role, run_prefix=prefix)
    statuses = get_statuses(secured_server, format_authorization(token))
    assert {name for name, status in statuses.items() if status != 403} == expected_routes | PUBLIC


@pytest.mark.parametrize("route", [b"/v1/rank", b"/v1/trend"])
def test_an_analysis_needs_access_to_each_run(secured_server, route):
    client = secured_server.connect()
    headers = format_authorization(create_token(SECRET, "read", run_prefix="r"))
    for query, expected_status in (b"runs=r1,r2", 404), (b"runs=r1,x", 403), (b"prefix=x", 403):
        client.send(encode_get(route + b"?" + query, headers))
        assert client.read_response()[0] == expected_status
    for run_ids, expected_status in (["r1", "r2"], 404), (["r1", "x"], 403), (["r1,x"], 422):
        body = json.dumps({"runs": run_ids}).encode()
        length = b"Content-Length: %d\r\n" % len(body)
        client.send(encode_get(route, headers + length, b"POST") + body)
        assert client.read_response()[0] == expected_status


@pytest.mark.parametrize("path", [b"/v1/runs/r1/comparison/r2", b"/v1/runs/r2/comparison/r1"])
def test_a_comparison_needs_access_to_both_runs(secured_server, path):
    client = secured_server.connect()
    for run_id, expected_status in ("r1", 403), (None, 404):
        client.send(encode_get(path, format_authorization(create_token(SECRET, "read", run_id))))
        assert client.read_response()[0] == expected_status


@pytest.mark.parametrize(
    "headers",
    [
        b"",
        b"Authorization: Basic YTpi\r\n",
        format_authorization(""),
        format_authorization("é"),
        format_authorization(SECRET),
        format_authorization(create_token("another secret", "admin")),
        format_authorization(create_token(SECRET, "admin", expires_at=1)),
    ],
)
def test_invalid_token_permits_only_public_routes(secured_server, headers):
    statuses = get_statuses(secured_server, headers)
    assert {name for name, status in statuses.items() if status != 401} == PUBLIC


def test_token_works_again_after_the_clock_is_corrected(secured_server, monkeypatch):
    expires_at = time.time() + 1000
    token = create_token(SECRET, "read", "r1", expires_at)

    def get_status():
        client = secured_server.connect()
        client.send(encode_get(b"/v1/runs/r1/result", format_authorization(token)))
        return client.read_response()[0]

    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: expires_at)
        assert get_status() == 401
    assert get_status() == 200


@pytest.mark.parametrize(
    "message",
    [
        "it has no value of run '{}', and the disk of node 'a' has version 6",
        "the metadata store has lost the stream '{}#0' of node 'a'",
        "node 'a' finds damage at key 'forkline/runs/{}'",
    ],
)
@pytest.mark.parametrize("named_run_id", ["r1", "other-team"])
@pytest.mark.parametrize("is_submission", [False, True])
def test_error_names_only_permitted_runs(
    secured_server, monkeypatch, message, named_run_id, is_submission
):
    error = UnavailableError(message.format(named_run_id))
    monkeypatch.setattr(secured_server.services, "get_run", AsyncMock(side_effect=error))
    monkeypatch.setattr(secured_server.services, "submit", Mock(side_effect=error))
    headers = format_authorization(create_token(SECRET, "operate", run_prefix="r"))
    request = encode_get(b"/v1/runs/r1", headers)
    client = secured_server.connect()
    client.send(encode_submission(make_record(), headers) if is_submission else request)
    status, _, body = client.read_response()
    assert (status, json.loads(body)["code"]) == (503, "unavailable")
    assert json.loads(body)["detail"] == message.format("r1" if named_run_id == "r1" else "...")


def test_token_expires_although_its_request_is_cached(secured_server, monkeypatch):
    expires_at = time.time() + 1000
    token = create_token(SECRET, "submit", "r1", expires_at)
    submission = encode_submission(make_record(), format_authorization(token))
    client = secured_server.connect()
    client.send(submission)
    assert client.read_response()[0] == 200
    monkeypatch.setattr(time, "time", lambda: expires_at)
    client.send(submission)
    status, headers, _ = client.read_response()
    assert (status, headers["www-authenticate"]) == (401, "Bearer")


@pytest.mark.parametrize(
    ("host", "headers", "expected_status"),
    [
        (b"127.0.0.1:7400", b"", 200),
        (b"[::1]:7400", b"", 200),
        (
            b"localhost:7400",
            b"Origin: http://localhost:7400\r\nSec-Fetch-Site: same-origin\r\n",
            200,
        ),
        (b"localhost:7400", b"Origin: http://localhost:8000\r\n", 403),
        (b"localhost:7400", b"Origin: https://page.example\r\n", 403),
        (b"localhost:7400", b"Origin: null\r\n", 403),
        (b"localhost:7400", b"Sec-Fetch-Site: cross-site\r\n", 403),
        (b"page.example:7400", b"Origin: http://page.example:7400\r\n", 403),
        (b"127.0.0.1.page.example", b"", 403),
    ],
)
def test_node_without_secret_refuses_foreign_pages(server, host, headers, expected_status):
    client = server.connect()
    client.send(encode_submission(make_record(), headers).replace(b"localhost", host, 1))
    assert client.read_response()[0] == expected_status
    assert bool(server.services.submissions) == (expected_status == 200)


BROWSER_READ = encode_get(b"/v1/cluster", b"Accept-Language: en\r\n")


@pytest.mark.parametrize(
    ("host", "request_bytes", "expected_status"),
    [
        (b"machine", encode_submission(make_record(), b"Origin: http://machine\r\n"), 403),
        (b"machine", encode_get(b"/v1/cluster", b"Sec-Fetch-Site: same-origin\r\n"), 403),
        (b"machine", encode_get(b"/v1/cluster", b"Accept-Language:\r\n"), 403),
        (b"machine:7400", BROWSER_READ, 403),
        (b"machine:7400", encode_get(b"/v1/cluster", b"Accept-Encoding: gzip\r\n"), 200),
        (b"machine", encode_submission(make_record()), 200),
        (b"localhost:7400", BROWSER_READ, 200),
        (b"[::1]:7400", BROWSER_READ, 200),
    ],
    ids=lambda value: "" if isinstance(value, bytes) and len(value) > 20 else None,
)
def test_single_label_host_is_refused_for_browsers(server, host, request_bytes, expected_status):
    client = server.connect()
    client.send(request_bytes.replace(b"localhost", host, 1))
    assert client.read_response()[0] == expected_status
