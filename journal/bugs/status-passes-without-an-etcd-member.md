# `cluster status` said nothing of an etcd member that had not started

**Found by** an independent tester (a model), on the three hosts of the deployment guide.

**How it showed.** After the replacement of a host whose new member failed to start, the status passed without a warning. With one more host down, etcd had no leader.

**Cause.** The status needed a reply from any one member.

**Fix.** It asks every member's `/health`, and names each that is silent or has no leader. That is a warning and not a problem, because the nodes' own redundancy is intact, and a stale entry of `--metadata-urls`
would otherwise fail every `status --wait`.

**Cost.** One request to each member, and up to 1.5 s while one is silent.

**Tests.** `test_status_names_an_etcd_member_that_does_not_serve` in `tests/reconciliation/test_readiness.py`, and `test_store_names_its_failing_members` in `tests/metadata/test_member_health.py`.
