"""Decoding entries of the metadata store, whose own files have no checksums. No I/O."""

from typing import TypeVar

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.model import decode_value
from forkline.metadata.store import Entry

T = TypeVar("T")


class DamagedEntryError(UnavailableError):
    """An entry is not what was committed. The store is refused until it has been recovered."""

    def __init__(self, entry: Entry, problem: str) -> None:
        super().__init__(
            f"the metadata store is damaged at key {entry.key!r}: {problem}; restart the nodes "
            "with --recover-metadata to rebuild it from their disks"
        )
        self.entry = entry


def decode_entry(entry: Entry, value_type: type[T]) -> T:
    try:
        return decode_value(entry.value, value_type)
    except CorruptDataError as error:
        raise DamagedEntryError(entry, str(error)) from None


def require_key_suffix(entry: Entry, name: str) -> None:
    """Raise unless the last part of the key is `name`. The checksum covers only the value."""
    if not entry.key.endswith(f"/{name}"):
        raise DamagedEntryError(entry, f"the value belongs to {name!r}")
