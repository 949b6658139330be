"""The verification of an archive while it is streamed."""

from pathlib import Path

import pytest

from forkline.errors import CorruptDataError
from forkline.records.formats.archive import read_archive_info
from forkline.records.formats.archive_format import HEADER, StreamVerifier

PATHS = sorted((Path(__file__).parents[1] / "fixtures").glob("archive-v*.bin"))


def read_digest(content, chunk_size=2**20):
    verifier = StreamVerifier()
    for start in range(0, len(content), chunk_size):
        verifier.add_bytes(content[start : start + chunk_size])
    return verifier.get_digest()


def test_archives_of_every_version_pass_in_chunks_of_any_size():
    assert len({path.read_bytes()[: len(HEADER)] for path in PATHS}) == 3
    for path in PATHS:
        for chunk_size in 1, 7, 100, 2**20:
            digest = read_digest(path.read_bytes(), chunk_size)
            assert digest == read_archive_info(path).record_set_digest


def test_every_flip_cut_and_extension_fails():
    content = PATHS[-1].read_bytes()
    for offset in range(len(content)):
        flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for damaged in flipped, content[:offset], content + bytes(1 + offset % 40):
            with pytest.raises(CorruptDataError):
                read_digest(damaged)
