"""Clients with costly key shares move to a cheap group, and no client is locked out."""

import contextlib
import random
import ssl

import pytest

from forkline.server.http.key_exchange import KeyExchangeSelector
from tests.server.http.test_tls import AUTHORITY, create_client_context

X25519, P256, P384, HYBRID = 0x1D, 0x17, 0x18, 0x11EC
GROUP_NAMES = ("X25519", "prime256v1", "secp384r1")


def create_server_context(group_name=None):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    AUTHORITY.issue_cert("localhost").configure_cert(context)
    if group_name:
        context.set_ecdh_curve(group_name)
    return context


SELECTOR = KeyExchangeSelector(create_server_context)


def encode_hello(shares, groups):
    def encode_vector(*items):
        return sum(map(len, items)).to_bytes(2) + b"".join(items)

    entries = (group.to_bytes(2) + encode_vector(bytes(32)) for group in shares)
    extensions = encode_vector(
        b"\x00\x0a" + encode_vector(encode_vector(*(group.to_bytes(2) for group in groups))),
        b"\x00\x33" + encode_vector(encode_vector(*entries)),
    )
    return bytes(43) + b"\x20" + bytes(32) + encode_vector(b"\x13\x01") + b"\x01\x00" + extensions


def completes_handshake(select_context, group_name):
    client_context = create_client_context()
    client_context.set_ecdh_curve(group_name)
    request, reply = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(reply, request, server_hostname="localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    request.write(hello := request.read())
    server = select_context(hello).wrap_bio(request, reply, server_side=True)
    for session in server, client, server:
        with contextlib.suppress(ssl.SSLError):
            session.do_handshake()
    return server.version() == "TLSv1.3"


def list_accepted_groups(context):
    return tuple(name for name in GROUP_NAMES if completes_handshake(lambda _: context, name))


@pytest.mark.parametrize(
    ("shares", "groups", "expected_names"),
    [
        ([P384], [P384, P256, X25519], ("X25519",)),
        ([P384], [P384, P256], ("prime256v1",)),
        ([P384], [P384], GROUP_NAMES),
        ([P256], [P256, X25519], GROUP_NAMES),
        ([HYBRID, P384], [HYBRID, P384, X25519], GROUP_NAMES),
        ([P384], [HYBRID, P384, X25519], GROUP_NAMES),
        ([], [P384, X25519], GROUP_NAMES),
    ],
)
def test_only_a_costly_share_is_replaced(shares, groups, expected_names):
    context = SELECTOR.select_context(encode_hello(shares, groups))
    assert list_accepted_groups(context) == expected_names


@pytest.mark.parametrize("group_name", GROUP_NAMES)
def test_client_with_a_single_group_connects(group_name):
    assert completes_handshake(SELECTOR.select_context, group_name)


def test_group_that_the_system_forbids_is_never_selected():
    selector = KeyExchangeSelector(lambda: create_server_context("secp384r1"))
    context = selector.select_context(encode_hello([P384], [P384, P256, X25519]))
    assert list_accepted_groups(context) == ("secp384r1",)


def test_partial_or_random_input_gets_the_default_context():
    hello, rng = encode_hello([P384], [P384, X25519]), random.Random(0)
    inputs = [
        data for size in range(len(hello)) for data in (hello[:size], rng.randbytes(size * 9))
    ]
    assert set(map(SELECTOR.select_context, inputs)) == {SELECTOR.select_context(b"")}
