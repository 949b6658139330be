# Two evaluations of a model that was also the named grader were refused

**Found by** an independent tester (a model).

**How it showed.** With `model_graded_qa(model=A)`, A at two temperatures was said to differ in the grader, which had received neither temperature.

**Cause.** Only a role counted as naming the grader, and the scorer's options did not.

**Fix.** Both do. The options of the scorer are compared as before.

**Cost.** None.

**Test.** `test_named_grader_has_no_settings_of_the_evaluation`.
