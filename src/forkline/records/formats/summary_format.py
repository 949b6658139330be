"""The file of a run's summary, as docs/formats.md specifies it. Its payload is opaque here."""

import hashlib
import struct

from xxhash import xxh3_64_intdigest

from forkline.errors import CorruptDataError

SUMMARY_DIRECTORY, SUMMARY_SUFFIX = "summaries", ".summary"
MAX_SUMMARY_HEADER_BYTES = 1024
_MAGIC, _VERSION = b"\x89FLS", 1
_PREFIX = struct.Struct("<4sIQ")  # the magic number, the version, and the checksum of the rest
_NAMES = struct.Struct("<32sH")  # the key, and the size of the stream ID that follows


def format_summary_name(key: bytes) -> str:
    """Return the name of the file, and of the object, whose summary has `key`."""
    return key[:16].hex() + SUMMARY_SUFFIX


def compute_summary_key(identity: bytes) -> bytes:
    """Return the key of the summary that `identity` determines."""
    return hashlib.sha256(identity).digest()


def pack_summary(stream_id: str, key: bytes, payload: bytes) -> bytes:
    """Return the content of a file."""
    rest = b"".join((_NAMES.pack(key, len(stream_id.encode())), stream_id.encode(), payload))
    return _PREFIX.pack(_MAGIC, _VERSION, xxh3_64_intdigest(rest)) + rest


def read_summary_stream_id(header: bytes) -> str:
    """Return the stream ID from the start of a file, without verifying it."""
    start = _PREFIX.size + _NAMES.size
    size = _NAMES.unpack_from(header, _PREFIX.size)[1] if len(header) >= start else 0
    return header[start : start + size].decode(errors="replace")


def is_summary_intact(content: bytes) -> bool:
    """Return whether `content` has this version and passes its checksum."""
    checksum = xxh3_64_intdigest(memoryview(content)[_PREFIX.size :])
    return content.startswith(_PREFIX.pack(_MAGIC, _VERSION, checksum))


def unpack_summary(content: bytes, key: bytes) -> memoryview:
    """Return the payload, or raise `CorruptDataError` unless `content` is intact and has `key`."""
    rest = memoryview(content)[_PREFIX.size :]
    if not (is_summary_intact(content) and content.startswith(key, _PREFIX.size)):
        name = format_summary_name(key)
        raise CorruptDataError(f"the summary {name} has another version, checksum or key")
    return rest[_NAMES.size + _NAMES.unpack_from(rest)[1] :]
