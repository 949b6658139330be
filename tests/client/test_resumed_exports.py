"""An export whose connection breaks yields the bytes of one whole reply, or raises."""

import itertools
import random

import pytest

from forkline import Client, UnavailableError
from tests.client.scripted_node import reply_with_problem, reply_with_stream

LINES = [b"line %d\n" % index for index in range(20)]
BODY = b"".join(LINES)


def reply_with_parts(rng, body, is_complete):
    ends = sorted({0, len(body), *(rng.randrange(len(body)) for _ in range(4))})
    parts = [body[start:end] for start, end in itertools.pairwise(ends)]
    return reply_with_stream(*parts, is_complete=is_complete)


@pytest.mark.parametrize("seed", range(20))
def test_export_continues_after_each_break(start_node, seed):
    rng = random.Random(seed)
    line_counts = sorted(rng.sample(range(1, len(LINES) + 1), 3))
    bodies = [BODY[: len(b"".join(LINES[:count])) + rng.randrange(5)] for count in line_counts]
    handlers = [reply_with_parts(rng, body, False) for body in bodies]
    with Client(start_node(*handlers, reply_with_parts(rng, BODY, True)).url) as client:
        chunks = list(client.export_ndjson("r1"))
    assert b"".join(chunks) == BODY
    assert all(chunk.endswith(b"\n") for chunk in chunks)


@pytest.mark.parametrize("body", [b"a\nx\nc\n", b"a\nbb\n", b"a\n", b"new\na\nb\n"])
def test_export_of_a_changed_run_raises(start_node, body):
    node = start_node(reply_with_stream(b"a\nb\n", is_complete=False), reply_with_stream(body))
    with Client(node.url) as client:
        chunks = client.export_ndjson("r1")
        assert next(chunks) == b"a\nb\n"
        with pytest.raises(UnavailableError, match="the run has changed"):
            next(chunks)


def test_export_raises_the_break_if_no_node_continues_it(start_node):
    handlers = reply_with_stream(b"a\n", is_complete=False), reply_with_problem(503, "unavailable")
    client = Client(start_node(*handlers).url, timeout_seconds=0.5)
    with client, pytest.raises(UnavailableError, match="incomplete"):
        list(client.export_ndjson("r1"))
