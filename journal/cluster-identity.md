# Facts that only an operator has

**Problem.** In four cases the nodes see the same bits after a harmless event as after a harmful one. Each had an expected failure. Nothing here was timed.

| The nodes cannot tell | Now |
|---|---|
| A new etcd from an emptied one | `forkline cluster init` |
| A replaced host from the stopped original of a restored cluster | `forkline cluster promote`, and `FORKLINE_CLUSTER_ID` |
| A current copy of a directory from an old one | `forkline cluster mark-current` |
| A current etcd from a restored one, once a home group has lost a majority | `lost_disks` on the group's runs |

**Init.** A key that says "initialized" would be absent from every upgraded and every recovered store. So the node that writes a new cluster ID writes a key that says
"not yet" in the same transaction, and no first layout is stored while it exists. Loopback nodes omit the key, since local clusters and tests start that way.
`--auto-init` does the same elsewhere. It is off by default because a permanent setting brings the bug back; it saves one command for a disposable cluster.

**Promote.** The client already probes the URLs that a cluster does not advertise, so it only needs to know that the cluster is a copy.

| Option | Outcome |
|---|---|
| The copy refuses every client with an unknown URL | Not built. It refuses clients that use DNS names or tunnels |
| A public route that reads etcd | Not built. Only the health checks are public, and a token for one run cannot call a cluster route |
| Each ingress process polls etcd | Not built. It multiplies the polls by the number of processes |
| Mark only a cluster that had no runs | Not built. The deployment guide's check creates one |
| The replica reads the key with its other polls, and the ingress processes ask it | Chosen. A restore and a promotion each wait 0.5 s once for that |

The disks have no copy of the key, so a recovery from an emptied etcd promotes the cluster. Clients of 0.4.0 ignore it.

**Mark-current.** A node option would stay in a unit file, and then vouch for every later restore. The command instead leaves a marker that names the last epoch and its own
inode. It cannot apply only to the next verdict: an operator learns of the problem from a refusal, when the node has already stored its verdict in etcd
and marked its table as partial, so the declaration also reverses those. It never overrides a checkpoint or an epoch that the disk does not reach.

**Lost homes.** [Marking these runs](bugs/lost-home-majority.md) was once built and undone, because the mark is false whenever etcd was current. It is back, without the refusal of reads:
a silent loss of late records or of a label that marks a run as partial can pass a gate, and a false alarm cannot. Until the loss is accepted, the mark is computed for each
description and not stored, so volumes that were only unmounted leave none. The cost: gates on the group's earlier runs need `--allow-incomplete` from then on.
