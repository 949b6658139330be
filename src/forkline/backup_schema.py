"""The documents of the HTTP API that backups and restores use."""

from typing import Annotated

import msgspec
from msgspec import Meta

from forkline.schema import RunConfig, RunInfo, RunLabels, RunRequest

UnixTime = Annotated[float, Meta(ge=0, le=10**11)]


class RestoredRunRequest(RunRequest, frozen=True, kw_only=True):
    """The body of `PUT /v1/runs/{run_id}/restore`. Its names are not normalized."""

    # These are as in `RunConfig`, and apply if `roster` was declared lost.
    roster_digest: Annotated[str, Meta(max_length=64)] | None = None
    planned_entry_count: Annotated[int, Meta(ge=0, le=10**9)] = 0
    planned_cell_count: Annotated[int, Meta(ge=0, le=10**9)] = 0


EditCount = Annotated[int, Meta(ge=0)]
# A forced recovery puts the Unix time in the high half of a version. `Meta` takes only 63 bits.
MAX_EDIT_COUNT = 2**64 - 2**32


class EditVersions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What shows whether a request to one cluster has removed a pin or a label."""

    pin_version: EditCount = 0  # increases at every pin and unpin
    label_version: EditCount = 0  # increases at every edit, and can at a restore
    # The log of the clients' label edits. Unlike `label_version`, it tells two histories apart.
    label_edit_count: EditCount = 0
    label_edit_keys: Annotated[tuple[bytes, ...], Meta(max_length=64)] = ()  # the newest last

    def __post_init__(self) -> None:
        if (
            count := max(self.pin_version, self.label_version, self.label_edit_count)
        ) > MAX_EDIT_COUNT:
            raise ValueError(f"a version must be at most {MAX_EDIT_COUNT}, got {count}")


class RestoreOwner(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The entry of a manifest from which a run is being restored."""

    entry_digest: Annotated[str, Meta(max_length=64)]  # of its records, result, labels and pin
    result_digest: Annotated[str, Meta(max_length=64)] | None  # the SHA-256 of the sealed reply
    record_count: Annotated[int, Meta(ge=0, le=10**12)]  # includes the late records

    def is_earlier(self, other: "RestoreOwner") -> bool:
        """Return whether `other` is a later state of the same run."""
        own, others = ((bool(item.result_digest), item.record_count) for item in (self, other))
        return own < others


class RunRestoration(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The body of `POST /v1/runs/{run_id}/restore`: what a backup knows beyond the records."""

    created_at: UnixTime
    auto_seal: bool = False
    lost_disks: Annotated[list[Annotated[str, Meta(max_length=63)]], Meta(max_length=10_000)] = []
    sealed_at: UnixTime | None = None
    result: str | None = None  # the sealed reply, which the run is sealed with byte for byte
    # Of the records, where the result has another: 0.3.0 could seal with the digest of no set.
    record_set_digest: Annotated[str, Meta(max_length=64)] | None = None
    owner: RestoreOwner | None = None  # the run serves no other client until this one finishes

    def __post_init__(self) -> None:
        if (self.result is None) != (self.sealed_at is None):
            raise ValueError("result and sealed_at must be given together")


class RestoreCompletion(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The body of `POST /v1/runs/{run_id}/restore/finish`."""

    labels: RunLabels
    is_pinned: bool
    may_lack_pin: bool = False
    owner: RestoreOwner | None = None
    is_deleted: bool = False  # delete the run instead, unless it has served a client
    sealed_at: UnixTime | None = None  # of a deleted run
    # Those that the run had in this cluster at the backup. Later edits continue from them.
    versions: EditVersions | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if self.sealed_at is not None and not self.is_deleted:
            raise ValueError(f"sealed_at={self.sealed_at} requires is_deleted")


ClusterId = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}$")]


class SegmentRestoration(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The body of `POST /v1/cluster/restore`."""

    cluster_id: ClusterId
    segment: Annotated[str, Meta(pattern=r"^[0-9a-f-]+$", max_length=100)]
    run_ids: list[str] = []  # empty: all
    skipped_run_ids: list[str] = []  # a newer segment has these, in a state that cannot be restored


class RestoredSegment(msgspec.Struct, frozen=True, kw_only=True):
    """What has become of each selected run of a segment."""

    restored_runs: dict[str, str]  # those that the cluster has now, with their states there
    missing_runs: dict[str, str]  # those whose records the bucket lacks, with their states
    conflicting_runs: dict[str, str]  # those that the cluster has otherwise, with the differences
    incomplete_run_ids: list[str] = []  # the restored ones whose late records were not all uploaded
    skipped_sealed_run_ids: list[str] = []  # the skipped ones that this segment could restore
    # Only for the cluster's own ID: the sealed runs that it has as open runs, or with other seals.
    lost_seal_run_ids: list[str] | None = None


UploadId = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}$")]


class UploadedArchive(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    upload_id: UploadId
    record_set_digest: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$")]
    record_count: Annotated[int, Meta(ge=1, le=2**53)]


class ArchivedRunRestoration(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The body of `POST /v1/runs/{run_id}/restore/archives`: a sealed run of a backup."""

    config: RunConfig
    restoration: RunRestoration  # with an `owner`, the run stays `is_restoring`
    completion: RestoreCompletion
    records: UploadedArchive
    roster: UploadedArchive | None = None

    def __post_init__(self) -> None:
        if self.restoration.result is None:
            raise ValueError("restoration.result is required")
        if (self.roster is None) != (self.config.roster_digest is None):
            raise ValueError("roster and config.roster_digest must be given together")


class RunChanges(msgspec.Struct, frozen=True, kw_only=True):
    """The runs that may have changed since a cursor, and the cursor for the next request."""

    run_ids: list[str] | None  # None: any run may have
    cursor: str
    cluster_id: str = ""  # empty: the cluster has a release before 0.6.0
    is_restored_copy: bool = False
    # The cluster has returned to a state from before the request's cursor, or is another cluster.
    has_lost_cursor: bool = False


class RunVersions(EditVersions, frozen=True, kw_only=True, omit_defaults=True):
    """What shows whether a request to this cluster has removed a pin, a label or records."""

    original_versions: dict[str, EditVersions] = {}  # as in `Run`
    loss_epochs: dict[str, int] = {}  # by node: the last epoch whose loss an operator accepted
    # Some of `lost_disks` are due to a restore from the bucket, or to a home group's lost quorum.
    has_unaccepted_loss: bool = False
    has_expired: bool = False  # retention has deleted the run, and not a client


class VersionedRun(msgspec.Struct, frozen=True, kw_only=True):
    """The reply to `GET /v1/runs/{run_id}/versions`. Both fields are of one state of the run."""

    run: RunInfo
    versions: RunVersions


class RunContent(msgspec.Struct, frozen=True, kw_only=True):
    """What a run holds, for a restore to compare with its backup."""

    record_ids: list[str]
    late_record_ids: list[str]
    result: str | None  # the sealed reply
    is_suspended: bool  # it served clients before it became `is_restoring`
    restore_owner: RestoreOwner | None
