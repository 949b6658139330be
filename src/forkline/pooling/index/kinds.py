"""Which of a record's IDs count as evidence, given the run's `fixed_kinds`."""

from collections.abc import Iterable

import numpy as np

from forkline.compiled.intrinsics import compile_subroutine
from forkline.errors import InvalidRequestError
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS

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


@compile_subroutine
def get_counted_kinds(present_masks: int, fixed_mask: int) -> int:
    """Return the mask that an ID must intersect to count, in a record with `present_masks`."""
    union = 0
    for mask in range(ALL_KINDS_MASK + 1):
        union |= mask * (present_masks >> mask & 1)
    free_mask = ALL_KINDS_MASK & ~fixed_mask
    return free_mask if union & free_mask else ALL_KINDS_MASK
