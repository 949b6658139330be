"""The scratch memory of the kernels: one NumPy structure, so that it is passed as one pointer.

Each member is an array with its own bounds. The system maps only the pages that records reach.
"""

import math
import mmap
import secrets
import threading
from collections.abc import Iterable
from typing import Any, TypeAlias

import numpy as np

from forkline.compiled.intrinsics import VECTOR_SIZE, view_bytes
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.sha256_kernels import JOB_SIZE
from forkline.records.record_layout import DEFAULT_METRIC, KEY_SIZE

Workspace: TypeAlias = Any  # in a kernel: element 0 of `allocate_workspace()`

# The export of a record repeats each scored ID and spells out each number, and must fit too.
MAX_TEXT_SIZE = record_limits.MAX_RECORD_SIZE // 2
INDEX_BITS = 17
MAX_ENTRY_COUNT = 2**INDEX_BITS
TEXT_MARGIN = 128  # around the strings in `Workspace.text`, for vector loads and stores
CACHE_OFFSET, CACHE_SIZE = 2 * record_limits.MAX_RECORD_SIZE, 2**22  # in `Workspace.text`

# Columns of `spans`, `path`, `trial` and `labels`: a string in `text`.
OFFSET, SIZE = range(2)
# Further columns of `entries`, which has a row for each ID. SIZE is 0 for a SHA-256 digest.
# FLAGS is the kind mask, with SCORED and TAGGED. The others are ranges of rows of `members`.
FLAGS, SCORES_START, SCORES_END, TAGS_START, TAGS_END = range(2, 7)
SCORED, TAGGED = 32, 64
# A row of `members` is a range of `values` or of `text`, and then its metric's or tag's label.
LABEL = 2
# The first index of `labels`, `label_counts` and `member_totals`.
METRICS, TAG_NAMES = range(2)
DEFAULT_METRIC_WORD = int.from_bytes(DEFAULT_METRIC.encode(), "little")

_MEMBERS = {
    "entry_count": (np.int64,),
    "job_count": (np.int64,),
    "member_count": (np.int64,),
    "text_end": (np.int64,),
    "path_length": (np.int64,),
    "predicted_entry": (np.int64,),
    "first_test_entry": (np.int64,),
    "listed_id_count": (np.int64,),
    "default_label": (np.int64,),
    "retry": (np.int64,),
    "trial": (np.int64, 2),
    "metadata": (np.int64, 2),
    "label_counts": (np.int64, 2),
    "member_totals": (np.int64, 2),
    "header": (np.float64, 3),  # estimate, precision and sample count; NaN if absent
    "path": (np.int32, (record_limits.MAX_LINEAGE_DEPTH + 1, 2)),  # the worker ID is in row 0
    "labels": (np.int32, (2, record_limits.MAX_METRICS_PER_RECORD, 2)),
    "containers": (np.int64, (record_limits.MAX_METADATA_DEPTH, 2)),
    "keys": (np.uint8, MAX_ENTRY_COUNT * KEY_SIZE + VECTOR_SIZE),
    "entries": (np.int32, (MAX_ENTRY_COUNT, 8)),
    "distinct_entries": (np.int32, MAX_ENTRY_COUNT),
    "jobs": (np.int64, (MAX_ENTRY_COUNT, JOB_SIZE)),
    "members": (
        np.int32,
        (record_limits.MAX_SCORES_PER_RECORD + record_limits.MAX_TAGS_PER_RECORD + 1, 3),
    ),
    "object_members": (np.int32, (record_limits.MAX_METADATA_SIZE, 2)),
    "values": (np.float64, record_limits.MAX_SCORES_PER_RECORD + 1),
    "column": (np.float64, record_limits.MAX_SCORES_PER_RECORD),
    "means": (np.float64, MAX_ENTRY_COUNT),
    "counts": (np.int32, MAX_ENTRY_COUNT),
    "spans": (np.int32, (MAX_ENTRY_COUNT, 2)),
    "order": (np.int64, MAX_ENTRY_COUNT),
    "sort_entries": (np.uint8, 8 * MAX_ENTRY_COUNT + VECTOR_SIZE),
    "sort_ranges": (np.int32, (MAX_ENTRY_COUNT, 3)),
    "cache_seeds": (np.uint8, VECTOR_SIZE),  # see `name_cache`
    "cache_count": (np.int64,),
    "cache_used_size": (np.int64,),
    "previous_name": (np.int64,),
    "lookup_count": (np.int64,),
    "deferred_count": (np.int64,),
    "cache_slots": (np.uint32, 2**16),
    "cache_occupancy": (np.uint8, 2**16 // 8),
    "cache_fingerprints": (np.uint16, 2**15),
    "key_slots": (np.int32, 4 * MAX_ENTRY_COUNT),
    "entry_indexes": (np.uint32, MAX_ENTRY_COUNT),
    "name_hashes": (np.uint64, MAX_ENTRY_COUNT),
    "float_count": (np.int64,),
    "floats": (np.float64, 2 * record_limits.MAX_SCORES_PER_RECORD),
    "float_offsets": (np.int64, 2 * record_limits.MAX_SCORES_PER_RECORD),
    "cursors": (np.int64, (record_limits.MAX_METRICS_PER_RECORD, 3)),
    "text": (np.uint8, CACHE_OFFSET + CACHE_SIZE),
}
# No kernel writes the gaps. They also keep the starts of the arrays in different cache sets.
GUARD_SIZE = 320


def _build_dtype() -> Any:
    """Return the structure: the scalars, and then each array at a multiple of VECTOR_SIZE."""
    fields: list[Any] = []
    for name, description in sorted(_MEMBERS.items(), key=lambda item: len(item[1])):
        if len(description) > 1:
            guard_size = GUARD_SIZE + -np.dtype(fields).itemsize % VECTOR_SIZE
            fields.append((f"{name}_guard", np.uint8, guard_size))
        fields.append((name, *description))
    return np.dtype([*fields, ("end_guard", np.uint8, GUARD_SIZE)], align=True)


_DTYPE = _build_dtype()


def allocate_array(dtype: Any, length: int) -> Any:
    """Return zeroed memory. NumPy's allocator would ask for huge pages, of 2 MiB each."""
    size = length * np.dtype(dtype).itemsize
    return np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), dtype)


def allocate_workspace() -> Any:
    """Return an array of one workspace."""
    workspaces = allocate_array(_DTYPE, 1)
    workspaces["cache_seeds"] = view_bytes(secrets.token_bytes(VECTOR_SIZE))
    return workspaces


def build_word_table(words: Iterable[str]) -> Any:
    """Return a constant for kernels, with one row for each word: its size and then its bytes."""
    return np.array(
        [list(bytes([len(word)]) + word.encode().ljust(31)) for word in words], np.uint8
    )


@compile_inline_helper
def reset_workspace(workspace: Workspace) -> None:
    """Forget the previous record."""
    workspace.entry_count = workspace.job_count = workspace.member_count = 0
    workspace.listed_id_count = workspace.retry = 0
    workspace.text_end = TEXT_MARGIN
    workspace.path_length = 1
    workspace.predicted_entry = workspace.first_test_entry = MAX_ENTRY_COUNT
    workspace.default_label = -1
    for index in range(2):
        workspace.metadata[index] = workspace.label_counts[index] = 0
        workspace.member_totals[index] = workspace.trial[index] = 0
    for index in range(len(workspace.header)):
        workspace.header[index] = math.nan


class _ThreadMemory(threading.local):
    def __init__(self) -> None:
        self.workspace = allocate_workspace()
        self.output = allocate_array(np.uint8, 4 * record_limits.MAX_RECORD_SIZE)
        self.output_view = self.output.data
        self.floats = self.workspace["floats"][0]


thread_memory = _ThreadMemory()
