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

from forkline.pooling.arrays import Array, GrowingArray
from forkline.pooling.intrinsics import compile_kernel
from forkline.pooling.key_table import KEY_WORDS, KeyTable, load_key
from forkline.pooling.kinds import compute_key_partition, get_counted_kinds
from forkline.pooling.record_chunk import (
    EVIDENCE_COUNT,
    KEYS_WORD,
    MASKS_OFFSET,
    WORD_OFFSET,
    RecordChunk,
)
from forkline.records.intrinsics import prefetch
from forkline.records.layout import ALL_KINDS_MASK

# Columns of `segments`. KINDS is the segment's mask, RECORD_KINDS the union over its record. The
# segment's held and new classes end at HELD_END and CLASS_END, and start where the previous
# segment's end. Held classes of one ID, which can never split, come first and end at SINGLES_END.
# Segment 0 is a sentinel.
ROW, KINDS, RECORD_KINDS, ID_COUNT, SINGLES_END, HELD_END, CLASS_END = range(7)
# Columns of `classes`. _SCRATCH is 0 between segments.
SIZE, _SCRATCH = range(2)
_PREFETCH_DISTANCE = 24


class EvidenceIndex:
    """The evidence IDs whose hash falls in `partition` of `partition_count`."""

    def __init__(self, fixed_mask: int, partition: int, partition_count: int) -> None:
        self.selection = (fixed_mask, partition, partition_count)
        self.keys = KeyTable()
        self.key_classes = GrowingArray(np.uint32)
        self.classes = GrowingArray(np.uint32, 2)
        self.class_parents = GrowingArray(np.uint32)
        self.held_classes = GrowingArray(np.uint32)
        self.segments = GrowingArray(np.uint32, CLASS_END + 1)
        self.classes.extend(np.zeros((1, 2)))
        self.class_parents.extend(np.zeros(1))
        self.segments.extend(np.array([[0] * CLASS_END + [1]]))

    @property
    def size_bytes(self) -> int:
        arrays = self.key_classes, self.classes, self.class_parents, self.held_classes
        return sum(part.size_bytes for part in (self.keys, self.segments, *arrays))

    def add_records(
        self, chunk: RecordChunk, first_row: int, key_indexes: Array | None = None
    ) -> None:
        """Index the records of `chunk` as the rows from `first_row`.

        `key_indexes` has an element for every key of `chunk`, if they are interned already.
        """
        id_counts = chunk.records[:, EVIDENCE_COUNT]
        key_offsets = np.empty(id_counts.sum() + 1, np.uint32)
        max_segment_count = np.minimum(id_counts, ALL_KINDS_MASK).sum()
        segments = np.empty((max_segment_count, CLASS_END + 1), np.uint32)
        scratch = np.empty(id_counts.max(), np.uint8)
        key_count, segment_count = _select_keys(
            chunk.words,
            chunk.octets,
            chunk.records,
            self.selection,
            key_indexes is not None,
            scratch,
            key_offsets,
            segments,
        )
        segments = segments[:segment_count]
        segments[:, ROW] += first_row
        if key_indexes is None:
            key_indexes = self.intern_keys(chunk.words, key_offsets[:key_count])
        else:
            key_indexes = key_indexes.view(np.uint32).take(key_offsets[:key_count])
        self._refine_classes(key_indexes, segments)
        self.segments.extend(segments)

    def intern_keys(self, words: Array, key_offsets: Array) -> Array:
        """Return the index of each key, as `KeyTable.intern` does. A new key is in class 0."""
        key_indexes = self.keys.intern(words, key_offsets)
        self.key_classes.extend(np.zeros(len(self.keys) - self.key_classes.length, np.uint32))
        return key_indexes

    def _refine_classes(self, key_indexes: Array, segments: Array) -> None:
        self.held_classes.length, class_count = _refine_classes(
            key_indexes,
            segments,
            self.key_classes.storage,
            self.classes.reserve(len(key_indexes)),
            self.class_parents.reserve(len(key_indexes)),
            self.classes.length,
            self.held_classes.reserve(len(key_indexes)),
            self.held_classes.length,
            np.empty(len(key_indexes) + 1, np.uint32),
        )
        self.classes.length = self.class_parents.length = class_count


@compile_kernel
def _select_keys(
    words: Any,
    octets: Any,
    records: Any,
    selection: Any,
    lists_ordinals: bool,
    owned_masks: Any,
    key_offsets: Any,
    segments: Any,
) -> tuple[int, int]:
    """List the counted keys of this partition, grouped into segments.

    A key is listed by its word offset, or with `lists_ordinals` by its ordinal in the chunk.
    """
    fixed_mask, partition, partition_count = selection
    key_count = segment_count = ordinal = 0
    for row in range(len(records)):
        keys_offset = records[row, WORD_OFFSET] + KEYS_WORD
        masks = octets[records[row, MASKS_OFFSET] :][: records[row, EVIDENCE_COUNT]]
        first, stride = (ordinal, 1) if lists_ordinals else (keys_offset, KEY_WORDS)
        ordinal += len(masks)
        counted_kinds = get_counted_kinds(masks, fixed_mask)
        record_kinds = present_masks = 0
        for i in range(len(masks)):
            mask = masks[i] & ALL_KINDS_MASK if masks[i] & counted_kinds else 0
            record_kinds |= mask
            present_masks |= 1 << mask
            owned_masks[i] = mask
        if partition_count > 1:
            for i in range(len(masks)):
                key = load_key(words, keys_offset + i * KEY_WORDS)
                owned_masks[i] *= compute_key_partition(key, partition_count) == partition
        for mask in range(1, ALL_KINDS_MASK + 1):
            if not present_masks >> mask & 1:
                continue
            first_key = key_count
            for i in range(len(masks)):  # branch-free: ownership is unpredictable
                key_offsets[np.uint64(key_count)] = first + i * stride
                key_count += owned_masks[i] == mask
            if key_count > first_key:
                segment = segments[segment_count]
                segment[ROW], segment[KINDS], segment[RECORD_KINDS] = row, mask, record_kinds
                segment[ID_COUNT] = key_count - first_key
                segment_count += 1
    return key_count, segment_count


@compile_kernel
def _refine_classes(
    key_indexes: Any,
    segments: Any,
    key_classes: Any,
    classes: Any,
    class_parents: Any,
    class_count: int,
    held_classes: Any,
    held_count: int,
    touched_classes: Any,
) -> tuple[int, int]:
    end = 0
    for segment in range(len(segments)):
        start, end = end, end + segments[segment, ID_COUNT]
        touched_count, first_new_class = 0, class_count
        for i in range(start, end):  # _SCRATCH counts the segment's IDs in each class
            if i + 2 * _PREFETCH_DISTANCE < len(key_indexes):
                prefetch(key_classes, key_indexes[i + 2 * _PREFETCH_DISTANCE])
                prefetch(classes, 2 * key_classes[key_indexes[i + _PREFETCH_DISTANCE]])
            old_class = key_classes[key_indexes[i]]
            is_single = classes[old_class, SIZE] == 1
            held_classes[held_count] = touched_classes[touched_count] = old_class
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
            for key_index in key_indexes[start:end]:
                old_class = key_classes[key_index]
                new_class = classes[old_class, _SCRATCH]
                key_classes[key_index] = new_class if new_class else old_class
            for old_class in class_parents[first_new_class:class_count]:
                classes[old_class, _SCRATCH] = 0
        segments[segment, HELD_END], segments[segment, CLASS_END] = held_count, class_count
    return held_count, class_count
