"""The tags of one partition's tests, as a chosen set of records gives them."""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import msgspec
import numpy as np
import xxhash

from forkline.pooling.arrays import Array
from forkline.pooling.per_test.score_index import FIRST_TAGS, ScoreLog

_decode_tags = msgspec.msgpack.Decoder(dict[str, str]).decode


@dataclass(frozen=True)
class TagColumn:
    """One tag. `codes` has each key's index in the sorted `values`, or else `len(values)`."""

    values: list[str]
    codes: Array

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
            np.array([*map(codes.get, column.values), len(values)], np.int32)[column.codes]
            for column in (self, other)
        )
        return TagColumn(
            values, np.minimum(own_codes, np.append(other_codes, len(values))[other_keys])
        )


class TagTable:
    """Resolves conflicts by taking the smallest value, which no arrival order can change."""

    def __init__(self, log: ScoreLog, has_first_tags: Array, other_tags: Array) -> None:
        first_texts = log.key_facts[:, FIRST_TAGS] * has_first_tags
        self._other_keys, other_texts = other_tags[:, 1], other_tags[:, 2] + 1
        is_used = np.zeros(len(log.text_spans) + 1, np.bool_)
        is_used[0] = is_used[first_texts] = is_used[other_texts] = True
        numbers = np.cumsum(is_used, dtype=np.int32) - 1
        self._first_maps, self._other_maps = numbers[first_texts], numbers[other_texts]
        texts = np.flatnonzero(is_used[1:]).tolist()
        self._maps = [{}, *(_decode_tags(log.get_text(text)) for text in texts)]
        self._columns: dict[str, TagColumn] = {}

    def list_names(self) -> set[str]:
        """Return the names of all tags."""
        return set().union(*self._maps)

    def get_column(self, name: str) -> TagColumn:
        """Return the value of the tag `name` for each key."""
        if name not in self._columns:
            values = sorted({tags[name] for tags in self._maps if name in tags})
            numbers: dict[str | None, int] = {value: code for code, value in enumerate(values)}
            map_codes = np.array(
                [numbers.get(tags.get(name), len(values)) for tags in self._maps], np.int32
            )
            codes = map_codes[self._first_maps]
            np.minimum.at(codes, self._other_keys, map_codes[self._other_maps])
            self._columns[name] = TagColumn(values, codes)
        return self._columns[name]

    def count_conflicts(self) -> int:
        """Return the number of (test, tag name) pairs that have several values."""
        keys = np.tile(self._other_keys, 2)
        maps = np.concatenate([self._other_maps, self._first_maps[self._other_keys]])
        keys, maps = np.divmod(np.unique(keys * len(self._maps) + maps), len(self._maps))
        # Number the tags in sorted order, so that those of one name are consecutive.
        items = sorted({item for tags in self._maps for item in tags.items()})
        if not items:
            return 0
        codes = {item: code for code, item in enumerate(items)}
        item_codes = np.array([codes[item] for tags in self._maps for item in tags.items()])
        name_codes = np.cumsum([False, *(a[0] != b[0] for a, b in pairwise(items))])
        all_sizes = np.array([len(tags) for tags in self._maps])
        sizes = all_sizes[maps]
        offsets = np.repeat(np.cumsum(all_sizes)[maps] - np.cumsum(sizes), sizes)
        pairs = np.repeat(keys, sizes) * len(items) + item_codes[offsets + np.arange(len(offsets))]
        keys, pair_items = np.divmod(np.unique(pairs), len(items))
        _, value_counts = np.unique(keys * len(items) + name_codes[pair_items], return_counts=True)
        return int(np.count_nonzero(value_counts > 1))
