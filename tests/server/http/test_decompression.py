"""Submissions with `Content-Encoding`."""

import gzip
import json

import httpx
import pytest
import zstandard

from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.server.http.decompression import MAX_MEMBER_COUNT
from tests.server.harness import compute_record_id, make_record

RECORDS = [make_record(index, id_count=200) for index in range(40)]
LINES = [json.dumps(record).encode() + b"\n" for record in RECORDS]
COMPRESSORS = {"gzip": lambda data: gzip.compress(data, 1), "zstd": zstandard.compress}
pytestmark = pytest.mark.parametrize("encoding", COMPRESSORS)


def submit_body(server, body, encoding):
    url, headers = f"{server.url}/v1/runs/r1/records", {"Content-Encoding": encoding.upper()}
    return httpx.post(url, content=body, headers=headers, timeout=120)


@pytest.mark.parametrize("count", [1, len(LINES)])
def test_one_member_or_concatenated_members_are_accepted(server, encoding, count):
    compress, lines = COMPRESSORS[encoding], LINES[:count]
    expected = {"record_ids": list(map(compute_record_id, RECORDS[:count]))}
    for body in (compress(b"".join(lines)), b"".join(map(compress, lines))):
        assert submit_body(server, body, encoding).json() == expected


def test_one_member_takes_the_fast_path(server, encoding):
    bodies = [COMPRESSORS[encoding](line) for line in LINES[:2]]
    if encoding == "zstd":
        bodies.append(zstandard.ZstdCompressor(write_content_size=False).compress(LINES[2]))
    for body, record in zip(bodies, RECORDS, strict=False):
        expected = {"record_ids": [compute_record_id(record)]}
        assert submit_body(server, body, encoding).json() == expected
    assert server.converted_count == len(bodies) - 1


def test_damaged_or_oversized_body_stores_nothing(server, encoding):
    compress = COMPRESSORS[encoding]
    body = compress(b"".join(LINES))
    for content, status, message in [
        (b"", 400, "truncated"),
        (body[:-1], 400, "truncated"),
        (body + body[:-1], 400, "truncated"),
        (body + b"trailing bytes", 400, f"not valid {encoding}"),
        (LINES[0], 400, f"not valid {encoding}"),
        (compress(b"{}"), 422, "worker_id"),
        (compress(bytes(2**20)) * 1000, 413, f"limit of {MAX_BODY_SIZE} bytes"),
        (compress(b"") * (MAX_MEMBER_COUNT + 1), 413, "members"),
    ]:
        response = submit_body(server, content, encoding)
        assert (response.status_code, message in response.json()["detail"]) == (status, True)
    assert server.services.submissions == []


def test_decompressed_bytes_have_a_budget(server, encoding):
    content = b"".join(LINES)
    server.http.application._submitter._max_decompressed_bytes = 2 * len(content)
    bodies = [COMPRESSORS[encoding](content) * count for count in (2, 3, 2)]
    assert [submit_body(server, body, encoding).status_code for body in bodies] == [200, 429, 200]


def test_other_routes_refuse_compression(server, encoding):
    url, headers = f"{server.url}/v1/runs/r1", {"Content-Encoding": encoding}
    assert httpx.put(url, content=COMPRESSORS[encoding](b"{}"), headers=headers).status_code == 415
