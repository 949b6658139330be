# A run had `has_late_records` without a late record

**Found by** a developer (a model).

**How it showed.** A late request of over 2 MiB was interrupted between two of its batches. It stored no record, and gates refused the run for its late records.

**Cause.** The field said whether the run has a late stream. A request opens that stream before it stores anything, so a small request could leave an empty one too.

**Fix.** A description and a node's verdict ask whether a late stream has records: by its digest once it is final, and by a quorum read while it is open.
If that read fails or takes over 0.5 s, or the stream has lost disks, the answer is true.

**Cost.** One quorum read for each description of a run whose only late records, if any, are in an open stream. The first stream is open for 30 s.

**Test.** `test_run_has_late_records_only_if_it_exports_some` in `tests/service/test_large_submissions.py`.
