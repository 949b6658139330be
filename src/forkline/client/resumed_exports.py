"""Continues an export whose connection breaks, as when its node restarts.

Every node sends the same bytes for the same records. So the client requests the export again, and
skips what it has yielded if the new reply begins with exactly those bytes.
"""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import AsyncGenerator

from forkline.client.delivery import ClientSession
from forkline.client.exchange import ApiRequest
from forkline.errors import UnavailableError


async def iterate_export(
    session: ClientSession, request: ApiRequest
) -> AsyncGenerator[bytes, None]:
    """Yield the bytes of one whole reply to `request`, in chunks of whole lines.

    Raises:
        UnavailableError: A reply broke, and the next one did not begin within `timeout_seconds`,
            had other records, or broke no later.
    """
    digest, yielded_size, process_id = hashlib.sha256(), 0, os.getpid()
    reply = await session.send(request)
    earlier_error: UnavailableError | None = None
    while True:
        skipped_digest, unskipped_size, start_size = hashlib.sha256(), yielded_size, yielded_size
        has_same_start = not yielded_size
        try:
            async with contextlib.aclosing(session.iterate_lines(reply)) as chunks:
                async for chunk in chunks:
                    skipped, lines = chunk[:unskipped_size], chunk[unskipped_size:]
                    skipped_digest.update(skipped)
                    unskipped_size -= len(skipped)
                    if skipped and not unskipped_size:
                        if skipped_digest.digest() != digest.digest():
                            break
                        has_same_start = True
                    if lines:
                        digest.update(lines)
                        yielded_size += len(lines)
                        yield lines
        except UnavailableError as error:
            if yielded_size == start_size or os.getpid() != process_id:
                raise earlier_error or error from None
            earlier_error = error
        else:
            if has_same_start:
                return
            raise UnavailableError(f"{earlier_error}, and the run has changed since its start")
        try:
            async with asyncio.timeout(session.options.timeout_seconds):
                reply = await session.send(request)
        except (TimeoutError, UnavailableError):
            raise earlier_error from None
