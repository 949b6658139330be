# Replies during a recovery lacked the cluster's ID

**Found by** an independent tester (a model).

**Symptom.** While a recovery of the metadata waited, no reply had `Forkline-Cluster-Id`, and a request for another cluster got 503 instead of 421.

**Cause.** A separate responder answers then, and the ID normally comes from etcd.

**Fix.** It takes the ID from the data directory, and shares the check with the ingress. A node with an empty directory has no ID to send.

**Test.** `test_reply_names_the_cluster`.
