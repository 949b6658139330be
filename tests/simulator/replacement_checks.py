"""The invariants of automatic replacements, which hold whatever the nodes' clocks do."""

from collections.abc import Mapping

from forkline.metadata.model import Node, Run, decode_value
from forkline.metadata.registry import MEMBERSHIP_KEY, NODES_PREFIX, RUNS_PREFIX
from forkline.metadata.store import Entry
from tests.simulator.checker import require
from tests.simulator.metadata import Writes


def check_replacement(
    writes: Writes,
    previous_entries: Mapping[str, Entry],
    entries: Mapping[str, Entry],
    replication_factor: int,
) -> tuple[str, str] | None:
    """Check one commit. If it is a step of a replacement, return its kind and the node's name."""

    def decode_values(prefix: str, value_type: type) -> list:
        return [
            decode_value(e.value, value_type) for k, e in entries.items() if k.startswith(prefix)
        ]

    key = next((key for key in writes if key.startswith(NODES_PREFIX)), None)
    if not (key in previous_entries and writes[key]):
        return None
    node, previous = (decode_value(v, Node) for v in (writes[key], previous_entries[key].value))
    if node.membership_version != previous.membership_version + 1:
        return None
    if not node.is_replaced:
        has_rejoined = previous.is_replaced and node.membership == "member"
        return ("rejoined", node.name) if has_rejoined else None
    if MEMBERSHIP_KEY not in writes:  # a recovery of the store has restored an earlier step
        return None
    if node.membership == "draining":
        member_count = sum(
            other.membership == "member" and other.name != node.name
            for other in decode_values(NODES_PREFIX, Node)
        )
        require(member_count >= replication_factor, f"{node.name} is replaced without a spare")
        return "drained_automatically", node.name
    for run in decode_values(RUNS_PREFIX, Run):
        for stream in () if run.is_deleted else run.streams:
            require(
                stream.state == "archived" or node.name not in stream.replicas,
                f"{node.name} is removed automatically while {stream.stream_id} counts on it",
            )
    return "removed_automatically", node.name
