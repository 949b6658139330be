"""A healthy etcd that fails a process's requests is no outage."""

import asyncio

import pytest
from aiohttp import web

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages, member_health
from forkline.metadata.endpoints import Endpoints
from forkline.metadata.member_connections import ConnectError
from forkline.metadata.member_health import MemberHealth
from tests.metadata.mock_members import answer_request, run_with_members

HEALTHY, LEADERLESS, SILENT = (200, b'{"health":"true"}'), (503, b'{"health":"false"}'), None


@pytest.mark.parametrize(
    ("events", "is_refusal_expected"),
    [
        ([HEALTHY, HEALTHY], True),
        (["refused", "refused"], True),
        ([HEALTHY], False),
        ([SILENT, SILENT, HEALTHY], False),  # the end of an outage
        ([LEADERLESS, LEADERLESS], False),
        ([HEALTHY, "earlier_request"], False),
        ([HEALTHY, "success", HEALTHY], False),
        ([HEALTHY, HEALTHY, "success"], False),
        ([HEALTHY, HEALTHY, SILENT], False),
    ],
)
def test_refusal_needs_a_failure_between_healthy_replies(monkeypatch, events, is_refusal_expected):
    monkeypatch.setattr(member_health, "MIN_REFUSAL_SECONDS", 0)
    monkeypatch.setattr(member_health, "MIN_CHECK_INTERVAL_SECONDS", 0)
    replies = []

    async def send_request(url):
        if replies[-1] is SILENT or url == "down":
            raise UnavailableError("no reply")
        return replies[-1]

    async def apply_events():
        health = MemberHealth(["down", "up"], send_request)
        for event in events:
            replies.append({"earlier_request": HEALTHY, "refused": SILENT}.get(event, event))
            started_at = 0 if event == "earlier_request" else asyncio.get_running_loop().time()
            if event == "success":
                health.record_success()
            else:
                health.record_failure(UnavailableError("cause"), started_at, event == "refused")
            for _ in range(20):
                await asyncio.sleep(0)
        return health.refusal

    assert asyncio.run(apply_events()) == ("cause" if is_refusal_expected else None)


def test_store_names_its_failing_members():
    def build_member(status):
        async def answer_as_member(request):
            is_probe = request.path == "/health"
            return web.Response(status=status) if is_probe else await answer_request(request)

        return answer_as_member

    async def list_failing_urls(store):
        return await store.list_failing_urls(), store._endpoints.urls

    failing_urls, urls = run_with_members(map(build_member, [200, 503, 404]), list_failing_urls)
    assert failing_urls == [urls[1]]


@pytest.mark.parametrize(
    ("message", "is_refusal_expected"),
    [
        ("[SSL: SSLV3_ALERT_BAD_CERTIFICATE] sslv3 alert bad certificate (_ssl.c:2580)", True),
        ("[SSL: TLSV1_ALERT_UNKNOWN_CA] tlsv1 alert unknown ca (_ssl.c:2580)", True),
        ("[SSL: CERTIFICATE_VERIFY_FAILED] certificate verify failed (_ssl.c:992)", True),
        ("[Errno 111] Connection refused", False),
    ],
)
def test_rejected_certificate_is_a_refusal(monkeypatch, message, is_refusal_expected):
    monkeypatch.setattr(member_health, "MIN_REFUSAL_SECONDS", 0)
    monkeypatch.setattr(member_health, "MIN_CHECK_INTERVAL_SECONDS", 0)

    async def reject_request(url, *arguments):
        raise ConnectError("Connection refused" if url == "https://down" else message)

    async def get_refusal():
        endpoints = Endpoints(["https://a", "https://b", "https://down"], None, None, 30)
        monkeypatch.setattr(endpoints._connections, "send_request", reject_request)
        for _ in range(2):
            with pytest.raises(UnavailableError):
                await endpoints.send_hedged(etcd_messages.RANGE_PATH, etcd_messages.Header())
            for _ in range(20):
                await asyncio.sleep(0)
        return endpoints.health.refusal

    assert (message in (asyncio.run(get_refusal()) or "")) == is_refusal_expected
