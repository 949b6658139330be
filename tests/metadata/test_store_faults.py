"""The metadata client against failing, stale, full and misconfigured stores."""

import asyncio
import json
import shutil
import signal
import sqlite3
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata import open_store
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.etcd_messages import KeyValue, RangeRequest
from forkline.metadata.sqlite import SqliteDatabase
from forkline.metadata.store import KeyValueStore
from forkline.node.local_metadata import run_metadata
from forkline.node.local_process import LocalProcess, wait_until_ready
from tests.metadata.etcd_quota import SMALL_QUOTA_ARGUMENTS, exceed_quota

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"


def is_leader(member: LocalProcess) -> bool:
    with urllib.request.urlopen(member.url + "/v3/maintenance/status", b"{}", timeout=10) as reply:
        status = json.load(reply)
    return status.get("leader") == status["header"]["member_id"]


async def increment_counter(store: KeyValueStore) -> int:
    """Add one with a compare-and-swap, and return the value that is stored afterwards."""
    entry = await store.get("counter")
    revision, count = (entry.revision, int(entry.value)) if entry else (0, 0)
    await store.commit({"counter": revision}, {"counter": b"%d" % (count + 1)})
    return int((await store.get("counter")).value)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
def test_calls_fail_over_from_the_leader(tmp_path: Path, fault: signal.Signals) -> None:
    async def scenario(members: list[LocalProcess]) -> None:
        leader, *_ = members = sorted(members, key=is_leader, reverse=True)
        store = open_store([member.url for member in members], timeout_seconds=30)
        assert await increment_counter(store) == 1
        entry = await store.get("counter")
        leader.send_signal(fault)
        await store.commit({"counter": entry.revision}, {"counter": b"2"})
        assert await increment_counter(store) == 3

        # The resumed member still holds the first attempt of the commit, which must not apply.
        leader.send_signal(signal.SIGCONT)
        if fault == signal.SIGSTOP:
            wait_until_ready([leader])
        assert await increment_counter(store) == 4
        await store.close()

    with run_metadata(tmp_path, "etcd", member_count=3) as metadata:
        asyncio.run(scenario(metadata.etcd_members))


def test_member_without_quorum_serves_no_read(tmp_path: Path) -> None:
    async def scenario(members: list[LocalProcess]) -> None:
        store = open_store([members[0].url], timeout_seconds=2)
        await increment_counter(store)
        for member in members[1:]:
            member.kill()
        with pytest.raises(UnavailableError):
            await store.get("counter")
        await store.close()

    with run_metadata(tmp_path, "etcd", member_count=3) as metadata:
        asyncio.run(scenario(metadata.etcd_members))


def test_refused_write_lifts_the_quota_alarm(tmp_path: Path) -> None:
    async def scenario(urls: list[str]) -> None:
        store = open_store(urls)
        await exceed_quota(urls)
        with pytest.raises(MetadataQuotaError, match="outcome of the write is unknown"):
            await store.commit({}, {"key": b"value"})
        assert await increment_counter(store) == 1
        await store.close()

    with run_metadata(
        tmp_path, "etcd", member_count=3, etcd_arguments=SMALL_QUOTA_ARGUMENTS
    ) as metadata:
        asyncio.run(scenario(metadata.urls))


@pytest.mark.parametrize(
    ("is_emptied", "message"), [(False, "revision decreased from 3 to 2"), (True, "cluster ID")]
)
def test_rolled_back_or_replaced_store_is_rejected(
    tmp_path: Path, is_emptied: bool, message: str
) -> None:
    async def scenario() -> None:
        with run_metadata(tmp_path, "sqlite") as metadata:
            store = open_store(metadata.urls, timeout_seconds=1)
            await increment_counter(store)
        shutil.copy(database_path, tmp_path / "backup")
        with run_metadata(tmp_path, "sqlite"):
            await increment_counter(store)
        database_path.write_bytes(b"" if is_emptied else (tmp_path / "backup").read_bytes())
        with run_metadata(tmp_path, "sqlite"), pytest.raises(UnavailableError, match=message):
            await store.get("counter")
        await store.close()

    database_path = tmp_path / "metadata" / "metadata.sqlite3"
    asyncio.run(scenario())


def test_sqlite_server_requires_the_secret(tmp_path: Path) -> None:
    async def increment_with_secret(urls: list[str], secret: str | None) -> int:
        store = open_store(urls, secret=secret, timeout_seconds=1)
        try:
            return await increment_counter(store)
        finally:
            await store.close()

    with run_metadata(tmp_path, "sqlite", secret="the cluster's secret") as metadata:
        for secret in (None, "another secret"):
            with pytest.raises(UnavailableError, match="secret differs"):
                asyncio.run(increment_with_secret(metadata.urls, secret))
        assert asyncio.run(increment_with_secret(metadata.urls, "the cluster's secret")) == 1


def test_sqlite_reads_version_1_and_refuses_a_later_version(tmp_path: Path) -> None:
    path = tmp_path / "metadata.sqlite3"
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript((FIXTURE_DIRECTORY / "version_1.sql").read_text())
    with closing(SqliteDatabase(path)) as database:
        response = database.read_range(RangeRequest(b"key"))
    assert (response.header.revision, response.kvs) == (7, [KeyValue(b"key", b"value", 5)])

    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(CorruptDataError, match="format version 2"):
        SqliteDatabase(path)
