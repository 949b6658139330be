"""The digests of consecutive key ranges of a table, which show a hidden or outdated row. No I/O."""

import functools
import operator
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

END_KEY = "\U0010ffff"  # sorts after every key


class KeyRange(NamedTuple):
    last_key: str  # it has the keys after the previous range's, up to this one
    digest: int  # the XOR of its rows' digests
    row_count: int


class RangeDigests:
    """Ranges that cover all keys. Three lists take less memory than a list of `KeyRange`."""

    def __init__(self, ranges: Sequence[tuple[str, int, int]]) -> None:
        self.last_keys = [item[0] for item in ranges]
        self._digests = [item[1] for item in ranges]
        self._row_counts = [item[2] for item in ranges]

    def compute_digest(self) -> int:
        return functools.reduce(operator.xor, self._digests, 0)

    def find_index(self, key: str) -> int:
        return bisect_left(self.last_keys, key)

    def get_range(self, index: int) -> KeyRange:
        return KeyRange(self.last_keys[index], self._digests[index], self._row_counts[index])

    def get_previous_key(self, index: int) -> str:
        return self.last_keys[index - 1] if index else ""

    def replace_range(self, index: int, ranges: Sequence[KeyRange]) -> None:
        self.last_keys[index : index + 1] = [item.last_key for item in ranges]
        self._digests[index : index + 1] = [item.digest for item in ranges]
        self._row_counts[index : index + 1] = [item.row_count for item in ranges]
