"""Which of a record's IDs count as evidence, given the run's `fixed_kinds`."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from forkline.errors import InvalidRequestError
from forkline.pooling.intrinsics import compile_inline
from forkline.pooling.key_table import hash_key
from forkline.records.layout import ALL_KINDS_MASK, KIND_MASKS

# Selects the same partition and evidence set hash in every process. Digits of pi.
SHARED_SEED = tuple(
    map(np.uint64, (0x243F6A8885A308D3, 0x13198A2E03707344, 0xA4093822299F31D0, 0x082EFA98EC4E6C89))
)


def build_fixed_mask(fixed_kinds: Iterable[str]) -> int:
    """Return the kind mask of `fixed_kinds`. A single string names one kind."""
    mask = 0
    for kind in [fixed_kinds] if isinstance(fixed_kinds, str) else fixed_kinds:
        if not isinstance(kind, str) or kind not in KIND_MASKS:
            raise InvalidRequestError(
                f"fixed_kinds must contain only {', '.join(KIND_MASKS)}, got {kind!r}"
            )
        mask |= KIND_MASKS[kind]
    return mask


@compile_inline
def compute_key_partition(key: Any, partition_count: int) -> Any:
    """Return the partition that indexes `key`."""
    return (np.int64(hash_key(SHARED_SEED, key) >> np.uint64(32)) * partition_count) >> 32


@compile_inline
def get_counted_kinds(masks: Any, fixed_mask: int) -> int:
    """Return the mask that an ID of the record with `masks` must intersect to count."""
    union = 0
    for i in range(len(masks)):
        union |= masks[i]
    free_mask = ALL_KINDS_MASK & ~fixed_mask
    return free_mask if union & free_mask else ALL_KINDS_MASK
