"""Why a run cannot be served, in the words that errors, logs and the cluster status share."""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from forkline.metadata.model import Run, get_run_id
from forkline.replication.replica_messages import Blocker

MAX_NAMED_RUNS = 5
MARK_CURRENT_HINT = (
    "If you know that a directory has its node's last writes, stop that node and run "
    "`forkline cluster mark-current DIRECTORY`"
)


def find_removed_quorum(run: Run, removed_names: Collection[str]) -> dict[str, Blocker]:
    """Return the streams of `run` that cannot be served without `removed_names`, by stream ID.

    A stream needs a majority of its replicas until it is archived, and one of them afterwards.
    An uploaded one needs none, because its home group serves it.
    """
    blockers = {}
    for stream in run.streams if removed_names and not run.is_deleted else ():
        names = tuple(sorted(name for name in stream.replicas if name in removed_names))
        min_count = 1 if stream.state == "archived" else stream.majority
        is_reported = not (stream.is_missing or stream.is_abandoned or stream.stored_object)
        if is_reported and len(stream.replicas) - len(names) < min_count:
            is_lost = stream.is_final or len(names) == len(stream.replicas) or run.awaits_roster
            is_sealed = bool(run.result) and stream.kind == "records"
            blockers[stream.stream_id] = Blocker(
                removed_nodes=names,
                is_acceptable=not is_lost,
                may_abandon=stream.is_final and not is_sealed,
                is_sealed=is_sealed,
            )
    return blockers


def find_missing_streams(run: Run) -> Blocker | None:
    """Return why the unsealed `run` can have no result until an operator acts, if so."""
    if names := {name for stream in run.streams if stream.is_missing for name in stream.replicas}:
        return Blocker(missing_nodes=tuple(sorted(names)))
    return Blocker(awaits_roster=True) if run.awaits_roster else None


def group_blockers(blockers: Iterable[tuple[str, Blocker]]) -> dict[Blocker, list[str]]:
    """Return the stream IDs of each distinct blocker.

    No other loss can be accepted in a run whose sealed records are lost, so those are omitted.
    """
    blockers = list(blockers)
    lost_run_ids = {get_run_id(stream_id) for stream_id, blocker in blockers if blocker.is_sealed}
    groups: dict[Blocker, list[str]] = {}
    first_blockers: dict[Blocker, Blocker] = {}  # a group names the directory of its first stream
    for stream_id, blocker in blockers:
        if blocker.is_sealed or get_run_id(stream_id) not in lost_run_ids:
            first = first_blockers.setdefault(replace(blocker, object_directory=""), blocker)
            groups.setdefault(first, []).append(stream_id)
    return groups


def describe_blocker(blocker: Blocker, stream_ids: Sequence[str]) -> str:
    """Name the runs, the nodes that they wait for, and the commands that end the wait."""
    run_ids = sorted(set(map(get_run_id, stream_ids)))
    runs = format_runs(run_ids)
    acceptance = f"cluster accept-loss {run_ids[0] if len(run_ids) == 1 else '--all'}"
    if blocker.seal_error:
        return f"the seal of {runs} does not finish: {blocker.seal_error}"
    if blocker.is_restoring:
        return f"the restore of {runs} is unfinished: wait, or repeat `forkline cluster restore`"
    if blocker.awaits_roster:
        return (
            f"the roster of {runs} is not stored: create the run again with the same roster, or "
            "delete it"
        )
    if blocker.object_directory:
        last_resort = "runs delete" if blocker.is_sealed else acceptance
        return (
            f"archives of {runs} have no intact copy in the object store or on "
            f"{format_nodes(blocker.missing_nodes)}. First restore the earlier versions of their "
            f"objects, such as those below {blocker.object_directory}/, or restart a node on its "
            f"original data directory. Only if neither exists, run `forkline {last_resort}`"
        )
    if blocker.is_sealed and blocker.missing_nodes:
        return (
            f"the sealed records of {runs} have no intact copy on "
            f"{format_nodes(blocker.missing_nodes)}. Restart one on its original data directory, "
            "or save the result and run `forkline runs delete`"
        )
    if blocker.missing_nodes:
        return (
            f"the roster or some records of {runs} have no intact copy on "
            f"{format_nodes(blocker.missing_nodes)}. Restart one on its original data directory, "
            f"or run `forkline {acceptance}`"
        )
    if blocker.removed_nodes:
        command = acceptance if blocker.is_acceptable or blocker.may_abandon else "runs delete"
        content = "the roster or some records" if blocker.may_abandon else "the records"
        return (
            f"{content} of {runs} are unavailable without the removed "
            f"{advise_start(blocker.removed_nodes)}; or give them up with `forkline {command}`"
        )
    if blocker.damaged_nodes:
        return (
            f"{runs} may lack acknowledged records: the disks of "
            f"{format_nodes(blocker.damaged_nodes)} are empty, old or damaged. Restart them "
            f"on their original data directories, or run `forkline {acceptance}`. "
            f"{MARK_CURRENT_HINT}"
        )
    return f"the recovery of {runs} waits for {advise_start(blocker.awaited_nodes)}"


def advise_start(node_names: Sequence[str]) -> str:
    """Name nodes that do not answer, and the command that brings them back."""
    commands = ", ".join(f"`forkline node --name {name}`" for name in node_names)
    return f"{format_nodes(node_names)}: run {commands}, on an empty directory if the disk is lost"


def format_runs(run_ids: Sequence[str]) -> str:
    runs = ("run " if len(run_ids) == 1 else "runs ") + ", ".join(run_ids[:MAX_NAMED_RUNS])
    omitted_count = len(run_ids) - MAX_NAMED_RUNS
    return f"{runs} and {omitted_count} more" if omitted_count > 0 else runs


def format_nodes(node_names: Sequence[str]) -> str:
    return ("node " if len(node_names) == 1 else "nodes ") + ", ".join(node_names)
