"""The steps by which a run of a backup becomes a run of this cluster.

It first gets `is_restoring`, which keeps every other client from it. It then gets its records,
its times and sealed result, and its late records. The last commit adds its labels and its pin.
A restore becomes the run's owner before it sends a record, and only the owner makes that commit.
"""

import hashlib

import msgspec
from msgspec.structs import asdict, replace

from forkline.backup_schema import (
    EditVersions,
    RestoreCompletion,
    RestoreOwner,
    RunContent,
    RunRestoration,
    RunVersions,
)
from forkline.errors import ConflictError, InvalidRequestError
from forkline.metadata.model import RequestLog, Run
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.replication.reducers import RecordCounts, Selection
from forkline.service.background.run_mover import RunMover
from forkline.service.lifecycle import Lifecycle, get_restored_digest, require_live
from forkline.service.request_guard import RunRequestGuard


async def restore_run(
    lifecycle: Lifecycle, run_id: str, restoration: RunRestoration, guard: RunRequestGuard
) -> Run:
    """Apply `restoration` to an open run. A repeated call is harmless.

    Raises:
        ConflictError: the run has other records than the result, or another result.
    """
    run = await lifecycle.read_run(run_id)
    if restoration.auto_seal and not (run.config.expected_workers or run.config.roster_digest):
        raise InvalidRequestError(f"auto_seal is true, but run {run_id!r} has no expected_workers")
    if run.state == "open" and restoration.result is not None:
        check_result(run_id, restoration.result)
        expected_digest = get_restored_digest(restoration)
        selection = await lifecycle.select_records(run)
        digest = (await lifecycle.reducers.count_records(selection)).record_set_digest
        if digest != expected_digest or not (selection.has_records or restoration.lost_disks):
            raise ConflictError(
                f"run {run_id!r} has record set digest {digest}, and the result {expected_digest}"
            )

    def apply_restoration(run: Run) -> Run:
        if restoration.owner:
            run = _set_owner(run, restoration.owner)
        if run.state != "open":
            if not (restoration.result or restoration.owner):
                raise ConflictError(f"run {run_id!r} is {run.state}, expected open")
            return run
        stream = run.primary_stream
        # The lost disks were those of the original cluster. Epoch 0 precedes every disk of this
        # one, so the mark does not accept the loss of a disk here.
        losses = dict.fromkeys(restoration.lost_disks, 0) | stream.accepted_losses
        config = replace(run.config, auto_seal=restoration.auto_seal)
        run = replace(run, config=config, created_at=restoration.created_at)
        run = run.replace_stream(stream.stream_id, accepted_losses=losses)
        if restoration.result is None:
            return run
        # Stored with the fence, so that whichever node finishes the seal publishes these bytes.
        return replace(run, restoration=restoration).fence_records()

    run = require_live(
        await lifecycle.runs.modify_run(run_id, guard.wrap_change(apply_restoration))
    )
    if restoration.result is not None:
        run = await lifecycle.close_records(run_id)
        if run.hash_result() != hashlib.sha256(restoration.result.encode()).digest():
            raise ConflictError(f"run {run_id!r} is sealed with another result")
    elif run.is_suspended and run.state == "open":
        await RunMover(lifecycle).invalidate_caches(run)
    return run


def _set_owner(run: Run, owner: RestoreOwner) -> Run:
    """Return `run` with `owner` as the only restore that may finish it.

    The restore of a later manifest may take over from that of an earlier one, because it has every
    record that the earlier one may still send.
    """
    if run.restore_owner and owner.is_earlier(run.restore_owner):
        raise ConflictError(f"run {run.run_id!r} is being restored from a later manifest")
    if run.is_restoring:
        return replace(run, restore_owner=owner)
    if run.state == "open":
        run = replace(run, is_restoring=True, is_suspended=True, restore_owner=owner)
        return run.advance_placement()
    if not (digest := run.hash_result()) or digest.hex() != owner.result_digest:
        raise ConflictError(f"run {run.run_id!r} is {run.state}, expected open")
    return run  # another restore has finished it


async def read_content(lifecycle: Lifecycle, run_id: str) -> RunContent:
    """Return the run's content. This fails unless its replicas can read its records."""

    async def list_ids(selection: Selection) -> list[str]:
        if not (selection.stream.is_final or selection.has_records):
            return []
        return (
            (await lifecycle.reducers.list_record_ids(selection)).hex(" ", RECORD_ID_SIZE).split()
        )

    run = await lifecycle.read_run(run_id)
    if run.state == "sealing":
        run = await lifecycle.close_records(run_id)
    late_ids = []
    for stream in run.late_streams:
        late_ids += await list_ids(await lifecycle.select_stream(run, stream))
    return RunContent(
        record_ids=await list_ids(await lifecycle.select_records(run)),
        late_record_ids=late_ids,
        result=(await lifecycle.read_result(run)).decode() if run.result else None,
        is_suspended=run.is_suspended,
        restore_owner=run.restore_owner,
    )


def get_edit_versions(run: Run) -> EditVersions:
    log = run.request_logs.get("labels", RequestLog())
    return EditVersions(
        pin_version=run.pin_version,
        label_version=run.label_version,
        label_edit_count=log.count,
        label_edit_keys=log.keys,
    )


def continue_edit_versions(run: Run, versions: EditVersions | msgspec.UnsetType) -> Run:
    """Return a run that has served no client, with the `versions` that it had before its loss.

    Backups and segments from before the loss are compared with its later edits.
    """
    if not versions:
        return run
    is_same_pin = versions.pin_version % 2 == run.is_pinned
    log = RequestLog(versions.label_edit_count, versions.label_edit_keys)
    is_longer = log.count > get_edit_versions(run).label_edit_count
    return replace(
        run,
        pin_version=max(run.pin_version, versions.pin_version if is_same_pin else 0),
        label_version=max(run.label_version, versions.label_version),
        request_logs=run.request_logs | ({"labels": log} if is_longer else {}),
    )


def get_run_versions(run: Run, lost_disks: list[str]) -> RunVersions:
    """`lost_disks` are those of the run's description, which also has the uncommitted ones.

    A restore marks lost disks with the epoch 0, which `loss_epochs` therefore omits.
    """
    missing_disks = (run.missing_witnesses, *(stream.missing_disks for stream in run.streams))
    losses = [
        *(item for stream in run.streams for item in stream.accepted_losses.items()),
        *(item for disks in missing_disks if disks for item in disks.epochs.items()),
    ]
    return RunVersions(
        **asdict(get_edit_versions(run)),
        original_versions=run.original_versions,
        has_expired=run.has_expired,
        loss_epochs={n: epoch for n, epoch in sorted(losses) if epoch and n in run.lost_disks},
        has_unaccepted_loss=lost_disks != run.lost_disks
        or any(
            s.kind == "late_records" and s.is_abandoned and not any(s.accepted_losses.values())
            for s in run.streams
        ),
    )


async def finish_restore(
    lifecycle: Lifecycle, run_id: str, completion: RestoreCompletion, guard: RunRequestGuard
) -> None:
    """Let the run serve clients. A run that has served any keeps its labels and its pin.

    Raises:
        ConflictError: the run has another owner, or serves with other labels or another pin.
    """

    def apply_completion(run: Run) -> Run:
        if not run.is_restoring:
            return run
        if run.restore_owner != completion.owner:
            raise ConflictError(f"the restore of another manifest has taken run {run_id!r} over")
        if not run.is_suspended:
            run = replace(
                run,
                pin_version=run.pin_version + (run.is_pinned != completion.is_pinned),
                edited_labels=None if completion.labels == run.config.labels else completion.labels,
                label_version=run.label_version + 1,
            )
            run = continue_edit_versions(run, completion.versions)
        if completion.may_lack_pin:
            run = replace(run, is_restored_with_uncertain_pin=True)
        return replace(run, is_restoring=False, is_suspended=False, restore_owner=None)

    if completion.is_deleted:
        await lifecycle.delete_run(run_id, guard, is_restore=True, sealed_at=completion.sealed_at)
        return
    run = require_live(await lifecycle.runs.modify_run(run_id, guard.wrap_change(apply_completion)))
    if (run.labels, run.is_pinned) != (completion.labels, completion.is_pinned):
        raise ConflictError(
            f"run {run_id!r} serves with labels={run.labels!r} and is_pinned={run.is_pinned}, not "
            f"{completion.labels!r} and {completion.is_pinned}; a restore does not overwrite that"
        )


class _ResultIdentity(RecordCounts, frozen=True):
    """The fields that the sealed result of every release has. 0.3.0 could seal null bounds."""

    run_id: str | None
    state: str
    method: str


def check_result(run_id: str, text: str) -> None:
    try:
        result = msgspec.json.decode(text, type=_ResultIdentity)
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"invalid result: {error}", field="result") from None
    if (result.run_id, result.state) != (run_id, "sealed") or not text.endswith("}"):
        raise InvalidRequestError(
            f"invalid result: expected the sealed reply of run {run_id!r}, got a {result.state} "
            f"one of run {result.run_id!r}",
            field="result",
        )
