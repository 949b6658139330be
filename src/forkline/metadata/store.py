"""The linearizable key-value interface that etcd and SQLite both implement."""

from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple, Protocol

from forkline.metadata.quota import StoreUsage


class Entry(NamedTuple):
    key: str
    value: bytes
    revision: int  # the store revision of the key's last write


class Snapshot(NamedTuple):
    entries: list[Entry]  # in key order
    revision: int  # the store revision at which `entries` were read


class KeyValueStore(Protocol):
    """A key-value store with revisions and compare-and-swap.

    Every call has a deadline, and raises `UnavailableError` if its outcome is unknown.

    Concurrent calls of `get` are cheap, and so are those of `commit`, which may share a revision.
    """

    async def get(self, key: str) -> Entry | None: ...

    async def list_prefix(
        self, prefix: str, *, after: str = "", limit: int = 0, min_revision: int = 0
    ) -> Snapshot:
        """Read the keys with `prefix` that sort after the key `after`. A `limit` of 0 is none.

        etcd visits all those keys in its index, whatever the `limit` and `min_revision`.
        """

    async def list_range(self, first_key: str, last_key: str, limit: int) -> list[Entry]:
        """Read the first `limit` keys from `first_key` to `last_key`. etcd visits all of them."""

    def iterate_keys(self, prefix: str) -> AsyncIterator[list[str]]:
        """Yield pages of the keys with `prefix`, in order, at a cost that follows their number."""

    async def count_prefix(self, prefix: str) -> int: ...

    async def commit(
        self, expected_revisions: Mapping[str, int], writes: Mapping[str, bytes | None]
    ) -> int | None:
        """Apply `writes` atomically if every key has its expected revision (0: absent).

        A value of None deletes its key. Returns the new store revision, or None if a comparison
        failed. A comparison can fail against an earlier attempt of the same call.

        An attempt that timed out can arrive later, and is applied if its comparisons hold then.
        To exclude that, compare and write a key that exists already or is never deleted.
        """

    async def require_writable(self) -> None:
        """Raise `MetadataQuotaError` if the store is past its quota. It changes nothing."""

    async def require_headroom(self) -> None:
        """Raise `MetadataQuotaError` if the store is too near its quota for a new run."""

    async def read_usage(self) -> StoreUsage | None:
        """Return a recent measurement, or None if the store has no quota or does not report it."""

    def get_refusal(self) -> str | None:
        """Return the last error, if the store is healthy and keeps failing this process's calls."""

    async def list_failing_urls(self) -> list[str]:
        """Return the members that cannot serve now, if the store has several."""

    async def compact(self) -> None:
        """Discard superseded revisions, and lift a quota alarm. Call it every few minutes."""

    async def close(self) -> None: ...
