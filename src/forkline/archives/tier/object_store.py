"""An object store as the archive tier sees it. `RemoteObjectStore` implements it."""

from collections.abc import AsyncGenerator, AsyncIterator
from typing import Protocol

from forkline.errors import CorruptDataError


class MissingObjectError(CorruptDataError):
    """The object store reports that an object, or its bucket, does not exist."""


class ObjectStore(Protocol):
    """Keys are relative to `--object-store-url`. Each method can raise `ObjectStoreError`."""

    async def write_object(self, key: str, content: bytes | AsyncIterator[bytes]) -> None:
        """Store `content` atomically: no reader sees a part of it."""

    def read_object(self, key: str) -> AsyncGenerator[bytes, None]:
        """Yield the content in chunks, or raise `MissingObjectError`."""

    async def list_keys(self, directory: str) -> list[str]:
        """Return the keys that start with `directory` and a slash."""

    def iterate_keys(self, directory: str) -> AsyncGenerator[list[str], None]:
        """Yield the keys of `list_keys` in pages."""

    async def delete_object(self, key: str) -> None:
        """Delete the object if it exists."""


async def read_whole_object(store: ObjectStore, key: str) -> bytes:
    return b"".join([chunk async for chunk in store.read_object(key)])
