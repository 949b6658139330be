# Design review and the cost of the tests

## Problem

The packages were written in parallel against short contracts. That risks import cycles, the same
logic written several times, and a test suite that nobody has timed as a whole. The review read
the package except its statistics and most kernels, and added an import graph, a duplicate search
and vulture.

## Bugs

Each has a test that covers the fix.

| Bug | Found by | Fix |
|---|---|---|
| A scrub and a peer's report verified one damaged archive at once and counted it twice | One failure of the scrub test with 8 workers on 2 cores | A replica verifies one archive at a time |
| `FORKLINE_SECRET` kept a line end that a secret file loses, so the same secret signed different tokens | Two copies of the lookup | One function trims both |
| A peer connection that timed out reported `cannot connect ()` | Reading: an exception is always true | It names the error's type |
| A lone surrogate in a label was reported without its field | The suite | It names the field |

## Structure

| Finding | Change |
|---|---|
| `replication` and `reduce` imported each other | The protocol owns its interface, `replication/reducers.py`. `tests/core/test_layering.py` checks all imports against the table in `docs/architecture.md` |
| A drain started a sweep both by a request and by the replicas' poll | The poll alone, at most 0.5 s later. The remaining request is `StartScrub` |
| Six sets of background tasks, three calls to several replicas, two retries without a deadline | `BackgroundTasks`, `call_replicas`, `retry_until_available` |
| A node's TLS contexts came from three places | `tls.py` |
| The prefetch intrinsic, the acknowledgement, the NDJSON type, a CLI enumeration and a test's `wait_until` stood twice, and the default confidence in 15 places | One definition each |
| A content type passed through four modules to a parser that ignores it | Removed |

Left as they are:

- `records` and `pooling` have their own kernel decorators. They differ in the error model and in how
  they inline, so merging them would change hot machine code and needs its own measurement.
- `server/http/server_connection.py`, `scan_record` and the dictionary encoder are over the usual size. Each is
  one state machine or kernel on the hot path.
- `encode_record` and `decode_record` serve only tests and benchmarks, as the pure Python reference.
- The fault injector, the reducers' harness and the benchmarks keep their own polling loops, which
  raise another error or are asynchronous.
- A replica reports `is_scrubbing` during any sweep, also one that verifies no checksum. The fault
  test and the simulator rely on that to know when a repair has ended.

## Test time

With one worker for each core, pytest took about 10 minutes on 2 cores, before the fault test
existed. We expected a few wasteful tests. Per-test CPU time showed none: the whole suite takes about
710 s, the largest test 57 s, and much of the rest is node starts of 1.3 s each, nearly all of it
imports and kernel loading. The loss was idle cores, while tests waited for processes and timers.

| Workers on 2 cores | pytest | Conditions |
|---|---|---|
| 3 | 7.1 min | 1,081 tests, warm caches |
| 5 | 6.6 min | The same, at the same time |
| **4** | 7.7 min | 1,083 tests, a fresh clone; the machine was slower |
| 8 | 9.7 min | Warm caches, at the same time as the row above |

Each row is one run on a shared machine, and only the first two are comparable. Every worker repeats
the imports, so `scripts/test` uses only two more workers than cores. In the fresh clone it took 10.1
minutes in all, of which the installation took 1.5. No test was shortened or removed.

The same command later took 11.2 minutes without the installation: unchanged tests then needed about
1.5 times the CPU time. That run also showed that each worker's shared cluster, at 7% of a core or more
when idle, added up to a sixth of the total. It now stops after each module. With that, 1,127 tests
took 8.0 minutes; without it, at the same time on two other cores, 1,113 took 9.6.

Not done: forking test nodes from one loaded process would save most of their start-up, but the tests
would no longer run the real command. Starting the search for a planted bug at a known seed would save
about 30 s of CPU time, and any change to the code invalidates such a seed.
