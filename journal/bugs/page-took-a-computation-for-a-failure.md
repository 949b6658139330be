# The page took a long computation for a failed node

**Found by** an independent tester (a model), in Chromium.

**Symptom.** Ranking 100 runs showed "The node has not answered yet".

**Cause.** Every refresh of over 3 s had that text.

**Fix.** While a reduce is pending, the banner says that the result is being computed. The data still turns gray.

**Test.** `test_slow_ranking_is_not_shown_as_a_failed_node`.
