"""The quota of a real etcd: its usage, the headroom below it, and its alarm."""

import asyncio
import itertools

import pytest

from forkline.errors import ConfigurationError
from forkline.metadata import cached_read, etcd_space, member_health
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.etcd_messages import ALARM_PATH, DEFRAGMENT_PATH, HEALTH_PATH, Alarm
from forkline.metadata.quota import StoreUsage, parse_usage
from forkline.node.local_metadata import run_metadata
from forkline.utils.concurrency import retry_while_unavailable
from tests.metadata.etcd_quota import SMALL_QUOTA_ARGUMENTS, SMALL_QUOTA_BYTES, exceed_quota
from tests.metadata.mock_members import build_reply, connect_store, run_with_members

VALUE = bytes(20_000)


def run_on_small_etcd(directory, use_store, arguments=SMALL_QUOTA_ARGUMENTS):
    async def open_and_use(urls):
        async with connect_store(urls, timeout_seconds=30) as store:
            await use_store(store, urls)

    with run_metadata(directory, "etcd", etcd_arguments=arguments) as metadata:
        asyncio.run(open_and_use(metadata.urls))


async def commit_batch(store, index):
    """Concurrent commits share one txn. etcd updates its size only every 100 ms."""
    keys = [f"forkline/{index}/{offset}" for offset in range(10)]
    assert len({*await asyncio.gather(*(store.commit({k: 0}, {k: VALUE}) for k in keys))}) == 1
    await asyncio.sleep(0.05)


async def fill_with_batches(store, _):
    async def commit_batches():
        for index in range(4 * SMALL_QUOTA_BYTES // (10 * len(VALUE))):
            await commit_batch(store, index)

    with pytest.raises(MetadataQuotaError, match="--quota-backend-bytes"):
        await commit_batches()


def test_probe_writes_nothing_and_fails_until_it_has_cleared_the_alarm(tmp_path):
    async def probe_store(store, urls):
        snapshot = await store.list_prefix("forkline")
        await store.require_writable()
        assert await store.list_prefix("forkline") == snapshot
        await exceed_quota(urls)
        with pytest.raises(MetadataQuotaError):
            await store.require_writable()
        await retry_while_unavailable(store.require_writable, 60, timeout_seconds=90)

    run_on_small_etcd(tmp_path, probe_store)


def test_batched_commits_are_subject_to_the_quota(tmp_path):
    run_on_small_etcd(tmp_path, fill_with_batches)


def test_headroom_ends_before_writes_fail_and_returns_after_deletions(tmp_path, monkeypatch):
    async def fill_headroom(store):
        for index in itertools.count():
            await commit_batch(store, index)
            await store.compact()  # also updates the size that etcd reports
            await store.require_headroom()

    async def fill_and_delete(store, _):
        with pytest.raises(MetadataQuotaError, match="new runs are refused above 2,951,424"):
            await fill_headroom(store)
        assert (await store.read_usage()).quota_bytes == SMALL_QUOTA_BYTES
        for entry in (await store.list_prefix("forkline/", limit=50)).entries:
            assert await store.commit({entry.key: entry.revision}, {entry.key: b"tombstone"})
        await retry_while_unavailable(store.require_headroom, 60, timeout_seconds=90)

    monkeypatch.setattr(cached_read, "MAX_AGE_SECONDS", 0)
    monkeypatch.setattr(etcd_space, "MAX_RECLAIM_INTERVAL_SECONDS", 0)
    run_on_small_etcd(tmp_path, fill_and_delete)


def test_process_that_has_not_measured_the_usage_recently_admits_no_run(tmp_path, monkeypatch):
    async def fill_and_require(store, urls):
        async with connect_store(urls) as idle_store, connect_store(urls) as new_store:
            await idle_store.require_headroom()
            for index in itertools.count():
                await commit_batch(store, index)
                await store.compact()  # also updates the size that etcd reports
                if not (await store.read_usage()).has_headroom:
                    break
            for other_store in idle_store, new_store:
                with pytest.raises(MetadataQuotaError, match="new runs are refused"):
                    await other_store.require_headroom()

    monkeypatch.setattr(cached_read, "MAX_AGE_SECONDS", 0)
    monkeypatch.setattr(cached_read, "MAX_EXPIRED_SECONDS", 0)
    monkeypatch.setattr(etcd_space, "USAGE_WAIT_SECONDS", 30)
    run_on_small_etcd(tmp_path, fill_and_require)


def test_local_etcd_starts_under_an_alarm(tmp_path):
    run_on_small_etcd(tmp_path, lambda _, urls: exceed_quota(urls))
    run_on_small_etcd(tmp_path, lambda store, _: store.require_writable())


def test_local_etcd_that_live_data_fills_names_its_quota(tmp_path):
    run_on_small_etcd(tmp_path, fill_with_batches)
    with pytest.raises(ConfigurationError, match=r"past its quota.*--etcd-quota-gib"):
        run_on_small_etcd(tmp_path, None, [f"--quota-backend-bytes={SMALL_QUOTA_BYTES // 2}"])
    run_on_small_etcd(tmp_path, lambda store, _: store.require_writable(), [])


def test_sqlite_has_no_quota(tmp_path):
    async def read_usage(urls):
        async with connect_store(urls) as store:
            return await store.read_usage()

    with run_metadata(tmp_path, "sqlite") as metadata:
        assert asyncio.run(read_usage(metadata.urls)) is None


@pytest.mark.parametrize(
    ("quota", "expected"),
    [(b"2.147483648e+09", StoreUsage(16384, 2**31)), (b"-1", None), (b"0", None), (b"NaN", None)],
)
def test_usage_is_parsed_only_with_a_positive_quota(quota, expected):
    exposition = b"etcd_mvcc_db_total_size_in_use_in_bytes 16384\netcd_server_quota_backend_bytes "
    assert parse_usage(exposition + quota + b"\n") == expected


def test_silent_member_is_not_defragmented_before_the_alarm_is_cleared(monkeypatch):
    monkeypatch.setattr(member_health, "HEALTH_TIMEOUT_SECONDS", 1)
    paths = {"answering": [], "silent": []}

    async def answer_request(request):
        paths["answering"].append(request.path)
        return build_reply(7, alarms=[Alarm(alarm="NOSPACE")])

    async def hold_request(request):
        paths["silent"].append(request.path)
        if request.path == HEALTH_PATH:
            await asyncio.Event().wait()
        return build_reply(7, alarms=[Alarm(alarm="NOSPACE")])

    run_with_members([answer_request, hold_request], lambda store: store.compact(), 30)
    assert DEFRAGMENT_PATH not in paths["silent"]
    assert [*paths["answering"], *paths["silent"]].count(ALARM_PATH) >= 2
