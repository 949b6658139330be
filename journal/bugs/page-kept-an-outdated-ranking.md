# The page kept an outdated ranking or trend

**Found by** an independent tester (a model), in Chromium.

**Symptom.** After further late records, the leaderboard still showed one winner where `rank` had three tied. A trend kept a withdrawn regression after an old run was deleted.

**Cause.** The report was fetched again only if the newest 200 runs changed, and late records counted as one flag.

**Fix.** The page lists every matching run, and counts late records as the comparison does. That costs one request for each run with late records in every poll.

**Test.** `test_leaderboard_follows_further_late_records`.
