"""Detecting damage in the metadata store, whose own files have no checksums. No I/O."""

from collections.abc import Mapping
from typing import TypeVar

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.history import includes_run, list_facts
from forkline.metadata.model import Run, decode_value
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


def correct_damaged_copies(copies: Mapping[str, Run]) -> dict[str, Run]:
    """Return a run's copies by node name, each as a majority of its replicas has that version.

    The replicas stored a value when it was new. A node that copied it later, without a checksum,
    may have copied damage.
    """
    originals = [run for name, run in copies.items() if run.has_replica(name)]

    def correct_copy(copy: Run) -> Run:
        for original in () if copy.has_checksum else originals:
            if (original.version, list_facts(original)) == (copy.version, list_facts(copy)):
                count = sum(
                    r.version == copy.version and includes_run(r, original) for r in originals
                )
                if count >= original.primary_stream.majority:
                    return original
        return copy

    return {name: correct_copy(copy) for name, copy in copies.items()}


def require_key_suffix(entry: Entry, name: str) -> None:
    """Raise unless the last part of the key is `name`. The checksum covers only the value."""
    if not entry.key.endswith(f"/{name}"):
        raise DamagedEntryError(entry, f"the value belongs to {name!r}")
