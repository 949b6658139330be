"""The store's client against mock etcd members, which behave as particular releases do."""

import asyncio
import re
from contextlib import suppress
from pathlib import Path

from forkline.errors import UnavailableError
from forkline.metadata import etcd_messages
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.metadata.mock_members import KEY, answer_request, build_refusal, run_with_members
from tests.simulator.unchecked_steps import get_outcome

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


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
