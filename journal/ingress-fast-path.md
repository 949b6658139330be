# The ingress's fast path

## Problem

With the Python connection of [the HTTP layer](http-layer.md), every record paid for its own wakeup, callbacks,
parser call and future. The goal of 100,000 records a second on 12 cores leaves about 35 us for all of an ingress.
Real sandboxes add scores, a token, TLS and a connection each.

The floor on loopback is about 35 us for a record of means: 13 to parse and hash it, 7 to code its batch, and 15 or
more for `recv` and `send`. A loopback `send` also runs the client's side of TCP and wakes the client.

All figures are from one 32-core AMD EPYC VM, on CPUs reserved for the trial. Other work used the remaining CPUs
and the same disk, and repeats of one trial differed by up to 40%. A figure without a range is a single trial.

## Design

A Numba kernel owns every connection that is idle or carries an ordinary submission. One *poll* reads the ready
sockets, recognizes their heads, converts their bodies and hashes the records in vector lanes. Python sees one
*group* for each run and poll, and one more kernel call answers the whole group.

- **Python judges, and the kernel recognizes.** The general path decides on the first head of a kind and stores a
  template. The kernel declines whatever it does not recognize and writes no error of its own, so the rules exist
  once. A differential fuzzer sends the same bytes to servers with and without templates.
- **Paced polls.** With 32 submissions in progress, the process polls every 2 ms instead of at each event. A new
  submission waits for a group commit anyway, and the wakeup is shared.

The first version of this design has no figures for its parts. The changes below do.

## The nested epoll instance

The event loop watched the kernels' epoll instance, and stopped watching during paced polls. Adding one epoll
instance to another makes Linux visit all of its descriptors:

| Descriptors | Add and remove | Modify |
|---|---|---|
| 341 | 43 us | 1.3 us |
| 4,400 | 660 us | 1.2 us |
| 13,000 | 5,300 us | 2.3 us |

asyncio cannot modify a registration. The loop now always watches an outer instance, in which the inner one is
armed with `EPOLLONESHOT`. With `main_job --sandboxes`, the ingress took 126 us a record at 40,000/s before and 91 us
at 45,000/s after, and p99 fell from 133 to 37 ms.

At 50,000 records of means a second, an ingress now takes 51.9 us with 3,072 connections and 57.5 us with 18,000,
and the cluster 99.7 and 100.7 us. The remainder is probably cache misses on the sockets.

## Tokens, TLS and compression

Ingress CPU time in us for a record of means, from `scenarios.request_forms` (one node, 64 connections, three
trials). Every request has a token.

| Request | General path | Fast path |
|---|---|---|
| One token for the run, on the fast path in both columns | 34-50 | 45-58 |
| Chunked, likewise | 39-50 | 45-56 |
| A new connection, likewise | 61-92 | 67-86 |
| A token for each worker | 131-144 | 47-59 |
| gzip | 208-238 | 109-144 |
| zstd | 156-209 | 69-86 |
| TLS, kept alive | 86-106 | 64-86 |
| TLS, kept alive, a token for each worker | 138-159 | 59-86 |
| TLS, a full handshake | 680-742 | 695-789 |

**Tokens.** The whole token was part of a template's key. `token create --expires-in` gives each sandbox another
expiry, so each request missed, and the table was cleared every 8,192 requests. The kernel now verifies the HMAC,
and the key holds the claims without the expiry. A shared token pays for that too: `perf` shows about 2 us, most of
it in OpenSSL 3.0's lookup of the algorithm. The rest of the difference in the first row is probably noise.

**TLS.** The options were:

| Option | Outcome |
|---|---|
| Call libssl from the kernels | Not built: some Python builds link it statically and hide its symbols |
| A non-blocking `SSLSocket` | Not built: it owns the descriptor and closes it on some failures, needs two system calls for a record, and ends each read with an exception |
| **The kernels call Python for `recv`, `send` and `close`** | One state machine serves plain and TLS connections |

All sessions share one pair of `MemoryBIO` buffers. We expected a handshake to get cheaper, and it did not. It takes
260 us in a hot loop in memory, and about 750 us in a node: 45% in OpenSSL, 12% in libc (mostly `malloc`), and 18%
each in Python and the kernel. Disabling middlebox compatibility changed nothing. A poll accepts at most six TLS
connections, so that handshakes cannot starve established connections. The others wait in the listener's backlog,
and so does a probe of `/readyz`.

At 10,000 handshakes a second offered, three nodes served 9,340 on 9.1 cores. The generator was the limit: it used
5.8 of its 6 cores. It also limited new plain connections, to 23,000 a second.

**Compression** uses the same kind of callback, for one member of at most 128 KiB that expands to at most 2 MiB.
`zstandard`'s one-call API ignores bytes after a frame of unknown size, so such a frame is decoded twice.

## Holding requests until the append

`perf` on the nine ingress processes, with a symbol map of the kernels, in us a record. The machine was shared, and its
host stole up to 40% of the CPU time, so only the proportions of one column are reliable.

| Part | `--sandboxes` at 70,000/s, at first | Later, with a faster parser | Means at 100,000/s |
|---|---|---|---|
| Parsing, hashing and coding | 32 | 23 | 8 |
| Heads and tokens | 2, and up to 4 in OpenSSL and `malloc` | 1 | 0.5 |
| Python, uvloop, NumPy | 17 | 14 | 8 |
| libc: copies and `malloc` | 6 | 3 | 2 |
| `send` of the response: our side | 7 | 6 | 4 |
| The same call: the client's TCP, its ACK and its wakeup | 10 | 10 | 6 |
| `recv`, epoll, appends' sockets, scheduling | 10 | 8 | 6 |
| Total | 88 | 67 | 35 |

Python's cost was flat: under `cProfile` a call took several times its time in a hot loop, and no function stood out. It
followed the number of groups, about six in each poll of 2 ms, although an append left only every 16 ms.

The kernels now *hold* converted requests across polls. Python takes them 1 ms before the tick, or at 1 MiB, as one
buffer for each run. That also saves a copy, and fills all 16 lanes of the record IDs' hash. The pacer gets the true first
and last arrival times. Otherwise it would see one burst and stop pacing, or miss its tick after a late timer.

| Means at 100,000/s, alternating | Ingress, us a record | Python's part |
|---|---|---|
| Before | 44.7 (a contended trial), 36.0 | 9.1, 7.8 |
| Held | 34.5, 34.1 | 7.4, 6.8 |

**Wrong guess:** we expected Python's part to fall by two thirds. It fell by an eighth. What remains is about 100 us
for each run's batch, 300 us for each append and 90 us for each poll, and six of the eight batches hold a few records.

**Connections.** With `--sandboxes`, an ingress took 58.3 us on 3,072 connections and 60.8 us on 40,000, in consecutive
trials. Earlier profiles of means against `--sandboxes` put `send` at 10 against 14 to 17 us, in functions that first
touch a socket (`__inet_lookup_established`, `__fget_files`). No work in the process grows with idle connections,
except a vectorized scan for timeouts each second.

Single trials of 6 to 10 s on a separate machine, with the parser's name cache. Its host was contended in the first
round, in which the generator lagged by 60 to 300 ms, and in the last trial with new connections.

| Load | p50, p99 ms | CPU a record: ingress, all | The first round: p99 ms |
|---|---|---|---|
| `--sandboxes` at 70,000/s | 15, 36 | 70, 115 us | 1,290 |
| The same with two ingress processes | 16, 49 | 66, 111 us | |
| TLS handshakes at 10,000/s, three ingress processes | 25, 49 | 684, 783 us | 242 |
| **The same with four**, now the default with TLS | 23, 39 | 683, 783 us | 287 |
| New connections at 55,000/s | 26, 816 | 69, 111 us | 3,385 |

On the shared machine, later trials of `--sandboxes` had a p99 of 37, 52 and 160 ms at 112 to 123 us. The last was verified.

A handshake's profile has no dominant part: 450 of 1,000 us in `do_handshake`, of which key generation, signing and
OpenSSL 3.0's lookups of algorithms take 50 to 70 us each. Three processes were 75 to 87% busy, so the tail was queueing.
A new plain connection adds about 16 us in `accept`, `close` and epoll. Its p99 was not shown to be under 50 ms.

## Tried without a gain

| Change | Result |
|---|---|
| Polling every 5 ms instead of 2 | 87.2 against 87.9 us for scored records at 60,000/s, and p99 166 against 94 ms |
| Polling every 4 ms while requests are held | 46.2 against 46.1 and 46.7 us for means at 100,000/s |
| Two ingress processes on four cores | 4 us less, but a worse tail for scores, and a third less capacity for parsing |

## What is left

At about 70,000 records of means a second, an ingress took 46 us a record: 44% in Linux, 25% in kernels, 20% in
Python and 5% in libc. The call that sends the responses is a quarter of its busy time. A request's records now
pass to the service as one buffer; an object for each record had taken 8% of the time in batch mode.

With all changes, on three nodes of four cores:

| Load | Served | p99 | CPU a record: ingress, all |
|---|---|---|---|
| Means at 100,000/s on 18,000 connections | 100,456 | 44 ms | 43, 77 us |
| `--sandboxes --tokens worker` at 70,000/s | 70,034 | 66 ms | 77, 135 us |
| Batches of 100 at 200,000/s | 171,795 | 1.3 s | 20, 59 us |

At 59 us, 200,000 records a second need 11.8 of the 12 cores.
