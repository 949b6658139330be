"""Dictionary-coded blocks of records, shared by batches and archives.

A dictionary entry is a key with its kind mask and, in a scored record, its name and tags. A name
of an unscored record is an entry of its own, with mask 0 and no key, because those names are not in
key order. A block adds entries to the dictionary, and holds records with a token for each entry:

    header       six 4-byte integers: see `HEADER`
    keys         of the new entries, except those with a name, whose key is its hash
    descriptors  one byte for each new entry: the mask, HAS_NAME and HAS_VALUE
    texts        for each new entry its name, and its value: the tags or the keyless name
    stream       each record's header; then the two sizes of a version 2 tail; a token for each
                 key; the number of a version 1 tail's names, if any, and a token for each; the
                 path; and what follows the names and tags

A token is a LEB128 number. Below 32 it is the next new entry. Otherwise, token - 32 is the
zigzag-coded distance of an entry from the prediction, which is the entry that followed the previous
entry last time. Records that share evidence list it in the same sorted order, so most tokens are
the byte 32 and need no hash lookup.

A version 1 block has no descriptors and no texts: a new entry's token is its mask, and the stream
holds each tail unchanged. Its header lacks the last two integers.
"""

import struct
from typing import Any, TypeAlias

import numpy as np

from forkline.records.layout import ALL_KINDS_MASK, KEY_SIZE
from forkline.records.sha256_kernels import BLOCK_SIZE, JOB_SIZE, LANE_COUNT

BLOCK_VERSION = 2
# Decoded size, entries before the block, new keys, stream size, new entries, size of their texts.
HEADER = struct.Struct("<6I")
HEADER_SIZES = (0, 16, HEADER.size)  # by version
HAS_NAME, HAS_VALUE = 32, 64
FIRST_REFERENCE_TOKEN = ALL_KINDS_MASK + 1
MAX_TOKEN_SIZE = 5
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
