"""Sets of batch IDs, kept as ranges.

A batch ID is an origin (16 bytes that name one writer of one stream) and a sequence number.
A set maps each origin to ascending bounds [start, end, start, end, ...] of half-open ranges that
neither overlap nor touch. No origin maps to an empty list, so equal sets compare equal.

A large submission is a transaction: consecutive batches that count only together. Its origin starts
with a prefix and their number, of which the first sequence number is a multiple.

A staged batch holds records that a commit will copy into a transaction. It never counts itself.

The origin of a restore's batches ends with RESTORED_SUFFIX, because their order is not that in
which the workers reported.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from typing import TypeAlias

BatchSet: TypeAlias = dict[bytes, list[int]]

ORIGIN_SIZE = 16
MAX_TRANSACTION_BATCHES = 2**16 - 1
# The last byte of each prefix is a format version. Origins without a prefix are random.
_COMMON_PREFIX = b"\x89FLTX"
_SHORT_TRANSACTION_PREFIX = _COMMON_PREFIX + b"\x00\x01"  # before a count of one byte
_LONG_TRANSACTION_PREFIX = _COMMON_PREFIX + b"\x02"  # before a count of two bytes
STAGING_PREFIX = _COMMON_PREFIX + b"\x00\x00\x03"
_COUNT_END = 8
RESTORED_SUFFIX = b"\x89FLRS\x01"


def build_transaction_origin(writer_origin: bytes, batch_count: int) -> bytes:
    """Return the origin of all of a writer's transactions that have `batch_count` batches."""
    prefix = _SHORT_TRANSACTION_PREFIX if batch_count < 2**8 else _LONG_TRANSACTION_PREFIX
    return (prefix + batch_count.to_bytes(_COUNT_END - len(prefix)) + writer_origin)[:ORIGIN_SIZE]


def build_staging_origin(writer_origin: bytes) -> bytes:
    """Return the origin of a writer's staged batches."""
    return (STAGING_PREFIX + writer_origin)[:ORIGIN_SIZE]


def omit_unfinished_transactions(batches: BatchSet) -> BatchSet:
    """Return `batches` without staged ones, and the transactions of which it lacks a batch."""
    finished: BatchSet = {}
    for origin, bounds in batches.items():
        if origin.startswith(STAGING_PREFIX):
            continue
        if not origin.startswith(_COMMON_PREFIX) or (batch_count := _read_batch_count(origin)) == 1:
            finished[origin] = bounds
            continue
        for _, start, end in iterate_ranges({origin: bounds}):
            if (first := start + -start % batch_count) < (last := end - end % batch_count):
                finished.setdefault(origin, []).extend((first, last))
    return finished


def _read_batch_count(origin: bytes) -> int:
    """Return how many consecutive batches of `origin` count only together."""
    for prefix in _SHORT_TRANSACTION_PREFIX, _LONG_TRANSACTION_PREFIX:
        if origin.startswith(prefix):
            return int.from_bytes(origin[len(prefix) : _COUNT_END])
    return 1


def add_batch(batches: BatchSet, origin: bytes, sequence: int) -> None:
    """Add one batch ID to `batches` in place."""
    bounds = batches.setdefault(origin, [])
    if bounds and bounds[-1] == sequence:
        bounds[-1] += 1
        return
    index = bisect_right(bounds, sequence)
    if index % 2:
        return
    joins_left = index > 0 and bounds[index - 1] == sequence
    joins_right = index < len(bounds) and bounds[index] == sequence + 1
    inserted = [sequence] * (not joins_left) + [sequence + 1] * (not joins_right)
    bounds[index - joins_left : index + joins_right] = inserted


def has_batch(batches: BatchSet, origin: bytes, sequence: int) -> bool:
    return bisect_right(batches.get(origin, ()), sequence) % 2 == 1


def copy_batches(batches: BatchSet) -> BatchSet:
    return {origin: bounds.copy() for origin, bounds in batches.items()}


def unite_batches(batch_sets: Iterable[BatchSet]) -> BatchSet:
    union: BatchSet = {}
    for batches in batch_sets:
        union = _combine_sets(union, batches, lambda in_left, in_right: in_left or in_right)
    return union


def subtract_batches(left: BatchSet, right: BatchSet) -> BatchSet:
    return _combine_sets(left, right, lambda in_left, in_right: in_left and not in_right)


def intersect_batches(left: BatchSet, right: BatchSet) -> BatchSet:
    return _combine_sets(left, right, lambda in_left, in_right: in_left and in_right)


def iterate_ranges(batches: BatchSet) -> Iterator[tuple[bytes, int, int]]:
    """Yield (origin, start, end) in ascending order."""
    for origin in sorted(batches):
        bounds = batches[origin]
        for start, end in zip(bounds[::2], bounds[1::2], strict=True):
            yield origin, start, end


def iterate_batches(batches: BatchSet) -> Iterator[tuple[bytes, int]]:
    """Yield (origin, sequence) in ascending order."""
    for origin, start, end in iterate_ranges(batches):
        for sequence in range(start, end):
            yield origin, sequence


def _combine_sets(
    left: BatchSet, right: BatchSet, is_member: Callable[[int, int], object]
) -> BatchSet:
    combined: BatchSet = {}
    for origin in sorted(left.keys() | right.keys()):
        left_bounds, right_bounds = left.get(origin, []), right.get(origin, [])
        if left_bounds == right_bounds or not (left_bounds and right_bounds):
            if is_member(len(left_bounds), len(right_bounds)):
                combined[origin] = list(left_bounds or right_bounds)
            continue
        bounds: list[int] = []
        for bound in sorted({*left_bounds, *right_bounds}):
            in_left = bisect_right(left_bounds, bound) % 2
            in_right = bisect_right(right_bounds, bound) % 2
            if bool(is_member(in_left, in_right)) != len(bounds) % 2:
                bounds.append(bound)
        if bounds:
            combined[origin] = bounds
    return combined
