# Large request documents

## Problem

A run configuration may have 64 MiB, for its roster. It was decoded in a thread, but `json.loads` holds
the GIL until it returns, and so do the garbage collections that millions of lists cause. A body of
56 MiB stalled every submission of that ingress process for 5 s, only to be refused. The other documents,
of up to 512 KiB, were decoded in the event loop itself.

## Options

- **A lower limit** would refuse valid rosters.
- **An incremental parser for the roster** would be a second JSON parser, for one field.
- **A subprocess** (chosen) already served large records. It costs about 0.15 s for each body over 16 KiB.
  The limit for records is 128 KiB, but a document of 16 KiB already takes up to 16 ms in the loop.
- **Counting values before parsing** (chosen too) bounds the subprocess's time and memory. It takes a few
  passes of `str.replace`, `split` and `count`. A count of commas alone would refuse IDs that contain them.

## Measurements

One client submits records in sequence to a node with one ingress process, while another sends the
document to it. One run each, on a 32-core virtual machine with a load average of 17. Without a document,
the slowest acknowledgement took 4 to 14 ms.

| Document | Slowest acknowledgement before | After | Reply before | After |
|---|---|---|---|---|
| 56 MiB of empty lists | 5,318 ms | 28 ms | 33.6 s | 1.0 s |
| 56 MiB of numbers | 1,543 ms | 7 ms | 17.5 s | 0.7 s |
| 4 million labels | 4,939 ms | 27 ms | 9.1 s | 0.6 s |
| 499,000 labels, just under the limit | 409 ms | 6 ms | 0.7 s | 1.1 s |
| One worker ID of 56 MiB | 354 ms | 11 ms | 0.4 s | 0.8 s |
| A valid roster of 1 million IDs, 53 MiB | 165 ms | 41 ms | 3.7 s | 4.2 s |
| A valid roster of 40,000 IDs | 24 ms | 6 ms | 0.14 s | 0.35 s |
| Seal options, 512 KiB of empty lists | 174 ms | 9 ms | 0.17 s | 1.5 s |

The subprocess gives the shorter stalls, and the count the shorter replies of the first three rows.
