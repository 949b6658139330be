# Records with names and scores

## Problem

Scores under test names are the recommended record, and cost half as much again as means of SHA-256 IDs. UUIDs and
other names cost 1.7 times as much, and wrote twice the bytes. `perf` of a cluster at 45,000 records/s showed where,
in us a record:

| Part | SHA-256 IDs | Pass/fail scores | UUIDs |
|---|--:|--:|--:|
| Reading the JSON | 1.9 | 9.7 | 5.4 |
| SHA-256 of the names and of the record | 4.4 | 11.8 | 11.4 |
| Sorting | 2.6 | 2.7 | 6.7 |
| Writing the stored record | 1.3 | 5.1 | 2.7 |
| Coding the block, without its Python | 2.6 | 4.5 | 7.0 |
| Replicas | 34 | 35 | 40 |
| Archivers | 14 | 17 | 22 |

These runs declare no score range, so the score policy did no work. A further KB of a coded batch cost the replicas about 4 us, so bytes
matter more than the CPU time to remove them.

Roofline: the record ID is a SHA-256 of 13 KB, which takes 4.2 us in vector lanes. Comparing 200 names with known ones,
sorting and writing 13 KB should take about 3 us more.

## Changes, each in a microbenchmark

Records as the load generator writes them: eight runs, 180 shared names in rotating order and 20 private ones.
3,000 records, so they exceed the L2 cache. Times are us of CPU, the least of seven repeats, on a shared machine whose
speed varied by up to 1.6x between runs. So only large differences in this table mean something.

| Parsing, with the record ID | SHA-256 | UUIDs | Names | Pass/fail | Graded | With tags | 2 KB of metadata |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 7.1 | 17.7 | 22.1 | 17.8 | 29.7 | 40.4 | 15.9 |
| Sorting network, 64-byte vectors, a cache with hash lookups | 5.1 | 11.6 | 14.3 | 13.0 | 19.9 | 21.6 | 8.9 |
| The cache predicts the next name | 4.3 | 8.6 | 9.6 | 8.6 | 11.4 | 17.3 | 7.6 |

**One bitonic network** replaced a rank sort, a bucket sort and a radix sort. By the profiles, 200 keys take 1.1 us instead
of 2.0 to 2.4, and 200 keys with their names 4.2 instead of 14. Its entries are compared as float64, because SSE2,
AVX2 and NEON have a vector minimum of those but not of 64-bit integers.

**Wrong guess: a cache from name to key saves the hashing.** It saved 3.9 us of SHA-256 and cost 3.0 us. Reading was the
larger cost: about 230 instructions and a mispredicted branch for each `"name":1,`. The cache now stores with each name the
one that followed it last time. A hit is one vector comparison with the JSON text, and needs no scan, copy, normalization or hash.

A cache of whole sorted lists was not built. A record that samples a suite, or has private tests, matches no list.

**A private name cost 120 ns**, nearly all of it one load from the 256 KB hash table. A bitmap of the occupied slots answers
that from 8 KB.

**The cache made one workload slower.** A record that samples 200 of 20,000 tests waited for memory twice at every name.
After a few failed predictions the lookups are now deferred and prefetched. Ranges of four alternating runs:

| Pass/fail scores | No cache | Immediate lookups | Deferred lookups |
|---|--:|--:|--:|
| One order for each run | 15-26 | 9-14 | 10-15 |
| 100 runs with their own suites | 16-24 | 9-17 | 9-16 |
| Shuffled | 16-24 | 14-24 | 13-22 |
| 200 of 20,000 tests | 16-23 | 15-35 | 12-21 |
| All names distinct | 17-25 | 18-25 | 21-33 |

The last row then paid for two loops that it did not need. Without them it took 15-18 us, as it did with no cache in that series.

Two traps were avoided by design. A name from a stored record must never be admitted, because an untrusted Partial could
plant one that is not normalized. Nor may a name with a quote or a backslash, whose raw text would then match invalid JSON.

## Block version 3

Bytes a record when 120 records of eight runs are sent together, and us to write their archive:

| Record | Version 2 | Version 3 | Archive time | Cause |
|---|--:|--:|--:|---|
| SHA-256 IDs | 1,407 | 1,259 | | Runs of predicted entries are one token |
| Pass/fail, all tests shared | 862 | 652 | | The same |
| UUIDs | 2,838 | 1,441 | 12 to 5 | A name replaces its key, also without scores |
| UUIDs, all distinct | 14,352 | 8,151 | 79 to 26 | The same; such a batch was raw |
| Scores of four digits | 3,032 | 1,665 | 21 to 7 | Decimal fractions are integers, as in ALP |
| Pass/fail, 100 runs | 6,345 | 4,434 | | A batch of one record with names is coded |

Scores with all 17 digits gain nothing. The price for unscored names is that the encoder must pair each name with its key,
which costs what the name tokens did, and 11 us more if no name recurs. The reducers then hash the names: 6 us more in that case.

Of the 1,259 bytes, 660 are private keys and about 400 the shared keys that every batch repeats. A dictionary across batches would
remove those, but a replica can lack any batch, so each must decode alone. For the same reason a batch of one record
of SHA-256 IDs stays raw. A dictionary of paths would save 4%, and reducers would have to expand records to read them. Neither was built.

## The cluster

A quiet 32-core machine, three nodes of four cores, 4 s a trial, all sealed results verified. Three trials each, alternating with a
build that differed only in `records/` and the chunk reader.

| Load | CPU a record before | After | Ingress before | After | p99 ms before | After | Written bytes before | After |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--sandboxes`, 70,000/s | 146-153 | 113-121 | 98-103 | 69-74 | 93-123 | 31-34 | 5,680 | 5,220 |
| Graded, 55,000/s | 164-182 | 132-137 | 98-106 | 75-78 | 49-340 | 32-34 | 11,870 | 7,180 |
| SHA-256 IDs, 45,000/s | 91-101 | 87-95 | 53-60 | 52-56 | 28-29 | 28 | 6,990 | 6,530 |
| UUIDs, 45,000/s | 158-171 | 126-133 | 97-105 | 77-81 | 36-38 | 31-32 | 13,970 | 6,940 |
| Names, 45,000/s | 167-171 | 127-137 | 105-107 | 79-85 | 38-39 | 32-33 | 12,240 | 5,470 |
| 2 KB of metadata, 45,000/s | 127-193 | 128-130 | 66-72 | 66-67 | 32-94 | 32 | 15,750 | 15,310 |

Both goals for scores are met in these short trials. No trial of a minute was run.

**The goal of 1.3 times the CPU of SHA-256 IDs is missed**: UUIDs take 1.40 to 1.48 times as much, names 1.41 to 1.53, and metadata 1.36 to 1.49.

- For UUIDs the kernels of the ingress take 16 us more. The largest parts are pairing names with keys for the block (5.6 us) and hashing twice
  the bytes (3.2 us), which the record ID fixes. Reducers and archivers each add about 4 us. The parser knows the pairs, but a record buffer has no field for them.
- The appender sends early after 1 MiB of records *before* coding, which for these is 75 records. On a later build and a busier machine, unverified, 3 MiB lowered
  the replicas from 25.5 and 29.9 us to 21.1 and 22.9. UUIDs then took 1.25 and 1.26 times the CPU, and in one trial each SHA-1 1.24,
  base64 1.41 and metadata 1.35. Its effect on clients that wait for each reply was not measured.
- Metadata adds 10 us in the replicas and 12 in the archivers, for 2 KB that are half random digits. Compressing it in the ingress was not
  tried: it would move the archivers' zstd time onto the path of the acknowledgement.

Coding tree and Zipf evidence did not gain: at 125 records a batch it takes 6 to 11 us, against 6 to 8 before.

## Batches

The goal is 200,000 records of means a second at p99 50 ms, and **it is missed**. Three trials of 4 s on the shared machine served 188,000 to 204,000
a second, at p99 45, 209 and 824 ms, for 48, 58 and 65 us a record. The best one was not verified. In a profiled trial the ingress took 22 us:

| Part | us |
|---|--:|
| Linux | 4.4 |
| Python | 4.1 |
| Coding the block | 2.8 |
| Record IDs | 2.2 |
| Reading the JSON | 2.1 |
| Copies | 1.5 |
| Sorting, and writing the stored record | 2.3 |

At 50 us the 12 cores are 83% busy, so any slower second builds a queue. The nodes also write 5 KB a record, 1 GB/s, to one shared disk. The private
keys alone, in three logs and three archives, are 0.8 GB/s. Keeping one archive's dictionary for the next lowered the archivers' page faults from 2.8 us to
0.4 (one profile each), for at most 92 MiB that stay resident.
