"""JSON numbers: correctly rounded conversion to float64, and the canonical spelling.

A number is first read as significand x 10^exponent. One with more than 18 significant digits,
near the limits of float64 or too close to a rounding tie is declined.
"""

import math
from fractions import Fraction

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    count_leading_zeros,
    load_byte,
    load_word,
    multiply_high,
    store_byte,
    swap_bytes,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.json_tokens import DECLINED, peek_byte, write_literal

_NEGATIVE, _FLOAT = 1, 2  # bits of a number's form
_ZERO, _MINUS, _PLUS, _POINT, _LETTER_E = b"0-+.e"
_MAX_DIGIT_COUNT = 18
_MAX_SHORT_SIZE = 15  # characters, whose digits are an exact float64
_SIGNIFICAND_LIMIT = 10**_MAX_DIGIT_COUNT
_INTEGER_POWERS = 10 ** np.arange(_MAX_DIGIT_COUNT + 1)
_EACH_BYTE = 0x0101010101010101
_MAX_EXPONENT = 270
_MAX_EXACT_EXPONENT = 22
_EXACT_POWERS = np.array([float(10**exponent) for exponent in range(_MAX_EXACT_EXPONENT + 1)])
# `_scale_significand` is exact to 2^-62 of a unit in the last place, and its remainder is rounded
# to 2^-53.
_TIE_MARGIN = 1e-9


def _split_power(exponent: int) -> tuple[int, int, float]:
    """Return 10^exponent as the two words of a 128-bit integer, and a power of 2 to scale by."""
    power = Fraction(10) ** exponent
    shift = math.floor(exponent * math.log2(10)) - 127
    return *divmod(int(power / Fraction(2) ** shift), 2**64), 2.0 ** (shift + 128)


_POWERS = list(map(_split_power, range(-_MAX_EXPONENT, _MAX_EXPONENT + 1)))
_POWER_WORDS = np.array([power[:2] for power in _POWERS], np.uint64)
_POWER_SCALES = np.array([power[2] for power in _POWERS])


@compile_inline_helper
def _read_digits(text: Bytes, position: int, value: int, is_long: bool) -> tuple[int, int]:
    """Append at least one digit to `value`."""
    start = position
    while is_long and 0 <= position <= len(text) - 8:
        digits = load_word(text, position) ^ np.uint64(_ZERO * _EACH_BYTE)
        others = (digits | digits + np.uint64(6 * _EACH_BYTE)) & ~np.uint64(15 * _EACH_BYTE)
        count = count_leading_zeros(swap_bytes(others)) >> 3
        if count == 0:
            return position if position > start else DECLINED, value
        if value >= _INTEGER_POWERS[np.uint64(_MAX_DIGIT_COUNT - count)]:
            return DECLINED, 0
        # Each step joins adjacent groups of digits. The first digit is in the lowest byte.
        groups = to_int(digits << np.uint64(64 - 8 * count))
        groups = groups * 10 + (groups >> 8) & 0x00FF00FF00FF00FF
        groups = groups * 100 + (groups >> 16) & 0x0000FFFF0000FFFF
        value *= _INTEGER_POWERS[np.uint64(count)]
        value, position = value + (groups * 10_000 + (groups >> 32) & 0xFFFFFFFF), position + count
        if count < 8:
            return position, value
    digit = peek_byte(text, position) - _ZERO
    while 0 <= digit < 10:
        if value >= _SIGNIFICAND_LIMIT // 10:
            return DECLINED, 0
        value, position = 10 * value + digit, position + 1
        digit = peek_byte(text, position) - _ZERO
    return position if position > start else DECLINED, value


@compile_inline_helper
def _read_decimal(text: Bytes, position: int) -> tuple[int, int, int, int]:
    """Also return the significand, the exponent and the form."""
    form = _NEGATIVE if peek_byte(text, position) == _MINUS else 0
    start = position + form
    position, significand = _read_digits(text, start, 0, False)
    if position > start + 1 and peek_byte(text, start) == _ZERO:
        return DECLINED, 0, 0, 0
    exponent = 0
    if peek_byte(text, position) == _POINT:
        start = position + 1
        position, significand = _read_digits(text, start, significand, True)
        exponent, form = start - position, form | _FLOAT
    if peek_byte(text, position) | 0x20 == _LETTER_E:
        sign = peek_byte(text, position + 1)
        has_sign = (sign == _MINUS) | (sign == _PLUS)
        position, magnitude = _read_digits(text, position + 1 + has_sign, 0, False)
        exponent, form = exponent + (-magnitude if sign == _MINUS else magnitude), form | _FLOAT
    is_in_range = abs(exponent) <= _MAX_EXPONENT - _MAX_DIGIT_COUNT
    return position if is_in_range else DECLINED, significand, exponent, form


@compile_inline_helper
def _scale_significand(significand: int, exponent: int) -> tuple[int, float, float]:
    """Return m, r and u with significand x 10^exponent = (m + r) u, 2^52 <= m <= 2^53, |r| <= 1/2.

    This is the method of Eisel and Lemire: a product with the leading 128 bits of the power.
    """
    shift = count_leading_zeros(significand)
    word, row = np.uint64(significand) << np.uint64(shift), exponent + _MAX_EXPONENT
    low = word * _POWER_WORDS[row, 0]
    middle = low + multiply_high(word, _POWER_WORDS[row, 1])
    high = multiply_high(word, _POWER_WORDS[row, 0]) + np.uint64(middle < low)
    bit_count = np.uint64(11 - count_leading_zeros(high))
    fraction = to_int(high << np.uint64(64) - bit_count | middle >> bit_count)
    unit = _POWER_SCALES[row] * (1 << to_int(bit_count)) / (1 << shift - 1) / 2
    return to_int(high >> bit_count) + (fraction < 0), fraction * 2.0**-64, unit


@compile_helper
def read_float(text: Bytes, position: int) -> tuple[int, float]:
    """Read a number, and also return its value, with 0.0 in place of -0.0."""
    position, significand, exponent, form = _read_decimal(text, position)
    if position == DECLINED or significand == 0:
        return position, 0.0
    if exponent == 0:
        value = float(significand)
    elif significand <= 2**53 and abs(exponent) <= _MAX_EXACT_EXPONENT:
        power = _EXACT_POWERS[abs(exponent)]
        value = significand * power if exponent > 0 else significand / power
    else:
        mantissa, remainder, unit = _scale_significand(significand, exponent)
        if abs(remainder) > 0.5 - _TIE_MARGIN:
            return DECLINED, 0.0
        value = mantissa * unit
    return position, -value if form & _NEGATIVE else value


@compile_inline_helper
def read_short_float(text: Bytes, position: int) -> tuple[int, float]:
    """Return what `read_float` does for a short number without a sign or exponent, else (0, 0)."""
    if position < 0 or position + _MAX_SHORT_SIZE >= len(text):
        return 0, 0.0
    significand, point = 0, -1
    for size in range(_MAX_SHORT_SIZE + 1):
        character = load_byte(text, position + size)
        if np.uint64(character - _ZERO) < np.uint64(10):
            significand = 10 * significand + character - _ZERO
        elif character == _POINT and point < 0:
            point = size
        else:
            integer_size = size if point < 0 else point
            has_leading_zero = (integer_size > 1) & (load_byte(text, position) == _ZERO)
            lacks_digits = (integer_size == 0) | (point == size - 1)
            if lacks_digits | has_leading_zero | (character | 0x20 == _LETTER_E):
                break
            fraction_size = 0 if point < 0 else size - point - 1
            return position + size, significand / _EXACT_POWERS[np.uint64(fraction_size)]
    return 0, 0.0


@compile_inline_helper
def _is_shortest(significand: int, exponent: int) -> bool:
    """Return whether these digits are certainly the ones that `repr` gives their float64."""
    if significand < 10**15:
        return True
    mantissa, remainder, _ = _scale_significand(significand, exponent)
    step, last_digit = mantissa / significand, significand % 10
    return (
        2**52 < mantissa < 2**53  # At a power of 2 the neighbors are at different distances.
        and abs(remainder) < min(step, 1.0) / 2 - _TIE_MARGIN
        and remainder - last_digit * step < -0.5 - _TIE_MARGIN
        and remainder + (10 - last_digit) * step > 0.5 + _TIE_MARGIN
    )


@compile_inline_helper
def _count_digits(value: int) -> int:
    count = 1
    while value >= 10:
        value, count = value // 10, count + 1
    return count


@compile_helper
def write_digits(output: Bytes, offset: int, value: int, fraction_size: int) -> int:
    """Write `value` / 10^`fraction_size` in decimal notation, and return its end."""
    digit_count = max(_count_digits(value), fraction_size + 1)
    end = position = offset + digit_count + (fraction_size > 0)
    for index in range(digit_count):
        if index == fraction_size > 0:
            position -= 1
            store_byte(output, position, _POINT)
        position -= 1
        store_byte(output, position, _ZERO + value % 10)
        value //= 10
    return end


@compile_helper
def copy_number(text: Bytes, position: int, output: Bytes, offset: int) -> tuple[int, int]:
    """Read a number and write it as msgspec encodes its value; also return its end in `output`."""
    position, significand, exponent, form = _read_decimal(text, position)
    if position == DECLINED:
        return DECLINED, offset
    if form & _NEGATIVE and (significand or form & _FLOAT):
        offset = write_literal(output, offset, _MINUS)
    if significand == 0 or not form & _FLOAT:
        return position, write_digits(output, offset, significand, 1 if form & _FLOAT else 0)
    while significand % 10 == 0:
        significand, exponent = significand // 10, exponent + 1
    if not _is_shortest(significand, exponent):
        return DECLINED, offset
    fraction_size = _count_digits(significand) - 1
    magnitude = exponent + fraction_size
    if -5 <= magnitude < 16:
        while exponent >= 0:
            significand, exponent = significand * 10, exponent - 1
        return position, write_digits(output, offset, significand, -exponent)
    offset = write_digits(output, offset, significand, fraction_size)
    offset = write_literal(output, offset, _LETTER_E | (_MINUS << 8 if magnitude < 0 else 0))
    return position, write_digits(output, offset, abs(magnitude), 0)
