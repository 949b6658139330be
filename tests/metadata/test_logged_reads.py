"""Reads pass through etcd's Raft log."""

import asyncio
import re

import pytest

from forkline.metadata import etcd_messages
from forkline.metadata.endpoints import MetadataQuotaError
from tests.metadata.mock_members import (
    KEY,
    answer_request,
    build_refusal,
    build_reply,
    run_with_members,
)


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
