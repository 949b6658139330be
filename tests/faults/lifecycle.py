"""A run's state only moves forward, and every reply describes the run that was created."""

import json
import math
import re
from collections.abc import Iterator, Sequence
from typing import Any, Literal

from tests.faults.history import RESULT_KINDS, Operation, parse_result

Guarantee = Literal[
    "durability", "determinism", "evidence", "monotonic_reads", "single_seal", "contract"
]

Period = tuple[float, float]  # monotonic times of a start and an end

STATES = ("open", "sealing", "sealed", "deleted")
LOST_MAJORITY_MARK = re.compile(r"from the lost disks of [\w-]+, [\w-]+")
OPEN_RUN_MARK = re.compile(r"run '[^']+' was not sealed")
CONFIG_DEFAULTS = {
    "confidence": 0.95,
    "expected_workers": None,
    "auto_seal": False,
    "fixed_kinds": [],
    "partition_count": None,
    "require_scores": False,
    "cluster_by": None,
}
METHOD_OPTION_NAMES = (
    "confidence",
    "fixed_kinds",
    "score_range",
    "cluster_by",
    "branch_depth",
    "metric",
)


def find_lifecycle_errors(
    operations: list[Operation],
    config: dict[str, Any],
    ids_by_line: dict[str, str],
    loss_periods: Sequence[Period],
) -> Iterator[tuple[Guarantee, Operation, str]]:
    """Check the replies for one run, which was created with `config`."""
    states = [(o, state) for o in operations if (state := _infer_state(o))]
    reached_at = {
        name: min((o.ended_at for o, state in states if state == name), default=math.inf)
        for name in STATES
    }
    for operation, state in states:
        for later_state in STATES[STATES.index(state) + 1 :]:
            is_backward = reached_at[later_state] < operation.started_at
            if is_backward and not _is_permitted(operation, state, later_state):
                yield "single_seal", operation, f"the run is {state} after it was {later_state}"
    config = CONFIG_DEFAULTS | config
    yield from _find_mark_errors(
        states, reached_at["sealed"], operations, config, ids_by_line, loss_periods
    )
    for operation in operations:
        if operation.status in (200, 201):
            is_unchecked = operation.kind != "list" and not _infer_state(operation)
            if is_unchecked and reached_at["deleted"] < operation.started_at:
                yield "single_seal", operation, "a request succeeded after the run was deleted"
            for name, value, expected in _list_run_fields(operation, config):
                if value != expected:
                    yield "contract", operation, f"{name} is {value!r}, expected {expected!r}"


def _find_mark_errors(
    states: list[tuple[Operation, str]],
    sealed_at: float,
    operations: list[Operation],
    config: dict[str, Any],
    ids_by_line: dict[str, str],
    loss_periods: Sequence[Period],
) -> Iterator[tuple[Guarantee, Operation, str]]:
    """Every exported record of an open or incomplete run is marked, and none of a complete run.

    Late records make a run without expected workers incomplete. Every record has the run's options.
    """
    open_until = max((o.started_at for o, state in states if state == "open"), default=-math.inf)
    seals = (o for o, state in states if state == "sealed" and o.kind in RESULT_KINDS)
    result = next((parse_result(o) for o in seals if o.status == 200), None)
    has_gap = result and (result["is_incomplete"] or result.get("lost_disks"))
    options = {
        name: sorted(config[name]) if name == "fixed_kinds" else config[name]
        for name in METHOD_OPTION_NAMES
        if config.get(name) != CONFIG_DEFAULTS.get(name)
    }
    # The submissions that may have stored a late record, and the time by which one has.
    submits = [o for o in operations if o.kind == "submit" and o.status != 200]
    refusals = (o for o in submits if o.status == 409)
    late_by = min(
        (o.ended_at for o in refusals if json.loads(o.response).get("late_record_ids")),
        default=math.inf,
    )

    def may_omit_late_records(export: Operation) -> bool:
        exported_ids = set(map(ids_by_line.get, export.response.splitlines()))
        requests = (o.request for o in submits if o.started_at < export.ended_at)
        lines = (line for request in requests for line in request.splitlines())
        return any(ids_by_line[line] not in exported_ids for line in lines)

    def has_temporary_loss(export: Operation) -> bool:
        """A mark names a home group's missing majority, and must end once those disks are back."""
        if not any(
            start < export.ended_at and export.started_at < end for start, end in loss_periods
        ):
            return False
        return LOST_MAJORITY_MARK.search(export.response) is not None and any(
            later.status == 410
            or (
                (later.kind, later.status) == ("export", 200)
                and not LOST_MAJORITY_MARK.search(later.response)
            )
            for later in operations
            if later.started_at > export.ended_at
        )

    for operation in operations:
        if operation.kind not in ("export", "late_export") or operation.status != 200:
            continue
        marks = {'"forkline_incomplete"' in line for line in operation.response.splitlines()}
        is_late_export = operation.kind == "late_export"
        needs_mark = has_gap or (not is_late_export and late_by < operation.started_at)
        allows_mark = has_gap or (not is_late_export and may_omit_late_records(operation))
        allows_mark = allows_mark or has_temporary_loss(operation)
        if False in marks and (True in marks or needs_mark or operation.ended_at < open_until):
            yield "contract", operation, "a record of an open or incomplete run is not marked"
        if True in marks and result and not allows_mark and sealed_at < operation.started_at:
            yield "contract", operation, "a record of a complete run is marked as incomplete"
        if any(_read_options(line) != options for line in operation.response.splitlines()):
            yield "contract", operation, f"a record is not marked with the options {options}"
        own_mark = {operation.run_id} if is_late_export else set()
        if _read_late_marks(operation.response) - own_mark:
            yield "contract", operation, "a record is wrongly marked as late"
        expected_count = None if is_late_export else config.get("expected_workers")
        worker_marks = set(map(_read_worker_mark, operation.response.splitlines()))
        # An export that overlaps the seal may describe either state, and its gap says which.
        is_open = operation.ended_at < open_until or (
            operation.started_at <= sealed_at and OPEN_RUN_MARK.search(operation.response)
        )
        if is_open or not expected_count:
            allowed_marks = {None}
        elif result:
            allowed_marks = {_format_worker_mark(result, expected_count)}
        else:  # No reply has the number of reported workers.
            allowed_marks = {x for x in worker_marks if x and x.endswith(f" of {expected_count}")}
        if worker_marks - allowed_marks:
            yield "contract", operation, f"the workers are marked {worker_marks}"


def _read_worker_mark(line: str) -> str | None:
    if '"forkline_workers"' not in line:
        return None
    return json.loads(line)["metadata"]["forkline_workers"]


def _format_worker_mark(result: dict[str, Any], expected_count: int) -> str:
    if (missing_count := result.get("missing_worker_count")) is None:
        missing_count = max(0, expected_count - result["worker_count"])
    reported_count = expected_count - missing_count if missing_count else result["worker_count"]
    return f"{reported_count} of {expected_count}"


def _read_late_marks(export: str) -> set[str]:
    lines = (line for line in export.splitlines() if '"forkline_late_records"' in line)
    return {json.loads(line)["metadata"]["forkline_late_records"] for line in lines}


def _read_options(line: str) -> Any:
    """Return the options in the mark of an exported line, without defaults."""
    if '"forkline_options"' not in line:
        return {}
    options = json.loads(json.loads(line)["metadata"]["forkline_options"])
    return {name: value for name, value in options.items() if value != CONFIG_DEFAULTS.get(name)}


def _infer_state(operation: Operation) -> str | None:
    """Return the state of the run that the reply implies, if it implies one."""
    if operation.status in (204, 410):
        return "deleted"
    if operation.status == 409:
        return "sealed" if operation.kind == "submit" else "open"
    if operation.status not in (200, 201):
        return None
    if operation.kind in RESULT_KINDS:
        return "sealed" if parse_result(operation)["state"] == "sealed" else "open"
    if operation.kind in ("create", "describe"):
        return json.loads(operation.response)["state"]
    if operation.kind == "list":
        return next((run["state"] for run in json.loads(operation.response)["runs"]), None)
    return "sealed" if operation.kind == "late_export" and operation.response else None


def _is_permitted(operation: Operation, state: str, later_state: str) -> bool:
    """Replicas that have not heard of a fence still serve provisional results."""
    is_provisional = state == "open" and operation.kind in ("read", "labelled_read", "explain")
    return is_provisional and later_state == "sealing"


def _list_run_fields(
    operation: Operation, config: dict[str, Any]
) -> Iterator[tuple[str, object, object]]:
    """Yield the name, value and expected value of each field that the run itself determines."""
    if operation.kind in ("create", "describe"):
        reply = json.loads(operation.response)
        expected_fields = config | {"run_id": operation.run_id}
    elif operation.kind in RESULT_KINDS:
        reply = parse_result(operation)
        expected_fields = {
            "run_id": operation.run_id,
            "expected_workers": config["expected_workers"],
            "is_incomplete": reply["worker_count"] < (config["expected_workers"] or 0),
        }
        if operation.kind == "seal":
            expected_fields["state"] = "sealed"
    else:
        return
    for name, expected in expected_fields.items():
        yield name, reply.get(name), expected
