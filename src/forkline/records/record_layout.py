"""Byte layout of a stored record. All numbers are little-endian.

    offset  size  field
    0       32    record ID: SHA-256 of the canonical encoding
    32      4     stored_size: the whole stored record, a multiple of 8
    36      4     metadata_size
    -- canonical encoding --
    40      8     estimate (float64; -0.0 is stored as 0.0)
    48      8     precision (float64)
    56      8     sample_count
    64      4     evidence_count
    68      4     path_size, which includes the declaration
    72      4     tail_size
    76      4     format version: the layout, plus 4 if the record has a declaration
    80            evidence_count keys of 32 bytes, distinct, in ascending byte order
                  evidence_count kind masks of 1 byte
                  path: MessagePack array of strings, the lineage and then the worker ID
                  declaration, if the record has a trial or a retry above 0
                  tail
    -- end of the canonical encoding --
                  metadata: JSON with sorted keys, if any
                  zero padding

The key of a SHA-256 ID is its digest. Any other ID is a name, and its key is a hash of its text.
A record buffer is a concatenation of stored records.

The declaration ends with its fixed-size fields, so a reader finds it without reading the path:

          the trial in UTF-8, if any
    8     retry
    2     size of the trial

The layout is 1 without scores, 3 if a score is null, else 2. The tail of layout 1 is a MessagePack
array of the sorted names, if any. The tail of the other layouts:

    4     names_size
    4     tags_size
          names: MessagePack array with a string or nil for each key; absent if all are nil
          tags: MessagePack array with a sorted map or nil for each key; absent if all are nil
          scores: one column for each metric, in the order of their names

A column holds one metric's scores in key order, with the repeats of a test case in the given order:

    4     value_count
    2     repeat_count: the number of scores of every test_case key, or 0 if the numbers differ
    2     size of the metric's name
    1     bits for each value: 1 if every value is 0 or 1, else 64
          the metric's name in UTF-8
          if repeat_count is 0: the number of scores of each key, 2 bytes each
          values: float64 with the quiet NaN for null, or bits from the least significant bit of
          each byte, padded with zeros
"""

import struct

UNSCORED_VERSION = 1
SCORED_VERSION = 2
NULLABLE_VERSION = 3
DECLARED_FLAG = 4  # added to one of the versions above
# The retry of a roster's placeholder. It exceeds MAX_RETRY, so no submitted record can have it.
PLACEHOLDER_RETRY = 2**63 - 1
RECORD_ID_SIZE = 32
KEY_SIZE = 32
ALIGNMENT = 8
ARCHIVE_MAGIC = b"\x89FLA"  # the start of an archive; see `archive_format`

ENVELOPE = struct.Struct("<32sII")
CANONICAL_HEADER = struct.Struct("<ddQIIII")
STORED_SIZE_OFFSET, METADATA_SIZE_OFFSET = RECORD_ID_SIZE, RECORD_ID_SIZE + 4
CANONICAL_OFFSET = ENVELOPE.size
(
    ESTIMATE_OFFSET,
    PRECISION_OFFSET,
    SAMPLE_COUNT_OFFSET,
    EVIDENCE_COUNT_OFFSET,
    PATH_SIZE_OFFSET,
    TAIL_SIZE_OFFSET,
    VERSION_OFFSET,
    KEYS_OFFSET,
) = (
    CANONICAL_OFFSET + struct.calcsize(CANONICAL_HEADER.format[:end])
    for end in range(1, len(CANONICAL_HEADER.format) + 1)
)

DECLARATION_TRAILER = struct.Struct("<QH")
DECLARATION_TRAILER_SIZE = DECLARATION_TRAILER.size
TAIL_HEADER = struct.Struct("<II")
TAIL_HEADER_SIZE = TAIL_HEADER.size
COLUMN_HEADER = struct.Struct("<IHHB")
COLUMN_HEADER_SIZE = COLUMN_HEADER.size
PASS_FAIL_BITS, FLOAT_BITS = 1, 64
DEFAULT_METRIC = "score"  # of a score that is given without a metric

KIND_MASKS = {"test_case": 1, "prompt": 2, "observation": 4, "base_model": 8}
TEST_CASE_MASK = KIND_MASKS["test_case"]
UNSPECIFIED_KIND_MASK = 16  # IDs given as a flat list, except those that have a score
ALL_KINDS_MASK = 31
