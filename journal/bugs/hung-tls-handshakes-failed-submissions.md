# With TLS, a hung node failed submissions that other nodes could take

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Behind a load balancer, with one of three nodes paused, 9 and 14 of 150 new clients failed after 30 s. With six URLs and three hung nodes, 11 of 90 never tried a fourth.
A new client whose first two nodes hung waited 8 to 12 s. Release 0.4.0 had none of this.

**Cause.** A handshake had no timeout, so that a client would keep its position in a busy node's queue. Only a successful probe replaced it, and the [budget of handshakes](../tls-overload.md) allowed the first probe after 8 to 12 s.
Three such attempts also filled the limit of attempts in flight.

**Fix.** When a request's newest handshake has waited for 3 to 4 s, all its handshakes count as lost. The oldest stays open, the others are closed, and one connection to the URL that has stalled least often takes their place.
A node skips the handshake of a closed connection, so a burst still holds at most two positions for each sandbox. The time for which the client's event loop was late does not count.

A timeout for every handshake would fail on a link or a queue that is slower than it. A faster refill of the budget would leave all connections open, and with them their cost to the node.

A second tester found that 11 of 30 clients then failed if the oldest handshake hung and the other nodes needed 5 s. The timeout now doubles whenever each of several URLs has stalled.
None failed then, and the slowest took 19.8 s. A queue of over 8 s still outlasted every replacement, so once every URL has stalled, the two oldest handshakes stay open (`test_handshake_in_a_long_queue_stays_open_beside_a_hung_one`).
With a delay of 10 s for each connection, 0 of 30 clients failed instead of 16, and the slowest took 29.1 s (0.5.0: none, 21.7 s). With 15 s, 21 failed instead of 29 (0.5.0: 8). These are single trials.
A sandbox then holds three positions, from about 8 s on with three URLs; the bursts below were measured before that. With one URL, a queue that exceeds the timeout still fails a call whose first handshake hangs.

**Measured,** in single trials on a shared machine with a load average near 50. Behind the balancer, 0 of 150 failed, and the slowest took 15.3 s. With three hung nodes, 0 of 90 failed, and the slowest took 8.9 s.

A burst of 4,000 new Python clients was acknowledged in full in every trial:

| Three nodes with | Connections each, before | After | Slowest, before | After |
|---|--:|--:|--:|--:|
| Two cores each | 1.00 | 1.01 | 2.3 s | 2.3 s |
| One core each | 1.31 | 1.02 | 3.2 s | 3.1 s |
| One core in all | 2.53 | 3.08 | 17.6 s | 20.0 s |

**Cost.** A sandbox that waits in a node's queue opens one more connection every 3 to 4 s, where it was every 8 to 12 s. A client still cannot tell a hung node from a busy one, so each hung node after the first costs 3 to 4 s.

**Tests.** `test_hung_handshakes_are_passed_without_a_refill` and `test_oldest_handshake_outlasts_its_replacements` in `tests/client/test_handshake_budget.py`.

## Slow handshakes beside a paused node

Two failures remained, and one was a regression against 0.5.0. With several URLs that the cluster does not advertise, a node refuses the first request until the client has probed them. That refusal closed the
connection, so the repetition needed a second handshake, which 0.5.0 often had open by chance. A node now reads a body of up to 64 KiB before it refuses, and keeps the connection. With one URL, no replacement outlasted
the timeout. One more handshake now stays open for each refill period of the budget, up to three, which is no more than 0.5.0 held.

Failed calls of 60 new clients, beside one hung node of three, with a proxy that delays each connection. Single trials:

| Delay | One URL: 0.5.0 | Before | After | Three URLs: 0.5.0 | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| None | 6 | 0 | 0 | 0 | 0 | 0 |
| 5 s | 15 | 22 | 4 | 0 | 0 | 0 |
| 10 s | 16 | 15 | 2 | 0 | 0 | 0 |
| 15 s | 25 | 20 | 10 | 21 | 36 | 0 |
| 22 s | 21 | 21 | 12 | 60 | 37 | 0 |

The remaining calls drew the hung node for every handshake that could have ended before the deadline of 30 s. Keeping more open would lengthen the queues that make handshakes slow.

**Tests.** `test_busy_node_is_reached_past_a_paused_one_behind_a_load_balancer`, and `test_refusal_of_unknown_urls_leaves_the_connection_open` in `tests/client/test_cluster_identity.py`.
