"""Blocking and asyncio clients of the HTTP API.

`async_client` has the methods, and `sync_client` runs them on a background event loop. A method
builds an `ApiRequest` (`exchange`). `delivery` sends it until a node answers, with failover and
hedging, through `connection_pool`. The package needs only httptools and msgspec.
"""

from forkline.client.async_client import AsyncClient
from forkline.client.sync_client import Client

__all__ = ["AsyncClient", "Client"]
