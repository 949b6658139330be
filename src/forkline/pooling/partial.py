"""Mergeable partial results. Only `result` and `explain` need NumPy and Numba."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import TYPE_CHECKING, Self, Unpack

from forkline.records import Record
from forkline.records.encoding import Buffer, deduplicate_records
from forkline.records.formats.partial_format import encode_partial
from forkline.records.ingest import RecordLike, decode_partial, iterate_encoded_records
from forkline.records.roster_entries import RosterLike
from forkline.results import Explanation, Result
from forkline.schema import DEFAULT_CONFIDENCE

if TYPE_CHECKING:
    from forkline.pooling.pool import ScoreArguments


class Partial:
    """An immutable set of records. `merge` is associative, commutative and idempotent on bytes.

    A record's discount depends on records that arrive later, so a Partial keeps each record's
    statistics and provenance. `Partial()` is empty, the identity of `merge`.
    """

    __slots__ = ("_records",)
    is_finite = True  # `submit_many` then groups the records by worker before it sends any

    def __init__(self) -> None:
        self._records: list[bytes] = []

    @classmethod
    def from_records(cls, records: Iterable[RecordLike]) -> Self:
        """Build a Partial from Records or their JSON form. Raises `InvalidRecordError`."""
        return cls.from_stored(iterate_encoded_records(records))

    @classmethod
    def from_stored(cls, stored_records: Iterable[bytes]) -> Self:
        """Build a Partial from stored records that Forkline has already validated."""
        partial = cls()
        partial._records = deduplicate_records(stored_records)
        return partial

    @classmethod
    def from_bytes(cls, data: Buffer) -> Self:
        """Decode and validate the output of `to_bytes`. Raises `InvalidRecordError`."""
        return cls.from_stored(decode_partial(data))

    def to_bytes(self) -> bytes:
        """Return the encoding, which a run accepts as a request body."""
        return encode_partial(self._records)

    def merge(self, *others: "Partial") -> Self:
        """Return the union of this Partial and `others`."""
        for other in others:
            if not isinstance(other, Partial):
                raise TypeError(f"merge expects a Partial, got {type(other).__name__}")
        return self.from_stored(chain(self._records, *(other._records for other in others)))

    def result(
        self,
        confidence: float = DEFAULT_CONFIDENCE,
        fixed_kinds: Iterable[str] = (),
        *,
        roster: RosterLike | None = None,
        **arguments: Unpack["ScoreArguments"],
    ) -> Result:
        """Return what `forkline.pool` returns for these records."""
        from forkline.pooling.pool import pool

        return pool(self, confidence, fixed_kinds, roster=roster, **arguments)

    def explain(
        self,
        confidence: float = DEFAULT_CONFIDENCE,
        fixed_kinds: Iterable[str] = (),
        *,
        roster: RosterLike | None = None,
        **arguments: Unpack["ScoreArguments"],
    ) -> Explanation:
        """Return what `forkline.explain` returns for these records."""
        from forkline.pooling.pool import explain

        return explain(self, confidence, fixed_kinds, roster=roster, **arguments)

    def __iter__(self) -> Iterator[Record]:
        """Yield the records in record ID order, so that `submit_many` accepts a Partial."""
        return map(Record.from_stored, self._records)

    def __len__(self) -> int:
        return len(self._records)

    def __eq__(self, other: object) -> bool:
        return self._records == other._records if isinstance(other, Partial) else NotImplemented

    def __hash__(self) -> int:
        return hash(tuple(self._records))

    def __repr__(self) -> str:
        return f"<Partial of {len(self)} records>"
