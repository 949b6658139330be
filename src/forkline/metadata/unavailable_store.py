"""A `KeyValueStore` for a process that must neither read nor change the metadata."""

import asyncio
from collections.abc import AsyncIterator
from typing import NoReturn

from forkline.errors import UnavailableError
from forkline.utils.concurrency import MAX_RETRY_DELAY_SECONDS


class UnavailableStore:
    async def _fail_call(self, *arguments: object, **keywords: object) -> NoReturn:
        await asyncio.sleep(MAX_RETRY_DELAY_SECONDS)
        raise UnavailableError("the replica has resumed without the metadata store")

    get = list_prefix = list_range = count_prefix = commit = compact = close = _fail_call
    require_writable = require_headroom = read_usage = list_failing_urls = _fail_call

    def get_refusal(self) -> None:
        """This store sends no request that etcd could refuse."""

    async def iterate_keys(self, prefix: str) -> AsyncIterator[list[str]]:
        yield await self._fail_call()
