# A list of unit test results counted as repeats

**Found by** an independent tester (a model).

**How it showed.** Every program of a table had `"passed": [true, true, true, false]`, so none was correct. The estimate was 0.75.

**Cause.** Any list in a score cell was read as the repeats of its test. Four attempts give the same file, so only the caller can tell.

**Fix.** A list of unequal flags is refused without `--repeat-column :row` or `--repeats planned`. A column `score` keeps the meaning that lists have in records, and so do numbers under a name such as `reward`.

**Cost.** A table with `"correct": [true, false]` for two samples needs one of these options. The manual had not described lists in cells.

**Test.** `test_list_of_flags_is_refused_unless_it_is_declared_as_repeats`.

**Not fixed: a rounded mean under an unknown label.** Scores of 0.25 and 0.75 with a last row of 0.5 must be refused under the label `Keskiarvo`, and accepted under `quicksort`, as
`test_last_row_with_a_common_score_that_is_the_mean_is_a_test` requires. Only a dictionary of every language separates the two. The row leaves the estimate unchanged but for rounding, and adds one test.
