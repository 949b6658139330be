# Archives in object storage

## Problem

At 2,000 runs a day, three copies of every archive put 9.7 TB on each node within a year, and replacing a node takes 12 to 16 hours. Both figures are
extrapolated from 60 full runs. The archives had to move to a bucket, without weakening "a record that got 200 is in every later export".

## Decisions

These options were compared by argument, and only the chosen ones were built.

### The key of an object

The replicas' archives of one stream can differ in their bytes, and a write can arrive long after its timeout.

| Option | Outcome |
|---|---|
| One key for each stream | A delayed or second upload replaces the verified object |
| That, with a conditional write | obstore then sends no multipart upload, and a corrupt object could only be replaced by deleting it |
| The hash of the bytes | A repeated write that is damaged on its way still replaces the verified one |
| A random key in a directory of the stream | Chosen. A lost race leaves a further object until the run is deleted |

An uploader never deletes even its own failed object: its read may have been damaged in transit, while a peer has verified and committed that object.

### An upload that the metadata forgets

A recovery of etcd keeps a run's facts, such as a stream's digest, but can choose a value from before the stream was archived. That was harmless while the files stayed.

| Option | Outcome |
|---|---|
| Make the upload a fact | A damaged object must be replaced, and a tombstone drops it, so it is no monotonic fact. It would also make more forks of the store undecidable |
| Treat the field as an index, and list the stream's directory whenever it is unset | Chosen. The digest decides whether an object is the archive. The same step resumes an upload after a crash, and finds an object that an operator has put back. The recovery did not change |

So a damaged object needs no state of its own. Clearing the field makes the stream an ordinary archived one, which the existing code copies, counts or reports as lost.

Safety needs only that an object which was read once stays. An outdated listing costs a second upload, or a loss that is reported until the next search.

### What an eviction checks

| Option | Outcome |
|---|---|
| Nothing: the uploader has verified it | A cache can hold the last intact copy of an object that was lost weeks after its upload |
| The object's size | Misses corruption |
| The checksum of the whole object | Chosen. It needs no disk space, and costs one download for each replica: about 1 MB/s at 2,000 runs of 13 MB a day |

### Smaller choices

- **The tier has its own queue and scrub.** In the reconciler's 256 jobs, a silent bucket would stop the archiving of new runs. In its sweeps, a scrub of 30 TB would block a drain for days.
- **A reader polls its replica during a fetch.** A reducer answers no ping while a call to its replica is pending, so one long call would be hedged on the other nodes, and each would fetch.
- **A marker object binds the cluster to its bucket.** A missing bucket, a wrong prefix and a lost object all give 404. Comparing URLs would forbid a move, and miss a wrong endpoint.
- **Only a run with an object has metadata version 3.** A cluster without a bucket writes the same bytes as before.
- **No `file://`.** An eviction relies on the store's durability, which a local directory does not promise.
- **Nothing of an unsealed run is evicted.** At first its roster and its evacuated streams were, and a test with the bucket down then could not read or seal the run.

### A cluster on copies of another's directories

It has the original's ID and metadata, so its deletions removed the original's objects. Only the bucket sees both clusters.

| Option | Outcome |
|---|---|
| A warning in the manual | The first choice. It prevented nothing |
| Delete after a grace period | Delays the loss |
| The copy takes a new directory and copies every object | Needs no operator, but a moved cluster would copy 30 TB, and never delete the old directory |
| Compare inodes only | Misses a snapshot of the block devices, which is the usual copy in a cloud |
| A renewed claim with inodes, boot IDs and a sequence number that etcd has first | Built first, with a takeover once the claim had not changed for 3 minutes, so that a reboot of all nodes needed no operator. A copy of the block devices beside a stopped original then took over too, and deleted its objects |
| Take over only at the same addresses, or with the same MAC addresses | Not built. A drill in an isolated network has the original's addresses, and some container runtimes derive the MAC address from them |
| After the timeout, upload and evict, but delete nothing | Not built. The original deletes the copy's uploads for a run ID that both have, and the copy's segments replace the original's backup |
| The same claim without a timeout: `cluster promote` is the only takeover | Chosen. It deletes a rule. The cost: after a reboot of all nodes, or of a single node, uploads and the metadata's backup wait for an operator, and an alert fires |

## Wrong guesses

| Guess | Found |
|---|---|
| `AWS_ALLOW_HTTP` works beside our timeouts | Any `client_options` replace those of the environment, so every request to a local server failed |
| obstore raises only its documented errors | A line break in a key ID, or an endpoint without a scheme, is a Rust panic, which would have ended the replica |
| One queue entry with a backoff bounds the retries | The evictor took an unreadable object up again after each attempt, and reset the backoff: 450 reads in a simulated interval that allows 33 |

obstore's errors quote the URL and the reply's body, which can hold a SAS token or a key ID. Removing known secrets would miss those of a machine's identity, so only the status and the error code are kept.

## Measurements

Three nodes of three cores, etcd and MinIO 2025-01-20 shared one disk of a 32-core machine that had other work. The manual has the time of a fetch.
`benchmarks.main_job --seconds 20 --scores pass-fail`, at 9,300 records a second, in alternating trials:

| | No bucket | A bucket, and no cache |
|---|---|---|
| Acknowledgement p99, ms | 31, 28, 57, 27, 26 | 32, 117, 611, 43, 26 |
| Seal p99, ms | 265, 314, 299, 327, 265 | 281, 347, 284, 403, 247 |
| CPU for a record, us | 270, 264, 277, 278, 261 | 274, 279, 266, 294, 264 |

The two slow trials are unexplained: MinIO's writes and the other work used the log's disk. Unlike a build, an upload does not wait for a congested log.

The simulator passed 3,000 seeds with `--object-store`, from 94000000. The first 2,000 had 15,707 writes, 152 damaged objects and 65 forced recoveries.

[Three years of runs](long-history.md) continues this: a small etcd, the bucket as a backup, and backups of archive files.
