"""The tags of one partition's tests, as a chosen set of records gives them."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
import xxhash

from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.key_table import TABLE_SEED
from forkline.pooling.index.score_index import ScoreLog, compare_texts
from forkline.records.kernels.message_pack import read_container, read_string

_decode_tags = msgspec.msgpack.Decoder(dict[str, str]).decode


@dataclass(frozen=True)
class TagColumn:
    """One tag. `codes` has each key's index in the sorted `values`, or else `len(values)`."""

    values: list[str]
    codes: Array
    conflict_count: int = 0  # the keys on whose value the records disagree

    def find_keys(self, value: str) -> Array:
        """Return whether each key has `value`."""
        code = self.values.index(value) if value in self.values else -1
        is_equal: Array = self.codes == code
        return is_equal

    @cached_property
    def hashes(self) -> Array:
        """A hash of each value, the same in every process."""
        digests = (xxhash.xxh3_64_intdigest(value.encode()) >> 1 for value in self.values)
        return np.fromiter(digests, np.int64, len(self.values))

    def unite(self, other: "TagColumn", other_keys: Array) -> "TagColumn":
        """Return the smaller of each key's value and that of its key in `other`, if it has one."""
        values = sorted({*self.values, *other.values})
        codes = {value: code for code, value in enumerate(values)}
        own_codes, other_codes = (
            np.array([*map(codes.get, column.values), len(values)], np.int32).take(column.codes)
            for column in (self, other)
        )
        other_codes = np.append(other_codes, np.int32(len(values))).take(other_keys)
        return TagColumn(values, np.minimum(own_codes, other_codes))


class TagTable:
    """Resolves conflicts by taking the smallest value, which no arrival order can change.

    A tag costs time only once it is asked for, and then one compiled pass over the distinct texts
    and the tests' variants. So a tag whose value differs between all workers slows no other.
    """

    def __init__(self, log: ScoreLog, has_first_tags: Array, row_positions: Array) -> None:
        self._log, self._row_positions = log, row_positions
        self._first_texts = np.full(len(has_first_tags), -1, np.int32)
        tagged_count = len(log.first_tags)
        self._first_texts[:tagged_count] += log.first_tags * has_first_tags[:tagged_count]
        self._is_used = np.zeros(len(log.text_spans) + 1, np.bool_)
        self._is_used[self._first_texts] = True
        _mark_texts(log.other_tags, row_positions, self._is_used)
        self._columns: dict[str, TagColumn] = {}

    def list_names(self) -> set[str]:
        """Return the names of all tags."""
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
        texts, has_conflict = self._first_texts.copy(), np.zeros(len(self._first_texts), np.bool_)
        variants = log.other_tags, self._row_positions
        _choose_smallest(log.text_bytes, spans, variants, texts, has_conflict)
        is_chosen = np.zeros(len(spans), np.bool_)
        is_chosen[texts] = True
        chosen_texts = np.flatnonzero(is_chosen & (spans[:, 0] > 0))
        chosen_values = [
            log.text_bytes[start:end].tobytes().decode()
            for start, end in spans[chosen_texts].tolist()
        ]
        values = sorted(set(chosen_values))
        codes = {value: code for code, value in enumerate(values)}
        text_codes = np.full(len(spans), len(values), np.int32)
        text_codes[chosen_texts] = [codes[value] for value in chosen_values]
        return TagColumn(values, text_codes.take(texts), int(np.count_nonzero(has_conflict)))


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
