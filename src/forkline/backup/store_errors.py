"""Failed reads of a backup's files that do not prove damage."""

from forkline.errors import CorruptDataError, ObjectStoreError


class UnreadableFileError(CorruptDataError):
    """The device has failed a read of a backup's file. A later read may succeed."""


class UnreadableObjectError(ObjectStoreError, UnreadableFileError):
    """A bucket has failed the reads of one file, and answered another read in between."""


class MissingFileError(CorruptDataError):
    """The store has reported a backup's file as absent, which a bucket can do wrongly."""
