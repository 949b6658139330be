"""Decoding of dictionary-coded blocks of every version. See `block_format`."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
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
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.formats.block_format import (
    COLUMNS_SIZE_FIELD,
    FIRST_REFERENCE_TOKEN,
    HAS_NAME,
    HAS_VALUE,
    HEADER_SIZES,
    MAX_TOKEN_SIZE,
    TEXT_MARGIN,
    Dictionary,
    allocate_dictionary,
)
from forkline.records.formats.decimal_columns import unpack_columns
from forkline.records.kernels.message_pack import NIL, read_string, skip_element, write_array_header
from forkline.records.kernels.score_access import load_layout, locate_tail
from forkline.records.kernels.sha256_kernels import (
    DIGEST_OFFSET,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
    hash_messages,
)
from forkline.records.kernels.span_sort import sort_spans
from forkline.records.kernels.structure import has_valid_columns, read_record_sizes
from forkline.records.kernels.workspace import (
    MAX_ENTRY_COUNT,
    OFFSET,
    SIZE,
    Workspace,
    thread_memory,
)
from forkline.records.record_layout import (
    ALL_KINDS_MASK,
    KEY_SIZE,
    KEYS_OFFSET,
    PATH_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
    TAIL_SIZE_OFFSET,
    UNSCORED_VERSION,
)

_MAX_DECODED_SIZE = 2**30
_MALFORMED = -1
_SHARED_CAPACITY, _SHARED_TEXT_CAPACITY = 2**20, 64 * 2**20  # part of those archive formats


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
def read_tokens(
    block: Bytes, cursor: Any, version: int, dictionary: Dictionary, final_count: int, indexes: Any
) -> tuple[int, int, int]:
    """Fill `indexes` with the next entries, and return the cursor after them.

    A cursor is the position in `block` or _MALFORMED, the number of entries in use so far, and the
    index of the prediction in the successors, which is 0 in a new record.
    """
    (position, count, previous), descriptors, successors = cursor, dictionary[1], dictionary[2]
    row = 0
    while row < len(indexes):
        token, position = read_token(block, position)
        if token >= FIRST_REFERENCE_TOKEN:
            token -= FIRST_REFERENCE_TOKEN
            index = successors[np.uint64(previous)] + ((token >> 1) ^ -(token & 1))
            if not 0 <= index < count:
                return _MALFORMED, count, 0
            indexes[np.uint64(row)] = successors[np.uint64(previous)] = index
            row, previous = row + 1, index + 1
        elif token > 0 and version >= 3:
            if row + token >= len(indexes):
                return _MALFORMED, count, 0
            for _ in range(token + 1):
                indexes[np.uint64(row)] = index = to_int(successors[np.uint64(previous)])
                if index >= count:
                    return _MALFORMED, count, 0
                row, previous = row + 1, index + 1
        elif token >= 0 and count < final_count:
            if version == 1:
                store_byte(descriptors, count, token)
            indexes[np.uint64(row)] = count
            row, count = row + 1, count + 1
            successors[np.uint64(count)] = count
        else:
            return _MALFORMED, count, 0
    return position, count, previous


@compile_inline_helper
def skip_tokens(block: Bytes, position: int, entry_count: int) -> int:
    """Return the position after the tokens of `entry_count` entries, or _MALFORMED."""
    while entry_count > 0:
        token, position = read_token(block, position)
        if token == _MALFORMED:
            return _MALFORMED
        entry_count -= token + 1 if token < FIRST_REFERENCE_TOKEN else 1
    return position


@compile_inline_helper
def measure_coded_record(block: Bytes, position: int, max_size: int) -> tuple[int, int, int, Any]:
    """Describe the record at `position` of a stream of BLOCK_VERSION.

    Returns:
        Its stored size, which is 0 if it is malformed or over `max_size`; its number of keys; the
        position of its tokens; and the sizes of what follows those: the path, the scores, and the
        metadata with the padding.
    """
    size, key_count = read_record_sizes(block, position, max_size)
    tokens_offset, scores_size = position + KEYS_OFFSET, 0
    if size == 0:
        return 0, 0, 0, (0, 0, 0)
    path_size = load_uint32(block, position + PATH_SIZE_OFFSET)
    tail_size = load_uint32(block, position + TAIL_SIZE_OFFSET)
    if load_layout(block, position) != UNSCORED_VERSION:
        tokens_offset += TAIL_HEADER_SIZE + COLUMNS_SIZE_FIELD
        if tokens_offset > len(block):
            return 0, 0, 0, (0, 0, 0)
        scores_size = load_uint32(block, tokens_offset - COLUMNS_SIZE_FIELD)
    rest_size = size - KEYS_OFFSET - key_count * (KEY_SIZE + 1) - path_size - tail_size
    return size, key_count, tokens_offset, (path_size, scores_size, rest_size)


@compile_helper
def _fill_section(dictionary: Dictionary, indexes: Any, field: int, section: Bytes) -> bool:
    """Write an array of the entries' names (`field` 0) or values (1); return whether it fits."""
    boundaries, texts = dictionary[3], dictionary[4]
    if not 0 < len(indexes) < len(section):
        return len(section) == 0
    offset = write_array_header(section, 0, len(indexes))
    for index in indexes:
        start = boundaries[np.uint64(2 * to_int(index) + field)]
        size = to_int(boundaries[np.uint64(2 * to_int(index) + field + 1)] - start)
        if offset + max(size, 1) > len(section):
            return False
        if size:
            offset = copy_text(texts, start, section, offset, size)
        else:
            store_byte(section, offset, NIL)
            offset += 1
    return offset == len(section)


@compile_inline_helper
def _sort_named_entries(dictionary: Dictionary, indexes: Any, workspace: Workspace) -> int:
    """Move the `indexes` that have a name to the front, sorted by it, and return their number."""
    boundaries, texts, count = dictionary[3], dictionary[4], 0
    for index in indexes:
        start, end = boundaries[np.uint64(2 * index)], boundaries[np.uint64(2 * index + 1)]
        if start < end:
            start, span = read_string(texts, start, end)[0], workspace.spans[np.uint64(count)]
            span[OFFSET], span[SIZE] = start, end - start
            workspace.distinct_entries[np.uint64(count)] = index
            count += 1
    sort_spans(texts, workspace, count)
    for row in range(count):
        indexes[row] = workspace.distinct_entries[np.uint64(workspace.order[row])]
    return count


@compile_helper
def _decode_record(
    block: Bytes,
    position: int,
    version: int,
    dictionary: Dictionary,
    count: int,
    final_count: int,
    workspace: Workspace,
    output: Bytes,
) -> tuple[int, int, int]:
    """Return the next position in `block` or _MALFORMED, the record's size and the new `count`."""
    keys, descriptors = dictionary[0], dictionary[1]
    size, key_count = read_record_sizes(block, position, len(output))
    if size == 0 or key_count > MAX_ENTRY_COUNT:
        return _MALFORMED, 0, 0
    copy_text(block, position, output, 0, KEYS_OFFSET)
    position += KEYS_OFFSET
    masks_offset = KEYS_OFFSET + key_count * KEY_SIZE
    path_size = load_uint32(output, PATH_SIZE_OFFSET)
    tail_offset = masks_offset + key_count + path_size
    is_scored = load_layout(output, 0) != UNSCORED_VERSION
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
    columns_size = 0
    if is_scored and version >= 3:
        if position + COLUMNS_SIZE_FIELD > len(block):
            return _MALFORMED, 0, 0
        columns_size, position = load_uint32(block, position), position + COLUMNS_SIZE_FIELD
    else:
        scores_end = tags_end
    indexes = workspace.entry_indexes[:key_count]
    cursor = read_tokens(block, (position, count, 0), version, dictionary, final_count, indexes)
    if cursor[0] == _MALFORMED:
        return _MALFORMED, 0, 0
    for row in range(key_count):
        mask = load_byte(descriptors, indexes[row]) & ALL_KINDS_MASK
        if mask == 0:
            return _MALFORMED, 0, 0
        copy_key(keys, to_int(indexes[row]) * KEY_SIZE, output, KEYS_OFFSET + row * KEY_SIZE)
        store_byte(output, masks_offset + row, mask)
    field = 0
    if names_offset < names_end and not is_scored and version == 2:
        name_count, position = read_token(block, cursor[0])
        indexes, field = indexes[: max(name_count, 0)], 1
        cursor = position, cursor[1], cursor[2]
        cursor = read_tokens(block, cursor, version, dictionary, final_count, indexes)
    elif names_offset < names_end and not is_scored:
        indexes = indexes[: _sort_named_entries(dictionary, indexes, workspace)]
    position, count, rest_size = cursor[0], cursor[1], size - scores_end
    rest_offset = position + path_size + columns_size
    if (
        position == _MALFORMED
        or rest_offset + rest_size > len(block)
        or not _fill_section(dictionary, indexes, field, output[names_offset:names_end])
        or not _fill_section(dictionary, indexes, 1, output[names_end:tags_end])
    ):
        return _MALFORMED, 0, 0
    copy_text(block, position, output[:tail_offset], masks_offset + key_count, path_size)
    copy_text(block, rest_offset, output, scores_end, rest_size)
    columns, scores = block[position + path_size : rest_offset], output[tags_end:scores_end]
    is_whole = unpack_columns(columns, key_count, scores) == len(scores)
    is_valid = is_whole and has_valid_columns(output, 0)
    return rest_offset + rest_size if is_valid else _MALFORMED, size, count


@compile_helper
def decode_block(
    block: Bytes, version: int, dictionary: Dictionary, workspace: Workspace, output: Bytes
) -> bool:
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
            block, position, version, dictionary, count, final_count, workspace, output[offset:]
        )
        offset += size
    return position == len(block) and offset == len(output) and count == final_count


@compile_kernel
def _read_header(block: Bytes, version: int) -> tuple[int, int, int, int]:
    return read_block_header(block, version)


@compile_kernel
def _decode_block(
    block: Bytes, version: int, dictionary: Dictionary, workspaces: Any, output: Bytes
) -> bool:
    return decode_block(block, version, dictionary, workspaces[0], output)


class BlockDecoder:
    """Decodes, in order, the blocks of an archive of version 1 or 2, which share a dictionary."""

    def __init__(self, version: int) -> None:
        self._dictionary = allocate_dictionary(_SHARED_CAPACITY, _SHARED_TEXT_CAPACITY)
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
        if not _decode_block(
            data, self._version, self._dictionary, thread_memory.workspace, output
        ):
            raise CorruptDataError("a dictionary-coded block has an invalid record or token")
        self._count = final_count
        return output.data
