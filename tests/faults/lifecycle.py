"""A run's state only moves forward, and every reply describes the run that was created."""

import json
import math
from collections.abc import Iterator
from typing import Any, Literal

from tests.faults.history import RESULT_KINDS, Operation, parse_result

Guarantee = Literal[
    "durability", "determinism", "evidence", "monotonic_reads", "single_seal", "contract"
]

STATES = ("open", "sealing", "sealed", "deleted")
CONFIG_DEFAULTS = {
    "confidence": 0.95,
    "expected_workers": None,
    "auto_seal": False,
    "fixed_kinds": [],
    "partition_count": None,
    "require_scores": False,
    "cluster_by": None,
}


def find_lifecycle_errors(
    operations: list[Operation], config: dict[str, Any]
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
    yield from _find_mark_errors(states, reached_at["sealed"], operations)
    config = CONFIG_DEFAULTS | config
    for operation in operations:
        if operation.status in (200, 201):
            for name, value, expected in _list_run_fields(operation, config):
                if value != expected:
                    yield "contract", operation, f"{name} is {value!r}, expected {expected!r}"


def _find_mark_errors(
    states: list[tuple[Operation, str]], sealed_at: float, operations: list[Operation]
) -> Iterator[tuple[Guarantee, Operation, str]]:
    """Every exported record of an open or incomplete run is marked, and none of a complete run."""
    open_until = max((o.started_at for o, state in states if state == "open"), default=-math.inf)
    seals = (o for o, state in states if state == "sealed" and o.kind in RESULT_KINDS)
    result = next((parse_result(o) for o in seals if o.status == 200), None)
    has_gap = result and (result["is_incomplete"] or result.get("lost_disks"))
    for operation in operations:
        if operation.kind not in ("export", "late_export") or operation.status != 200:
            continue
        marks = {'"forkline_incomplete"' in line for line in operation.response.splitlines()}
        if False in marks and (True in marks or has_gap or operation.ended_at < open_until):
            yield "contract", operation, "a record of an open or incomplete run is not marked"
        if True in marks and result and not has_gap and sealed_at < operation.started_at:
            yield "contract", operation, "a record of a complete run is marked as incomplete"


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
    """Replicas that have not heard of a fence or a delete still serve provisional results."""
    is_provisional = state == "open" and operation.kind in ("read", "labelled_read", "explain")
    if later_state == "deleted":
        return is_provisional or operation.kind == "submit"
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
