# Deleting runs made etcd fuller

**Found by** an independent tester (a model), on real processes and without a fault.

**How it showed.** Near the quota, the status advises deleting runs. That raised the usage from 584 to 676 bytes a run, and with all 400 runs deleted, a creation still got 503.

**Cause.** An archived run is stored compressed, because it has an abridged result. Its tombstone has no result, and so was stored uncompressed.

**Fix.** A tombstone is compressed too, in the existing format. The same deletions now end the refusal. A tombstone still keeps its streams, from which a node that was down learns what to remove.

**Cost.** One compression for each deletion.

**Test.** `test_deletion_does_not_enlarge_an_archived_run` in `tests/metadata/test_model.py`.
