from hypothesis import given, settings
from hypothesis import strategies as st

from forkline.storage.segment import (
    TableEntry,
    compute_checksum,
    decode_index,
    encode_index,
    encode_table,
    scan_segment,
)

SALT = b"8 bytes!"


def build_segment(payloads, salt=SALT):
    """Return a segment with one commit for each payload, its entries and each commit's end."""
    content, entries, ends = b"", [], []
    for sequence, data in enumerate(payloads):
        entry = TableEntry(
            "r#0", b"o", sequence, 1, compute_checksum(data), len(content), len(data)
        )
        content += data + encode_table(salt, [entry])
        entries.append(entry)
        ends.append(len(content))
    return content, entries, ends


def test_truncation_at_every_offset_keeps_the_complete_commits():
    content, entries, ends = build_segment([b"first", b"second", b"third"])
    for size in range(len(content) + 1):
        expected = [entry for entry, end in zip(entries, ends, strict=True) if end <= size]
        assert scan_segment(SALT, content[:size]) == (expected, [])


def test_a_flipped_bit_at_every_offset_loses_only_its_commit():
    content, entries, ends = build_segment([b"first", b"second", b"third"])
    for offset in range(len(content)):
        damaged = bytearray(content)
        damaged[offset] ^= 0x10
        lost_index = sum(end <= offset for end in ends)
        expected = entries[:lost_index] + entries[lost_index + 1 :]
        assert scan_segment(SALT, bytes(damaged))[0] == expected


def test_previous_content_of_a_recycled_file_is_ignored():
    previous, _, _ = build_segment([b"old"] * 5, salt=b"old salt")
    content, entries, _ = build_segment([b"new"])
    assert scan_segment(SALT, content + previous[len(content) :]) == (entries, [])


def test_any_damage_invalidates_an_index():
    _, entries, _ = build_segment([b"first", b"second"])
    index = encode_index([encode_table(SALT, [entry]) for entry in entries])
    assert decode_index(SALT, index) == entries
    for offset in range(len(index)):
        assert decode_index(SALT, index[:offset]) is None
        assert (
            decode_index(SALT, index[:offset] + bytes([index[offset] ^ 1]) + index[offset + 1 :])
            is None
        )


@settings(derandomize=True)
@given(st.lists(st.binary(max_size=40) | st.just(SALT)))
def test_arbitrary_bytes_hold_no_batch(pieces):
    assert scan_segment(SALT, b"".join(pieces)) == ([], [])
