"""Whether the cluster's nodes use one location of the object store."""

from typing import NamedTuple

from forkline.errors import UnavailableError
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import PeerRequest, call_replicas

CHECK_TIMEOUT_SECONDS = 2.0  # a peer may have to read an object


class CheckLocation(PeerRequest, frozen=True):
    """Reply: whether the node has `url`, and can read the object `key` if there is one.

    A node without an object store replies None.
    """

    url: str
    key: str | None


class LocationComparison(NamedTuple):
    """A node that answers, but has no object store, is in none of the lists."""

    same_names: list[str]  # includes this node
    other_names: list[str]
    silent_names: list[str]


def get_store_url(context: NodeContext) -> str:
    return (context.settings.object_store_url or "").rstrip("/")


async def compare_locations(context: NodeContext, new_key: str | None = None) -> LocationComparison:
    """Compare the nodes' URLs. `new_key`, which this node has just written, covers endpoints too.

    Raises:
        UnavailableError: no majority of the nodes answers.
    """
    settings, nodes = context.settings, await context.directory.refresh()
    peer_names = sorted(nodes.keys() - {settings.name, *context.directory.list_removed_names()})
    requests = dict.fromkeys(peer_names, CheckLocation(get_store_url(context), new_key))
    replies = await call_replicas(context.transport, requests, object, CHECK_TIMEOUT_SECONDS)
    silent_names = [name for name in peer_names if name not in replies]
    if len(silent_names) > len(replies):
        raise UnavailableError(
            f"nodes {', '.join(silent_names)} do not answer, so their object store is unknown"
        )
    return LocationComparison(
        [settings.name, *(name for name, is_same in replies.items() if is_same)],
        [name for name, is_same in replies.items() if is_same is False],
        silent_names,
    )


async def check_location_without_store(request: CheckLocation) -> None:
    """The handler of a node without `--object-store-url`."""
