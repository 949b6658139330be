# The page recommended the sealed interval of an earlier method

**Found by** an independent tester (a model), on a cluster that was upgraded from 0.3.0.

**How it showed.** 0.3.0 had sealed 2,000 tests of 20 repositories with the interval 0.452 to 0.497. The current method gives 0.329 to 0.623, and
warns of the tag. The page labelled the first "Honest. Use this one", and omitted the warning. `runs show` printed the first and `runs explain` the second,
both as the sealed run's, and neither named a method. Gates were right.

**Cause.** The page took its warnings and labels from `sealed_result` alone, and the commands ignored that field and `method`.

**Fix.** The page labels that interval with its method, and warns with the current result and its warnings. `runs explain` prints the sealed result first. Every
command that prints a result sealed by another method warns.

**Cost.** None. The run list and the trend still show sealed results as they are.

**Test.** `test_result_of_an_earlier_method_is_not_recommended` in `tests/server/test_page.py`, and
`test_commands_name_the_method_of_the_sealed_result` in `tests/cluster/test_upgrade.py`.
