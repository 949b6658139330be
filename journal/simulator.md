# The deterministic simulator

## Problem

Start-up, recovery, archiving and membership changes had only been reasoned about. Their races need
three or four events within milliseconds, which tests on real processes almost never produce.

## Design

- **One event loop object for each process, and one scheduler.** Tagging tasks on a single loop was
  rejected on paper: the finalizers of a killed process would run at arbitrary times. With its own
  loop, a process is paused by skipping it, and killed by disconnecting its devices and unwinding
  its tasks at once.
- **Time in ticks of 1/2048 s.** Events of one tick arrive in one loop iteration, as sockets do.
- **Determinism** needed tasks that hash by creation order (`TaskGroup` cancels a set) and no garbage
  collection during a seed. The production code needed no change for it.
- **Online checks by set inclusion.** A run is a grow-only set, so no linearizability search is
  needed: a request must reflect what clients knew when it began.
- **Damage ends by the replica's own status**, which also tests that an operator can trust it.

## Bugs found in the production code

Several were suspected from reading the code. Each was reproduced before it was fixed. The leak
has no seed: it showed as tasks that survived a full collection.

| Bug | Found by | Fix |
|---|---|---|
| **Lost records.** A replaced node's old process and an uninformed peer formed one majority; the new process and the third replica formed another | 26 of 1,500 seeds | A node with a new directory or URL confirms nothing for older streams until it has caught up |
| **Lost records.** A close fenced the old process and one peer. The new process caught up without that fence, and completed an earlier append's quorum | 1 of 20,000 seeds, after the fix above | A survey's reply carries the fence |
| After a node was removed, one crash of a peer left its open runs unsealable for good | about 30 of 1,500 | Recovery does not wait for removed nodes |
| Notices for removed nodes stayed in the metadata store | 20 of 1,500 | Maintenance clears them |
| A request during a clean stop raised `RuntimeError` | 11 of 1,500 | It gets `unavailable` |
| A drain never started if its request to the replicas was lost | a script | Replicas sweep when the members change |
| An archive that shrank for lack of a spare node never regained its copy | 1 of 20,000 | The same sweep adds copies |
| An empty submission to a deleted run got 200 from a cache | 7 of 8,000 | It reads the metadata |
| Every failed submission leaked its records: `gc=False` hid a cycle through its error's traceback | later seeds of one process ran slower | The collector tracks submissions |

For the first bug, making every restart wait for recovery would be simpler, but with three replicas
and one down, any crash would then stop acknowledgements. Reading the epochs again after the fence
would protect the seal but not reads, which must work without the metadata store. A copy of a data
directory that starts under the same URL while the original still runs is not detected.

## Failures that were not bugs in the production code

- Two nodes of a group of three were replaced within 0.3 s, and both old processes kept running and
  acknowledged a record. No quorum rule excludes a majority of stale processes without leases. The
  fault model now counts a node as damaged while its old process runs.
- The disk model kept the second of two dependent renames without the first, giving a file two names.
- The checker read `expected_workers` from a tombstone, and judged a final read by a delete that
  overlapped it.

## Planted bugs

Failing seeds of the first 200, at commit f7aa528. Each bug is a patch in `planted_bugs.py`.

| Bug | Seeds | Script |
|---|---|---|
| `acknowledge_before_fsync` | 21 | yes |
| `read_without_write_back` | 22 | yes |
| `lose_fence_at_restart` | 6 | yes |
| `count_superseded_epoch` | 3 | yes |
| `list_without_fencing` | 65 | yes |
| `read_through_fence` | 28 | yes |
| `reopen_retired_stream` | 50 | yes |
| `report_fenced_as_late` | 186 | yes |
| `commit_without_comparison` | 22 | yes |
| `skip_recovery` | 18 | yes |
| `recover_from_one_peer` | 2 | yes |
| `trust_any_shutdown_marker` | 7 | yes |
| `confirm_beside_old_process` | 2 | yes |
| `wait_for_removed_peers` | 3 | yes |
| `skip_directory_fsync` | 18 | no |
| `compact_without_copying` | 3 | no |
| `archive_on_one_replica` | 3 | no |
| `replay_without_checksums` | 0 | yes |
| `recover_without_fences` | added later; 1 in 20,000 as a real bug | yes |

The first schedule found `acknowledge_before_fsync` in 2 of 200 seeds, and neither the lost fence nor
the trusted marker. Background repair, write-back by other reads and fast archiving close those
windows within milliseconds, and overlapping faults mask each other. Cutting all power at an
acknowledgement, with slow disks, raised the first to 11. Enabling only one to three composite faults
for each seed, letting them finish undisturbed and keeping a run open raised it to 23, and the lost
fence from 0 to 6. `count_superseded_epoch` stayed at 0 to 3 through all changes.

## The long run

At commit 5540eb5, none of the 100,000 seeds from 0 failed; ten 8-core machines took 125 to 181 s for
10,000 each. At 673df23, 1 of the first 60,000 failed. A run at f7aa528 was stopped
after 20,000 seeds to fix the two bugs that it had found.

Seed 50608 stalled without losing anything. A drain raced with a removal, and each passed the
check that enough members would be left, which was not atomic with its commit. Two members remained
for three replicas, so late records got 503. Such changes now compare-and-swap one shared key.


## Recovery of the metadata, lists and membership

100,000 passing seeds had missed six faults around the metadata recovery. The simulator had at most 6
nodes, set an interval on which safety depended to zero, and never listed runs, gave up nodes, removed
a majority or combined a lost store with damaged disks. The new checks were written from the promises,
before the fixes. Each new fault was first run alone on the unfixed source:

| Added | Failing seeds | Violation | Planted as |
|---|---|---|---|
| Lists and backups | 7 of 500 | A list lacks a created run | `list_without_audit` |
| Up to 12 nodes, production's interval, a restore behind a group | 2 of 500 | A second creation | `confirm_on_replicas_only` |
| `--allow-missing-nodes`, and the return of the disks | 0 of 500, then 2 of 1,000 | A second seal without `lost_disks` | `discard_returning_seal`, `hide_given_up_disks` |
| A lost store with lost logs | 3 of 500 | A read lacks acknowledged records | `ignore_restored_checkpoints` |
| A store replaced during a start | 3 of 500 | The start does not end | `start_in_old_generation` |
| A removed majority | 8 of 500 | The status passes, or the run stays unavailable | `remove_any_node` |

- The third row found nothing at first, because the faults ended before the steps of that one had: only
  7 of 1,000 seeds gave up nodes. A seed now waits for those steps.
- The old operator hid the endless start, since it restarted every node that was not serving.
- After `--allow-missing-nodes`, the checker excuses only the facts that the recovered store lacks. Excusing the
  whole run would have been simpler, and would have hidden the second seal.
- The check for only copies searches the files for the records' bytes, so it depends on no format.
  Content that a fault has taken away still counts as a copy: the nodes cannot know that it is gone.

The extension and its larger clusters diluted the old faults. The unaimed searches for two planted bugs
took 170 s each. `--fault` and `--nodes` now aim a search, and those two took 10 s and 4 s.

### Bugs found in the fixes

| Bug | Found by | Fix |
|---|---|---|
| A store that became stale just after a node's new epoch kept its start waiting | a random seed | The process restarts |
| A description of an unconfirmed value reopened a sealed run | about 1 in 200 | It needs the home majority |
| **Lost records.** Empty disks reused epoch 1 after a forced recovery | a random seed | Epochs jump (`reuse_given_up_epochs`) |
| **Lost records.** A node began an epoch that nobody witnessed, and lost its log along with the store. Its own checkpoint was of a later epoch than the store's, and was ignored | 1 of at most 750 aimed seeds | Its positions count too |
| A start read its history from a store that was empty for 20 ms, and condemned its own disk | 1 of 750 aimed seeds | The commit compares the history's revision |
| A node freed segments in an epoch that a restored store lacked, whose older checkpoint then condemned the disk | a script, after a change of timing | The disk remembers the processes whose logs it has verified |
| A backup that overlapped a deletion had neither the run nor its tombstone: the list read the store, and the list of deleted runs the home group's index | 1 of 300 default seeds | A list confirms each tombstone that it reads |

One failure was no bug. A disk was rolled back, the store emptied, and the other holder of a pin stayed
down: the two remaining disks agreed, and neither had any evidence. The guarantees now name that case,
and the fault model excludes it.

### Speed

The garbage collector took 23% of the time, because each loop kept all its finished tasks. Dropping
them took 30 seeds from 18.1 s to 14.0 s of CPU time, in one trial on a loaded machine. The rest of the profile is
flat: tasks, timers and messages. The largest item of the production code, at 7%, is `Layout.list_slots`.
