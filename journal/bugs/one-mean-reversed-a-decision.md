# One record with only a mean reversed a decision

**Found by** an independent tester (a model).

**Symptom.** 100 workers have 180 shared tests that score 0.3, and 20 private ones that score 0.9. `--stop-early` passed 0.7 on the first 99.
The last worker reported only a mean, and the sealed run failed on 0.297 to 0.427. With the rates exchanged, that one record turns a fail into a pass.

**Cause.** One mean changes the method, and with it the weights: means count attempts, and scores count tests. Only a comparison
with one wholly scored side covered both estimates.

**Fix.** A result of means records by how much its scored records' mean over tests differs from that over attempts. A gate also covers its interval
moved by that shift. In a comparison, the two sides' shifts are subtracted, so equal ones cancel. The sealed run is now inconclusive.

**Rejected.** Covering the estimate as means in every early decision would delay those of sound runs, and leave the sealed gate's wrong pass.

**Cost.** One more round for runs that mix both forms. Their gate is wider on one side if their tests have unequal numbers of attempts: by the shift, which is
at most about the standard error of the shared tests if shared and private tests are alike.

**Tests.** `test_record_with_only_a_mean_reverses_no_decision`, `test_equal_shifts_to_the_estimates_by_test_cancel`.

**Nulls and retries.** Another independent tester (a model) removed that bound with nulls on the private tests, and moved it with superseded retries. The shift now omits
records of later retries, and is also computed with nulls at each end of the range, or at their declared score.

**Rosters.** A roster's unreported scores had only their weight as attempts, so a mixed run that omitted its failed private tests passed 0.6 at a true 0.43.
The shift now imputes them too, in up to four further rounds if such a run lacks scores. Entries whose worker or trial has a record with only a mean are left out, because no
slot says which of their tests it covers. They keep their weight as attempts. The test is `test_omitted_private_tests_of_a_mixed_run_do_not_pass`.

**Shared trials.** If all workers had one trial, a single mean left out every entry, and that run passed again. The shift now also covers the case that only the entries with a mean's worker or tests are left out.
That alone moved the lower bound from 0.70 to 0.70, because the count of missing attempts was scaled by the workers of a trial, which cancelled the shift. With the plain count it is 0.37, at a true 0.43.
The count is a lower bound, so lost workers of a shared trial now cost more: a bound of 0.13 in place of 0.22, with a quarter lost. It takes up to five further rounds.
The test is `test_omitted_private_tests_of_a_trial_with_a_mean_do_not_pass`.
