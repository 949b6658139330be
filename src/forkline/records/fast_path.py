"""Encoding of records with compiled kernels. `canonical` defines the bytes and the errors."""

import threading
from collections.abc import Collection
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import UNSET, Meta, UnsetType

from forkline.records import canonical, json_scan, limits, validation
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.key_sort import MASKS_OFFSET, SORTED_OFFSET, sort_keys
from forkline.records.layout import KEY_SIZE

_Name = Annotated[str, Meta(min_length=1, max_length=limits.MAX_ID_LENGTH)]
_ResidualIds = list[str | None]


class _Residual(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """A record without its SHA-256 IDs. It accepts a subset of what `validation` accepts."""

    worker_id: _Name
    estimate: Annotated[
        float, Meta(ge=-limits.MAX_ESTIMATE_MAGNITUDE, le=limits.MAX_ESTIMATE_MAGNITUDE)
    ]
    precision: Annotated[float, Meta(ge=limits.MIN_PRECISION, le=limits.MAX_PRECISION)]
    sample_count: Annotated[float, Meta(ge=1, le=limits.MAX_SAMPLE_COUNT, multiple_of=1)]
    evidence: _ResidualIds | dict[str, _ResidualIds]
    lineage: Annotated[list[_Name], Meta(max_length=limits.MAX_LINEAGE_DEPTH)] | UnsetType = UNSET
    metadata: Any = UNSET


_decode_residual = msgspec.json.Decoder(_Residual).decode
_encode_path = msgspec.msgpack.Encoder().encode


class Workspace:
    """One thread's scratch memory. The system maps only the pages that records reach."""

    def __init__(self) -> None:
        self.scratch = np.empty(json_scan.SCRATCH_SIZE, np.uint8)
        self._view = self.scratch.data

    def encode_scanned(
        self, status: int, key_count: int, residual_end: int, field_count: int
    ) -> bytes | None:
        """Return the stored record after `scan_record`, or None if the general parser is needed."""
        try:
            fields = _decode_residual(self._view[json_scan.RESIDUAL_OFFSET : residual_end])
            lineage, metadata, names = fields.lineage, fields.metadata, b""
            path = [*(lineage or ()), fields.worker_id]
            if not "".join(path).isascii():
                path = validation.validate_names("lineage", path)
            if status == json_scan.HAS_OTHER_IDS:
                key_count, names = self._add_other_ids(fields.evidence, key_count)
            encoded_metadata = b"" if metadata is UNSET else validation.encode_metadata(metadata)
        except (msgspec.DecodeError, ValueError):
            return None
        absent_count = (lineage is UNSET) + (metadata is UNSET)
        if key_count == 0 or field_count + absent_count != len(_Residual.__struct_fields__):
            return None  # The evidence is empty, or a field occurs twice.
        masks_offset = SORTED_OFFSET + key_count * KEY_SIZE
        return canonical.join_sections(
            fields.estimate + 0.0,
            fields.precision,
            int(fields.sample_count),
            self._view[SORTED_OFFSET:masks_offset],
            self._view[masks_offset : masks_offset + key_count],
            _encode_path(path),
            names,
            encoded_metadata,
        )

    def encode_evidence(self, evidence: object) -> tuple[bytes, bytes, bytes]:
        """Return what `canonical.encode_evidence` returns."""
        key_count = 0
        names: set[str] = set()
        for field, mask, ids in validation.split_evidence(evidence):
            new_count = self._add_digests(ids, mask, key_count)
            if new_count < 0:
                keys = canonical.compute_keys(field, ids, names)
                new_count = self._add_keys(keys, mask, key_count)
            key_count = new_count
        return *self._sort(key_count), canonical.encode_names(names)

    def sort_evidence(self, keys: bytes, masks: bytes) -> tuple[bytes, bytes]:
        """Return `keys` and `masks` in canonical order, without repeats."""
        self._view[: len(keys)] = keys
        self._view[MASKS_OFFSET : MASKS_OFFSET + len(masks)] = masks
        return self._sort(len(masks))

    def _sort(self, key_count: int) -> tuple[bytes, bytes]:
        key_count = sort_keys(self.scratch, key_count)
        masks_offset = SORTED_OFFSET + key_count * KEY_SIZE
        masks = self._view[masks_offset : masks_offset + key_count]
        return bytes(self._view[SORTED_OFFSET:masks_offset]), bytes(masks)

    def _add_digests(self, ids: Collection[Any], mask: int, key_count: int) -> int:
        """Return the new key count, or -1 unless every ID is a bare SHA-256 hex digest."""
        try:
            text = ",".join(ids).encode("ascii")
        except (TypeError, UnicodeEncodeError):
            return -1
        # With this length and only hex digits between the separators, each ID has 64 digits.
        if len(text) + 1 != len(ids) * (SHA256_HEX_LENGTH + 1):
            return -1
        return json_scan.decode_digest_list(text, self.scratch, key_count, mask)

    def _add_keys(self, keys: list[bytes], mask: int, key_count: int) -> int:
        new_count = key_count + len(keys)
        self._view[key_count * KEY_SIZE : new_count * KEY_SIZE] = b"".join(keys)
        self._view[MASKS_OFFSET + key_count : MASKS_OFFSET + new_count] = bytes([mask]) * len(keys)
        return new_count

    def _add_other_ids(self, residual_evidence: object, key_count: int) -> tuple[int, bytes]:
        """Add the IDs of the residual and sort; return the key count and the names section."""
        names: set[str] = set()
        id_count = key_count
        for field, mask, values in validation.split_evidence(residual_evidence):
            if ids := [value for value in values if value is not None]:
                id_count += len(ids)
                validation.check_limit("evidence", id_count, limits.MAX_IDS_PER_RECORD, "IDs")
                keys = canonical.compute_keys(field, ids, names)
                key_count = self._add_keys(keys, mask, key_count)
        return sort_keys(self.scratch, key_count), canonical.encode_names(names)


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.workspace = Workspace()


thread_state = _ThreadState()
