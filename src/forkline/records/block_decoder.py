"""Decoding of dictionary-coded blocks of either version. See `block_format`."""

from typing import Any

import numpy as np

from forkline.errors import CorruptDataError
from forkline.records.block_format import (
    FIRST_REFERENCE_TOKEN,
    HAS_NAME,
    HAS_VALUE,
    HEADER_SIZES,
    MAX_TOKEN_SIZE,
    TEXT_MARGIN,
    Dictionary,
    allocate_dictionary,
)
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import (
    Bytes,
    compile_kernel,
    copy_key,
    copy_text,
    load_byte,
    load_uint32,
    store_byte,
    to_int,
    view_bytes,
)
from forkline.records.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.layout import (
    ALL_KINDS_MASK,
    KEY_SIZE,
    KEYS_OFFSET,
    PATH_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)
from forkline.records.message_pack import NIL, read_string, skip_element, write_array_header
from forkline.records.score_access import locate_tail
from forkline.records.sha256_kernels import (
    DIGEST_OFFSET,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
    hash_messages,
)
from forkline.records.structure import has_valid_columns, read_record_sizes

_MAX_DECODED_SIZE = 2**30
_MALFORMED = -1


@compile_helper
def read_block_header(block: Bytes, version: int) -> tuple[int, int, int, int]:
    """Return the decoded size, or -1 if invalid, the entries before and after, the text size."""
    if len(block) < HEADER_SIZES[version]:
        return _MALFORMED, 0, 0, 0
    decoded_size, first_index = load_uint32(block, 0), load_uint32(block, 4)
    new_count, text_size = load_uint32(block, 8), 0
    size = HEADER_SIZES[version] + new_count * KEY_SIZE + load_uint32(block, 12)
    if version > 1:
        new_count, text_size = load_uint32(block, 16), load_uint32(block, 20)
        size += new_count + text_size
    if size != len(block) or decoded_size > _MAX_DECODED_SIZE:
        return _MALFORMED, 0, 0, 0
    return decoded_size, first_index, first_index + new_count, text_size


@compile_inline_helper
def read_entries(block: Bytes, version: int, dictionary: Dictionary) -> bool:
    """Append the block's new entries to `dictionary`, and return whether they are valid.

    An entry with a name has no key until `hash_names` is called.
    """
    keys, descriptors, _, boundaries, texts, _ = dictionary
    _, first_index, final_count, text_size = read_block_header(block, version)
    key_offset = HEADER_SIZES[version]
    keys_end = key_offset + load_uint32(block, 8) * KEY_SIZE
    position = to_int(boundaries[2 * first_index])
    if final_count > len(descriptors) or position + text_size + TEXT_MARGIN > len(texts):
        return False
    if version == 1:
        copy_text(
            block,
            key_offset,
            keys[: final_count * KEY_SIZE],
            first_index * KEY_SIZE,
            keys_end - key_offset,
        )
        boundaries[2 * final_count] = position
        return True
    end = copy_text(block, keys_end + final_count - first_index, texts, position, text_size)
    for index in range(first_index, final_count):
        descriptor = load_byte(block, keys_end + index - first_index)
        store_byte(descriptors, index, descriptor)
        if descriptor & HAS_NAME:
            position = read_string(texts, position, end)[1]
        elif descriptor & ALL_KINDS_MASK:
            if key_offset == keys_end:
                return False
            copy_key(block, key_offset, keys, index * KEY_SIZE)
            key_offset += KEY_SIZE
        boundaries[np.uint64(2 * index + 1)] = position
        if descriptor & HAS_VALUE:
            position = skip_element(texts, position, end)
        boundaries[np.uint64(2 * index + 2)] = position
        if position > end:
            return False
    return position == end and key_offset == keys_end


@compile_inline_helper
def hash_names(dictionary: Dictionary, first_index: int, final_count: int) -> None:
    """Compute the key of each entry in this range that has a name."""
    keys, descriptors, _, boundaries, texts, jobs = dictionary
    job_count = 0
    for index in range(first_index, final_count):
        if load_byte(descriptors, index) & HAS_NAME:
            start, end = read_string(texts, boundaries[2 * index], boundaries[2 * index + 1])
            job = jobs[job_count]
            job[MESSAGE_OFFSET], job[MESSAGE_SIZE] = start, end - start
            job[DIGEST_OFFSET] = index * KEY_SIZE
            job_count += 1
        if job_count == len(jobs) or (job_count and index == final_count - 1):
            hash_messages(texts, jobs[:job_count], keys, True)
            job_count = 0


@compile_inline_helper
def read_token(block: Bytes, position: int) -> tuple[int, int]:
    """Return the token, or _MALFORMED if incomplete or too long, and the position after it."""
    token = 0
    for index in range(min(MAX_TOKEN_SIZE, len(block) - position)):
        byte = load_byte(block, position + index)
        token |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            return token, position + index + 1
    return _MALFORMED, position


@compile_inline_helper
def read_entry(
    block: Bytes, position: int, successors: Any, count: int, final_count: int, previous: int
) -> tuple[int, int, int, int]:
    """Return the next token's entry or _MALFORMED, and the new `position`, `count` and `previous`.

    `count` entries are in use so far. `previous` indexes `successors`, and is 0 in a new record.
    """
    index = to_int(successors[np.uint64(previous)])
    if position < len(block) and load_byte(block, position) == FIRST_REFERENCE_TOKEN:
        return index if index < count else _MALFORMED, position + 1, count, index + 1
    token, position = read_token(block, position)
    if token >= FIRST_REFERENCE_TOKEN:
        token -= FIRST_REFERENCE_TOKEN
        index += (token >> 1) ^ -(token & 1)
        if 0 <= index < count:
            successors[np.uint64(previous)] = index
            return index, position, count, index + 1
    elif token >= 0 and count < final_count:
        successors[np.uint64(count + 1)] = count + 1
        return count, position, count + 1, previous
    return _MALFORMED, position, count, previous


@compile_inline_helper
def _write_element(dictionary: Dictionary, boundary: int, section: Bytes, offset: int) -> int:
    """Append a name, a value or nil to `section`; return its end, which can be too large."""
    boundaries, texts = dictionary[3], dictionary[4]
    start = boundaries[np.uint64(boundary)]
    size = to_int(boundaries[np.uint64(boundary + 1)] - start)
    if offset + max(size, 1) > len(section):
        return len(section) + 1
    if size == 0:
        store_byte(section, offset, NIL)
        return offset + 1
    return copy_text(texts, start, section, offset, size)


@compile_inline_helper
def _start_section(section: Bytes, length: int) -> int:
    """Write the header of a names or tags section, unless it is empty or too short."""
    if not 0 < length < len(section):
        return 0
    return write_array_header(section, 0, length)


@compile_helper
def _decode_record(
    block: Bytes,
    position: int,
    version: int,
    dictionary: Dictionary,
    count: int,
    final_count: int,
    output: Bytes,
) -> tuple[int, int, int]:
    """Return the next position in `block` or _MALFORMED, the record's size and the new `count`."""
    keys, descriptors, successors, _, _, _ = dictionary
    size, key_count = read_record_sizes(block, position, len(output))
    if size == 0:
        return _MALFORMED, 0, 0
    copy_text(block, position, output, 0, KEYS_OFFSET)
    position += KEYS_OFFSET
    masks_offset = KEYS_OFFSET + key_count * KEY_SIZE
    path_size = load_uint32(output, PATH_SIZE_OFFSET)
    tail_offset = masks_offset + key_count + path_size
    is_scored = load_uint32(output, VERSION_OFFSET) != UNSCORED_VERSION
    if is_scored:
        if version == 1 or position + TAIL_HEADER_SIZE > len(block):
            return _MALFORMED, 0, 0
        copy_text(block, position, output[:size], tail_offset, TAIL_HEADER_SIZE)
        position += TAIL_HEADER_SIZE
    names_offset, names_end, tags_end, scores_end = locate_tail(output, 0)
    if version == 1:
        names_end = tags_end = names_offset
    if tags_end > scores_end:
        return _MALFORMED, 0, 0
    names, tags = output[names_offset:names_end], output[names_end:tags_end]
    names_size = _start_section(names, key_count) if is_scored else 0
    tags_size = _start_section(tags, key_count)
    row = previous = 0
    row_count = key_count
    while row < row_count:
        token_position, old_count = position, count
        index, position, count, previous = read_entry(
            block, position, successors, count, final_count, previous
        )
        if index == _MALFORMED:
            return _MALFORMED, 0, 0
        if version == 1 and count > old_count:
            store_byte(descriptors, index, read_token(block, token_position)[0])
        if row < key_count:
            mask = load_byte(descriptors, index) & ALL_KINDS_MASK
            if mask == 0:
                return _MALFORMED, 0, 0
            copy_key(keys, index * KEY_SIZE, output, KEYS_OFFSET + row * KEY_SIZE)
            store_byte(output, masks_offset + row, mask)
        if len(names) and is_scored == (row < key_count):
            names_size = _write_element(dictionary, 2 * index + (not is_scored), names, names_size)
        if len(tags):
            tags_size = _write_element(dictionary, 2 * index + 1, tags, tags_size)
        row += 1
        if row == key_count and len(names) and not is_scored:
            name_count, position = read_token(block, position)
            names_size, row_count = _start_section(names, name_count), key_count + name_count
    rest_size = size - tags_end
    if (names_size, tags_size) != (len(names), len(tags)) or position + path_size + rest_size > len(
        block
    ):
        return _MALFORMED, 0, 0
    copy_text(block, position, output[:tail_offset], masks_offset + key_count, path_size)
    copy_text(block, position + path_size, output, tags_end, rest_size)
    return (
        position + path_size + rest_size if has_valid_columns(output, 0) else _MALFORMED,
        size,
        count,
    )


@compile_helper
def decode_block(block: Bytes, version: int, dictionary: Dictionary, output: Bytes) -> bool:
    """Fill `output` and return whether `block` is valid. `dictionary` holds the earlier blocks."""
    decoded_size, count, final_count, _ = read_block_header(block, version)
    if decoded_size != len(output) or not read_entries(block, version, dictionary):
        return False
    if version > 1:
        hash_names(dictionary, count, final_count)
    if count == 0:
        dictionary[2][0] = 0
    position, offset = len(block) - load_uint32(block, 12), 0
    while 0 <= position < len(block):
        position, size, count = _decode_record(
            block, position, version, dictionary, count, final_count, output[offset:]
        )
        offset += size
    return position == len(block) and offset == len(output) and count == final_count


@compile_kernel
def _read_header(block: Bytes, version: int) -> tuple[int, int, int, int]:
    return read_block_header(block, version)


@compile_kernel
def _decode_block(block: Bytes, version: int, dictionary: Dictionary, output: Bytes) -> bool:
    return decode_block(block, version, dictionary, output)


class BlockDecoder:
    """Decodes the blocks of a `BlockEncoder` with the same capacities, in order."""

    def __init__(self, capacity: int, text_capacity: int, version: int) -> None:
        self._dictionary = allocate_dictionary(capacity, text_capacity)
        self._version = version
        self._count = 0

    def decode(self, block: Buffer) -> memoryview:
        """Return the record buffer of `block`, or raise `CorruptDataError`."""
        data = view_bytes(block)
        decoded_size, first_index, final_count, _ = _read_header(data, self._version)
        if decoded_size < 0 or first_index not in (0, self._count):
            raise CorruptDataError("a dictionary-coded block has an invalid header")
        output = np.empty(decoded_size, np.uint8)
        self._count = 0  # A failure leaves entries uninitialized.
        if not _decode_block(data, self._version, self._dictionary, output):
            raise CorruptDataError("a dictionary-coded block has an invalid record or token")
        self._count = final_count
        return output.data
