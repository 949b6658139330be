"""The versions of pins and labels that backups and restored runs carry."""

import msgspec
import pytest

from forkline.backup_schema import EditVersions
from forkline.metadata.history import advance_edit_version
from forkline.metadata.model import Generation
from forkline.replication.witness.forced_recovery import MAX_CLOCK_NUMBER


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
@pytest.mark.parametrize("number", [1_800_000_000, MAX_CLOCK_NUMBER])
def test_version_after_a_forced_recovery_is_decoded(codec, number):
    version = advance_edit_version(0, Generation(number=number), has_changed=True)
    versions = EditVersions(pin_version=version, label_version=version)
    assert codec.decode(codec.encode(versions), type=EditVersions) == versions


def test_version_that_the_metadata_cannot_store_is_refused():
    with pytest.raises(msgspec.ValidationError, match="at most"):
        msgspec.json.decode(b'{"pin_version": %d}' % 2**64, type=EditVersions)
