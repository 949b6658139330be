"""Keeps empty disks from forming a new cluster on a store that an existing cluster has lost.

A node that has runs and finds the store empty writes its cluster ID under `FORMER_CLUSTER_KEY`. The
nodes of any other cluster then stop voting.
"""

from forkline.metadata.registry import RUNS_PREFIX
from forkline.metadata.store import KeyValueStore

FORMER_CLUSTER_KEY = "forkline/former_cluster"  # its value is a cluster ID


async def claim_store(store: KeyValueStore, cluster_id: bytes) -> None:
    """Record that `cluster_id` has runs which `store` lacks, unless that has runs of its own."""
    if await store.get(FORMER_CLUSTER_KEY):
        return
    if not (await store.list_prefix(RUNS_PREFIX, limit=1)).entries:
        await store.commit({FORMER_CLUSTER_KEY: 0}, {FORMER_CLUSTER_KEY: cluster_id})


async def describe_other_claim(store: KeyValueStore, cluster_id: bytes) -> str | None:
    """Return why the nodes of `cluster_id` must not vote, if another has claimed `store`."""
    entry = await store.get(FORMER_CLUSTER_KEY)
    if entry is None or entry.value == cluster_id:
        return None
    return (
        f"a node of cluster {entry.value.hex()} has runs that this metadata store lacks; restart "
        "it with --recover-metadata. For a new cluster, stop that node and delete the key "
        f"{FORMER_CLUSTER_KEY} from the store"
    )
