# Flow control and hedging in the client

`python -m experiments.client_transport.faults` repeats these measurements. They come from a 32-core
virtual machine at a load average of 10 to 30, with one run for each cell unless a range is given. The
column "no fault" shows the noise.

## Problem

Each call retried by itself, on all nodes, with a connection for each attempt. At 1,000 calls a second,
a 5 s outage left thousands of calls, whose retries saturated the client's event loop. Every reply then
looked late, so every call was hedged: a reported 20,000 connections, and no recovery 175 s later.

## Options

| Option | Verdict |
|---|---|
| A connection limit for each node | Calls still wake to retry, and a paused node's slots say nothing about the others. Rejected by reasoning |
| One circuit breaker | A run without a quorum would open it for all runs. Rejected by reasoning |
| A fixed limit on calls in flight (`fixed-window`) | Recovers from an outage, but keeps an overloaded cluster busy with refusals |
| **Two congestion windows: one for each run, one for the cluster** | Chosen |

| | Independent retries | Fixed limit | Congestion windows |
|---|---|---|---|
| All nodes down for 6 to 7 s: caught up after | never | 3.7 s | 1.3 to 4.3 s (five runs) |
| Peak descriptors | 20,000 | 343 | 254 to 348 |
| Offered 1,800/s, capacity 600/s: served | 180/s | 465/s | 519 to 537/s |
| Requests on the wire | 899/s | 1,689/s | 532 to 549/s |

The limit alone fixes the outage; the windows add nothing measurable there. They matter under overload.

Catching up is bound by the client's CPU. A trace shows the window full 0.4 s after the first reply, and
then 3,500 calls a second at 100% of a core, about 250 us each with a flat profile. The last 12% of
the goodput under overload are garbage collections of up to 0.7 s, in a process that holds 18,000
waiting calls; between them the window moves between 31 and 62 and the stub is never idle.

Details that the design needed:

- A window halves once for each round trip. Otherwise one burst of 429s would take it to one slot, and
  pause the run for the whole `Retry-After`.
- A success adds a quarter of a slot. With a whole slot, the window would settle where half of the
  requests are refused.
- The queue is first-in, first-out, so under sustained overload each call would start just before its
  deadline and be cancelled. A call with less than four typical latencies left is not started.

## Hedging

The first design hedged only a node that was silent to probes, or after 1 s, because hedging by delay
multiplies the load on a slow cluster. A budget removes that objection. A hedge costs a token, each
reply earns 0.05, and a hedge that overtakes its original is refunded. One slow node is therefore
always bypassed, and uniform slowness adds at most 5%. A node that keeps being overtaken is suspected,
for twice as long at each relapse, because it may pass every probe.

p99 and slowest call in ms, at 1,000 calls a second. All faults but the pause are injected by a proxy
between the client and one node; "only probes" stands for a node that is cut off from its peers.

| | No fault | Unreachable | Only probes | 300 ms slower | Paused |
|---|---|---|---|---|---|
| First design | 87, 142 | 200, 272 | 1,989, 2,133 | 373, 514 | 112, 249 |
| Windows and relapses, without the budget | 81, 152 | 97, 320 | 1,197, 1,348 | 203, 303 | 143, 258 |
| With the budget, load average 10 | 60, 125 | 80, 136 | 98, 214 | 94, 163 | 42, 107 |
| With the budget, load average 28 | 71, 140 | 120, 190 | 93, 127 | 93, 156 | 134, 179 |

The first version hedged every short request by latency. A drain or a label change is idempotent but
does not commute with its opposite, so an abandoned copy could undo a later call. Only submissions and
lookups now use the budget. Large bodies have their own latency estimate, and none before the first
reply, or a slow uplink would carry each batch three times.

A result or a seal on a node that is cut off from its peers still waits 10 s, unless submissions expose
that node first. The client cannot tell it from a long reduce; the node has to say so.
