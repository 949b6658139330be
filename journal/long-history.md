# Three years of runs

## Problem

2,000 runs a day make 2.2 million in three years. With 0.4.0, a run took 8.2 KB of etcd, whose default quota was full on day 130. With 100,000 runs a start took
17 s and a replacement 211 s. Backup and restore moved 6 MB/s, and each backup read every older archive. The [archive tier](archive-tier.md) had removed only the need for disks.

Unless a figure is given, the options were compared by argument, and only the chosen one was built.

## The result's bytes

| Option | Outcome |
|---|---|
| Compress them in etcd | Still follows the result's size |
| Only in the archive | A result would need its replicas or the bucket, where it needed only its home group |
| Only on the home group, copied to each new disk | A replacement would copy 17 GB from its peers, and a restore would need them in the metadata's backup |
| In the archive, and kept by each disk that has stored the seal | Chosen. A digest makes any copy right, so a read needs no quorum. The guarantee is weaker only once all those disks were replaced |

`Run.result` keeps the fields of a list, so every test for a seal stayed as it was. The abridgement is a commit of its own. Folding it into the one that archives the stream would save that,
but only a majority has the file then, and existing runs need the separate step anyway.

Two simulator tests showed a loss that I had not expected: all three volumes return from before the seal, and rebuild the records, but no disk has the result.
A reader now pools the records as a last resort, and serves that if its digest is right.

bbolt's pages are only partly full, so the value had to be well under 1.5 KB. It omits default fields, and is deflated with a dictionary of its field names.

## No work for each run

| Work of 0.4.0 | Options | Chosen |
|---|---|---|
| A start reads all copies | Do it in the background: minutes of the replica's event loop. Or an index of the runs that can need work | The index. The run of a cached file comes from its description, which saves another row for each run |
| A start verifies the whole table before it is ready | Skip that: a damaged page could hide a run from a list. Or store the digests of key ranges | Stored ranges. Every read is now verified, also an outdated row, which only the pass found before. The pass, the set of key hashes and the state "verifying" are gone |
| A removal commits new replicas for every stream | Move a stream when it is read: that needs etcd, and a list would name removed nodes. Or derive its nodes | Derived: the home group serves a stream that lacks a replica. It also counts the time for retention |
| A scrub holds the table's lock for SQLite's integrity check | | It reads the ranges in pages |

A new disk still copies every run of its slots from etcd, because its votes on absent IDs need them all. Copying a peer's file would be faster, but its anchors, tokens and write count belong to that disk.

Without a bucket, every run has a file that a start must find, so that still reads all runs.

## Which runs have changed

| Option | Outcome |
|---|---|
| A range read of `runs/` with a minimum revision | etcd reads all 2.2 million values for it |
| An index by revision on the nodes | A change that is confirmed late has a revision below the cursor |
| A cursor for each node | Every new disk forces a full backup |
| A key for each recent change in etcd | Chosen. One more put in each commit, and at most 50,000 keys |

## The bucket as a backup

One object for each run would take 2.2 million reads, and a snapshot for each of the 1,024 slots is rewritten daily, since 2,000 runs touch most of them. Segments need no merging:
the restore takes the newest first and creates only absent runs, so etcd is its set of finished runs, and the ingress keeps no state.

| Who owns a restored run's object | Outcome |
|---|---|
| The copy takes over the original's directory at `cluster promote` | Free, but a mistaken promotion deletes the original's objects |
| The copy places a hold that stops the original's deletions | An abandoned drill stops retention for good |
| The copy copies each object in the background | Chosen. Until it has, a deletion in the original reaches the copy, and the manual says so |

`cluster backup` shares the list of changes, but not the format. Its manifests hold open runs, and its archives are meant for `forkline pool`, with labels that show later gaps.

## Backups of archive files

The client gives a node's file another description by writing its frames again, which costs two checksums. A restore uploads the files, and creates the sealed run in one commit.

Installing a file under the usual stream ID before that commit would be unsafe. After an interruption, the run could be created and sealed with other records, and
its replicas would take the old file for its archive and free their logs. So such a stream's ID includes its digest.

## Measurements

The manual has the figures. The restore of 2.2 million runs missed its target of 30 minutes: it took 2,265 s on three shared cores, of which other work took a part during the first ten minutes.
A replacement missed its 10 minutes too: 1,479 s, with 1,071 s of the replica's CPU time.
In the restore, each replica used 450 us for a run, etcd 370 us and the ingress processes 230 us. More than half of a replica's time is SQLite. The IDs are random, so three of a run's nine rows, those of
the index by time, each change another page: a replica wrote 98 GB for a table of 5 GB.

A new disk therefore omits that index while it copies the runs, and then derives it from the index by ID, in sorted transactions of 50,000 entries. A flag in the table's header outlasts a crash, and the node answers no list until it is cleared.

| Table writes alone, 500,000 runs | CPU time for a run, us | Written, GB |
|---|--:|--:|
| Transactions of 1,250 runs | 233 | 18.7 |
| Transactions of 10,000 runs. Rejected: each would hold the event loop and the table eight times as long, and the gain shrinks as the index grows | 163 | 6.9 |
| Without the index by time, which bounds the gain | 107 | 5.4 |

| Alternating replacements in one cluster with 730,000 runs, on a busy machine | Until ready, s | Replica's CPU time, s | Written, GB |
|---|--:|--:|--:|
| Index during the copy | 318, 327 | 249, 245 | 29.8 |
| Index after the copy | 265, 245 | 197, 192 | 9.6 |

An earlier replacement with the change took 321 s, while the other nodes were still checking the restored runs. The trial with 2.2 million runs was not repeated, for lack of disk space. At these rates it takes 12 to 16 minutes, and still misses its target.
The rest is spread over the table's other rows and the decoding of each run, which happens twice. A restore is unchanged, because all nodes would refuse lists meanwhile. It took 440 s for the 730,000 runs when its processes were not confined to three cores.

The simulator now checks that the bucket ends with every run's last value. That found two bugs in the first 700 seeds. Changes that filled several segments left an old value in the first,
whose name could sort last. And a node that stopped being a writer kept its last error. The restores themselves are tested only on real processes.

A value with a roster and two objects has 622 bytes, but etcd used 2.8 KB for each of 600 such runs, and 1.1 KB after a defragmentation: its keys are revisions, so a compaction leaves
pages that are mostly empty. The nodes defragment only at the quota, because that stops a member.

## Wrong guesses

| Guess | Found |
|---|---|
| Twenty concurrent transactions restore faster than two | Each waited over 0.25 s in etcd and was hedged, and its copy failed its comparisons and caused reads. etcd used about 550 us for a run, and 400 us afterwards |
| Larger segments are faster | At 5,000 runs a request outlasted the client's hedge delay, and all three nodes did its work |
| Creating only absent runs is always safe | An independent test restored a nightly backup first. Its older values stayed, and the bucket's restore still exited with 0. It now names every difference |
| A confirmed revision never repeats | It does if etcd and all disks are put back together, and a backup then missed new runs. A cursor now names a random key, and a cluster that is behind its claim writes all runs again |
| A restore can count the runs that it has created | A repeated request found 4,800 of 100,000 created already. Replies now name the runs |
