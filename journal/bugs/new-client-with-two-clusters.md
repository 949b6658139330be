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

**Fix.** A client without an ID sends digests of its URLs. A node that advertises them all serves the request, dead nodes or not. If it
knows only some, it refuses and names the others. The client probes those, and raises `wrong_cluster` if one has another ID.

**Cost.** Seven bytes for each URL in a client's first requests. A list that mixes advertised URLs with others costs each new client
a refusal and a round of probes, which takes 1.1 s if one of the others is silent.

**Open.** Two cases remain, and no rule of this cost can cover them. To a client that talks to one node, an alias of that node's peer
and an alias of another cluster look the same, so it would have to probe every alias. And a silent URL may be a replaced host or
another cluster that is down, so it would have to wait for it without limit.

**Tests.** `tests/client/test_cluster_identity.py`; `tests/known_issues/test_aliases_of_two_clusters.py` for the aliases.
