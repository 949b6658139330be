"""The evidence IDs that the most records hold, for an explanation."""

from collections.abc import Iterable

import msgspec
import numpy as np

from forkline.pooling.index.run_index import RecordOrder, RunIndex
from forkline.records.canonical import decode_ids, split_sections
from forkline.records.encoding import Buffer, split_records
from forkline.records.record_layout import KEY_SIZE, KIND_MASKS
from forkline.results import SharedEvidence

MAX_SHARED_EVIDENCE_COUNT = 20


def find_shared_evidence(index: RunIndex, order: RecordOrder) -> list[SharedEvidence]:
    """Return the most shared IDs of one partition. Each `id` is the key in hex."""
    snapshot = index.take_snapshot(order).evidence
    key_classes, keys = index.evidence.key_classes.values, index.keys.keys.values
    holder_counts = snapshot.count_holders()[key_classes]
    candidates = np.flatnonzero(holder_counts > 1)
    if len(candidates) > MAX_SHARED_EVIDENCE_COUNT:
        threshold = np.sort(holder_counts[candidates])[-MAX_SHARED_EVIDENCE_COUNT]
        candidates = np.flatnonzero(holder_counts >= threshold)
    ranks = np.lexsort((*keys[candidates].byteswap().T[::-1], -holder_counts[candidates]))
    has_kind = {kind: snapshot.find_classes_of_kind(mask) for kind, mask in KIND_MASKS.items()}
    return [
        SharedEvidence(
            id=keys[key].tobytes().hex(),
            kinds=[kind for kind in KIND_MASKS if has_kind[kind][key_classes[key]]],
            record_count=int(holder_counts[key]),
        )
        for key in candidates[ranks[:MAX_SHARED_EVIDENCE_COUNT]]
    ]


def merge_shared_evidence(
    candidates: Iterable[SharedEvidence], buffers: Iterable[Buffer]
) -> list[SharedEvidence]:
    """Return the most shared of all partitions' `candidates`, with the text of each ID.

    The index keeps only keys, so the text is that of the holder in `buffers` with the lowest
    record ID.
    """
    ranked = sorted(candidates, key=lambda item: (-item.record_count, item.id))
    del ranked[MAX_SHARED_EVIDENCE_COUNT:]
    texts = _find_texts({bytes.fromhex(item.id) for item in ranked}, buffers) if ranked else {}
    return [msgspec.structs.replace(item, id=texts[bytes.fromhex(item.id)]) for item in ranked]


def _find_texts(keys: set[bytes], buffers: Iterable[Buffer]) -> dict[bytes, str]:
    holders: dict[bytes, bytes] = {}  # a stored record starts with its ID
    for stored in (stored for buffer in buffers for stored in split_records(buffer)):
        for key in keys:
            if stored <= holders.get(key, stored) and _find_key_index(key, stored) is not None:
                holders[key] = stored
    return {
        key: decode_ids(split_sections(stored))[_find_key_index(key, stored) or 0]
        for key, stored in holders.items()
    }


def _find_key_index(key: bytes, stored: bytes) -> int | None:
    if key not in stored:
        return None
    keys = np.frombuffer(split_sections(stored).keys, f"V{KEY_SIZE}")
    indexes = np.flatnonzero(keys == np.void(key))
    return int(indexes[0]) if len(indexes) else None
