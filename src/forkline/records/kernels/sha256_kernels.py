"""SHA-256 for kernels: of one long message through OpenSSL, and of 16 messages in vector lanes.

The lanes use portable LLVM vector operations, which become AVX-512, AVX2, SSE or NEON.
"""

import _hashlib
import ctypes
import hashlib
import math
from functools import reduce
from typing import Any

import numpy as np
from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from forkline.compiled.intrinsics import Bytes, define_intrinsic, index_bytes, shuffle, splat
from forkline.compiled.kernel_helpers import compile_helper
from forkline.records.identifiers import NAME_DOMAIN

# A row of a job table: where the message is, and where its digest goes.
MESSAGE_OFFSET, MESSAGE_SIZE, DIGEST_OFFSET, JOB_SIZE = range(4)
NAME_MARGIN = len(NAME_DOMAIN)  # `hash_messages` reads this far before a name
BLOCK_SIZE = 64  # and this far past the end of any message

LANE_COUNT = 16
_WORD, _INDEX = ir.IntType(32), ir.IntType(64)
_LANES = ir.VectorType(_WORD, LANE_COUNT)
_BLOCK, _DIGEST = (ir.VectorType(ir.IntType(8), size) for size in (BLOCK_SIZE, 32))
_PRIMES = [number for number in range(2, 312) if all(number % d for d in range(2, number))]
_INITIAL_STATE = [math.isqrt(prime << 64) % 2**32 for prime in _PRIMES[:8]]
_ROUND_CONSTANTS = [int(math.cbrt(prime) * 2**32) % 2**32 for prime in _PRIMES]
_DOMAIN_WORDS = np.frombuffer(NAME_DOMAIN, ">u4").tolist()
_CONTEXT = ir.ArrayType(_INDEX, 32)  # larger than the 112 bytes of SHA256_CTX
_Builder: Any = cgutils


def _update_with_hashlib(context: int, message: int, size: int) -> None:
    ctypes.memmove(context, hashlib.sha256(ctypes.string_at(message, size)).digest(), 32)


_POINTER = ctypes.c_void_p
# For an interpreter that links OpenSSL statically and hides it. OpenSSL's single call, `SHA256`,
# looks the algorithm up each time, which takes longer than hashing a token.
HASHLIB_FUNCTIONS = {
    "SHA256_Init": ctypes.CFUNCTYPE(None, _POINTER)(lambda _: None),
    "SHA256_Update": ctypes.CFUNCTYPE(None, _POINTER, _POINTER, ctypes.c_size_t)(
        _update_with_hashlib
    ),
    "SHA256_Final": ctypes.CFUNCTYPE(None, _POINTER, _POINTER)(
        lambda digest, context: ctypes.memmove(digest, context, 32)
    ),
}
_library = ctypes.CDLL(getattr(_hashlib, "__file__", None))
_functions = {name: getattr(_library, name, other) for name, other in HASHLIB_FUNCTIONS.items()}
# Cached machine code refers to a function by name, because its address differs in each process.
for _name, _function in _functions.items():
    binding.add_symbol(f"forkline_{_name}", ctypes.cast(_function, _POINTER).value)


@define_intrinsic
def hash_message(_: Any, message: Any, digest: Any) -> Any:
    """Write the SHA-256 of the byte array `message` to the start of the byte array `digest`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        message, digest = _make_arrays(context, builder, signature, arguments, 2)
        state = _Builder.alloca_once(builder, _CONTEXT)
        output = index_bytes(context, builder, digest, _INDEX(0), _DIGEST)
        calls = [state], [state, message.data, message.nitems], [output, state]
        for name, values in zip(HASHLIB_FUNCTIONS, calls, strict=True):
            function_type = ir.FunctionType(ir.VoidType(), [value.type for value in values])
            function = _Builder.get_or_insert_function(
                builder.module, function_type, f"forkline_{name}"
            )
            builder.call(function, values)
        return context.get_dummy_value()

    return types.none(message, digest), generate


def _make_arrays(context: Any, builder: Any, signature: Any, arguments: Any, count: int) -> Any:
    return [
        context.make_array(signature.args[i])(context, builder, arguments[i]) for i in range(count)
    ]


def _transpose_vectors(builder: Any, rows: list[Any]) -> list[Any]:
    """Return the transpose of 8 or 16 vectors, again as vectors of 16 words."""
    half = len(rows) // 2
    for _ in range(half.bit_length()):
        rows = [
            shuffle(
                builder,
                rows[row],
                rows[row + half],
                [start + i // 2 + i % 2 * 16 for i in range(16)],
            )
            for row in range(half)
            for start in (0, 8)
        ]
    return rows


def _swap_bytes(builder: Any, words: Any) -> Any:
    octets = builder.bitcast(words, _BLOCK)
    return builder.bitcast(shuffle(builder, octets, octets, [i ^ 3 for i in range(64)]), _LANES)


def _broadcast_word(builder: Any, word: Any) -> Any:
    vector = builder.insert_element(ir.Constant(_LANES, ir.Undefined), word, _WORD(0))
    return shuffle(builder, vector, vector, [0] * LANE_COUNT)


def _pad_word(builder: Any, word: Any, remaining_sizes: Any) -> Any:
    """Replace the bytes of `word` that are past the end of its message by 0x80 and then zeros."""
    bit_count = builder.shl(builder.and_(remaining_sizes, splat(word, 3)), splat(word, 3))
    kept = builder.and_(word, builder.not_(builder.lshr(splat(word, -1), bit_count)))
    padded = builder.or_(kept, builder.lshr(splat(word, 2**31), bit_count))
    is_past_end = builder.icmp_signed("<", remaining_sizes, splat(word, 0))
    padded = builder.select(is_past_end, splat(word, 0), padded)
    return builder.select(builder.icmp_signed("<", remaining_sizes, splat(word, 4)), padded, word)


def _pad_block(builder: Any, words: list[Any], sizes: Any, remaining_sizes: Any) -> list[Any]:
    """Return `words` with the padding of the messages that end in or before this block."""
    variables = [_Builder.alloca_once_value(builder, word) for word in words]
    has_end = builder.icmp_signed("<", remaining_sizes, splat(sizes, BLOCK_SIZE))
    flags = builder.bitcast(has_end, ir.IntType(LANE_COUNT))
    with builder.if_then(builder.icmp_unsigned("!=", flags, flags.type(0))):
        words = [
            _pad_word(builder, word, builder.sub(remaining_sizes, splat(sizes, 4 * index)))
            for index, word in enumerate(words)
        ]
        is_last = builder.icmp_signed("<", remaining_sizes, splat(sizes, BLOCK_SIZE - 8))
        words[-1] = builder.select(is_last, builder.shl(sizes, splat(sizes, 3)), words[-1])
        for variable, word in zip(variables, words, strict=True):
            builder.store(word, variable)
    return list(map(builder.load, variables))


def _compress_block(context: Any, builder: Any, state: list[Any], words: list[Any]) -> list[Any]:
    """Return `state` after the 64 rounds of one block. A loop of 16 rounds compiles faster."""

    def add(*terms: Any) -> Any:
        return reduce(builder.add, terms)

    def rotate(word: Any, count: int) -> Any:
        return builder.or_(
            builder.lshr(word, splat(word, count)), builder.shl(word, splat(word, 32 - count))
        )

    def mix(word: Any, rotations: tuple[int, ...], shift: int = 0) -> Any:
        terms = [rotate(word, count) for count in rotations]
        return reduce(builder.xor, terms + [builder.lshr(word, splat(word, shift))] * bool(shift))

    table = ir.Constant(ir.ArrayType(_WORD, 64), _ROUND_CONSTANTS)
    constants = context.insert_unique_const(builder.module, "sha256_round_constants", table)
    variables = [_Builder.alloca_once_value(builder, value) for value in state + words]
    with _Builder.for_range(builder, _INDEX(4)) as loop:
        a, b, c, d, e, f, g, h, *words = map(builder.load, variables)
        for index in range(16):
            position = builder.add(builder.mul(loop.index, _INDEX(16)), _INDEX(index))
            constant = _broadcast_word(
                builder, builder.load(builder.gep(constants, [_INDEX(0), position]))
            )
            choice = builder.xor(g, builder.and_(e, builder.xor(f, g)))
            majority = builder.xor(b, builder.and_(builder.xor(a, b), builder.xor(b, c)))
            term = add(h, constant, words[index], choice, mix(e, (6, 11, 25)))
            e, f, g, h = add(d, term), e, f, g
            a, b, c, d = add(term, majority, mix(a, (2, 13, 22))), a, b, c
            early, late = mix(words[-15], (7, 18), 3), mix(words[-2], (17, 19), 10)
            words.append(add(words[-16], words[-7], early, late))
        for variable, value in zip(variables, (a, b, c, d, e, f, g, h, *words[16:]), strict=True):
            builder.store(value, variable)
    return [builder.add(old, builder.load(new)) for old, new in zip(state, variables, strict=False)]


@define_intrinsic
def _hash_lanes(_: Any, data: Any, jobs: Any, digests: Any, block_count: Any, margin: Any) -> Any:
    """Run the first 16 of `jobs`. If there are fewer, the other lanes repeat the last."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data, jobs, digests = _make_arrays(context, builder, signature, arguments, 3)
        block_count, margin = arguments[3:]

        def select_smaller(left: Any, right: Any) -> Any:
            return builder.select(builder.icmp_signed("<", left, right), left, right)

        def load_job(lane: int, column: int) -> Any:
            start = select_smaller(
                _INDEX(lane * JOB_SIZE), builder.sub(jobs.nitems, _INDEX(JOB_SIZE))
            )
            return builder.load(builder.gep(jobs.data, [builder.add(start, _INDEX(column))]))

        sizes = ir.Constant(_LANES, ir.Undefined)
        for lane in range(LANE_COUNT):
            size = builder.trunc(builder.add(load_job(lane, MESSAGE_SIZE), margin), _WORD)
            sizes = builder.insert_element(sizes, size, _WORD(lane))
        state = [_Builder.alloca_once_value(builder, splat(sizes, word)) for word in _INITIAL_STATE]
        with _Builder.for_range(builder, block_count) as loop:
            start = builder.mul(loop.index, _INDEX(BLOCK_SIZE))
            rows = []
            for lane in range(LANE_COUNT):
                step = select_smaller(builder.sub(start, margin), load_job(lane, MESSAGE_SIZE))
                offset = builder.add(load_job(lane, MESSAGE_OFFSET), step)
                block = builder.load(index_bytes(context, builder, data, offset, _BLOCK), align=1)
                rows.append(_swap_bytes(builder, block))
            words = _transpose_vectors(builder, rows)
            has_domain = builder.icmp_signed("<", start, margin)
            for index, word in enumerate(_DOMAIN_WORDS):
                words[index] = builder.select(has_domain, splat(sizes, word), words[index])
            remaining = builder.sub(sizes, _broadcast_word(builder, builder.trunc(start, _WORD)))
            words = _pad_block(builder, words, sizes, remaining)
            is_active = builder.icmp_signed(">=", remaining, splat(sizes, -8))
            old_state = list(map(builder.load, state))
            new_state = _compress_block(context, builder, old_state, words)
            for variable, old, new in zip(state, old_state, new_state, strict=True):
                builder.store(builder.select(is_active, new, old), variable)
        pairs = _transpose_vectors(
            builder, [_swap_bytes(builder, builder.load(word)) for word in state]
        )
        for lane in range(LANE_COUNT):
            pair = pairs[lane // 2]
            digest = shuffle(builder, pair, pair, [lane % 2 * 8 + index for index in range(8)])
            pointer = index_bytes(context, builder, digests, load_job(lane, DIGEST_OFFSET), _DIGEST)
            builder.store(builder.bitcast(digest, _DIGEST), pointer, align=1)
        return context.get_dummy_value()

    return types.none(data, jobs, digests, types.int64, types.int64), generate


@compile_helper
def hash_messages(data: Bytes, jobs: NDArray[np.int64], digests: Bytes, are_names: bool) -> None:
    """Hash the messages in `data` that the contiguous table `jobs` describes.

    If `are_names`, the digests are the keys of the names: see `identifiers.compute_name_key`.
    """
    margin = NAME_MARGIN if are_names else 0
    for first in range(0, len(jobs), LANE_COUNT):
        largest_size = 0
        for index in range(first, min(first + LANE_COUNT, len(jobs))):
            largest_size = max(largest_size, jobs[index, MESSAGE_SIZE])
        block_count = (largest_size + margin + 8) // BLOCK_SIZE + 1
        _hash_lanes(data, jobs[first:], digests, block_count, margin)
