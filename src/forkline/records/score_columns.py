"""The scores section of a stored record: one column for each metric. See `record_layout`."""

import math
import struct
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, filterfalse, repeat
from typing import Any, NamedTuple

from forkline.records import record_limits, validation
from forkline.records.record_layout import COLUMN_HEADER, FLOAT_BITS, PASS_FAIL_BITS, TEST_CASE_MASK

_TEST_CASE_FLAGS = bytes(bool(mask & TEST_CASE_MASK) for mask in range(256))
_TO_DIGITS, _FROM_DIGITS = bytes.maketrans(b"\0\1", b"01"), bytes.maketrans(b"01", b"\0\1")


class ScoreColumn(NamedTuple):
    """One metric of one record. Key i has `counts[i]` consecutive elements of `values`.

    A null score is NaN.
    """

    metric: str
    counts: Sequence[int]
    values: Sequence[Any]

    @property
    def has_null(self) -> bool:
        return math.isnan(sum(self.values))

    def restore_nulls(self) -> "ScoreColumn":
        """Return the column with None for each null score."""
        if not self.has_null:
            return self
        return self._replace(values=[None if math.isnan(value) else value for value in self.values])

    def drop_nulls(self) -> "ScoreColumn":
        """Return the column without its null scores. It can be empty."""
        if not self.has_null:
            return self
        counts = [0] * len(self.counts)
        for index, repeats in self.iterate_repeats():
            counts[index] = len(repeats) - sum(map(math.isnan, repeats))
        return ScoreColumn(self.metric, counts, list(filterfalse(math.isnan, self.values)))

    def iterate_repeats(self) -> Iterator[tuple[int, Sequence[float]]]:
        """Yield the index and the scores of each key that has any."""
        start = 0
        for index, count in enumerate(self.counts):
            if count:
                yield index, self.values[start : start + count]
                start += count

    def compute_means(self) -> Sequence[float]:
        """Return the mean of the repeats of each key that has any."""
        if max(self.counts) == 1:
            return self.values
        return [math.fsum(repeats) / len(repeats) for _, repeats in self.iterate_repeats()]


def build_columns(
    scores_by_metric: Mapping[str, Mapping[bytes, Sequence[float]]], keys: list[bytes]
) -> list[ScoreColumn]:
    """Return the columns of a record with the sorted `keys`."""
    columns = []
    for metric, scores in sorted(scores_by_metric.items()):
        repeats = list(map(scores.get, keys, repeat(())))
        values = list(chain.from_iterable(repeats))
        columns.append(ScoreColumn(metric, list(map(len, repeats)), values))
    return columns


def encode_columns(columns: list[ScoreColumn], masks: bytes) -> bytes:
    """Return the scores section."""
    test_count = masks.translate(_TEST_CASE_FLAGS).count(1)
    parts: list[bytes] = []
    for metric, counts, values in columns:
        name, repeat_count, encoded_counts = metric.encode(), max(counts), b""
        if repeat_count * test_count != len(values):
            repeat_count, encoded_counts = 0, struct.pack(f"<{len(counts)}H", *counts)
        if {0, 1}.issuperset(values):
            bits = int(bytes(map(bool, reversed(values))).translate(_TO_DIGITS), 2)
            value_bits, encoded = PASS_FAIL_BITS, bits.to_bytes((len(values) + 7) // 8, "little")
        else:
            value_bits, encoded = FLOAT_BITS, struct.pack(f"<{len(values)}d", *values)
        header = COLUMN_HEADER.pack(len(values), repeat_count, len(name), value_bits)
        parts += header, name, encoded_counts, encoded
    return b"".join(parts)


def decode_columns(section: bytes, masks: bytes) -> list[ScoreColumn]:
    """Return the columns of a scores section. Pass/fail values are the integers 0 and 1.

    Raises:
        ValueError, struct.error: The section is malformed.
    """
    columns: list[ScoreColumn] = []
    offset = total_count = 0
    while offset < len(section):
        value_count, repeat_count, name_size, bits = COLUMN_HEADER.unpack_from(section, offset)
        total_count += value_count
        validation.check_limit("scores", total_count, record_limits.MAX_SCORES_PER_RECORD, "scores")
        validation.check_limit(
            "scores", len(columns) + 1, record_limits.MAX_METRICS_PER_RECORD, "metrics"
        )
        offset += COLUMN_HEADER.size + name_size
        metric = section[offset - name_size : offset].decode()
        counts: Sequence[int] = masks.translate(_TEST_CASE_FLAGS)
        if repeat_count == 0:
            counts = struct.unpack_from(f"<{len(masks)}H", section, offset)
            offset += 2 * len(masks)
        elif repeat_count > 1:
            counts = [flag * repeat_count for flag in counts]
        if not 0 < value_count == sum(counts):
            raise ValueError(f"metric {metric!r} has {value_count} values for {sum(counts)} scores")
        values: Sequence[float]
        if bits == PASS_FAIL_BITS:
            size = (value_count + 7) // 8
            digits = f"{int.from_bytes(section[offset : offset + size], 'little'):0{value_count}b}"
            values = digits.encode().translate(_FROM_DIGITS)[::-1]
        else:
            size = 8 * value_count
            values = struct.unpack_from(f"<{value_count}d", section, offset)
        offset += size
        columns.append(ScoreColumn(metric, counts, values))
    return columns
