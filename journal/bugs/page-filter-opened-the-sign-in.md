# A filter opened the sign-in form

**Found by** an independent tester (a model), in Chromium.

**Symptom.** With a prefix token, a letter outside the prefix opened the form, which took the further keystrokes.

**Cause.** Every 403 did that.

**Fix.** While an input has the focus, the page shows only the message.

**Test.** `test_filter_outside_the_prefix_of_a_token_keeps_the_focus`.
