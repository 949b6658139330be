"""Request bodies, and the agreement of the compiled paths with the reference encoder."""

import json
import random
import tracemalloc

import pytest
from hypothesis import given
from hypothesis import strategies as st

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import canonical, json_parser, record_limits
from forkline.records.encoding import decode_record, deduplicate_records, encode_record
from forkline.records.export import render_ndjson
from forkline.records.formats.partial_format import encode_partial
from forkline.records.ingest import decode_partial, encode_records, iterate_body, parse_body
from forkline.records.json_record import encode_json_record
from tests.records.factories import (
    PROPERTY_SETTINGS,
    make_digest,
    make_fields,
    make_stored_records,
    make_varied_fields,
    valid_fields,
)

JSON_STYLES = [
    {"separators": (",", ":"), "ensure_ascii": False},
    {},
    {"indent": 2, "sort_keys": True},
]
LINES = [json.dumps(fields) for fields in make_varied_fields()]
STORED = [encode_record(fields) for fields in make_varied_fields()]


@PROPERTY_SETTINGS
@given(valid_fields)
def test_every_path_gives_the_reference_bytes(fields):
    expected = encode_record(fields)
    for style in JSON_STYLES:
        body = json.dumps(fields, **style).encode()
        assert parse_body(body) == [encode_json_record(body)] == [expected]
    assert encode_records([fields, expected, decode_record(expected)]) == [expected] * 3
    assert parse_body(encode_partial([expected])) == [expected]
    exported = render_ndjson(expected)
    assert json.loads(exported) == decode_record(expected).to_dict()
    assert parse_body(exported) == [expected]


def test_exported_record_is_one_line_for_any_line_splitter():
    text = "\n\r\x0b\x0c\x1c\x85\u2028\\\u2029é"
    stored = encode_record(make_fields(worker_id=text, evidence=[text], metadata={text: text}))
    (line,) = render_ndjson(stored).decode().splitlines()
    assert parse_body(line.encode()) == [stored]


@pytest.mark.parametrize("template", ["{:064x}", "{:08x}" + "0" * 56, "f" * 16 + "{:024x}" * 2])
def test_digests_with_a_common_prefix_are_sorted(template):
    numbers = random.Random(0).choices(range(4000), k=3000)
    fields = make_fields(evidence=[template.format(number % 7, number) for number in numbers])
    fields["evidence"] += [template.format(number, 0) for number in numbers]
    assert parse_body(json.dumps(fields).encode()) == [encode_record(fields)]


@pytest.mark.parametrize(
    "body",
    [
        "[" + ",".join(LINES) + "]",
        "\n".join(LINES),
        "\ufeff\r\n" + "\r\n\r\n".join(LINES) + "\r\n",
        "".join(f"\ufeff[{line}]\n" for line in LINES),
        " [ " + " , ".join(LINES) + " ] []",
    ],
    ids=["array", "ndjson", "windows", "concatenated", "spaces"],
)
def test_body_forms_give_records_in_request_order(body):
    assert parse_body(body.encode()) == STORED


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (b"", "empty"),
        (b" \n", "empty"),
        (b"null", "expected a record"),
        (b"[[]]", "expected a record"),
        (b"{", "malformed JSON"),
        (b'{"worker_id": "\xff"}', "not UTF-8"),
        (f"[{LINES[0]}".encode(), "end of input"),
        (f"[{LINES[0]},]".encode(), "expected a record"),
        (f"[{LINES[0]}{LINES[1]}]".encode(), "expected ','"),
        (f"{LINES[0]} trailing".encode(), "trailing"),
        (LINES[0].replace('"]', '",]', 1).encode(), "malformed JSON"),
        (LINES[0].replace("200", "2 00").encode(), "malformed JSON"),
        (LINES[0].replace('"prompt"', '"test_case"').encode(), "evidence.test_case occurs more"),
        (LINES[0].replace("{", '{"estimate": 1,', 1).encode(), "estimate occurs more than once"),
        (LINES[0].replace("{", '{"evid\\u0065nce": ["e"],', 1).encode(), "evidence occurs more"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_body_is_refused(body, message):
    with pytest.raises(InvalidRecordError, match=message):
        parse_body(body)


def test_error_locates_the_record():
    body = "\n".join([LINES[0], "", json.dumps(make_fields(precision=0))])
    with pytest.raises(InvalidRecordError) as caught:
        parse_body(body.encode())
    assert caught.value.details == {"field": "precision", "index": 1, "line": 3}


@pytest.mark.parametrize(
    ("prefix", "unit", "message"),
    [
        (b'{"metadata":', b"[", "metadata has more than 32 levels"),
        (b'{"lineage":[', b"[],", "lineage has more than"),
        (b'{"evidence":[', b'"%s",' % make_digest(0).encode(), "evidence has more than"),
        (b'{"worker_id":"', b"x", "worker_id makes the record larger"),
        (b"", b"[]", "empty arrays"),
        (b"", b"\n", "whitespace"),
        (b"", b"[]" + b" " * 10_000, "whitespace"),
    ],
    ids=["depth", "values", "ids", "size", "empty-arrays", "whitespace", "split-whitespace"],
)
def test_oversized_input_is_refused_within_bounded_memory(prefix, unit, message):
    body = prefix + unit * (20 * 2**20 // len(unit))
    parse_body(LINES[0].encode())
    tracemalloc.start()
    try:
        with pytest.raises(LimitExceededError, match=message):
            parse_body(body)
        assert tracemalloc.get_traced_memory()[1] < 2**20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("limit", "value", "message"),
    [
        ("MAX_RECORDS_PER_BODY", 1, "more than 1 records"),
        ("MAX_BODY_SIZE", 100, r"\d+ bytes; the limit"),
        ("MAX_BODY_SIZE", 1000, "bytes of stored records"),
    ],
)
def test_body_limits(limit, value, message, monkeypatch):
    monkeypatch.setattr(record_limits, limit, value)
    with pytest.raises(LimitExceededError, match=message):
        parse_body(json.dumps([make_fields(evidence=list("abcdefghijklmnopqrst"))] * 2).encode())


def test_large_body_is_parsed_in_slices():
    records = make_stored_records(100, shared_count=0, unique_count=200)
    slices = list(iterate_body(render_ndjson(b"".join(records))))
    assert max(map(len, slices)) <= 20
    assert [stored for part in slices for stored in part] == records


@PROPERTY_SETTINGS
@given(st.integers(1, 300))
def test_chunk_size_does_not_change_records_or_line_numbers(chunk_size):
    text = f"\ufeff[{LINES[0]},\n{LINES[1]}]\n\n\ufeff{LINES[2]}\n{{}}".encode()
    chunks = [text[start : start + chunk_size] for start in range(0, len(text), chunk_size)]
    records = iter(json_parser.RecordParser(chunks))
    assert [next(records) for _ in STORED] == STORED
    with pytest.raises(InvalidRecordError, match=r"line 5 .* worker_id is required"):
        next(records)


def replace_sections(**changes):
    """Return a record whose record ID is correct for sections that are not canonical."""
    return canonical.join_sections(*canonical.split_sections(STORED[1])._replace(**changes))


KEYS = canonical.split_sections(STORED[1]).keys


@pytest.mark.parametrize(
    "changes",
    [
        {"estimate": float("nan")},
        {"estimate": -0.0},
        {"precision": 0.0},
        {"sample_count": 0},
        {"keys": KEYS[32:] + KEYS[:32]},
        {"keys": KEYS[:32] + KEYS[:96]},
        {"keys": b"", "masks": b""},
        {"masks": bytes([1, 1, 1, 0])},
        {"masks": bytes([1, 1, 1, 16])},
        {"masks": bytes([17] * 4)},
        {"path": b"\x90"},
        {"path": b"\x91\xd9\x01w"},
        {"names": b"\x90"},
        {"names": b"\x91\xa1x"},
        {"names": b"\x91\xd9\x40" + KEYS[:32].hex().encode()},
        {"metadata": b'{"b":1,"a":2}'},
        {"metadata": b"{}"},
        {"metadata": b"[" * 5000},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_partial_with_a_non_canonical_record_is_refused(changes):
    assert decode_partial(encode_partial([replace_sections()])) == [STORED[1]]
    with pytest.raises(InvalidRecordError, match="record index 0"):
        parse_body(encode_partial([replace_sections(**changes)]))


def test_partial_with_a_forged_id_or_order_is_refused():
    records = deduplicate_records(STORED)
    for forged in ([bytes(32) + records[0][32:]], records[::-1], records[:1] * 2):
        with pytest.raises(InvalidRecordError, match="record ID"):
            parse_body(encode_partial(forged))


def test_partial_truncated_at_any_offset_is_refused():
    data = encode_partial(deduplicate_records(STORED))
    for size in range(len(data)):
        with pytest.raises(InvalidRecordError):
            decode_partial(data[:size])
