"""The choice of a cheap key exchange for each TLS client. journal/tls-overload.md has the costs.

OpenSSL accepts whichever key share a client sends, and one of P-384 costs ten times as much as one
of X25519. Python can restrict a context only to a single group, so the ClientHello selects the
context. A restricted context asks for another share, with a HelloRetryRequest.
"""

import contextlib
import ssl
from collections.abc import Callable, Iterator

# By their numbers in IANA's registry of TLS supported groups.
_CHEAP_GROUP_NAMES = {0x1D: "X25519", 0x17: "prime256v1"}
_COSTLY_GROUPS = {0x18, 0x19, 0x1E, *range(0x100, 0x105)}  # P-384, P-521, X448 and finite fields
_POST_QUANTUM_GROUPS = {*range(0x200, 0x203), *range(0x11EB, 0x11EE)}  # ML-KEM and its hybrids
_SUPPORTED_GROUPS_EXTENSION, _KEY_SHARE_EXTENSION = 10, 51
_SESSION_ID_OFFSET = 43  # after the headers of the record and the message, a version and a nonce


class KeyExchangeSelector:
    """Uses only groups that both the client and the system's OpenSSL configuration allow."""

    def __init__(self, create_context: Callable[[], ssl.SSLContext]) -> None:
        self._default_context = create_context()
        self._cheap_contexts: dict[int, ssl.SSLContext] = {}
        for group, name in _CHEAP_GROUP_NAMES.items():
            with contextlib.suppress(ssl.SSLError):
                _require_group(self._default_context, name)
                self._cheap_contexts[group] = create_context()
                self._cheap_contexts[group].set_ecdh_curve(name)

    def select_context(self, hello: bytes) -> ssl.SSLContext:
        """Return the context of a connection whose first input is `hello`, which can be partial."""
        extensions = dict(_iterate_entries(_find_extensions(hello)))
        shares = {group for group, _ in _iterate_entries(extensions.get(_KEY_SHARE_EXTENSION, b""))}
        if shares and shares <= _COSTLY_GROUPS:
            data = extensions.get(_SUPPORTED_GROUPS_EXTENSION, b"")
            supported = {int.from_bytes(data[i : i + 2]) for i in range(2, len(data), 2)}
            for group, context in self._cheap_contexts.items():
                if group in supported and supported.isdisjoint(_POST_QUANTUM_GROUPS):
                    return context
        return self._default_context


def _require_group(server_context: ssl.SSLContext, group_name: str) -> None:
    """Raise `ssl.SSLError` if `server_context` refuses a client that has only that group."""
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.set_ecdh_curve(group_name)
    hello, reply = ssl.MemoryBIO(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        client_context.wrap_bio(reply, hello).do_handshake()
    with contextlib.suppress(ssl.SSLWantReadError):
        server_context.wrap_bio(hello, reply, server_side=True).do_handshake()


def _find_extensions(hello: bytes) -> bytes:
    offset = _SESSION_ID_OFFSET
    for length_size in 1, 2, 1:  # of the session ID, the cipher suites and the compression methods
        offset += length_size + int.from_bytes(hello[offset : offset + length_size])
    return hello[offset:]


def _iterate_entries(vector: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the type and content of each extension or key share; nothing if `vector` is partial."""
    offset, end = 2, 2 + int.from_bytes(vector[:2])
    while offset < end <= len(vector):
        start = offset + 4
        entry_end = start + int.from_bytes(vector[offset + 2 : start])
        yield int.from_bytes(vector[offset : offset + 2]), vector[start:entry_end]
        offset = entry_end
