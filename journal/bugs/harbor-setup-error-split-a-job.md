# A setup error split a Harbor job in two

**Found by** an independent tester (a model). It was not in 0.5.0.

**Symptom.** A job in which 30 of 100 trials failed before the agent's installation was refused. The suggested `--where variant=` dropped those trials, and 0.56 passed as 0.80.

**Cause.** Such a trial has the version "unknown", which the check of settings took for another configuration.

**Fix.** It takes the version of the job's other trials. If those have several, it takes the lowest, so a selection of another one still omits it.

**Test.** `test_harbor_trial_that_failed_before_its_setup_has_the_jobs_version`.
