"""Real HTTP clients, with and without TLS."""

import asyncio
import http.client
import json
import ssl
import subprocess
import urllib.error
import urllib.request

import aiohttp
import httpx
import pytest
import requests
import trustme

from forkline.errors import UnavailableError
from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.settings import MIB
from tests.server.harness import compute_record_id, make_record, run_server


def send_with_urllib(url, body, ca_file):
    try:
        response = urllib.request.urlopen(url, body, context=create_context(ca_file))
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()


def send_with_requests(url, body, ca_file):
    with requests.request("POST" if body else "GET", url, data=body, verify=ca_file) as response:
        return response.status_code, response.content


def send_with_httpx_chunked(url, body, ca_file):
    content = body and (body[start : start + 9999] for start in range(0, len(body), 9999))
    method = "POST" if body else "GET"
    response = httpx.request(method, url, content=content, verify=create_context(ca_file))
    return response.status_code, response.content


def send_with_aiohttp(url, body, ca_file):
    async def iterate_body():
        yield body

    async def send_request():
        async with (
            aiohttp.ClientSession() as session,
            session.request(
                "POST" if body else "GET",
                url,
                data=body and iterate_body(),
                ssl=create_context(ca_file),
            ) as response,
        ):
            return response.status, await response.read()

    return asyncio.run(send_request())


def send_with_curl(url, body, ca_file):
    # Without TLS, --http2 offers an upgrade to h2c. Over 1 MiB, curl sends Expect: 100-continue.
    command = ["curl", "-sS", "--http2", "--cacert", ca_file, "-w", "%{http_code}", url]
    command += ["--data-binary", "@-"] if body else []
    output = subprocess.run(command, input=body, capture_output=True, check=True).stdout
    return int(output[-3:]), output[:-3]


def create_context(ca_file):
    return ssl.create_default_context(cafile=ca_file)


@pytest.fixture(
    params=[
        send_with_urllib,
        send_with_requests,
        send_with_httpx_chunked,
        send_with_aiohttp,
        send_with_curl,
    ]
)
def send_request(request, server, tmp_path):
    ca_file = str(tmp_path / "ca.pem")
    AUTHORITY.cert_pem.write_to_path(ca_file)
    return lambda body=None: request.param(f"{server.url}/v1/runs/r1/records", body, ca_file)


AUTHORITY = trustme.CA()


@pytest.fixture(params=["plain", "tls"])
def server(request):
    tls_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    AUTHORITY.issue_cert("127.0.0.1").configure_cert(tls_context)
    with run_server(tls_context=tls_context if request.param == "tls" else None) as server:
        yield server


def test_client_submits_and_reads_refusal(send_request):
    for record_count in (1, 100):
        records = [make_record(index, id_count=200) for index in range(record_count)]
        status, body = send_request("\n".join(map(json.dumps, records)).encode())
        assert status == 200
        assert json.loads(body)["record_ids"] == list(map(compute_record_id, records))
    status, body = send_request(bytes(MAX_BODY_SIZE + MIB))
    assert (status, json.loads(body)["code"]) == (413, "limit_exceeded")


def test_client_reads_export_and_notices_its_failure(server, send_request):
    chunks = server.services.export_chunks = [bytes([value]) * MIB for value in range(8)]
    assert send_request() == (200, b"".join(chunks))
    chunks.append(UnavailableError("replica lost"))
    client_errors = (
        OSError,
        http.client.IncompleteRead,
        httpx.TransportError,
        aiohttp.ClientError,
        subprocess.CalledProcessError,
    )
    with pytest.raises(client_errors):
        send_request()
