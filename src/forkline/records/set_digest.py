"""The `record_set_digest`, which identifies a set of records."""

import hashlib
from collections.abc import Iterable


def hash_sorted_ids(record_ids: bytes | memoryview) -> str:
    """Return the digest of distinct binary record IDs, concatenated in ascending byte order."""
    return hashlib.sha256(record_ids).hexdigest()


def compute_record_set_digest(record_ids: Iterable[str]) -> str:
    """Return the `record_set_digest` of the records with these hex IDs."""
    return hash_sorted_ids(b"".join(sorted(set(map(bytes.fromhex, record_ids)))))
