"""Conversion between a roster's list of entries and its packed form, the document `Roster`.

A roster lists what a run should report. An entry is a worker ID, or an object that also names the
tests of a worker or of a trial. Workers share most of their tests, so the packed form lists each
test and its tags once, and an entry refers to them by ranges of indexes.
"""

import contextlib
import functools
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain, compress
from typing import Any, TypeAlias, TypeVar

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.records import record_limits, score_validation, validation
from forkline.records.validation import build_field_error, check_limit
from forkline.schema import MAX_ROSTER_LENGTH, PackedRosterEntry, Roster

T = TypeVar("T")
RosterEntry: TypeAlias = str | Mapping[str, Any]
RosterLike: TypeAlias = Iterable[RosterEntry] | Roster

ENTRY_FIELDS = ("worker_id", "trial", "tests", "repeats", "lineage", "tags")
MAX_PLANNED_ENTRIES = 250_000  # entries that list tests
MAX_LISTED_CELLS = 2**25  # the sum over the entries of their tests times their repeats
MAX_DISTINCT_TESTS = 1_000_000

_RANGE = re.compile(r"([0-9]{1,9})(?:-([0-9]{1,9}))?")


@contextlib.contextmanager
def convert_record_errors(location: str = "") -> Iterator[None]:
    """Raise an error of the validation of record fields as one of the roster, at `location`."""
    try:
        yield
    except InvalidRecordError as error:
        if not location:
            raise InvalidRequestError(str(error), **error.details) from None
        raise InvalidRequestError(f"{location}: {error}", field="roster") from None


def format_ranges(indexes: list[int]) -> str:
    """Return sorted `indexes` as inclusive ranges, such as "0-179,200". A repeated index stays."""
    is_start = [index != previous + 1 for previous, index in zip([-2, *indexes], indexes)]  # noqa: B905
    ranges = zip(compress(indexes, is_start), compress(indexes, [*is_start[1:], True]), strict=True)
    return ",".join(str(first) if first == last else f"{first}-{last}" for first, last in ranges)


def parse_ranges(text: str, test_count: int) -> list[range]:
    """Return the ranges of `format_ranges`, whose indexes must be below `test_count`."""
    ranges = []
    for part in text.split(","):
        match = _RANGE.fullmatch(part)
        indexes = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
        if not indexes or indexes.stop > test_count:
            raise build_field_error("test_indexes", f"ranges of indexes below {test_count}", part)
        ranges.append(indexes)
    return ranges


class RosterPacker:
    """Collects entries, and numbers their tests by first appearance."""

    def __init__(self) -> None:
        self.worker_ids: list[str] = []
        self._test_indexes: dict[str, int] = {}
        self._tags: dict[str, dict[str, str]] = {}  # by test
        self._entries: list[PackedRosterEntry] = []
        self._cell_count = 0

    def add_entry(self, fields: Mapping[str, Any]) -> None:
        """Add an entry that is an object. Raises `InvalidRecordError`."""
        for name in fields:
            if name not in ENTRY_FIELDS:
                raise validation.build_unknown_field_error(name, ENTRY_FIELDS)
        validation.check_distinct_names(fields, "{}")
        given = {name: value for name, value in fields.items() if value is not None}
        tests, tags = given.pop("tests", None), given.pop("tags", None)
        entry = validate_entry(PackedRosterEntry(test_indexes="", **given))
        self.worker_ids += filter(None, [entry.worker_id])
        if tests is None:
            for name in "trial", "repeats", "tags":
                if fields.get(name) is not None:
                    value = validation.format_value(fields[name])
                    raise InvalidRecordError(f"{name}={value} requires tests")
            return
        if not (validation.is_list_like(tests) and len(tests)):
            raise build_field_error("tests", "a non-empty list of test case IDs", tests)
        self._cell_count += len(tests) * entry.repeats
        check_roster_size(len(self._entries) + 1, self._cell_count, len(self._test_indexes))
        entry.test_indexes = format_ranges(sorted(self._number_tests(tests)))
        if tags is not None:
            self._add_tags(tags, set(tests))
        self._entries.append(entry)

    def _number_tests(self, tests: Any) -> list[int]:
        """Validate the tests that are new. Other spellings of one ID get indexes of their own."""
        check_limit("tests", len(tests), record_limits.MAX_IDS_PER_RECORD, "test cases")
        indexes = self._test_indexes
        if set(map(type, tests)) != {str}:
            validation.validate_names("tests", tests)
        new_tests = [str(test) for test in tests if test not in indexes]
        if new_tests and not validation.are_plain_names(new_tests):
            validation.validate_names("tests", tests)
        for test in new_tests:
            indexes.setdefault(test, len(indexes))
        return list(map(indexes.__getitem__, tests))

    def _add_tags(self, tags: object, tests: set[str]) -> None:
        if not isinstance(tags, dict | Mapping):
            raise build_field_error("tags", "an object by test case ID", tags)
        if not tests.issuperset(tags):
            test = validation.format_value(next(test for test in tags if test not in tests))
            raise InvalidRecordError(f"tags[{test}] names a test case that tests lacks")
        added = {test: members for test, members in tags.items() if members != self._tags.get(test)}
        are_plain = score_validation.are_plain_tags(added.values())
        for test, members in added.items():
            if not are_plain:
                members = score_validation.validate_test_tags(f"tags[{test!r}]", members)
            known = self._tags.get(test)
            self._tags[test] = merge_tags(test, known, members) if known else dict(members)

    def build_roster(self) -> Roster:
        """Return the packed form of the entries so far."""
        tags_by_index = [self._tags.get(test, {}) for test in self._test_indexes]
        names = sorted(set(chain.from_iterable(tags_by_index)))
        check_limit("roster", len(names), record_limits.MAX_TAG_NAMES_PER_RECORD, "tag names")
        tags = {name: [members.get(name) for members in tags_by_index] for name in names}
        return Roster(self.worker_ids, list(self._test_indexes), tags, self._entries)


def check_roster_size(entry_count: int, cell_count: int, test_count: int) -> None:
    """Raise `LimitExceededError` if a count is past its limit."""
    check_limit("roster", entry_count, MAX_PLANNED_ENTRIES, "entries with tests")
    check_limit("roster", cell_count, MAX_LISTED_CELLS, "tests times repeats in its entries")
    check_limit("roster", test_count, MAX_DISTINCT_TESTS, "distinct tests")


def validate_entry(entry: PackedRosterEntry) -> PackedRosterEntry:
    """Return `entry` with its names normalized as in a record. Its tests are not checked."""
    if entry.worker_id is None and entry.trial is None:
        raise InvalidRecordError("worker_id or trial is required, got neither")
    worker_id, trial = (
        None if name is None else validation.validate_name(field, name)
        for field, name in (("worker_id", entry.worker_id), ("trial", entry.trial))
    )
    return PackedRosterEntry(
        worker_id=worker_id,
        trial=trial,
        test_indexes=entry.test_indexes,
        repeats=validation.validate_integer("repeats", entry.repeats, 1, record_limits.MAX_REPEATS),
        lineage=tuple(validation.validate_path(entry.lineage, worker_id or trial)[:-1]),
    )


def merge_tags(test: str, known: dict[str, str], added: dict[str, str]) -> dict[str, str]:
    """Return the union of two sets of tags of `test`, which must not contradict each other."""
    for name in sorted(known.keys() & added.keys()):
        if known[name] != added[name]:
            raise InvalidRecordError(
                f"tags[{test!r}].{name} must have one value, got {known[name]!r} and "
                f"{added[name]!r}"
            )
    return known | added


def pack_roster(roster: RosterLike) -> Roster:
    """Return the packed form of `roster`. `ValidRoster` makes the checks across its entries.

    Raises:
        InvalidRequestError: An entry is invalid. The message names its index, field and value.
    """
    if isinstance(roster, Roster):
        return roster
    with convert_record_errors():
        is_list = isinstance(roster, Iterable) and not isinstance(roster, str | bytes | Mapping)
        if not (entries := list(roster) if is_list else []):
            raise build_field_error("roster", "a non-empty list of worker IDs or objects", roster)
        check_limit("roster", len(entries), MAX_ROSTER_LENGTH, "entries")
    if validation.are_plain_names(entries):
        return Roster(list(map(str, entries)))
    packer = RosterPacker()
    for index, entry in enumerate(entries):
        location = f"roster[{index}]"
        with convert_record_errors(location if isinstance(entry, Mapping) else ""):
            if isinstance(entry, Mapping):
                packer.add_entry(entry)
            else:
                packer.worker_ids.append(validation.validate_name(location, entry))
    with convert_record_errors():
        return packer.build_roster()


def unpack_roster(roster: Roster) -> list[Any]:
    """Return the entries of a valid `roster`: the IDs of workers without tests, then objects."""
    planned_ids = {entry.worker_id for entry in roster.entries}
    entries: list[Any] = [name for name in roster.worker_ids if name not in planned_ids]
    tags_by_index = map_test_tags(dict, roster)
    for entry in roster.entries:
        indexes = list(chain.from_iterable(parse_ranges(entry.test_indexes, len(roster.tests))))
        fields = {
            "worker_id": entry.worker_id,
            "trial": entry.trial,
            "tests": list(map(roster.tests.__getitem__, indexes)),
            "repeats": entry.repeats if entry.repeats > 1 else None,
            "lineage": list(entry.lineage),
            "tags": {roster.tests[i]: dict(tags_by_index[i]) for i in indexes if tags_by_index[i]},
        }
        entries.append({name: value for name, value in fields.items() if value})
    return entries


def map_test_tags(convert: Callable[[dict[str, str]], T], roster: Roster) -> list[T]:
    """Return `convert` of the tags of each of `roster.tests`. Equal tags share one call."""

    @functools.cache
    def convert_row(row: tuple[str | None, ...]) -> T:
        pairs = zip(roster.tags, row, strict=True)
        return convert({name: value for name, value in pairs if value is not None})

    rows = zip(*roster.tags.values(), strict=True) if roster.tags else [()] * len(roster.tests)
    return list(map(convert_row, rows))
