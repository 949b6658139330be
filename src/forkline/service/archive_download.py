"""Continues the download of an archive on another replica, after a drain or a fault of its node."""

from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing

from xxhash import xxh3_128_digest

from forkline.errors import UnavailableError
from forkline.metadata.model import Stream
from forkline.rpc.node_context import NodeContext
from forkline.service.archive_files import iterate_archive


async def download_archive(
    context: NodeContext,
    locate: Callable[[], Awaitable[tuple[str, Stream]]],
    name: str,
    stream: Stream,
) -> AsyncGenerator[bytes, None]:
    """Yield one file: that of the node `name`, and after a failure the rest of an equal one.

    One replica builds an archive and the others copy it, so most files are equal. One that was
    built again can have its records in another order, so the chunks that were sent are compared
    first. `locate` returns the stream's current replicas.
    """
    chunk_digests: list[bytes] = []  # of the chunks that were yielded
    failed_names: set[str] = set()  # since the last such chunk
    while True:
        try:
            async with aclosing(iterate_archive(context, name, stream)) as chunks:
                for digest in chunk_digests:
                    if xxh3_128_digest(await anext(chunks, b"")) != digest:
                        raise UnavailableError(f"the archive of node {name} has other bytes")
                async for chunk in chunks:
                    chunk_digests.append(xxh3_128_digest(chunk))
                    failed_names.clear()
                    yield chunk
            return
        except UnavailableError:
            if not chunk_digests:  # `iterate_archive` has tried every replica
                raise
            failed_names.add(name)
            _, stream = await locate()
            if not (names := [other for other in stream.replicas if other not in failed_names]):
                raise
            name = names[0]
