"""The store's client against mock etcd members, which behave as particular releases do."""

import asyncio
import re
from contextlib import suppress
from pathlib import Path

import pytest

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages
from forkline.metadata.endpoints import MetadataQuotaError
from tests.metadata.mock_members import (
    KEY,
    answer_request,
    build_refusal,
    build_reply,
    run_with_members,
)

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


def test_emptied_store_is_read_although_one_member_is_silent():
    async def answer_as_member(request):
        return await answer_request(request, revisions[-1])

    async def answer_as_third_member(request):
        await asyncio.Event().wait()

    async def read_across_replacement(store):
        await store.get(KEY)
        revisions.append(1)
        with suppress(UnavailableError):  # the request that finds the replacement
            await store.get(KEY)
        assert (await store.get(KEY)).revision == 1

    revisions = [100]
    handlers = [answer_as_member, answer_as_member, answer_as_third_member]
    run_with_members(handlers, read_across_replacement)


def test_denied_compaction_is_logged_with_its_remedy(caplog):
    async def answer_as_member(request):
        if request.path == etcd_messages.COMPACTION_PATH:
            return build_refusal(403, "permission denied")
        return await answer_request(request)

    run_with_members([answer_as_member], lambda store: store.compact())
    [record] = [record for record in caplog.records if record.levelname == "WARNING"]
    assert "role root" in record.message
    assert "auto-compaction" in record.message


def test_history_is_compacted_under_the_etcd_user_of_the_deployment_guide():
    async def answer_as_member(request):
        if request.path == etcd_messages.COMPACTION_PATH:
            if "root" not in roles:  # as from etcd 3.4.42, 3.5.28 and 3.6.9 on
                return build_refusal(403, "permission denied")
            revisions.append((await request.json())["revision"])
        return await answer_request(request)

    guide = (REPOSITORY_DIRECTORY / "docs" / "deployment.md").read_text()
    roles, revisions = re.findall(r"etcdctl user grant-role forkline (\w+)", guide), []
    run_with_members([answer_as_member], lambda store: store.compact())
    assert revisions == [6]


@pytest.mark.parametrize("message", ["rpc not supported for learner", "not capable"])
def test_request_fails_over_from_a_member_that_cannot_serve_it(message):
    async def refuse_request(request):
        return build_refusal(400, message)

    entry = run_with_members([refuse_request, answer_request], lambda store: store.get(KEY))
    assert entry.revision == 7


@pytest.mark.parametrize(
    "read",
    [
        lambda store: store.get(KEY),
        lambda store: store.list_prefix(KEY),
        lambda store: store.list_prefix(KEY, limit=1),
    ],
)
def test_first_read_of_a_process_is_not_stale_on_a_member_that_was_paused(read):
    """See https://github.com/etcd-io/etcd/issues/20418. A txn with a write takes the Raft log."""

    async def answer_as_paused_member(request):
        has_write = re.search(b"request_put|request_delete_range", await request.read())
        return await answer_request(request, 7 if has_write else 6)

    assert run_with_members([answer_as_paused_member, answer_request], read).revision == 7


def test_refused_read_compacts_etcd_3_4_16_past_its_quota():
    async def answer_as_member(request):
        nonlocal is_full
        is_full &= request.path != etcd_messages.DEFRAGMENT_PATH
        if is_full and request.path == etcd_messages.TXN_PATH:  # also one that only reads
            return build_refusal(429, "mvcc: database space exceeded")
        if is_full and request.path == etcd_messages.ALARM_PATH:
            return build_reply(7, alarms=[etcd_messages.Alarm("1", "NOSPACE")])
        return await answer_request(request)

    async def read_keys(store):
        with pytest.raises(MetadataQuotaError):
            await store.get(KEY)
        return await asyncio.gather(*(store.get(f"forkline/{index}") for index in range(10)))

    is_full = True
    assert [entry.revision for entry in run_with_members([answer_as_member], read_keys)] == [7] * 10
