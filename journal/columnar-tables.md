# Tables by column

## Problem

Pooling 8 million scores from Parquet (40,000 workers, 200 tests each) took 286 s and 8.4 GiB. The importer held a Python object for
each cell, and each check built a dictionary of tuples over all rows. DuckDB's group-by takes 0.9 s. The goals were three times
DuckDB's time, 1 GiB, the same records and messages, and no more lines.

All times are CPU seconds on one core of a machine with a load average of 45 to 60 on 22 cores, where equal runs differ by up to 30%.
[The manual](../docs/importers.md#large-tables) has the final figures.

## Decision

- Every reader returns dictionary-coded columns. A rule on cells stays a plain function and runs once for each distinct value. A rule on rows
  works on the codes with NumPy. So each check exists once, for all formats and sizes, and a small table loads no Numba.
- Numbers and times stay in arrays until a rule needs their text. Most rules only compare codes.
- One log stands for all workers whose records have equal metadata, so the checks across files do not run for each worker.
- From 50,000 scores on, a kernel writes the stored records from the columns. It shares the column, summary and header code of the JSON kernel.
  It declines what is invalid or unusual, and `encode_fields` then writes that record or names its error.

## What was reached

The table above takes 8.0 s and 917 MiB, and its 40,000 records have the same bytes. **The goal for time is missed:** in two series, Parquet took 7 to 27 times
DuckDB's time, and a data frame 3.0 and 3.1 times. The layout `metric-rows` peaks at 1,023 to 1,025 MiB. **So is the goal for lines:** `importers/tables` grew from 2,400 to 3,700, and the kernel adds 300.

| Step | Seconds |
|---|--:|
| Decode Parquet | 0.5 |
| Code the columns | 1.5 |
| Checks, attempts and logs | 1.5 |
| Write and hash 550 MB of records | 2.0 |
| Index them | 1.9 |
| Reduce | 0.3 |

The first guess was that the importer is the only obstacle, because a prototype with one Numba pass took 0.6 s. But that prototype has no record IDs.
A result names the digest of its records, and each ID is the SHA-256 of 14 KB, 70 bytes for a score. Decoding, the index and the reduce alone take 2.7 s,
which is already three times DuckDB's time. A table without a worker column also hashes its scores as JSON for its worker ID, which takes 2 s.

## Each change

| Change | Before | After |
|---|--:|--:|
| Columns, grouped logs and the kernel | 286 s, 8.4 GiB | 8.4 to 9.1 s, 1,250 MiB |
| Gathers in batches, 32-bit keys, identities only for several tables | 9.1 s, 1,280 MiB | 7.5 s, 1,105 MiB |
| Copying each batch's dictionary, which kept the capacity of the whole batch | 679 MiB after reading | 463 MiB |
| No slots by list if every attempt has every metric (`metric-rows`) | 1.2 s | 0.44 s |
| A distinct time in each of 1 million rows, converted on access | 5.8 s | 0.7 s |
| Lineages as lists in 1 million rows, hashed before conversion | 4.9 s | 0.7 s |
| 200,000 workers with one score each: the kernel resumes when its output is full. It had declined the rest of the batch | 16.4 s to encode | 1.3 s |
| Export of 800,000 scores by record and not by row: CSV, with the same bytes | 13.7 s | 3.7 s |
| The same for Parquet | 7.4 s | 3.5 s |

JSON Lines are decoded by `msgspec`, a block at a time. It accepts a repeated key, so a block goes to the standard decoder unless
re-encoding it gives as many colons. This change was not timed by itself.

Small tables: importing and encoding 1,000 scores of CSV takes 23 ms, against 50 ms, and 1,000 files of 200 rows take 5.8 s, against 13.6 s. `pool` of 1,000 scores takes 1.9 s,
against 2.0 s. **`runs submit` takes 0.60 s, against 0.52 s,** because it now imports NumPy.

## Options not taken

| Option | Measured | Why not |
|---|---|---|
| Make the Parquet library keep the file's dictionaries, by appending a second `ARROW:schema` to the footer | Reading takes 1.1 s against 1.8 s, and against 3.1 s for shuffled rows | It relies on the parser accepting a repeated Thrift field. If a release stops that, no Parquet file opens |
| pyarrow, which has an option for that | 190 MB installed, 0.17 s to import | A base install reads Parquet with 34 MB |
| Give the index dictionary-coded batches | Indexing takes 0.66 s against 1.4 s, but coding them takes 0.70 s | It gains only if the table's codes become the chunk's directly, which is a second reader for the index and gains under a tenth |
| Batches of 8,192 to 32,768 scores for the kernel | 1.4 to 1.9 s, against 1.4 s | No gain |
| The Arrow library's CSV reader | Not built. The `csv` module and coding its strings are about two thirds of the time for CSV | It has no line numbers and no ragged rows, so it could only be a second tokenizer for regular blocks |

## Checks against the row-wise importer

Both importers read 5,500 random tables (formats, roles, options, damage, several files), 600 random exports, 2,353 inputs of the test suite, 714 pairs of
an Arrow type and a role, 109 variants of how people save files, two public agent evaluations and each layout of the benchmark. The comparison covered
the records' bytes and order, errors, notices, gaps and definitions, with the kernel forced on and with tiny batches. It found three faults of the rewrite: durations were
unreadable, a file cut after an opening quote was refused, and an alias of an absent metric crashed.

With bounds checks on, the kernel gave the same bytes for 2,100 of these tables, and the parser passed 20,000 trials of its fuzzer.

Known differences:

- A repeated CSV header without the first header's padding is now skipped. It was refused.
- If a record of an export is past a limit and its tests have different metrics, the halves can hold other tests than before: 9 of 600 exports with a limit of 5 tests.
- By the code: two rows of one trial whose retries are equal but spelled differently are now both kept, where one replaced the other; and the byte offset
  in the error for invalid UTF-8 in JSON Lines is too low after non-ASCII text.

## Other layouts

These were measured with the method of [the manual](../docs/importers.md#large-tables), which has the layout `workers`.

| `--layout` | `--format` | Forkline | DuckDB | Peak MiB |
|---|---|--:|--:|--:|
| `shuffled`: the same rows in random order | `parquet` | 9.4 s | 1.1 s | 990 |
| `trials`: 80,000 tests with 100 trials, and no worker column | `parquet` | 9.9 s | 0.36 s | 886 |
| `worker-trials`: 10,000 workers, 200 tests and 4 trials, with integer IDs | `parquet` | 8.0 s | 1.0 s | 872 |
| `wide`: five score columns | `parquet` | 4.8 s | 0.23 s | 798 |
| `metric-rows`: five metrics, one in each row | `parquet` | 8.1 s | 0.47 s | 1,023 |
| `million-tests`: one million scores of distinct tests | `parquet` | 9.6 s | 0.65 s | 940 |
