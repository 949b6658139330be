# The page refused a range as the command takes it

**Found by** an independent tester (a model), in Chromium.

**Symptom.** `0,1` as `score_range` got "malformed JSON", and refusals named options as bare words.

**Cause.** The form sent its text as it was.

**Fix.** It adds the brackets, and messages say "the option" before a name.

**Test.** `test_score_range_is_entered_as_on_the_command_line`.
