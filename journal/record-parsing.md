# Parsing a JSON record

This is the first parser. [named-records.md](named-records.md) has the cache of names and the present sort.

## Problem

Every record arrives as 13.5 KB of JSON, 98% of it hex digests, and leaves ingress as 6.7 KB: decoded,
sorted, deduplicated and hashed. At 40,000 records/s, each 25 us costs one core. The first version,
`json.loads` and pure Python, took about 80 us.

Roofline: the record ID is a SHA-256 of 6.7 KB, which is serial and takes 4.2 us with the CPU's SHA
instructions. Vector hex decoding takes 0.9 us and a linear sort about 1.3 us: 6.4 us in all.

## Options

`python -m experiments.record_parsing`, one core of a shared AMD EPYC VM, the least of 30 repeats. The
whole table scaled by 1.4 to 1.8 when other cores were busier, so compare rows within it.

| Whole record | us |
|---|---|
| `json.loads`, pure Python encoder | 78.0 |
| msgspec, pure Python encoder | 68.2 |
| msgspec, then kernels on the joined strings | 23.0 |
| **One scanning kernel, then msgspec on a residual** | **12.3** |

| Part, alone | Rejected | Chosen |
|---|---|---|
| Finding the evidence | `msgspec.Raw`: 3.2 us only to skip it, before any decoding | In the same pass as decoding |
| Hex decoding | Lookup table: 4.6 us | LLVM vector operations: 0.9 us |
| Sorting | Numba's `argsort` of 8-byte prefixes: 10.0 us | One bucket pass, then insertion sort: 2.0 us with a copy |

The chosen kernel (`json_scan.py`) decodes runs of digests and copies the rest, about 200 bytes, with
`null` in place of each run. msgspec parses that residual. So the kernel holds no number or escape
parsing, and a record with a name or metadata among its digests keeps most of the gain. Whatever
the residual's schema refuses goes to the general parser, which alone produces errors. That parser
uses `json`, because it accepts NaN and lone surrogates and lets validation name the field.

Of the 12.3 us, 4.2 are SHA-256, 4.7 the scan with its sort and call, and 3.4 Python: 1.9 times the
roofline. A kernel for the whole record would need its own float parser for at most 3 us, and was not
built.

## Wrong guesses and failures

- **The first kernels took 20.7 us, and the sort alone 5.2 us.** The algorithm was not at fault: Numba
  counted references atomically whenever an inlined helper received an array. Compiling with
  `_nrt=False` and taking all memory from one scratch array gave 1.4 us for the sort and 11.5 us in all.
- **A process aborted in `malloc` at the time of that change.** Numba keys its cache by the defining
  file only, and the option is in another file, so callers that count references could load callees
  that do not. That is the likely cause; the abort was not reproduced. `kernel_cache.py` now keys the
  cache by all imported source.
- **Digests are not always uniform.** Zero-padded counters all fall in one bucket, where an insertion
  sort is quadratic. The same loop runs as a Shell sort if a bucket has more than 32 keys.
- **Size limits did not bound time.** A body of `[]` repeated holds no record, and 60 MB of spaces
  blocked an event loop for 180 to 580 ms. Both now have limits.
- **A composed and a decomposed `é` were different evidence**, found by saving one file in many ways.
  Names are now converted to NFC.

## ID normalization

Merging two IDs can only widen an interval, and splitting one narrows it, so the rule errs toward
merging: any 8 to 128 hex digits are a digest. Stripping any `word:` prefix was rejected, because
`task:00000001` and `prompt:00000001` would merge; only names of hash algorithms are prefixes. The key
of a name is a hash with a domain prefix, or the ID `abc` would equal the ID `sha256("abc")`.

## Verification

Property tests compare the kernels with the pure Python encoder for three JSON styles. With bounds
checks on, 1,000,000 mutations each of JSON, batches, record buffers and Partials
(`tests/records/fuzz.py`) gave no out-of-bounds access and no disagreement; 141,588 of the JSON
mutations were valid records.

## Figures of the first release

These predate the compiled parser of names and scores, and the archives of coded batches. `docs/formats.md` has the
current ones, from the same command. Times are microseconds of CPU for one record with 200 IDs.

| Input to a stored record, with validation and the record ID | Time |
|---|---|
| One JSON record of SHA-256 IDs, compact or indented | 17 to 18 |
| The same in an array | 22 |
| One JSON record with metadata and one more ID that is no digest | 36 |
| One JSON record with 200 IDs that are no digests | 360 |
| `Partial` | 17 |
| A dict in `forkline.pool` | 17 |
| A dict in `Record.from_dict`, which loads no compiled code | 53 |

Export takes 8, or 45 if a record has an ID that is no digest.

| 40,000 records in random order (270 MB stored) | Batch of 1,000: bytes a record, packing time | Archive | Write | Read | Checksums | Full check |
|---|---|---|---|---|---|---|
| 80 groups that share 90% | 1,460, 4 | 31.7 MB | 7 | 2 | 0.1 | 9 |
| 90% inherited along a tree | 3,597, 13 | 64.6 MB | 19 | 5 | 0.2 | 14 |
| Zipf over 200,000 IDs | 2,363, 10 | 29.4 MB | 25 | 10 | 0.1 | 17 |
| All distinct | 6,758, 1 | 260.2 MB | 19 | 4 | 0.7 | 9 |

## The codecs' times in 0.4.0

Measured with the command below, which sets the allocator as a node does, on one core of a 32-core
AMD EPYC VM whose other cores were busy; runs differ by up to 1.5x. Times are microseconds of CPU
for one record with 200 IDs, the least of several repeats in one run. Reading a record includes its validation and its ID.

```sh
MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=134217728 python -m benchmarks.record_codecs
```

| Record | Read one JSON record | In an array | In a `Partial` | A dict in `forkline.pool` | `Record.from_dict`, without kernels | Export |
|---|--:|--:|--:|--:|--:|--:|
| A mean, with SHA-256 IDs | 8 | 8 | 10 | 34 | 80 | 3 |
| The same, with 2 KB of metadata | 10 | 8 | 10 | 28 | 67 | 2 |
| A mean, with names | 15 | 10 | 21 | 29 | 100 | 6 |
| Pass/fail scores | 16 | 9 | 19 | 40 | 178 | 6 |
| The same, with a tag | 22 | 17 | 33 | 109 | 331 | 11 |
| Graded scores with 17 digits | 20 | 15 | 37 | 57 | 181 | 16 |

In 0.5.0, reading a record of one test, five metrics and three tags takes 2 to 4 microseconds, with or without `trial` and `retry`.

Each thread that parses caches up to 32,768 recurring names in 4 MiB. A record whose names are all new takes up to twice as long.

| 40,000 records in random order | Batch of 1,000: bytes a record, packing time | Archive | Write | Read | Checksums | Full check |
|---|---|---|---|---|---|---|
| Means with SHA-256 IDs (270 MB stored), in 80 groups that share 90% | 1,350, 2 | 32.2 MB | 7 | 2 | 0.2 | 5 |
| The same, 90% inherited along a tree | 3,682, 14 | 64.6 MB | 27 | 7 | 0.3 | 9 |
| The same, Zipf over 200,000 IDs | 2,419, 6 | 29.8 MB | 12 | 7 | 0.2 | 11 |
| The same, all distinct | 6,758, 1 | 260.1 MB | 24 | 4 | 0.8 | 7 |
| Means with names, in 80 groups that share 90% | 1,264, 11 | 12.2 MB | 9 | 11 | 0.1 | 14 |
| Pass/fail scores, in the same groups | 1,315, 8 | 12.8 MB | 9 | 8 | 0.1 | 14 |
| Graded scores with 17 digits, in the same groups | 2,890, 9 | 73.4 MB | 15 | 9 | 0.4 | 14 |
