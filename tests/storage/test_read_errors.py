"""Reads with retries, and the comparison of a segment that has unreadable pages."""

import errno
import random

import pytest

from forkline.storage.disk import LocalDisk
from forkline.storage.positions import SegmentPosition, build_replayed_segment, find_lost_entries
from forkline.storage.read_errors import RETRY_COUNT, salvage_file, salvage_ranges
from forkline.storage.segment import PAGE_SIZE, TableEntry

CONTENT = random.Random(0).randbytes(5 * PAGE_SIZE + 100)


class FailingDisk(LocalDisk):
    bad_offsets = ()
    failing_read_count = 0
    error_number = errno.EIO

    def sleep(self, seconds):
        pass

    def read_ranges(self, path, ranges):
        if self.failing_read_count:
            self.failing_read_count -= 1
            raise OSError(self.error_number, "a failed read")
        contents, bad_offsets = [], self.bad_offsets if path == "file" else ()
        for offset, size in ranges:
            end = min([offset + size, *(bad for bad in bad_offsets if bad + PAGE_SIZE > offset)])
            if size and end <= offset:
                raise OSError(errno.EIO, "a bad sector")
            contents += super().read_ranges(path, [(offset, end - offset)])
        return contents


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "file").write_bytes(CONTENT)
    (tmp_path / "identity.json").write_bytes(b"{}")
    return FailingDisk(str(tmp_path))


def test_only_unreadable_pages_are_zeroed(disk):
    rng = random.Random(0)
    for _ in range(300):
        disk.bad_offsets = sorted(rng.sample(range(0, len(CONTENT), PAGE_SIZE), rng.randint(0, 3)))
        expected = bytearray(CONTENT)
        for bad in disk.bad_offsets:
            expected[bad : bad + PAGE_SIZE] = bytes(len(CONTENT[bad : bad + PAGE_SIZE]))
        ranges = [(rng.randrange(len(CONTENT)), rng.randint(1, len(CONTENT))) for _ in range(2)]
        results = salvage_ranges(disk, "file", ranges)
        for (offset, size), (data, offsets) in zip(ranges, results, strict=True):
            assert data == expected[offset : offset + size]
            assert [*offsets] == [b for b in disk.bad_offsets if -PAGE_SIZE < b - offset < size]


@pytest.mark.parametrize("failure_count", range(1, 8 * RETRY_COUNT))
def test_outage_of_the_device_is_never_damage(disk, failure_count):
    disk.failing_read_count = failure_count
    try:
        data, offsets = salvage_file(disk, "file")
    except OSError:
        assert failure_count > RETRY_COUNT
    else:
        assert (data, [*offsets]) == (CONTENT, [])


def test_other_errors_are_no_damage(disk):
    disk.failing_read_count, disk.error_number = 1, errno.EMFILE
    with pytest.raises(OSError, match="a failed read"):
        salvage_file(disk, "file")


def test_page_that_is_readable_again_does_not_hide_an_unreadable_one():
    first, second = (TableEntry("s", b"o", n, 1, 0, 2 * n * PAGE_SIZE, PAGE_SIZE) for n in (0, 1))
    position = SegmentPosition(1, b"salt", 4 * PAGE_SIZE, 1, 1)  # `first` was unreadable then
    without_table = build_replayed_segment([first], [], [3 * PAGE_SIZE])
    assert find_lost_entries([position], {b"salt": without_table}) is None
    without_data = build_replayed_segment([first], [second], [2 * PAGE_SIZE])
    assert find_lost_entries([position], {b"salt": without_data}) == [second]
