# Archives of coded batches

## Problem

The archiver took 18 of a record's 142 us at 50,000 records/s, and more for scores. It expanded each batch, coded
the records again with one dictionary, and then decoded and hashed all of them. A record has 6.7 KB expanded and about
1 KB coded, so the work should follow the smaller size.

## Options

| Option | Why or why not |
|---|---|
| zstd over the log's batches | Not built. A key that recurs beyond zstd's window is stored again. Zipf evidence has 3.6 KB a record in batches and 0.9 KB in an archive |
| Translate each batch's tokens into the old format | Not built. It keeps the format, but only a full decode and hash checks the translation, and that was about a third of the cost |
| **Store the batches, with each key and name replaced by a reference** | The transformation knows nothing of records, so a checksum of the decoded bytes checks it |

Raw batches, small ones and very large ones are expanded and coded again, and compared byte for byte. A retried record
stays in its batch and is listed as superseded: its keys are references, so it costs about 200 bytes.

The builder no longer hashes every record. That check could only find damage from before the batch's checksum, when
the log's copies are all equally damaged, and its only effect was that the run would never be archived. Reading an archive
as a file still makes it.

## Figures

20,000 records and 5% copies, written and checked. Microseconds of CPU a record on a loaded machine, the least of three;
one series for the old code and two for the new. Reading includes expansion.

| Evidence | Old, any batch size | Batches of 100 | Of 10 | Of 1 | Bytes a record, old and new | Reading, old and new |
|---|--:|--:|--:|--:|--:|--:|
| 90% shared | 14-16 | 3.9, 4.3 | 5.3, 5.2 | 11, 13 | 772, 782 | 2.4, 3.5 |
| The same, 40 groups in random order | 15-16 | 6.4, 5.8 | 16, 10 | 13, 12 | 789, 810 | 2.4, 3.5 |
| The same, with names | 26-30 | 9.2, 9.9 | 12, 9.6 | 28, 22 | 943, 1,042 | 4.4, 6 |
| Pass/fail scores with a tag | 27-32 | 7.3, 7.1 | 6.8, 8.1 | 23, 23 | 318, 349 | 4.8, 6 |
| Graded scores | 26-32 | 12, 11 | 13, 12 | 20, 26 | 1,774, 1,809 | 5.4, 7 |
| Inherited | 26-28 | 29, 20 | 24, 24 | 22, 26 | 1,339, 1,381 | 5.5, 6.5 |
| Zipf | 31-36 | 18, 16 | 27, 22 | 39, 23 | 870, 904 | 7, 9.5 |
| Distinct | 23-29 | 33, 21 | 33, 22 | 38, 22 | 6,500, 6,503 | 5, 4.7 |

The gain is where batches are coded and large, which is where load is high. Inherited and distinct evidence arrive in raw
batches and gain nothing. The price is 1% to 10% more bytes and 1 to 2.5 us more for reading. Of the remaining 4 us, zstd
takes half. Zipf evidence is bound by cache misses in the dictionary; prefetching the referenced spans is untried.

## A wrong guess

The version in the header had no checksum, and seemed to need none, since a frame of another version fails to decode. The
test that flips every bit showed that 3 becomes 2, and that the check of a copied archive, which decodes nothing, passed
it. The version is now part of every frame's seed.
