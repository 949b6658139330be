# The time of a gate

## Problem

After a seal, `forkline compare` should exit within 1.5 s at 40,000 workers. A trace showed three costs beside the comparison: a survey that decoded every
record of both runs in Python, the command's start, and the index and sums of a baseline that no reducer holds.

The CPU times below are single trials on a shared 32-core VM, at a load of 50 to 75 unless stated. Only their ratios carry over to an idle machine.

## The survey comes from the index

| Survey of 40,000 workers | CPU time of a run |
|---|--:|
| Streaming the records, one test each, in a trace of the main job | 1.15 s |
| From the copy table, one test each | 14 ms |
| From the copy table, 200 tests each | 11 ms |

The table has 20 bytes for each stored copy, not for each record. Copies can differ in their metadata, and an index can hold copies that a selection lacks.
The survey's roofline is a pass over 2 MB, under 1 ms. The rest is sorting, which was left.

A live Inspect AI run has a description in each of its one-sample records. Without the sample's digest and the shard's hash those are equal, so the table stores one, and
the importers' checks get one merged record for each epoch. Scores are decoded only if trial counts differ or tables may share cells. This path has not been timed.
Running the checks as records arrive was rejected, because every rebuild of an index would pay for them.

Two copies whose metadata is equally long are ranked by the fields that gates read, and in an archive by all bytes. The two differ if both a mark and an earlier key differ.

## Which workers count as expected

| Rule | Fails on |
|---|---|
| The lowest `retry` of a trial | Start times: one worker counts. Copies without `retry`: all count |
| The lowest `retry` of a trial and a test set | Failures of several shards that are rerun together |
| The lowest `retry` of a trial and a test | An interrupted execution and its replacement both count |
| **A worker adds a test to its trial, larger workers first, and a numbered retry adds none** | Shards of one trial that others cover wholly seem to be missing. A roster settles that |

The test costs one round, and only if workers share a trial.

## The command's start

`check` and `compare` load no other command, and on runs no importer. `compare --json` loads no Rich, and `compare` no longer fetches both results before the gate.
On two runs of 99 tests, the command fell from 0.63 to 0.41 s (medians of nine, at a load of 4). A URL that refuses connections adds nothing.
Typer and Pydantic are now about half of the imports. Parsing the arguments without them would define every option twice.

## A first attempt at a stored summary

[run-summaries.md](run-summaries.md) has the design that was built later.

On three local nodes, the gate of two realistic runs of 40,000 workers took 3.6 s, and `check` 0.45 s (one trial, beside other jobs). The target is missed.

These are the costs of a comparison right after the candidate's seal, by what is already in memory of the baseline. They exclude loading it.

| Baseline | Realistic | Single-task | Size, realistic and single-task |
|---|--:|--:|---|
| The archive, as today | 5.4 s | 0.65 s | 61 MB, 5 MB |
| The index | 2.9 s | 0.46 s | 272 MiB, 68 MiB |
| The index and its kept tables | 1.6 s | 0.36 s | 676 MiB, 88 MiB |
| Those, and the method's designs and fits: the roofline of any summary | 1.05 s | 0.18 s | Not measured |

The first guess, a few megabytes of sums, was wrong. The kept tables are larger than the index, two thirds of them are the lineage factor, and
paired fits still read the index. The queries of a paired fit depend on the other run, so their answers cannot be stored either.
With zstd at level 1, the realistic index and tables take about 140 MiB, 2.5 s to write and 1.3 s to expand.

Such a file is too large for every seal on three replicas. It would need a bounded cache that prefers runs that have been baselines, blocks that are compressed
only where they are sparse, and text tables that are hashed again on loading, because their seed belongs to a process.
