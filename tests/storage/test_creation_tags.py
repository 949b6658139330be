import pytest

from forkline.storage.archive_store import ArchiveStore
from forkline.storage.creation_tags import add_creation_tag, remove_creation_tag


@pytest.mark.parametrize("stream_id", ["run#0", "run_1#12.3", "a_b.c#0-0123456789abcdef"])
def test_tag_distinguishes_creations_and_changes_no_file_name(stream_id):
    first, second = (add_creation_tag(stream_id, time) for time in (1.7e9, 1.7e9 + 1e-6))
    assert first != second
    assert {remove_creation_tag(item) for item in (stream_id, first, second)} == {stream_id}
    assert ArchiveStore.get_path(first) == ArchiveStore.get_path(stream_id)
