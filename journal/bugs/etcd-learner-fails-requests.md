# A learner of etcd 3.6 failed requests

**Found by** an independent tester (a model).

**How it showed.** By etcd's source, a learner answers with status 400. A mock member showed that the request then
failed without trying another.

**Cause.** Every 400 counted as an invalid request.

**Fix.** That message fails over.

**Cost.** None.

**Test.** `test_request_fails_over_from_a_learner` in `tests/metadata/test_etcd_members.py`. No etcd 3.6 was run.
