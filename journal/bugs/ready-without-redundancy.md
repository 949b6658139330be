# All nodes are ready, and wiping one loses or blocks data

**Found by** independent testers (models), on real processes. The journal had recorded the fifth state as a limit.

| State in which every `/readyz` passed | Wiping the next node |
|---|---|
| A cluster has grown from one node to three, and only the first has data | Lost 20,000 of 20,000 records |
| A node lags, and one of the two holders is destroyed and removed | Lost nearly every record of the lag |
| A home group still names a removed node | Made the cluster read-only until `accept-loss` |
| Open runs still name a removed node | Blocked 140 of 300 runs until `accept-loss` |
| A node alone has lost etcd, misses a new run, and a holder dies | Lost 10 of 10 records |

**Cause.** Readiness failed for a list of known risks, and passed otherwise. A removed node was no longer a peer, so its removal turned the comparison off.
Only archives were checked after a removal, and nothing after growth. A failed poll counted as a poll without changes.

**Fix.** A probe passes only with evidence, in `reconciliation/redundancy_check.py`.

- `copy_comparison.py`: the node polls etcd, or else asks its peers for the streams that have changed. Holders must report each archive that it lacks.
  Open streams are compared if a replica has failed or was removed. Silence is no evidence.
- `deficits.py`: each unarchived stream and each home group must have a spare voter among the nodes that remain, and each archive a second holder. It reads the
  replicas, the layout and the counts by group that the status reads. A node that is down still remains, because it is unready itself.
- `deficit_reporter.py`: which nodes fail for a deficit.

**Who fails.** After a removal from four nodes, all three others have a deficit, and the cluster serves.

| Option | Outcome |
|---|---|
| Every node with a deficit | Not built. The chart's Service would have no endpoint during each handoff |
| That, with `publishNotReadyAddresses` | Not built. The Service would send a third of its requests to a pod that is down |
| Only the newest member | Not built. A disruption budget lets Kubernetes evict the one unready pod, and an orchestrator may probe all nodes but its target |
| All but the oldest | Not built. After growth, the new nodes lack archives and are unready, so the holder must be able to stay ready whatever its age |
| All but half of the healthy members | Chosen. An endpoint with a deficit needs a member that agrees to stay unready, so safety does not rest on the nodes agreeing on the endpoints |

**What failed on the way.**

- On four members, the last holder of an archive became the second endpoint, and an existing test failed. It is now one only if no other member is healthy.
- After a start one node at a time, no node was an endpoint. The earlier nodes preferred the last, and refused to stand in for it, having just passed without its report.
- Raising the replication factor from 1 by a rolling restart never ended: the first restarted node had a deficit that only the last could end. Deficits now count once the factors agree.
- The simulator's check raised four false alarms, which it omits now: the leftover bytes of a record whose loss had been accepted, a stream whose replicas were all removed,
  an upload that a restored etcd had forgotten, and a record on a replaced machine that still ran.
- A fifth was seed 100000192 at 5ee6a7c6. The check granted the exception for a cold start as of the probe's end, and two peers had first answered during the probe.
- It also found a real gap: a draining node reported its vote to probes before the status did, while its repair was not yet recorded. Both now use one function.
- The planted bug `pass_readiness_without_archives` was no longer found, because the probe finds missing archives by itself. It now disables both checks.

**Every signal of health.**

| Signal | Finding |
|---|---|
| `/readyz` | Fixed here |
| `/healthz`, the chart's liveness and startup probes, Compose's health check | They promise only a live ingress. Unchanged |
| The chart's readiness probe, disruption budget and Service | They follow `/readyz`. A deficit leaves endpoints. etcd past its quota left none, so the chart now probes with `keep_endpoints=true`, under which half of the members pass in that state and while etcd refuses all nodes |
| systemd's `READY=1` | It follows `/readyz` of one node, which may be an endpoint. A new disk is not ready while any stream has one copy |
| `cluster up` and `cluster.json` | They wait for each node's `/readyz`, unless the refusal has `needs_operator`. A deficit sets that for a full disk, a lost majority or a blocked run |
| The Python client's probes | A deficit's refusal has `is_catching_up`, so the client keeps using the node |
| `cluster status`, `is_healthy`, the web page | Right in the first four states, and in the fifth it names the dead node. It did not wait for [sealed results](result-lost-with-archives.md) |
| A node's state `ready`, `forkline_cluster_nodes`, `forkline_replica_caught_up` | They describe one node's own data. The manual equated the state with `/readyz`, and no longer does |
| `may_hold_last_copy` | It covered only archives after removals. It now covers growth and open streams |
| The alert rules | [None fired](no-alert-for-lost-majority.md) for a lost majority |
| Automatic replacement, placement | They use votes, recoveries and pings, and not readiness. A replacement removes a node only once no group names it. Unchanged |

**Cost.** Every probe reads etcd, and takes at least 20 ms; during an outage of etcd, 0.2 s. During a deficit, about half of the nodes are unready. A node is also
unready beside two failed replicas of one of its open runs.
Each replica keeps the streams of its last 4,096 changed runs in memory. The peer protocol has three more requests.

**Limits.** A probe reads no archive, so damage stays unknown until a read or a scrub. A peer that has been down since a node's start is presumed to have its data.
The guarantee is about one instant: a node that passed over 10 s ago must be probed again.

**Tests.** `tests/reconciliation/test_deficits.py` scripts each state. `tests/simulator/readiness_checks.py` compares every passing probe with the disks and the store.
On the code of 0.5.0, that check fails for each of the five states, and in 6 of 100 random seeds. Three planted bugs keep showing that.
