# Reading the results of agent harnesses

**Problem.** Jobs of Harbor and Terminal-Bench, results of tau2-bench, SWE-bench's reports and METR's runs were all refused.

**As tables, or as logs.** As a table, METR's file would need four options, and its `scaffold` column varies within a model. A table also has no planned count and no
reported score. So each harness has a small typed reader that returns the same `AgentJob`, and one function turns that into a log. Other JSON is a table.

**Errors.** Three of the harnesses count an error as 0. Importing a null and declaring `missing_score=0` keeps more information, but the declaration is lost in
`read_records` and in a run that already exists, and the number then silently differs from the harness's. An error is therefore stored as 0, with a notice, unless the caller or the run declares `missing_score`.

**Check on public results,** with no option other than the choice of a model:

| Source | Equal to the harness's number |
|---|---|
| laude-institute/terminal-bench-leaderboard | 98 of 99 runs. One reports 0.6375 for trials that average 0.625, and is refused |
| ryanbbrown/ThinHarness-terminal-bench | 161 of 161 Harbor jobs. Each has one trial; larger jobs follow the source of Harbor 0.32.0 |
| sierra-research/tau2-bench | 26 of 26 files |
| METR/eval-analysis-public | 21 of 21 agents, by `equal_task_weight` |
| Eliguus/swe-bench-results | 3 of 3 reports |
