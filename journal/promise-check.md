# Independent check of the promises

## Problem

The fault test and the simulator were written together with the system, and some of their checks
were changed after failures. This review, by none of their authors, lists what is promised, finds the
check of each promise, and records client histories on separate machines after the last change to
the package.

## Promises and their checks

"History" is `tests/faults/checker.py`, under the name that it reports. Other paths are in `tests/`.

| Promise | History | Other tests |
|---|---|---|
| An acknowledged record survives crashes, and the loss of a minority of disks | `durability`: it is in every later read and export, with the fields that were sent, and in the sealed set | `simulator/` |
| A late record is stored, outside the result | `durability`, `contract` | `simulator/` |
| A created run and its configuration persist | `durability`, `contract` | `cluster/test_api_contract.py` |
| The sealed statistics ignore order, tree shape, retries and reducer failures, and equal `forkline.pool` | `determinism`, for provisional results too. Runs use 4 partition settings; 15% of records are copies | `pooling/test_pool.py`, `reduce/test_reducers.py`, `cluster/test_reproducibility.py` |
| No evidence ID counts twice; no interval is below the floor | `evidence`, computed without the package | `pooling/method/test_properties.py` |
| A provisional read is labelled, and never goes backward | `monotonic_reads`, for exports and explanations too | `simulator/` |
| A run is sealed once, with the same bytes on every node | `single_seal` | `simulator/` |
| A deleted run is never sealed or created again | `single_seal` | `cluster/test_maintenance.py` |
| Only a request or `auto_seal` seals, and only `allow_incomplete` seals a short run | `contract` | `cluster/test_api_contract.py` |
| `record_ids` are in request order; 200 and 409 after the seal are exact; 429 stores nothing; errors have stable codes | `contract` | `server/` |
| Counts, `naive`, `i_squared` and `is_incomplete` follow their definitions | `contract` | `pooling/method/` |
| Any node answers any request once the faults end | The driver: every node must serve every run within 90 s | `simulator/progress.py` |
| No guarantee depends on clocks | All of the above, with clocks stepped by a day | Clock skew in `simulator/` |
| A majority keeps serving; open runs serve during an etcd outage | Not asserted. Measured once, below | `faults/stall.py`, `node/test_supervisor.py`, `simulator/test_races.py` |
| `auto_seal` does seal a complete run | No | `simulator/progress.py`, `cluster/test_api_contract.py` |
| One invalid record rejects the request; limits; ID spellings; `metadata` is no part of the ID | No: the driver sends only valid, normalized records | `cluster/test_api_contract.py`, `server/test_limits.py`, `records/test_record.py` |
| The record ID is the SHA-256 of the documented encoding | No: the checker uses the package | `records/test_formats.py` |
| Clones and re-executions add no weight; intervals have their coverage | Only through equality with `forkline.pool` | `pooling/method/test_properties.py`, `test_calibration.py` |
| An import gives the same bits; a rolling restart fails no call; drain, removal, scrub, retention, full disk, etcd's quota | No | `cluster/` |
| Tokens and TLS | No | `server/test_access.py`, `cluster/test_security.py` |

## What the checker missed

These violations passed it. Each now has a case in `test_checker.py`.

- A seal that answers 200 with a provisional result.
- A provisional read after a 409 `run_sealed`, and a successful creation after a delete. Every reply
  now implies a state, and states must follow real time (`lifecycle.py`).
- A wrong `run_id`, `expected_workers` or `is_incomplete`, which the comparison with `pool` omits.
- A changed configuration, or a wrong description or explanation. The driver never asked for them.
- Wrong counts, `naive` or `i_squared`, if `pool` made the same mistake.
- An export that alters a field which the record ID does not cover.
- A record that is stored although its request got 429.
- Results whose records no reply lists: two with one digest could differ, and a later result could
  have a smaller count. They are still not compared with `pool`; `unlisted_results` counts them.

## Tests that were changed after a failure

The first three were made before the simulator's first commit, so they were judged from
the code as it stands.

| Change | As strict? | Reason |
|---|---|---|
| The simulator counts a replaced node as damaged while its old process runs | **No: it narrows the fault model**, and is justified | A majority of old processes is a majority of lost disks, which was never promised. One old process beside its replacement is still simulated, and `confirm_beside_old_process` is still found. `docs/guarantees.md` stated neither this limit nor that of a cloned directory; it now does |
| The disk model keeps a rename only with the earlier rename of the same file | Yes | It removes only the state in which one file has two names, which atomic renames cannot produce. Other unsynced operations are still lost in any subset, and `skip_directory_fsync` is still found |
| The checker takes `expected_workers` from the client | Yes, stricter | A tombstone has no configuration, and the client's value does not trust the store |
| A final read that overlaps a delete may get 200 or 410 | Yes | Both orders are linearizable. A run deleted before the request must still give 410, and a 410 for a live run still fails |
| The driver keys connections by thread, not by thread ID | Yes | The broken pipe came from the client's own dead socket. No retry was added, and the stall test still requires 200 for every request |
| `test_archives_regain_their_copies_when_a_node_joins` drains without the membership check | Yes, but both versions had a gap | See below |

The rewritten test reaches the same state, two copies, and `test_concurrent_drains_leave_enough_members`
covers the race that used to produce it: it fails without the guard key. Two mutations were run:

| Mutation | Old test | Rewritten | With the new assertion |
|---|---|---|---|
| An archive that lacks copies never gains one | fails | fails | not run |
| No sweep when a member joins | **passes** | **passes** | fails |

The late record that ends every script touched the run and restored the copy. The test now asserts
the copy before that.

One weakness was seen in the code and left. A superseded replica exits, but its supervisor restarts
it, and it takes the name back with a new epoch. The simulator restarts it too, and the guarantees
hold, but the node is of little use until an operator stops one of the two processes.

## Histories on separate machines

Commit 6cbf0b8, run once, after a 75 s rehearsal at 89f85eb that also had no violation. A cluster of
three 2-core VMs (A, B, C) and one of five (D to H) ran side by side. Each had its own etcd, on three
more VMs (X, Y, Z). The driver ran on another for 470 s, with `--rate 300` and seeds 2718 and 2721.
Its clients wait for replies, so the actual rate was lower. A power loss drops unsynced writes.

| Second | Fault |
|---|---|
| 7 to 13 | Power loss of B, E and H |
| 20 to 40 | 150 disk operations a second and 2% packet loss everywhere; at 30, power loss of all 11 servers |
| 52 to 66 | C, F, G and Z cut off; at 60, power loss of all 8 nodes |
| 79 to 91, 95 to 107 | One-way partitions: from A, D and H, then to B, E, F and X |
| 111 to 125 | C and G paused for 13 s, D for 5 s, Y for 8 s |
| 129 to 134 | All servers paused |
| 140 to 154 | Power loss of all etcd members; at 148, of A and F too |
| 163 to 172 | Power loss of X, then Z |
| 175 to 213 | The clocks of B and E a day ahead, and of C and G a day behind |
| 178 to 192 | 10% loss, 10% reordering, 5% duplication, 10 to 40 ms of delay |
| 195 to 203, 206 to 212 | All nodes cut off from etcd; then a three-way partition with no majority |
| 224 to 237 | A, D and E cut off, so that new records have exactly a majority of copies; at 230, B, F and G lose power and restart on empty disks |
| 272 | A and H lose power and restart on their disks of second 30 |
| 305 | C and D destroyed. Their replacements started at 361 and 420 |

By the end, no disk of the three-node cluster was one that had lasted through the test.

| Checked | 3 nodes | 5 nodes |
|---|---|---|
| Requests | 82,298 | 89,690 |
| Of those, no reply or 503 (there was no 500) | 5,724 | 5,277 |
| Acknowledged records | 132,777 | 135,914 |
| Late records | 34,307 | 49,313 |
| Provisional results compared bit for bit | 2,034 | 1,968 |
| Results whose records no reply lists | 618 | 561 |
| Sealed runs | 304 | 292 |
| Exports | 1,516 | 1,929 |
| Archives on every node at the end, replacements included | 611 | 604 |

| Promise | Outcome in both clusters |
|---|---|
| Durability | No violation |
| Determinism | No violation. Reducers died only with their nodes; `test_faults.py` kills them alone |
| Evidence counts once | No violation |
| Labelled, monotonic reads | No violation |
| One seal | No violation |
| API contract | No violation |
| Progress | Every node served every run at the end |
| A majority keeps serving | In five intervals with a minority down, paused, cut off or destroyed, the other nodes received 26,758 submissions and 1,508 reads. None got 503, and 16 took over 1 s. Two submissions to B met a closed connection, probably an idle one from before its restart |
| Open runs serve without etcd | Not shown by this history: within a second, the submitters were all waiting on runs that were being created or sealed. A separate probe used one open run through every node for 45 s, with etcd off for 30 s. All 1,438 submissions and 1,438 reads got 200, the slowest in 76 ms |

The history has no full disk, corruption, drain or TLS. Other tests cover those on one machine.

## Second check, for 0.3.0

Home groups, runs on several groups, new recovery rules, null scores and a new write path had been
added. Again, the reviewer wrote none of them.

### New promises and their checks

The driver sent only means, and never listed runs. Now half of its runs have scores, with repeats,
nulls and tags.

| Promise | History | Other tests |
|---|---|---|
| Scored results have the bits of `forkline.pool`; exports keep nulls and tags | `determinism`, `durability` | `pooling/`, `records/` |
| A scored test counts once; `missing_scores` counts every null | `evidence`, `contract`, without the package. The floor's own width is checked only through `pool` | `pooling/` |
| All guarantees hold for a run that moves or spreads; `received_count` counts distinct records | Every check; `runs_on_several_groups` counts such runs | `simulator/test_several_groups.py` |
| No 404 or second 201 for a created run, whichever group is down | `durability`, `contract` | `simulator/test_homes.py` |
| A list has every created run, in a state no older than any earlier reply | `durability`, `single_seal`, for lists by prefix | `simulator/`: all pages and states; backups |
| The metadata can be recovered from the nodes | Only on one machine (`store_loss.py`) | `simulator/test_store_loss.py`, `test_recovery_faults.py` |
| Rosters, pins, label edits, slices, comparisons, `Forkline-Urls`, restores | No | `cluster/`, and `simulator/` for rosters and pins |

### Changed tests

| Change | As strict? | Reason, and what was done |
|---|---|---|
| The simulator does not combine a lost store, a rolled-back disk and offline nodes | No. Justified only if those nodes can be a majority | With R = 3, a change on A and B, A rolled back and B down, A and C look like a cluster that never made it. Only a recovery that waits for every node could tell. The exclusion also covered one rollback and one offline node of five, where an intact holder answers. That case is simulated again |
| The checker excuses a sealed run whose deletion or pin a restored store has lost | No. A trade-off, not an impossibility | The node could refuse, but then no sealed result would be readable without its home group. The excuse applied when any 2 of up to 12 nodes were down; now the run's own home group must lack a quorum. The guarantees named neither pins and labels nor a slow majority |
| `recycle_before_checkpoint` also disabled the local checkpoint | **No** | The original mutation alone passed the script, so a segment freed before both checkpoints would have gone unnoticed. A second script stalls the local checkpoint, and finds the original mutation |
| A run with several record streams has no digest check at its seal | Yes, later | No stream has the union's digest. The sealed set is still compared with every reply, and with the archives at the end |
| `lost_disks` needs an accepted loss in any stream, not in the first | Slightly looser, needed for several streams | A loss that no operator asked for now fails too |
| `abandon_lost_facts` after `--allow-missing-nodes` | New fault, with its own excuse | Only what the recovered store lacks is excused. It forgets all late records, which is wider than what the missing disks held |
| The operator may revive a node, and may force a recovery after a logged conflict | Yes | Each is the documented step, and follows only a refusal whose cause the simulator confirms |
| Clusters of six or more damage one disk in an episode; the failpoints follow renamed methods | Yes | Their groups have three nodes. The short test still asserts that each failpoint is reached |
