"""Moving the peer ports of a local etcd that 0.1.0 created from HTTP to HTTPS."""

import msgspec

from forkline.metadata.endpoints import Endpoints


async def add_https_peer_urls(endpoints: Endpoints) -> None:
    """Register both schemes for each member, so that the members reach each other with either."""
    response = await endpoints.send_hedged("/v3/cluster/member/list", msgspec.Struct())
    for member in response.members:
        urls = {*member.peer_urls, *(url.replace("http:", "https:") for url in member.peer_urls)}
        request = msgspec.structs.replace(member, peer_urls=sorted(urls))
        await endpoints.send_hedged("/v3/cluster/member/update", request)
