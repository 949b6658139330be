# Release audit

## Problem

The tests were written with knowledge of the code. This audit used Forkline from outside, through the
README, the manual and the public contract, to find what a new user would meet first. It ran on four
cores of a busy machine, on 634ea4b (wheel and git URL) and, after the fixes, on fb6d173 (clone).

## What was run

| Area | Check | Outcome |
|---|---|---|
| Installation | `scripts/demo` in a clean clone; a wheel on Python 3.11 and 3.13; a git URL with the `inspect` extra | The demo passes from the clone and both wheels. 64 s with set-up and compilation; 14 s warm, on etcd. `pool --json` has the same bytes on both Pythons |
| Manual | The Python and curl examples of the README and of the Python, records and API pages; the quick start's gates; the deployment guide's certificate commands; all links | They run. `--help` takes 0.18 s and importing `Client` 0.20 s (medians of 9) |
| HTTP | Every route; the four body forms; paging over 210 runs; 12 racing creations; about 110 invalid records, configurations, bodies and paths | No 500. Exactly one racing creation gets 201. HTTP and `pool` accept and refuse the same records |
| Limits | 24 concurrent bodies of 60 MB; 300 MB; 100,001 records; 500 stalled connections | 6 accepted and 18 refused with 429; 413; 413; closed within 11 s while other submissions succeed |
| `Partial` | 100 random merge trees with differing metadata; every truncation of a two-record encoding, and a bit flip in every byte | Equal bytes; every damaged encoding is refused |
| `cluster.json` | On SQLite and etcd: kill, emptied directory, pause, two nodes down, all killed, relaunch, SIGINT with a paused node | Nothing lost; the seal equals `pool`. Without a quorum, 503 after 10 s. No process remains |
| Rolling failures | Six rounds of killing a minority of 3 and of 5 nodes under load, every other round with emptied disks | No failed call; every read holds all acknowledged records |
| Operations | With TLS, tokens and three etcd members: rolling restart, add, drain, remove. Without: retention, a disk below its reserve | No failure in 475 submissions and reads during the restart; the sealed result is unchanged |
| Tokens | 17 routes with 9 kinds of token | As in the table of roles |
| Text | Markup, terminal escapes and formulas as IDs and labels, in tables, exports and Chromium | Stays text |
| Files | 48 variants of a JSON and a JSON Lines file | 30 give the clean result. 18 are invalid (NaN, quoted numbers, comments, empty) and the error names the cause. None is misread |
| Public data | tau-bench, three Inspect AI logs, 285 MMLU scores, a harness samples file, three meta-analyses | Every mean, fixed-effect estimate and Q equals its reference. tau-bench gives 0.42 ± 0.105, the all-zero file 0 to 0.308 |

The systemd units, several real hosts and the whole test suite were not part of this audit.

## Found and fixed

| Defect | Fix |
|---|---|
| `cluster up` honoured `FORKLINE_SECRET_FILE` but ignored `FORKLINE_SECRET`, and started a cluster that needed no token | It reads the secret as a node does |
| An export held U+0085, U+2028 and U+2029 unescaped. That is valid JSON, but `str.splitlines` cut one record into seven lines | They are escaped |
| An empty file among several, such as a crashed worker's output, was skipped silently | A notice names it |
| An invalid run configuration named the field but not its value, and NaN named neither. `200.0`, `"labels": null` and NumPy scalars were refused | One validator, `request_validation.py`, for the server and the client |
| A node that failed to start had the end of its log printed as one escaped line | One line each |
| The client could not submit a `Partial` | It iterates over its records |
| `simulate` over TLS sometimes printed a traceback. With forced failovers, 1,200 submissions logged 391 on uvloop and none on asyncio's loop; the likely cause is a cancelled handshake | Sandboxes use asyncio's loop: 6.6 s for 42,000 records in two runs, against 5.8 and 6.6 s |
| The manual promised reads on any full disk, and did not say that the outcome of a 507 is unknown. The README's example had three samples, so its interval was -0.04 to 1.06 | Corrected |

## Found and left

- After all three nodes crash, two of them do not serve an open run until the third returns or is
  replaced. Neither can prove that its disk is current; see [the protocol](../docs/protocol.md).
- `/readyz` describes one node, so it answers 200 while the cluster has no quorum.
- A node judges `storage_full` of every node by its own `--reserved-disk-gib`. With unequal reserves,
  the status shows a healthy node as full. The manual now asks for equal reserves.
- An `AsyncClient` on an application's own uvloop can still log the TLS traceback. No call fails.
- An empty export cannot be submitted again: an empty body is more often a sandbox's mistake.
- Only the names of hash algorithms are digest prefixes, so `hash:` and `digest:` are part of an ID.
- With three samples or fewer, the interval of a pass rate can leave [0, 1].

## The deployment guide

The commands of steps 1 to 5 and of the upgrade were run in order, with each host and the administrator's machine as a
network namespace on one Debian 12 machine, and with private `/etc`, `/opt` and `/var` directories
for each host. A run was then simulated with one host's link down.

That machine does not run systemd. The units pass `systemd-analyze verify`; in place of `systemctl`,
a script started each unit's `ExecStart` with its user, environment and directories. The units'
restart and sandboxing options are therefore untested. The Debian packages were already installed.

## The upgrade to 0.3.0

The upgrade tests open stored directories, but run no old code. This audit installed 0.1.0 and 0.2.0 and let each
fill three `forkline node` processes on three etcd members, with TLS and tokens: 9 and 22 runs that were sealed,
incomplete, open, empty or deleted, with late records, and for 0.2.0 scores, rosters, edited labels and pins.

| Check | Outcome |
|---|---|
| SIGTERM under load, or SIGKILL of all nodes and etcd under load, and then the changelog's steps | Every sealed result has its bytes on every node, and exports hold every acknowledged record. Open runs continue, and seal to the bits of `pool`. Old tokens work |
| One node at a time, against the changelog's advice | The side with the majority serves, and the other answers 503. `cluster status` names the releases, except on a node of 0.1.0. One defect, below |
| An old release on upgraded directories | It exits with 2, shows both format versions, and changes no data file |
| An old release on an empty directory, in an upgraded cluster | It never becomes ready, and logs that the wire version differs. Nothing is lost |
| The Python, curl and shell blocks of the old manuals, the clients' methods and the commands, with the old and the new package | They run, except as listed below. No documented name, option or metric is gone |
| A backup by 0.2.0 from before the upgrade, and one from after it | Both restore, after the first fix below |

Blocks that install, test or benchmark were left out, as were those with `--retention-seconds` and `--recover-metadata`.
Inspect AI logs were read only by the new package. The hosts were one machine, without systemd.

### Old commands stored the marks of an export

An export of an open or incomplete run has marks unless it asks for `raw=true`, which old clients cannot do. Their
`cluster backup`, `runs amend` and `runs export` exited with 0, and the copy had `forkline_incomplete` in every record.
IDs and results were right, so no digest noticed. A gate would have refused such a run's exports even after its completion.

| Option | Outcome |
|---|---|
| An upgrade step alone | A scheduled backup on a forgotten host alters records silently |
| Remove the marks at submission | Every parser would need it, and the backup's archives would still differ |
| Refuse old clients | Breaks programs that gain nothing by it |
| **The records as stored for `User-Agent: forkline`** | Both old releases send exactly that, and the client now sends `forkline-python`. Their exports are what they always were |

### A run that 0.1.0 created beside upgraded nodes was unusable

The manual of 0.1.0 describes a rolling upgrade. Its last old node still creates runs, because that needs only etcd, and
it writes no notices. The upgraded replicas took the unknown stream for a retired one: the run was not listed, and
answered 503, also once all nodes were upgraded.

Refusing to start beside a running old node needs a probe that tells it from a new process on the same port, and misses an
old node that starts later. Instead, a node's first start after 0.1.0 deletes the notice cursors of the upgraded nodes.
They then compare all runs with the store, as after the loss of a disk's writes. 0.2.0 writes notices to a run's replicas, and passed
without this. Mixed releases were tried only on three nodes.

### Left as it is

- The client of 0.2.0 decodes `warnings` as a closed set, so it fails on a result with a new one, with an error that names
  the value. Filtering the reply would change a sealed result's bytes, and hide a warning from a gate. The changelog has the step.
- `plan` of 0.2.0 requires the method `forkline-scores/1`, and its table export fails on a `null` score. An old `pool`
  has an old method, so the manual's `assert sealed.interval == result.interval` needs the new package.
- A bounded `compare` of runs that draw their own tests needs `--allow-different-tests`, as the changelog says.
- Running nodes do not see the registration of an old release, so `cluster status` calls such a node on an empty
  directory unreachable, without naming its release.

## The suite's duration

No test stood out: the suite started over 300 nodes, each with about 2 s of CPU time for imports and kernels. Most are now
forks of one preloaded process. With four workers on a busy machine and compiled kernels, one run took 2,300 s of CPU time
before and one 1,660 s after; about 220 s of the difference is a search for a planted bug that became a script meanwhile.
Pinned to two cores, the suite was stopped after 16 minutes, at over 94% and with no failure, so it still misses 15 minutes.
The largest costs left are the fault tests (240 s), the simulator's seeds (200 s) and the two fuzzers (140 s).

## A new user's walk through 0.3.0

The source had just been moved and renamed, and most pages of the manual had changed that day. This audit followed the
manual on ec8fa6e, on Python 3.11 and a busy machine: in a clean clone, with a wheel in a new environment, and with
`forkline-client` alone.

| Area | Check | Outcome |
|---|---|---|
| Installation | `scripts/demo` in the clone; the wheel with the `inspect` extra; the two commands of the client install | The demo passes in 177 s, with set-up and compilation |
| Guides | The commands and programs of the README, the quick start, the design guide, and the pages on the CLI, Python, HTTP, records, importers, sandboxes, security and formats | Every printed number is the page's. The sample files were built to have the pages' counts |
| Operations | A local cluster with etcd, tokens and the deployment guide's certificate commands: lost metadata, a fourth node, drain, remove, two emptied disks. Without TLS: backup and restore | As described, except below |
| Web page | Each documented URL in Chromium | No console error |
| Contributing | `scripts/setup --dev`, `scripts/test` on one file, the test and simulator commands with fewer seeds, the fault driver and its checker | They run |
| Names | Paths, links and module names in the manual, docstrings and comments; every `from forkline... import` outside the journal and the experiments | Four docstrings named modules that no longer exist |
| Experiments | Each commit is an ancestor and holds its script; each patch applies to its commit | One commit lacked its script. The scripts were not run |

Not run: systemd and several hosts, `accept-loss` to its end, retention, the long fault tests, the benchmarks and the whole suite.

### Calibration

The methods had changed after most tables were written, so the tables were measured again, on four cores.

| Table | Time | Difference |
|---|--:|---|
| Scores: 43 named scenarios | 181 s | None |
| Scores: 120 random designs | 91 s | None. The README still had an earlier measurement, 240 designs at 93.3% or more; it is 92.5% |
| Repeated looks | 133 s | None, but the printed command lacked `--trials 400` |
| Plans | 25 s | None |
| Copies of scores, on three cores | 111 s | Two median widths: 1.10 is 1.11, and 1.01 is 1.09 |
| Means: 128 named scenarios, 14 pairs and the plot | 212 s | None. The README counted 127 |
| Means: 400 random designs | 97 s | None |

The single figures in the pages' lists of limits were not measured again.

### Found and fixed

| Defect | Fix |
|---|---|
| The manual allowed a minute for the first compilation, and the changelog 10 s more than in 0.2.0. Side by side, a node's kernels took 73 s in 0.2.0 and 121 s now; the first `pool` takes 30 s | Both corrected, and the README warns of it |
| After a loss of its metadata, `cluster up` printed the last 3,000 bytes of a node's log: 14 lines, the first cut in half, four from the previous start, and the cause in the middle | It prints the failed start's own lines, except those at level info |
| Comparing a run that declares the metric `acc` with one that lacks it said "metric must be one of ['score'], got 'acc'", to a user who had named neither | The error names the side |
| Standard input was `-` in a gate's line and `<stdin>` in errors; `runs label` printed a Python dict; the help of `demo` spoke of "the main job" | One name; the form of `runs list`; reworded |
| `forkline.tokens.create_token(...)`, as the security page had it, fails after `import forkline` | A complete example |
| The operations page showed `runs seal` failing at once on damaged disks. The node does, but the command retries for 300 s | The page shows `cluster status` and says so |
| `Limited by shared evidence` appears for one record with clusters, which no page explained | Defined for scores |
| The simulator page's example of a planted bug found it in none of its 200 seeds | A bug and fault that fail 8 of 20 seeds |

### Found and left

- A read or seal of a run with a damaged majority prints nothing while it retries. A retry is right, because the disks
  can return, but the first refusal already names the remedy and could be shown.
- With `forkline-client` alone, `forkline.pool` fails with "No module named 'numpy'". The sandbox page says that pooling needs the full package.

## The upgrade audit, repeated after the files were moved

At dd9ea0b, on a busy machine, 2,960 checks passed and 4 failed. No sealed result or record differed.

| Failure | Cause | State |
|---|---|---|
| A replica failed at its start, and was restarted | It listed the data directory while the supervisor renamed a file there | Fixed, with a test |
| `curl` refused the certificate in one old program | Its output shows that it ran without the audit's `.curlrc`, which the audit probably was rewriting | Not the product |
| Two checks after a 0.1.0 node was started on an empty disk in the upgraded cluster | A sealed run's value in etcd then had version 0, a field that 0.1.0 does not know, so that node had written it. The other nodes marked the store as stale and asked for a recovery | **Open.** It is a refusal and no loss, but the old node should have been refused. The first audit did not meet it. The recovery was not tried |

0.1.0 refuses an upgraded disk, but nothing in etcd makes it refuse an upgraded cluster.
