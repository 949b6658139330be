# The nodes' disks as witnesses of the metadata store

## Problem

Only etcd knew a run's seal. After a restore from a snapshot, a run was sealed twice, and its old archive
was served under the new result. With etcd emptied, every result was gone although every disk was intact.
With retention on, one clock that was 31 days ahead deleted every sealed run.

The next targets constrain the repair: two million stored runs with a restart in 10 s, 500 creations a
second and 99 nodes. So no scan may precede a start, and no key may be written by everyone.

## Detecting a store that is behind

| Option | Outcome |
|---|---|
| Store the highest revision | Not enough: other writers, or a restore that bumps the revision, make it catch up |
| etcd's cluster ID and Raft term | Not built. A copied data directory keeps the ID, and a restore repeats terms |
| A heartbeat key for each node | Not built. It writes while idle, and misses a change between two heartbeats |
| Compare every copy with the store | Not built: its cost grows with the runs |
| An anchor: the newest run value that the node has stored | Chosen. A history is linear, so a store with that write has all earlier ones. One read |

The anchor is checked before every write of the copy, since a value of the restored store could
otherwise become the next anchor and hide the loss. A node that finds a loss writes `stale` into the
generation key, which every commit compares. That write compares the revision of its evidence, so a
member's stale read cannot stop the cluster.

A poll alone leaves half a second in which an ingress would say that a sealed run is open. So each answer
about a run is confirmed by a majority of its replicas, each of which accepts only a value that includes
its copy. A run that is absent has no replicas; a 404 therefore has all nodes compare their anchors.

## The order of a seal

Storing the seal on a majority before the compare-and-swap needs a rule for two sealers with different
unions, which is Paxos. So etcd chooses, a majority then fsyncs the choice, and only then is anyone told.

The first plan confirmed only the seal. That loses records: one replica stores seal S and goes down, the
store returns to before the fence, the other two restart and acknowledge more, and a later recovery finds
S. The fence is therefore confirmed too, before the listing.

A sealed result must stay readable with a majority down, as it was. One more write after the
confirmation, off the reply's path, clears `is_unconfirmed`; a reader then needs the store or a majority,
not both.

Median of 200 runs of 3 records, on 3 nodes and one etcd member. The two clusters ran alternately, on a
32-core machine with a load average of 49, so the differences are upper bounds.

| ms | Without confirmation | First version | With cached copies and concurrent reads |
|---|---|---|---|
| Create | 25, then 20 | +9 | +10 |
| Seal | 41, then 36 | +21 | +16 |
| Read a sealed result | 7.7, then 6.6 | +8.4 | +2.6 |

Untried: reduce a first listing while the fence is being confirmed, and list again afterwards; the
reducer's memo would answer the second reduce in most seals.

## Recovery

| Option | Outcome |
|---|---|
| Each node uploads its copies under keys of its own | Not built: R times the store's size, past the quota |
| Each node merges into the run's key | Not built: a conflict needs the votes that the merge has discarded |
| One node joins all copies by run ID, over peer calls | Chosen. It sees every copy of a run at once, and holds one page for each node |

Revisions of the new store are unrelated to the old ones, and replicas compare revisions to tell a retired
stream from a new one. An offset on every revision was the first idea. Putting the generation into the
peers' key is simpler, and also stops a process that missed the recovery.

`python -m experiments.witness_scale 200000`, 3 nodes of one process on SQLite, load average 33 to 40:

| Step | Ready after |
|---|---|
| Restart with one run | 2.4 s |
| Restart with 200,000 tombstones | 2.0 s |
| First copy, as after an upgrade (89 MB a node) | 20.5 s |
| Recovery from an empty store | 49.7 s |

## Retention

A majority of wall clocks was the first idea, but the nodes of a local cluster share one, and a cluster of
one node has no majority. Each replica therefore also counts the time for which it has run, in steps of at
most 2 s. The cost is that downtime does not count, and that a new disk counts from zero.

## What the simulator found

- A late stream stayed open for 40 days under a clock that was behind.
- A store that was replaced twice during one request confirmed an old value, because a replica answered
  "I have that or later". It now says which, and the reader reads again.
- A rolled-back disk answered a read during an outage, before it had compared its runs.
- A store replaced between the start's comparison and its new epoch left a replica in an unknown epoch.
- A creation that was in flight across a restore made a second run of that ID on other nodes. The nodes
  are now asked after the commit as well as before it.
- A value from a snapshot that had been in use for a moment arrived after a newer anchor, so its loss went
  unnoticed. A value that arrives out of order is now a second anchor until the next write.
- Sealers that were in flight repeated the anchor's fence on the restored store and went on, so the anchor
  seemed to be included. A run now lists the revisions of its last six versions.
- A delayed commit of one recovery declared the next one complete: in an empty store, both had the same
  revisions. Each generation now has a key of its own, which commits compare too.
- An interrupted recovery raised the epochs, so that its repetition took every disk for an old one.

Found by reasoning, then scripted: a restored store with an old checkpoint lists log segments that have
been freed, so that every disk looks damaged. A replica now stores the checkpoint's revision before it
frees a segment.

## Open

- Every start still compares all runs with the disk in the background, and a replica answers reads during
  an outage only after that.
- Nobody witnessed an unused ID, which [home groups](home-groups.md) have since fixed.
