"""A missing marker proves a restore only if the node did not remove it."""

import pytest

from forkline.storage.disk import LocalDisk
from forkline.storage.name_marker import NameMarker


@pytest.mark.parametrize("is_restored", [True, False])
def test_marker_that_a_backup_has_missed_counts_as_replaced(tmp_path, is_restored):
    written, loaded = (NameMarker(LocalDisk(str(tmp_path)), "commit") for _ in range(2))
    written.write(b"1")
    if is_restored:
        [path] = tmp_path.glob("markers/commit.*.*")
        path.unlink()
    else:
        written.remove_original()
    loaded.load()
    assert loaded.is_replaced == is_restored


@pytest.mark.parametrize("is_written", [True, False])
def test_hard_link_is_an_original_only_until_the_next_write(tmp_path, is_written):
    written, loaded = (NameMarker(LocalDisk(str(tmp_path)), "commit") for _ in range(2))
    written.write(b"1")
    [path] = tmp_path.glob("markers/commit.*.*")
    (tmp_path / "link").hardlink_to(path)
    if is_written:
        written.write(b"2")
        loaded.load()
        assert loaded.loaded_value == b"2"
    [current_path] = tmp_path.glob("markers/commit.*.*")
    current_path.unlink()
    (tmp_path / "link").rename(path)
    (restored := NameMarker(LocalDisk(str(tmp_path)), "commit")).load()
    assert (restored.loaded_value, restored.is_replaced) == (
        None if is_written else b"1",
        is_written,
    )
