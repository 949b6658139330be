"""The `KeyValueStore` contract, on SQLite and on real etcd."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from forkline.errors import UnavailableError
from forkline.metadata import etcd, open_store
from forkline.metadata.endpoints import MetadataRequestError
from forkline.metadata.store import Entry, KeyValueStore
from forkline.node.local_metadata import MetadataKind, run_metadata

Scenario = Callable[[KeyValueStore, str], Awaitable[None]]
RunScenario = Callable[[Scenario], None]


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def kind(request: pytest.FixtureRequest) -> MetadataKind:
    return request.param


@pytest.fixture(scope="module")
def run_scenario(
    kind: MetadataKind, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[RunScenario]:
    """A function that calls a scenario with a client and a key prefix of its own."""
    with run_metadata(tmp_path_factory.mktemp(kind), kind) as metadata:

        async def run(scenario: Scenario) -> None:
            store = open_store(metadata.urls)
            try:
                await scenario(store, f"{uuid.uuid4().hex}/")
            finally:
                await store.close()

        yield lambda scenario: asyncio.run(run(scenario))


@pytest.mark.parametrize("value", [b"", b"text", bytes(range(256)) * 4000], ids=len)
def test_get_returns_the_committed_value(run_scenario: RunScenario, value: bytes) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        key = prefix + "clé ✓"
        assert await store.get(key) is None
        revision = await store.commit({key: 0}, {key: value})
        assert await store.get(key) == Entry(key, value, revision)
        assert await store.get(key[:-1]) is None

    run_scenario(scenario)


def test_one_failed_comparison_prevents_every_write(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        first, second = prefix + "a", prefix + "b"
        revision = await store.commit({}, {first: b"1"})
        for expected in ({first: 0}, {first: revision + 1}, {first: revision, second: revision}):
            assert await store.commit(expected, {first: None, second: b"2"}) is None
        assert (await store.list_prefix(prefix)).entries == [Entry(first, b"1", revision)]

        writes = {first: None, second: b"2"}
        assert await store.commit({first: revision, second: 0}, writes) == revision + 1
        assert (await store.list_prefix(prefix)).entries == [Entry(second, b"2", revision + 1)]

    run_scenario(scenario)


def test_commit_without_a_change_keeps_the_revision(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        revision = await store.commit({}, {prefix + "a": b"1"})
        assert await store.commit({prefix + "a": revision}, {}) == revision
        assert await store.commit({}, {prefix + "absent": None}) == revision
        assert (await store.list_prefix(prefix)).revision == revision

    run_scenario(scenario)


def test_list_prefix_pages_in_key_order(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        suffixes = ["r/", "r/B", "r/a", "r/a.1", "r/z", "r/é", "r/\U0001f600"]
        writes = {prefix + suffix: b"" for suffix in ["r", "r0", *reversed(suffixes)]}
        await store.commit({}, writes)

        async def list_suffixes(after: str, limit: int) -> list[str]:
            snapshot = await store.list_prefix(prefix + "r/", after=prefix + after, limit=limit)
            return [entry.key.removeprefix(prefix) for entry in snapshot.entries]

        assert await list_suffixes("", 0) == suffixes
        assert await list_suffixes("", 2) == suffixes[:2]
        assert await list_suffixes("r/a", 2) == ["r/a.1", "r/z"]
        assert await list_suffixes("s", 0) == []

    run_scenario(scenario)


def test_one_of_many_racing_commits_is_applied(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        commits = [
            store.commit({prefix: 0}, {prefix: b"", f"{prefix}{index}": b""}) for index in range(20)
        ]
        revisions = await asyncio.gather(*commits)
        (winner,) = (await store.list_prefix(prefix, after=prefix)).entries
        del revisions[int(winner.key.removeprefix(prefix))]
        assert revisions == [None] * 19

    run_scenario(scenario)


def test_concurrent_calls_keep_their_own_outcomes(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        keys = [f"{prefix}{index:03}" for index in range(300)]
        guard = {prefix: await store.commit({}, {prefix: b""})}
        values = {key: key.encode() * (5000 if key.endswith("0") else 1) for key in keys}
        revisions = await asyncio.gather(
            *(
                store.commit({**guard, k: int(i % 3 == 0)}, {k: values[k]})
                for i, k in enumerate(keys)
            )
        )
        entries = await asyncio.gather(*map(store.get, keys * 2))
        assert entries[:300] == entries[300:]
        for index, (key, revision, entry) in enumerate(zip(keys, revisions, entries, strict=False)):
            if index % 3 == 0:
                assert (revision, entry) == (None, None)
            else:  # a hedged commit can fail against its own first attempt
                assert entry == Entry(key, values[key], revision or entry.revision)
        assert len({entry.revision for entry in entries if entry}) < 30
        assert await store.count_prefix(prefix + "0") == 66

    run_scenario(scenario)


def test_iterate_keys_finds_dense_and_sparse_keys(
    run_scenario: RunScenario, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(etcd, "KEY_PAGE_SIZE", 4)
    dense = [f"{stem}{index:02}" for stem in ("a-", "a-9" + "x" * 100, "z") for index in range(15)]
    suffixes = sorted([*dense, "", "-", "a", "m", "zz", "é"])

    async def scenario(store: KeyValueStore, prefix: str) -> None:
        await store.commit(
            {}, {f"{prefix}r{s}": b"" for s in ["", "0", *(f"/{s}" for s in suffixes)]}
        )
        keys = [key async for page in store.iterate_keys(prefix + "r/") for key in page]
        assert keys == [f"{prefix}r/{suffix}" for suffix in suffixes]

    run_scenario(scenario)


def test_commits_that_guard_each_other_are_not_both_applied(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        keys = prefix + "a", prefix + "b"
        commits = [store.commit(dict.fromkeys(keys, 0), {key: b""}) for key in keys]
        assert (await asyncio.gather(*commits)).count(None) == 1

    run_scenario(scenario)


def test_compaction_keeps_current_values(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        for index in range(5):
            await store.commit({}, {prefix + str(index % 2): bytes([index])})
        expected = await store.list_prefix(prefix)
        await store.compact()
        await store.compact()
        assert await store.list_prefix(prefix) == expected

    run_scenario(scenario)


@pytest.mark.parametrize(("key_count", "value_size"), [(129, 1), (1, 1_600_000)])
def test_oversized_commit_is_rejected(
    run_scenario: RunScenario, key_count: int, value_size: int
) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        writes = {f"{prefix}{index}": bytes(value_size) for index in range(key_count)}
        with pytest.raises(MetadataRequestError):
            await store.commit({}, writes)
        assert (await store.list_prefix(prefix)).entries == []

    run_scenario(scenario)


def test_client_survives_a_restart_of_the_store(kind: MetadataKind, tmp_path: Path) -> None:
    async def scenario(stack: ExitStack) -> None:
        urls = stack.enter_context(run_metadata(tmp_path, kind)).urls
        store = open_store(urls)
        await store.compact()
        revision = await store.commit({"key": 0}, {"key": b"value"})
        stack.close()
        with pytest.raises(UnavailableError, match=urls[0]):
            await store.get("key")

        assert stack.enter_context(run_metadata(tmp_path, kind)).urls == urls
        assert await store.get("key") == Entry("key", b"value", revision)
        await store.close()

    with ExitStack() as stack:
        asyncio.run(scenario(stack))


def test_lists_by_range_and_by_revision(run_scenario: RunScenario) -> None:
    async def scenario(store: KeyValueStore, prefix: str) -> None:
        revisions = [await store.commit({}, {prefix + name: b""}) or 0 for name in "dacb"]
        entries = await store.list_range(prefix + "b", prefix + "c", 9)
        assert [entry.key[-1] for entry in entries] == ["b", "c"]
        entries, _ = await store.list_prefix(prefix, min_revision=revisions[2])
        assert [entry.key[-1] for entry in entries] == ["b", "c"]

    run_scenario(scenario)
