# The client after a power loss

## Problem

Pause three nodes, call `get_result`, cut their power and restart them: the nodes were ready in 6 s, and
the call waited for its deadline of 300 s. The paused kernels had acknowledged the request, so TCP had
nothing to retransmit and never drew a reset. The call had hedged to all three nodes, and a node with an
attempt in flight was never tried again. `python -m tests.faults.power_cut` reproduces it: with the
earlier client, `get_result` fails after that script's deadline of 120 s.

A silent connection and a seal that takes minutes look the same, so a shorter timeout is no fix.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Option | Why not, or why not alone |
|---|---|
| Heartbeats from the node, as interim `102` replies | The only exact signal, but it depends on every proxy forwarding them, and adds a timer to each request in the ingress |
| A start ID in `/healthz` | The client does not know the ID of a connection that has had no reply yet |
| Replace a silent attempt every few seconds | A reply that takes longer than the period never arrives, unless the node shares the work |
| `TCP_USER_TIMEOUT` | It ends a live export at any partition longer than the timeout |
| TCP keepalive (chosen) | It stops at a proxy, and the kernel sends none while data is unacknowledged; retransmissions then back off exponentially |
| Probes that detect an outage and its end (chosen) | They miss the loss of one connection, and an outage that ends before the first probe |
| One repetition after 3 s, with the first attempt kept (chosen) | Once only, so it cannot cover a later outage. It costs a second request for each reply that takes over 3 s |

The probes have their own connection. One from the request pool may have been opened after the restart,
and would then hide it. They are also separate from the liveness probes, whose timeout grows with the age
of the request and whose failure starts a hedge.

An attempt is marked as lost rather than sent again directly. A restarted node answers `/healthz` before
it serves requests, so the second attempt can get 503, and the node must stay free for later rounds.
Marking also closes the idle connections, which the next attempts would otherwise use one by one.

## Measurements

Seconds from the cluster's return to the end of the slowest call, on a 32-core virtual machine with a
load average of 17. The three mechanisms were measured together, except that the proxy defeats keepalives.

| Fault | Calls | Outage | Slowest |
|---|---|---|---|
| Three nodes in network namespaces: paused for 4 s, link down, killed, new network stack | Ten kinds | restart only | 0.65 |
| The same | Ten kinds | 20 s and the restart | 1.5 |
| `tests/client/lossy_proxy.py` before 1, 3 or 5 scripted nodes | 1 or 100 | none: connections are lost at once | 3.1 |
| The same | 1 or 100 | 0.7 s | 2.6 |
| The same | 1 or 100 | 4 s or 17 s | 1.3 |

## Limits

The repetition waits 10 s longer for each MiB of the body, so that it does not compete with a slow
upload. A single repetition proved too few: see
[attempts-end-before-deadline.md](bugs/attempts-end-before-deadline.md).
