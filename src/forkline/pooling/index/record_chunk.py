"""Reads batches and record buffers into the one form that the indexes take.

Coded batches are not expanded. Their dictionary entries become the chunk's, so the indexes look up
a key once for each batch, and a test's name and tags about once for each chunk. Each key of a raw
record is an entry of its own. The reader checks every size that the indexes rely on.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    are_texts_equal,
    compile_kernel,
    copy_bytes,
    copy_key,
    copy_text,
    load_byte,
    load_uint32,
    to_int,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.errors import CorruptDataError
from forkline.pooling.index.key_table import KEY_WORDS, TABLE_SEED, hash_text
from forkline.pooling.numerics.arrays import Array
from forkline.records.encoding import Buffer
from forkline.records.formats.batch import (
    BATCH_HEADER_SIZE,
    read_batch_header,
    split_batches,
    unpack_batches,
)
from forkline.records.formats.block_decoder import (
    hash_names,
    measure_coded_record,
    read_block_header,
    read_entries,
    read_tokens,
)
from forkline.records.formats.block_format import (
    BLOCK_VERSION,
    HAS_NAME,
    IS_UNSCORED,
    MAX_RUN_LENGTH,
    allocate_dictionary,
)
from forkline.records.kernels.message_pack import read_container, skip_element
from forkline.records.kernels.score_access import load_layout, locate_tail, read_declaration
from forkline.records.kernels.structure import are_columns_valid, read_record_sizes
from forkline.records.record_layout import (
    ALL_KINDS_MASK,
    KEY_SIZE,
    KEYS_OFFSET,
    TAIL_SIZE_OFFSET,
    UNSCORED_VERSION,
)

# Indexing makes several passes over a chunk, so it should stay in the CPU's cache.
CHUNK_BYTES = 2**21
# Threads that index side by side wait for the interpreter lock about 16 times a chunk.
LARGE_CHUNK_BYTES = 2**23
_REFERENCE_BYTES = 9  # its entry, its mask and its key index

# Columns of `RecordChunk.records`. The offsets are in `data`. The path starts after its header.
HEADER_OFFSET, PATH_OFFSET, PATH_END, PATH_DEPTH, SCORES_OFFSET, SCORES_END = range(6)
# A record's keys are a range of `references`. Bit m of PRESENT_MASKS is set if a key has mask m.
REFERENCES_START, REFERENCES_END, PRESENT_MASKS, TAGS_SIZE = range(6, 10)
# The trial follows the path, and is empty if the record declares none.
TRIAL_OFFSET, TRIAL_END, RETRY = PATH_END, 10, 11
_COLUMN_COUNT = RETRY + 1
_NAME_SLOT_COUNT = 2**13
_MALFORMED = -1


@dataclass(frozen=True)
class RecordChunk:
    """Some records, and the dictionary entries that they refer to."""

    data: Array  # read-only bytes
    records: Array  # one row for each record
    record_ids: Array  # (record count, KEY_WORDS)
    references: Array  # the entry of each key of each record
    masks: Array  # the kind mask of each of `references`
    entry_keys: Array  # (entry count, KEY_WORDS)
    entry_descriptors: Array  # an entry with the mask 0 has no key, and no reference
    entry_bounds: Array  # of each entry's name and tags in `entry_texts`: see `Dictionary`
    entry_texts: Array


def iterate_chunks(
    buffer: Buffer, has_batches: bool, max_bytes: int = CHUNK_BYTES
) -> Iterator[RecordChunk]:
    """Split a concatenation of batches, or else a record buffer, into chunks.

    Raises:
        CorruptDataError: A batch or a record is structurally invalid.
    """
    data = view_bytes(buffer)
    cursor = 0, 0 if has_batches else len(data)
    while cursor[0] < len(data):
        end_cursor, sizes = _measure_chunk(data, cursor, max_bytes)
        if end_cursor == cursor:
            if cursor[0] < cursor[1]:
                raise CorruptDataError(f"the stored record at offset {cursor[0]} is malformed")
            # The batch is of an earlier version, or else this raises the error.
            batch, _ = next(split_batches(data[cursor[0] :].data))
            yield from iterate_chunks(unpack_batches(batch), False, max_bytes)
            end_cursor = cursor[0] + len(batch), 0
        elif sizes[0]:
            yield _build_chunk(data, cursor, end_cursor[0], *sizes)
        cursor = end_cursor


def iterate_large_chunks(buffers: Iterable[Buffer]) -> Iterator[RecordChunk]:
    """Yield the records of `buffers`, each a concatenation of batches, in few chunks."""
    for buffer in join_buffers(buffers):
        yield from iterate_chunks(buffer, True, LARGE_CHUNK_BYTES)


def join_buffers(buffers: Iterable[Buffer]) -> Iterator[Buffer]:
    """Concatenate small buffers, because each call of the index has a fixed cost."""
    pending: list[Buffer] = []
    pending_size = 0
    for buffer in buffers:
        if pending_size + len(buffer) > CHUNK_BYTES and pending:
            yield _concatenate_buffers(pending)
            pending, pending_size = [], 0
        pending.append(buffer)
        pending_size += len(buffer)
    yield _concatenate_buffers(pending)


def _concatenate_buffers(buffers: list[Buffer]) -> Buffer:
    return buffers[0] if len(buffers) == 1 else b"".join(buffers)


def _build_chunk(
    data: Array,
    cursor: tuple[int, int],
    end: int,
    max_record_count: int,
    max_reference_count: int,
    entry_count: int,
    text_size: int,
) -> RecordChunk:
    records = np.empty((max_record_count, _COLUMN_COUNT), np.int64)
    record_ids = np.empty(max_record_count * KEY_SIZE, np.uint8)
    references = np.empty(max_reference_count, np.uint32)
    masks = np.empty(max_reference_count, np.uint8)
    dictionary = allocate_dictionary(entry_count, text_size)
    count = _read_chunk(data, cursor, end, dictionary, (records, record_ids, references, masks))
    if count == _MALFORMED:
        raise CorruptDataError(f"a batch or a record after offset {cursor[0]} is malformed")
    keys, descriptors, _, bounds, texts, _ = dictionary
    if text_size:
        used_references = references[: records[count - 1, REFERENCES_END] if count else 0]
        slots, sources = np.zeros(_NAME_SLOT_COUNT, np.uint32), np.empty(entry_count, np.uint32)
        _hash_distinct_names(dictionary, used_references, TABLE_SEED, slots, sources)
    id_words, keys = (item.view(np.uint64).reshape(-1, KEY_WORDS) for item in (record_ids, keys))
    return RecordChunk(
        data,
        records[:count],
        id_words[:count],
        references,
        masks,
        keys,
        descriptors,
        bounds,
        texts,
    )


@compile_kernel
def _measure_chunk(data: Any, cursor: Any, max_bytes: int) -> Any:
    """Return the cursor after the next chunk, and the sizes that `_build_chunk` takes.

    A cursor is an offset and the end of the raw records there, if any. The chunk ends before
    anything that is malformed or of an earlier version.
    """
    offset, raw_end = cursor
    record_count = reference_count = entry_count = text_size = 0
    while (
        offset < len(data)
        and entry_count * KEY_SIZE + reference_count * _REFERENCE_BYTES + text_size < max_bytes
    ):
        if offset < raw_end:
            size, key_count = read_record_sizes(data, offset, raw_end - offset)
            if size == 0:
                break
            record_count, reference_count = record_count + 1, reference_count + key_count
            entry_count += key_count
            if load_layout(data, offset) != UNSCORED_VERSION:
                text_size += load_uint32(data, offset + TAIL_SIZE_OFFSET)
            offset += size
            continue
        coding, end, next_offset = read_batch_header(data, offset)
        block = data[offset + BATCH_HEADER_SIZE : end]
        if coding == 0:
            offset, raw_end = offset + BATCH_HEADER_SIZE, end
            continue
        decoded_size, first_index, new_count, new_size = read_block_header(block, BLOCK_VERSION)
        if coding != BLOCK_VERSION or decoded_size < 0 or first_index != 0:
            break
        stream_size = load_uint32(block, 12)
        record_count += stream_size // KEYS_OFFSET + 1
        reference_count += min(stream_size * MAX_RUN_LENGTH, decoded_size // (KEY_SIZE + 1))
        entry_count, text_size, offset = entry_count + new_count, text_size + new_size, next_offset
    return (offset, raw_end), (record_count, reference_count, entry_count, text_size)


@compile_kernel
def _read_chunk(data: Any, cursor: Any, chunk_end: int, dictionary: Any, output: Any) -> int:
    """Read what `_measure_chunk` accepted. Return the number of records, or _MALFORMED."""
    offset, raw_end = cursor
    keys, descriptors, successors, bounds, texts, jobs = dictionary
    record_count = entry_count = 0
    while offset < chunk_end:
        rest = (
            keys[entry_count * KEY_SIZE :],
            descriptors[entry_count:],
            successors,
            bounds[2 * entry_count :],
            texts,
            jobs,
        )
        if offset < raw_end:
            size, key_count = read_record_sizes(data, offset, raw_end - offset)
            if not _read_raw_record(
                data, offset, key_count, rest, entry_count, output, record_count
            ):
                return _MALFORMED
            record_count, entry_count = record_count + 1, entry_count + key_count
            offset += size
            continue
        coding, end, next_offset = read_batch_header(data, offset)
        if coding == 0:
            offset, raw_end = offset + BATCH_HEADER_SIZE, end
            continue
        start = offset + BATCH_HEADER_SIZE
        record_count = _read_block(data[:end], start, rest, entry_count, output, record_count)
        if record_count == _MALFORMED:
            return _MALFORMED
        entry_count += read_block_header(data[start:end], BLOCK_VERSION)[2]
        offset = next_offset
    return record_count


@compile_kernel
def _hash_distinct_names(
    dictionary: Any, references: Any, seed: Any, slots: Any, sources: Any
) -> None:
    """Compute the keys of the named entries. A copy of a recent one is replaced by it instead."""
    _, descriptors, _, bounds, texts, _ = dictionary
    has_copies = False
    for entry in range(len(descriptors)):
        sources[entry] = entry
        if not descriptors[entry] & HAS_NAME:
            continue
        start, size = bounds[2 * entry], bounds[2 * entry + 2] - bounds[2 * entry]
        slot = hash_text(seed, 0, texts, start, start + size) & np.uint64(len(slots) - 1)
        other = np.int64(slots[slot])
        if (
            other < entry
            and descriptors[other] == descriptors[entry]
            and bounds[2 * other + 2] - bounds[2 * other] == size
            and are_texts_equal(texts, start, texts, bounds[2 * other], size)
        ):
            sources[entry], has_copies = other, True
            descriptors[entry] &= IS_UNSCORED
        else:
            slots[slot] = entry
    for i in range(len(references) if has_copies else 0):
        references[i] = sources[references[i]]
    hash_names(dictionary, 0, len(descriptors))
    _drop_unscored_names(descriptors, bounds, texts)


@compile_inline_helper
def _drop_unscored_names(descriptors: Any, bounds: Any, texts: Any) -> None:
    """The names of a record without scores are not indexed, whether its batch is raw or coded."""
    dropped_size, end = 0, bounds[0]
    for entry in range(len(descriptors)):
        start, middle, end = end, bounds[2 * entry + 1], bounds[2 * entry + 2]
        if descriptors[entry] & IS_UNSCORED:
            dropped_size, middle = dropped_size + end - start, end
        elif dropped_size:
            for offset in range(start, end):
                texts[offset - dropped_size] = texts[offset]
        bounds[2 * entry + 1], bounds[2 * entry + 2] = middle - dropped_size, end - dropped_size


@compile_inline_helper
def _get_references_end(records: Any, record_count: int) -> Any:
    return records[record_count - 1, REFERENCES_END] if record_count else 0


@compile_helper
def _finish_record(
    data: Any, offsets: Any, key_count: int, tags_size: int, output: Any, row: int
) -> bool:
    """Fill `row`, whose references and masks are written. Return whether the record is valid."""
    header_offset, path_offset, scores_offset, scores_end = offsets
    records, record_ids, _, all_masks = output
    start = _get_references_end(records, row)
    masks, record = all_masks[start : start + key_count], records[row]
    present_masks, union = np.uint32(0), np.uint8(0)
    for i in range(len(masks)):
        present_masks = np.uint32(present_masks | np.uint32(1 << (masks[i] & ALL_KINDS_MASK)))
        union = np.uint8(union | masks[i])
    path_end, record[TRIAL_END], record[RETRY] = read_declaration(data, header_offset, path_offset)
    depth, path_offset = read_container(data, path_offset, path_end)
    copy_key(data, header_offset, record_ids, row * KEY_SIZE)
    record[HEADER_OFFSET], record[PRESENT_MASKS] = header_offset, present_masks
    record[PATH_OFFSET], record[PATH_END], record[PATH_DEPTH] = path_offset, path_end, depth
    record[SCORES_OFFSET], record[SCORES_END] = scores_offset, scores_end
    record[REFERENCES_START], record[REFERENCES_END] = start, start + key_count
    record[TAGS_SIZE] = tags_size
    if present_masks & 1 or union > ALL_KINDS_MASK or not 0 < depth <= path_end - path_offset:
        return False
    is_unscored = load_layout(data, header_offset) == UNSCORED_VERSION
    return is_unscored or are_columns_valid(data, scores_offset, scores_end, masks, key_count, True)


@compile_inline_helper
def _copy_element(data: Any, offset: int, end: int, texts: Any, position: int) -> tuple[int, int]:
    """Append the next name or tags of a section, unless it is nil. Return both new offsets."""
    next_offset = skip_element(data, offset, end) if offset < end else offset
    if offset + 1 < next_offset <= end:
        position = copy_text(data, offset, texts, position, next_offset - offset)
    return next_offset, position


@compile_inline_helper
def _read_raw_record(
    data: Any, offset: int, key_count: int, dictionary: Any, first_entry: int, output: Any, row: int
) -> bool:
    keys, descriptors, _, bounds, texts, _ = dictionary
    start = _get_references_end(output[0], row)
    masks_offset, references = offset + KEYS_OFFSET + key_count * KEY_SIZE, output[2][start:]
    copy_bytes(data, offset + KEYS_OFFSET, keys, 0, key_count * KEY_SIZE)
    copy_bytes(data, masks_offset, descriptors, 0, key_count)
    copy_bytes(data, masks_offset, output[3], start, key_count)
    for i in range(key_count):
        references[i] = first_entry + i
    name_offset, names_end, tags_end, scores_end = locate_tail(data, offset)
    position, tags_offset = to_int(bounds[0]), names_end
    if tags_end > scores_end:
        return False
    if tags_end == scores_end:  # the names of an unscored record are not indexed
        for i in range(2 * key_count):
            bounds[i + 1] = position
    else:
        if name_offset < names_end:
            name_offset = read_container(data, name_offset, names_end)[1]
        if tags_offset < tags_end:
            tags_offset = read_container(data, tags_offset, tags_end)[1]
        for i in range(key_count):
            name_offset, position = _copy_element(data, name_offset, names_end, texts, position)
            bounds[2 * i + 1] = position
            tags_offset, position = _copy_element(data, tags_offset, tags_end, texts, position)
            bounds[2 * i + 2] = position
        if name_offset != names_end or tags_offset != tags_end:
            return False
    offsets = offset, masks_offset + key_count, tags_end, scores_end
    return _finish_record(data, offsets, key_count, tags_end - names_end, output, row)


@compile_inline_helper
def _read_block(
    data: Any, start: int, dictionary: Any, first_entry: int, output: Any, row: int
) -> int:
    """Read the block `data[start:]` into the rows from `row`. Return the next row or _MALFORMED."""
    remaining_size, _, final_count, _ = read_block_header(data[start:], BLOCK_VERSION)
    if not read_entries(data[start:], BLOCK_VERSION, dictionary):
        return _MALFORMED
    descriptors, successors = dictionary[1], dictionary[2]
    position, count, successors[0] = len(data) - load_uint32(data, start + 12), 0, 0
    while position < len(data):
        header_offset, first = position, _get_references_end(output[0], row)
        size, key_count, position, sizes = measure_coded_record(data, position, remaining_size)
        references, masks = output[2][first : first + key_count], output[3][first:]
        if size == 0 or len(references) < key_count:
            return _MALFORMED
        is_scored = load_layout(data, header_offset) != UNSCORED_VERSION
        tags_size = load_uint32(data, position - 8) if is_scored else 0
        path_offset, count, _ = read_tokens(
            data, (position, count, 0), BLOCK_VERSION, dictionary, final_count, references
        )
        scores_offset = path_offset + sizes[0]
        position = scores_offset + sizes[1] + sizes[2]
        if path_offset < 0 or position > len(data):
            return _MALFORMED
        for i in range(key_count):
            masks[i] = load_byte(descriptors, references[i]) & ALL_KINDS_MASK
            references[i] += first_entry
        offsets = header_offset, path_offset, scores_offset, scores_offset + sizes[1]
        if not _finish_record(data, offsets, key_count, tags_size, output, row):
            return _MALFORMED
        row, remaining_size = row + 1, remaining_size - size
    return row if remaining_size == 0 and count == final_count else _MALFORMED
