# The page misstated the means of late records

**Found by** an independent tester (a model), in Chromium.

**Symptom.** 10 passes and 40 nulls showed as 1 under `missing_score=0`. Under a slice, a record without tags showed nothing, and a mean showed whole without a word.

**Cause.** The page averages these records itself, and read neither the option nor the run's tags.

**Fix.** It applies the option. A record without the slice's tags shows its whole mean, and says so.

**Test.** `test_late_record_has_the_mean_of_the_method`.
