"""The suffix of a stream ID that distinguishes two runs which were created under one run ID.

If the metadata store and the nodes' copies of it return to an earlier state, a log can keep the
batches of a run that they no longer know. Without the tag, a new run with that ID would list them.

The names of archives and objects omit the tag, because each counts only if it has its stream's
digest. Placement omits it too. Streams that were opened before 0.6.0 have no tag.
"""

import struct

from xxhash import xxh3_64_intdigest

TAG_DIGIT_COUNT = 9


def add_creation_tag(stream_id: str, first_opened_at: float) -> str:
    """Return the untagged `stream_id` with the tag of the run whose first stream has that time.

    The tag is not random, so two histories of the store give one run's next stream the same ID.
    """
    number = xxh3_64_intdigest(struct.pack("<d", first_opened_at)) % 10**TAG_DIGIT_COUNT
    return f"{stream_id}_{number:0{TAG_DIGIT_COUNT}d}"


def remove_creation_tag(stream_id: str) -> str:
    run_id, separator, suffix = stream_id.partition("#")
    return run_id + separator + suffix.partition("_")[0]
