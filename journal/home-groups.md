# A home group for every run ID

## Problem

A run's replicas witnessed it, but nobody witnessed that an ID was unused. A 404 or a creation asked a
majority of all nodes, which says nothing about one group of nine, and a creation skipped even that if its
process had asked within a second. Two simulator scripts showed the result: with a run's group down and etcd
restored, the other six nodes sealed the ID again with 3 records instead of 10; and with the production
interval, an ID was created twice with every node up. The random seeds had missed both, because they had at
most six nodes and set the interval to 0.

Placement also built its ring from the nodes that answered the last health broadcast. On 99 machines, 264 runs
landed on 120 to 147 distinct groups instead of 33.

## Who witnesses an ID

| Option | Outcome |
|---|---|
| Ask all but a minority of R at every creation | Safe, and what the first layout does once. Not kept: two nodes down anywhere stop all creations, and the cost grows with the cluster |
| Place the records by the hash of the ID | Not built. One group would do everything, but placement by load is gone, and an open run pins its slot |
| A home group by hash, records anywhere | Chosen |

The first plan let the home group alone confirm every change. Two traces on paper ended it. Appends ask no home
group, so if only the home has a fence, a restored store and two restarts let the replicas acknowledge records
after the seal. And replicas that never stored the creation accept a restored store, and delete their batches on
its tombstone. So the replicas of each unarchived stream confirm too, concurrently, and a replica confirms a value
with the home before it frees anything for it. A 404 and every change of an archived run need the home alone.

A 404 no longer has the witnesses read etcd. A majority without a copy proves that the ID was never confirmed.

## Moving a slot

| Option | Outcome |
|---|---|
| The slot refuses while the target copies | Not built. The copy takes 20 s for 200,000 runs, and adding a node must fail no call |
| A flag for each node and slot that says whether it has the copies | Not needed. Once a majority of the target has copied, a node that has not is like one that missed writes |
| Both groups vote until a majority of the target has copied | Chosen. This is the joint configuration of Raft, with etcd choosing the configurations |
| Retarget a handoff whose target is down | Unsafe. The handoff may have ended in a history that the store has lost, and only the target would know. Removed nodes leave the quorums instead |

The source checks the store before and after the copy. With only the first check, a restore between the two steps
gives the target a copy without the source's last values. Layouts carry random nonces of their last 32 versions,
because two histories can give one version to handoffs of different groups.

The first layout is a handoff from a group of all nodes whose quorum is all but a minority of R. That one rule covers
a new cluster and the copies that 0.2.0 left on the runs' replicas.

Groups are disjoint, and a jump consistent hash maps slots to them, so the layout is a list of names and no table.
Nodes that are left over are no homes. With overlapping home groups, any two of four nodes would be a majority of
one. A new plan keeps the old groups, fills their gaps, and exchanges nodes only to gain a zone.

## A new disk

A wiped node used to vote at once. With the other holder down and etcd restored, it and the third node were a
majority without the run. It now votes after it has copied its slots and its peers have checked the store. The cost
is that with one node down and one wiped, the slot refuses, as the open runs on those nodes always did.

## What the simulator found

- A description fell back to the store's unconfirmed value when its witnesses were silent, and so showed a second
  creation. Only a seal that was confirmed earlier is now served without the home.
- Two scripts no longer caught their planted bugs, because the new disk's request to its peers also tells them its
  epoch. They now block that request too.

## Open

- A metadata recovery waits for every group, [unless the operator gives it up](bugs/limits-that-break-no-promise.md).
- One handoff runs at a time in the cluster, so a group without a majority delays the other groups' changes.
