"""One key in the metadata store whose presence proves that the store includes a disk's copies.

A node checks two of its newest writes, the anchors, to detect a rollback of the store. After an
etcd restore, delayed transactions can recreate those two writes. They cannot recreate a token,
because its commit compares the previous token and every run that it covers.
"""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from forkline.errors import StorageFullError, UnavailableError
from forkline.metadata.model import Run
from forkline.metadata.registry import RUNS_PREFIX
from forkline.replication.witness.witness_store import (
    TokenCoverage,
    WitnessStore,
    get_indexed_run_id,
)
from forkline.rpc.node_context import NodeContext

TOKENS_PREFIX = "forkline/tokens/"
COVER_INTERVAL_SECONDS = 0.5
PAGE_SIZE = 100  # etcd allows 128 comparisons and 128 writes in a transaction
MAX_AUDITED_COPIES = 2000
PAUSE_SECONDS = 5.0


class TokenChain:
    """Commits this node's tokens, and tracks which of its copies they cover.

    A token is an empty entry with a random key, `TOKENS_PREFIX` + NAME/EPOCH/NONCE.

    Invariants:
        A token's commit compares the previous token and the entries of further runs. So a store
        has the token only if it includes all copies that the chain covers, however late the commit
        arrives.
        Every other copy has a key in the disk's index of uncovered copies, or awaits the pass.

    A missing token is no evidence against the store: the disk may be old, or a restore may have
    lost nothing else. It begins a new chain, with a pass over all copies.

    Args:
        require_stored: Returns the revision of a copy's entry, or marks the store as stale.
    """

    def __init__(
        self,
        context: NodeContext,
        copies: WitnessStore,
        require_stored: Callable[[Run], Awaitable[int]],
    ) -> None:
        number = copies.header.generation.number
        is_current = copies.coverage.generation_number == number
        # On a full disk it is ahead of the stored one.
        self.coverage = copies.coverage if is_current else TokenCoverage(number)
        self._context = context
        self._store = context.registry.store
        self._copies = copies
        self._require_stored = require_stored
        self._prefix = f"{TOKENS_PREFIX}{context.settings.name}/"
        self._previous_revision = 0  # of the store, at the last `cover_copies` that had work
        self._resumes_at = 0.0  # event loop time

    @property
    def is_verifying_store(self) -> bool:
        """Whether the store has lost a token, and may yet turn out to lack a copy."""
        return self.coverage.has_lost_token and self.coverage.last_run_id is not None

    def pause_covering(self) -> None:
        """Leave the store and the disk to a copy of many runs, which a node's readiness awaits."""
        self._resumes_at = asyncio.get_running_loop().time() + PAUSE_SECONDS

    async def check_token(self) -> None:
        coverage = self.coverage
        is_lost = coverage.token_key and not await self._store.get(coverage.token_key)
        if is_lost and coverage is self.coverage:
            self.coverage = TokenCoverage(coverage.generation_number, has_lost_token=True)

    async def audit_uncovered(self, needs_all_copies: bool) -> bool:
        """Raise unless the store includes the copies that have changed since their last token.

        A copy of all runs leaves a backlog of minutes, which only `needs_all_copies` waits for.
        Returns whether the store provably includes every copy.
        """
        keys = await self._copies.list_uncovered(sys.maxsize, MAX_AUDITED_COPIES)
        has_backlog = len(keys) == MAX_AUDITED_COPIES
        is_complete = not has_backlog and self.coverage.last_run_id is None
        if self.is_verifying_store or (needs_all_copies and not is_complete):
            name = self._context.settings.name
            raise UnavailableError(f"{name} is comparing the metadata store with its disk")
        if not has_backlog:
            await self._compare_copies(await self._read_indexed(keys))
        return is_complete

    async def cover_copies(self, epoch: int) -> None:
        """Finish the pass, and cover the copies that have not changed since the previous call.

        Newer ones are likely to change again, which would fail the commit of their page.
        """
        while (after := (coverage := self.coverage).last_run_id) is not None:
            runs = await self._copies.list_runs(after, PAGE_SIZE)
            last_run_id = runs[-1].run_id if len(runs) == PAGE_SIZE else None
            if extended := await self._commit_token(coverage, runs, epoch):
                self.coverage = replace(extended, last_run_id=last_run_id)
                with suppress(StorageFullError):
                    await self._save_coverage([])
        if not await self._copies.list_uncovered(sys.maxsize, 1):
            return
        end_revision = self._previous_revision + 1
        _, self._previous_revision = await self._store.list_prefix(self._prefix, limit=1)
        while asyncio.get_running_loop().time() >= self._resumes_at and (
            keys := await self._copies.list_uncovered(end_revision, PAGE_SIZE)
        ):
            runs = await self._read_indexed(keys)
            if extended := await self._commit_token(self.coverage, runs, epoch):
                self.coverage = extended
                await self._save_coverage(keys)

    async def _save_coverage(self, covered_keys: list[str]) -> None:
        if self.coverage.token_key or covered_keys:
            await self._copies.write_coverage(self.coverage, covered_keys)

    async def _read_indexed(self, keys: list[str]) -> list[Run]:
        copies = await self._copies.read_copies(list(map(get_indexed_run_id, keys)))
        return [copy.run for copy in copies.values()]

    async def _compare_copies(self, runs: list[Run]) -> dict[str, int]:
        """Return the revisions, by key, at which the store includes `runs`."""
        revisions = await asyncio.gather(*map(self._require_stored, runs))
        return dict(zip((RUNS_PREFIX + run.run_id for run in runs), revisions, strict=True))

    async def _commit_token(
        self, coverage: TokenCoverage, runs: list[Run], epoch: int
    ) -> TokenCoverage | None:
        """Return `coverage` extended by `runs`, or None if a run or the chain has changed."""
        if not runs:
            return coverage if coverage is self.coverage else None
        token_key = f"{self._prefix}{epoch:020d}/{self._context.rng.randbytes(8).hex()}"
        expected, previous, (tokens, _) = await asyncio.gather(
            self._compare_copies(runs),
            self._store.get(coverage.token_key or token_key),
            self._store.list_prefix(self._prefix, limit=PAGE_SIZE),
        )
        max_revision = max(coverage.max_revision, *expected.values())
        if previous:
            expected[previous.key] = previous.revision
        elif coverage.token_key:
            raise UnavailableError(f"the metadata store lacks the token {coverage.token_key!r}")
        # The outcome can be unknown, the disk full, and this process superseded by a later epoch.
        kept_keys = coverage.token_key, self._copies.coverage.token_key
        end = f"{self._prefix}{epoch + 1:020d}"
        deletions = {t.key: None for t in tokens if t.key < end and t.key not in kept_keys}
        revision = await self._context.registry.commit(
            {**expected, token_key: 0}, {**deletions, token_key: b""}
        )
        if revision is None or coverage is not self.coverage:
            return None
        return replace(coverage, token_key=token_key, max_revision=max_revision)
