# Sixteen exports took 11 GiB

**Found by** an independent tester (a model), with 64 metric names of 400 characters.

**Cause.** A page ended at 512 KiB of stored records. A record stores a metric's name once, and its JSON repeats it for each test, so
a page had over 100 MB. The ingress kept several copies of it. Long marks multiplied a page of small records in the same way.

**Fix.** The archiver renders 1 MiB and one record at a time, and sends at most 2 MiB. The ingress marks a page in parts, keeps one
copy, and writes 1 MiB at a time. With records that render to 13 MB, the ingress grows by 364 MiB and the archiver by 425 MiB.

**Tests.** `tests/reduce/test_archive_builder.py` and `tests/server/test_export_stream.py`.
