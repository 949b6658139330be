# A drain broke a running download of an archive

**Found by** an independent tester (a model), who read a 39 MB archive slowly while its node was drained.

**How it showed.** The connection was reset after 2 MB, with all nodes up.

**Cause.** The download read one node's file by offset, and the move deleted that file. A crash or a stalled disk of that node had the same effect.

**Fix.** The download keeps a digest of each chunk that it has sent. After a failure it reads the stream's current replicas again, and continues on
one whose file begins with the same chunks. Keeping the file open would have covered only the drain.

**Cost.** The new source's file is read from its start, to compare and verify it. The reply still ends with a reset if no other replica has the
same bytes: if all have built their own file, or if a damaged chunk was sent before its frame's checksum was known. A second request then succeeds.

**Test.** `tests/service/test_archive_download.py`.

**Open.** That case keeps an expected failure in `tests/known_issues/test_faults_of_one_node.py`. The client has a prefix of a file that only the failed node has, so no node can supply the rest.
Equal files on all replicas would need one order of the records and one description, although the replicas build at different times and labels can change meanwhile.
