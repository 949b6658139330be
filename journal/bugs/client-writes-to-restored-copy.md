# The client wrote to a restored copy of its cluster

Found by an independent tester (a model).

**Symptom.** A cluster was reached through a tunnel, and its advertised addresses led to a second cluster that held a restored backup
of it. All 60 acknowledged records went to the copy, and the first cluster sealed without them.

**Cause.** The client accepted an advertised URL if it returned a run with the same ID and `created_at`. A restore copies both.

**Fix.** Every reply names its cluster in `Forkline-Cluster-Id`, a hash of the ID from which the peer keys derive. The client keeps the
ID of its first successful call, accepts an advertised URL only with that ID, and sends it with every request; another cluster answers
421. A comparison at adoption alone would miss an address that changes hands later, and a list of URLs that mixes two clusters.

**Cost.** 55 bytes in each request and reply. Behind a proxy that removes the header, the client uses only the URLs that it was given.
A client whose cluster is replaced must be closed or created again. A new client has no ID yet:
see [new-client-with-two-clusters.md](new-client-with-two-clusters.md).

**Tests.** `tests/client/test_cluster_identity.py`, and the fast path's in `tests/server/test_change_requests.py`.

**After a fork.** An independent tester (a model) found that a forked client, whose new event loop gets a new connection pool, forgot its
cluster. The new pool now takes the ID over. The test is `test_client_keeps_its_cluster_on_another_event_loop`.
