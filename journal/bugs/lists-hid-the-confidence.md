# Lists hid the confidence of their intervals

**Found by** an independent tester (a model), in Chromium.

**Symptom.** A 50% interval stood unmarked beside a 95% one, on the page and in `runs list`.

**Cause.** Neither printed the level.

**Fix.** Both name any level but the default.

**Test.** `test_list_shows_an_unusual_confidence`.
