# Rosters that list tests

## The problem

A [roster of IDs](roster.md) shows that a worker is missing, but not what it would have run. A gate then has to assume the least favourable
weight and fork, and cannot see a test that every worker skipped. A work queue has no worker IDs to list at all. The target was 40,000 entries
of one test or of 200, with the same bits offline and on a cluster.

## Decisions

Rejected options were judged by estimates and not built, unless a time is given.

**An entry is a record of nulls with the retry 2^63 - 1.** The rule that the lowest retry counts then replaces it, and the roster's stream
replicates, archives and repairs it as before. Validation limits `retry` to 2^53, and a `Partial` must survive a round trip through JSON, so no
request can hold one. In the run's own record stream, every count, digest and export would have had to skip it.

**The index counts missing cells.**

| Option | Outcome |
|---|---|
| The method's count of missing scores | Needs a reduce for each poll of progress and of `auto_seal`, and includes reported nulls |
| A tally in the progress counter | It only grows, so it can include batches that a seal will not. A seal needs the count of an exact selection, and a second mechanism |
| One sorted array of (owner, test) hashes | With 20 bits for the owner, a trial of 1,000,000 tests has a 3% chance of a collision |
| **A list of test hashes for each row, and a hash table for one owner at a time** | Exact for any subset of rows, in any order of arrival. A complete record has its placeholder's list, which is stored once and needs no lookup |

The price is that the progress of such a run needs its index in memory. With 10,000 entries of 200 tests, the index grew from 32 to 75 MB.

The method has its own kernel for the same rule. A property test compares the two counts. It found that two entries of one worker with a common
test were one cell here and two there. Either meaning is plausible, so such a roster is now refused.

**Requests carry a packed form.** 40,000 entries of 200 tagged tests are several hundred megabytes of plain JSON, against a limit of 64 MiB. An upload in
several requests would need a protocol for half-stored rosters, and the client-only install has no zstd. Listing each test once, with ranges
of indexes in the entries, gave 34 MB. Their placeholders take about 600 MB, so the decoding process returns them compressed.

| 40,000 entries of 200 tests, seconds | First version | With shared tags encoded once, and no garbage collection in the decoder |
|---|--:|--:|
| Packing in the client | 8.3 | 4.8 |
| Creation from the packed form | 18.4 | 15.3 |
| Reading the roster back | 19.7 | 13.5 |

The rest is Python for each of 800,000 distinct tests and 40,000 entries. It runs once for a run, before any record, so it was left there.

**A baseline's roster applies to a candidate only if that reports one of its cells.** Two runs often name their workers or trials differently.
Applied regardless, the roster would mark half of a complete candidate as missing, and no gate would decide.

**An export gets its roster in a second file.** Lines for the roster would end the rule that each line of an export is a record, and metadata holds at
most 128 KiB. The export's mark states the missing counts, and only a roster that reproduces them cancels it.

## What it costs

[docs/rosters.md](../docs/rosters.md#cost) has the figures. With one test an entry, a seal takes about as long as with plain IDs. With 200, it
takes four to five times as long. In a profile of a complete run, choosing the slots took over half of the time: each planned record competes
with its placeholder, cell by cell. Dropping the placeholders that one record matches exactly should remove most of that. It was not built,
because a placeholder also carries tags and declares its record's repeats.

## Faster creation

CPU seconds to decode and encode the benchmark's roster of 40,000 entries with 20,180 distinct tests. The digest is unchanged.

| | 200 tests an entry | One test | 400 entries of 200 tests |
|---|--:|--:|--:|
| Before | 11.2 | 1.9 | 0.14, and 0.1 to 0.3 to start a process |
| All ranges parsed, checked and sorted as arrays; names and tags encoded once | 5.2 | 1.3 | 0.06 |

The decoding process now serves further calls, because a few small rosters a second kept a core busy with starting Python. Eight parts are in flight instead of one. Counting the stored roster
and reading its workers no longer expand its batches. Over HTTP on three local nodes, creating the run takes 6.2 to 6.8 s with 200 tests an entry, and 1.3 to 1.5 s with one. The slowest `/healthz` meanwhile took 82 ms.

What remains is proportional to the 670 MB of expanded placeholders: hashing, compressing, decompressing and coding them. Only a stored form without the expansion avoids that. It would change the
placeholders' IDs, and so the order of the method's rows, and was not built.

Placeholders are indexed when a run gets its first record. At its creation, the root would be chosen by the load of the wrong time, and the index would hold memory until the run starts.
