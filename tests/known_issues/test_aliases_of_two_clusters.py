"""New clients with the same URLs write to the same cluster, or are refused."""

import contextlib

from forkline import Client, ConflictError
from tests.client.test_cluster_identity import build_alias
from tests.client.test_retries import NO_HEDGING
from tests.cluster.helpers import generate_records
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a node cannot tell an alias of a peer from the URL of another cluster")
def test_new_clients_with_the_urls_of_two_clusters_do_not_split_a_run(
    start_cluster, run_id, has_trigger
):
    urls = [start_cluster(1).urls[0] for _ in range(2)]
    given_urls = [*map(build_alias, urls)] if has_trigger else urls
    with Client(urls[0]) as first, Client(urls[1]) as second:
        first.create_run(run_id), second.create_run(run_id)
        for record in generate_records(40):
            with Client(given_urls, **NO_HEDGING) as client, contextlib.suppress(ConflictError):
                client.submit(run_id, record)
        counts = [client.get_result(run_id).record_count for client in (first, second)]
    assert_correct(0 in counts, f"the clusters hold {counts} records")


@xfail_with_trigger("a cluster that advertises none of a client's URLs requests no probes")
def test_new_clients_do_not_write_to_the_alias_of_another_cluster(
    start_cluster, run_id, has_trigger
):
    url, other_url = (start_cluster(1).urls[0] for _ in range(2))
    given_urls = [url, build_alias(other_url) if has_trigger else other_url]
    with Client(url) as first, Client(other_url) as second:
        first.create_run(run_id), second.create_run(run_id)
        for record in generate_records(40):
            with Client(given_urls, **NO_HEDGING) as client, contextlib.suppress(ConflictError):
                client.submit(run_id, record)
        record_count = second.get_result(run_id).record_count
    assert_correct(record_count == 0, f"the other cluster holds {record_count} records")
