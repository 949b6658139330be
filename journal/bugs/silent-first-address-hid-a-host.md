# A silent first address hid a host's other addresses

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Names had an IPv6 and an IPv4 address, and a firewall dropped IPv6. Every call of a client failed, and a restarted node reached etcd but no peer.

**Cause.** There were three routines for connecting, and only etcd's raced the addresses. The others had one timeout for all addresses, and began with the first each time.

**Fix.** All use `dial_host`, which races the addresses as in RFC 8305. It cannot use `aiohappyeyeballs`, as etcd's routine did: the client has only two dependencies, and must ask the kernel whether a pending socket has connected.

A probe's timeout is shorter than the 0.2 s between attempts, so an address that was overtaken is tried last from then on. The same mistake hid a name's other nodes behind a paused one, whose kernel accepts connections.
A client therefore also tries an address last while a request to it has no reply.

**Cost.** A silent address delays a process's first connection by 0.2 s.

**Tests.** `tests/client/test_dialing.py`, for each of the three callers.
