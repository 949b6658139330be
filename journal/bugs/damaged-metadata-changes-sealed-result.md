# One flipped bit in the metadata changed a sealed result

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** One bit of `"estimate":0.52` was flipped in the file of one of three etcd members. One node then served 0.72,
and the scrub and the status passed. After a pin through that node all nodes served 0.72, and so did a store rebuilt from their
disks. A flipped bit in a field name crashed every replica in a loop. `--recover-metadata` repaired neither that, nor a local
store that did not start.

**Cause.** Values had no checksum, and neither etcd's database nor SQLite's has one. A witness accepted any value with the same
seal time and record set digest, and replaced its copy, although that copy does have a checksum.

**Fix.**

- Every value has an XXH3 checksum, and a run or node must be under its own key. A process that reads the same damaged entry
  twice marks the store as stale.
- A witness accepts no other result bytes for a seal, and no other content for a version that it has.
- A value of an earlier release has no checksum, so the witnesses' copies stand in for one. It must pass the home group and
  the replicas before it is served, listed or changed, and is then committed again with a checksum. The home group also does that for all runs in
  the background.
- A start with `--recover-metadata` reads every entry. Before a recovery, damaged entries move under `forkline/damaged/`, and all
  others are written again.
- `cluster up --recover-metadata` renames a `metadata/` that does not start, and puts it back if an empty one fails too.

**Wrong guesses.** A digest of the result among a run's facts looked sufficient. But `is_deleted` is one bit too, and a
tombstone was believed without any witness. A pin also commits before it is confirmed, and would have given the damaged
value a valid checksum. Removing only the entries that the recovering node finds damaged is not enough either: it may read
from an intact etcd member. And the home group alone is no judge of an old value: one that gains a slot copies it from the store,
damage included. A recovery therefore prefers the bytes that a majority of the run's replicas has.

**Cost.** 8 bytes for each value. An upgrade commits each stored run once. Until then its result needs its home group and its replicas, and a
list asks them too. A start with `--recover-metadata` reads the whole store, and the recovery of
a snapshot writes all of it. One damaged entry makes the nodes refuse the whole store, as in an outage of etcd. 0.1.0 kept no
copies, so damage from before the first start of a later release is found only if the value does not decode.

**Attempts for 0.1.0.** Such damage stays open (`tests/known_issues/test_unwitnessed_metadata.py`). Its archives do not hold the result. On the archived run of the 0.1.0 fixture:

| Check | Outcome |
|---|---|
| Pool the records again | The method has changed. The intact result's lower bound is 0.535, and today's is 0.500, so a tolerance would pass damage that changes a gate |
| Require 0 <= lower <= estimate <= upper <= 1, around the evidence interval | Of the 39 single-bit flips that turn one of the first four digits of those figures into another digit, it finds 23. Only bounded scores allow the outer two checks |
| Refuse every result of 0.1.0 | Not tried: intact data must open whole |
| Pool with 0.1.0's own code | Not built. It would find the damage, but every node would carry 3,900 lines of a retired method and compile its kernels |

A result of 0.1.0 does state its interval's width twice: it is 2 z `naive.standard_error` sqrt(`record_count` / `effective_workers`). A script checked that, and the order of the figures, on 40 runs of 1 to 400 workers
that real 0.1.0 nodes had sealed. All 40 passed. Of the single-bit flips that turn one of the first four decimals into another digit, it found:

| Figure | Found |
|---|---|
| Bounds of `interval` | 937 of 937 |
| `estimate` | 134 of 474 |
| Bounds of `evidence_interval` | 281 of 960 |
| `naive.estimate` | 0 of 464 |

The margins are asymmetric, so the bounds do not determine the estimate. Nor does today's method, whose estimate differs in 34 of the 40 runs, by up to 0.036 in a pass rate.
The nodes do not make this check: it keeps a formula of the retired method, and passes 72% of the damaged estimates.

The changelog gives an operator the complete check: `forkline pool` of 0.1.0 on the run's export. One digit was changed in etcd in 20 of those 40 results, and the upgraded nodes served all 20.
The step named the damaged figure in each of them, and none in the other 20.

**Tests.** `tests/replication/witness/test_metadata_damage.py`, `tests/cluster/test_damaged_disks.py`, and
`test_every_flipped_bit_and_every_truncation_is_detected` in `tests/metadata/test_model.py`.

**Review.** An independent reviewer (a model) confirmed that two checks for 0.1.0 were tried and failed. A fix is possible, by pooling with that release's code.

**That code, tried.** The source at 3fd8736c, the last with method `forkline/1`, runs on today's dependencies, and gives the fixture's result bit for bit. It imports 10,227 lines of its pooling and record packages,
and its first call compiles for 12 s and takes 222 MiB. The source at 95538e2e has the same method name, and gives a lower bound of 0.551 for the stored 0.535, so the name does not identify the code that wrote a result.
A node that refused every result which it cannot reproduce would therefore refuse intact ones, unless it also knew the commit. It was not adopted. Gates and comparisons pool the records again, and do not use the stored figures.
