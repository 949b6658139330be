"""Differential fuzzer: a server with the fast path and one without get the same bytes.

Usage: export NUMBA_BOUNDSCHECK=1 NUMBA_CACHE_DIR=$(mktemp -d)
       python -m tests.server.fuzz_requests TRIAL_COUNT [SEED]
"""

import gzip
import json
import random
import re
import socket
import sys
import time

import zstandard

from forkline.records import record_warmup
from forkline.records.score_policy import ScorePolicy
from forkline.server.http.kernels import socket_warmup
from forkline.tokens import create_token
from tests.records.fuzz import FULL_SIZE_JSON_SEEDS, JSON_SEEDS, are_bounds_checked, mutate
from tests.server.harness import PREVIOUS_SECRET, run_server

SECRET = "a secret for the fuzzer"
SECRETS = [*[SECRET, PREVIOUS_SECRET] * 10, "an unknown secret"]
EXPIRIES = [*[None, 4e9, 4 * 10**9, 4e9 + 0.125] * 5, 1.0, -4e9, 4e-9, 4e19]
SCOPES = [*[("submit", "r1")] * 20, ("operate", None), ("read", "r1"), ("submit", "r" * 100)]
COMPRESSORS = [
    (b"gzip", gzip.compress),
    (b"zstd", zstandard.compress),
    (b"zstd", zstandard.ZstdCompressor(write_content_size=False, write_checksum=True).compress),
]
HEADER_LINES = [
    *(b"Connection: " + value for value in (b"close", b"keep-alive", b"Upgrade", b"x, Close")),
    b"Proxy-Connection: close",
    b"Upgrade: h2c",
    b"Expect: 100-continue",
    b"Content-Encoding: identity",
    b"Content-Encoding: gzip",
    b"content-length: 5",
    b"TRANSFER-ENCODING: chunked",
    b"Transfer-Encoding: gzip",
    b"Authorization: Bearer x",
    b"Content-Type: application/json",
    b"traceparent:\t00-4bf92f3577b34da6-01 ",
    b"X_Empty:",
    b" folded",
    b"A: " + b"a" * 4000,
    b"Origin: " + b"a" * 850,
]
FRAGMENTS = [*b"\r\n|\r\n\r\n|\r|\n|\0| |\t|:|;|0|00|f|-|+|\x7f|\xff|99999999|".split(b"|")]
# Both depend on timing.
_VARIABLE_PARTS = re.compile(rb"Date: [^\r]*\r\n|HTTP/1.1 100 Continue\r\n\r\n")


def mutate_framing(rng, data, probability):
    while rng.random() < probability:
        start = rng.randrange(len(data) + 1)
        data = data[:start] + rng.choice(FRAGMENTS) + data[start + rng.choice([0, 1, 1, 3]) :]
    return data


def generate_body(rng):
    seeds = FULL_SIZE_JSON_SEEDS if rng.random() < 0.2 else JSON_SEEDS
    records = rng.choices(seeds, k=rng.choice([1, 1, 1, 2, 20]))
    if rng.random() < 0.15:
        records[-1] = mutate(records[-1], rng)
    punctuation = rng.choice([(b"", b"\n", b"\n"), (b"", b"", b""), (b"[", b", ", b"]")])
    if rng.random() < 0.25:
        choices = [b"", b"[", b"]", b",", b"][", b",]", b"[[", b" " * 300, b"\xef\xbb\xbf", b"\0"]
        punctuation = [rng.choice(choices) if rng.random() < 0.5 else p for p in punctuation]
    return punctuation[0] + punctuation[1].join(records) + punctuation[2]


def encode_chunks(rng, body):
    parts = []
    while not parts or parts[-2]:
        size = min(len(body), rng.choice([1, 100, 5000, len(body)]))
        line = rng.choice([b"%x\r\n", b"%X\r\n", b"%06x\r\n"]) % size
        parts += [mutate_framing(rng, line, 0.02), body[:size], mutate_framing(rng, b"\r\n", 0.02)]
        body = body[size:]
    return b"".join(parts)


def generate_request(rng):
    """Return a head and what follows it."""
    body, lines = generate_body(rng), []
    if rng.random() < 0.2:
        encoding, compress = rng.choice(COMPRESSORS)
        lines.append(b"Content-Encoding: " + encoding)
        body = mutate_framing(rng, compress(body), 0.1)
        body += rng.choice([*[b""] * 8, b"\0", compress(b" ")])
    if rng.random() < 0.3:
        framing, body = b"Transfer-Encoding: chunked", encode_chunks(rng, body)
    else:
        size = len(body) + (rng.choice([-1, 1]) if rng.random() < 0.05 else 0)
        framing = rng.choice([b"Content-Length: %d", b"content-length:   %07d"]) % size
    role, scope = rng.choice(SCOPES)
    run_id, prefix = rng.choice([(scope, None)] * 3 + [(None, scope and scope[:-1])])
    secret, expires_at = rng.choice(SECRETS), rng.choice(EXPIRIES)
    subject = rng.choice([None, None, "é,1]"])
    token = create_token(
        secret, role, run_id, expires_at, run_prefix=prefix, subject=subject
    ).encode()
    lines += [b"Host: h", b"Authorization: Bearer " + token, framing]
    lines += rng.choices(HEADER_LINES, k=rng.choice([0, 0, 1, 1, 2]))
    rng.shuffle(lines)
    [version] = rng.choices([b"1.1", b"1.0"], [10, 1])
    lines.insert(0, b"POST /v1/runs/r1/records HTTP/" + version)
    return b"".join(mutate_framing(rng, line + b"\r\n", 0.07) for line in [*lines, b""]), body


def exchange_bytes(server, segments):
    """Return all that the server answers and submits."""
    server.services.submissions = []
    client = server.connect()
    for index, segment in enumerate(segments):
        time.sleep(0.0005 if index else 0)
        client.send(segment)
    client.socket.shutdown(socket.SHUT_WR)
    with client.socket.makefile("rb") as file:
        responses = _VARIABLE_PARTS.sub(b"", file.read())
    server.close_clients()
    submissions = server.services.submissions
    return responses, [(run_id, record) for run_id, records in submissions for record in records]


def run_fuzzer(trial_count: int, seed: int = 0) -> dict[str, int]:
    """Return how many requests were sent, acknowledged, and converted by the kernels."""
    assert are_bounds_checked(), "set NUMBA_BOUNDSCHECK=1 and an empty NUMBA_CACHE_DIR"
    record_warmup.load_kernels()
    socket_warmup.load_kernels()
    rng = random.Random(seed)
    policies = [ScorePolicy(), ScorePolicy(), ScorePolicy(score_range=(0, 0.6))]
    acknowledged_count = 0
    with run_server(SECRET) as server, run_server(SECRET) as reference:
        reference.http._poller._fast_path.add_template = lambda _: None
        for _ in range(trial_count):
            server.services.score_policy = reference.services.score_policy = rng.choice(policies)
            head, body = generate_request(rng)
            expected = exchange_bytes(reference, [head + body])
            assert exchange_bytes(server, [head + body]) == expected, (head, body)
            if expected[0].startswith(b"HTTP/1.1 200") and expected[0].count(b"HTTP/1.1") == 1:
                # Now the head has a template. The last bytes can follow the request's end.
                acknowledged_count += 1
                offset = rng.randrange(len(body) - 1) * rng.randint(0, 1)
                segments = [head + body[:offset], body[offset:]]
                assert exchange_bytes(server, segments) == expected, segments
        states = server.http.poll_states
        guards = [name for name in states.dtype.names if name.endswith("_guard")]
        assert guards
        assert not any(states[name].any() for name in guards)
        assert reference.converted_count == 0
    return {"acknowledged": acknowledged_count, "converted": server.converted_count}


if __name__ == "__main__":
    print(json.dumps(run_fuzzer(*map(int, sys.argv[1:]))))
