"""The decorators of kernels, unaligned loads and stores, and portable LLVM vector operations.

LLVM lowers those to AVX-512, AVX2 or NEON. They honour NUMBA_BOUNDSCHECK.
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

from forkline.compiled.kernel_cache import compile_cached
from forkline.compiled.kernel_helpers import compile_inline_helper

Bytes: TypeAlias = NDArray[np.uint8]
Function = TypeVar("Function", bound=Callable[..., Any])

to_int = cast(Callable[[Any], int], np.int64)  # Numba's `int` keeps the width and the sign.
_check_bounds: Callable[..., None] = cgutils.do_boundscheck
_copy_memory: Callable[..., None] = cgutils.raw_memcpy
_KERNEL_OPTIONS: dict[str, Any] = {"_nrt": False, "no_cfunc_wrapper": True, "error_model": "numpy"}
_KEY_SIZE, _KEY_HEX_LENGTH = 32, 64  # of a SHA-256 digest
_BYTE = ir.IntType(8)
_KEY = ir.VectorType(_BYTE, _KEY_SIZE)
_HEX = ir.VectorType(_BYTE, _KEY_HEX_LENGTH)
VECTOR_SIZE = 64  # bytes of text that one operation copies, compares or searches
VECTOR = ir.VectorType(_BYTE, VECTOR_SIZE)


def compile_kernel(function: Function) -> Function:
    """Compile `function` on its first call and cache the machine code. It releases the GIL.

    It cannot allocate: without Numba's runtime, passing an array costs no atomic reference count.
    """
    return compile_cached(function, _compile_on_first_use, nogil=True, **_KERNEL_OPTIONS)


def _compile_on_first_use(name: str, load_kernel: Callable[[], Any]) -> Any:
    from forkline.compiled.parallel_compile import FIRST_USE_COMPILER  # A warm start needs none.

    return FIRST_USE_COMPILER.compile_and_load(name, load_kernel)


def view_bytes(buffer: bytes | bytearray | memoryview) -> Bytes:
    """Return a read-only array over `buffer`, so that one kernel signature serves every buffer."""
    return np.frombuffer(memoryview(buffer).toreadonly(), np.uint8)


def define_intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    return cast(Callable[..., Any], intrinsic(definition))


def get_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, position: int, vector_type: Any
) -> Any:
    """Return a pointer to the vector at `arguments[position][arguments[position + 1]]`."""
    array = context.make_array(signature.args[position])(context, builder, arguments[position])
    return index_bytes(context, builder, array, arguments[position + 1], vector_type)


def index_bytes(context: Any, builder: Any, array: Any, offset: Any, vector_type: Any) -> Any:
    """Return a pointer to the vector of bytes at `array[offset]`."""
    if context.enable_boundscheck:
        _check_bounds(context, builder, offset, array.nitems)
        last_offset = builder.add(offset, offset.type(vector_type.count - 1))
        _check_bounds(context, builder, last_offset, array.nitems)
    return builder.bitcast(builder.gep(array.data, [offset]), vector_type.as_pointer())


def splat(vector: Any, value: int) -> Any:
    return ir.Constant(vector.type, [value] * vector.type.count)


def shuffle(builder: Any, first: Any, second: Any, indexes: list[int]) -> Any:
    mask = ir.Constant(ir.VectorType(ir.IntType(32), len(indexes)), indexes)
    return builder.shuffle_vector(first, second, mask)


def _is_all_true(builder: Any, flags: Any) -> Any:
    bits = builder.bitcast(flags, ir.IntType(flags.type.count))
    return builder.icmp_signed("==", bits, bits.type(-1))


@define_intrinsic
def decode_hex_key(_: Any, text: Any, text_offset: Any, keys: Any, key_offset: Any) -> Any:
    """Decode 64 characters of `text` into `keys`; return whether all of them are hex digits."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        text = builder.load(get_pointer(context, builder, signature, arguments, 0, _HEX), align=1)
        is_hex, nibbles = _classify_hex(builder, text)
        high = shuffle(builder, nibbles, nibbles, list(range(0, _KEY_HEX_LENGTH, 2)))
        low = shuffle(builder, nibbles, nibbles, list(range(1, _KEY_HEX_LENGTH, 2)))
        key = builder.or_(builder.shl(high, splat(high, 4)), low)
        builder.store(key, get_pointer(context, builder, signature, arguments, 2, _KEY), align=1)
        return _is_all_true(builder, is_hex)

    return types.boolean(text, types.intp, keys, types.intp), generate


@define_intrinsic
def encode_hex_key(_: Any, keys: Any, key_offset: Any, text: Any, text_offset: Any) -> Any:
    """Write one key of `keys` to `text` as 64 lower-case hex digits."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        key = builder.load(get_pointer(context, builder, signature, arguments, 0, _KEY), align=1)
        high, low = builder.lshr(key, splat(key, 4)), builder.and_(key, splat(key, 15))
        indexes = [index + half for index in range(_KEY_SIZE) for half in (0, _KEY_SIZE)]
        nibbles = shuffle(builder, high, low, indexes)
        is_digit = builder.icmp_unsigned("<", nibbles, splat(nibbles, 10))
        bases = builder.select(is_digit, splat(nibbles, ord("0")), splat(nibbles, ord("a") - 10))
        pointer = get_pointer(context, builder, signature, arguments, 2, _HEX)
        builder.store(builder.add(nibbles, bases), pointer, align=1)
        return context.get_dummy_value()

    return types.none(keys, types.intp, text, types.intp), generate


def _define_copy(vector_type: Any) -> Callable[..., Any]:
    """Return an intrinsic `(source, source_offset, target, offset)` that copies one vector."""

    def copy(_: Any, source: Any, source_offset: Any, target: Any, offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            source, target = (
                get_pointer(context, builder, signature, arguments, index, vector_type)
                for index in (0, 2)
            )
            builder.store(builder.load(source, align=1), target, align=1)
            return context.get_dummy_value()

        return types.none(source, types.intp, target, types.intp), generate

    return define_intrinsic(copy)


copy_key, copy_vector = _define_copy(_KEY), _define_copy(VECTOR)


def _find_first(builder: Any, flags: Any) -> Any:
    return builder.cttz(builder.bitcast(flags, ir.IntType(VECTOR_SIZE)), cgutils.false_bit)


@define_intrinsic
def find_difference(_: Any, left: Any, left_offset: Any, right: Any, right_offset: Any) -> Any:
    """Return the index of the first of VECTOR_SIZE bytes that differs, or VECTOR_SIZE."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right = (
            builder.load(get_pointer(context, builder, signature, arguments, i, VECTOR), align=1)
            for i in (0, 2)
        )
        return _find_first(builder, builder.icmp_unsigned("!=", left, right))

    return types.int64(left, types.intp, right, types.intp), generate


@define_intrinsic
def are_keys_equal(_: Any, left: Any, left_offset: Any, right: Any, right_offset: Any) -> Any:
    """Return whether 32 bytes of `left` equal 32 bytes of `right`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right = (
            builder.load(get_pointer(context, builder, signature, arguments, index, _KEY), align=1)
            for index in (0, 2)
        )
        return _is_all_true(builder, builder.icmp_unsigned("==", left, right))

    return types.boolean(left, types.intp, right, types.intp), generate


def _define_load(stored_type: Any, size: int, result_type: Any) -> Callable[..., Any]:
    """Return an intrinsic `(data, offset)` that loads `size` little-endian bytes at any offset."""

    def load(_: Any, data: Any, offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            vector_type = ir.VectorType(_BYTE, size)
            pointer = get_pointer(context, builder, signature, arguments, 0, vector_type)
            vector = builder.load(pointer, align=1)
            value = builder.bitcast(vector, context.get_value_type(stored_type))
            return context.cast(builder, value, stored_type, result_type)

        return result_type(data, types.intp), generate

    return define_intrinsic(load)


def _define_store(stored_type: Any, size: int) -> Callable[..., Any]:
    """Return an intrinsic `(data, offset, value)` that stores `size` little-endian bytes."""

    def store(_: Any, data: Any, offset: Any, value: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            vector_type = ir.VectorType(_BYTE, size)
            pointer = get_pointer(context, builder, signature, arguments, 0, vector_type)
            value = context.cast(builder, arguments[2], signature.args[2], stored_type)
            builder.store(builder.bitcast(value, vector_type), pointer, align=1)
            return context.get_dummy_value()

        return types.none(data, types.intp, value), generate

    return define_intrinsic(store)


store_word = _define_store(types.uint64, 8)
store_float = _define_store(types.float64, 8)
store_uint32 = _define_store(types.uint32, 4)
store_uint16 = _define_store(types.uint16, 2)
store_byte = _define_store(types.uint8, 1)
load_word = _define_load(types.uint64, 8, types.uint64)
load_float: Callable[[Bytes, int], float] = _define_load(types.float64, 8, types.float64)
load_uint32: Callable[[Bytes, int], int] = _define_load(types.uint32, 4, types.int64)
load_uint16: Callable[[Bytes, int], int] = _define_load(types.uint16, 2, types.int64)
load_byte: Callable[[Bytes, int], int] = _define_load(types.uint8, 1, types.int64)


def _define_search(is_match: Callable[[Any, Any], Any]) -> Callable[[Bytes, int], int]:
    """Return an intrinsic `(data, offset)`: the index of the first match, or VECTOR_SIZE."""

    def search(_: Any, data: Any, offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pointer = get_pointer(context, builder, signature, arguments, 0, VECTOR)
            return _find_first(builder, is_match(builder, builder.load(pointer, align=1)))

        return types.int64(data, types.intp), generate

    return define_intrinsic(search)


def _is_special(builder: Any, text: Any) -> Any:
    is_quote, is_backslash = (builder.icmp_signed("==", text, splat(text, c)) for c in b'"\\')
    is_not_printable = builder.icmp_signed("<", text, splat(text, ord(" ")))
    return builder.or_(builder.or_(is_quote, is_backslash), is_not_printable)


def _classify_hex(builder: Any, text: Any) -> tuple[Any, Any]:
    """Return which characters are hex digits, and their values."""
    digits = builder.sub(text, splat(text, ord("0")))
    letters = builder.sub(builder.or_(text, splat(text, 0x20)), splat(text, ord("a")))
    is_digit = builder.icmp_unsigned("<", digits, splat(text, 10))
    is_letter = builder.icmp_unsigned("<", letters, splat(text, 6))
    nibbles = builder.select(is_digit, digits, builder.add(letters, splat(text, 10)))
    return builder.or_(is_digit, is_letter), nibbles


# A special byte is a quote, a backslash, a control character or not ASCII.
find_special_byte = _define_search(_is_special)
find_non_hex_byte = _define_search(
    lambda builder, text: builder.not_(_classify_hex(builder, text)[0])
)


@define_intrinsic
def cast_to_array(_: Any, text: Any) -> Any:
    """`view_bytes` within a kernel, where it costs nothing: both types have one representation."""
    return types.Array(types.uint8, 1, "C", readonly=True)(text), lambda *arguments: arguments[3][0]


@define_intrinsic
def multiply_high(_: Any, left: Any, right: Any) -> Any:
    """Return the upper 64 bits of the product of two uint64."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        product = builder.mul(*(builder.zext(value, ir.IntType(128)) for value in arguments))
        return builder.trunc(builder.lshr(product, product.type(64)), ir.IntType(64))

    return types.uint64(types.uint64, types.uint64), generate


@define_intrinsic
def count_leading_zeros(_: Any, word: Any) -> Any:
    """Return the number of leading zero bits of a uint64."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ctlz(arguments[0], cgutils.false_bit)

    return types.int64(types.uint64), generate


@define_intrinsic
def swap_bytes(_: Any, word: Any) -> Any:
    """Reverse the bytes of a uint64, so that integer order equals byte order."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bswap(arguments[0])

    return types.uint64(types.uint64), generate


@define_intrinsic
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


@define_intrinsic
def _copy_array(_: Any, source: Any, target: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, target = (
            context.make_array(signature.args[index])(context, builder, arguments[index])
            for index in (0, 1)
        )
        _copy_memory(builder, target.data, source.data, source.nitems, 1)
        return context.get_dummy_value()

    return types.none(source, target), generate


@compile_inline_helper
def mix_word(state: Any, word: Any) -> Any:
    """Return the state of a hash after one more uint64."""
    state = (state ^ word) * np.uint64(0x9E3779B97F4A7C15)
    return state ^ state >> np.uint64(32)


@compile_inline_helper
def copy_bytes(source: Bytes, source_offset: int, target: Bytes, offset: int, size: int) -> None:
    """Copy `size` bytes with memcpy, after checking both ranges."""
    if min(source_offset, offset, size, len(source) - source_offset - size) < 0:
        raise IndexError("copy_bytes reads out of bounds")
    if offset + size > len(target):
        raise IndexError("copy_bytes writes out of bounds")
    _copy_array(source[source_offset : source_offset + size], target[offset:])


@compile_inline_helper
def copy_text(source: Bytes, source_offset: int, target: Bytes, offset: int, size: int) -> int:
    """Copy a short text and return its end in `target`. It can overwrite VECTOR_SIZE more bytes."""
    if size <= VECTOR_SIZE <= min(len(source) - source_offset, len(target) - offset):
        copy_vector(source, source_offset, target, offset)
    else:
        copy_bytes(source, source_offset, target, offset, size)
    return offset + size


@compile_inline_helper
def are_texts_equal(left: Bytes, offset: int, right: Bytes, right_offset: int, size: int) -> bool:
    """Return whether two ranges of `size` bytes are equal."""
    while min(len(left) - offset, len(right) - right_offset) >= VECTOR_SIZE:
        equal_size = find_difference(left, offset, right, right_offset)
        if size <= VECTOR_SIZE or equal_size < VECTOR_SIZE:
            return bool(equal_size >= size)
        offset, right_offset = offset + VECTOR_SIZE, right_offset + VECTOR_SIZE
        size -= VECTOR_SIZE
    difference = 0
    for index in range(size):
        difference |= load_byte(left, offset + index) ^ load_byte(right, right_offset + index)
    return difference == 0


def compile_subroutine(function: Function) -> Function:
    """Compile `function` once, and have LLVM inline it: this compiles faster."""
    options: dict[str, Any] = _KERNEL_OPTIONS | {"no_cpython_wrapper": True}
    return cast(Function, numba.njit(forceinline=True, **options)(function))


def _type_multiply_fold(_context: Any, _left_type: Any, _right_type: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word, wide = ir.IntType(64), ir.IntType(128)
        product = builder.mul(builder.zext(arguments[0], wide), builder.zext(arguments[1], wide))
        high = builder.trunc(builder.lshr(product, wide(64)), word)
        return builder.xor(high, builder.trunc(product, word))

    return types.uint64(types.uint64, types.uint64), generate


# multiply_fold(a, b) is the XOR of the two halves of the 128-bit product.
multiply_fold: Any = intrinsic(_type_multiply_fold)
