"""The evidence IDs that the most records hold, for an explanation."""

from collections.abc import Iterable

import msgspec
import numpy as np

from forkline.errors import CorruptDataError
from forkline.pooling.answers.run_index import RecordOrder, RunIndex
from forkline.records.canonical import decode_ids, split_sections
from forkline.records.encoding import Buffer, iterate_record_views
from forkline.records.record_layout import KEY_SIZE, KIND_MASKS, RECORD_ID_SIZE
from forkline.results import SharedEvidence

MAX_SHARED_EVIDENCE_COUNT = 20
# An item whose `id` is the key in hex, and the lowest record ID among its holders. The index keeps
# only keys, so that record supplies the text.
SharedKey = tuple[SharedEvidence, bytes]


def find_shared_evidence(index: RunIndex, order: RecordOrder) -> list[SharedKey]:
    """Return the most shared IDs of one partition."""
    snapshot = index.take_snapshot(order).evidence
    key_classes, keys = index.evidence.key_classes.values, index.keys.keys.values
    holder_counts = snapshot.count_holders()[key_classes]
    candidates = np.flatnonzero(holder_counts > 1)
    if len(candidates) > MAX_SHARED_EVIDENCE_COUNT:
        threshold = np.sort(holder_counts[candidates])[-MAX_SHARED_EVIDENCE_COUNT]
        candidates = np.flatnonzero(holder_counts >= threshold)
    ranks = np.lexsort((*keys[candidates].byteswap().T[::-1], -holder_counts[candidates]))
    has_kind = {kind: snapshot.find_classes_of_kind(mask) for kind, mask in KIND_MASKS.items()}
    record_ids, first_holders = (
        index.omit_placeholders(order).record_ids,
        snapshot.find_first_holders(),
    )
    return [
        (
            SharedEvidence(
                id=keys[key].tobytes().hex(),
                kinds=[kind for kind in KIND_MASKS if has_kind[kind][key_classes[key]]],
                record_count=int(holder_counts[key]),
            ),
            record_ids[first_holders[key_classes[key]]].tobytes(),
        )
        for key in candidates[ranks[:MAX_SHARED_EVIDENCE_COUNT]]
    ]


def select_most_shared(candidates: Iterable[SharedKey]) -> list[SharedKey]:
    """Return the most shared of all partitions' `candidates`, in order."""
    ranked = sorted(candidates, key=lambda pair: (-pair[0].record_count, pair[0].id))
    return ranked[:MAX_SHARED_EVIDENCE_COUNT]


def find_records(record_ids: set[bytes], buffers: Iterable[Buffer]) -> dict[bytes, bytes]:
    """Return the stored record of each of `record_ids`. Reads no further buffer once it has all."""
    records: dict[bytes, bytes] = {}
    for buffer in buffers if record_ids else ():
        for stored in iterate_record_views(buffer):
            if (record_id := bytes(stored[:RECORD_ID_SIZE])) in record_ids:
                records[record_id] = bytes(stored)
        if len(records) == len(record_ids):
            break
    if missing_ids := record_ids - records.keys():
        raise CorruptDataError(f"the indexed record {min(missing_ids).hex()} is not stored")
    return records


def merge_shared_evidence(
    candidates: Iterable[SharedKey], buffers: Iterable[Buffer]
) -> list[SharedEvidence]:
    """Return `select_most_shared` with the text of each ID. `buffers` must have their holders."""
    ranked = select_most_shared(candidates)
    holders = find_records({record_id for _, record_id in ranked}, buffers)
    return [
        msgspec.structs.replace(item, id=_read_text(bytes.fromhex(item.id), holders[record_id]))
        for item, record_id in ranked
    ]


def _read_text(key: bytes, stored: bytes) -> str:
    sections = split_sections(stored)
    keys = np.frombuffer(sections.keys, f"V{KEY_SIZE}")
    return decode_ids(sections)[int(np.flatnonzero(keys == np.void(key))[0])]
