"""Normalization of evidence IDs, and the 32-byte keys that represent them."""

import functools
import hashlib
import re
from collections.abc import Collection

SHA256_HEX_LENGTH = 64
MIN_HEX_LENGTH, MAX_HEX_LENGTH = 8, 128  # of an ID that is normalized as a digest

# Only the name of a hash algorithm is a prefix: `task:00000001` and `prompt:00000001` differ.
HASH_ALGORITHMS = ("sha", "md", "blake", "keccak", "xxh", "crc", "ripemd")
_ALGORITHM = rf"(?:{'|'.join(HASH_ALGORITHMS)})(?:ash)?[-_]?[0-9]+[bsc]?(?:[-_/][0-9]+)?"
_HEX_DIGEST = re.compile(
    rf"(?:(?:urn:)?{_ALGORITHM}(?:\s*[:=]\s*|-))?(?:0x)?([0-9a-f]{{{MIN_HEX_LENGTH},{MAX_HEX_LENGTH}}})",
    re.IGNORECASE | re.ASCII,
)
_SHA256_HEX = re.compile(r"[0-9a-f]{64}")
_MAX_CACHED_LENGTH, _CACHE_SIZE = 256, 2**15
# Keeps the ID "abc" distinct from the ID that is the SHA-256 digest of "abc".
NAME_DOMAIN = b"forkline.id\0"


def normalize_id(evidence_id: str) -> str:
    """Return a hex digest in lower case without prefix or spaces, and any other ID unchanged.

    The function is idempotent, so an exported record has the same record ID when resubmitted.
    """
    match = _HEX_DIGEST.fullmatch(evidence_id.strip())
    return evidence_id if match is None else match[1].lower()


def is_sha256_digest(normalized_id: str) -> bool:
    """Return whether `normalized_id` is its own key, so that its text need not be stored."""
    return len(normalized_id) == SHA256_HEX_LENGTH and bool(_SHA256_HEX.fullmatch(normalized_id))


def resolve_id(evidence_id: str) -> tuple[bytes, str | None]:
    """Return the key of a valid ID, and its normalized text unless it is a SHA-256 digest."""
    normalized_id = normalize_id(evidence_id)
    if is_sha256_digest(normalized_id):
        return bytes.fromhex(normalized_id), None
    return compute_name_key(normalized_id), normalized_id


_resolve_cached_id = functools.lru_cache(maxsize=_CACHE_SIZE)(resolve_id)


def resolve_ids(ids: Collection[str]) -> list[tuple[bytes, str | None]]:
    """Return `resolve_id` of each ID. Records share most IDs, so short ones are cached."""
    is_short = len(ids) <= _CACHE_SIZE and max(map(len, ids), default=0) <= _MAX_CACHED_LENGTH
    return list(map(_resolve_cached_id if is_short else resolve_id, ids))


def compute_name_key(name: str) -> bytes:
    """Return the key of a normalized ID that is not a SHA-256 digest."""
    return hashlib.sha256(NAME_DOMAIN + name.encode()).digest()
