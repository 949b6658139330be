# An unreadable object outlasted its deleted run

**Found by** an independent tester (a model). It was in no release.

**Symptom.** MinIO answers 503 for an object with a flipped bit. After its run's deletion, the object stayed and the status kept failing.

**Cause.** A deletion reads each archive, to spare those of a lost run with the same ID, and raised that error.

**Fix.** If the archive cannot be read, the segments decide whose it is, as they do for one that fails its checksum.

**Test.** `test_deletion_removes_an_object_that_the_bucket_cannot_read`.
