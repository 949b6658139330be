# A copy with an untagged null crashed a stratified comparison

**Found by** an independent tester (a model).

**Symptom.** With `stratify_by`, an undeclared copy that had a null without its stratum ended `compare` with the exit code 70.

**Cause.** The imputed run has no fit, because the null has no weight. The hypothesis without the copy has one, and was taken for that of the whole run.

**Fix.** Later hypotheses fit only the samples that the first could fit. The gate then refuses as it does without the copy.

**Test.** `test_null_without_its_stratum_in_a_copy_is_treated_as_in_the_original`.
