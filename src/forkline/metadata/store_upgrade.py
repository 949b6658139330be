"""The write that keeps earlier releases from reading or changing the metadata store.

Every process of 0.4.0 and 0.5.0 decodes the generation's entry before its first write, and exits if
that has a later format version. Each of its commits compares the entry's revision. So once the
entry is stored again in `FORMAT_VERSION`, such a process cannot start, and a running one commits
nothing more. The releases before 0.4.0 cannot decode any value that has a checksum.

The write would also invalidate the commits of this release's processes. None of them therefore uses
a store that `needs_upgrade`.
"""

from forkline.errors import UnavailableError
from forkline.metadata.model import FORMAT_VERSION, encode_value
from forkline.metadata.registry import GENERATION_KEY, Registry
from forkline.metadata.store import Entry


def needs_upgrade(registry: Registry) -> bool:
    """Whether an earlier release could use the store that `registry` has adopted.

    No release uses a stale store, and the write that begins its recovery has the current version.
    """
    _, entry = registry.generation_entries
    return registry.generation.state != "stale" and not (entry and entry.value[0] == FORMAT_VERSION)


async def upgrade_store(registry: Registry) -> None:
    """Store the adopted generation in the current format version, and adopt that entry."""
    cluster, _ = registry.generation_entries
    value = encode_value(registry.generation)
    if not (revision := await registry.commit({}, {GENERATION_KEY: value})):
        raise UnavailableError("the metadata store changed during its upgrade")
    registry.adopt_generation(cluster, Entry(GENERATION_KEY, value, revision))


async def describe_earlier_peer(
    registry: Registry, name: str | None, protocol_version: int
) -> str | None:
    """Return why a node that is not on a member's directory must not call `upgrade_store`.

    It may have been added to a running cluster with the wrong release, and the upgrade would stop
    that cluster irreversibly. The node `name` does not count as a peer.
    """
    for node in await registry.list_nodes():
        is_peer = node.name != name and node.membership != "removed"
        if is_peer and node.protocol_version < protocol_version:
            return (
                f"node {node.name!r} last ran an earlier release, and a removed node or one on an "
                "empty or replaced data directory does not upgrade the cluster; upgrade a member "
                "that has data, or start this node with the earlier release first"
            )
    return None
