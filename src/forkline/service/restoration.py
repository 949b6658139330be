"""The steps by which a run of a backup becomes a run of this cluster.

It first gets `is_restoring`, which keeps every other client from it. It then gets its records,
its times and sealed result, and its late records. The last commit adds its labels and its pin.
"""

import msgspec
from msgspec.structs import replace

from forkline.errors import ConflictError, InvalidRequestError
from forkline.metadata.model import Run
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.replication.reducers import RecordCounts, Selection
from forkline.schema import RestoreCompletion, RunContent, RunRestoration
from forkline.service.lifecycle import Lifecycle, get_restored_digest, require_live
from forkline.service.request_guard import RunRequestGuard
from forkline.service.scaling.run_mover import RunMover


async def restore_run(
    lifecycle: Lifecycle, run_id: str, restoration: RunRestoration, guard: RunRequestGuard
) -> Run:
    """Apply `restoration` to an open run. A repeated call is harmless.

    Raises:
        ConflictError: the run has other records than the result, or another result.
    """
    run = await lifecycle.read_run(run_id)
    if restoration.auto_seal and run.config.expected_workers is None:
        raise InvalidRequestError(f"auto_seal is true, but run {run_id!r} has no expected_workers")
    if run.state == "open" and restoration.result is not None:
        _check_result(run_id, restoration.result)
        expected_digest = get_restored_digest(restoration)
        selection = await lifecycle.select_records(run)
        digest = (await lifecycle.reducers.count_records(selection)).record_set_digest
        if digest != expected_digest or not (selection.has_records or restoration.lost_disks):
            raise ConflictError(
                f"run {run_id!r} has record set digest {digest}, and the result {expected_digest}"
            )

    def apply_restoration(run: Run) -> Run:
        if run.state != "open":
            if restoration.result is None:
                raise ConflictError(f"run {run_id!r} is {run.state}, expected open")
            return run
        if restoration.is_restoring and not run.is_restoring:
            run = replace(run, is_restoring=True, is_suspended=True).advance_placement()
        if restoration.is_restoring:
            run = replace(run, suspension_digest=restoration.record_set_digest)
        stream = run.primary_stream
        # Epoch 0 precedes every disk of this cluster, so it excuses no damage here.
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
        if run.result != restoration.result.encode():
            raise ConflictError(f"run {run_id!r} is sealed with another result")
    elif restoration.is_restoring:
        await RunMover(lifecycle).invalidate_caches(run)
    return run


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
        result=run.result.decode() if run.result else None,
        is_suspended=run.is_suspended,
        suspension_digest=run.suspension_digest,
    )


async def finish_restore(
    lifecycle: Lifecycle, run_id: str, completion: RestoreCompletion, guard: RunRequestGuard
) -> None:
    """Let the run serve clients. A run that has served any keeps its labels and its pin."""

    def apply_completion(run: Run) -> Run:
        if run.is_suspended or not run.is_restoring:
            return replace(run, is_restoring=False, is_suspended=False, suspension_digest=None)
        return replace(
            run,
            is_restoring=False,
            pin_version=run.pin_version + (run.is_pinned != completion.is_pinned),
            edited_labels=None if completion.labels == run.config.labels else completion.labels,
            label_version=run.label_version + 1,
        )

    require_live(await lifecycle.runs.modify_run(run_id, guard.wrap_change(apply_completion)))


class _ResultIdentity(RecordCounts, frozen=True):
    """The fields that the sealed result of every release has. 0.3.0 could seal null bounds."""

    run_id: str | None
    state: str
    method: str


def _check_result(run_id: str, text: str) -> None:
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
