# `--worker-id` averaged a report with its rerun of failures

**Found by** an independent tester (a model), with a real node.

**How it showed.** A SWE-bench report at 0.40 and its rerun sealed to 0.70 under one worker ID, which the refusal of reruns advises.

**Cause.** Without start times, both jobs had the same trial and retry. The method averaged them, and the search for reruns saw one trial.

**Fix.** That search counts a trial once for each `job_hash`. So one command leaves the rerun out, and a gate refuses a run that has it. A second `runs submit` is refused before it sends, if its token can read the run.
Putting the job's ID into the stored trial would have counted a report twice in a run that got it from 0.5.0.

**Cost.** None for reports of equal or disjoint tests. Record IDs are unchanged.

**Tests.** `test_rerun_of_failures_does_not_count_under_the_worker_id_of_its_report` in `tests/importers/test_agent_harnesses.py`, and `test_rerun_without_a_start_time_is_refused_by_its_worker` in `tests/cli/commands/test_submit_command.py`.
