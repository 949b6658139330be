# A node that returned deleted the only copy

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** In three ways, each of which lost acknowledged records for good:

- A removed node rejoined after the disks of all current replicas were lost, and deleted the last archive of a run.
- A disk returned after `--allow-missing-nodes` with archives whose move the recovering node had missed, and deleted all 6.
- A disk returned after `--allow-missing-nodes`, `accept-loss` and a seal, and freed the only copy of 90 records.

**Cause.** A node deleted whatever the metadata placed elsewhere or showed as archived. It never asked whether those nodes had
the data, and the check of a returning disk compared only metadata, in which an open run simply precedes its seal.

**Fix.**

- A node that is no replica of a stream removes its archive or batches only after every replica has verified the checksums and
  the digest of its own archive. If no replica has one, the node adds itself to the replicas, and they copy from it.
- After a forced recovery, a disk with data of a stream that was closed after its loss was accepted refuses to start, and names the run.
- In every other case, a node whose loss a stream records writes its batches to `salvaged/` before it frees them, unless they are
  exactly the sealed records. That also covers an `accept-loss` without any recovery, and a disk that returns during the seal.

**Wrong guesses.** Uniting the two lists of replicas when a returning copy is merged repairs only the second case, and only if the
merge happens: the store's version number can be the higher one. Asking whether the replicas have a file is not enough either, since all
of those files can be damaged unnoticed. The first version gave a verification the deadline of a reduce, and the simulator showed
that one lost request then stalls the move for that long. The request now times out after 1 s, and a retry joins the running verification.

**Cost.** Each move of an archive verifies it once more on every replica. A drained node keeps its archives while one of their new
replicas is down. After an accepted loss, each affected node writes the stream's archive twice. A file under `salvaged/` can
hold only records that the run has too, and stays until an operator deletes it.

**Tests.** `tests/replication/recovery/test_returning_disks.py`.
