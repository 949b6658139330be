# A burst of TLS connections

## Problem

4,000 Python sandboxes, each with a new client, submitted one record at the same instant to three nodes of two cores.
With 0.4.0, 10 were acknowledged in one trial and 3,500 in another.

A handshake here costs a node 2.9 ms, so the burst is a queue of about 4 s. A client cannot tell a queued handshake from a
hung process: TCP connects in both cases. It hedged after 0.1 s, probed each node on further connections with timeouts
of 0.1 to 1.1 s, and gave up its position in the queue after 5 s. The node served its backlog in order, and so spent its time on
handshakes whose clients had closed.

## Measurements

All are single trials on a shared machine of 32 cores with a load average of 14 to 40. The clients had 14 cores, and about 140
sandboxes shared an event loop. A probe of `/readyz` on a new connection ran every 0.4 s, with a timeout of 3 s.

| Client | Node | Acknowledged | Slowest | Connections each | Failed probes |
|---|---|--:|--:|--:|--:|
| 0.4.0 | 0.4.0 | 10 | timeout | 26.7 | 10 of 12, and for 19 s after the clients left |
| 0.4.0 | Queue | 4,000 | 7.3 s | 6.1 | 0 of 5 |
| Budget | 0.4.0 | 4,000 | 9.0 s | 2.03 | 0 of 13 |
| Budget | Queue | 4,000 | 3.0 s | 1.40 | 0 of 4 |
| The same without TLS | | 4,000 | 2.4 s | 2.37 | 0 of 6 |

Plain connections have no budget. They cost a node little, and the probes that they allow detect half-open connections sooner.

### The client

| Design, with the node's queue and 6 cores for clients | Connections each | Slowest |
|---|--:|--:|
| Charge a connection when the event loop starts its handshake | 4.1, 3.7 | 13.2, 10.9 s |
| Ask the kernel whether it is connected, and do not count the event loop's own lag as the node's | 1.08, 1.00 | 4.3, 4.8 s |

The first was a wrong guess. An unanswered SYN must be free, or two dead hosts would use up the budget. But a busy event loop runs its
timers before it notices that TCP has connected, so every client took all three nodes for dead.

**Cost.** A new client passes a hung process after 0.3 s, not 0.1 s. If its first two choices are both hung, it waits 8 to 12 s for a third
connection. A refill shorter than the queue would give every sandbox of a burst a third connection. Killed processes and dead hosts are passed as before.
A [timeout for handshakes](bugs/hung-tls-handshakes-failed-submissions.md) later cut that wait to 3 to 4 s.

The first budget also stopped the probes of a long request, which is otherwise hedged only after 10 s. After a handshake of over 0.1 s, a new client had a
balance of 1, and a probe needs 2. With 0.11 s added to each round trip, and one node of five paused as it received a seal, the seal took 11.2 and 11.4 s,
against 0.6 s with 0.4.0. Sending a long request now earns three connections, and that seal takes 0.7 s.

### The order of the queue

With 12,000 sandboxes, all of which were acknowledged:

| Order | Slowest | Failed probes |
|---|--:|--:|
| Oldest first | 9.8 s | 2 of 7, consecutive: all during the queue |
| Newest first | 7.9, 8.9 s | 1 of 11, 1 of 13 |
| Alternating (chosen) | 9.3, 9.4 s | 1 of 10, 1 of 14 |

Newest first is as good here, but under a lasting overload it never serves the oldest, and alternating at most doubles their wait.
In both, a probe that arrives just before a wave of connections is buried by it. Before the handshake a node cannot see that a connection is a probe.
Only a separate port would close that, and orchestrators tolerate single failures.

### Key exchange

CPU time of one handshake in ms, with OpenSSL 3.0.19 configured to prefer P-384:

| Groups | Client | Node |
|---|--:|--:|
| The system's | 3.51 | 2.91 |
| The client offers only X25519; only P-256 | 0.68; 0.71 | 0.28; 0.34 |
| The node accepts only X25519; only P-256 | 1.69; 1.60 | 0.33; 0.37 |

100,000 sandboxes on the eight cores of two remaining nodes need 36 s for handshakes of 2.9 ms alone, and their timeout is 30 s.

| Option | Outcome |
|---|---|
| Restrict the node or the client to X25519 | Python 3.11 takes only one group. That refuses peers without it, and turns off post-quantum groups |
| Prefer X25519 in the node's list, through `ctypes` | Not built. OpenSSL 3.0 accepts any key share in its list |
| Try the cheap context, and the system's if that fails | Not built. It also turns off post-quantum groups, and fails on a ClientHello in two segments |
| Read the groups of the ClientHello, and choose a context | Chosen: `server/http/key_exchange.py`. It also serves curl and earlier clients |

Side by side on a busier machine, a client that prefers P-384 cost the node 4.77 ms before and 0.69 ms now, and itself 5.67 and 2.94 ms. It pays one more round trip. A client that
starts with X25519 costs the node 0.60 ms. A group that the system's configuration omits is never chosen.

### 100,000 sandboxes

`benchmarks.scenarios.tls_burst`: all arrive within 10 s, one of three nodes is killed after 2 s, and the generator follows the Python client's rules with X25519. The handshake is 53% of the ingress's
time, so at 0.6 ms it bounds eight cores at 13,000 sandboxes a second. A whole sandbox costs 1.4 ms, which gives 5,700.

| Nodes | Sandboxes | Failed | Slowest | Handshakes each | CPU time each |
|---|--:|--:|--:|--:|--:|
| Three of two cores | 50,000 | 0 | 9.2 s | 1.11 | 1.4 ms |
| Three of four cores, while the host withheld 7 of the machine's 32 cores | 100,000 | 0 | 22.2 s | 1.16 | 1.8 ms |

A `/readyz` on a new connection took up to 7 s meanwhile, and two failed in the second trial. The generator needs as much CPU time as the nodes, and lagged by up to 4 s, which the slowest call includes.
