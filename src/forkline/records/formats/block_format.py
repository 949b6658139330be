"""Dictionary-coded blocks of records, shared by batches and archives.

A dictionary entry is a key with its kind mask, its name and its tags. A block adds entries to the
dictionary, and holds records with tokens in place of their entries:

    header       six 4-byte integers: see `HEADER`
    keys         of the new entries, except those with a name, whose key is its hash
    descriptors  one byte for each new entry: the mask, HAS_NAME, HAS_VALUE and IS_UNSCORED
    texts        for each new entry its name, and its value: the tags
    stream       each record's header; if it has scores, the two sizes of its tail and the size of
                 its `decimal_columns`; its tokens; the path; those columns; and its metadata

A token is a LEB128 number. 0 is the next new entry. From 32, token - 32 is the zigzag-coded
distance of an entry from the prediction, which is the entry that followed the previous entry last
time. Records that share evidence list it in the same sorted order, so most entries are predicted,
and a token from 1 to 31 stands for token + 1 of those.

Versions 1 and 2 are only read. In both, every token below 32 is the next new entry, and the scores
are unchanged and have no size.

- In version 2 a name of an unscored record is the value of an entry with mask 0 and no key. The
  number of those names and a token for each follow the tokens of the keys.
- Version 1 has no descriptors and no texts: a new entry's token is its mask, and the stream holds
  each tail unchanged. Its header lacks the last two integers.
"""

import struct
from typing import Any, TypeAlias

import numpy as np

from forkline.records.kernels.sha256_kernels import BLOCK_SIZE, JOB_SIZE, LANE_COUNT
from forkline.records.record_layout import ALL_KINDS_MASK, KEY_SIZE

BLOCK_VERSION = 3
# Decoded size, entries before the block, new keys, stream size, new entries, size of their texts.
HEADER = struct.Struct("<6I")
HEADER_SIZES = (0, 16, HEADER.size, HEADER.size)  # by version
HAS_NAME, HAS_VALUE = 32, 64
IS_UNSCORED = 128  # with HAS_NAME: the entry is for records without scores
FIRST_REFERENCE_TOKEN = ALL_KINDS_MASK + 1
MAX_RUN_LENGTH = FIRST_REFERENCE_TOKEN
MAX_TOKEN_SIZE = 5
COLUMNS_SIZE_FIELD = 4  # bytes
TEXT_MARGIN = BLOCK_SIZE  # around the texts of a dictionary, for `hash_messages`

# Keys, descriptors, successors, boundaries, texts and a job table. successors[i + 1] is the
# prediction after entry i, and successors[0] the prediction at the start of a record. The name of
# entry i starts at texts[boundaries[2 i]], its value at the next boundary.
Dictionary: TypeAlias = tuple[Any, Any, Any, Any, Any, Any]


def allocate_dictionary(capacity: int, text_capacity: int) -> Dictionary:
    """Return an empty dictionary for `capacity` entries whose texts have `text_capacity` bytes."""
    successors, boundaries = np.empty(capacity + 1, np.int32), np.empty(2 * capacity + 1, np.int32)
    successors[0], boundaries[0] = 0, TEXT_MARGIN
    return (
        np.empty(capacity * KEY_SIZE, np.uint8),
        np.empty(capacity, np.uint8),
        successors,
        boundaries,
        np.empty(text_capacity + 2 * TEXT_MARGIN, np.uint8),
        np.empty((LANE_COUNT, JOB_SIZE), np.int64),
    )
