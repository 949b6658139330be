"""The keys of a cluster's objects, as docs/formats.md specifies them. No I/O."""

import hashlib

from forkline.metadata.model import StoredObject, format_cluster_id
from forkline.storage.creation_tags import remove_creation_tag

LAYOUT_VERSION = 1
HOLDS_DIRECTORY = "holds"


def get_owner_id(stored: StoredObject) -> str:
    """Return the ID of the cluster that has uploaded the object."""
    return stored.key.partition("/")[0]


class ObjectLayout:
    """Formats the keys of one cluster's objects.

    Every key has the cluster's ID, so clusters can share a prefix.
    """

    def __init__(self, cluster_id: bytes | str) -> None:
        """`cluster_id` is the stored ID as bytes, or the public one as a string."""
        directory = cluster_id if isinstance(cluster_id, str) else format_cluster_id(cluster_id)
        self.cluster_id = directory
        self.hold_directory = f"{HOLDS_DIRECTORY}/{directory}"  # other clusters write these
        self._root = f"{directory}/v{LAYOUT_VERSION}"
        self.archive_directory = f"{self._root}/archives"
        self.segment_directory = f"{self._root}/runs"
        self.claim_key = f"{self._root}/claim"

    def is_foreign(self, stored: StoredObject | None) -> bool:
        return stored is not None and not stored.key.startswith(f"{self._root}/")

    def format_marker_key(self, store_id: bytes) -> str:
        return f"{self._root}/markers/{store_id.hex()}"

    def format_stream_directory(self, stream_id: str) -> str:
        """Return the key prefix of the stream's objects.

        It has a hash of the run ID, because providers and their tools escape special characters
        differently.
        """
        run_id, _, stream_number = remove_creation_tag(stream_id).partition("#")
        run_hash = hashlib.sha256(run_id.encode()).hexdigest()[:32]
        return f"{self.archive_directory}/{run_hash}/{stream_number}"

    def format_summary_key(self, stream_id: str, name: str) -> str:
        return f"{self.format_stream_directory(stream_id)}/{name}"

    def format_archive_key(self, stream_id: str, upload_id: bytes) -> str:
        return f"{self.format_stream_directory(stream_id)}/{upload_id.hex()}.archive"
