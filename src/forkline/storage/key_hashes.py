"""A set of text keys that takes 8 bytes for each."""

from collections import defaultdict

from xxhash import xxh3_64_digest

BUCKET_COUNT = 4096


class KeyHashes:
    def __init__(self) -> None:
        self._buckets: dict[int, bytearray] = defaultdict(bytearray)

    def __contains__(self, key: str) -> bool:
        bucket, digest = self._find_bucket(key)
        return digest in bucket

    def set_membership(self, key: str, is_member: bool) -> None:
        bucket, digest = self._find_bucket(key)
        offset = bucket.find(digest)
        if is_member and offset < 0:
            bucket.extend(digest)
        elif not is_member and offset >= 0:
            del bucket[offset : offset + len(digest)]

    def _find_bucket(self, key: str) -> tuple[bytearray, bytes]:
        digest = xxh3_64_digest(key.encode())
        return self._buckets[int.from_bytes(digest) % BUCKET_COUNT], digest
