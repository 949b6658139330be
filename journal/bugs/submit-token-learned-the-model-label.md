# A submit token could learn the label `imported_model`

**Found by** an independent tester (a model).

**How it showed.** `submission_options` returned an unsalted hash of the label, which a list of checkpoint names reversed, for every run of the token's prefix.

**Cause.** The route served two values that derived from labels, so that a live report could follow them under every role.

**Fix.** Both are deleted. The reporter reads the labels if its token may. A keyed hash or a comparison on the node would still confirm guesses.

**Cost.** As in 0.5.0, only a gate finds a second model that reports with a submit token, and `runs submit` with such a token needs `--test-id name` for a live run. That remains a known issue.

**Test.** `test_submission_options_depend_on_no_label`.
