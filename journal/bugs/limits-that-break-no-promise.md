# A group that blocks the others, and tracebacks in logs

Reviews of the journal (by models) listed both as open. Neither breaks a promise, so both stay in the manual as limits.

## A group without a majority

| What waits | Why no promise breaks |
|---|---|
| A recovery of the metadata | The manual promises service after a lost etcd only once the metadata is recovered, and says that a recovery waits and names the nodes |
| A list or a backup | Each promises every run, so it must fail if it cannot see one group's |
| The next handoff | Requests use the stored layout meanwhile, and no call fails for the delay. The status names the nodes |

Finishing a recovery without a group, and merging its slots later, is now what `--allow-missing-nodes` does. The other groups serve, the absent
group's IDs get 503, and its runs come back [without marks](false-lost-disks.md) when its disks do.
`test_recovery_serves_a_complete_group_without_another_and_merges_that_later` in `tests/replication/witness/test_forced_recovery.py` shows that.

## Tracebacks

- A stopping process now refuses new peer requests. One that is already running can still log an error when its executor closes. The caller fails
  over, and the log line is one JSON object with `exception`, as documented.
- uvloop can log a cancelled TLS handshake of an `AsyncClient`. That is the application's loop and logger, and no call fails.
- With `forkline-client` alone, the error of `forkline.pool` now names the package that it needs.
