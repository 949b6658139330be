"""The entries of a roster: validation, the packed form and the placeholders."""

import random
import re

import msgspec
import numpy as np
import pytest

from forkline import InvalidRecordError, InvalidRequestError, Record
from forkline.records import canonical
from forkline.records.export import render_ndjson
from forkline.records.formats.partial_format import encode_partial
from forkline.records.formats.roster_format import (
    decode_roster,
    decode_roster_workers,
    encode_roster,
)
from forkline.records.ingest import encode_records, parse_body
from forkline.records.placeholders import ValidRoster
from forkline.records.record_layout import PLACEHOLDER_RETRY
from forkline.records.roster_entries import pack_roster, unpack_roster
from forkline.schema import PackedRosterEntry, Roster
from tests.records.factories import make_digest, make_roster

TAGS = {"a": {"repo": "x"}}


def test_placeholder_is_the_record_of_nulls_with_the_reserved_retry():
    tests = ["a", make_digest(0).upper(), "e\u0301"]
    entry = {"worker_id": "w", "trial": "t", "lineage": ["root"], "tags": TAGS}
    [placeholder] = ValidRoster([entry | {"tests": tests, "repeats": 2}]).iterate_placeholders()
    record = Record.from_dict(entry | {"scores": {test: [None, None] for test in tests}})
    sections = canonical.split_sections(record.to_stored())
    declaration = canonical.encode_declaration("t", PLACEHOLDER_RETRY)
    assert placeholder == canonical.join_sections(*sections._replace(declaration=declaration))


def test_no_request_can_hold_a_placeholder():
    [placeholder] = ValidRoster([{"worker_id": "w", "tests": ["a"]}]).iterate_placeholders()
    for body in render_ndjson(placeholder), encode_partial([placeholder]):
        with pytest.raises(InvalidRecordError, match="retry must be"):
            parse_body(body)
    with pytest.raises(InvalidRecordError, match="retry must be"):
        encode_records([placeholder])


def test_digest_ignores_order_repetition_and_spelling():
    entries = make_roster()
    respelled = [
        entry | {"tests": np.array(entry["tests"][::-1])} if isinstance(entry, dict) else entry
        for entry in reversed(entries * 2)
    ]
    expected = encode_roster(entries)
    assert encode_roster([*respelled, {"worker_id": "w-0"}])[1:] == expected[1:]
    assert (expected.worker_count, expected.placeholder_count, expected.cell_count) == (3, 3, 9)
    assert encode_roster(entries[:-1]).digest != expected.digest


@pytest.mark.parametrize("seed", range(3))
def test_stored_roster_decodes_to_an_equal_roster(seed):
    rng = random.Random(seed)
    tests = [f"{'x' * 1000}{index}" for index in range(400)]  # enough for a compressed frame
    entries = make_roster()
    entries += [{"trial": str(index), "tests": rng.sample(tests, 300)} for index in range(10)]
    stored = encode_roster(entries)
    records = list(stored.records) * 2
    rng.shuffle(records)
    paths = [(canonical.read_path(item), canonical.has_declaration(item)) for item in records]
    decoded = decode_roster(records, decode_roster_workers(paths))
    decoded = msgspec.json.decode(msgspec.json.encode(decoded), type=Roster)
    assert encode_roster(decoded)[1:] == encode_roster(unpack_roster(decoded))[1:] == stored[1:]


def test_packed_form_lists_a_shared_test_once():
    suite = [f"test-{index}" for index in range(100)]
    roster = pack_roster({"worker_id": name, "tests": [*suite, name]} for name in "ab")
    assert roster.tests == [*suite, "a", "b"]
    assert [entry.test_indexes for entry in roster.entries] == ["0-100", "0-99,101"]


def make_entry(**fields):
    return {"worker_id": "w", "tests": ["a"]} | fields


def make_packed_roster(test_indexes, test_count=2, entry_count=1, name="", **fields):
    entry = PackedRosterEntry(worker_id="w", test_indexes=test_indexes, **fields)
    return Roster([], [f"{name}{i}" for i in range(test_count)], {}, [entry] * entry_count)


@pytest.mark.parametrize(
    ("roster", "message"),
    [
        ([], "roster must be a non-empty list"),
        ("w-1", "got 'w-1'"),
        (make_entry(), "roster must be a non-empty list"),
        (["w", 3], "roster[1] must be a non-empty string, got 3"),
        (["w", {"tests": ["a"]}], "roster[1]: worker_id or trial is required"),
        ([make_entry(test=["a"])], "unknown field 'test'; did you mean 'tests'?"),
        ([make_entry(trial=3)], "trial must be a non-empty string, got 3"),
        ([make_entry(tests=[])], "tests must be a non-empty list of test case IDs, got []"),
        ([make_entry(tests="a")], "tests must be a non-empty list of test case IDs, got 'a'"),
        ([make_entry(tests=["a", 7])], "tests[1] must be a non-empty string, got 7"),
        ([make_entry(tests=["a", ""])], "tests[1] must be a non-empty string, got ''"),
        ([make_entry(tests=["a", "a"])], "tests lists 'a' more than once"),
        ([make_entry(tests=["ABCDEF12", "0xabcdef12"])], "tests lists 'abcdef12' more than once"),
        ([make_entry(), make_entry(tests=["b", "a"])], "tests lists 'a' more than once"),
        ([make_entry(repeats=0)], "repeats must be an integer between 1 and 10000, got 0"),
        ([make_entry(repeats=True)], "got True"),
        ([make_entry(lineage="root")], "lineage must be a list of strings, got 'root'"),
        ([make_entry(tags={"repo": "x"})], "tags['repo'] names a test case that tests lacks"),
        ([make_entry(tags={"a": {"repo": 1}})], "tags['a'].repo must be a string, got 1"),
        ([{"trial": "t"}], "trial='t' requires tests"),
        ([{"worker_id": "w", "repeats": 2}], "repeats=2 requires tests"),
        ([make_entry(), make_entry(repeats=2)], "repeats of the test 'a' must have one value"),
        ([make_entry(), make_entry(lineage=["f"])], "lineage of the test 'a' must have one value"),
        ([make_entry(tags=TAGS), make_entry(tags={"a": {"repo": "y"}})], "got 'x' and 'y'"),
        (make_packed_roster("0-2"), "test_indexes must be ranges of indexes below 2, got '0-2'"),
        (make_packed_roster("1-0"), "got '1-0'"),
        (make_packed_roster("0-99", 100, repeats=10_000), "the limit is 500000"),
        (make_packed_roster("0-49", 50, 100, repeats=10_000), "the limit is 33554432"),
        (make_packed_roster("0-999", 1000, 2000, "x" * 1000), "the limit is 1073741824"),
        (make_packed_roster("0", entry_count=250_001), "the limit is 250000"),
        (Roster(["w"], ["a"], {"repo": []}), "roster.tags.repo must be one list"),
        (Roster([]), "roster must be non-empty"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_roster_names_the_field_and_value(roster, message):
    with pytest.raises(InvalidRequestError, match=re.escape(message)):
        ValidRoster(roster)
