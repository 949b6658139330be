"""The Python functions that the socket kernels call: TLS and decompression, which libraries do."""

import ctypes
import errno
import logging
from collections.abc import Callable

from forkline.records.kernels.json_tokens import DECLINED
from forkline.server.http.decompression import CONTENT_ENCODINGS, WholeBodyDecompressor
from forkline.server.http.http_limits import SMALL_BODY_BYTES
from forkline.server.http.kernels.poll_state import MAX_REQUEST_SIZE, PollState
from forkline.server.http.transports import SocketTransport, TlsTransport

logger = logging.getLogger(__name__)

_CALLBACK_TYPE = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64, ctypes.c_int64, ctypes.c_int64)


class KernelCallbacks:
    """Stores its functions' addresses in `state`, and must live as long as kernels use that.

    A function takes an integer and a buffer's address and size, and returns a size or a negative
    value. It neither raises nor calls a kernel.
    """

    def __init__(self, state: PollState, transport: SocketTransport) -> None:
        self._transport = transport
        self._received = state["received"].data[:MAX_REQUEST_SIZE]
        self._decompressed = state["decompressed"].data
        self._decompressor = WholeBodyDecompressor(MAX_REQUEST_SIZE)
        functions: dict[str, Callable[[int, int, int], int]] = {"decompress": self._decompress_body}
        if isinstance(transport, TlsTransport):
            functions["tls_receive"], functions["tls_send"] = self._receive_bytes, self._send_bytes
            functions["tls_close"] = lambda descriptor, *_: transport.end_session(descriptor) or 0  # type: ignore[func-returns-value]
        self._callbacks = {name: _create_callback(item) for name, item in functions.items()}
        for name, callback in self._callbacks.items():
            state[f"{name}_callback"] = ctypes.cast(callback, ctypes.c_void_p).value

    def _receive_bytes(self, descriptor: int, _address: int, _size: int) -> int:
        return self._transport.read_into(descriptor, self._received)

    def _send_bytes(self, descriptor: int, address: int, size: int) -> int:
        return self._transport.write_buffers(descriptor, (ctypes.string_at(address, size),))

    def _decompress_body(self, encoding_index: int, address: int, size: int) -> int:
        if size > SMALL_BODY_BYTES:  # Its cost is bounded only if it is decompressed in steps.
            return DECLINED
        body, encoding = ctypes.string_at(address, size), CONTENT_ENCODINGS[encoding_index]
        content = self._decompressor.decompress_body(body, encoding)
        if content is None:
            return DECLINED
        self._decompressed[: len(content)] = content
        return len(content)


def _create_callback(function: Callable[[int, int, int], int]) -> "ctypes._CFunctionType":
    def call_function(argument: int, address: int, size: int) -> int:
        try:
            return function(argument, address, size)
        except BlockingIOError:
            return -errno.EAGAIN
        except OSError:
            return -errno.ECONNRESET
        except Exception:
            logger.exception("a callback of the socket kernels failed")
            return -errno.EIO

    return _CALLBACK_TYPE(call_function)
