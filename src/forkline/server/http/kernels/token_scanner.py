"""Verification of a token of `forkline.tokens` in a kernel.

Sandboxes' tokens differ in their expiry, the last claim. A template therefore stands for all
correctly signed tokens that agree in the other claims, and the expiry is checked for each request.
"""

import string

import numpy as np

from forkline.compiled.intrinsics import Bytes, copy_bytes
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.json_tokens import CLOSE_ARRAY, COMMA, DECLINED, peek_byte
from forkline.records.kernels.sha256_kernels import BLOCK_SIZE, hash_message
from forkline.server.http.kernels.poll_state import DIGEST_SIZE, MAX_TOKEN_SIZE, PollState
from forkline.tokens import TOKEN_VERSION

NO_EXPIRY = 2**62

_ALPHABET = (string.ascii_uppercase + string.ascii_lowercase + string.digits + "-_").encode()
_BASE64_DIGITS = np.frombuffer(_ALPHABET, np.uint8)
_BASE64_VALUES = np.array([max(_ALPHABET.find(byte), 0) for byte in range(256)])
_SIGNATURE_LENGTH = 43
_CLAIMS_OFFSET = len(TOKEN_VERSION) + 1
_DOT, _ZERO, _NINE, _NULL_START = b".09n"
_MAX_EXPIRY_DIGIT_COUNT = 18


def set_signing_keys(state: PollState, keys: list[bytes]) -> None:
    """Store the padded keys of HMAC (RFC 2104), and require a valid token of each request."""
    for prefix, key in ("", keys[0]), ("previous_", keys[-1]):
        padded_key = np.frombuffer(key.ljust(BLOCK_SIZE, b"\0"), np.uint8)
        state[f"{prefix}inner_message"][:BLOCK_SIZE] = padded_key ^ 0x36
        state[f"{prefix}outer_message"][:BLOCK_SIZE] = padded_key ^ 0x5C
    state["has_signing_key"] = True


@compile_helper
def _is_signed(
    state: PollState, inner: Bytes, outer: Bytes, message: Bytes, signature: Bytes
) -> bool:
    """Compare `signature` with that of `message`, in constant time."""
    copy_bytes(message, 0, inner, BLOCK_SIZE, len(message))
    hash_message(inner[: BLOCK_SIZE + len(message)], outer[BLOCK_SIZE:])
    hash_message(outer[: BLOCK_SIZE + DIGEST_SIZE], state.digest[:DIGEST_SIZE])
    difference = 0
    for index in range(_SIGNATURE_LENGTH):
        offset, shift = 6 * index // 8, 10 - 6 * index % 8
        pair = state.digest[offset] * 256 + state.digest[offset + 1]
        difference |= _BASE64_DIGITS[pair >> shift & 63] ^ signature[index]
    return difference == 0


@compile_inline_helper
def _decode_base64(text: Bytes, output: Bytes) -> int:
    bits = bit_count = size = 0
    for index in range(len(text)):
        bits, bit_count = (bits & 0xFF) << 6 | _BASE64_VALUES[text[index]], bit_count + 6
        if bit_count >= 8:
            bit_count -= 8
            output[size] = bits >> bit_count & 0xFF
            size += 1
    return size


@compile_inline_helper
def _read_expiry(text: Bytes) -> int:
    """Return the whole seconds of `DIGITS[.DIGITS]]`, NO_EXPIRY for `null]`, or DECLINED."""
    if peek_byte(text, 0) == _NULL_START:
        return NO_EXPIRY
    position = seconds = 0
    while position < _MAX_EXPIRY_DIGIT_COUNT and _ZERO <= peek_byte(text, position) <= _NINE:
        position, seconds = position + 1, 10 * seconds + peek_byte(text, position) - _ZERO
    if peek_byte(text, position) == _DOT:
        position += 1
        while _ZERO <= peek_byte(text, position) <= _NINE:
            position += 1
    return seconds if peek_byte(text, position) == CLOSE_ARRAY else DECLINED


@compile_helper
def scan_token(state: PollState, token: Bytes) -> int:
    """Set `state.claims` and `state.expires_at` from a correctly signed `token`.

    Returns:
        The size of the claims before the expiry, or DECLINED.
    """
    message_size = len(token) - _SIGNATURE_LENGTH - 1
    if not _CLAIMS_OFFSET < message_size <= MAX_TOKEN_SIZE or token[message_size] != _DOT:
        return DECLINED
    message, signature = token[:message_size], token[message_size + 1 :]
    if not (
        _is_signed(state, state.inner_message, state.outer_message, message, signature)
        or _is_signed(
            state, state.previous_inner_message, state.previous_outer_message, message, signature
        )
    ):
        return DECLINED
    # The signer wrote the rest, so it is well formed. Its version is part of the template's key.
    copy_bytes(token, 0, state.claims, 0, _CLAIMS_OFFSET)
    text = token[_CLAIMS_OFFSET:message_size]
    end = size = _CLAIMS_OFFSET + _decode_base64(text, state.claims[_CLAIMS_OFFSET:])
    while size > 0 and state.claims[size - 1] != COMMA:
        size -= 1
    state.expires_at = _read_expiry(state.claims[size:end])
    return DECLINED if state.expires_at == DECLINED or size == 0 else size
