# The Service had no endpoint once every replica had resumed in an outage of etcd

**Found by** the developer (a model) of [the readiness check](ready-without-redundancy.md), as its limit. The manual also contradicted itself: an outage was to make no node unready.

**How it showed.** A replica that had [resumed without etcd](../replica-resumption.md) failed `/readyz` for the rest of the outage. With all three resumed, a load balancer had no node, although open runs accepted records.

**Cause.** A catch-up needs a sweep, which began by reading the nodes from etcd. It also needs to know that no peer has polled much later, and the new process had no time of a last poll.

**Not built.** Passing half of the nodes under `keep_endpoints=true`. They would pass without any evidence.

**Fix.** The image has the time of the last poll. The resumed replica takes the nodes from the image, sweeps its own copy of the metadata, and then gives the same evidence as any node in an outage.
If a full disk had not stored the runs of that poll, the sweep would miss them, so such a replica stays unready.

**What failed.** The first image held the event loop's time. The simulator gives each process another clock, as asyncio allows. It is now a Unix time, on which only the end of the catch-up depends.

**Cost.** A resumed replica sweeps its unsettled runs.

**Limit.** Whole nodes that restart during an outage serve nothing, and rightly stay unready.

**Tests.** `test_resumed_replicas_become_ready_during_the_outage` and `test_resumed_replica_is_unready_while_it_lacks_records_with_one_holder` in `tests/replication/recovery/test_resumption.py`, and on real processes
`test_replica_resumes_in_an_outage_and_keeps_its_records_afterwards`.
