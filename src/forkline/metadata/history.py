"""Ordering and merging the copies of a run or a node that the store and the disks hold. No I/O.

A run's value only gains facts: it was created, fenced, sealed with this digest, pinned, deleted.
Copies from one history of the store form a chain under inclusion. A store that was restored and
written again can produce copies of which neither includes the other.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import TypeAlias

from msgspec.structs import replace

from forkline.metadata.group_layout import HomeGroup, Layout
from forkline.metadata.model import Generation, Node, RequestLog, Run

Fact: TypeAlias = tuple[object, ...]

EDITS_PER_GENERATION = 2**32  # even, since the parity of `Run.pin_version` is the pin


def advance_edit_version(version: int, generation: Generation, *, has_changed: bool) -> int:
    """Return a run's `pin_version` or `label_version` after a request, which may change nothing.

    Its high part is the generation, so it outranks every edit of a history that a recovery lost.
    """
    return max(version, generation.number * EDITS_PER_GENERATION + version % 2) + has_changed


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
        if stream.is_evacuated:
            facts.add(("evacuated", *identity))
        if stream.is_final:
            facts.add(("closed", *identity, stream.record_set_digest))
        if stream.incorrect_digest:
            facts.add(("closed", *identity, stream.incorrect_digest))
    return facts


def list_facts_with_result(run: Run) -> set[Fact]:
    """Like `list_facts`, with the sealed reply's digest, which only a tombstone may omit."""
    facts = {("result", run.hash_result(), run.record_count)} if run.result else ()
    return list_facts(run).union(facts)


def has_facts(run: Run, facts: set[Fact]) -> bool:
    """Whether `run` states `facts`, which are from `list_facts_with_result`."""
    missing_facts = facts - list_facts_with_result(run)
    return all(run.is_deleted and fact[0] == "result" for fact in missing_facts)


def includes_run(later: Run | None, earlier: Run) -> bool:
    """Whether `later` can be `earlier`, or follow it in the same history."""
    if later is None or later.version < earlier.version:
        return False
    # One history has one value for each version, but 0.1.0 gave every value version 0.
    if later.version == earlier.version and (later.version or later.revision <= earlier.revision):
        return later == earlier or _clear_revisions(later) == _clear_revisions(earlier)
    return (
        later.pin_version >= earlier.pin_version
        and later.placement_version >= earlier.placement_version
        and later.label_version >= earlier.label_version
        and (later.is_deleted or includes_label_edits(later, earlier))
        and has_facts(later, list_facts_with_result(earlier))
    )


def includes_label_edits(later: Run, earlier: Run) -> bool:
    """Return whether the label log of `later` continues that of `earlier`.

    A restored store can reach the same `label_version` through other edits.
    """
    later_number, earlier_number = (
        r.label_version // EDITS_PER_GENERATION for r in (later, earlier)
    )
    if later_number != earlier_number:
        return later_number > earlier_number
    later_keys = _index_label_edits(later)
    first_position = min(later_keys, default=0)
    return all(
        position < first_position or later_keys.get(position) == key
        for position, key in _index_label_edits(earlier).items()
    )


def _have_forked_labels(left: Run, right: Run) -> bool:
    return not (includes_label_edits(left, right) or includes_label_edits(right, left))


def _index_label_edits(run: Run) -> dict[int, bytes]:
    log = run.request_logs.get("labels", RequestLog())
    return dict(enumerate(log.keys, log.count - len(log.keys)))


def _clear_revisions(run: Run) -> Run:
    """Return `run` without its revisions, which change when a recovery stores it again."""
    streams = tuple(replace(stream, revision=0) for stream in run.streams)
    return replace(run, streams=streams, earlier_revisions=())


def includes_node(later: Node | None, earlier: Node) -> bool:
    """Whether `later` can be `earlier`, or follow it in the same history."""
    return (
        later is not None
        and later.epoch >= earlier.epoch
        and later.membership_version >= earlier.membership_version
        and (
            later.membership_version > earlier.membership_version
            or later.removal_id == earlier.removal_id
        )
    )


def has_conflicting_claims(left: Node | None, right: Node) -> bool:
    """Whether a restored store has given one epoch to two copies of the node's data directory."""
    return (
        left is not None
        and left.directory_id == right.directory_id
        and any(
            right.claim_ids.get(epoch, value) != value for epoch, value in left.claim_ids.items()
        )
    )


def merge_nodes(stored: Node | None, witnessed: Node) -> Node:
    """Return the newest epoch with the newest membership, and no shutdown marker.

    After conflicting claims, each copy of the directory can lack what the other has confirmed. The
    result then has an epoch that neither has claimed, so that both count as old.
    """
    copies = (stored or witnessed, witnessed)
    member = max(copies, key=lambda node: node.membership_version)
    newest = max(copies, key=lambda node: node.epoch)
    # A restored store can give one epoch to two starts, of which only one has found damage.
    starts = [node for node in copies if node.epoch == newest.epoch]
    is_repaired = any(node.is_repaired for node in starts)
    if has_conflicting_claims(stored, witnessed):
        # A disk can have claimed the next epoch without committing it.
        newest = replace(newest, epoch=newest.epoch + 2, claim_ids={})
    return replace(
        copy_membership(newest, member),
        damaged_before_epoch=0 if is_repaired else max(n.damaged_before_epoch for n in starts),
        is_repaired=is_repaired,
        shutdown_marker=None,
    )


def copy_membership(node: Node, source: Node) -> Node:
    """Return `node` with the membership of `source`, which is another entry of the same node."""
    return replace(
        node,
        membership=source.membership,
        is_replaced=source.is_replaced,
        membership_version=source.membership_version,
        removal_id=source.removal_id,
    )


def choose_run(
    stored: Run | None,
    copies: Mapping[str, Run],
    missing_names: Collection[str],
    layouts: Collection[Layout],
) -> Run | None:
    """Return a value with every fact that a client may have been told, or None if that is unknown.

    A client is told a fact only after a majority of the run's home group has witnessed it.

    Args:
        stored: The value in the store under recovery. It counts only if it includes the copies.
        copies: The value on each node that has one.
        missing_names: Nodes whose disks are unreachable or incomplete, so could hold anything.
        layouts: The newest layout of each history of the store.
    """
    candidates = sorted(
        copies.values(),
        key=lambda run: (run.pin_version, run.is_deleted, len(list_facts(run)), run.version),
        reverse=True,
    )
    chosen = next((run for run in candidates if _includes_all(run, candidates)), None)
    if chosen is None:
        required_facts = _list_possibly_confirmed_facts(copies, missing_names, layouts)
        chosen = next((run for run in candidates if has_facts(run, required_facts)), None)
    if chosen is None:
        return None
    labelled = chosen if chosen.is_deleted else _choose_labelled(copies, missing_names, layouts)
    if labelled is None:
        return None
    if chosen.label_version < labelled.label_version or _have_forked_labels(chosen, labelled):
        logs = {**chosen.request_logs, "labels": labelled.request_logs.get("labels", RequestLog())}
        chosen = replace(chosen, request_logs=logs)
    chosen = replace(
        chosen,
        edited_labels=None if chosen.is_deleted else labelled.edited_labels,
        label_version=max(run.label_version for run in candidates),
        version=max(run.version for run in candidates),
        pin_version=candidates[0].pin_version,
    )
    return stored if stored and stored.version and includes_run(stored, chosen) else chosen


def _choose_labelled(
    copies: Mapping[str, Run], missing_names: Collection[str], layouts: Collection[Layout]
) -> Run | None:
    """Return the copy with the newest labels that lack no possibly confirmed edit.

    A restored store takes edits that no majority accepts, and can give them the higher version.
    """

    def may_be_confirmed(run: Run) -> bool:
        holder_names = {
            name
            for name, copy in copies.items()
            if copy.label_version >= run.label_version and not _have_forked_labels(copy, run)
        }.union(missing_names)
        groups = (group for layout in layouts for group in _list_witnesses(copies, layout))
        return any(len(holder_names.intersection(g.names)) >= g.quorum_size for g in groups)

    runs = sorted(copies.values(), key=lambda run: run.label_version, reverse=True)
    for run in runs:
        if not any(_have_forked_labels(run, other) and may_be_confirmed(other) for other in runs):
            return run
    return None


def _includes_all(run: Run, others: list[Run]) -> bool:
    return all(includes_run(run, other) for other in others)


def _list_possibly_confirmed_facts(
    copies: Mapping[str, Run], missing_names: Collection[str], layouts: Collection[Layout]
) -> set[Fact]:
    """Return the facts that a quorum of the home group may have stored.

    The copies of other replicas do not count, because those also store values that the home group
    refuses.
    """
    facts: set[Fact] = set()
    for group in (group for layout in layouts for group in _list_witnesses(copies, layout)):
        holder_counts: Counter[Fact] = Counter()
        for name in copies.keys() & group.names:  # an old disk's node may have held any fact
            held_facts = list_facts_with_result(copies[name])
            holder_counts.update(dict.fromkeys(held_facts, name not in missing_names))
        unknown_count = sum(name in missing_names for name in group.names)
        facts |= {f for f, n in holder_counts.items() if n + unknown_count >= group.quorum_size}
    return facts


def _list_witnesses(copies: Mapping[str, Run], layout: Layout) -> list[HomeGroup]:
    homes = layout.list_homes(next(iter(copies.values())).run_id)
    if layout.has_homes:
        return homes[:1]
    if layout.version and len(copies.keys() & homes[-1].names) >= homes[-1].quorum_size:
        return homes[-1:]
    streams = [run.primary_stream for run in copies.values()]
    return [HomeGroup(stream.replicas, stream.majority) for stream in streams]
