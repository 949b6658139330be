"""Which nodes may have lost a vote, for a recovery that finds conflicting copies. No I/O.

A disk is *unverified* if it may have been rolled back, and its peers have not admitted it since.
"""

from collections.abc import Mapping

from forkline.metadata.history import includes_run
from forkline.metadata.model import Run


def list_uncertain_nodes(copies: Mapping[str, Run], voted_revisions: Mapping[str, int]) -> set[str]:
    """Return the nodes that may have voted for a value in `copies` which their disks now lack.

    A copy that a node stored as a voter is from its true history, so only a successor can be lost.

    Args:
        copies: One run's value on each node that has one.
        voted_revisions: `WitnessHeader.voted_revision` of each node that is yet to be admitted.
    """

    def is_certain(name: str) -> bool:
        own = copies.get(name)
        if own is None or own.revision > voted_revisions[name]:
            return False
        return not any(
            run.version > own.version and includes_run(run, own) for run in copies.values()
        )

    return {name for name in voted_revisions if not is_certain(name)}
