# Replacing a dead node without an operator

## The problem

Ten minutes after one of six nodes died, 150 of 180 archive copies existed. A second failure in that group then stopped half of all requests,
with four nodes healthy. `cluster remove` restored the copies in 1.2 s, so it seemed that only a trigger was missing.

## Options

| Option | Outcome |
|---|---|
| Call `remove` after a timeout | Rejected. It loses an acknowledged record in the schedule below |
| Only drain | Safe, but the status fails for good, and scrubs and recoveries of the metadata wait for the dead node |
| **Drain, and remove once nothing names the node** | Chosen |
| etcd leases to detect silence | Not built. They measure the path to etcd, and records need the paths between nodes |

A removal tells the other replicas not to wait for that disk. A and B acknowledge a record, A is cut off and removed, and B reboots on an old block device before the
run has moved. B then recovers from C alone, and the seal lacks the record, although only one disk was damaged and A's is intact. No check before the removal
helps, because the rollback can follow it. After a drain, B waits for A. The simulator has this schedule, and the first option as the planted bug
`remove_silent_node_without_drain`.

So the timeout decides only when data is copied. The price: if B has rebooted beside a dead A, the cluster cannot repair itself, and the status says so.

## Details

- **Silence is a count of missed pings,** one every 5 s by default. A paused observer adds one, and no wall clock is read. All nodes ping each other, which is 20 pings a second for each of 99 nodes.
- **No leader.** The first three answering members plan with the same function as the status, and a compare-and-swap picks one.
- **"One at a time" ends with the handoff of the home groups,** not with the removal. With two dead nodes, an archive of the first can wait for a copy on the second,
  so waiting for the removal would deadlock.
- **"Many" is over a quarter of the nodes, or as many as the replication factor.** With fewer, every stream has a replica that can report it. A zone of one node counts as a node.
- **A running node rejoins by restarting,** which reuses the start's checks. It first has half of its peers ping it. Otherwise a node behind a firewall that
  reaches etcd would cancel each replacement.
- **Jobs skip the dead node.** It had the first turn at a third of the evacuations (2 s) and archive builds (15 s), and a paused one cost 1 s in each step of a move.
  The first gain was not measured alone. The second did not show: paused nodes were removed in 29 to 34 s without it, and in 33 to 38 s with it, under varying load.

## Measurements

Six nodes of one core in three zones, three replicas and etcd, on one machine with a load average of 15 to 40 on 32 cores. Single trials.

| Trial | Result |
|---|---|
| Default timeout, one node killed | New copies exist after 306 s. A second node of that group is then killed: 180 of 180 requests succeed |
| Timeout of 10 s, 2,000 sealed and 200 open runs, 926 records a second; two nodes of one group are killed in turn | Each is drained after 11 s, and removed 26 to 28 s later. Acknowledgements have a p99 of 268 ms, against 37 ms before |
| The same with paused nodes | Drained after 11 s, removed 33 to 38 s later, and members again 2 s after they continue. The p99 is 12 s; the generator waits up to 15 s for a paused node |

After each of the last two, all 2,000 sealed runs were exported whole.

The trials found that [a node could stay unready after it joined](bugs/outdated-sweep-keeps-node-unready.md).
