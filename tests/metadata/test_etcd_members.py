"""The store's client against mock etcd members, which behave as particular releases do."""

import asyncio
import re
from contextlib import suppress
from pathlib import Path

import pytest

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages
from tests.metadata.mock_members import KEY, answer_request, build_refusal, run_with_members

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
