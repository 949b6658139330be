# A ranking ordered a pair that its gate left undecided

**Found by** the property test of rankings, which a model wrote.

**How it showed.** With 25 clusters and 20 absent tests, a ranking ordered two runs on 0.008 to 0.345. Their gate at
the same confidence had -0.025 to 0.369.

**Cause.** `headline_only` pools each run at 95%, and the margin for missing scores takes the critical value of that
result.

**Fix.** A pair that lacks scores is compared again without `headline_only`, as an unpaired one was.

**Cost.** Such pairs take two gates.

**Test.** `test_records` in `tests/cli/test_analysis_routes.py`.
