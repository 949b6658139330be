"""The metadata client against a real etcd with authentication enabled, or without its gateway."""

import asyncio
import base64
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
import trustme
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from forkline.metadata import open_store
from forkline.metadata.authentication import AUTHENTICATE_PATH
from forkline.metadata.endpoints import MetadataAccessError
from forkline.node.etcd_login import enable_authentication, run_with_endpoints
from forkline.node.listeners import reserve_port
from forkline.node.local_metadata import run_metadata
from forkline.node.local_process import wait_until_ready
from forkline.settings import MetadataLogin, TlsSettings
from tests.metadata.mock_members import (
    KEY,
    answer_request,
    build_refusal,
    build_reply,
    connect_store,
    run_with_members,
)

ROOT = MetadataLogin("root", "root's password")


async def write_key(urls, tls=None, login=None, key="forkline/key"):
    store = open_store(urls, tls, login=login)
    try:
        await store.commit({}, {key: b"value"})
        return (await store.list_prefix("forkline/")).entries[0].value
    finally:
        await store.close()


def test_user_confined_to_the_prefix_works_across_enabling_and_a_restart(tmp_path: Path) -> None:
    login = MetadataLogin("forkline", "pässword with spaces")
    key, range_end = (base64.b64encode(key).decode() for key in (b"forkline/", b"forkline0"))
    permission = {"permType": "READWRITE", "key": key, "range_end": range_end}

    async def scenario(member) -> None:
        store = open_store([member.url], login=login, timeout_seconds=30)
        await store.commit({}, {"forkline/key": b"before"})
        enable_authentication([member.url], None, ROOT)
        await store.commit({}, {"forkline/key": b"after"})
        member.kill()
        member.start()
        wait_until_ready([member])
        entries = await asyncio.gather(*(store.get("forkline/key") for _ in range(20)))
        assert {entry.value for entry in entries} == {b"after"}
        await store.compact()
        await store.close()

    with run_metadata(tmp_path, "etcd") as metadata:
        for path, body in {
            "user/add": {"name": login.user, "password": login.password},
            "role/add": {"name": "forkline"},
            "role/grant": {"name": "forkline", "perm": permission},
            "user/grant": {"user": login.user, "role": "forkline"},
        }.items():
            httpx.post(f"{metadata.urls[0]}/v3/auth/{path}", json=body).raise_for_status()
        asyncio.run(scenario(metadata.etcd_members[0]))

        for other_login, key, advice in [
            (None, "forkline/key", "set --metadata-user"),
            (MetadataLogin(login.user, "wrong"), "forkline/key", "rejects --metadata-user"),
            (login, "other", "grant it readwrite"),
        ]:
            with pytest.raises(MetadataAccessError, match=advice):
                asyncio.run(write_key(metadata.urls, login=other_login, key=key))


@pytest.mark.parametrize("message", ["revision in header is old", "revision of auth store is old"])
def test_outdated_jwt_is_renewed_with_the_message_of_each_release(message: str) -> None:
    tokens = iter(["outdated", "current"])

    async def answer_as_member(request):
        if request.path == AUTHENTICATE_PATH:
            return build_reply(7, token=next(tokens))
        if request.headers["Authorization"] == "outdated":
            return build_refusal(500, message)
        return await answer_request(request)

    entry = run_with_members([answer_as_member], lambda store: store.get(KEY), login=ROOT)
    assert entry.revision == 7


def test_jwt_is_renewed_after_a_change_of_users(tmp_path: Path) -> None:
    async def add_role(endpoints) -> None:
        await endpoints.send_once(endpoints.preferred_url, "/v3/auth/role/add", {"name": "other"})

    async def write_across_change(urls) -> None:
        async with connect_store(urls, login=ROOT, timeout_seconds=30) as store:
            await store.commit({KEY: 0}, {KEY: b"before"})
            run_with_endpoints(urls, None, ROOT, add_role)
            assert (await store.get(KEY)).value == b"before"

    trustme.CA().private_key_pem.write_to_path(key_path := tmp_path / "jwt.pem")
    arguments = [f"--auth-token=jwt,priv-key={key_path},sign-method=ES256"]
    with run_metadata(tmp_path, "etcd", etcd_arguments=arguments) as metadata:
        enable_authentication(metadata.urls, None, ROOT)
        asyncio.run(write_across_change(metadata.urls))


def test_client_certificate_must_have_no_common_name(tmp_path: Path) -> None:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")

    def issue_certificate(common_name: str | None) -> TlsSettings:
        path = tmp_path / f"{common_name}.pem"
        certificate = authority.issue_cert("127.0.0.1", common_name=common_name)
        certificate.private_key_and_cert_chain_pem.write_to_path(path)
        return TlsSettings(certificate_file=str(path), ca_file=str(tmp_path / "ca.pem"))

    named, unnamed = issue_certificate("node-1"), issue_certificate(None)
    with run_metadata(tmp_path, "etcd", tls=named) as metadata:
        enable_authentication(metadata.urls, unnamed, ROOT)
        assert asyncio.run(write_key(metadata.urls, unnamed, ROOT)) == b"value"
        with pytest.raises(MetadataAccessError, match="common name"):
            asyncio.run(write_key(metadata.urls, named, ROOT))


def test_local_etcd_keeps_its_login_across_starts(tmp_path: Path) -> None:
    for _ in range(2):
        with run_metadata(tmp_path, "etcd", member_count=3, requires_login=True) as metadata:
            assert asyncio.run(write_key(metadata.urls, login=metadata.login)) == b"value"
            with pytest.raises(MetadataAccessError):
                asyncio.run(write_key(metadata.urls))


def test_node_exits_if_etcd_has_no_gateway(tmp_path: Path) -> None:
    with (
        run_metadata(tmp_path, "etcd", etcd_arguments=["--enable-grpc-gateway=false"]) as metadata,
        reserve_port("127.0.0.1", 0) as reservation,
    ):
        command = [sys.executable, "-m", "forkline", "node", "--name=a", "--processes=1"]
        command += [f"--data-dir={tmp_path / 'a'}", f"--metadata-urls={metadata.urls[0]}"]
        command += [f"--port={reservation.getsockname()[1]}"]
        node = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert node.returncode != 0
    assert "enable-grpc-gateway" in node.stderr
    assert "Traceback" not in node.stderr


class ClosingGateway:
    def __init__(self) -> None:
        self.token = "first"
        self.login_count = 0
        self.transaction_count = 0

    async def handle_request(self, request: web.Request) -> web.Response:
        if request.path == AUTHENTICATE_PATH:
            self.login_count += 1
            return web.json_response({"token": self.token})
        if request.headers["Authorization"] != self.token:
            request.transport.close()
        else:
            self.transaction_count += b"request_put" in await request.read()
        return web.json_response(
            {"header": {"revision": "7"}, "succeeded": True, "responses": [{}]}
        )


def test_client_logs_in_again_after_a_closed_connection() -> None:
    async def run_scenario() -> None:
        gateway, application = ClosingGateway(), web.Application()
        application.router.add_post("/{path:.*}", gateway.handle_request)
        async with LocalServer(application) as server:
            store = open_store([str(server.make_url(""))], login=MetadataLogin("user", "password"))
            assert await store.get("forkline/key") is None
            gateway.token = "second"
            reads = [store.get("forkline/key") for _ in range(10)]
            assert await asyncio.gather(*reads) == [None] * 10
            gateway.token = "third"
            assert await store.commit({}, {"forkline/key": b"value"}) == 7
            await store.close()
        assert (gateway.login_count, gateway.transaction_count) == (3, 1)

    asyncio.run(run_scenario())


def test_login_that_was_given_before_authentication_works_with_client_certificates(
    tmp_path: Path,
) -> None:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    settings = []
    for common_name in "node-1", None:
        path = tmp_path / f"{common_name}.pem"
        certificate = authority.issue_cert("127.0.0.1", common_name=common_name)
        certificate.private_key_and_cert_chain_pem.write_to_path(path)
        settings.append(TlsSettings(certificate_file=str(path), ca_file=str(tmp_path / "ca.pem")))

    async def write_across_enabling(urls) -> None:
        async with connect_store(urls, tls=settings[1], login=ROOT, timeout_seconds=30) as store:
            await store.commit({KEY: 0}, {KEY: b"before"})
            enable_authentication(urls, settings[1], ROOT)
            assert (await store.get(KEY)).value == b"before"

    with run_metadata(tmp_path, "etcd", tls=settings[0]) as metadata:
        asyncio.run(write_across_enabling(metadata.urls))
        with pytest.raises(MetadataAccessError, match="set --metadata-user"):
            asyncio.run(write_key(metadata.urls, settings[1]))


@pytest.mark.parametrize("failure", ["hang", "denied", "internal"])
def test_token_is_dropped_after_any_failure_with_one_login(failure: str) -> None:
    login_count = 0

    async def answer_as_member(request):
        nonlocal login_count
        if request.path == AUTHENTICATE_PATH:
            login_count += 1
            return build_reply(7, token=str(login_count))
        if request.headers.get("Authorization") != "1":
            return await answer_request(request)
        if failure == "hang":  # as a restored member does for a token of a later Raft index
            await asyncio.Event().wait()
        return build_refusal(*{"denied": (403, "permission denied")}.get(failure, (500, "other")))

    async def read_twice(store):
        await asyncio.gather(*(store.get(KEY) for _ in range(20)), return_exceptions=True)
        return await asyncio.gather(*(store.get(KEY) for _ in range(20)))

    assert all(run_with_members([answer_as_member], read_twice, login=ROOT))
    assert login_count == 2
