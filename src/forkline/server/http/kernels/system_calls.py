"""The C library's functions for kernels on 64-bit Linux. A failed call returns -errno.

None of them is variadic, and each has its C argument widths, as every calling convention needs.
"""

import platform
import socket
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from forkline.compiled.intrinsics import (
    Bytes,
    define_intrinsic,
    load_uint32,
    load_word,
    store_uint32,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_inline_helper

# `struct epoll_event` is packed only on x86-64.
EVENT_SIZE, EVENT_DATA_OFFSET = (12, 4) if platform.machine() == "x86_64" else (16, 8)
_EPOLL_CTL_ADD = 1
_ACCEPT_FLAGS = int(socket.SOCK_NONBLOCK | socket.SOCK_CLOEXEC)
_MSG_NOSIGNAL, _MSG_MORE = int(socket.MSG_NOSIGNAL), int(socket.MSG_MORE)
_CLOCK = time.CLOCK_MONOTONIC
_INT, _SIZE, _POINTER = types.int32, types.intp, types.intp
_BYTE_ARRAY = types.Array(types.uint8, 1, "C")


def _declare_function(name: str, signature: Any) -> Callable[..., int]:
    function_type: Any = types.ExternalFunction
    return function_type(name, signature)  # type: ignore[no-any-return]


_accept4 = _declare_function("accept4", _INT(_INT, _POINTER, _POINTER, _INT))
_clock_gettime = _declare_function("clock_gettime", _INT(_INT, _POINTER))
_epoll_ctl = _declare_function("epoll_ctl", _INT(_INT, _INT, _INT, _POINTER))
_epoll_wait = _declare_function("epoll_wait", _INT(_INT, _POINTER, _INT, _INT))
_locate_errno = _declare_function("__errno_location", _POINTER())
_recv = _declare_function("recv", _SIZE(_INT, _POINTER, _SIZE, _INT))
_send = _declare_function("send", _SIZE(_INT, _POINTER, _SIZE, _INT))
close_descriptor = _declare_function("close", _INT(_INT))
free_memory = _declare_function("free", types.void(_POINTER))
reallocate_memory = _declare_function("realloc", _POINTER(_POINTER, _SIZE))


@define_intrinsic
def view_memory(_: Any, address: Any, size: Any) -> Any:
    """Return `size` bytes at `address` as an array, to which bounds checks apply."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array = context.make_array(_BYTE_ARRAY)(context, builder)
        data = builder.inttoptr(arguments[0], array.data.type)
        one = arguments[1].type(1)
        context.populate_array(
            array, data=data, shape=[arguments[1]], strides=[one], itemsize=one, meminfo=None
        )
        return array._getvalue()

    return _BYTE_ARRAY(_POINTER, _SIZE), generate


@define_intrinsic
def _call_address(_: Any, function: Any, argument: Any, address: Any, size: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(ir.IntType(64), [ir.IntType(64)] * 3)
        pointer = builder.inttoptr(arguments[0], function_type.as_pointer())
        return builder.call(pointer, arguments[1:])

    return types.int64(*[types.int64] * 4), generate


@compile_inline_helper
def call_callback(function: int, argument: int, buffer: Bytes) -> int:
    """Call the function of `KernelCallbacks` at the address `function`."""
    return to_int(_call_address(function, argument, _get_address(buffer), len(buffer)))


@compile_inline_helper
def _get_address(array: Any) -> int:
    return to_int(array.ctypes.data)


@compile_inline_helper
def _include_errno(result: int) -> int:
    return result if result >= 0 else -load_uint32(view_memory(_locate_errno(), 4), 0)


@compile_inline_helper
def read_clock_ns(scratch: Bytes) -> int:
    """Return `time.monotonic_ns()`. `scratch` has 16 aligned bytes."""
    _clock_gettime(_CLOCK, _get_address(scratch))
    return to_int(load_word(scratch, 0) * np.uint64(10**9) + load_word(scratch, 8))


@compile_inline_helper
def accept_connection(listener: int) -> int:
    """Return the descriptor of a new non-blocking connection."""
    return _include_errno(_accept4(listener, 0, 0, _ACCEPT_FLAGS))


@compile_inline_helper
def receive_bytes(descriptor: int, buffer: Bytes) -> int:
    """Return the number of bytes received into `buffer`."""
    return _include_errno(_recv(descriptor, _get_address(buffer), len(buffer), 0))


@compile_inline_helper
def send_bytes(descriptor: int, data: Bytes, is_last: bool) -> int:
    """Return the number of bytes sent. If `is_last`, they share a segment with the FIN."""
    flags = _MSG_NOSIGNAL | (_MSG_MORE if is_last else 0)
    return _include_errno(_send(descriptor, _get_address(data), len(data), flags))


@compile_inline_helper
def register_descriptor(epoll: int, descriptor: int, mask: int, scratch: Bytes) -> int:
    """Add `descriptor` to `epoll`, as `select.epoll.register` does."""
    store_uint32(scratch, 0, mask)
    store_uint32(scratch, EVENT_DATA_OFFSET, descriptor)
    return _include_errno(_epoll_ctl(epoll, _EPOLL_CTL_ADD, descriptor, _get_address(scratch)))


@compile_inline_helper
def read_events(epoll: int, events: Bytes) -> int:
    """Fill `events` without waiting, and return their number."""
    return _include_errno(_epoll_wait(epoll, _get_address(events), len(events) // EVENT_SIZE, 0))
