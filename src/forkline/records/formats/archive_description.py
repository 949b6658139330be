"""What an archive says about its run, so that the file is complete without a cluster."""

from typing import Literal

import msgspec

from forkline.errors import CorruptDataError
from forkline.schema import RunConfig

ArchiveContent = Literal["records", "late_records", "roster"]


class ArchiveDescription(msgspec.Struct, frozen=True, kw_only=True):
    """Stored as JSON in the archive's description frame."""

    format_version: Literal[1] = 1
    run_id: str
    content: ArchiveContent
    # The records of a run on several groups are the union of one archive for each part. The count
    # is final only together with `result`.
    part_index: int = 0
    part_count: int = 1
    config: RunConfig
    created_at: float
    sealed_at: float | None = None
    result: msgspec.Raw = msgspec.Raw(b"null")  # with `records`: the sealed reply, byte for byte
    # Only a backup's labels show late records, and the other gaps that a run gains after its seal.
    shows_later_gaps: bool = False


def decode_description(data: bytes) -> ArchiveDescription | None:
    """Return None for an archive of 0.1.0, which has no description."""
    try:
        return msgspec.json.decode(data, type=ArchiveDescription) if data else None
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"cannot decode the archive's description: {error}") from None
