# New clients with the URLs of two clusters wrote to either

Found by a model, as the remainder of [client-writes-to-restored-copy.md](client-writes-to-restored-copy.md).

**Symptom.** `FORKLINE_URL` lists nodes of a cluster and of its restored copy. Each `forkline-submit` exits with 0, and each cluster
gets a part of the run.

**Cause.** A client compares cluster IDs only from its first reply on, and a sandbox sends one request.

**Options.** Only the last was built.

| Rule | Why not |
|---|---|
| Probe every URL before the first request | A connection to every node for each sandbox, and a wait for each dead node |
| The first URL defines the cluster | All sandboxes connect to one node, and wait if it is dead. A failover reaches the other cluster |
| Probe one other URL beside the request | Twice the connections, and the record is already stored |
| Bind tokens to a cluster | Tokens are created offline, and a cluster need not have any |
| The node compares the URLs with those of its peers | Chosen |

**Fix.** A client without an ID sends digests of its URLs. A node that advertises them all serves the request, dead nodes or not. Otherwise
it refuses, and names the others. The client probes those, and raises `wrong_cluster` if one has another ID.

**Cost.** Seven bytes for each URL in a client's first requests. A list that mixes advertised URLs with others costs each new client
a refusal and a round of probes, which takes 1.1 s if one of the others is silent.

**Aliases.** At first, a cluster that advertised none of the URLs served the request, to spare clients behind tunnels the probes. They
could then write to either cluster. That exception is deleted, and a client's concurrent first calls share their probes. With aliases of three
local nodes on a busy machine, a new client's first submission took a median of 20 ms, against 6 ms with the advertised URLs. With one
node paused it took 1,149 ms against 236 ms, and with one killed 45 ms. Its body is sent twice.

**Open, and not fixable by a client.** Give a new client the URLs A and B, of which A is silent and B's cluster does not advertise it. In one
history, A is an alias or a former address of a failed node of that cluster, and the client must submit, since a minority may fail. In the other,
A is the original cluster, and B its copy. The client has the same arguments and gets the same replies in both, so it acts alike. B cannot tell
either: a restored cluster is the right one after a disaster, while the lost one's URLs are still in the lists. Only a further input, which names the
intended cluster, separates the histories. HTTP clients can send `Forkline-Cluster-Id`, and a copy with another secret refuses the original's tokens.

**Tests.** `tests/client/test_cluster_identity.py`; `tests/known_issues/test_urls_of_two_clusters.py` for the silent cluster.

**Review.** An independent reviewer (a model) found the argument sound for a client that has only URLs. An option that names the intended cluster would help those who set it; the Python client and the commands have none, and it was not tried.
