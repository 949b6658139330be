"""Ordering and merging the copies of a run or a node that the store and the disks hold. No I/O.

A run's value only gains facts: it was created, fenced, sealed with this digest, pinned, deleted.
Copies from one history of the store form a chain under inclusion. A store that was restored and
written again can produce copies of which neither includes the other.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import TypeAlias

from msgspec.structs import replace

from forkline.metadata.model import Node, Run

Fact: TypeAlias = tuple[object, ...]


def list_facts(run: Run) -> set[Fact]:
    """Return what every later value of `run` must also state."""
    facts: set[Fact] = set()
    if run.is_deleted:
        facts.add(("deleted",))
    if run.sealed_at is not None:
        facts.add(("sealed", run.sealed_at))
    for stream in run.streams:
        identity = (stream.stream_id, stream.opened_at, *sorted(stream.epochs))
        facts.add(("opened", *identity))
        if stream.state != "open":
            facts.add(("fenced", *identity))
        if stream.is_final:
            facts.add(("closed", *identity, stream.record_set_digest))
    return facts


def includes_run(later: Run | None, earlier: Run) -> bool:
    """Whether `later` can be `earlier`, or follow it in the same history."""
    return later is not None and (
        later == earlier
        or (
            later.version >= earlier.version
            and later.pin_version >= earlier.pin_version
            and later.label_version >= earlier.label_version
            and list_facts(later) >= list_facts(earlier)
        )
    )


def includes_node(later: Node | None, earlier: Node) -> bool:
    """Whether `later` can be `earlier`, or follow it in the same history."""
    return (
        later is not None
        and later.epoch >= earlier.epoch
        and later.membership_version >= earlier.membership_version
    )


def merge_nodes(stored: Node | None, witnessed: Node) -> Node:
    """Return the newest epoch with the newest membership, and no shutdown marker."""
    copies = (stored or witnessed, witnessed)
    member = max(copies, key=lambda node: node.membership_version)
    newest = max(copies, key=lambda node: node.epoch)
    return replace(
        newest,
        # Within an epoch, this changes only to 0, once the node has recovered.
        damaged_before_epoch=min(n.damaged_before_epoch for n in copies if n.epoch == newest.epoch),
        membership=member.membership,
        membership_version=member.membership_version,
        shutdown_marker=None,
    )


def choose_run(
    stored: Run | None, copies: Mapping[str, Run], missing_names: Collection[str]
) -> Run | None:
    """Return a value with every fact that a client may have been told, or None if that is unknown.

    A client is told a fact only after a majority of the run's replicas has witnessed it.

    Args:
        stored: The value in the store under recovery. It counts only if it includes the copies.
        copies: The value on each node that has one.
        missing_names: Nodes whose disks are unreachable or incomplete, so could hold anything.
    """
    copies = _exclude_second_creation(stored, copies)
    candidates = sorted(
        copies.values(),
        key=lambda run: (run.pin_version, run.is_deleted, len(list_facts(run)), run.version),
        reverse=True,
    )
    chosen = next((run for run in candidates if _includes_all(run, candidates)), None)
    if chosen is None:
        required_facts = _list_possibly_confirmed_facts(copies, missing_names)
        chosen = next((run for run in candidates if list_facts(run) >= required_facts), None)
    if chosen is None:
        return None
    labelled = max(candidates, key=lambda run: run.label_version)
    chosen = replace(
        chosen,
        edited_labels=None if chosen.is_deleted else labelled.edited_labels,
        label_version=labelled.label_version,
        version=max(run.version for run in candidates),
        pin_version=candidates[0].pin_version,
    )
    return stored if includes_run(stored, chosen) else chosen


def _exclude_second_creation(stored: Run | None, copies: Mapping[str, Run]) -> Mapping[str, Run]:
    """Drop a run that a delayed request created again in the stale store, on other replicas.

    Those replicas store it as they poll, although its creator gets an error.
    """
    if stored is None:
        return copies
    stream = stored.streams[0]
    others = {
        name: run
        for name, run in copies.items()
        if (run.streams[0].opened_at, run.streams[0].epochs) != (stream.opened_at, stream.epochs)
    }
    has_majority = any(len(others) >= run.streams[0].majority for run in others.values())
    return others if has_majority and stored.state == "open" else copies


def _includes_all(run: Run, others: list[Run]) -> bool:
    return all(includes_run(run, other) for other in others)


def _list_possibly_confirmed_facts(
    copies: Mapping[str, Run], missing_names: Collection[str]
) -> set[Fact]:
    holder_counts = Counter(fact for run in copies.values() for fact in list_facts(run))
    facts: set[Fact] = set()
    for run in copies.values():
        stream = run.streams[0]
        unknown_count = sum(n in missing_names and n not in copies for n in stream.replicas)
        facts |= {f for f in list_facts(run) if holder_counts[f] + unknown_count >= stream.majority}
    return facts
