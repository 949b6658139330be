"""The digests of consecutive key ranges of a table, which show a row that a scan has missed."""

import functools
import operator
from bisect import bisect_left

END_KEY = "\U0010ffff"  # sorts after every key


class RangeDigests:
    """Range i has the keys with `bounds[i]` < key <= `bounds[i + 1]`. Later keys are unknown."""

    def __init__(self) -> None:
        self.bounds = [""]
        self._digests: list[int] = []

    def toggle_row(self, key: str, digest: int) -> None:
        """Add a row to the digest of its range, or remove it."""
        if "" < key <= self.bounds[-1]:
            self._digests[bisect_left(self.bounds, key) - 1] ^= digest

    def find_cover(self, first_key: str, last_key: str) -> tuple[str, str, int]:
        """Return the bounds and the digest of the known ranges that overlap those keys."""
        start = max(bisect_left(self.bounds, first_key) - 1, 0)
        stop = min(bisect_left(self.bounds, last_key, start), len(self._digests))
        digest = functools.reduce(operator.xor, self._digests[start:stop], 0)
        return self.bounds[start], self.bounds[stop], digest

    def replace_ranges(self, after: str, digests: dict[str, int]) -> None:
        """Store the ranges that follow the bound `after`. `digests` is by upper bound."""
        start, stop = bisect_left(self.bounds, after), bisect_left(self.bounds, max(digests))
        self.bounds[start + 1 : stop + 1] = digests
        self._digests[start:stop] = digests.values()
