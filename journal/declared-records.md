# Where a record stores its trial and retry

## The problem

A run could not say whether two scores of one test were two seeds or a retry, and two epochs with equal scores had one record ID, so
they merged. `trial` and `retry` must be part of the ID, a record without them must keep its bytes, and the typical record of an agent
evaluation has one test, so a few bytes and nanoseconds matter.

## The options

Only the last was built. The others were rejected from the layout, without a measurement.

| Place | Consequence |
|---|---|
| A longer header | Every kernel finds the keys at the constant offset 80, and a block stores exactly those 80 bytes |
| A new section of the tail | Blocks take the tail apart, so blocks, batches and archives would need new versions. A record of means has no tail header |
| Further elements of the path's array | Each reader of the path would have to tell them from the worker ID |
| **After the path's array, within its size** | Blocks copy the path unchanged. The retry and the trial's size come last, so a reader finds them in constant time. 10 bytes and the trial |

The version is the layout plus 4. One new number would not do, because kernels read from the version whether a record has scores and nulls.
Release 0.4.0 was given an export, a `Partial`, an archive and a backup with such records, and refused each. It reads a table export as any
table, and refused the one that was tried only because the retries of a test differed.

A backup's manifest needed a new version for another reason: its run descriptions ignore unknown fields, so 0.4.0 would have restored a
run without its `missing_score`.

## Cost

Microseconds of CPU to parse one record, the least over 25 s. Both releases ran at the same time on a busy 32-core machine.

| Record | 0.4.0 | Now |
|---|--:|--:|
| A mean with 200 SHA-256 IDs | 8.4 | 8.4 |
| 200 tagged pass/fail scores | 23.2 | 23.2 |
| One test, five metrics, three tags | 2.3 | 2.2 |
| The same with `trial` and `retry` | | 2.3 |
| The same, with every score null | 76.6 | 2.2 |

The last row is a separate find. The kernel declined a record whose default metric had no score, which is rare with 200 tests, and is every
errored attempt with one.

A first comparison ran the releases one after the other, and showed a loss of 10% to 30% for large records. That was the machine's load.
