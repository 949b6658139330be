"""A node without a secret serves a single-label host name to programs, but not to browsers."""

import pytest

from tests.server.harness import encode_get, encode_submission, make_record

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
