"""Extents are read in their order, and what cannot be read never shows other memory."""

from forkline.reduce.streams.extent_kernel import read_ranges


def test_ranges_are_concatenated_and_unreadable_bytes_are_zeros(tmp_path):
    (path := tmp_path / "segment").write_bytes(b"0123456789")
    with path.open("rb") as file, (tmp_path / "write-only").open("wb") as unreadable:
        descriptor = file.fileno()
        ranges = [(descriptor, 7, 2), (unreadable.fileno(), 0, 2), (descriptor, 8, 4)]
        ranges += [(descriptor, 2**33, 1), (descriptor, 3, 0), (descriptor, 0, 3)]
        assert read_ranges(ranges) == b"78" + bytes(2) + b"89" + bytes(3) + b"012"
    assert read_ranges([]) == b""
