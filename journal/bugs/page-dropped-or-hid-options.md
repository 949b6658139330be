# The page dropped or hid options

**Found by** an independent tester (a model), in Chromium.

**Symptom.** The trend by time ignored a slice in its URL, a leaderboard's links dropped its metric, and a comparison did not name one run's strata, which apply to both.

**Cause.** Each view handled options on its own.

**Fix.** The trend names the options that sealed results cannot have. Links keep the method's options. A comparison lists each run's declarations with the function of the run's page.

**Test.** `test_trend_shows_the_slice_in_its_url`, `test_leaderboard_links_to_the_ranked_metric`, `test_comparison_names_the_strata_in_force`.
