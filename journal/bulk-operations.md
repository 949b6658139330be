# Bulk operations

## Problem

Export and amend took 21 to 52 s at 400,000 records in 0.1.0, and had not been measured since. Backup, restore and tables had
no benchmark, and a table's import had become slower.

## Figures

`python -m benchmarks.scenarios.command_line`, with and without `--scores`. Wall seconds with start-up, one run each. The caller and three
nodes shared 14 cores with other jobs that kept them busy, so runs differ by up to 2x. The runs of means had their files in memory,
so an export to a disk takes longer: 400,000 records are 5.4 GB.

| Operation | Means, 40,000 | Means, 400,000 | Pass/fail, 1,500 | Pass/fail, 40,000 |
|---|--:|--:|--:|--:|
| `pool` | 3.8 | 15.8 | 1.4 | 3.3 |
| `compare` of two files | 3.7 | 28.5 | 1.8 | 7.3 |
| `runs submit` | 3.2 | 18.8 | 1.2 | 3.5 |
| `runs seal` | 0.5 | 1.0 | 0.5 | 0.5 |
| `check` | 0.5 | 0.4 | 0.4 | 0.5 |
| `runs explain` | 0.5 | 1.3 | 0.4 | 0.8 |
| `compare` of two runs | 0.8 | 7.3 | 0.7 | 0.8 |
| `runs export` | 1.4 | 18.1 | 0.5 | 2.0 |
| `runs amend` | 2.3 | 20.0 | 0.9 | 3.2 |
| `cluster backup` | 2.8 | 18.5 | 1.5 | 3.8 |
| `cluster restore` | 2.7 | 19.4 | 1.8 | 3.9 |
| `forkline.pool` of dicts | 1.5 | 19.8 | 0.1 | 3.1 |
| `Client.submit_many` | 2.1 | 13.8 | 0.1 | 1.4 |
| `Client.export_ndjson` | 2.2 | 23.1 | 0.1 | 1.4 |
| `GET` of the records | 1.7 | 20.9 | 0.1 | 1.2 |
| `runs export` of 300,000 rows to CSV | | | 2.5 | |
| `pool` of that table | | | 4.4 | |

The seal of 15,000 workers with private lineages of depth 256 took 1.0 and 1.1 s, against 5 s in 0.1.0. No operation grows much faster than
its input. Compressed bodies and their limits are covered by `tests/server/http/test_decompression.py`, and timed in
[ingress-fast-path.md](ingress-fast-path.md).

## The worst gap: tables

Pooling the table above took 9.7 s, where the same scores as records take about 2 s. These were changed together:

| Cost | Change |
|---|---|
| Garbage collection of millions of live rows | The CLI raises the threshold when it reads files. The library leaves it to its caller |
| A record's encoding in pure Python | The kernels encode from 50,000 scores, where loading them pays |
| A hash of the whole content, which only an equality needed | The contents are compared, if ever |
| A lineage and a score parsed for every row | Once for a worker's adjacent rows, and once for each distinct text |
| Encoding 300,000 tests only to find that they exceed the limit of IDs | They are split first |

With the same results, and without the change to the hash, 300,000 distinct tests took 11.9 s instead of 24.9, and 1,500 workers
4.6 instead of 10.2 (one run each, on busy cores). The rest is spread over many passes in Python, and loading Numba.

Keying the kernel cache read and parsed each source file once for every module that imports it: 3,115 imports were resolved
at each start. Each file is now read once.

## Export

Rendering a record takes 2.6 us, and its export 30: its 13.6 KB are copied about ten times between the archiver and the socket.
100,000 records with `curl`, on reserved cores:

| Design | Wall s | CPU s of the nodes |
|---|--:|--:|
| Pages of 8 MB, one at a time | 2.4-3.7 | 2.7-3.7 |
| Pages of 1 MB; the ingress requests the next before it sends the last | 3.5-5.4 | 3.7-4.9 |
| **Pages of 1 MB; the archiver renders the next at once** | 1.8-2.3 | 2.8-3.3 |

**Wrong guesses.** Smaller pages did not lower the CPU time. The early request overlapped nothing, probably because its task first ran after
the ingress had written the page.

An export of coded batches would move a tenth of the bytes, and should make a backup about five times and an amendment about twice as fast. It
would make the block format part of the HTTP API, and was not built.
