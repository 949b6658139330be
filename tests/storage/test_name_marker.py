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
