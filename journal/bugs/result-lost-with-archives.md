# A sealed result is lost with its archives

**Found by** an independent tester (a model). Three disks were replaced in turn, and then every archive of a run was deleted. Its result got 503, while the status
advised to save the result. Release 0.4.0 still served it.

**Cause.** etcd keeps only the digest of an archived result. A disk kept the bytes only if it had stored the whole value, which a new disk never does.

**Fix.** The write that stores a copy with only a digest also lists the run under `resultless/`. `archives/result_copies.py` obtains those results from the node's own
archive or from a peer, and the status waits for that. A scrub copies them from the archives on disks that 0.5.0 has filled.

Storing the result when the archive is installed would have been shorter. It was not built, because with a bucket a new disk installs no archive.

**Cost.** A new disk makes one more read and stores one more row for each sealed run, in the background. The table has a new key prefix, which needs no migration.

**Limit.** No node downloads an object for this. If no disk has a result, as after a restore from the bucket, it stays only in the object.

**Tests.** `tests/archives/test_result_copies.py`.
