"""A restore from a bucket that forbids its hold is retried until its deadline."""

from tests.archives.tier.test_foreign_objects import bucket, source
from tests.cluster.helpers import send_request
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["bucket", "source"]


@xfail_with_trigger("a forbidden write counts as an outage of the bucket, which clients retry")
def test_forbidden_hold_gets_a_final_reply(bucket, source, open_client, has_trigger):
    target = open_client(f"--object-store-url={bucket.url}")
    body = {"cluster_id": source.cluster_id, "segment": target.list_segments(source.cluster_id)[0]}
    bucket.refused_methods = {"PUT"} if has_trigger else set()
    reply = send_request(target.node, "POST", "/v1/cluster/restore", json=body)
    assert_correct(reply.status_code != 503, reply.text)
