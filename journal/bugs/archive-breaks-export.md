# A seal or a drain broke an export in progress

**Found by** four independent testers (models), with no fault.

**Symptom.** An export of an open run was reset about 5 s after the run was sealed or left a drained node. So was an export of late
records when their stream closed by itself.

**Cause.** The archiver reads the log's segments as it goes, and they are freed once the stream is archived. The export was then
reopened with the same selection, whose stream was still open, and no replica had its batches.

**Fix.** If no node can serve the selection, the ingress reads the run again, replaces the parts that have become final, and continues
without the IDs that it has sent. The export can thus gain records that were acknowledged after it began.

**Rejected.** Holding the segments open: a slow reader would pin log space, and a failover would still find no batches.

**Limit.** Over HTTP/1.0 the size is declared first, so an export that gains records still ends in an error.

**Test.** `tests/service/test_run_service.py`.
