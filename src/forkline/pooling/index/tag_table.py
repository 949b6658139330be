"""The tags of one partition's tests, as a chosen set of records gives them."""

import contextlib
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from forkline.compiled.intrinsics import compile_kernel, copy_bytes, multiply_fold
from forkline.pooling.index.key_table import TABLE_SEED
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.metric_columns import select_most_common
from forkline.pooling.index.score_index import (
    COMMON_COUNT,
    COMMON_START,
    KEY_COUNT,
    TAGS,
    ScoreLog,
    compare_texts,
    get_key,
    prefetch_segments,
)
from forkline.pooling.numerics.arrays import Array, hash_array
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.records.kernels.message_pack import read_container, read_string

_decode_tags = msgspec.msgpack.Decoder(dict[str, str]).decode


@dataclass(frozen=True)
class TagColumn:
    """One tag. `codes` has the index of each key's value in `hashes`, or else `len(hashes)`."""

    hashes: Array  # of the distinct values, sorted; the same in every process
    data: Array  # the values in UTF-8, from offset 1
    spans: Array  # of each value in `data`
    codes: Array
    conflict_count: int = 0  # the keys on whose value the records disagree

    @classmethod
    def from_spans(cls, data: Array, spans: Array, texts: Array, variants: Any) -> "TagColumn":
        """Give each key the smallest value among its row of `spans`, in `texts`, and `variants`.

        A span that starts at 0 is no value. `variants` is as for `_choose_smallest`.
        """
        texts, has_conflict = texts.copy(), np.zeros(len(texts), np.bool_)
        _choose_smallest(data, spans, variants, texts, has_conflict)
        is_chosen = np.zeros(len(spans), np.bool_)
        is_chosen[texts] = True
        chosen = np.flatnonzero(is_chosen & (spans[:, 0] > 0))
        hashes, codes = np.unique(_hash_values(data, spans[chosen]), return_inverse=True)
        text_codes = np.full(len(spans), len(hashes), np.int32)
        value_spans = np.empty((len(hashes), 2), np.int64)
        text_codes[chosen], value_spans[codes] = codes, spans[chosen]
        values = pack_values(data, value_spans)
        conflict_count = int(np.count_nonzero(has_conflict))
        return cls(hashes, values, value_spans, text_codes.take(texts), conflict_count)

    @cache_attribute
    def numbers(self) -> Array:
        """The number that each value spells, or NaN."""
        data, numbers = self.data.tobytes(), np.full(len(self.hashes), np.nan)
        for code, (start, end) in enumerate(self.spans.tolist()):
            with contextlib.suppress(ValueError):
                numbers[code] = float(data[start:end])
        return numbers

    @cache_attribute
    def sorted_keys(self) -> tuple[Array, Array]:
        """The keys in the order of their codes, and the start of each code's keys."""
        counts = np.bincount(self.codes + 1, minlength=len(self.hashes) + 3)
        codes = self.codes.astype(np.min_scalar_type(len(self.hashes)))  # for a radix sort
        return np.argsort(codes, kind="stable"), np.cumsum(counts)

    @cache_attribute
    def digest(self) -> bytes:
        return hash_array(self.codes)

    def find_code(self, value: str) -> int:
        """Return the code of `value`, or else one that no key has."""
        data = np.frombuffer(value.encode(), np.uint8).copy()
        codes = np.flatnonzero(self.hashes == _hash_values(data, np.array([[0, len(data)]])))
        return int(codes[0]) if len(codes) else len(self.hashes) + 1

    def list_keys(self, code: int) -> Array:
        """Return the keys that have `code`, in ascending order."""
        keys, starts = self.sorted_keys
        return keys[starts[code] : starts[code + 1]]

    def list_key_sets(self) -> list[Array]:
        """Return the keys of each value."""
        return list(map(self.list_keys, range(len(self.hashes))))

    def decode_values(self, is_used: Array, max_count: int) -> dict[str, int]:
        """Return the codes of the `max_count` smallest values for which `is_used`, in order."""
        codes = np.empty(max_count + 1, np.int64)
        codes = codes[: select_most_common(self.data, self.spans, is_used.astype(np.int64), codes)]
        data = self.data.data
        values = [str(data[start:end], "utf-8") for start, end in self.spans[codes].tolist()]
        return dict(zip(values, codes.tolist(), strict=True))

    @property
    def nbytes(self) -> int:
        return self.codes.nbytes + self.data.nbytes + self.spans.nbytes

    def select_keys(self, keys: Array) -> "TagColumn":
        """Return the column of `keys`."""
        return TagColumn(self.hashes, self.data, self.spans, self.codes.take(keys))

    def match_value(self, value: str, is_unscored: Array) -> Array:
        """An attempt that fails may report no tags, so an unscored test without it matches too."""
        is_untagged = self.codes == len(self.hashes)
        return np.asarray((self.codes == self.find_code(value)) | (is_unscored & is_untagged))

    def unite(self, other: "TagColumn") -> "TagColumn":
        """Return the smaller of each key's value in this column and in `other`."""
        own_hashes, other_hashes = np.append(self.hashes, -1), np.append(other.hashes, -1)
        keys = np.flatnonzero(own_hashes[self.codes] != other_hashes[other.codes])
        rows = np.column_stack([np.zeros_like(keys), keys, other.codes[keys] + len(own_hashes)])
        spans = np.vstack([self.spans, [0, 0], other.spans + len(self.data), [0, 0]])
        variants = rows, np.zeros(1, np.int32)
        return TagColumn.from_spans(np.r_[self.data, other.data], spans, self.codes, variants)


class TagTable:
    """Resolves conflicts by taking the smallest value, which no arrival order can change.

    A tag costs time only once it is asked for, and then one compiled pass over the distinct texts
    and the tests' variants. So a tag whose value differs between all workers slows no other.
    """

    def __init__(self, log: ScoreLog, row_positions: Array) -> None:
        has_first_tags = np.zeros(len(log.test_ids), np.bool_)
        segments = np.flatnonzero(log.subjects == TAGS)
        segments = segments[row_positions[log.rows[segments]] >= 0]
        mark_keys(log.segments, log.keys, segments, has_first_tags)
        self._log, self._row_positions = log, row_positions
        self._first_texts = np.full(len(has_first_tags), -1, np.int32)
        if len(log.first_tags):
            self._first_texts += log.first_tags.take(log.test_ids, mode="clip") * has_first_tags
        self._is_used = np.zeros(len(log.text_spans) + 1, np.bool_)
        self._is_used[self._first_texts] = True
        _mark_texts(log.other_tags, row_positions, self._is_used)
        self._columns: dict[str, TagColumn] = {}

    @property
    def nbytes(self) -> int:
        return 4 * self._first_texts.nbytes  # with a few columns

    @cache_attribute
    def names(self) -> set[str]:
        """The names of all tags."""
        texts = np.flatnonzero(self._is_used[:-1])
        hashes = np.empty(len(texts), np.uint64)
        _hash_names(self._log.text_bytes, self._log.text_spans, texts, TABLE_SEED, hashes)
        texts = texts[np.unique(hashes, return_index=True)[1]]
        return set().union(*(_decode_tags(self._log.get_text(text)) for text in texts.tolist()))

    def get_column(self, name: str) -> TagColumn:
        """Return the value of the tag `name` for each key."""
        if name not in self._columns:
            self._columns[name] = self._build_column(name)
        return self._columns[name]

    def _build_column(self, name: str) -> TagColumn:
        log = self._log
        spans = np.zeros((len(self._is_used), 2), np.int64)  # (0, 0) if a text lacks the tag
        encoded_name = np.frombuffer(name.encode(), np.uint8)
        _locate_values(log.text_bytes, log.text_spans, self._is_used, encoded_name, spans)
        variants = log.other_tags, self._row_positions
        return TagColumn.from_spans(log.text_bytes, spans, self._first_texts, variants)


def pack_values(data: Array, spans: Array) -> Array:
    """Return a copy of the `spans` of `data`, from offset 1, and update them."""
    values = np.zeros(1 + np.diff(spans).sum(), np.uint8)
    _move_values(data, spans, values)
    return values


def _hash_values(data: Array, spans: Array) -> Array:
    hashes = np.empty(len(spans), np.int64)
    _hash_spans(data, spans, hashes)
    return hashes


@compile_kernel
def _hash_spans(data: Any, spans: Any, hashes: Any) -> None:
    for index in range(len(spans)):
        state = SHARED_SEED[0]
        for byte in data[spans[index, 0] : spans[index, 1]]:
            state = multiply_fold(state ^ np.uint64(byte), SHARED_SEED[1])
        hashes[index] = state >> np.uint64(1)


@compile_kernel
def _move_values(data: Any, spans: Any, values: Any) -> None:
    offset = 1
    for index in range(len(spans)):
        size = spans[index, 1] - spans[index, 0]
        copy_bytes(data, spans[index, 0], values, offset, size)
        spans[index, 0], spans[index, 1] = offset, offset + size
        offset += size


@compile_kernel
def _mark_texts(other_tags: Any, row_positions: Any, is_used: Any) -> None:
    for index in range(len(other_tags)):
        is_used[other_tags[index, 2]] |= row_positions[other_tags[index, 0]] >= 0


@compile_kernel
def _hash_names(data: Any, text_spans: Any, texts: Any, seed: Any, hashes: Any) -> None:
    """Hash the tag names of each of `texts`."""
    for index in range(len(texts)):
        end = text_spans[texts[index], 1]
        count, offset = read_container(data, text_spans[texts[index], 0], end)
        state = seed[0]
        for _ in range(count):
            name_end = read_string(data, offset, end)[1]
            for position in range(offset, name_end):
                state = multiply_fold(state ^ np.uint64(data[position]), seed[1])
            offset = read_string(data, name_end, end)[1]
        hashes[index] = state


@compile_kernel
def _locate_values(data: Any, text_spans: Any, is_used: Any, name: Any, spans: Any) -> None:
    """Set `spans` to the value of the tag `name` in each used text that has it."""
    for text in range(len(text_spans)):
        if not is_used[text]:
            continue
        end = text_spans[text, 1]
        count, offset = read_container(data, text_spans[text, 0], end)
        for _ in range(count):
            name_start, name_end = read_string(data, offset, end)
            start, offset = read_string(data, name_end, end)
            if compare_texts(data[name_start:name_end], name) == 0:
                spans[text, 0], spans[text, 1] = start, offset


@compile_kernel
def _choose_smallest(data: Any, spans: Any, variants: Any, texts: Any, has_conflict: Any) -> None:
    """Replace each key's text by that of its variant with the smallest value."""
    other_tags, row_positions = variants
    for index in range(len(other_tags)):
        row, key, text = other_tags[index, 0], other_tags[index, 1], other_tags[index, 2]
        if spans[text, 0] == 0 or row_positions[row] < 0:
            continue
        chosen, order = spans[texts[key]], -1
        if chosen[0]:
            order = compare_texts(
                data[spans[text, 0] : spans[text, 1]], data[chosen[0] : chosen[1]]
            )
            has_conflict[key] |= order != 0
        if order < 0:
            texts[key] = text


@compile_kernel
def mark_keys(all_segments: Any, keys: Any, segments: Any, is_marked: Any) -> None:
    """Mark the keys of `segments`. Equal lists of common keys have the same start."""
    marked_start, unmarked_key = -1, 0
    for index in range(len(segments)):
        while unmarked_key < len(is_marked) and is_marked[unmarked_key]:
            unmarked_key += 1
        if unmarked_key == len(is_marked):
            return
        prefetch_segments(all_segments, keys, segments, index)
        segment = all_segments[segments[index]]
        start = segment[COMMON_COUNT] if segment[COMMON_START] == marked_start else 0
        for i in range(start, segment[KEY_COUNT]):
            is_marked[get_key(keys, segment, i)] = True
        marked_start = segment[COMMON_START]
