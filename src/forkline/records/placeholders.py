"""A validated roster, and the placeholders of its entries.

A *cell* is one repeat of one test by one *owner*: the entry's trial, or else its worker. The
*placeholder* of an entry with tests is a stored record with a null for each of its cells. The nulls
are in one column, which stands for every metric. The worker ID of an entry that has none is its
trial. The retry is PLACEHOLDER_RETRY, which validation refuses in a submitted record.
"""

import bisect
import heapq
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import lru_cache
from operator import attrgetter
from typing import Any, NoReturn

import msgspec
import numpy as np
import numpy.typing as npt

from forkline.errors import InvalidRecordError
from forkline.records import canonical, record_limits, validation
from forkline.records.identifiers import resolve_ids
from forkline.records.record_layout import (
    DEFAULT_METRIC,
    KEY_SIZE,
    PLACEHOLDER_RETRY,
    TEST_CASE_MASK,
)
from forkline.records.roster_entries import (
    RosterLike,
    check_roster_size,
    convert_record_errors,
    map_test_tags,
    merge_tags,
    pack_roster,
    parse_ranges,
    validate_entry,
)
from forkline.records.score_columns import ScoreColumn, encode_columns
from forkline.records.score_summary import NULL_SUMMARY
from forkline.records.validation import build_field_error, check_limit
from forkline.schema import MAX_ROSTER_LENGTH, PackedRosterEntry, Roster

MAX_PLACEHOLDER_BYTES = 2**30  # of all keys, names and tags, which each entry repeats
# One sort holds the GIL until it ends, so a thread sorts this many IDs at a time.
_SORTED_SLICE_LENGTH = 4096
_EXPANDED_TEST_COUNT = 2**18  # at a time, which bounds the temporary arrays
_NIL = msgspec.msgpack.encode(None)
_RANGES = re.compile(r"[0-9]{1,9}+(?:-[0-9]{1,9}+)?+(?:,[0-9]{1,9}+(?:-[0-9]{1,9}+)?+)*+")

Integers = npt.NDArray[np.integer[Any]]


class ValidRoster:
    """A roster whose names are normalized as in a record, and whose entries agree.

    Attributes:
        worker_ids: The sorted distinct IDs of the expected workers.
        planned_worker_ids: Those of them whose entries list tests.
        cell_count: The number of distinct cells.

    Raises:
        InvalidRequestError: The roster is invalid, contradicts itself or is past a limit.
    """

    def __init__(self, roster: RosterLike) -> None:
        roster = pack_roster(roster)
        with convert_record_errors():
            check_roster_size(len(roster.entries), 0, len(roster.tests))
            worker_ids = validation.validate_names("roster", roster.worker_ids)
            self._tests = _TestTable(roster)
        self._entries = _validate_entries(roster.entries)
        # The sorted ranks of the tests of each entry, one entry after the other.
        self._ranks, self._bounds = self._tests.expand_entries(self._entries)
        worker_ids += (entry.worker_id for entry in self._entries if entry.worker_id)
        self.worker_ids = _sort_distinct(worker_ids)
        names = {entry.worker_id or entry.trial for entry in self._entries}
        self.planned_worker_ids = {name for name in self.worker_ids if name in names}
        with convert_record_errors():
            if not (self.worker_ids or self._entries):
                raise build_field_error("roster", "non-empty", [])
            check_limit("roster", len(self.worker_ids), MAX_ROSTER_LENGTH, "worker IDs")
        owners = self._group_entries(_get_owner)
        self._check_agreement(owners, "repeats")
        self._check_agreement(self._group_entries(attrgetter("worker_id", "trial")), "lineage")
        self._check_distinct_tests()
        self.cell_count = sum(map(self._count_cells, owners))

    def iterate_placeholders(self) -> Iterator[bytes]:
        """Yield the placeholder of each entry with tests. Equal entries give equal bytes."""
        for index, entry in enumerate(self._entries):
            try:
                placeholder = self._encode_placeholder(entry, self._get_ranks(index))
            except InvalidRecordError:
                with convert_record_errors(_describe_entry(entry)):
                    raise
            yield placeholder

    def _get_ranks(self, index: int) -> Integers:
        return self._ranks[self._bounds[index] : self._bounds[index + 1]]

    def _encode_placeholder(self, entry: PackedRosterEntry, ranks: Integers) -> bytes:
        tests, (estimate, precision, sample_count) = self._tests, NULL_SUMMARY
        return canonical.join_sections(
            estimate,
            precision,
            int(sample_count),
            keys=tests.keys.take(ranks).tobytes(),
            masks=bytes([TEST_CASE_MASK]) * len(ranks),
            path=msgspec.msgpack.encode([*entry.lineage, entry.worker_id or entry.trial]),
            names=_join_section(tests.encoded_names.take(ranks).tolist()),
            metadata=b"",
            tags=_join_section(tests.encoded_tags.take(ranks).tolist()),
            scores=_encode_nulls(len(ranks), entry.repeats),
            has_null=True,
            declaration=canonical.encode_declaration(entry.trial, PLACEHOLDER_RETRY),
        )

    def _group_entries(self, get_key: Callable[[PackedRosterEntry], Hashable]) -> list[list[int]]:
        """Return the indexes of the entries of each key."""
        groups = defaultdict(list)
        for index, key in enumerate(map(get_key, self._entries)):
            groups[key].append(index)
        return list(groups.values())

    def _check_agreement(self, groups: list[list[int]], field: str) -> None:
        """Refuse entries of one group that have a common test and differ in `field`."""
        values = list(map(attrgetter(field), self._entries))
        for indexes in groups:
            if len(indexes) == 1 or len(set(map(values.__getitem__, indexes))) == 1:
                continue
            values_by_rank: dict[int, object] = {}
            for index in indexes:
                value = values[index]
                with convert_record_errors(_describe_entry(self._entries[index])):
                    for rank in sorted(self._get_ranks(index).tolist(), key=self._tests.get_id):
                        if (other := values_by_rank.setdefault(rank, value)) != value:
                            raise InvalidRecordError(
                                f"{field} of the test {self._tests.get_id(rank)!r} must have one "
                                f"value, got {other!r} and {value!r}"
                            )

    def _check_distinct_tests(self) -> None:
        is_duplicate = self._ranks[1:] == self._ranks[:-1]
        is_duplicate[np.array(self._bounds[1:-1], np.int64) - 1] = False
        for position in np.flatnonzero(is_duplicate)[:1]:
            self._refuse_duplicate(bisect.bisect(self._bounds, position) - 1, self._ranks[position])

    def _refuse_duplicate(self, index: int, rank: int) -> NoReturn:
        with convert_record_errors(_describe_entry(self._entries[index])):
            raise InvalidRecordError(
                f"tests lists {self._tests.get_id(rank)!r} more than once; list it once, and set "
                "repeats"
            )

    def _count_cells(self, indexes: list[int]) -> int:
        """Count the cells of one owner, who has the entries `indexes`.

        Shards of a trial can share tests. Any other test that is listed twice could mean one cell
        or two, so it is refused, unless the whole entry is repeated.
        """
        if len(indexes) == 1:
            [index] = indexes
            return (self._bounds[index + 1] - self._bounds[index]) * self._entries[index].repeats
        repeats_by_rank: dict[int, int] = {}
        for index in {self._get_ranks(index).tobytes(): index for index in indexes}.values():
            entry = self._entries[index]
            repeats = dict.fromkeys(self._get_ranks(index).tolist(), entry.repeats)
            if not entry.trial and (duplicates := repeats.keys() & repeats_by_rank.keys()):
                self._refuse_duplicate(index, min(duplicates))
            repeats_by_rank |= repeats
        return sum(repeats_by_rank.values())


class _TestTable:
    """The distinct tests of a roster. A test's *rank* is its position in the order of the keys."""

    def __init__(self, roster: Roster) -> None:
        resolved = resolve_ids(validation.validate_names("roster.tests", roster.tests))
        names_by_key = dict(resolved)
        keys = sorted(names_by_key)
        ranks_by_key = {key: rank for rank, key in enumerate(keys)}
        ranks = [ranks_by_key[key] for key, _ in resolved]
        self._ranks = np.array(ranks, np.int64)  # by index in `roster.tests`
        self.keys = np.frombuffer(b"".join(keys), f"V{KEY_SIZE}")
        self._names = list(map(names_by_key.__getitem__, keys))
        encoded_tags = [_NIL] * len(keys)
        all_tags = map_test_tags(_encode_tags, _validate_tags(roster))
        for rank, tags in zip(ranks, all_tags, strict=True):
            if (known := encoded_tags[rank]) is not _NIL:  # another spelling of the test
                decoded = (msgspec.msgpack.decode(item) or {} for item in (known, tags))
                tags = _encode_tags(merge_tags(self.get_id(rank), *decoded))
            encoded_tags[rank] = tags
        self.encoded_tags = np.array(encoded_tags, object)
        self.encoded_names = np.array(list(map(msgspec.msgpack.encode, self._names)), object)
        sizes = [
            KEY_SIZE + len((name or "").encode()) + len(encoded_tags[rank])
            for rank, (_, name) in zip(ranks, resolved, strict=True)
        ]
        self._cumulative_sizes = np.cumsum([0, *sizes])

    def get_id(self, rank: int) -> str:
        return self._names[rank] or bytes(self.keys[rank]).hex()

    def expand_entries(self, entries: list[PackedRosterEntry]) -> tuple[Integers, list[int]]:
        """Return the sorted ranks of each entry's tests, concatenated, and the bounds of each.

        A short range can stand for many tests, so the limits are checked before any is expanded.
        """
        if not entries:
            return np.zeros(0, np.int32), [0]
        starts, stops, owners = self._parse_ranges(entries)
        lengths, first_ranges = stops - starts, np.flatnonzero(np.diff(owners, prepend=-1))
        sizes = self._cumulative_sizes[stops] - self._cumulative_sizes[starts]
        test_counts = np.add.reduceat(lengths, first_ranges)
        _check_limits(entries, test_counts, np.add.reduceat(sizes, first_ranges))
        bounds = np.cumsum(np.append(0, test_counts))
        first_entries = np.flatnonzero(np.diff(bounds[:-1] // _EXPANDED_TEST_COUNT, prepend=-1))
        parts = []
        for part in itertools.starmap(
            slice, itertools.pairwise([*first_ranges[first_entries], None])
        ):
            offsets = np.repeat(stops[part] - np.cumsum(lengths[part]), lengths[part])
            ranks = self._ranks.take(offsets + np.arange(len(offsets)))
            ranks |= np.repeat(owners[part] << 32, lengths[part])
            parts.append(np.sort(ranks).astype(np.int32))
        return np.concatenate(parts), bounds.tolist()

    def _parse_ranges(
        self, entries: list[PackedRosterEntry]
    ) -> tuple[Integers, Integers, Integers]:
        """Return the start, the stop and the entry index of every range of `test_indexes`."""
        texts = [entry.test_indexes for entry in entries]
        if _RANGES.fullmatch(text := ",".join(texts)):
            numbers = np.fromstring(text.replace("-", ","), np.int64, sep=",")
            characters = np.frombuffer(f",{text},".encode(), np.uint8)
            is_comma = characters[characters < ord("0")] == ord(",")
            starts, stops = numbers[is_comma[:-1]], numbers[is_comma[1:]] + 1
            if np.all((starts < stops) & (stops <= len(self._ranks))):
                range_counts = [text.count(",") + 1 for text in texts]
                return starts, stops, np.repeat(np.arange(len(texts)), range_counts)
        for entry in entries:  # finds the error
            with convert_record_errors(_describe_entry(entry)):
                parse_ranges(entry.test_indexes, len(self._ranks))
        raise AssertionError("parse_ranges accepts every entry")


def _validate_tags(roster: Roster) -> Roster:
    """Return `roster` with the names and values of its tags normalized."""
    check_limit("roster", len(roster.tags), record_limits.MAX_TAG_NAMES_PER_RECORD, "tag names")
    tags: dict[str, list[str | None]] = {}
    for given_name, values in roster.tags.items():
        name = validation.validate_name("a key of roster.tags", given_name)
        field = f"roster.tags.{name}"
        if len(values) != len(roster.tests) or name in tags:
            raise build_field_error(field, "one list with a value for each test", values)
        normalized = {
            value: value and validation.validate_tag_value(field, value) for value in set(values)
        }
        tags[name] = list(map(normalized.__getitem__, values))
    return msgspec.structs.replace(roster, tags=tags)


def _validate_entries(entries: Sequence[PackedRosterEntry]) -> list[PackedRosterEntry]:
    """Return `validate_entry` of each entry. Plain ones are checked all at once."""
    lineages, repeats = (list(map(attrgetter(name), entries)) for name in ("lineage", "repeats"))
    names = [name for e in entries for name in (e.worker_id, e.trial) if name is not None]
    if (
        set(map(type, lineages)) == {tuple}
        and max(map(len, lineages)) <= record_limits.MAX_LINEAGE_DEPTH
        and validation.are_plain_names([*names, *itertools.chain.from_iterable(lineages)])
        and all(entry.worker_id or entry.trial for entry in entries)
        and set(map(type, repeats)) == {int}
        and 1 <= min(repeats) <= max(repeats) <= record_limits.MAX_REPEATS
    ):
        return list(entries)
    valid_entries = []
    for entry in entries:
        with convert_record_errors(_describe_entry(entry)):
            valid_entries.append(validate_entry(entry))
    return valid_entries


def _check_limits(entries: list[PackedRosterEntry], test_counts: Integers, sizes: Integers) -> None:
    """Check the largest entries, and the sums over all."""
    score_counts = test_counts * [entry.repeats for entry in entries]
    for field, counts, limit, unit in (
        ("tests", test_counts, record_limits.MAX_IDS_PER_RECORD, "test cases"),
        ("it", score_counts, record_limits.MAX_SCORES_PER_RECORD, "tests times repeats"),
    ):
        with convert_record_errors(_describe_entry(entries[counts.argmax()])):
            check_limit(field, int(counts.max()), limit, unit)
    with convert_record_errors():
        check_roster_size(0, int(score_counts.sum()), 0)
        unit = "bytes of stored IDs and tags"
        check_limit("roster", int(sizes.sum()), MAX_PLACEHOLDER_BYTES, unit)


def _get_owner(entry: PackedRosterEntry) -> tuple[str, str | None]:
    return ("worker_id", entry.worker_id) if entry.trial is None else ("trial", entry.trial)


def _describe_entry(entry: PackedRosterEntry) -> str:
    field, name = ("worker_id", entry.worker_id) if entry.worker_id else ("trial", entry.trial)
    return f"the roster entry with {field}={validation.format_value(name)}"


def _encode_tags(tags: dict[str, str]) -> bytes:
    return msgspec.msgpack.encode(tags, order="sorted") if tags else _NIL


def _join_section(values: list[bytes]) -> bytes:
    """Return the names or the tags section, which a record omits if every key's is _NIL."""
    elements = b"".join(values)  # any other element is longer
    return _encode_array_header(len(values)) + elements if len(elements) > len(values) else b""


@lru_cache(maxsize=256)
def _encode_array_header(length: int) -> bytes:
    return msgspec.msgpack.encode([None] * length)[:-length]


@lru_cache(maxsize=4)
def _encode_nulls(test_count: int, repeats: int) -> bytes:
    column = ScoreColumn(DEFAULT_METRIC, [repeats] * test_count, [math.nan] * test_count * repeats)
    return encode_columns([column], bytes([TEST_CASE_MASK]) * test_count)


def _sort_distinct(names: list[str]) -> list[str]:
    starts = range(0, len(names), _SORTED_SLICE_LENGTH)
    merged = heapq.merge(*(sorted(names[i : i + _SORTED_SLICE_LENGTH]) for i in starts))
    return [name for name, _ in itertools.groupby(merged)]
