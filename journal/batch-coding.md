# Raw against dictionary-coded batches, and the archive

[named-records.md](named-records.md) has block version 3.

## Problem

A stored record has 6.7 KB, and three replicas write it. At 120,000 records/s that is 2.4 GB/s, against
about 1 GB/s for a disk that three local replicas share. Most of those bytes are keys that other
records also hold. A sealed run of 270 MB must also fit in 35 MB, of which its distinct keys take
26.1 MB.

## Batches

`python -m benchmarks.record_codecs`; bytes and microseconds for one record, on a shared VM. A raw batch
always has about 6,760 bytes a record and packs in about 0.5 us.

| Evidence | Records a batch | Coded bytes | Coded pack, unpack | Bytes as chosen |
|---|---|---|---|---|
| 90% shared, one group at a time | 1 | 6,775 | 7.5, 1.2 | 6,759 |
| | 2 | 3,883 | 4.8, 1.3 | 4,446 |
| | 16 | 1,362 | 2.2, 1.4 | 1,362 |
| | 125 | 1,038 | 1.6, 0.8 | 1,038 |
| 90% shared, 80 groups in random order | 16 | 6,256 | 3.5, 1.5 | 6,733 |
| | 125 | 3,931 | 2.7, 1.3 | 3,931 |
| | 1,000 | 1,460 | 2.9, 1.0 | 1,460 |
| Inherited along a tree | 125 | 4,949 | 4.6, 1.7 | 6,759 |
| | 1,000 | 3,597 | 12.6, 2.8 | 3,597 |
| Zipf | 125 | 3,627 | 4.5, 1.6 | 3,627 |
| Distinct | 125 | 6,759 | 3.1, 1.3 | 6,759 |

Neither wins everywhere, so `pack_batch` chooses for each batch. Keys are sorted hashes, so a record's
first key is a MinHash sample, and the share of repeated first keys estimates the saving for about
0.3 us a record. Coding starts at 20%: about 4 KB fewer over three replicas, for 3 to 5 us. The sample
was one key a record, and it missed the tree's saving of 27% at 125 records. It is now a record's first four
keys, read by a kernel from whole buffers: one key leaves about a fifth of the pairs of records with 90% shared
evidence uncoded (computed, not measured).

A token codes the distance from the entry that followed the previous entry last time. Records of one
group list their shared keys in the same order, so a shared key costs one byte and one 32-byte
comparison, with no hash lookup. Fixed 4-byte indexes and separate masks would add 800 bytes to the
1,038 (computed, not built).

**Wrong guess:** coding 100 records took 13.4 us each and looked bound by hashing. It was page faults:
glibc returned the large temporary buffers to the kernel after each call. With the trim and mmap
thresholds raised it took 2.3 us, so the node now raises them.

## Archive

The archive uses the same blocks, with one dictionary across chunks and zstd over each block. Each row
changes one thing, on 80 groups in random order:

| Variant | Size |
|---|---|
| **Dictionary of 2^20 entries, zstd level 1** | **31.7 MB** |
| Dictionary of 2^17 entries, which starts again at nearly every chunk | 60.7 MB |
| zstd level -1000, nearly no compression | 41.1 MB |
| zstd level 3 | 31.6 MB |

Sorting records by ID or by lineage would need the whole run in memory or a second pass. Arrival order
needs neither, and costs two things: replicas' files differ in bytes, and a copy with smaller metadata
can arrive after its record was written. That copy is written too, and the earlier one is listed as
superseded. A run of 1,000,000 records gave 752 MB, was written with a peak of 497 MiB resident
(interpreter and Numba included), and passed the full check in 8.7 s.

New keys missed the 8 MiB hash table one at a time. Prefetching all of a record's slots first changed
the coding time as follows, and is on for tables of 2^20 slots or more:

| Evidence | Archive, before and after | Batch of 1,000, before and after |
|---|---|---|
| 90% shared | 4.5, 2.8 us | 1.9, 3.3 us |
| Tree | 27.6, 17.1 us | 14.4, 16.1 us |
| Zipf | 22.6, 19.9 us | 11.3, 10.8 us |
| Distinct | 18.3, 6.1 us | 11.2, 6.2 us |

Writing the shared run takes 7 us a record. Tree and Zipf evidence take 19 and 25 us, probably because
a key that was not predicted is still compared with a dictionary entry outside the cache.
