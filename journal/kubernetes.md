# Running in Kubernetes

## Problem

Most users would deploy on Kubernetes, and the project had only systemd units. Three things were in doubt. A node
distrusts a disk that may be a copy, and a new pod changes nearly everything around a disk. Readiness needs the
peers and `cluster init`, which invites a deadlock. And `forkline compile --portable` had never run whole.

## How it was tested

No container engine was available. Rendering the chart would not have shown an ordering bug, so `tests/deploy` starts a real API server, controller manager
and scheduler, and substitutes only the kubelet, in about 200 lines. The StatefulSet controller, the eviction API and `helm --wait` then make the real
decisions. [The manual](../docs/kubernetes.md#what-was-tested) has the scenarios and their results.

## A pod's restart

We expected to have to change the recovery code, and did not. A disk is identified by inodes and their generations, which survive a new
mount, device, host and `chown -R`. The empty `/dev/shm` and a new boot ID only make the disk *contested*, as after a reboot. Two costs remain:

- A replaced pod needs both peers before it serves. A `hostPath` for `/dev/shm` would avoid that on the same host, but the restricted Pod Security profile forbids it.
- The bucket's claim names boot IDs and devices, so a restart of all pods at once makes the bucket read-only until `cluster promote`. A rolling replacement does not.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who runs `cluster init` | A plain Job, at installation only | A post-install hook runs after `--wait`, which waits for it. An init container or `--auto-init` also runs after etcd has lost its data |
| Its retries | A shell loop | The command gives up after 2 s if no name resolves, whatever `--timeout` is. A Job's backoff then grows to 5 minutes |
| Liveness during a start | A startup probe that never gives up | `/healthz` does not pass while a node waits for etcd or a recovery, so any limit would restart nodes that wait for each other |
| Stale DNS | Readiness waits `dnsCacheSeconds` | No wait: see below. `minReadySeconds` does not hold back an eviction |
| PID 1 | tini | The node itself: a SIGTERM 1 s after its start was discarded, and it still ran 10 s later |
| Zones | One StatefulSet, spread | One for each zone would know its zone on any Kubernetes, but all would roll at once |
| etcd's image | Debian's etcd in Forkline's image | The upstream image could not be run here |

A new pod reaches its peers, and so passes `/readyz`, while they still resolve its old address. Without the delay and with names that lagged by 30 s, the next pod stopped too early:
two calls failed and acknowledgements took up to 23 s. With the delay longer than the lag, no call failed, and the slowest took under 1 s.

## The portable kernels

| Find | Fix |
|---|---|
| The build failed with "needs about 500 MB", because one line of the kernel list was outdated. A kernel that the list lacked would have compiled in every pod | `compile` ends by loading what a node loads, and only that decides its exit code |
| Without any writable directory, Numba created no cache object, so the portable kernels were ignored. Found by reading | A cache that only reads |
| The choice of 16-lane hashing read the feature string, which is empty in a portable build, so `x86-64-v4` did not use it | It also reads the name. Parsing and packing a record took 16 and 33 us before, against 13 and 26 us natively. Afterwards the two builds' ranges overlapped; the machine was too busy to say more |

We guessed that the whole seconds of a layer's tar file would invalidate the cache. They do not: the pinned Numba stamps a source file with its hash.

Under QEMU 7.2's Haswell, a seal was refused because the index and the stored records had different digests. The cause was outside Forkline: there, `np.argsort` of 30 random integers
returns a wrong order, and the same AVX2 code is right on the real processor. The scenario therefore turns NumPy's AVX2 off under QEMU, and runs it natively.

## Alerts

Only the certificates' expiry lacked a metric. It is read once, in the supervisor: Kubernetes updates a mounted Secret in place, and a metric of the
current file would clear the alert while the node still served the old certificate. A 25-line DER reader avoids a dependency on `cryptography`.
