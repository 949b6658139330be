"""TLS sessions on both paths. All sessions of a process share two buffers."""

import contextlib
import socket
import ssl

import pytest
import trustme

from forkline.server.http.transports import TlsTransport
from tests.cluster.helpers import wait_until
from tests.server.harness import (
    compute_record_id,
    encode_get,
    encode_head,
    encode_submission,
    make_record,
    run_server,
)
from tests.server.http.test_fast_path import (
    ACKNOWLEDGEMENT,
    BODY,
    SUBMISSION,
    check_unread_responses,
    exchange,
)

AUTHORITY = trustme.CA()
SERVER_CONTEXT = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
AUTHORITY.issue_cert("localhost").configure_cert(SERVER_CONTEXT)


def create_client_context(max_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context()
    context.maximum_version = max_version
    AUTHORITY.configure_trust(context)
    return context


def connect(server, max_version=ssl.TLSVersion.TLSv1_3):
    client = server.connect()
    context = create_client_context(max_version)
    client.socket = context.wrap_socket(client.socket, server_hostname="localhost")
    client.send = client.socket.sendall
    return client


class SegmentingClient:
    """Returns ciphertext, which the test sends in segments of its choice."""

    def __init__(self, server):
        self.socket = server.connect().socket
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = create_client_context()
        self._session = context.wrap_bio(self._incoming, self._outgoing, False, "localhost")
        self._run_operation(self._session.do_handshake)

    def _run_operation(self, operation):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation()
            self.socket.sendall(self._outgoing.read())
            self._incoming.write(self.socket.recv(2**16))

    def encrypt_data(self, data, is_last=False):
        self._session.write(data)
        if is_last:
            with contextlib.suppress(ssl.SSLWantReadError):
                self._session.unwrap()
        return self._outgoing.read()

    def read_record(self):
        return self._run_operation(lambda: self._session.read(2**14))


@pytest.fixture
def server():
    with run_server(tls_context=SERVER_CONTEXT) as server:
        assert exchange(connect(server), SUBMISSION) == ACKNOWLEDGEMENT
        yield server


@pytest.mark.parametrize("max_version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_session_moves_between_the_paths(server, max_version):
    client = connect(server, max_version)
    requests = [SUBMISSION, encode_get(b"/healthz"), encode_submission({}), SUBMISSION]
    assert [exchange(client, item)[0] for item in requests] == [200, 200, 422, 200]
    assert server.converted_count == 2


def test_last_response_is_followed_by_close_notify(server):
    head = encode_head(len(BODY), b"Connection: close\r\nExpect: 100-continue\r\n")
    for _ in range(2):
        client = connect(server)
        client.socket.suppress_ragged_eofs = False
        client.send(head)
        assert client.read_response()[0] == 100
        assert exchange(client, BODY) == ACKNOWLEDGEMENT
        assert client.is_closed_by_server()
    assert server.converted_count == 1


def test_interleaved_partial_records_stay_in_their_sessions(server):
    records = [make_record(index, id_count=300) for index in range(3)]
    clients = [SegmentingClient(server) for _ in records]
    damaged = SegmentingClient(server)
    ciphertexts = [
        client.encrypt_data(encode_submission(record))
        for client, record in zip(clients, records, strict=True)
    ]
    for start in range(0, max(map(len, ciphertexts)), 997):
        with server.block_loop():
            if start == 997:
                damaged.socket.sendall(damaged.encrypt_data(b"POST") + bytes(5000))
            for client, ciphertext in zip(clients, ciphertexts, strict=True):
                client.socket.sendall(ciphertext[start : start + 997])
    for client, record in zip(clients, records, strict=True):
        assert compute_record_id(record).encode() in client.read_record()
    wait_until(lambda: server.http.count_connections() == 1 + len(clients))


@pytest.mark.parametrize("request_bytes", [SUBMISSION, encode_get(b"/healthz")])
def test_close_notify_after_a_request_closes_the_connection(server, request_bytes):
    client = SegmentingClient(server)
    client.socket.sendall(client.encrypt_data(request_bytes, is_last=True))
    wait_until(lambda: server.http.count_connections() == 1)


def test_responses_that_fill_the_socket_arrive_whole(server):
    check_unread_responses(server, connect(server))


def test_connection_past_the_limit_gets_429_after_its_handshake():
    with run_server(tls_context=SERVER_CONTEXT, max_connections=1, tick_seconds=60) as server:
        assert [exchange(connect(server), SUBMISSION)[0] for _ in range(2)] == [200, 429]


def encode_client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        create_client_context().wrap_bio(ssl.MemoryBIO(), outgoing, False, "a").do_handshake()
    return outgoing.read()


def test_closed_connections_get_no_handshake(server):
    hello, initial_count = encode_client_hello(), SERVER_CONTEXT.session_stats()["accept"]
    with server.block_loop():
        for _ in range(20):
            with socket.create_connection(("127.0.0.1", server.port)) as abandoned:
                abandoned.sendall(hello)
    assert exchange(connect(server), SUBMISSION) == ACKNOWLEDGEMENT
    assert SERVER_CONTEXT.session_stats()["accept"] == initial_count + 1


def test_queue_serves_both_of_its_ends_and_evicts_the_oldest():
    transport, hello = (
        TlsTransport(lambda _: SERVER_CONTEXT, max_queue_length=5),
        encode_client_hello(),
    )
    buffer = memoryview(bytearray(2**18))
    with contextlib.ExitStack() as stack:
        pairs = [[*map(stack.enter_context, socket.socketpair())] for _ in range(6)]
        for client, accepted in pairs:
            client.sendall(hello)
            with pytest.raises(BlockingIOError):
                transport.read_into(accepted.fileno(), buffer)
        assert transport.read_into(pairs[0][1].fileno(), buffer) == 0
        order = [transport.handshakes.pop_descriptor() for _ in range(3)]
        assert order == [pairs[index][1].fileno() for index in (1, 5, 2)]
        pairs[3][0].close()
        initial_count = SERVER_CONTEXT.session_stats()["accept"]
        transport.start_sessions(max_seconds=60)
        assert SERVER_CONTEXT.session_stats()["accept"] == initial_count + 1


def test_plain_request_to_a_tls_port_ends_its_connection():
    with run_server(tls_context=SERVER_CONTEXT, tick_seconds=60) as server:
        client = server.connect()
        client.send(encode_get(b"/healthz"))
        assert client.is_closed_by_server()
