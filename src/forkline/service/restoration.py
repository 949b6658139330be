"""Giving a run that was filled from a backup the times and the sealed result of its original."""

import msgspec
from msgspec.structs import replace

from forkline.errors import ConflictError, InvalidRequestError
from forkline.metadata.model import Run
from forkline.results import Result
from forkline.schema import RunRestoration
from forkline.service.lifecycle import Lifecycle, require_live
from forkline.service.request_guard import RunRequestGuard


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
        expected_digest = _decode_result(run_id, restoration.result).record_set_digest
        selection = await lifecycle.select_records(run)
        digest = (await lifecycle.reducers.count_records(selection)).record_set_digest
        if digest != expected_digest or not selection.has_records:
            raise ConflictError(
                f"run {run_id!r} has record set digest {digest}, and the result {expected_digest}"
            )

    def apply_restoration(run: Run) -> Run:
        if run.state != "open":
            return run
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
    elif run.state != "open" and run.created_at != restoration.created_at:
        raise ConflictError(f"run {run_id!r} is {run.state}, expected open")
    return run


def _decode_result(run_id: str, text: str) -> Result:
    try:
        result = msgspec.json.decode(text, type=Result)
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"invalid result: {error}", field="result") from None
    if (result.run_id, result.state) != (run_id, "sealed") or not text.endswith("}"):
        raise InvalidRequestError(
            f"invalid result: expected the sealed reply of run {run_id!r}, got a {result.state} "
            f"one of run {result.run_id!r}",
            field="result",
        )
    return result
