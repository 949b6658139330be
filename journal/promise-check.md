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
| No evidence ID counts twice; no interval is below the floor | `evidence`, computed without the package | `pooling/means/test_properties.py` |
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
| Clones and re-executions add no weight; intervals have their coverage | Only through equality with `forkline.pool` | `pooling/means/test_properties.py`, `test_calibration.py` |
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

### Histories on nine machines

Commit 467fa39, run once. Nine 2-core VMs (0 to 8) had `--replication-factor 3 --balance-above-rate 0`, and
etcd was on three more (X, Y, Z). The groups were 1, 5, 7 and 0, 3, 6, and later 2, 4, 8. Three drivers ran
for 410 s with `--rate 200` and seeds 3112 to 3114.

| Measured | Result |
|---|---|
| Faults | Power loss of a node, of a group, of etcd, and of all servers and etcd; 6 partitions, 2 of them one-way; pauses; slow disks; packet loss; an emptied disk; a destroyed and replaced node; a drain; an added node |
| Histories | 156,930 requests; 196,952 acknowledged and 72,581 late records; 2,970 provisional results and 568 sealed runs compared bit for bit, with means and with scores |
| Placement | Runs moved 540 times and spread 226 times; 300 were seen on several groups |
| Violations | None, and every node served every run at the end |

| Second | Fault |
|---|---|
| 15 to 20 | Power loss of 1 |
| 32 to 46 | 0, 5 and X cut off; at 34, node 8 joins |
| 52 to 62 | One-way partition from 2, 3 and 7 |
| 68 to 79 | 7 cut off; at 73, 5 loses power and restarts on an empty disk |
| 95 to 108 | 6 paused for 13 s, Y for 6 s |
| 114 to 122 | Power loss of 0, 3 and 6, within 2 s |
| 141 to 159 | 150 disk operations a second and 2% packet loss; at 152, power loss of all nodes, and 1 s later of etcd |
| 187 | 3 destroyed. Its replacement started at 243 |
| 288 to 353 | 4 drained to no run and no archive; at 289, power loss of 2 |
| 308 to 333 | 20 disk operations a second on 1; from 315 to 325, a one-way partition to 7, 8 and X |
| 338 to 343 | All nodes paused |
| 363 to 373 | 1, 5 and 7 cut off |
| 381 to 391 | Power loss of etcd |
| 399 to 411 | 10% loss, 10% reordering, 5% duplication, 10 to 40 ms of delay |
| 417 to 424 | A three-way partition with no majority. The replacement had delayed the schedule, so this met the final progress check |

No check failed, no reply was a 500, and 15,168 requests got 503 or no reply. The balancer's log has 46 to 139
changes of placement in each minute. Rolled-back disks, clocks and a loss of etcd's data were not part of it.

After the first three fixes below (0cf5a45), the same cluster ran for another 150 s: a drain, a one-way
partition, an emptied disk, a pause, slow disks, power loss of all nodes and etcd, a group cut off, and power loss of
the balancer. There was no violation in 56,665 requests, 67,700 acknowledged records and 207 sealed runs, with 333
changes of placement.

### A long simulation

The same commit ran seeds 0 to 100,031; 2,016 seeds each of `replace_store_without_majority` and
`replace_store_and_damage_majority` on 3 nodes; and 576 of `restore_after_creation` on 9. Of the first, 26 failed, and 4 of
the second (marked d). Runs of a few hundred seeds had found none of them. No check was changed in response.

| Seeds | Cause | Outcome |
|---|---|---|
| 19945, 20584, 55611, 65611, 67952, 68638 | A node drops its copy of a run that has left it, and then accepted a delayed, earlier value. No notice followed, so the run never settled and the status could fail forever | Fixed: such a first value is compared with the store. Scripted |
| 20329, 36446, 42461, 69478, 71795, 81233 | An idle ingress had cached a run whose replicas were then removed, and answered 503 forever | Fixed: a failed append reads the run again. Scripted |
| 68991 | An archive's removal was not fsynced. A power loss restored the file after the run had left the node | Fixed. Scripted |
| 70144 | A recovery during the first handoff did not count removed nodes as lost, and an ID was created twice | Fixed. No script |
| 66574 | A node that had stored no layout yet answered 404 alone, on an emptied store | Fixed. No script |
| 76254 | A restored store held a notice cursor with the new process's epoch, so an empty disk was never filled | Fixed. No script |
| 22682 | Before the first handoff ends, an empty disk votes without asking its peers. With a lost store and the other holders down, a run got 404 | **Open**, and listed as not promised. Asking would also stop the upgrade of a 0.1.0 disk while a node is down, unless the two were told apart durably |
| 55026, 55247 | After `--allow-missing-nodes`, a deleted run's value lacks a late stream that a returning disk has. Its log segment is never freed | **Open**. It costs only disk space |
| 17132, 40237, 67585, 85665, d336, d879, d1341, d1498 | A lost store with an old disk, in seven of them a clone's or its original's. The nodes with the change were down or not in the quorum | Not promised. The damage budget excludes only swapped disks beside offline nodes |
| 27097, 27108 | `accept-loss` was still in progress when the client's ten attempts ended. Both pass with 100 attempts | The checker's limit, left as it is |
| 89772 | After a forced recovery, a run waits for a destroyed node that the store does not know. The simulated operator does not start it, as the status asks | Probably the simulated operator; not confirmed |

The seeds ran again at 0cf5a45, which fixes the first, second and fourth row. Of the random ones 13 failed, and 5 of the 4,032
directed ones. Fifteen had failed before. The new 24646, d350, and 567 of `replace_store_and_damage_majority` each have a lost
store with an old disk. In 24646, acknowledged records are missing with no `lost_disks`: one holder was given up,
and the other's earlier clone took its name. The other three fixes have had only their seeds, the scripts and 800 new seeds.

[The follow-up](old-disks.md) fixes the open rows, and narrows what is not promised.

## Third check, for 0.3.0

The rules for old disks, the export marks, the admission of requests and the check of witnessed values were new. The reviewer wrote none of them.

### New promises and their checks

| Promise | History | Other tests |
|---|---|---|
| Every exported record of an open or incomplete run is marked, and none of a complete run | `contract` | `cluster/test_api_contract.py`, also for `?raw=true` and earlier clients |
| A provably old disk counts as empty in votes and recoveries | Only an old disk and a lost store one after the other | `simulator/test_old_disks.py`, `test_recovery_faults.py` |
| Running nodes refuse an emptied or restored etcd, and the recovery loses nothing | Every check, now on separate machines too | `simulator/test_store_loss.py`, `cluster/test_metadata_loss.py` |
| After a forced recovery, every unfinished stream with a missing replica has `lost_disks` | No | `simulator/`: `mark_only_missing_majority` |
| `accept-loss` continues a run whose majority was removed; the status fails below the replication factor | No | `simulator/test_recovery_faults.py` |
| An overloaded process refuses the runs that exceed their turn | Only that a 429 stores nothing. These histories had none | `server/test_admission.py` |

### Changed tests, from 45ed330 to ffde350

The simulator's author made the simulator's corrections in 4101cde, and the reviewer read them.

| Change | As strict? | Reason, and what was done |
|---|---|---|
| The history checker ignored the export marks | **No** | A missing or false mark passed. Both are now violations, with three cases in `test_checker.py` |
| After a repeated revision the operator requested every run | **No** | It hid a status that passes on a stale store, which a design can detect. Removed, and the system fixed |
| `old_disks.py` ends a seed where no evidence existed | It excused too much | Any violation of an exposed run passed, and an unfilled disk counted as an unaware voter. Both are corrected. It also asks that every other node of three has seen the later epoch, where the guarantees say one in the recovery. In 1,425 new seeds of `replace_store_and_roll_back_disk` on 3 nodes, none failed and 39 ended, none of them through a recovery with such a running node. That rule stays |
| A start on a full disk may justify a refused recovery | No. A trade-off, which costs only availability | A disk that had ever been full qualified. Now that ends at the next start after it has stored its epoch |
| After a forced recovery the operator deletes runs with unlisted streams | No. It excuses leaked disk space | It comes after the run's final result is checked, and now covers only streams from before that recovery. No status tells a real operator to do this |
| Unfilled disks do not count in the quorum that must show a pin or deletion | Looser, and justified | Such a disk cannot vote, so it is a node that is down. An intact disk that counts as unfilled fails the seed |
| `test_recovery_detects_disks_from_an_earlier_epoch` expects a refusal | Stricter, but it had lost a case | The right volumes must again give a whole result without any option or `lost_disks` |
| A race waits for its acknowledgement; searches inject one fault; a search became a script | Yes | Each still has to find its planted bug |

"Not promised" said that no design could detect its cases. That was false for a sealed run that a restored etcd serves without its
home group, since a node could refuse. It is now listed as a gap that another design could close. The other cases look like a
promised fault, or follow from an operator's `--allow-missing-nodes`.

### Histories on nine machines

Nine 2-core VMs had `--replication-factor 3 --balance-above-rate 0`, with etcd on three more. Three drivers with `--rate 200` shared
another. Each schedule ran once, on a new cluster. In the last two, a generator added 3,000 full-size records a second outside the history.

| | 1933beb | 22f71b9 | dd9ea0b |
|---|---|---|---|
| Seconds, and first seed | 290, 4101 | 125, 4201 | 225, 4301 |
| Power loss | 5 of one node; all nodes and etcd | 2 of one node; etcd; all nodes | 5 of one node; etcd; all nodes and etcd |
| Partitions | 5: one one-way, one without a majority | 1 | 3: one one-way, one without a majority |
| Pauses | One node for 13 s; all for 4 s | One node for 8 s | One node for 12 s; all for 4 s |
| Disks | One emptied during a partition; one rolled back by 133 s; slow | One emptied during a partition | One emptied during a partition; one rolled back by 105 s; slow |
| etcd, under running nodes, then `--recover-metadata` on one | Emptied | Restored to 72 s earlier | Restored to 158 s earlier |
| Also | A drain; loss, reordering and duplication | A drain | A drain; packet loss |
| Requests | 113,314 | 62,046 | 82,506 |
| Acknowledged and late records | 141,007 and 57,550 | 84,442 and 28,407 | 107,126 and 33,404 |
| Provisional results and sealed runs compared bit for bit | 2,169 and 406 | 835 and 230 | 1,164 and 310 |
| Runs seen on several groups | 171 | 58 | 53 |
| The generator's sealed runs, equal to `forkline.pool` | | 14 | 19 |
| Violations | 0 | 0 | 0 |

Every node served every run at the end, each drained node held nothing, and no reply was a 500. The histories have no full disk,
corruption, clock step, destroyed machine or TLS, and no old disk at the time of a lost store. A later change to `LocalDisk.list_files` (54b0e62) was only read.

One slowness was seen and left. In the second history, from 25 s after the last fault, provisional reads of runs without a `partition_count` took a
median of 0.1 s, and at most 0.55 s. With a `partition_count` of 2, 3 and 7 the medians were 0.7, 7.6 and 3.1 s, and some reads of each
reached the driver's timeout of 12 s, although the runs had at most a few thousand records. The first history shows it too. The likely cause is that a reducer
computes one partitioned poll at a time, and the driver polls about nine such runs. That was not profiled.

## Simulation without most excuses

| Commit | Seeds | Failed |
|---|---|--:|
| 3c42d03 | 20,000 random, from 44,000,000 | 0 |
| 7077417 | 20,000 random, from 46,000,000 | 0 |
| 7077417 | 500 for each of 44 directed faults, from 45,001,000 in steps of 1,000 by name | 0 |

A seed no longer ends at an undetectable violation. [The simulator's limits](../docs/simulator.md) list what it still excuses.
Between the two commits, an independent tester (a model) found two silent losses on real processes that no seed had shown:
[a backup on a full disk](bugs/backup-on-full-disk-counts-as-current.md) and [old files under a running node](bugs/polled-ctime-hides-restored-log.md).
