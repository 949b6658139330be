"""Which records hold which evidence IDs, for one hash partition, by partition refinement.

IDs that exactly the same records hold, under the same kinds, form one class; a query costs time
for each class and not for each ID. Class 0 is the IDs that no record holds yet.

A segment is the IDs that one record holds under one kind mask. Where a segment holds all of a
class, the index appends that class to `held_classes`. Where it holds a part, that part becomes a
new class whose parent is the rest. Earlier segments are not updated: a segment that held a class
also holds every class that splits from it later. The index is therefore an append-only log, which
replay.py replays to answer queries.
"""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.chunk_keys import NO_KEY, ChunkKeys
from forkline.pooling.index.kinds import get_counted_kinds
from forkline.pooling.index.record_chunk import (
    PRESENT_MASKS,
    REFERENCES_END,
    REFERENCES_START,
    RecordChunk,
)
from forkline.pooling.numerics.arrays import GrowingArray
from forkline.records.record_layout import ALL_KINDS_MASK

# Columns of `segments`. KINDS is the segment's mask, RECORD_KINDS the union over its record. The
# segment's held and new classes end at HELD_END and CLASS_END, and start where the previous
# segment's end. Held classes of one ID, which can never split, come first and end at SINGLES_END.
# Segment 0 is a sentinel.
ROW, KINDS, RECORD_KINDS, ID_COUNT, SINGLES_END, HELD_END, CLASS_END = range(7)
# Columns of `classes`. _SCRATCH is 0 between segments.
SIZE, _SCRATCH = range(2)
# Columns of `memos`, which has a row for each mask: the latest segment whose known keys were whole
# classes, where they are in `known_keys`, and the number of splits before it.
_MEMO_SEGMENT, _MEMO_START, _MEMO_COUNT, _MEMO_SPLIT_COUNT = range(4)


class EvidenceIndex:
    """The holders of the keys of one partition. IDs whose kinds are all fixed do not count."""

    def __init__(self, fixed_mask: int) -> None:
        self._fixed_mask = fixed_mask
        self.key_classes = GrowingArray(np.uint32)
        self.classes = GrowingArray(np.uint32, 2)
        self.class_parents = GrowingArray(np.uint32, is_append_only=True)
        self.held_classes = GrowingArray(np.uint32, is_append_only=True)
        self.segments = GrowingArray(np.uint32, CLASS_END + 1, is_append_only=True)
        self.classes.pad_to(1)
        self.class_parents.pad_to(1)
        self.segments.pad_to(1)[0, CLASS_END] = 1

    @property
    def size_bytes(self) -> int:
        arrays = self.key_classes, self.classes, self.class_parents, self.held_classes
        return sum(part.size_bytes for part in (self.segments, *arrays))

    def add_records(self, chunk: RecordChunk, keys: ChunkKeys, first_row: int) -> None:
        """Index the records of `chunk` as the rows from `first_row`."""
        reference_count = len(chunk.references)
        segment_count = int(np.bitwise_count(chunk.records[:, PRESENT_MASKS]).sum())
        log = (
            self.key_classes.pad_to(keys.key_count),
            self.classes.reserve(reference_count),
            self.class_parents.reserve(reference_count),
            self.held_classes.reserve(reference_count + 1),
            self.segments.reserve(segment_count),
        )
        source = chunk.records, chunk.masks, keys.reference_indexes, keys.first_new_keys
        scratch = np.empty((4, reference_count + 1), np.uint32)
        memos = np.full((ALL_KINDS_MASK + 1, _MEMO_SPLIT_COUNT + 1), -1)
        self.segments.length = _append_segments(
            source, first_row, self._fixed_mask, log, self.segments.length, scratch, memos
        )
        self.held_classes.length, class_count = self.segments.values[-1, HELD_END:].tolist()
        self.classes.length = self.class_parents.length = class_count


@compile_kernel
def _append_segments(
    source: Any, first_row: int, fixed_mask: int, log: Any, count: int, scratch: Any, memos: Any
) -> int:
    """Append to the `count` segments of `log`, and return their new number."""
    records, all_masks, all_keys, first_new_keys = source
    key_classes, classes, class_parents, _, segments = log
    known_keys, new_keys, known_start, split_count = scratch[0], scratch[1], 0, 0
    for row in range(len(records)):
        start, end = records[row, REFERENCES_START], records[row, REFERENCES_END]
        masks, keys, first_new_key = all_masks[start:end], all_keys[start:end], first_new_keys[row]
        present_masks = records[row, PRESENT_MASKS]
        counted_kinds, first_segment = get_counted_kinds(present_masks, fixed_mask), count
        record_kinds = 0
        for mask in range(1, ALL_KINDS_MASK + 1):
            if not (present_masks >> mask & 1 and mask & counted_kinds):
                continue
            record_kinds |= mask
            known_end, new_count = known_start, 0
            for i in range(len(keys)):  # branch-free: masks and partitions are unpredictable
                key = keys[i] if masks[i] == mask else NO_KEY
                known_keys[np.uint64(known_end)] = new_keys[np.uint64(new_count)] = key
                known_end += key < first_new_key
                new_count += (key >= first_new_key) & (key != NO_KEY)
            known_count, segment, memo = known_end - known_start, segments[count], memos[mask]
            if known_count + new_count == 0:
                continue
            segment[ROW], segment[KINDS] = first_row + row, mask
            segment[ID_COUNT] = known_count + new_count
            if memo[_MEMO_SPLIT_COUNT] == split_count and _are_lists_equal(
                known_keys[known_start:known_end],
                known_keys[memo[_MEMO_START] : memo[_MEMO_START] + memo[_MEMO_COUNT]],
            ):
                _repeat_segment(log, memo[_MEMO_SEGMENT], count)
            else:
                _refine_classes(log, known_keys[known_start:known_end], count, scratch)
                memo[_MEMO_SEGMENT], memo[_MEMO_SPLIT_COUNT] = count, split_count
                memo[_MEMO_START], memo[_MEMO_COUNT] = known_start, known_count
                split_count += segment[CLASS_END] > segments[count - 1, CLASS_END]
                known_start = known_end
            if new_count:
                new_class = segment[CLASS_END]
                classes[new_class, SIZE], classes[new_class, _SCRATCH] = new_count, 0
                class_parents[new_class], segment[CLASS_END] = 0, new_class + 1
                for key in new_keys[:new_count]:
                    key_classes[key] = new_class
            count += 1
        for index in range(first_segment, count):
            segments[index, RECORD_KINDS] = record_kinds
    return count


@compile_inline_helper
def _are_lists_equal(left: Any, right: Any) -> bool:
    if len(left) != len(right):
        return False
    difference = np.uint32(0)
    for i in range(len(left)):
        difference = np.uint32(difference | (left[i] ^ right[i]))
    return bool(difference == 0)


@compile_inline_helper
def _repeat_segment(log: Any, source: int, segment: int) -> None:
    """Let `segment` hold the same whole classes as `source`."""
    held_classes, segments = log[3], log[4]
    start, source_start = segments[segment - 1, HELD_END], segments[source - 1, HELD_END]
    count = segments[source, HELD_END] - source_start
    for i in range(count):
        held_classes[start + i] = held_classes[source_start + i]
    segments[segment, SINGLES_END] = start + segments[source, SINGLES_END] - source_start
    segments[segment, HELD_END] = start + count
    segments[segment, CLASS_END] = segments[segment - 1, CLASS_END]


@compile_inline_helper
def _refine_classes(log: Any, keys: Any, segment: int, scratch: Any) -> None:
    """Let `segment` hold `keys`, and split the classes of which they are a part."""
    key_classes, classes, class_parents, held_classes, segments = log
    held_count = np.int64(segments[segment - 1, HELD_END])
    class_count = first_new_class = np.int64(segments[segment - 1, CLASS_END])
    old_classes, touched_classes, touched_count = scratch[2], scratch[3], 0
    for i in range(len(keys)):
        old_classes[i] = key_classes[keys[i]]
        prefetch(classes, 2 * np.int64(old_classes[i]))
    for old_class in old_classes[: len(keys)]:  # _SCRATCH counts the segment's IDs in each class
        is_single = classes[old_class, SIZE] == 1
        held_classes[np.uint64(held_count)] = touched_classes[np.uint64(touched_count)] = old_class
        held_count += is_single
        touched_count += (classes[old_class, _SCRATCH] == 0) & (not is_single)
        classes[old_class, _SCRATCH] += not is_single
    segments[segment, SINGLES_END] = held_count
    for old_class in touched_classes[:touched_count]:  # _SCRATCH becomes the new class, or 0
        id_count = classes[old_class, _SCRATCH]
        if id_count == classes[old_class, SIZE]:
            held_classes[held_count] = old_class
            held_count += 1
            classes[old_class, _SCRATCH] = 0
        else:
            classes[class_count, SIZE], classes[class_count, _SCRATCH] = id_count, 0
            class_parents[class_count] = old_class
            classes[old_class, SIZE] -= id_count * (old_class != 0)
            classes[old_class, _SCRATCH] = class_count
            class_count += 1
    if class_count > first_new_class:
        for i in range(len(keys)):
            new_class = classes[old_classes[i], _SCRATCH]
            key_classes[keys[i]] = new_class if new_class else old_classes[i]
        for child in range(first_new_class, class_count):
            classes[class_parents[child], _SCRATCH] = 0
    segments[segment, HELD_END], segments[segment, CLASS_END] = held_count, class_count
