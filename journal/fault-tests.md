# Fault tests on real processes

## Problem

The simulator replaces the HTTP layer, TCP, etcd, the reducers and the supervisor with doubles. A
client sees all of them. The fault test therefore uses only what a client can see: requests, replies
and their times. Its figures are in `docs/guarantees.md`.

## Decisions

**Set inclusion, not a linearizability search.** A run is a grow-only set, so every guarantee is a
comparison of two sets, given which request ended before which began. The history holds raw bodies,
and the checker computes digests and the interval's floor itself. Record IDs come from the package.

**`http.client` on threads.** The package's client retries and hedges, which would hide outcomes.
Submitters and readers stay on one node each; otherwise a paused node collects all threads and the
load stops just when it matters. Half of the failed submissions are never retried, because a retry
would restore a record that a read had returned and the cluster had lost.

**Partitions by routing rules.** Nodes and etcd members each get a network namespace, and the router
drops packets with `ip rule ... blackhole`. That needs no root and no firewall package. A TCP proxy
was rejected without a trial: it cannot tell which node opened a loopback connection, and it
acknowledges packets itself, so the peers' TCP timeouts would never run. The short test omits
partitions, since containers often forbid user namespaces.

**Failpoints outside the package.** A launcher wraps five production methods, so the package has no
hooks. A failpoint that no process reaches fails the test, so a renamed step cannot go unnoticed.

## Findings

| Finding | How | Outcome |
|---|---|---|
| A scrub that found damage in the log restarted the replica, which forgot the scrub and reported it finished. Damaged archives stayed, and an operator would have thought the disk repaired | The injector needed a loop to repeat its scrub | Fixed with `log/damage.marker`; `test_scrub_continues_after_damage_in_the_log` failed before |
| A submission got 200, 0.5 s after its run's delete got 204, during a partition | A search of eight histories | Documented. Waiting for a majority would make a run on dead nodes impossible to abort |
| Provisional reads, exports and seals get 507 when disks have no byte left | The same search | Documented. Skipping the write-back would let reads go backward |
| In a clean stop, peer requests on open connections can log `Executor shutdown has been called` or `Session is closed` | Node logs | Left. The caller fails over, and no client got a 500 |

A first run on separate machines, at d5fd65c, had 8 power losses, 5 partitions, 3 pauses and 2 replaced
nodes, and no violation in 144,618 acknowledged records and 425 sealed runs. `promise-check.md` has the
second, and the checks that the first run and the long test did not yet have.

## What the test can find

Two bugs were planted in copies of the package, and each ran seeds 1 and 2 (about 100 faults).

| Planted bug | Result |
|---|---|
| A read returns without write-back | Both seeds fail `monotonic_reads` |
| A restarted replica lists its batches before it has recovered | Not found |

The second needs a batch on exactly two replicas, the loss of one of them, and a read from the other
two before recovery ends. On a fast network nearly every batch reaches all replicas, and an episode
damages disks before it cuts links. The simulator scripts that race. Cutting links first would be the
next improvement here.

## Wrong guesses

- The reduce was assumed to have about five rounds. These records take 9 to 13, after round 0.
- The short test first hit all 20 failpoints on five nodes, and that alone took 100 s on two cores.
  It now hits all seal steps and three rounds; `tests/reduce` and the long test hit every round.
- Connections were first keyed by thread ID. IDs are reused, so a new thread inherited a connection to
  a node that had been killed, and the stall measurement saw a broken pipe.

## Known pitfalls of such systems, against the code

| Pitfall | Where it is handled |
|---|---|
| Acknowledgement before fsync, also of a duplicate | Every `Replica` reply awaits `Log.flush` |
| Corruption taken for a torn tail | `scan_segment` keeps every intact commit, and recovery fetches the rest |
| A retried fsync reports success | `Log.run_writer` raises on the first error |
| Replay trusts the page cache | `Log._load_entries` fsyncs and evicts a segment before it scans it |
| No directory fsync | `Log._create_file`, `ArchiveStore.install`, `LocalDisk.list_files` |
| A seal's read does not fence | `Replica.list_batches` fences and lists without yielding |
| A lost fence | Fences are in etcd, and a replica loads them before it serves |
| An empty disk answers "absent" | `StreamTable.is_caught_up`, epochs and the shutdown marker |
| A timeout counts as "absent"; waiting for all | `Quorums.gather` counts only replies, up to a majority |
| "Fenced" reported as "not included" | `Submissions._route_late` looks the record up in the sealed set |
| A seal or read names under-replicated records | The write-back in `select_by_quorum` |
| Racing sealers | The compare-and-swap in `Lifecycle._commit_closed` |
| Missing metadata causes deletion | `Archiver.settle_stream` acts only on a run that it has read |
| Membership change breaks quorums | A stream's replicas change only once it is archived |
| Stale etcd reads | Linearizable reads; `Endpoints` rejects a decreasing revision. The tested etcd 3.4 releases predate the fix that `docs/operations.md` names |
| Watches and leases | Neither is used |
| An ambiguous transaction or quota error | `Registry.modify_run` reads again and applies an idempotent change |
| etcd fills | Periodic compaction, and defragmentation on the quota alarm |
| Unbounded retries | `retry_while_unavailable`; 503 means an unknown outcome |

## A long test, and the acknowledgement stall

These predate home groups and paced appends. The stall is from `python -m tests.faults.stall`.

| Measured on one 32-core VM, under other load | Result |
|---|---|
| Long test, `--seeds 6 --faults 40 --rate 60` | 248 faults; no violation, and progress after every episode |
| Its faults | 63 kills, stops and pauses; 24 crashes of all nodes; 38 damaged and 10 full disks; 14 majorities unmounted, rolled back, replaced or cloned; 2 single nodes replaced while running; 24 partitions; 36 of etcd; 6 of clocks; 24 of reducers; 7 of sealers |
| Its histories | 88,572 requests; 51,636 acknowledged and 14,112 late records; 3,920 provisional results and 565 sealed runs compared bit for bit |
| Longest acknowledgement on the other two nodes, in 12 trials of 2 s each | 39 ms with a node killed, 35 ms with one paused, 8 ms with no fault |
