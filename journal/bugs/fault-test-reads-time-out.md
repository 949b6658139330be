# The fault test failed now and then with reads that timed out

**Found by** CI. We had seen it before, and had wrongly blamed the load of the machine alone.

**Symptom.** `test_guarantees_hold_under_faults[secured]`: no read of one run with seven partitions ended within 12 s, for 90 s.
Submissions took 50 ms meanwhile. The history of the failed test showed three causes, which reinforce each other.

## 1. Pooling means was ten times as slow as in 0.5.0 (the product)

The workload has records of 6 tests, and 5% of 198, from a suite of 400. `_find_supersets` excluded candidates by a mask of 63 bits.
A large record sets all of them, so each small record was merged with each large one that shared a test. Also, the margins
sorted the units' estimates 585 times to count the distinct ones.

The kernel now marks the sets of each possible superset once, and tests a candidate by lookups. `Units` counts its distinct estimates once.
Results have the same bits. CPU seconds of one reduce of that workload, without indexing; the median of three, or one at 40,000:

| Records | 0.5.0 | Before | After |
|---|---|---|---|
| 5,000 | 0.11 | 1.20 | 0.40 |
| 40,000 | 0.83 | 26.1 | 3.97 |

Without the masks, the new kernel took 4 to 10 times as long on records of equal sizes, so they stay.

**This fix alone was not enough.** With 100 to 190 runnable threads on 32 cores, the test failed again, on a run with scores.

## 2. An orchestrator could retry a read for ever (the driver)

In both failures that we analysed, the run had no record when its three seals came, so it stayed open. Its orchestrator then repeated a read with a
timeout of 2 s until it was answered, and submitters use a run until the next one exists. So once a read took 2 s, the run grew without
limit and its polls filled the reducer's queue. One run with a lifetime of a second was still growing after 390 s. That orchestrator also sealed nothing more.

After three refused seals, an orchestrator now abandons a read that times out, and starts its next run, as it does after a prompt reply.
The final audit requires a read of that run from every node while it is open, and then seals it. No timeout, rate, schedule or seed has changed.
Our first version lacked that read. An independent tester (a model) showed that it missed a hang of such reads, and wrote the correction.

The growth is the smaller part: the same tester found that reads of those runs had timed out at under 200 records. The loop matters because it keeps
the run open and its reducer busy for longer than the 90 s that a progress check waits.

## 3. The other tests oversubscribed the cores (the test command)

The test gives small runs seven partitions, which a real node does only past its memory budget. Such a read has about 30 rounds of three passes,
and 220 jobs on the root's threads. It takes 1 s on an idle machine, and 3 s in the test's load. Each job waits 2 ms for its turn and 2 ms for its thread, and
computes for 1.3 ms. So its time follows the latency of wakeups. A read can also wait for one earlier reduce of its run, and for those of other such runs.
The niceness of 12 was a wrong guess: threads with a niceness of 2 woke after 1.9 ms, and those with 12 after 2.2 ms.

`scripts/test` now runs the tests marked `starts_first`, with all fault tests, before the others. **That removes load which had exposed the first cause.**
Reads of small partitioned runs still take over 12 s now and then on an overloaded machine. A replay without faults reached only 7 to 8 s, so the account above is not proved to be complete.
The number of rounds is unchanged: 27 for scores, against 18 to 21 in 0.5.0.

**Tests.** `test_time_to_exclude_a_superset_does_not_grow_with_its_size` counts the kernel's reads, and
`test_orchestrator_abandons_only_a_slow_read_of_an_open_run` scripts the replies. The count of distinct estimates has no test of its cost.
