"""New clients with the same URLs write to the same cluster, or are refused."""

import contextlib

from forkline import Client, ConflictError
from tests.client.test_retries import NO_HEDGING
from tests.cluster.helpers import generate_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a client cannot tell another cluster that is down from a replaced host")
def test_new_client_does_not_write_to_a_copy_while_its_cluster_is_down(
    start_cluster, run_id, has_trigger
):
    [original], [copy] = (start_cluster(1).nodes for _ in range(2))
    if has_trigger:
        original.kill()
    with Client(copy.url) as copy_client:
        copy_client.create_run(run_id)
        client = Client([original.url, copy.url], **NO_HEDGING)
        with client, contextlib.suppress(ConflictError):
            client.submit_many(run_id, generate_records(1))
        record_count = copy_client.get_result(run_id).record_count
    assert_correct(record_count == 0, f"the copy holds {record_count} records")
