"""Enforcement of a run's `score_range` and `require_scores` on stored records."""

import math
import struct
from collections.abc import Iterable, Mapping

from forkline.compiled.intrinsics import Bytes, compile_kernel, load_float, load_uint32, view_bytes
from forkline.compiled.kernel_helpers import compile_helper
from forkline.errors import InvalidRecordError
from forkline.records import canonical, validation
from forkline.records.encoding import Buffer, split_records
from forkline.records.kernels.score_access import locate_tail, read_column
from forkline.records.record_layout import (
    DEFAULT_METRIC,
    ESTIMATE_OFFSET,
    EVIDENCE_COUNT_OFFSET,
    STORED_SIZE_OFFSET,
)
from forkline.records.score_columns import decode_columns
from forkline.records.score_validation import (
    build_range_error,
    check_column_in_range,
    get_metric_range,
)

# An encoded policy is a sequence of rules, each followed by its metric's name. The first rule
# bounds the estimate of a record without scores, and the second every metric without a rule.
_RULE = struct.Struct("<ddI")  # lowest, highest, size of the name
_RULE_SIZE = _RULE.size
_UNBOUNDED, _EMPTY = (-math.inf, math.inf), (math.inf, -math.inf)


def get_estimate_range(score_range: object, metric: str | None) -> tuple[float, float] | None:
    """Return the declared range of the estimate of a record without scores."""
    if metric is None and isinstance(score_range, Mapping) and len(score_range) == 1:
        [metric] = score_range
    return get_metric_range(score_range, metric or DEFAULT_METRIC)


class ScorePolicy:
    """What a run demands of each record. Build it once for a run.

    Args:
        score_range: `(lowest, highest)`, a mapping of those by metric, or None.
        require_scores: Refuse a record without scores.
        metric: The metric of the run's estimate. Its range bounds the estimate of a record
            without scores, because a mean lies within the range of its scores.
    """

    def __init__(
        self, score_range: object = None, require_scores: bool = False, metric: str | None = None
    ) -> None:
        self._score_range, self._require_scores = score_range, require_scores
        self._is_permissive = not score_range and not require_scores
        by_metric = score_range if isinstance(score_range, Mapping) else {}
        self._estimate_bounds = get_estimate_range(score_range, metric)
        rules = [
            (b"", _EMPTY if require_scores else self._estimate_bounds),
            (b"", None if by_metric else self._estimate_bounds),
            *((name.encode(), get_metric_range(score_range, name)) for name in by_metric),
        ]
        self.encoded = view_bytes(
            b"".join(_RULE.pack(*bounds or _UNBOUNDED, len(name)) + name for name, bounds in rules)
        )

    def check_records(self, buffers: Iterable[Buffer], first_index: int = 0) -> None:
        """Check stored records or record buffers. `first_index` is the index of the first record.

        Raises:
            InvalidRecordError: The message names the record, the test case and the value.
        """
        if self._is_permissive:
            return
        buffer = b"".join(buffers)
        if satisfies_policy(view_bytes(buffer), self.encoded):
            return
        for index, stored in enumerate(split_records(buffer), first_index):
            sections = canonical.split_sections(stored)
            try:
                self._check_sections(sections)
            except InvalidRecordError as error:
                worker_id = validation.format_value(canonical.decode_path(sections)[-1])
                location = f"record index {index} (worker_id {worker_id})"
                raise validation.prefix_error(error, location, index=index) from None

    def _check_sections(self, sections: canonical.Sections) -> None:
        if sections.scores:
            ids = canonical.decode_ids(sections)
            for column in decode_columns(sections.scores, sections.masks):
                check_column_in_range(column, self._score_range, ids)
        elif self._require_scores:
            message = "scores is required, because the run has require_scores"
            raise InvalidRecordError(message, field="scores")
        elif (bounds := self._estimate_bounds) and not bounds[0] <= sections.estimate <= bounds[1]:
            raise build_range_error("estimate", bounds, sections.estimate)


@compile_helper
def _find_rule(policy: Bytes, name: Bytes) -> int:
    offset = 2 * _RULE_SIZE
    while offset < len(policy):
        name_size = load_uint32(policy, offset + 16)
        difference = name_size ^ len(name)
        for index in range(min(name_size, len(name))):
            difference |= policy[offset + _RULE_SIZE + index] ^ name[index]
        if difference == 0:
            return offset
        offset += _RULE_SIZE + name_size
    return _RULE_SIZE


@compile_helper
def _is_column_within(data: Bytes, offset: int, key_count: int, policy: Bytes) -> bool:
    name_offset, name_size, is_pass_fail, value_count, end = read_column(data, offset, key_count)
    rule = _find_rule(policy, data[name_offset : name_offset + name_size])
    lowest, highest = load_float(policy, rule), load_float(policy, rule + 8)
    is_within = True
    if not is_pass_fail:
        for position in range(end - 8 * value_count, end, 8):
            value = load_float(data, position)
            is_within &= not ((value < lowest) | (value > highest))  # true for a null
    elif lowest > 0 or highest < 1:
        bits = data[end - (value_count + 7) // 8 :]
        for index in range(value_count):
            is_within &= lowest <= (bits[index >> 3] >> (index & 7)) & 1 <= highest
    return is_within


@compile_kernel
def satisfies_policy(buffer: Bytes, policy: Bytes) -> bool:
    """Return whether every record of a valid record buffer satisfies `ScorePolicy.encoded`."""
    record_offset = 0
    while record_offset < len(buffer):
        _, _, offset, end = locate_tail(buffer, record_offset)
        estimate = load_float(buffer, record_offset + ESTIMATE_OFFSET)
        if offset == end and not load_float(policy, 0) <= estimate <= load_float(policy, 8):
            return False
        key_count = load_uint32(buffer, record_offset + EVIDENCE_COUNT_OFFSET)
        while offset < end:
            if not _is_column_within(buffer, offset, key_count, policy):
                return False
            offset = read_column(buffer, offset, key_count)[4]
        record_offset += load_uint32(buffer, record_offset + STORED_SIZE_OFFSET)
    return True
