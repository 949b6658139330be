# The check of `--assume-random-order` missed trends

**Found by** independent testers (models), on clusters.

**How it showed.** A run whose failures arrived late was refused on one node, and passed if three nodes took its records, or after a restore. A run that was
sorted by the gated metric passed if another metric came first by name.

**Cause.** The check read each record's first metric, in the order of ingress processes and then of their batches. With k processes, a trend becomes a sawtooth.
A restore sorts the records by ID.

**Fix.** No record has a time, and adding one would change the log's format. The check uses each record's relative position within its own process,
and compares the processes' means for those that were active one after another. It does so for each metric, and for the share of nulls. Records
of a restore or of an archived stream have an unknown order, and the gate refuses if they are over a quarter of the workers. A restore marks the IDs of
its batches with a suffix. The first version recognized records in the order of their IDs, but `submit_many` sorts its batches too, and was refused.

**Cost.** An open run's survey takes two passes for each metric. A restored run, or one whose stream was evacuated, may have to wait for the gate that needs no
order. The check has little power if most ingress processes have taken only one or two records.

**Test.** `tests/pooling/surveys/test_arrival_order.py`, the last two tests of `tests/gates/test_open_runs.py`,
`test_restored_open_run_has_an_unknown_order_of_arrival` in `tests/backup/test_backup_restorer.py`, and
`test_assumed_random_order_is_checked_across_nodes` in `tests/cli/commands/test_gate_missing_records.py`.
