# Slow reads could refuse seals and gates

**Found by** an independent reviewer (a model), who compared the manual's pages: seals and gates are "never refused", but could get 429.

**Cause.** An ingress process counted reads, gates and changes toward one limit of 1,024. Dashboards that wait for busy reducers could use all of it.

**Fix.** Gates, other reads and changes each have that limit.

**Cost.** A process can hold three times as many waiting requests. Their bodies and replies stay under the same budgets.

**Test.** `test_reads_at_their_limit_refuse_no_seal_or_gate` in `tests/server/test_run_isolation.py`.
