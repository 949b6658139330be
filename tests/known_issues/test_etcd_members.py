"""The store's client against mock etcd members, which behave as particular releases do."""

import asyncio
import re
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages, open_store
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.simulator.unchecked_steps import get_outcome

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
KEY = "forkline/key"


def build_reply(revision, **fields):
    """Return a reply in which `KEY` was last written at `revision`."""
    pair = etcd_messages.KeyValue(KEY.encode(), b"value", revision)
    reply = etcd_messages.EtcdResponse(
        etcd_messages.Header(revision), [pair], succeeded=True, **fields
    )
    return web.Response(body=msgspec.json.encode(reply))


def build_refusal(status, message):
    return web.json_response({"message": f"etcdserver: {message}"}, status=status)


async def answer_request(request, revision=7):
    document = await request.json()
    pair = etcd_messages.KeyValue(KEY.encode(), b"value", revision)
    response = etcd_messages.OperationResponse(etcd_messages.EtcdResponse(kvs=[pair]))
    return build_reply(revision, responses=[response for _ in document.get("success", ())])


def run_with_members(handlers, use_store):
    """Run `use_store` on a client of one member for each handler. It tries the first one first."""

    async def start_and_run():
        async with AsyncExitStack() as stack:
            servers = [await stack.enter_async_context(RawTestServer(item)) for item in handlers]
            store = open_store([str(server.make_url("")) for server in servers], timeout_seconds=3)
            stack.push_async_callback(store.close)
            return await use_store(store)

    return asyncio.run(start_and_run())


@xfail_with_trigger("the known revision is reset only if every member answers or refuses")
def test_emptied_store_is_read_although_one_member_is_silent(has_trigger):
    async def answer_as_member(request):
        return await answer_request(request, revisions[-1])

    async def answer_as_third_member(request):
        if has_trigger:
            await asyncio.Event().wait()
        return await answer_as_member(request)

    async def read_across_replacement(store):
        await store.get(KEY)
        revisions.append(1)
        with suppress(UnavailableError):  # the request that finds the replacement
            await store.get(KEY)
        with expect_no_error():
            assert (await store.get(KEY)).revision == 1

    revisions = [100]
    handlers = [answer_as_member, answer_as_member, answer_as_third_member]
    run_with_members(handlers, read_across_replacement)


@xfail_with_trigger("only a refused write starts a compaction, and a node reads first")
def test_concurrent_reads_succeed_on_etcd_3_4_16_past_its_quota(has_trigger):
    async def answer_as_member(request):
        nonlocal is_full
        is_full &= request.path != etcd_messages.DEFRAGMENT_PATH
        if is_full and request.path == etcd_messages.TXN_PATH:  # also one that only reads
            return build_refusal(429, "mvcc: database space exceeded")
        if is_full and request.path == etcd_messages.ALARM_PATH:
            return build_reply(7, alarms=[etcd_messages.Alarm("1", "NOSPACE")])
        return await answer_request(request)

    async def read_keys(store):
        for _ in range(2):
            reads = (store.get(f"forkline/{index}") for index in range(10))
            outcomes = await asyncio.gather(*reads, return_exceptions=True)
        errors = [outcome for outcome in outcomes if isinstance(outcome, Exception)]
        assert_correct(not errors, errors[:1])

    is_full = has_trigger
    run_with_members([answer_as_member], read_keys)


@xfail_with_trigger("from etcd 3.4.42, 3.5.28 and 3.6.9 on, only the role root may compact")
def test_history_is_compacted_under_the_etcd_user_of_the_deployment_guide(has_trigger):
    async def answer_as_member(request):
        if has_trigger and not is_root and request.path == etcd_messages.COMPACTION_PATH:
            return build_refusal(403, "permission denied")
        return await answer_request(request)

    guide = (REPOSITORY_DIRECTORY / "docs" / "deployment.md").read_text()
    roles = re.findall(r"etcdctl user grant-role forkline (\w+)", guide)
    assert roles
    is_root = "root" in roles
    outcome = run_with_members([answer_as_member], lambda store: get_outcome(store.compact()))
    assert_correct(outcome == "ok" or re.search("auto.compaction", guide, re.IGNORECASE), outcome)


@xfail_with_trigger("a learner of etcd 3.6 answers with status 400, which is taken as final")
def test_request_fails_over_from_a_learner(has_trigger):
    async def answer_as_learner(request):
        return build_refusal(400 if has_trigger else 503, "rpc not supported for learner")

    with expect_no_error():
        entry = run_with_members([answer_as_learner, answer_request], lambda store: store.get(KEY))
    assert entry.revision == 7


@xfail_with_trigger("a read that bypasses the Raft log can be stale after a member's pause")
def test_first_read_of_a_process_is_not_stale_on_a_member_that_was_paused(has_trigger):
    """See https://github.com/etcd-io/etcd/issues/20418. A txn with a write takes the Raft log."""

    async def answer_as_member(request):
        has_write = re.search(b"request_put|request_delete_range", await request.read())
        return await answer_request(request, 6 if has_trigger and not has_write else 7)

    entry = run_with_members([answer_as_member], lambda store: store.get(KEY))
    assert_correct(entry.revision == 7, f"read revision {entry.revision} after the commit of 7")
