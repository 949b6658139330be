"""A run's roster as stored records.

An *ID record* carries a slice of the sorted worker IDs as its lineage, and each entry with tests
has a placeholder (see `forkline.records.placeholders`). A roster is therefore an ordinary stream:
it is replicated, repaired, archived and deleted by the code that does so for any other.
"""

import hashlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import zstandard

from forkline.records import canonical
from forkline.records.encoding import Buffer, iterate_record_views, split_records
from forkline.records.placeholders import ValidRoster
from forkline.records.record_layout import COLUMN_HEADER, RECORD_ID_SIZE
from forkline.records.roster_entries import RosterLike, RosterPacker
from forkline.schema import Roster, RunConfig

# Both are part of the stored format, because the digest depends on them.
_IDS_PER_RECORD = 256
_FIXED_FIELDS = {
    "worker_id": "roster",
    "estimate": 0.0,
    "precision": 1.0,
    "sample_count": 1,
    "evidence": ["roster"],
}
_FRAME_BYTES = 2**21
_ELEMENTS_DECODER = msgspec.msgpack.Decoder(list[msgspec.Raw])


class CompressedRecords:
    """Stored records, in memory. Placeholders repeat their tests, and can take a gigabyte."""

    def __init__(self) -> None:
        self._frames: list[bytes] = []
        self._pending = bytearray()

    def append(self, stored: bytes) -> None:
        """Add one stored record."""
        self._pending += stored
        if len(self._pending) >= _FRAME_BYTES:
            self._frames.append(zstandard.compress(self._pending, level=-5))
            self._pending.clear()

    def __iter__(self) -> Iterator[bytes]:
        for frame in self._frames:
            yield from split_records(zstandard.decompress(frame))
        yield from split_records(self._pending)


class EncodedRoster(NamedTuple):
    records: CompressedRecords
    worker_count: int
    digest: str  # the same for every order and repetition of the entries
    placeholder_count: int
    cell_count: int


class RosterWorkers(NamedTuple):
    """The workers that a roster expects."""

    worker_ids: list[str]  # sorted
    planned_worker_ids: set[str]  # those whose entries list tests


def encode_roster(entries: RosterLike | ValidRoster) -> EncodedRoster:
    """Return the stored form of a roster. Raises `InvalidRequestError`."""
    roster = entries if isinstance(entries, ValidRoster) else ValidRoster(entries)
    records, digest, worker_ids = CompressedRecords(), hashlib.sha256(), roster.worker_ids
    for start in range(0, len(worker_ids), _IDS_PER_RECORD):
        lineage = worker_ids[start : start + _IDS_PER_RECORD]
        stored = canonical.encode_fields(_FIXED_FIELDS | {"lineage": lineage})
        records.append(stored)
        digest.update(stored[:RECORD_ID_SIZE])
    placeholder_ids: set[bytes] = set()
    for stored in roster.iterate_placeholders():
        if (record_id := stored[:RECORD_ID_SIZE]) not in placeholder_ids:
            placeholder_ids.add(record_id)
            records.append(stored)
    digest.update(b"".join(sorted(placeholder_ids)))
    return EncodedRoster(
        records, len(worker_ids), digest.hexdigest(), len(placeholder_ids), roster.cell_count
    )


def count_roster_records(config: RunConfig) -> int:
    """Return how many records the roster of a run with `config` has."""
    return len(range(0, config.expected_workers or 0, _IDS_PER_RECORD)) + config.planned_entry_count


def decode_roster_workers(paths: Iterable[tuple[list[str], bool]]) -> RosterWorkers:
    """Return the workers of a roster's records, which may come in any order or twice.

    `paths` has each record's lineage followed by its worker ID, and whether it is a placeholder.
    """
    slices, placeholder_names = {}, set()
    for path, is_placeholder in paths:
        if is_placeholder:
            placeholder_names.add(path[-1])
        else:
            slices[path[0]] = path[:-1]
    worker_ids = [name for first_name in sorted(slices) for name in slices[first_name]]
    return RosterWorkers(worker_ids, placeholder_names.intersection(worker_ids))


def decode_roster(buffers: Iterable[Buffer], workers: RosterWorkers) -> Roster:
    """Return the roster whose records are in `buffers`, given its `decode_roster_workers`."""
    packer, record_ids, known_tests = RosterPacker(), set[bytes](), set[str]()
    for stored in (stored for buffer in buffers for stored in split_records(buffer)):
        if not canonical.has_declaration(stored) or stored[:RECORD_ID_SIZE] in record_ids:
            continue
        record_ids.add(stored[:RECORD_ID_SIZE])
        sections = canonical.split_sections(stored)
        *lineage, name = canonical.decode_path(sections)
        tests = canonical.decode_ids(sections)
        # Every placeholder of a test has the same tags, so only the first are decoded.
        encoded_tags = _ELEMENTS_DECODER.decode(sections.tags) if sections.tags else []
        tags = {
            test: msgspec.msgpack.decode(encoded) or {}
            for test, encoded in zip(tests, encoded_tags, strict=False)
            if test not in known_tests
        }
        known_tests.update(tags)
        fields = {
            "worker_id": name if name in workers.planned_worker_ids else None,
            "trial": canonical.decode_declaration(sections.declaration)[0],
            "tests": tests,
            "repeats": COLUMN_HEADER.unpack_from(sections.scores)[1],
            "lineage": lineage,
            "tags": tags,
        }
        packer.add_entry(fields)
    packer.worker_ids = workers.worker_ids
    return packer.build_roster()


def iterate_paths(buffers: Iterable[Buffer]) -> Iterator[tuple[bytes, list[str]]]:
    """Yield the ID of each stored record, and its lineage followed by its worker ID."""
    for buffer in buffers:
        for stored in iterate_record_views(buffer):
            yield bytes(stored[:RECORD_ID_SIZE]), canonical.read_path(stored)
