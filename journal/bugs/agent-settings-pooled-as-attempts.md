# Jobs with different settings of an agent were pooled as attempts

**Found by** an independent tester (a model), also on jobs that Harbor wrote.

**Symptom.** Systems at 0.9 and 0.3 pooled to 0.6, with a pass@2: two `kwargs` in one Harbor job, two values of `override_timeout_sec`,
and two of tau2-bench's `retrieval_config`.

**Cause.** The importers compared three named settings, and Harbor's only those of the first trial. Terminal-Bench writes the agent's
arguments only to `tb.lock`, which was not read.

**Fix.** Every setting is compared, except a neutral list, as for Inspect AI. The lists follow the sources of Harbor 0.32, Terminal-Bench
0.2.18 and tau2-bench. Nulls, empty values and known defaults are dropped, so that a field which a later release adds separates no jobs
until it is used. A Harbor job with several configurations is refused, and `--where variant=NAME` selects one. METR's `scaffold` differs
between tasks in the published files, so it is compared for each task.

The new names have the prefix `config.` or `environment.`, and are skipped beside a record of 0.5.0, whose `settings_version` is 2.

**Cost.** Jobs that differ in a harmless setting outside the lists, or tau2-bench results of two commits, need `--allow-mixed-models`. So
do Terminal-Bench runs of which only one has its `tb.lock`.

**Test.** `tests/cli/sources/test_import_routes.py` and `tests/importers/test_agent_identities.py`.
