# A slow name server, or the name of a dead host, blocked all connections

**Found by** an independent tester (a model), on real nodes.

**How it showed.** One host was down, and its NXDOMAIN took 0.7 s. After a replica restarted, the two other nodes answered 503 for as long as the name stayed slow.
With the first of two name servers down, every call of a new client failed, and a restarted node never became ready.

**Cause.** Peers started a lookup every 0.2 s for each endpoint, in uvloop's small thread pool, which also runs cancelled ones. And a lookup counted against the timeout of its connection, 3 or 5 s,
so glibc's answer after 5 s always came too late and was discarded.

**Fix.** Clients, peers and the links to etcd share `client/dialing.py`, and one resolver in a process. It runs one lookup for each name, keeps its answer, and has a timeout of its own. The command line's connect timeout begins after the lookup.

A plain cache would hide a replaced host for its lifetime, so every connection still starts or joins a lookup, and uses the last answer only if that is slow or no name server replies.
An answer older than 30 s waits for 1 s, because its address may belong to another host, which would get the request and its token.

A second tester found two regressions. A new client took the last answer, and stored records in the cluster that the name had left. And another host's certificate at a former address failed a call at once.
Now only a client that knows its cluster's ID uses the last answer, and it retries a failure that rules out the URL if the lookup in flight changes the addresses. A new client therefore waits for a slow lookup, as in 0.5.0.

**Cost.** A peer that dials a silent address notices a changed name at its next connection, after up to 3 s; it took 0.2 s. If a lookup takes over 50 ms, one attempt can go to an address that was valid up to 30 s earlier.
A process that starts while no name server replies still cannot connect by name.

**Tests.** `tests/client/test_host_resolver.py` and `tests/client/test_dialing.py`, where `test_lookups_of_dead_hosts_block_no_other_peer` holds the dead hosts' lookups until the other call has ended.
The fault test's schedule `secured` restarts a node while every lookup takes 5 s.
