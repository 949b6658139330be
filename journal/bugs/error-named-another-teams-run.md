# An error named another team's run

**Found by** an independent tester (a model).

**Symptom.** While etcd was older than the disks, a prefix token's 503 named the run whose value etcd lacked.

**Cause.** Errors about a node's state reach clients unchanged. At least seven messages can name a run other than the request's.

**Fix.** One function removes from every error of status 500 or more the run IDs that the token does not cover. A submission's error names only its own run.
Operators with a token for all runs see the whole message. Rewording each message was rejected, because the next one would leak again.

**Limit.** It relies on the three forms in which messages quote a run.

**Test.** `test_error_names_only_permitted_runs`.
