"""The header in which a new client names its URLs, so that a node can say which are its peers'."""

import zlib

URL_DIGESTS_HEADER = "Forkline-Url-Digests"


def compute_url_digest(url: str) -> str:
    """Return six hexadecimal digits, so that a head with 99 digests stays on the fast path."""
    return f"{zlib.crc32(url.encode()) >> 8:06x}"
