"""S3, Google Cloud Storage and Azure Blob Storage, through obstore."""

from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import suppress

import obstore

from forkline.archives.tier.object_store import MissingObjectError
from forkline.utils.buckets import MAX_SMALL_BODY_BYTES, convert_errors, open_bucket

READ_CHUNK_BYTES = 2**20
PART_BYTES = 16 * 2**20  # S3 allows 10,000 parts, so an archive can have 156 GiB
MAX_CONCURRENT_PARTS = 2
LIST_PAGE_SIZE = 1000


class RemoteObjectStore:
    """`ObjectStore` on a bucket."""

    def __init__(self, url: str) -> None:
        self._store = open_bucket(url)
        self._upload_store = open_bucket(url, is_for_uploads=True)

    async def write_object(self, key: str, content: bytes | AsyncIterator[bytes]) -> None:
        is_small = isinstance(content, bytes) and len(content) <= MAX_SMALL_BODY_BYTES
        with convert_errors("write", key):
            await obstore.put_async(
                self._store if is_small else self._upload_store,
                key,
                content,
                chunk_size=PART_BYTES,
                max_concurrency=MAX_CONCURRENT_PARTS,
            )

    async def read_object(self, key: str) -> AsyncGenerator[bytes, None]:
        with convert_errors("read", key):
            try:
                reply = await obstore.get_async(self._store, key)
                async for chunk in reply.stream(READ_CHUNK_BYTES):
                    yield bytes(chunk)
            except FileNotFoundError:
                raise MissingObjectError(f"the object store has no object {key!r}") from None

    async def list_keys(self, directory: str) -> list[str]:
        return [key async for keys in self.iterate_keys(directory) for key in keys]

    async def iterate_keys(self, directory: str) -> AsyncGenerator[list[str], None]:
        with convert_errors("list", directory):
            async for entries in obstore.list(self._store, directory, chunk_size=LIST_PAGE_SIZE):
                # obstore lists the marker "DIRECTORY/" of a console's folder without its slash.
                yield [entry["path"] for entry in entries if entry["path"] != directory]

    async def delete_object(self, key: str) -> None:
        with convert_errors("delete", key), suppress(FileNotFoundError):
            await obstore.delete_async(self._store, key)
