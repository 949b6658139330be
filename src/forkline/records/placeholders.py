"""A validated roster, and the placeholders of its entries.

A *cell* is one repeat of one test by one *owner*: the entry's trial, or else its worker. The
*placeholder* of an entry with tests is a stored record with a null for each of its cells. The nulls
are in one column, which stands for every metric. The worker ID of an entry that has none is its
trial. The retry is PLACEHOLDER_RETRY, which validation refuses in a submitted record.
"""

import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from functools import lru_cache
from typing import Any

import msgspec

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
_NIL = msgspec.Raw(msgspec.msgpack.encode(None))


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
        self._entries = list(_validate_entries(roster, self._tests))
        worker_ids += (entry.worker_id for entry in self._entries if entry.worker_id)
        self.worker_ids = _sort_distinct(worker_ids)
        names = {entry.worker_id or entry.trial for entry in self._entries}
        self.planned_worker_ids = {name for name in self.worker_ids if name in names}
        with convert_record_errors():
            if not (self.worker_ids or self._entries):
                raise build_field_error("roster", "non-empty", [])
            check_limit("roster", len(self.worker_ids), MAX_ROSTER_LENGTH, "worker IDs")
        self._check_agreement(_get_owner, "repeats")
        self._check_agreement(lambda entry: (entry.worker_id, entry.trial), "lineage")
        self.cell_count = sum(map(self._count_cells, self._group_entries(_get_owner)))

    def iterate_placeholders(self) -> Iterator[bytes]:
        """Yield the placeholder of each entry with tests. Equal entries give equal bytes."""
        for entry in self._entries:
            with convert_record_errors(_describe_entry(entry)):
                placeholder = self._encode_placeholder(entry)
            yield placeholder

    def _encode_placeholder(self, entry: PackedRosterEntry) -> bytes:
        tests, ranks = self._tests, self._tests.list_ranks(entry)
        ranks.sort()
        estimate, precision, sample_count = NULL_SUMMARY
        return canonical.join_sections(
            estimate,
            precision,
            int(sample_count),
            keys=b"".join(map(tests.keys.__getitem__, ranks)),
            masks=bytes([TEST_CASE_MASK]) * len(ranks),
            path=msgspec.msgpack.encode([*entry.lineage, entry.worker_id or entry.trial]),
            names=_encode_section(list(map(tests.names.__getitem__, ranks)), None),
            metadata=b"",
            tags=_encode_section(list(map(tests.encoded_tags.__getitem__, ranks)), _NIL),
            scores=_encode_nulls(len(ranks), entry.repeats),
            has_null=True,
            declaration=canonical.encode_declaration(entry.trial, PLACEHOLDER_RETRY),
        )

    def _group_entries(
        self, get_key: Callable[[PackedRosterEntry], Hashable]
    ) -> list[list[PackedRosterEntry]]:
        groups = defaultdict(list)
        for entry in self._entries:
            groups[get_key(entry)].append(entry)
        return list(groups.values())

    def _check_agreement(
        self, get_key: Callable[[PackedRosterEntry], Hashable], field: str
    ) -> None:
        """Refuse entries with one key and a common test that differ in `field`."""
        for entries in self._group_entries(get_key):
            if len({getattr(entry, field) for entry in entries}) == 1:
                continue
            values_by_rank: dict[int, object] = {}
            for entry in entries:
                value = getattr(entry, field)
                with convert_record_errors(_describe_entry(entry)):
                    for rank in self._tests.list_ranks(entry):
                        if (other := values_by_rank.setdefault(rank, value)) != value:
                            raise InvalidRecordError(
                                f"{field} of the test {self._tests.get_id(rank)!r} must have one "
                                f"value, got {other!r} and {value!r}"
                            )

    def _count_cells(self, entries: list[PackedRosterEntry]) -> int:
        """Count the cells of one owner.

        Shards of a trial can share tests. Any other test that is listed twice could mean one cell
        or two, so it is refused, unless the whole entry is repeated.
        """
        repeats_by_rank: dict[int, int] = {}
        distinct = {tuple(sorted(self._tests.list_ranks(entry))): entry for entry in entries}
        for ranks, entry in distinct.items():
            repeats = dict.fromkeys(ranks, entry.repeats)
            duplicates = set() if entry.trial else repeats.keys() & repeats_by_rank.keys()
            if len(repeats) < len(ranks):
                duplicates = {left for left, right in itertools.pairwise(ranks) if left == right}
            if duplicates:
                with convert_record_errors(_describe_entry(entry)):
                    raise InvalidRecordError(
                        f"tests lists {self._tests.get_id(min(duplicates))!r} more than once; "
                        "list it once, and set repeats"
                    )
            repeats_by_rank |= repeats
        return sum(repeats_by_rank.values())


class _TestTable:
    """The distinct tests of a roster. A test's *rank* is its position in the order of the keys."""

    def __init__(self, roster: Roster) -> None:
        resolved = resolve_ids(validation.validate_names("roster.tests", roster.tests))
        names_by_key = dict(resolved)
        self.keys = sorted(names_by_key)
        self.names = list(map(names_by_key.__getitem__, self.keys))
        ranks_by_key = {key: rank for rank, key in enumerate(self.keys)}
        self._ranks = [ranks_by_key[key] for key, _ in resolved]  # by index in `roster.tests`
        self.encoded_tags = [_NIL] * len(self.keys)
        all_tags = map_test_tags(_encode_tags, _validate_tags(roster))
        for rank, tags in zip(self._ranks, all_tags, strict=True):
            if (known := self.encoded_tags[rank]) is not _NIL:  # another spelling of the test
                decoded = (msgspec.msgpack.decode(item) or {} for item in (known, tags))
                tags = _encode_tags(merge_tags(self.get_id(rank), *decoded))
            self.encoded_tags[rank] = tags
        sizes = (
            KEY_SIZE + len((name or "").encode()) + len(self.encoded_tags[rank])
            for rank, (_, name) in zip(self._ranks, resolved, strict=True)
        )
        self._cumulative_sizes = [0, *itertools.accumulate(sizes)]

    def get_id(self, rank: int) -> str:
        return self.names[rank] or self.keys[rank].hex()

    def list_ranks(self, entry: PackedRosterEntry) -> list[int]:
        ranks: list[int] = []
        for indexes in parse_ranges(entry.test_indexes, len(self._ranks)):
            ranks += self._ranks[indexes.start : indexes.stop]
        return ranks

    def measure_tests(self, entry: PackedRosterEntry) -> tuple[int, int]:
        """Return the number of the entry's tests and their stored size, without listing them."""
        ranges, sizes = parse_ranges(entry.test_indexes, len(self._ranks)), self._cumulative_sizes
        return sum(map(len, ranges)), sum(sizes[item.stop] - sizes[item.start] for item in ranges)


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


def _validate_entries(roster: Roster, tests: _TestTable) -> Iterator[PackedRosterEntry]:
    """A short range can stand for many tests, so the limits are checked before any is expanded."""
    cell_count = total_size = 0
    for entry in roster.entries:
        with convert_record_errors(_describe_entry(entry)):
            entry = validate_entry(entry)
            test_count, size = tests.measure_tests(entry)
            check_limit("tests", test_count, record_limits.MAX_IDS_PER_RECORD, "test cases")
            score_count = test_count * entry.repeats
            check_limit(
                "it", score_count, record_limits.MAX_SCORES_PER_RECORD, "tests times repeats"
            )
            cell_count, total_size = cell_count + score_count, total_size + size
            check_roster_size(0, cell_count, 0)
            check_limit("roster", total_size, MAX_PLACEHOLDER_BYTES, "bytes of stored IDs and tags")
        yield entry


def _get_owner(entry: PackedRosterEntry) -> tuple[str, str | None]:
    return ("worker_id", entry.worker_id) if entry.trial is None else ("trial", entry.trial)


def _describe_entry(entry: PackedRosterEntry) -> str:
    field, name = ("worker_id", entry.worker_id) if entry.worker_id else ("trial", entry.trial)
    return f"the roster entry with {field}={validation.format_value(name)}"


def _encode_tags(tags: dict[str, str]) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(tags, order="sorted")) if tags else _NIL


def _encode_section(values: list[Any], absent: object) -> bytes:
    """Return the names or the tags section, which a record omits if every key's is `absent`."""
    return b"" if all(value is absent for value in values) else msgspec.msgpack.encode(values)


@lru_cache(maxsize=4)
def _encode_nulls(test_count: int, repeats: int) -> bytes:
    column = ScoreColumn(DEFAULT_METRIC, [repeats] * test_count, [math.nan] * test_count * repeats)
    return encode_columns([column], bytes([TEST_CASE_MASK]) * test_count)


def _sort_distinct(names: list[str]) -> list[str]:
    starts = range(0, len(names), _SORTED_SLICE_LENGTH)
    merged = heapq.merge(*(sorted(names[i : i + _SORTED_SLICE_LENGTH]) for i in starts))
    return [name for name, _ in itertools.groupby(merged)]
