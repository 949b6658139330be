# The client's transport, failover and batching

Figures are from four cores of a 32-core AMD EPYC virtual machine that ran other jobs, so repeats
differ by up to 2x. Compare only within a table. `python -m experiments.client_transport.compare`
repeats the measurements of libraries, uplinks and batches. [client-flow-control.md](client-flow-control.md)
continues the section on failover.

## HTTP library

A sandbox starts Python, sends one record and exits, so the client's cost is its start-up. The first
client used aiohttp, imported lazily. That kept `from forkline import Client` fast but only moved the
cost to the first request: 190 ms of imports, 77 ms of it in the module that creates TLS contexts.

| Transport | CPU of a process that sends one record | CPU a request, 32 in flight |
|---|---|---|
| aiohttp | 441 ms | 385-410 us |
| asyncio protocol with httptools (chosen) | 200 ms | 250-255 us |

httptools still does all parsing. Forward proxies, which a library would have brought, added about 110
lines, so the choice was measured again (`experiments/client_transport/library_pools.py`; medians of
5, on a machine with a load average of 20 to 30):

| Transport | CPU of a process that sends one record | CPU of each further blocking call |
|---|---|---|
| httptools (kept) | 256 ms | 1.36 ms |
| aiohttp | 530 ms | 1.94 ms |
| httpx, without loading authorities | 571 ms | 3.74 ms |

Either library alone would exceed the 300 ms that a sandbox's command may take.

With aiohttp, fork safety needed two precautions, because its finalizers close connections: a `poll`
selector, so that a child could not unregister its parent's sockets from a shared epoll object, and a
timer that kept the session alive. Plain asyncio transports only close their own descriptor, so both
were removed. A child now forgets the inherited loop and starts its own.

## Failover

Every request is idempotent, so a stalled one can be sent to a second node at any time. The question is
when.

- **A timeout for each attempt** must exceed the node's own 10 s deadline, so a paused node costs 10 s.
- **Hedging after a fixed delay** is prompt, but once latency passes that delay every request goes to
  every node, which triples the load on a cluster that is already slow. It would also repeat the reduce
  of every large seal. This was rejected by reasoning, not measured.
- **Probe, then hedge** (chosen): after 100 ms of silence the client asks `/healthz`, one probe for all
  requests to that node, and hedges only if that is silent too. A node that answers probes but is cut
  off from its peers is hedged after 1 s. A suspected node is tried last until `/readyz` succeeds in the
  background, so only the first request pays.

| 300 sequential submissions, three nodes | Median | Slowest |
|---|---|---|
| No fault | 4.9 ms | 17 ms |
| One node killed | 4.9 ms | 14 ms |
| One node paused | 4.8 ms | 234 ms, once |

The first version reported an unknown outcome whenever an attempt was in flight at the deadline, even
one that was still connecting. The transport now says when the first byte leaves.

## Batches on a slow uplink

Twelve batches of 512 KiB in flight were fine on loopback. Through a rate-limited proxy each batch took
longer than the hedge delay, so the client sent it to all three nodes and slowed itself further.

| Uplink, ideal time | Fixed window and waits | Waits scaled by size alone | Adaptive window alone | Both (chosen) |
|---|---|---|---|---|
| 2 MB/s, 15.0 s | 43.1 s, 2.9x the bytes | 15.1 s | 15.9 s | 15.8 s |
| 0.5 MB/s, 19.0 s | failed | failed | 19.8 s | 19.8 s |
| 0.1 MB/s, 27.2 s | failed | failed | failed | 27.5 s |

The window starts at one batch, grows by one for each batch acknowledged within a second, and halves
otherwise. The waits before a probe and a hedge grow with the body, because a probe queues behind it.

On loopback, with 12 in flight, the client spends 105 us of CPU a record with batches of 128 KiB, 53 us
with 512 KiB and 43 us with 2 MiB. 512 KiB keeps most of the gain and a quarter of the latency on a slow
link. Encoding is 19 us a record, against 12 us for msgspec alone. The difference is mostly a
`msgspec.convert` to a strict type, without which NaN would become `null` and a `bytes` digest a base64
ID that overlaps with nothing.

## The cost of a record in `submit_many`

Client CPU and rate for 200 IDs a record, against three local nodes on the same busy machine:

| Form | Before | After | Change |
|---|---|---|---|
| `Record` | 110-128 us, 7,700-9,300/s | 17-19 us, 40,000-52,000/s | Sent as the Partial that it already holds, not decoded to JSON |
| Scored `Record` | 294-350 us | 29-30 us, 24,000-31,000/s | The same |
| Scored dict | 2,100-2,300 us, 450-490/s | 47-52 us, 19,000/s | A strict msgspec type, not validation in Python. It stayed at 2,000/s until the node's parser was compiled |
| Dict | 54-63 us, 16,000-19,000/s | 48-52 us, 16,000-20,000/s | Batches of 1 MB, and no copy of the body behind its head |

Batches of 1 MiB alone saved 5 to 27 us on dicts and 3 to 7 us on `Record` objects, in two noisy pairs of
runs. 1 MB keeps a batch under nginx's default limit, and the three slow uplinks above then took 16.7,
20.0 and 27.5 s with no byte sent twice.

Dicts miss the goal of 25,000/s, which allows 40 us. Encoding takes 19 to 22 us, the kernel's copies 12
to 15 us, and the rest is spent on each batch, including the hand-over between two threads that share
the GIL. Checking a dict by decoding its JSON again (`records/plain_json.py`) would save the client's
two record types, but takes 38 to 40 us against 19, or 58 against 32 with scores.

## An install for sandboxes

| Option | Verdict |
|---|---|
| Make the heavy dependencies an extra | `pip install .` would no longer give a node |
| A second distribution that owns the client's files, on which the first depends | A clone could not be installed without an index that has it |
| **A second distribution of the same files with two dependencies** | 8.4 MB installed. The two must not share an environment |

Typer imports pydantic to parse any option: about 200 ms together. So the small install has its own
command, on argparse, which sends the file as it is and lets the node validate it.

Loopback bypasses the proxy variables. Otherwise every local cluster would stop working in a shell that
has them. Redirects are reported and not followed: the target would receive the token.

## The command line

| Change | Effect |
|---|---|
| `gc.freeze` at exit, which skips the last collection | `runs list` 0.61 to 0.48 s of CPU; `pool` of 100 records 3.0 to 2.1 s |
| Also disabling the collector (not adopted: `forkline node` shares the entry point) | 0.41 s and 1.8 s |
| `runs submit` sends encoded Partials instead of JSON | Half the bytes. With the new transport, 9.7 to 7.1 s for 40,000 records; not measured alone |
| `runs amend` ends its check of the excluded workers once it has seen them all | With the new transport, 13.9 to 6.6 s; not measured alone |
| glibc's `M_MMAP_THRESHOLD` and `M_TRIM_THRESHOLD` raised (not adopted: it would tie `pool` to glibc) | `compare` 7.0 to 5.7 s, `pool` 2.6 to 2.3 s |

`runs export`, `runs amend` and `compare` are bound by rendering records as JSON on a node and parsing
them again. For 40,000 records an export costs 1.6 s of CPU in the archiver, 1.0 s in the ingress and 1
to 2 s in the command. An export of stored records would halve the bytes and remove both conversions; it
has not been built.

## The commands in the first release

`docs/cli.md` has the current figures.

Wall time in seconds, start-up included, for records of 200 IDs with 90% shared (13.6 KB of JSON
each). The command and a three-node cluster share four cores of an AMD EPYC virtual machine that also
ran other jobs. Each figure is one run of `taskset -c 0-3 python -m benchmarks.scenarios.command_line`;
repeats differed by up to 2x.

| Command or call | 100 records | 40,000 | 400,000 |
|---|---|---|---|
| `pool` | 1.9 | 3.7 | 22 |
| `runs submit` | 1.5 | 4.8 | 33 |
| `runs seal` | 0.5 | 0.5 | 1.5 |
| `check` | 0.5 | 0.5 | 0.5 |
| `runs explain` | 0.5 | 0.6 | 1.7 |
| `runs export` to a file | 0.5 | 3.7 | 21 |
| `runs amend` | 0.5 | 6.0 | 47 |
| `Client.submit_many` of dicts | 0.03 | 3.1 | 27 |
| `Client.export_ndjson` | 0.03 | 2.4 | 18 |

Commands that pool, or read over 256 KiB, spend over a second loading Numba and its cached kernels, and an Inspect
log adds about 4 s to load Inspect. On the same cores, `forkline --help` takes 0.16 s and
`python -c "from forkline import Client"` 0.19 s (medians of 15). `forkline demo` takes 17 s, or 43 s
when it has to compile the kernels.
