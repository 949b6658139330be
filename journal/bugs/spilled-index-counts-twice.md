# A spilled index counted evidence and records twice

**Found by** an independent tester (a model), on unchanged nodes and with no fault.

**Symptom.** Once the open runs' indexes exceeded the memory budget, a run on 10 tests sealed with 20 distinct tests and
another estimate. A run of 12 records and one retry sealed with 13 records and the digest of no set; it was never archived, had no
explanation, and failed every backup.

**Cause.** A `KeyTable` is pickled without its slots. `__setstate__` started with 32 empty slots and relied on `intern` to fill
them, which it does only when the table grows. At 20 keys or fewer it does not, so every stored key was added again. The
existing spill test had larger tables only. No other class has custom pickling.

**Fix.**

- A loaded table starts with no slots, so `intern` always allocates and fills them.
- A count or result that can close a stream is compared with the record IDs that `reduce/streams/stored_ids.py` reads from the disk,
  without an index. On a difference the reducer drops the run's indexes and its memos, and the call fails over. This
  checks the record set only: a wrong count of tests beside a right digest would pass it, which the property test is for.
- A stream that 0.3.0 closed with a wrong digest still has the right manifest. If its archive and a new index agree on another
  digest, the stream gets that one, and keeps the old one as `incorrect_digest` so that its witnesses accept the value. The sealed
  bytes stay. A backup saves such a run if its export has the IDs that the cluster lists, and a restore passes their digest.
- Gates pool the runs of earlier methods again, and both method names have changed, so no gate passes on those bytes.

**Rejected.** Proving that a wrong digest is that of the same records with duplicates: up to 20 IDs can each repeat once for
every spill, so the search has no bound.

**Cost.** Each seal reads its stream's batches once more, beside the reduce.

**Tests.** `tests/reduce/memory/test_index_cache.py`: 19 of its 24 seeds and the three checks of a damaged index failed before the fix.
`tests/cluster/test_upgrade.py` opens two runs that 0.3.0 sealed wrongly.
