"""Numba intrinsics that convert one 32-byte key at a time with portable LLVM vector operations.

LLVM lowers them to AVX-512, AVX2 or NEON. They honour NUMBA_BOUNDSCHECK.
"""

from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar, cast

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from forkline.kernel_cache import compile_cached
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.layout import KEY_SIZE

Bytes: TypeAlias = NDArray[np.uint8]
Function = TypeVar("Function", bound=Callable[..., Any])

_check_bounds: Callable[..., None] = cgutils.do_boundscheck
_copy_memory: Callable[..., None] = cgutils.raw_memcpy
_BYTE = ir.IntType(8)
_KEY = ir.VectorType(_BYTE, KEY_SIZE)
_HEX = ir.VectorType(_BYTE, SHA256_HEX_LENGTH)


def compile_kernel(function: Function) -> Function:
    """Compile `function` on its first call and cache the machine code on disk.

    It cannot allocate: without Numba's runtime, passing an array costs no atomic reference count.
    """
    return compile_cached(function, nogil=True, _nrt=False)


def compile_inline(function: Function) -> Function:
    """Compile `function` into each kernel that calls it."""
    return cast(Function, numba.njit(inline="always")(function))


def view_bytes(buffer: bytes | bytearray | memoryview) -> Bytes:
    """Return a read-only array over `buffer`, so that one kernel signature serves every buffer."""
    return np.frombuffer(memoryview(buffer).toreadonly(), np.uint8)


def _define_intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    return cast(Callable[..., Any], intrinsic(definition))


def _get_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, position: int, vector_type: Any
) -> Any:
    """Return a pointer to the vector at `arguments[position][arguments[position + 1]]`."""
    array = context.make_array(signature.args[position])(context, builder, arguments[position])
    offset = arguments[position + 1]
    if context.enable_boundscheck:
        _check_bounds(context, builder, offset, array.nitems)
        last_offset = builder.add(offset, offset.type(vector_type.count - 1))
        _check_bounds(context, builder, last_offset, array.nitems)
    return builder.bitcast(builder.gep(array.data, [offset]), vector_type.as_pointer())


def _splat(vector: Any, value: int) -> Any:
    return ir.Constant(vector.type, [value] * vector.type.count)


def _shuffle(builder: Any, first: Any, second: Any, indexes: list[int]) -> Any:
    mask = ir.Constant(ir.VectorType(ir.IntType(32), len(indexes)), indexes)
    return builder.shuffle_vector(first, second, mask)


def _is_all_true(builder: Any, flags: Any) -> Any:
    bits = builder.bitcast(flags, ir.IntType(flags.type.count))
    return builder.icmp_signed("==", bits, bits.type(-1))


@_define_intrinsic
def decode_hex_key(_: Any, text: Any, text_offset: Any, keys: Any, key_offset: Any) -> Any:
    """Decode 64 characters of `text` into `keys`; return whether all of them are hex digits."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        text = builder.load(_get_pointer(context, builder, signature, arguments, 0, _HEX), align=1)
        digits = builder.sub(text, _splat(text, ord("0")))
        letters = builder.sub(builder.or_(text, _splat(text, 0x20)), _splat(text, ord("a")))
        is_digit = builder.icmp_unsigned("<", digits, _splat(text, 10))
        is_letter = builder.icmp_unsigned("<", letters, _splat(text, 6))
        nibbles = builder.select(is_digit, digits, builder.add(letters, _splat(text, 10)))
        high = _shuffle(builder, nibbles, nibbles, list(range(0, SHA256_HEX_LENGTH, 2)))
        low = _shuffle(builder, nibbles, nibbles, list(range(1, SHA256_HEX_LENGTH, 2)))
        key = builder.or_(builder.shl(high, _splat(high, 4)), low)
        builder.store(key, _get_pointer(context, builder, signature, arguments, 2, _KEY), align=1)
        return _is_all_true(builder, builder.or_(is_digit, is_letter))

    return types.boolean(text, types.intp, keys, types.intp), generate


@_define_intrinsic
def encode_hex_key(_: Any, keys: Any, key_offset: Any, text: Any, text_offset: Any) -> Any:
    """Write one key of `keys` to `text` as 64 lower-case hex digits."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        key = builder.load(_get_pointer(context, builder, signature, arguments, 0, _KEY), align=1)
        high, low = builder.lshr(key, _splat(key, 4)), builder.and_(key, _splat(key, 15))
        indexes = [index + half for index in range(KEY_SIZE) for half in (0, KEY_SIZE)]
        nibbles = _shuffle(builder, high, low, indexes)
        is_digit = builder.icmp_unsigned("<", nibbles, _splat(nibbles, 10))
        bases = builder.select(is_digit, _splat(nibbles, ord("0")), _splat(nibbles, ord("a") - 10))
        pointer = _get_pointer(context, builder, signature, arguments, 2, _HEX)
        builder.store(builder.add(nibbles, bases), pointer, align=1)
        return context.get_dummy_value()

    return types.none(keys, types.intp, text, types.intp), generate


@_define_intrinsic
def copy_key(_: Any, source: Any, source_offset: Any, target: Any, target_offset: Any) -> Any:
    """Copy 32 bytes from `source` to `target`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        key = builder.load(_get_pointer(context, builder, signature, arguments, 0, _KEY), align=1)
        builder.store(key, _get_pointer(context, builder, signature, arguments, 2, _KEY), align=1)
        return context.get_dummy_value()

    return types.none(source, types.intp, target, types.intp), generate


@_define_intrinsic
def are_keys_equal(_: Any, left: Any, left_offset: Any, right: Any, right_offset: Any) -> Any:
    """Return whether 32 bytes of `left` equal 32 bytes of `right`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right = (
            builder.load(_get_pointer(context, builder, signature, arguments, index, _KEY), align=1)
            for index in (0, 2)
        )
        return _is_all_true(builder, builder.icmp_unsigned("==", left, right))

    return types.boolean(left, types.intp, right, types.intp), generate


def _define_load(stored_type: Any, size: int, result_type: Any) -> Callable[..., Any]:
    """Return an intrinsic `(data, offset)` that loads `size` little-endian bytes at any offset."""

    def load(_: Any, data: Any, offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            vector_type = ir.VectorType(_BYTE, size)
            pointer = _get_pointer(context, builder, signature, arguments, 0, vector_type)
            vector = builder.load(pointer, align=1)
            value = builder.bitcast(vector, context.get_value_type(stored_type))
            return context.cast(builder, value, stored_type, result_type)

        return result_type(data, types.intp), generate

    return _define_intrinsic(load)


load_word = _define_load(types.uint64, 8, types.uint64)
load_float: Callable[[Bytes, int], float] = _define_load(types.float64, 8, types.float64)
load_uint32: Callable[[Bytes, int], int] = _define_load(types.uint32, 4, types.int64)
load_uint16: Callable[[Bytes, int], int] = _define_load(types.uint16, 2, types.int64)


@_define_intrinsic
def swap_bytes(_: Any, word: Any) -> Any:
    """Reverse the bytes of a uint64, so that integer order equals byte order."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bswap(arguments[0])

    return types.uint64(types.uint64), generate


@_define_intrinsic
def prefetch(_: Any, array: Any, index: Any) -> Any:
    """Start to load the element at flat `index` of `array` into the cache. It never faults."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        pointer = builder.bitcast(builder.gep(data, [arguments[1]]), _BYTE.as_pointer())
        flags = [ir.IntType(32)(value) for value in (0, 3, 1)]  # read, all cache levels, data
        function_type = ir.FunctionType(ir.VoidType(), [item.type for item in (pointer, *flags)])
        function = builder.module.declare_intrinsic("llvm.prefetch.p0", (), function_type)
        builder.call(function, [pointer, *flags])
        return context.get_dummy_value()

    return types.none(array, types.intp), generate


@_define_intrinsic
def _copy_array(_: Any, source: Any, target: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, target = (
            context.make_array(signature.args[index])(context, builder, arguments[index])
            for index in (0, 1)
        )
        _copy_memory(builder, target.data, source.data, source.nitems, 1)
        return context.get_dummy_value()

    return types.none(source, target), generate


@compile_inline
def copy_bytes(source: Bytes, source_offset: int, target: Bytes, offset: int, size: int) -> None:
    """Copy `size` bytes with memcpy, after checking both ranges."""
    if min(source_offset, offset, size, len(source) - source_offset - size) < 0:
        raise IndexError("copy_bytes reads out of bounds")
    if offset + size > len(target):
        raise IndexError("copy_bytes writes out of bounds")
    _copy_array(source[source_offset : source_offset + size], target[offset:])
