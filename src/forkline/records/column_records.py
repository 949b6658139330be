"""Stored records from columns of scores, without a mapping or a JSON text in between."""

import math
from collections.abc import Sequence
from itertools import chain, pairwise
from typing import Any

import msgspec
import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    are_keys_equal,
    compile_kernel,
    copy_bytes,
    copy_key,
    copy_text,
    store_byte,
    store_uint32,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.message_pack import NIL, write_array_header
from forkline.records.kernels.record_ids import write_record_ids
from forkline.records.kernels.record_writer import (
    KIND_COUNTS,
    derive_header,
    write_column,
    write_envelope,
)
from forkline.records.kernels.workspace import Workspace, thread_memory
from forkline.records.record_layout import (
    DECLARED_FLAG,
    DEFAULT_METRIC,
    KEY_SIZE,
    KEYS_OFFSET,
    NULLABLE_VERSION,
    SCORED_VERSION,
    TAIL_HEADER_SIZE,
    TEST_CASE_MASK,
    UNSPECIFIED_KIND_MASK,
)

_NIL = bytes([NIL])
# Of an exported record: the bytes of the fields that are no text, of a quoted digest, of a float
# with its comma, and of a text's byte that needs an escape.
_FIELDS_SIZE, _DIGEST_SIZE, _FLOAT_SIZE, _ESCAPE_SIZE = 512, 66, 25, 6


def _pack_texts(texts: Sequence[bytes]) -> tuple[Bytes, Any]:
    """Return the concatenation of `texts`, and the offsets at which they start and end."""
    return view_bytes(b"".join(texts)), np.fromiter(chain([0], map(len, texts)), np.int64).cumsum()


class ColumnWriter:
    """Writes what `canonical.encode_fields` returns, from parts that are valid.

    Args:
        ids: The key and the name of each test and other evidence ID.
        tag_indexes: For each test, which precede the other IDs, an index in `tags`.
        tags: The MessagePack of a test's tags, or None.
        tag_count: The most tags that a test has.
        metric_lists: For each kind of record, the sorted names of its metrics with their codes.
    """

    def __init__(
        self,
        ids: Sequence[tuple[bytes, str | None]],
        tag_indexes: Any,
        tags: Sequence[bytes | None],
        tag_count: int,
        metric_lists: Sequence[Sequence[tuple[str, int]]],
    ) -> None:
        keys = np.frombuffer(b"".join([key for key, _ in ids]), f"S{KEY_SIZE}")
        order = keys.view(">u8")[::4].astype(np.uint64).argsort()
        order = order[keys[order].argsort(kind="stable")]  # linear, unless many keys start alike
        self.ranks = np.empty(len(ids), np.int32)  # of the keys
        self.ranks[order] = np.arange(len(ids))
        names = [name for _, name in ids]
        metrics = list(chain.from_iterable(metric_lists))
        texts = [*map(msgspec.msgpack.encode, names), *(item or _NIL for item in tags)]
        rows = [(len(texts) + i, code, x == DEFAULT_METRIC) for i, (x, code) in enumerate(metrics)]
        texts += [name.encode() for name, _ in metrics]
        tag_texts = len(ids) + np.pad(
            tag_indexes.astype(np.int64), (0, len(ids) - len(tag_indexes))
        )
        tag_names = [
            name
            for item in tags
            if item
            for pair in msgspec.msgpack.decode(item).items()
            for name in pair
        ]
        text = "".join(chain(filter(None, names), tag_names, (name for name, _ in metrics)))
        is_plain = text.isprintable() and '"' not in text and "\\" not in text
        self._tables = (
            view_bytes(keys[order].tobytes()),
            np.stack([order, tag_texts[order]], 1),  # the texts of each key's name and tags
            _pack_texts(texts),
            np.array(rows, np.int64).reshape(-1, 3),
            np.cumsum([0, *map(len, metric_lists)]),
            tag_count,
            1 if is_plain else _ESCAPE_SIZE,
        )

    def write_records(
        self,
        frames: Sequence[tuple[int, bytes, bytes, bytes]],
        counts: Any,
        ranks: Any,
        metrics: Any,
        values: Any,
    ) -> list[bytes | None]:
        """Return each record, or None if it is invalid, unusual or may be past a limit.

        Args:
            frames: For each record, its index in `metric_lists`, path, declaration and metadata.
            counts: The number of each record's consecutive elements of the other arrays.
            ranks: One of `self.ranks` for each element, ascending in a record.
            metrics: The code of a score's metric, or the negated kind mask of other evidence.
            values: The scores, with NaN for null.
        """
        kinds, *sections = zip(*frames, strict=True)
        texts, ends = _pack_texts(list(chain(*zip(*sections, strict=True)))), np.zeros_like(counts)
        records = np.array(kinds), np.insert(counts.cumsum(), 0, 0), texts
        elements = ranks, metrics, values
        memory = thread_memory.workspace, thread_memory.output
        view, results = thread_memory.output_view, list[bytes | None]()
        while (first := len(results)) < len(frames):
            end = _write_records(self._tables, records, elements, first, *memory, ends)
            offsets = pairwise([0, *ends[first:end].tolist()])
            results += [bytes(view[start:end]) or None for start, end in offsets]
        return results


@compile_inline_helper
def _append_text(texts: Any, index: int, output: Bytes, offset: int) -> int:
    start = texts[1][index]
    return copy_text(texts[0], start, output, offset, texts[1][index + 1] - start)


@compile_inline_helper
def _measure_text(texts: Any, index: int) -> int:
    return texts[1][index + 1] - texts[1][index]  # type: ignore[no-any-return]


@compile_inline_helper
def _list_keys(tables: Any, elements: Any, workspace: Workspace) -> tuple[int, int, int]:
    """Fill `workspace.entries` with each key's rank and mask, and whether it is scored.

    Returns:
        The number of keys, or 0 to decline; that of test cases; and a bound on their export's size.
    """
    (ranks, metrics, _), (keys, id_texts, texts, _, _, tag_count, growth) = elements, tables
    entries, count, test_count, id_count, size = workspace.entries, 0, 0, 0, 0
    for index in range(len(ranks)):
        rank = ranks[index]
        if count == 0 or rank != entries[count - 1, 0]:
            if count == record_limits.MAX_IDS_PER_RECORD or (
                count
                and are_keys_equal(keys, rank * KEY_SIZE, keys, entries[count - 1, 0] * KEY_SIZE)
            ):
                return 0, 0, 0
            entries[count, 0], entries[count, 1], entries[count, 2] = rank, 0, 0
            count += 1
        entries[count - 1, 1] |= TEST_CASE_MASK if metrics[index] > 0 else -metrics[index]
        entries[count - 1, 2] |= metrics[index] > 0
    for index in range(count):
        entry = entries[index]
        entry[1] &= ~(UNSPECIFIED_KIND_MASK * entry[2])
        name_size, tags_size = (
            _measure_text(texts, id_texts[entry[0], 0]),
            _measure_text(texts, id_texts[entry[0], 1]),
        )
        name_size = _DIGEST_SIZE if name_size == 1 else growth * name_size
        kind_count = KIND_COUNTS[entry[1]]
        size += (
            (name_size + 5) * (kind_count + 1 + (tags_size > 1))
            + growth * tags_size
            + 4 * tag_count
        )
        test_count, id_count = test_count + (entry[1] & TEST_CASE_MASK), id_count + kind_count
    has_excess = (
        tag_count > record_limits.MAX_TAG_NAMES_PER_RECORD
        or count * tag_count > record_limits.MAX_TAGS_PER_RECORD
    )
    return (
        0 if has_excess or id_count > record_limits.MAX_IDS_PER_RECORD else count,
        test_count,
        size,
    )


@compile_inline_helper
def _gather_column(elements: Any, code: int, workspace: Workspace) -> tuple[int, int]:
    """Fill `workspace.counts` and `column`; return the number of values and the largest count."""
    ranks, metrics, values = elements
    position, value_count, largest_count = -1, 0, 0
    for index in range(len(ranks)):
        if index == 0 or ranks[index] != ranks[index - 1]:
            position += 1
            workspace.counts[position] = 0
        if metrics[index] == code:
            workspace.column[value_count] = values[index] + 0.0
            workspace.counts[position] += 1
            value_count, largest_count = (
                value_count + 1,
                max(largest_count, workspace.counts[position]),
            )
    return value_count, largest_count


@compile_inline_helper
def _write_record(
    tables: Any, frame: Any, elements: Any, workspace: Workspace, output: Bytes
) -> int:
    """Write a record, except its ID. Return its size, or 0 to decline."""
    keys, id_texts, texts, metric_rows, metric_bounds, _, growth = tables
    kind, frame_texts, first_text = frame
    if len(elements[0]) > record_limits.MAX_SCORES_PER_RECORD:
        return 0
    key_count, test_count, export_size = _list_keys(tables, elements, workspace)
    frame_size = frame_texts[1][first_text + 3] - frame_texts[1][first_text]
    export_size += _FIELDS_SIZE + _ESCAPE_SIZE * frame_size
    if key_count == 0 or export_size > record_limits.MAX_RECORD_SIZE:
        return 0
    entries, path_offset = workspace.entries, KEYS_OFFSET + key_count * (KEY_SIZE + 1)
    for index in range(key_count):
        copy_key(keys, entries[index, 0] * KEY_SIZE, output, KEYS_OFFSET + index * KEY_SIZE)
        store_byte(output, path_offset - key_count + index, entries[index, 1])
    tail_offset = _append_text(frame_texts, first_text, output, path_offset)
    tail_offset = _append_text(frame_texts, first_text + 1, output, tail_offset)
    offset = tail_offset + TAIL_HEADER_SIZE
    for section in range(2):  # the names, and the tags
        start, offset = offset, write_array_header(output, offset, key_count)
        empty_end = offset + key_count
        for index in range(key_count):
            if section == 0 or entries[index, 2]:
                offset = _append_text(texts, id_texts[entries[index, 0], section], output, offset)
            else:
                store_byte(output, offset, NIL)
                offset += 1
        offset = start if offset == empty_end else offset
        store_uint32(output, tail_offset + 4 * section, offset - start)
    metric_count, score_count, has_null = 0, 0, False
    for row in range(metric_bounds[kind], metric_bounds[kind + 1]):
        value_count, repeat_count = _gather_column(elements, metric_rows[row, 1], workspace)
        if value_count == 0:
            continue
        name = texts[0][texts[1][metric_rows[row, 0]] : texts[1][metric_rows[row, 0] + 1]]
        metric_count, score_count = metric_count + 1, score_count + value_count
        export_size += min(value_count, key_count) * (growth * len(name) + 6)
        for value in workspace.column[:value_count]:
            has_null |= math.isnan(value)
            export_size += 5 if value == 0 or value == 1 else _FLOAT_SIZE
            if abs(value) > record_limits.MAX_ESTIMATE_MAGNITUDE:
                return 0
        if (
            repeat_count > record_limits.MAX_REPEATS
            or metric_count > record_limits.MAX_METRICS_PER_RECORD
            or score_count > record_limits.MAX_SCORES_PER_RECORD
            or export_size > record_limits.MAX_RECORD_SIZE
        ):
            return 0
        counts = key_count, test_count, value_count, repeat_count
        offset = write_column(workspace, name, counts, output, offset)
        if metric_count == 1 or metric_rows[row, 2]:
            workspace.header[0] = workspace.header[1] = workspace.header[2] = math.nan
            derive_header(workspace, key_count)
    metadata_size = _measure_text(frame_texts, first_text + 2)
    copy_bytes(frame_texts[0], frame_texts[1][first_text + 2], output, offset, metadata_size)
    version = NULLABLE_VERSION if has_null else SCORED_VERSION
    version += DECLARED_FLAG * (_measure_text(frame_texts, first_text + 1) > 0)
    offsets = path_offset, tail_offset, offset
    return max(0, write_envelope(workspace, key_count, offsets, metadata_size, version, output))


@compile_kernel
def _write_records(
    tables: Any, records: Any, elements: Any, index: int, workspaces: Any, output: Bytes, ends: Any
) -> int:
    """Write a record buffer from the record `index` on, and return the first that is not in it.

    `ends` receives the end of each record. One that is declined takes no space.
    """
    (kinds, bounds, texts), (ranks, metrics, values), size = records, elements, 0
    # A stored record is less than three times as large as the bound on its export.
    while index < len(kinds) and size + 3 * record_limits.MAX_RECORD_SIZE <= len(output):
        start, end, frame = bounds[index], bounds[index + 1], (kinds[index], texts, 3 * index)
        own_elements = ranks[start:end], metrics[start:end], values[start:end]
        size += _write_record(tables, frame, own_elements, workspaces[0], output[size:])
        ends[index], index = size, index + 1
    write_record_ids(output, size, workspaces[0].jobs, output, 0)
    return index


def load_kernels() -> None:
    """Compile the kernel, or load it from the cache."""
    one = np.ones(1, np.int32)
    writer = ColumnWriter([(bytes(KEY_SIZE), None)], one - 1, [None], 0, [[(DEFAULT_METRIC, 1)]])
    writer.write_records([(0, b"\x91\xa1w", b"", b"")], one.astype(int), one - 1, one, np.ones(1))
